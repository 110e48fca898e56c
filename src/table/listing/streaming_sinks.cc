#include "table/listing/streaming_sinks.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fnmatch.h>

#include <algorithm>
#include <format>
#include <map>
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

FileNames NamesIn(Store& store, const std::string& entry) {
  const std::string text = store.Get(entry).value_or("");
  return NamingFile(entry, [&] {
    std::string_view lines = text;
    Expect(absl::ConsumePrefix(&lines, "v1") && (lines.empty() || lines[0] == '\n'),
           "it is no entry of version 1 of a Spark stream's log");
    FileNames names;
    for (const std::string_view line : absl::StrSplit(lines, '\n', absl::SkipEmpty()))
      names.emplace(NameOf(delta::ParseJson(std::string(line)).at("path").get<std::string>()));
    return names;
  });
}

// A compact entry repeats all before it. Nothing if the log lacks an entry.
std::optional<FileNames> CommittedNames(Store& store, const Entries& entries, Pool& pool) {
  std::vector<std::string> needed;
  for (uint64_t batch = entries.rbegin()->first;; --batch) {
    if (!entries.contains(batch)) return std::nullopt;
    needed.push_back(entries.at(batch));
    if (batch == 0 || needed.back().ends_with(kCompact)) break;
  }
  std::vector<FileNames> names(needed.size());
  pool.ParallelFor(needed.size(), [&](size_t i) { names[i] = NamesIn(store, needed[i]); });
  for (size_t i = 0; i + 1 < names.size(); ++i) names.back().merge(names[i]);
  return std::move(names.back());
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

}  // namespace

bool IsNamedBySpark(const std::string& url) {
  return fnmatch(kSparkFiles, url.c_str() + url.rfind('/') + 1, 0) == 0;
}

IsCommitted ReadStreamLog(Store& store, std::span<const std::string> log, Pool& pool) {
  Entries entries;
  for (const std::string& url : log) {
    if (const auto batch = BatchOf(url)) entries[*batch] = url;
  }
  return [names = entries.empty() ? std::nullopt : CommittedNames(store, entries, pool)](
             std::string_view name) { return names && names->contains(name); };
}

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
                          Pool& pool) {
  for (const auto& [sink, entries] : FindSinks(seen)) {
    if (std::ranges::none_of(files, [&](const ObjectInfo& file) { return IsWithin(file.url, sink); }))
      continue;
    const std::optional<FileNames> committed = CommittedNames(store, entries, pool);
    std::set<std::string_view> present;
    for (const ObjectInfo& object : seen) {
      if (IsWithin(object.url, sink)) present.insert(NameOf(object.url));
    }
    const bool is_whole = committed && std::ranges::includes(present, *committed);
    std::erase_if(files, [&](const ObjectInfo& file) {
      if (!IsWithin(file.url, sink) || (committed && committed->contains(NameOf(file.url)))) return false;
      if (is_whole) return true;
      throw Error(ErrorKind::kInput,
                  std::format("the log of the Spark stream in {} lacks entries or their files, so it is "
                              "unclear whether {} counts",
                              sink, file.url),
                  "restore what is missing, or copy the files that count to another folder");
    });
  }
}

void DropLaterBatches(Store& store, std::span<const ObjectInfo> seen, std::vector<ObjectInfo>& files,
                      const std::set<std::string>& earlier) {
  for (const auto& [sink, entries] : FindSinks(seen)) {
    FileNames wanted;
    for (const std::string& url : earlier) {
      if (IsWithin(url, sink)) wanted.emplace(NameOf(url));
    }
    FileNames committed;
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

}  // namespace nearjoin::table
