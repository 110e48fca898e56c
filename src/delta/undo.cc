#include "delta/undo.h"

#include <algorithm>
#include <format>
#include <ranges>

#include "delta/layout.h"
#include "delta/log.h"
#include "delta/ownership.h"
#include "delta/replay.h"
#include "delta/strays.h"
#include "store/url.h"

namespace nearjoin::delta {
namespace {

bool IsWhole(Store& store, const std::string& url, int64_t version) {
  return version < 0 || std::ranges::all_of(
                            ReadTable(store, url, version).value_or(Table()).files,
                            [&](const File& file) { return store.Stat(file.url).has_value(); });
}

std::string RestoringActions(const State& state, const State& earlier, int64_t now_ms) {
  std::string actions = FormatAction("metaData", earlier.metadata);
  for (const auto& [key, add] : state.files) {
    if (!earlier.files.contains(key)) actions += FormatAction("remove", RemoveAction(add, now_ms));
  }
  for (auto [key, add] : earlier.files) {
    add["dataChange"] = true;
    if (!state.files.contains(key)) actions += FormatAction("add", add);
  }
  return actions;
}

}  // namespace

std::optional<std::string> FindLostFile(Store& store, const std::string& url, const std::string& job_id,
                                        int64_t version) {
  const std::vector<ObjectInfo> files = store.List(std::format("{}/{}", url, DataFolder(job_id)));
  std::optional<std::string> lost;
  Parsing(url, [&] {
    ParseActions(
        GetEntry(store, url, version).value_or(""), [&](const std::string& kind, const Json& fields) {
          const std::string path = kind == "add" ? DecodePath(fields.at("path").get<std::string>()) : "";
          if (IsWithin(path, DataFolder(job_id)) &&
              !std::ranges::binary_search(files, std::format("{}/{}", url, path), {}, &ObjectInfo::url))
            lost = path;
        });
  });
  return lost;
}

bool UndoIfBroken(Store& store, const std::string& url, const std::string& job_id, int64_t version,
                  int64_t now_ms) {
  return Parsing(url, [&] {
    const auto state_at = [&](std::optional<int64_t> wanted) {
      return Replay(store, url, Detail::kEverything, wanted).value_or(State());
    };
    if (IsWhole(store, url, version) || !IsWhole(store, url, version - 1)) return false;
    const State own = state_at(version);
    State earlier = version > 0 ? state_at(version - 1) : State();
    if (version == 0)
      earlier.metadata = FirstMetadata(url, job_id, own.metadata.value("createdTime", now_ms));
    for (int64_t taken = version;;) {
      const State state = state_at(std::nullopt);
      if (state.transactions.contains(UndoingOf(job_id))) return true;
      if (state.version < taken || state.metadata != own.metadata ||
          !std::ranges::equal(state.files | std::views::keys, own.files | std::views::keys))
        return false;
      taken = state.version + 1;
      const Json info = {{"timestamp", now_ms},
                         {"operation", "RESTORE"},
                         {"operationParameters", {{"version", std::to_string(version - 1)}}},
                         {"engineInfo", "nearjoin"}};
      store.PutIfAbsent(LogFileUrl(url, taken),
                        SealEntry(FormatCommitInfo(state, info) +
                                  FormatAction("txn", LastingTransaction(UndoingOf(job_id), taken)) +
                                  RestoringActions(state, earlier, now_ms)));
    }
  });
}

}  // namespace nearjoin::delta
