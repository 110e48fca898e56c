#include "table/listing/databricks_commits.h"

#include <absl/strings/str_split.h>

#include <mutex>
#include <utility>

#include "delta/actions.h"
#include "table/file/file_errors.h"
#include "table/listing/paths.h"

namespace nearjoin::table {

IsCommitted ReadDatabricksLog(Store& store, std::span<const std::string> log, Pool& pool) {
  FileNames transactions;
  for (const std::string& url : log) transactions.emplace(url.substr(url.rfind('_') + 1));
  FileNames added;
  FileNames removed;
  std::mutex mutex;
  pool.ParallelFor(log.size(), [&](size_t i) {
    const auto text = NameOf(log[i]).starts_with("_committed_") ? store.Get(log[i]) : std::nullopt;
    if (!text) return;
    NamingFile(log[i], [&] {
      const delta::Json commit = delta::ParseJson(*text);
      const std::scoped_lock lock(mutex);
      added.merge(commit.value("added", FileNames()));
      removed.merge(commit.value("removed", FileNames()));
    });
  });
  return [added = std::move(added), removed = std::move(removed),
          transactions = std::move(transactions)](std::string_view name) {
    const std::pair<std::string_view, std::string_view> halves = absl::StrSplit(name, "-tid-");
    const std::string_view transaction = halves.second.substr(0, halves.second.find('-'));
    return !removed.contains(name) && (added.contains(name) || !transactions.contains(transaction));
  };
}

}  // namespace nearjoin::table
