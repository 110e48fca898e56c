#include "job/linked_output.h"

#include <algorithm>
#include <format>
#include <set>

#include "delta/clean.h"
#include "job/commit.h"
#include "job/turn.h"
#include "plan/folders.h"
#include "store/url.h"

namespace nearjoin {
namespace {

// A plan alone is a job that has not ended, so it is the last to come and the first to go.
void MoveRecords(Store& store, const std::string& from, const std::string& to) {
  std::vector<ObjectInfo> files = store.List(from + "/jobs");
  // Reports name the lists of skipped rows where they are.
  std::erase_if(files, [&](const ObjectInfo& file) {
    return file.url.find("/skipped/", from.size()) != file.url.npos;
  });
  std::ranges::stable_partition(files, [](const ObjectInfo& file) { return !file.url.ends_with(kPlanName); });
  std::ranges::move(store.List(from + "/queue"), std::back_inserter(files));
  for (const ObjectInfo& file : files) {
    if (const auto bytes = store.Get(file.url)) store.PutIfAbsent(to + file.url.substr(from.size()), *bytes);
  }
  std::ranges::reverse(files);
  FaultOf([&] {
    for (const ObjectInfo& file : files) store.Delete(file.url);
    if (!files.empty()) store.DeleteEmptyFolders(from);
  });
}

}  // namespace

JobSpec ResolveLinkedOutput(Store& store, JobSpec spec) {
  if (!spec.single_file() || IsS3(spec.out())) return spec;
  if (IsLinkToNothing(spec.out()))
    throw Error(ErrorKind::kUsage, std::format("{} is a link to nothing", spec.out()),
                "repair or remove the link");
  GatherRecords(store, spec);
  spec.set_out(FileBehindLinks(spec.out()));
  return spec;
}

void GatherRecords(Store& store, const JobSpec& spec) {
  if (IsS3(spec.out())) return;
  const std::string beside_file = FindSideFolder(spec);
  std::set<std::string> others{LocalStateUrl(spec)};
  // A folder that may not be read has no records of this user.
  FaultOf([&] {
    for (const ObjectInfo& file : store.List(std::format("{}/{}", beside_file, kRunsFolder))) {
      if (!delta::IsJobMarker(file)) continue;
      const RecordsName named = RecordsInMarker(store.Get(file.url).value_or(""));
      if (!named.identity && IsSamePlace(OutputAround(named.url).value_or(""), spec.out()))
        others.insert(named.url);
    }
  });
  for (const std::string& other : others) {
    if (!IsSamePlace(other, beside_file)) FaultOf([&] { MoveRecords(store, other, beside_file); });
  }
}

void RequireLinkLeadsTo(const std::string& link, const std::string& file) {
  if (link == file || IsSamePlace(link, file)) return;
  throw Error(ErrorKind::kUnavailable,
              std::format("{} no longer leads to {}, which has the result", link, file),
              "run the command again to write the file to which it leads now");
}

}  // namespace nearjoin
