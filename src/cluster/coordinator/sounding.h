// Keeps making a small call about an output, and about each folder whose listing takes long.
//
// A listing may be slow on a sound store, and a look at symbolic links goes past the guard. So neither shows
// that a store hangs, but these calls do, in GuardedStore::CallsOlderThan.
#pragma once

#include <string>
#include <vector>

#include "cluster/coordinator/guarded_runtime.h"
#include "cluster/scope.h"

namespace nearjoin {

// The calls that have had no answer for long, and began no earlier than `since`. Oldest first, no listings.
inline std::vector<GuardedStore::Call> SilentCalls(GuardedRuntime& runtime, double since) {
  std::vector<GuardedStore::Call> calls = runtime.store().CallsOlderThan(kSilentStoreSeconds);
  std::erase_if(calls, [&](const auto& call) {
    return call.is_listing || call.seconds > runtime.Now() - since + kTickSeconds;
  });
  return calls;
}

class Sounding {
 public:
  Sounding(GuardedRuntime& runtime, std::string url) : scope_(runtime) {
    Run(runtime.store(), std::move(url));
  }

 private:
  // A share may answer from its cache for a while, so once is not enough.
  Detached Run(GuardedStore& store, std::string output_url) {
    for (double seconds = kSoundingSeconds;; seconds += kSoundingSeconds) {
      co_await scope_.Sleep(kSoundingSeconds);
      std::vector<std::string> urls{output_url};
      for (const GuardedStore::Call& call : store.CallsOlderThan(kSoundingSeconds)) {
        if (call.is_listing && call.seconds <= seconds + kTickSeconds) urls.push_back(call.url);
      }
      co_await scope_.Succeeds([&store, urls] {
        for (const std::string& url : urls) store.Stat(url);
      });
    }
  }

  Scope scope_;
};

}  // namespace nearjoin
