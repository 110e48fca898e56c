#include "cluster/coordinator/table_watch.h"

#include <limits>

#include "store/url.h"

namespace nearjoin {

void ProbeStoreOf(Store& store, const std::string& url) {
  const std::optional<ObjectInfo> file = store.Stat(url);
  if (IsS3(url)) return;
  // A dead mount may answer that from its cache, but opens nothing.
  char byte = 0;
  if (file && file->size > 0) store.Read(*file, 0, {&byte, 1});
  if (!file) store.Get(url + "/.nearjoin-probe");
}

void TableWatch::Suspect(const std::string& url, const std::string& file) {
  const auto [table, is_new] = watched_.try_emplace(url);
  table->second.file = file;
  table->second.named_at = runtime_.Now();
  if (is_new) LookLater(url);
}

std::string TableWatch::Refusing() const {
  for (const auto& [url, table] : watched_) {
    if (runtime_.Now() < table.refusing_until) return url;
  }
  return "";
}

void TableWatch::LookLater(const std::string& url) {
  scope_.After(pace_.pause_seconds, [this, url] {
    due_.push_back(url);
    if (looks_ < pace_.looks_at_once) LookAtDue();
  });
}

Detached TableWatch::LookAtDue() {
  for (++looks_; !due_.empty();) {
    const std::string url = std::move(due_.front());
    due_.pop_front();
    Watched& table = watched_.at(url);
    const double began = runtime_.Now();
    if (began - table.named_at >= 2 * kTakeOverStuckSeconds) {
      watched_.erase(url);
      dead_.erase(url);
      continue;
    }
    const uint64_t overloads = runtime_.store().TimesOverloaded();
    const bool was_refusing = began < table.refusing_until;
    if (was_refusing) table.refusing_until = std::numeric_limits<double>::infinity();
    bool refuses = false;
    try {
      co_await scope_.Try([&store = runtime_.store(), url, file = table.file] {
        if (file.empty()) ProbeStoreOf(store, url);
        return file.empty() || store.Get(file);
      });
    } catch (const Error& error) {
      refuses = error.kind() == ErrorKind::kUnavailable;
    }
    const double now = runtime_.Now();
    const auto has_lasted = [&](bool holds, std::optional<double>& since) {
      since = holds ? std::optional(since.value_or(began)) : std::nullopt;
      return since && now - *since >= pace_.dead_seconds;
    };
    const bool is_only_busy = IsS3(url) && runtime_.store().TimesOverloaded() > overloads;
    const bool fails = refuses && !is_only_busy;
    if (!fails) dead_.erase(url);
    if (has_lasted(fails, table.failing_since)) dead_.insert(url);
    table.refusing_until = has_lasted(refuses, table.refusing_since) ? now + kTakeOverStuckSeconds : 0;
    // A second look follows at once, so that the table is named for as long as a standby needs.
    is_only_busy && !was_refusing && table.refusing_until > 0 ? due_.push_front(url) : LookLater(url);
  }
  --looks_;
}

}  // namespace nearjoin
