#include "job/origin.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <format>

#include "job/ledger.h"
#include "store/folder_ids.h"
#include "store/url.h"

namespace nearjoin {
namespace {

std::string NoteUrl(const Plan& plan) {
  return JobFile(plan.state_url(), plan.job_id(), kAttemptsFolder) + "/origin-" + RunIdOf(plan);
}

// The job leaves the queue when it ends, so even a restore that spares unchanged files writes this one anew.
std::string StampInQueue(Store& store, const Plan& plan) {
  const ObjectInfo entry = store.Stat(plan.state_url() + "/queue/" + plan.job_id()).value_or(ObjectInfo());
  return std::format("{} {}", entry.modified_ms, entry.version);
}

}  // namespace

void NoteOrigin(Store& store, const Plan& plan) {
  if (plan.state_url() == LocalStateUrl(plan.spec())) return;
  try {
    std::vector<std::string> ids;
    std::string mount;
    for (const FolderId& folder : FoldersUpToMount(IsFolder(PartRoot(plan)) ? plan.real_out() : "")) {
      ids.push_back(folder.id);
      mount = folder.path;
    }
    store.PutUnsynced(NoteUrl(plan),
                      std::format("{}\n{}\n{}", StampInQueue(store, plan), absl::StrJoin(ids, " "), mount));
  } catch (const Error& error) {
    spdlog::debug("the origin of job {} is not noted: {}", plan.job_id(), error.what());
  }
}

Origin::Origin(Store& store, const Plan& plan) : store_(store), plan_(plan) {
  if (plan.state_url() == LocalStateUrl(plan.spec())) return;
  const std::vector<std::string> lines =
      absl::StrSplit(store.Get(NoteUrl(plan)).value_or(""), absl::MaxSplits('\n', 2));
  if (lines.size() != 3) return;
  has_note_ = true;
  has_same_stamp_ = lines[0] == StampInQueue(store, plan);
  folder_ids_ = absl::StrSplit(lines[1], ' ', absl::SkipEmpty());
  mount_ = lines[2];
}

Origin::Whereabouts Origin::Locate() const {
  if (IsS3(plan_.spec().out())) return {};
  const std::vector<FolderId> now = FoldersUpToMount(plan_.real_out());
  if (now.empty() || now.back().path != mount_ || FollowLinks(plan_.spec().out()) != plan_.real_out())
    return {.may_be_away = true};
  const auto kept = std::ranges::find_first_of(now, folder_ids_, {}, &FolderId::id);
  if (kept == now.end()) return {.may_be_away = store_.ListNamesAnywhere(mount_).empty()};
  const std::vector<std::string> lost(folder_ids_.begin(), std::ranges::find(folder_ids_, kept->id));
  const auto moved = FindMoved(lost, {kept, now.end()});
  if (!moved) return {};
  if (moved->id.empty()) return {.may_be_away = true};

  const auto below = std::filesystem::path(plan_.real_out()).lexically_relative(kept->path);
  std::filesystem::path out = moved->path;
  for (auto names = lost.end() - std::ranges::find(lost, moved->id); const auto& name : below) {
    if (--names < 0) out /= name;
  }
  const std::vector<FolderId> there = FoldersUpToMount(out);
  return {.may_be_away = true,
          .moved_to = !there.empty() && there.front().id == lost.front() ? out.string() : ""};
}

bool Origin::SeesSameShare() const {
  const std::vector<FolderId> now = FoldersUpToMount(plan_.real_out());
  return !now.empty() && std::ranges::count(folder_ids_, now.front().id) > 0 && !MayBeAway();
}

bool Origin::IsCoveredByShare() const {
  if (mount_.empty()) return false;
  const std::vector<FolderId> now = FoldersUpToMount(plan_.real_out());
  return !now.empty() && now.back().path.size() > mount_.size() &&
         !store_.ListNamesAnywhere(now.back().path).empty();
}

}  // namespace nearjoin
