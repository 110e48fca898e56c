#include "sim/output_history.h"

#include <absl/strings/str_split.h>
#include <arrow/io/memory.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/file_reader.h>
#include <parquet/metadata.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "delta/log.h"

namespace nearjoin::sim {
namespace {

std::vector<nlohmann::json> ActionsOf(const std::string& entry) {
  std::vector<nlohmann::json> actions;
  for (const std::string_view line : absl::StrSplit(entry, '\n', absl::SkipEmpty()))
    actions.push_back(nlohmann::json::parse(line));
  return actions;
}

// From TURN:RUN or TURN:RUN/PARTITION.
OutputHistory::Commit ParseTag(std::string_view tag) {
  std::vector<std::string> fields = absl::StrSplit(tag, absl::ByAnyChar(":/"));
  fields.resize(3);
  return {.run_id = fields[1], .turn = std::stoll(fields[0]), .partition = fields[2]};
}

}  // namespace

std::map<std::string, std::string> LiveFiles(Store& store, const std::string& out) {
  if (out.ends_with(".parquet")) return {{out, ""}};
  std::map<std::string, std::string> files;
  for (const delta::File& file : delta::ReadTable(store, out).value_or(delta::Table()).files)
    files[file.url] = file.partition_values.empty() ? "" : file.partition_values.begin()->second.value();
  return files;
}

std::optional<std::vector<Match>> ReadRows(Store& store, const std::string& out,
                                           const std::string& partition) {
  std::vector<Match> rows;
  for (const auto& [url, its_partition] : LiveFiles(store, out)) {
    auto bytes = store.Get(url);
    if (!bytes) return std::nullopt;
    if (its_partition == partition)
      std::ranges::move(ReadMatches(std::move(*bytes)), std::back_inserter(rows));
  }
  std::ranges::sort(rows);
  return rows;
}

std::optional<std::string> VoidedRun(const std::string& url, const std::string& entry) {
  std::vector<nlohmann::json> actions = ActionsOf(entry);
  std::vector<std::string> kinds;
  for (const nlohmann::json& action : actions) {
    for (const auto& item : action.items()) kinds.push_back(item.key());
  }
  std::vector<std::string> expected{"commitInfo", "txn"};
  if (url.ends_with("/00000000000000000000.json"))
    expected.insert(expected.begin() + 1, {"protocol", "metaData"});
  if (kinds != expected || actions.front()["commitInfo"]["operation"] != "WITHDRAW") return std::nullopt;
  const std::string run_id = actions.front()["commitInfo"]["operationParameters"]["job"];
  return actions.back()["txn"]["appId"] == "nearjoin-undone:" + run_id ? std::optional(run_id) : std::nullopt;
}

OutputHistory::OutputHistory(Store& store, const std::string& out) {
  if (auto file = store.Get(out)) {
    const auto footer = parquet::ReadMetaData(
        std::make_shared<arrow::io::BufferReader>(arrow::Buffer::FromString(std::move(*file))));
    const std::string tags = footer->key_value_metadata()->Get("nearjoinJobs").ValueOrDie();
    for (const std::string_view tag : absl::StrSplit(tags, ' '))
      commits.insert(commits.begin(), ParseTag(tag));
  }
  for (const ObjectInfo& file : store.List(out + "/_delta_log")) {
    if (!file.url.ends_with(".json")) continue;
    const std::string entry = store.Get(file.url).value();
    if (const auto run_id = VoidedRun(file.url, entry)) voided.insert(*run_id);
    for (const nlohmann::json& action : ActionsOf(entry)) {
      constexpr std::string_view kPrefix = "nearjoin:";
      const std::string app = action.contains("txn") ? action["txn"]["appId"] : "";
      if (app.starts_with(kPrefix)) commits.push_back(ParseTag(app.substr(kPrefix.size())));
    }
  }
}

size_t OutputHistory::CommitsOf(const std::string& run_id) const {
  return std::ranges::count(commits, run_id, &Commit::run_id);
}

bool OutputHistory::Supersedes(const Commit& run) const {
  return std::ranges::any_of(commits, [&](const Commit& other) {
    return other.partition == run.partition && other.turn > run.turn;
  });
}

}  // namespace nearjoin::sim
