#include "job/linked_output.h"

#include <algorithm>
#include <format>
#include <set>

#include "delta/clean.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "job/turn.h"
#include "plan/folders.h"
#include "store/access.h"
#include "store/url.h"

namespace nearjoin {
namespace {

// A plan alone is a job that has not ended, so it is the last to come and the first to go.
void MoveRecords(Store& store, const std::string& from, const JobSpec& spec) {
  const std::string to = FindSideFolder(spec);
  std::vector<ObjectInfo> files = store.List(from + "/jobs");
  // Reports name the lists of skipped rows where they are.
  std::erase_if(files, [&](const ObjectInfo& file) {
    return file.url.find("/skipped/", from.size()) != file.url.npos;
  });
  std::ranges::stable_partition(files, [](const ObjectInfo& file) { return !file.url.ends_with(kPlanName); });
  std::ranges::move(store.List(from + "/queue"), std::back_inserter(files));
  if (files.empty()) return;
  for (const char* folder : {"", "/jobs", "/queue"}) MakeSharedFolder(to + folder);
  for (const ObjectInfo& file : files) {
    if (const auto bytes = store.Get(file.url)) store.PutIfAbsent(to + file.url.substr(from.size()), *bytes);
  }
  for (const std::string& job_id : store.ListNames(from + "/jobs"))
    KeepAsPrivateAs(JobFile(to, job_id, ""), spec.out());
  std::ranges::reverse(files);
  FaultOf([&] {
    for (const ObjectInfo& file : files) store.Delete(file.url);
    store.DeleteEmptyFolders(from);
  });
}

std::set<std::string> FindRecordsBesideLinks(Store& store, const JobSpec& spec) {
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
  std::erase_if(others, [&](const std::string& other) { return IsSamePlace(other, beside_file); });
  return others;
}

}  // namespace

JobSpec ResolveLinkedOutput(Store& store, JobSpec spec) {
  if (!spec.single_file() || IsS3(spec.out())) return spec;
  if (IsLinkToNothing(spec.out()))
    throw Error(ErrorKind::kUsage, std::format("{} is a link to nothing", spec.out()),
                "repair or remove the link");
  for (const std::string& other : FindRecordsBesideLinks(store, spec))
    FaultOf([&] { MoveRecords(store, other, spec); });
  spec.set_out(FileBehindLinks(spec.out()));
  return spec;
}

void GatherRecords(Store& store, const JobSpec& spec) {
  if (IsS3(spec.out())) return;
  for (const std::string& other : FindRecordsBesideLinks(store, spec)) {
    if (!IsOfAnotherUser(other + "/jobs")) FaultOf([&] { MoveRecords(store, other, spec); });
  }
}

bool LeadsTo(const std::string& link, const std::string& file) {
  return FileBehindLinks(link) == file || IsSamePlace(EndOfLinks(link), file);
}

void LeaveFile(Store& store, const JobSpec& spec, const std::string& job_id) {
  const auto leave = [&] {
    const auto plan = Ledger(store, LocalStateUrl(spec)).ReadPlan(job_id);
    if (!plan) return;
    store.Delete(JobMarkerUrl(*plan));
    store.DeleteFolder(PartRoot(*plan));
  };
  FaultOf(leave, /*gives_up=*/true);
}

}  // namespace nearjoin
