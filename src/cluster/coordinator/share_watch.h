// Finds out whether a share of this coordinator hangs, whatever the work that waits for it.
//
// A listing or a large write may take long on a sound share too. So where a call is slow, this makes one that
// is always quick. A bucket needs none of that, since its requests have a time limit.
#pragma once

#include <string>

#include "cluster/coordinator/guarded_runtime.h"
#include "cluster/scope.h"
#include "store/url.h"

namespace nearjoin {

class ShareWatch {
 public:
  explicit ShareWatch(GuardedRuntime& runtime) : runtime_(runtime) { Run(); }

  // A path about which even the quick call has long had no answer, or nothing.
  std::string SilentUrl() const {
    return runtime_.Now() - asked_at_ > kBusyTakeOverSeconds - kSilentStoreSeconds ? asked_url_ : "";
  }

 private:
  Detached Run() {
    for (;; co_await scope_.Sleep(kRenewSeconds)) {
      for (const std::string& url : runtime_.store().UrlsInUseFor(kSilentStoreSeconds)) {
        if (IsS3(url)) continue;
        asked_url_ = url;
        asked_at_ = runtime_.Now();
        co_await scope_.Expect([&](const auto& answered) { Ask(url, answered, kReliefPauseSeconds); });
        asked_url_.clear();
      }
    }
  }

  // A call may hang for ever, although its share has been mounted anew. Each costs a thread, so the pauses
  // grow.
  void Ask(const std::string& url, const Future<>::Promise& answered, double pause) {
    if (answered.is_kept()) return;
    const auto done = [answered](const auto& /*result*/) { answered(); };
    scope_.Try(
        Scope::Lane::kStore, 0, [&store = runtime_.store(), url] { return store.Stat(url); }, done, done);
    scope_.After(pause, [=, this] { Ask(url, answered, 2 * pause); });
  }

  GuardedRuntime& runtime_;
  std::string asked_url_;
  double asked_at_ = 0;
  Scope scope_{runtime_};
};

}  // namespace nearjoin
