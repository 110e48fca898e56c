#include "table/listing/streaming_sinks.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <format>
#include <map>
#include <regex>
#include <set>

#include "delta/actions.h"
#include "store/hidden_names.h"
#include "store/url.h"
#include "table/file/file_errors.h"
#include "table/listing/paths.h"

namespace nearjoin::table {
namespace {

constexpr std::string_view kCompact = ".compact";

using Entries = std::map<uint64_t, std::string>;  // Their URLs, by batch.
// Spark gives each file a name of its own, and that stays true if the folder is moved.
using Names = std::set<std::string, std::less<>>;

Names NamesIn(Store& store, const std::string& entry) {
  const std::string text = store.Get(entry).value_or("");
  return NamingFile(entry, [&] {
    std::string_view lines = text;
    Expect(absl::ConsumePrefix(&lines, "v1") && (lines.empty() || lines[0] == '\n'),
           "it is no entry of version 1 of a Spark stream's log");
    Names names;
    for (const std::string_view line : absl::StrSplit(lines, '\n', absl::SkipEmpty()))
      names.emplace(NameOf(delta::ParseJson(std::string(line)).at("path").get<std::string>()));
    return names;
  });
}

// A compact entry repeats all before it. Nothing if the log lacks an entry.
std::optional<Names> CommittedNames(Store& store, const Entries& entries, Pool& pool) {
  std::vector<std::string> needed;
  for (uint64_t batch = entries.rbegin()->first;; --batch) {
    if (!entries.contains(batch)) return std::nullopt;
    needed.push_back(entries.at(batch));
    if (batch == 0 || needed.back().ends_with(kCompact)) break;
  }
  std::vector<Names> names(needed.size());
  pool.ParallelFor(needed.size(), [&](size_t i) { names[i] = NamesIn(store, needed[i]); });
  for (size_t i = 0; i + 1 < names.size(); ++i) names.back().merge(names[i]);
  return std::move(names.back());
}

// Other writers call their files part-0 too, but without the padding or the UUID.
bool IsNamedBySpark(const std::string& url) {
  static const std::regex kName("part-[0-9]{5,}-[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}[-.].*");
  return std::regex_match(std::string(NameOf(url)), kName);
}

// Nothing if it is no entry of a stream's log.
std::optional<uint64_t> BatchOf(const std::string& url) {
  uint64_t batch = 0;
  const bool is_entry = absl::StrContains(url, kStreamLog) && NameOf(FolderOf(url)) == kStreamLog &&
                        absl::SimpleAtoi(absl::StripSuffix(NameOf(url), kCompact), &batch);
  return is_entry ? std::optional(batch) : std::nullopt;
}

std::map<std::string, Entries> FindSinks(std::span<const ObjectInfo> seen) {
  std::map<std::string, Entries> sinks;
  for (const ObjectInfo& object : seen) {
    if (const auto batch = BatchOf(object.url)) sinks[FolderOf(FolderOf(object.url))][*batch] = object.url;
  }
  return sinks;
}

Error UnclearFile(const std::string& sink, const std::string& file, bool log_is_whole) {
  return {
      ErrorKind::kInput,
      std::format("the log of the Spark stream in {} does not name {}, so it is unclear whether that counts",
                  sink, file),
      log_is_whole ? "name FOLDER/_spark_metadata for just the files that the stream has committed, or "
                     "'FOLDER/*' for all"
                   : "name the files that count with a glob within that folder, such as 'FOLDER/*'"};
}

}  // namespace

std::string WithoutStreamLog(const std::string& url) {
  return NameOf(url) == kStreamLog ? FolderOf(url) : url;
}

bool ListFilesAfterLogs(std::vector<ObjectInfo>& seen, const std::function<std::vector<ObjectInfo>()>& list) {
  const auto is_entry = [](const ObjectInfo& object) { return BatchOf(object.url).has_value(); };
  if (std::ranges::none_of(seen, is_entry)) return false;
  std::erase_if(seen, std::not_fn(is_entry));
  std::ranges::remove_copy_if(list(), std::back_inserter(seen), is_entry);
  std::ranges::sort(seen, {}, &ObjectInfo::url);
  return true;
}

void DropUncommittedFiles(Store& store, std::span<const ObjectInfo> seen, std::vector<ObjectInfo>& files,
                          bool asked, Pool& pool) {
  for (const auto& [sink, entries] : FindSinks(seen)) {
    if (std::ranges::none_of(files, [&](const ObjectInfo& file) { return IsWithin(file.url, sink); }))
      continue;
    const std::optional<Names> committed = CommittedNames(store, entries, pool);
    std::set<std::string_view> present;
    for (const ObjectInfo& object : seen) {
      if (IsWithin(object.url, sink)) present.insert(NameOf(object.url));
    }
    const bool is_whole = committed && std::ranges::includes(present, *committed);
    std::erase_if(files, [&](const ObjectInfo& file) {
      if (!IsWithin(file.url, sink) || (committed && committed->contains(NameOf(file.url)))) return false;
      if (asked && is_whole) return true;
      throw UnclearFile(sink, file.url, is_whole);
    });
  }
}

void DropLaterBatches(Store& store, std::span<const ObjectInfo> seen, std::vector<ObjectInfo>& files,
                      const std::set<std::string>& earlier) {
  for (const auto& [sink, entries] : FindSinks(seen)) {
    Names wanted;
    for (const std::string& url : earlier) {
      if (IsWithin(url, sink)) wanted.emplace(NameOf(url));
    }
    Names committed;
    for (uint64_t next = 0; const auto& [batch, entry] : entries) {
      if (std::ranges::includes(committed, wanted)) break;
      if (batch != next && !entry.ends_with(kCompact)) continue;
      committed.merge(NamesIn(store, entry));
      next = batch + 1;
    }
    if (!std::ranges::includes(committed, wanted)) continue;
    std::erase_if(files, [&](const ObjectInfo& file) {
      return IsWithin(file.url, sink) && !committed.contains(NameOf(file.url));
    });
  }
}

void RequireFirstBatch(Store& store, const std::string& folder, std::span<const ObjectInfo> seen,
                       std::span<const ObjectInfo> files) {
  if (files.empty() || !IsNamedBySpark(files.front().url)) return;
  const auto is_its_entry = [&](const ObjectInfo& object) {
    return BatchOf(object.url) && FolderOf(FolderOf(object.url)) == folder;
  };
  if (std::ranges::none_of(seen, is_its_entry) && std::ranges::count(store.ListNames(folder), kStreamLog) > 0)
    throw UnclearFile(folder, files.front().url, /*log_is_whole=*/false);
}

}  // namespace nearjoin::table
