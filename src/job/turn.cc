#include "job/turn.h"

#include <algorithm>
#include <chrono>
#include <format>
#include <optional>
#include <ranges>
#include <thread>

#include "base/checksum.h"
#include "delta/layout.h"
#include "job/commit.h"
#include "plan/folders.h"
#include "store/url.h"

namespace nearjoin {
namespace {

// A stamp may be behind the store's clock by a kernel's tick or, as on Amazon's S3, by up to a second.
constexpr int64_t kTickUs = 20'000;
constexpr int64_t kSecondUs = 1'000'000;
// A reading that leaves more doubt is repeated, as after a slow request.
constexpr int64_t kMostClockErrorUs = 200'000;
constexpr int kReadings = 2;
// A clock of whole seconds is watched until it moves.
constexpr int kMostReadings = 13;
constexpr std::chrono::milliseconds kPause{100};
// A clock that is being corrected may gain or lose a twelfth.
constexpr int64_t kAgePerMostDrift = 12;
// A command that has seen its output by this age follows every job there.
constexpr int64_t kAtOnceUs = 2 * kTickUs;
constexpr std::string_view kTurnLabel = "\nturn ";

struct Interval {
  int64_t earliest_us = 0;
  int64_t latest_us = 0;
};

std::string TurnLine(int64_t turn) {
  return std::format("{}{} {:08x}", kTurnLabel, turn, Crc32(std::to_string(turn)));
}

std::string OwnFolder(const Plan& draft) { return PartRoot(draft) + "/" + CompanionFolder(draft); }
std::string ProbeUrl(const Plan& draft) { return OwnFolder(draft) + "/" + delta::kProbeName; }
std::string ContentOfMarker(const Plan& draft, const RecordsName& records) {
  return records.ToString() + TurnLine(draft.submitted_us());
}

std::optional<int64_t> TurnIn(const std::string& content) {
  const std::string line = content.substr(std::min(content.size(), content.rfind(kTurnLabel)));
  const int64_t turn = line.empty() ? 0 : std::strtoll(line.c_str() + kTurnLabel.size(), nullptr, 10);
  return line == TurnLine(turn) ? std::optional(turn) : std::nullopt;
}

// A second request could land after the job has ended, and bring the marker back.
void PutMarker(Store& store, const Plan& draft, const RecordsName& records) {
  RequirePutIfAbsent(store, OwnFolder(draft), delta::kProbeName);
  store.PutOnce(JobMarkerUrl(draft), ContentOfMarker(draft, records));
  FaultOf([&] { store.Delete(ProbeUrl(draft)); }, /*gives_up=*/true);  // It goes with the marker too.
}

// The verdicts of all past jobs lie beside the markers, and are not listed.
std::vector<ObjectInfo> ListMarkers(Store& store, const Plan& draft, Pool& store_pool) {
  const std::string root = JobMarkersFolder(draft);
  std::vector<std::string> names = store.ListNames(root);
  std::erase_if(names, [](const std::string& name) { return name.starts_with('.'); });
  std::vector<std::vector<ObjectInfo>> folders(names.size());
  store_pool.ParallelFor(names.size(),
                         [&](size_t run) { folders[run] = store.List(root + "/" + names[run]); });
  std::vector<ObjectInfo> markers;
  std::ranges::copy_if(folders | std::views::join, std::back_inserter(markers), delta::IsJobMarker);
  return markers;
}

// A listing has it more exactly than a look at one object.
int64_t StampOfProbe(Store& store, const Plan& draft) {
  for (const ObjectInfo& object : store.List(OwnFolder(draft))) {
    if (object.url == ProbeUrl(draft)) return object.modified_ms * 1000;
  }
  throw Error(ErrorKind::kUnavailable, std::format("{} was written, yet is not listed", ProbeUrl(draft)));
}

// When the job was submitted, by the store's clock. Empty if that stands still.
std::optional<Interval> AskStore(Store& store, const Plan& draft, const RecordsName& records,
                                 const Age& age_us) {
  std::optional<Interval> known;
  std::optional<int64_t> first_stamp;
  for (int reading = 1; reading <= kMostReadings; ++reading) {
    const int64_t age_before = age_us();
    PutProbe(store, draft, records);
    const int64_t age_after = age_us();
    const int64_t stamp = StampOfProbe(store, draft);
    const bool is_coarse = LagOfStamp(stamp) == kSecondUs;
    Interval found{stamp - age_after, stamp + LagOfStamp(stamp) - age_before};
    if (known && known->earliest_us <= found.latest_us && found.earliest_us <= known->latest_us)
      found = {std::max(found.earliest_us, known->earliest_us), std::min(found.latest_us, known->latest_us)};
    known = found;
    if (!first_stamp) first_stamp = stamp;
    if (is_coarse && stamp == first_stamp) {
      std::this_thread::sleep_for(kPause);
    } else if (reading >= kReadings || found.latest_us - found.earliest_us <= kMostClockErrorUs) {
      return known;
    }
  }
  return std::nullopt;
}

// Of the last job that wrote the output. Drift and other jobs' turns explain at most two thirds of its wait.
int64_t EarliestAcceptance(const Output& output, int64_t turn) {
  const Report report = output.LatestReport().value_or(Report());
  if (report.timeline().empty() || report.timeline(0).kind() != Phase::ADMISSION) return turn;
  return turn + std::max<int64_t>(0, static_cast<int64_t>(report.timeline(0).ended_seconds() * 1e6) / 3);
}

// The command began at `began`, as far as can be told, and by the store's clock no later than `latest_us`.
void ChooseTurn(Plan& draft, const Output& output, const Rivals& rivals, Interval began, int64_t latest_us,
                int64_t age_us) {
  const int64_t looked_us = latest_us + rivals.waited_us + (age_us - rivals.waited_us) / kAgePerMostDrift;
  // A retry may come days later, and a margin for that time would let it pass hours of later jobs.
  const int64_t margin_us = began.latest_us + (age_us - rivals.head_start_us) / kAgePerMostDrift;
  // A turn that is yet to come says nothing of when its job began: some clock was wrong, or has been set
  // back.
  const auto began_later = [&](int64_t turn) {
    return rivals.waited_us > kAtOnceUs && began.latest_us < turn && turn <= looked_us;
  };
  int64_t turn = began.earliest_us;
  for (const Rivals::Unfinished& other : rivals.unfinished) {
    // A marker may have the turn of a wrong clock.
    if (other.turn > looked_us && other.marked_us > margin_us && began_later(other.marked_us)) continue;
    if (!began_later(other.turn) || other.marked_us <= margin_us) turn = std::max(turn, other.turn + 1);
  }
  // A job that has committed is passed by its version instead, so that turns return to the clock.
  const int64_t last = rivals.pinned.latest_submitted_us;
  draft.set_turn_version(last > looked_us ? rivals.pinned.version : -1);
  if (last <= looked_us &&
      (!began_later(last) || (last <= margin_us && EarliestAcceptance(output, last) <= margin_us)))
    turn = std::max(turn, last + 1);
  draft.set_submitted_us(turn);
}

}  // namespace

std::string RunOfMarker(const std::string& url) {
  const std::string root = std::format("/{}/", delta::kCompanionRoot);
  const size_t run = url.rfind(root) + root.size();
  return url.substr(run, url.find('/', run) - run);
}

int64_t LagOfStamp(int64_t stamp_us) { return stamp_us % kSecondUs == 0 ? kSecondUs : kTickUs; }

bool Rivals::Follow(const Plan& job) const {
  const OutputPartition& rows = job.spec().partition();
  const std::string ending = std::format("/{}={}/{}", rows.key(), rows.value(), kJobMarkerName);
  return std::ranges::any_of(unfinished, [&](const Unfinished& other) {
    const bool has_same_rows =
        !job.spec().has_partition() || other.marker_url.empty() || other.marker_url.ends_with(ending);
    return has_same_rows && other.turn > job.submitted_us() && other.marker_url != JobMarkerUrl(job);
  });
}

Rivals::Unfinished ReadMarker(Store& store, const ObjectInfo& marker) {
  const int64_t stamp = marker.modified_ms * 1000;
  return {TurnIn(store.Get(marker.url).value_or("")).value_or(stamp), stamp, marker.url};
}

int64_t RaisedTurn(Store& store, const Plan& plan) {
  std::string marker;
  if (!IsNamed(plan)) FaultOf([&] { marker = store.Get(JobMarkerUrl(plan)).value_or(""); });
  return std::max(plan.submitted_us(), TurnIn(marker).value_or(0));
}

Rivals FindRivals(Store& store, const Plan& draft, Output& output, std::span<const Plan> queued,
                  const Age& age_us, Pool& store_pool) {
  std::vector<ObjectInfo> markers;
  try {
    markers = ListMarkers(store, draft, store_pool);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kUnavailable) output.Pin();  // Its refusal says more.
    throw;
  }
  // Each failed try at this job leaves a marker, which must not make the next try longer. The oldest with its
  // id may be another cluster's.
  std::ranges::stable_sort(markers, {}, &ObjectInfo::modified_ms);
  int namesakes = 0;
  std::erase_if(markers, [&](const ObjectInfo& marker) {
    return JobOfJobRun(RunOfMarker(marker.url)) == draft.job_id() && ++namesakes > 1;
  });
  Rivals rivals{.unfinished = std::vector<Rivals::Unfinished>(markers.size())};
  store_pool.ParallelFor(markers.size(),
                         [&](size_t job) { rivals.unfinished[job] = ReadMarker(store, markers[job]); });
  for (const Plan& other : queued) {
    if (FollowLinks(other.spec().out()) == FollowLinks(draft.spec().out()))
      rivals.unfinished.push_back({other.submitted_us(), other.submitted_us(), JobMarkerUrl(other)});
  }
  rivals.pinned = output.Pin();
  for (const int64_t turn : rivals.pinned.offered_turns) rivals.unfinished.push_back({turn, turn});
  rivals.waited_us = age_us ? age_us() : 0;
  return rivals;
}

void PutProbe(Store& store, const Plan& draft, const RecordsName& records) {
  store.PutUnsynced(ProbeUrl(draft), ContentOfMarker(draft, records));
}

void TakeTurn(Store& store, Plan& draft, const RecordsName& records, const Output& output,
              const Rivals& rivals, const Age& age_us) {
  const Interval own{draft.submitted_us(), draft.submitted_us()};
  ChooseTurn(draft, output, rivals, own, own.latest_us, rivals.waited_us);
  if (!age_us) return PutMarker(store, draft, records);
  const Interval by_store = AskStore(store, draft, records, age_us).value_or(own);
  // This node's clock is the finer one, so it counts unless the store shows it to be wrong.
  const bool is_right = by_store.earliest_us <= own.latest_us && own.latest_us <= by_store.latest_us;
  ChooseTurn(draft, output, rivals, is_right ? own : by_store, by_store.latest_us, age_us());
  PutMarker(store, draft, records);
}

void KeepTurn(Store& store, Plan& draft, const RecordsName& records, const Plan& earlier) {
  draft.set_submitted_us(earlier.submitted_us());
  draft.set_turn_version(earlier.turn_version());
  PutMarker(store, draft, records);
}

void RestoreMarker(Store& store, const Plan& plan) {
  if (IsWithin(JobMarkerUrl(plan), plan.state_url()) && !store.Stat(JobMarkerUrl(plan)))
    store.PutOnce(JobMarkerUrl(plan), ContentOfMarker(plan, {plan.state_url()}));
}

RecordsName RecordsInMarker(const std::string& content) {
  return RecordsName::Parse(content.substr(0, content.rfind(kTurnLabel)));
}

bool IsMarkerOf(Store& store, const std::string& content, const std::string& state_url) {
  const RecordsName named = RecordsInMarker(content);
  return IsSamePlace(named.url, state_url) &&
         (!named.identity || named.identity == store.Get(IdentityUrl(state_url)));
}

std::vector<Plan> FindOtherDrafts(Store& store, const Plan& plan) {
  std::vector<Plan> drafts;
  const std::string folder = JobMarkersFolder(plan);
  for (const std::string& run :
       store.ListNames(plan.spec().single_file() ? folder + "/" + kRunsFolder : folder)) {
    if (run == JobRunOf(plan) || JobOfJobRun(run) != plan.job_id()) continue;
    Plan draft = plan;
    draft.set_run_id(run);
    // With more than that, it is a job that had this id before.
    const std::vector<ObjectInfo> files = store.List(OwnFolder(draft));
    if (!files.empty() && std::ranges::all_of(files, delta::IsOfDraft) &&
        IsMarkerOf(store, store.Get(files.back().url).value_or(""), plan.state_url()) &&
        store.List(PartRoot(draft) + "/" + PartFolder(draft)).empty())
      drafts.push_back(std::move(draft));
  }
  return drafts;
}

void DeleteDraft(Store& store, const Plan& draft) {
  store.Delete(ProbeUrl(draft));
  store.Delete(JobMarkerUrl(draft));
  const std::string own = draft.spec().single_file() ? "" : "/" + delta::CompanionFolder(JobRunOf(draft));
  store.DeleteEmptyFolders(PartRoot(draft) + own);
  const std::string& shared = draft.side_folder();
  if (!shared.empty() && store.List(shared).empty()) store.DeleteEmptyFolders(shared);
}

void DeleteOtherDrafts(Store& store, const Plan& plan) {
  for (const Plan& draft : FindOtherDrafts(store, plan)) DeleteDraft(store, draft);
}

}  // namespace nearjoin
