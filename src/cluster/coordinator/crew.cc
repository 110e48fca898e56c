#include "cluster/coordinator/crew.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>
#include <tuple>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "job/input_paths.h"
#include "plan/steps.h"
#include "planner/memory_budget.h"

namespace nearjoin {
namespace {

constexpr uint32_t kRestartsThatSuspend = 2;
constexpr double kLongestSuspensionShare = 0.25;
constexpr double kFarSlower = 4;
constexpr const char* kGarbles = "the rows that it sends arrive damaged: check its memory";
constexpr const char* kIsCutOff = "it and other workers cannot exchange rows: check the network between them";

bool Fits(const Heartbeat& worker, const Plan& plan) { return HasMemoryFor(plan, worker.memory_bytes()); }

size_t FewOf(size_t workers) { return workers < 2 ? 0 : std::max<size_t>(1, workers / 3); }

// A worker describes its use of the store only once it has the plan and has seen the job's stores.
bool HasBegun(const Heartbeat& worker, const Plan& plan) {
  return worker.run_id() == plan.run_id() && worker.has_store();
}

}  // namespace

bool Crew::StandsBy(const Address& worker) const {
  const auto record = records_.find(worker);
  return !members_.contains(worker) && record != records_.end() && std::isnormal(record->second.out_until);
}

void Crew::SitOut(const Address& worker, double until, const std::string& cause) {
  Record& record = records_.at(worker);
  record.out_until = std::max(record.out_until, until);
  if (std::exchange(record.cause, cause) != cause)
    note_(std::format("worker {} sits out: {}", worker, cause));
}

void Crew::Suspend(const Address& worker, const std::string& cause, double now) {
  const double longest = std::max(kLongestSuspensionSeconds, kLongestSuspensionShare * (now - started_at_));
  const double seconds = kFirstSuspensionSeconds * std::exp2(records_.at(worker).suspensions++);
  SitOut(worker, now + std::min(longest, seconds), cause);
}

void Crew::NoteFailure(const Address& worker, const Failure& failure, std::optional<uint32_t> step) {
  Record& record = records_.at(worker);
  // If the step needs the worker's room, it is no use without its tasks.
  record.may_be_recalled = !record.failure && step && StepAt(plan_, *step).products_per_worker() == 0;
  record.failure = failure;
  record.failed_step = step;
  SitOut(worker, kUntilItRestarts, failure.message());
}

// Only other workers can tell whose fault a task's error is, and they may need this one's memory to try it.
void Crew::Recall(size_t wanted) {
  for (const auto& [worker, member] : roster_.members()) {
    // Its error goes with the run that it drops.
    if (!member.alive || member.latest.draining() || member.latest.run_id() == plan_.run_id()) continue;
    Record& record = records_.at(worker);
    if (wanted == 0 || !std::exchange(record.may_be_recalled, false)) continue;
    record.out_until = 0;
    --wanted;
  }
}

size_t Crew::CountFitting() const {
  return std::ranges::count_if(roster_.members() | std::views::values, [&](const Roster::Member& member) {
    return member.alive && Fits(member.latest, plan_);
  });
}

size_t Crew::LeftOut() const {
  return std::ranges::count_if(roster_.members() | std::views::values, [&](const Roster::Member& member) {
    return member.alive &&
           (!Fits(member.latest, plan_) || member.latest.scratch_bytes() < plan_.worker_scratch_bytes());
  });
}

// A worker that waits only for suspended peers is sound itself.
std::vector<Machine> Crew::SoundMachines(double now) const {
  const auto is_out = [&](const Address& worker) {
    const auto record = records_.find(worker);
    return record != records_.end() && record->second.out_until > now;
  };
  return roster_.Machines([&](const Address& worker) {
    const auto record = records_.find(worker);
    if (record == records_.end()) return true;
    if (record->second.failure) return false;
    if (!members_.contains(worker)) return !StandsBy(worker);
    const Heartbeat& latest = roster_.members().at(worker).latest;
    return !is_out(worker) && latest.trouble_seconds() <= kTroubleSeconds &&
           std::ranges::all_of(latest.unreachable(), is_out);
  });
}

bool Crew::IsShort(double now) const {
  const auto has_failed = [&](const Address& worker) { return records_.at(worker).failure.has_value(); };
  if (members_.size() < plan_.layout().fewest_workers() || std::ranges::all_of(members_, has_failed))
    return true;
  // Members in trouble are waited for, unless another plan could use the workers that this one leaves out.
  // If many are in trouble, all have one fault, which a plan cannot mend.
  if (LeftOut() == 0) return false;
  const std::vector<Machine> sound = SoundMachines(now);
  return sound.size() + FewOf(roster_.alive()) >= roster_.alive() && !CanRunOn(plan_, sound);
}

void Crew::Examine(const Address& worker, const Heartbeat& latest, double now) {
  Record& record = records_[worker];
  if (record.incarnation != latest.incarnation()) {
    const bool was_quick = record.incarnation != 0 && now - record.up_since < kQuickRestartSeconds;
    record.quick_restarts = was_quick ? record.quick_restarts + 1 : 0;
    record.incarnation = latest.incarnation();
    record.up_since = now;
    record.failure.reset();
    record.failed_step.reset();
    record.may_be_recalled = false;
    if (record.out_until == kUntilItRestarts) record.out_until = 0;
    if (record.quick_restarts >= kRestartsThatSuspend) Suspend(worker, "it restarts again and again", now);
  }
  if (!record.failure) record.sound_at = now;
  const auto lacks = [&](const char* what, uint64_t has, uint64_t needs) {
    SitOut(worker, kUntilItRestarts,
           std::format("it has {} MiB of {}, and the job needs {} MiB", has / kMiB, what,
                       DivideUp(needs, kMiB)));
  };
  if (!Fits(latest, plan_)) {
    lacks("memory", latest.memory_bytes(), plan_.worker_bytes());
  } else if (latest.scratch_bytes() < plan_.worker_scratch_bytes()) {
    lacks("scratch", latest.scratch_bytes(), plan_.worker_scratch_bytes());
  }
  if (latest.draining() && !members_.contains(worker)) Dismiss(worker);
}

const Heartbeat& Crew::HeartbeatOf(const Address& worker) const {
  const Heartbeat& latest = roster_.members().at(worker).latest;
  return latest.run_id() == plan_.run_id() ? latest : Heartbeat::default_instance();
}

void Crew::NoteAllDone() {
  for (const Address& worker : members_) {
    const Heartbeat& latest = HeartbeatOf(worker);
    if (latest.store().has_read() || latest.store().slots_wanted() == 0 ||
        latest.clocks().store() < kLateTaskSeconds)
      continue;
    SitOut(worker, 0,
           std::format("none of its reads has ended: check its way to {} and the other inputs",
                       InputPaths(plan_.spec()).front()));
  }
}

// A fleet's disks are alike. If many are slow, sitting out in turn only adds to the delay.
void Crew::SuspendSlow(const std::vector<const Address*>& able, double now) {
  std::vector<double> stalls;
  for (const Address* worker : able) {
    const Heartbeat& latest = HeartbeatOf(*worker);
    if (latest.has_scratch_wait()) stalls.push_back(latest.scratch_wait().seconds());
  }
  // Workers that are too small for this plan count too, since another plan could use their disks.
  const size_t few = FewOf(roster_.alive());
  // Any more workers than those few have disks that are no slower than this.
  std::ranges::sort(stalls, std::greater());
  const double usual_stall_seconds = stalls.size() > few ? stalls[few] : 0;
  for (const Address* worker : able) {
    if (records_.at(*worker).out_until > now) continue;
    const Slowness& scratch = HeartbeatOf(*worker).scratch_wait();
    if (!scratch.complaint().empty() && scratch.seconds() > kFarSlower * usual_stall_seconds) {
      Suspend(*worker, scratch.complaint(), now);
    }
  }
}

void Crew::NoteBrokenLinks(double now) {
  const std::map<Link, double> before = std::exchange(broken_since_, {});
  link_ends_.clear();
  for (const Address& worker : members_) {
    for (const Address& peer : HeartbeatOf(worker).unreachable()) {
      if (!members_.contains(peer)) continue;
      const auto known = before.find({worker, peer});
      broken_since_[{worker, peer}] = known == before.end() ? now : known->second;
      link_ends_.insert({worker, peer});
    }
  }
}

// Who complains says little, since a sound worker that waits for many has many broken links. What tells is
// whom else each end reaches.
const Address* Crew::CutOffEnd(const Link& link, double seconds) const {
  const auto& [worker, peer] = link;
  const auto signs = [&](const Address& end) {
    return std::pair(HeartbeatOf(end).silent_share(), records_.at(end).broken_links.size());
  };
  if (records_.at(worker).was_cut_off != records_.at(peer).was_cut_off)
    return records_.at(worker).was_cut_off ? &worker : &peer;
  const bool is_clear = HeartbeatOf(worker).has_silent_share() && HeartbeatOf(peer).has_silent_share() &&
                        (signs(worker).first > 0.5) != (signs(peer).first > 0.5);
  // One connection may be slow to recover from congestion that has passed, but hardly several.
  const auto [fewer, more] = std::minmax({HeartbeatOf(worker).cut_links(), HeartbeatOf(peer).cut_links()});
  const bool is_cut = (fewer > 0 && more > 1) || records_.at(worker).was_cut_off;
  if (!is_clear && !is_cut && seconds < kBrokenLinkSeconds) return nullptr;
  return signs(worker) > signs(peer) ? &worker : &peer;
}

// A peer that the leader has not heard lately either is about to be lost, and says nothing about those that
// wait for it.
void Crew::SuspendBadlyLinked(double now, size_t most) {
  const auto is_heard = [&](const Address& worker) {
    return members_.contains(worker) && records_.at(worker).out_until <= now &&
           now - roster_.members().at(worker).heard_at < 2 * roster_.HeartbeatSeconds();
  };
  std::vector<std::pair<Link, const char*>> links;
  for (const Address& worker : members_) {
    const auto note = [&](const Address& peer, const char* cause) {
      if (!is_heard(worker) || !is_heard(peer)) return;
      links.emplace_back(Link(worker, peer), cause);
      records_.at(worker).broken_links.insert(peer);
      records_.at(peer).broken_links.insert(worker);
    };
    for (const Address& peer : HeartbeatOf(worker).garbled()) note(peer, kGarbles);
    for (const Address& peer : HeartbeatOf(worker).unreachable()) note(peer, kIsCutOff);
  }
  const auto blame = [&](const Address& worker) { return records_.at(worker).broken_links.size(); };
  std::map<Address, const char*> culprits;
  for (const auto& [link, cause] : links) {
    const auto& [worker, peer] = link;
    if (culprits.contains(worker) || culprits.contains(peer)) continue;
    if (cause == kGarbles) {
      blame(worker) > blame(peer) ? culprits.emplace(worker, kIsCutOff) : culprits.emplace(peer, cause);
    } else if (const Address* end = CutOffEnd(link, now - broken_since_.at(link))) {
      culprits.emplace(*end, cause);
    }
  }
  // Many links that have no end in common are the network's fault.
  if (culprits.size() > most)
    std::erase_if(culprits, [&](const auto& each) { return blame(each.first) < 2; });
  for (const auto& [worker, cause] : culprits | std::views::take(most)) {
    Suspend(worker, cause, now);
    records_.at(worker).was_cut_off |= HeartbeatOf(worker).silent_share() > 0;
  }
}

Crew::Changes Crew::Review(double now, bool others_reach_the_store) {
  std::vector<const Address*> able;
  size_t hindered = 0;
  bool some_have_begun = false;
  for (const auto& [worker, member] : roster_.members()) {
    if (!member.alive) continue;
    Examine(worker, member.latest, now);
    const double out_until = records_.at(worker).out_until;
    if (out_until == kUntilItRestarts) continue;
    able.push_back(&worker);
    hindered += member.latest.trouble_seconds() > kTroubleSeconds || out_until > now ? 1 : 0;
    some_have_begun |= HasBegun(member.latest, plan_);
  }
  for (const Address* worker : able) {
    const Heartbeat& latest = roster_.members().at(*worker).latest;
    if (latest.run_id() != plan_.run_id() || latest.trouble_seconds() <= kTroubleSeconds) continue;
    const bool is_alone = hindered <= std::max(1U, roster_.alive() / 3);
    if (some_have_begun && !HasBegun(latest, plan_) && !latest.has_failure()) {
      SitOut(*worker, now + kBeatSeconds, latest.trouble());  // It goes on trying to read the plan.
    } else if (records_.at(*worker).out_until <= now &&
               (others_reach_the_store || (is_alone && latest.trouble_seconds() > kLongTroubleSeconds))) {
      Suspend(*worker, latest.trouble(), now);
    }
  }
  if (const size_t fitting = CountFitting();
      fitting >= most_fitting_ || now - most_fitting_at_ > kLatecomerSeconds) {
    most_fitting_ = fitting;
    most_fitting_at_ = now;
  }
  if (LeftOut() > 0) few_of_all_ = std::max(few_of_all_, FewOf(roster_.alive()));
  if (others_reach_the_store) store_answered_at_ = now;
  SuspendSlow(able, now);
  NoteBrokenLinks(now);
  const size_t fewest = std::max(plan_.layout().fewest_workers(), 1U);
  // The room of one that is held up is of no use for making again what a failed worker took with it.
  const size_t unhindered =
      std::ranges::count_if(able, [&](const Address* worker) { return !IsHeldUp(*worker, now); });
  if (!able.empty() && unhindered < fewest) Recall(fewest - unhindered);
  // Another plan could put those that this one leaves out in the place of the suspended.
  if (const size_t usable = able.size() + LeftOut(); usable > fewest)
    SuspendBadlyLinked(now, std::min(usable - fewest, std::max<size_t>(1, members_.size() / 3)));

  // If the job needs only some of the workers, it prefers those that already hold its work or its stripes.
  std::vector<std::tuple<double, bool, bool, uint64_t, const Address*>> ranking;
  for (const Address* worker : able) {
    const Heartbeat& latest = roster_.members().at(*worker).latest;
    const bool has_state = latest.run_id() == plan_.run_id() ||
                           (latest.stripes_name() == plan_.stripes_name() && !latest.ready_stripes().empty());
    ranking.emplace_back(std::max(now, records_.at(*worker).out_until), !members_.contains(*worker),
                         !has_state, Hash(*worker), worker);
  }
  std::ranges::sort(ranking);
  const size_t most = plan_.layout().most_workers() > 0 ? plan_.layout().most_workers() : ranking.size();
  std::set<Address> chosen;
  for (const auto& entry : ranking) {
    // A suspended worker is better than none.
    if (chosen.size() < (std::get<double>(entry) > now ? fewest : most))
      chosen.insert(*std::get<const Address*>(entry));
  }
  Changes changes;
  std::ranges::set_difference(chosen, members_, std::back_inserter(changes.joined));
  std::ranges::set_difference(members_, chosen, std::back_inserter(changes.left));
  members_ = std::move(chosen);
  return changes;
}

bool Crew::IsHeldUp(const Address& worker, double now) const {
  const Heartbeat& latest = roster_.members().at(worker).latest;
  return records_.at(worker).out_until > now || latest.trouble_seconds() > kTroubleSeconds ||
         !latest.unreachable().empty();
}

bool Crew::IsWorking(const Address& worker, double now) const {
  return members_.contains(worker) && !IsHeldUp(worker, now);
}

std::optional<Failure> Crew::Verdict(double now) const {
  size_t machines = CountFitting();
  size_t working = 0;
  bool some_can_try = false;  // One that is suspended takes part again if it is needed.
  std::vector<const Record*> failed;
  std::map<std::string_view, size_t> alike;
  for (const auto& [worker, record] : records_) {
    // A process that comes back under a new address is not another machine.
    const auto member = roster_.members().find(worker);
    if (member == roster_.members().end() || !member->second.alive) continue;
    if (IsWorking(worker, now) && !record.failure) ++working;
    some_can_try |= !record.failure && record.out_until != kUntilItRestarts &&
                    member->second.latest.trouble_seconds() <= kTroubleSeconds;
    if (!record.failure) continue;
    failed.push_back(&record);
    ++alike[record.failure->message()];
  }
  if (failed.empty()) return std::nullopt;
  const bool some_are_away = machines < planned();
  machines = std::max<size_t>(machines, planned());
  // A quarter may be bad, and the job may have been planned while another quarter were away. A leader that is
  // cut off loses its workers one by one, which must not make the few bad ones seem many.
  const size_t tolerated = std::max<size_t>(1, std::max(machines, most_fitting_) / 3);
  // The few bad workers may all say the same, while the others each name another file of the job.
  const auto likelihood = [&](const Record* record) {
    const size_t count = alike[record->failure->message()];
    return std::tuple(count > tolerated, record->failed_step.has_value(), count);
  };
  const Failure& likeliest = *std::ranges::max(failed, {}, likelihood)->failure;
  const size_t fewest = std::max(plan_.layout().fewest_workers(), 1U);
  const bool is_shared = alike[likeliest.message()] > tolerated;
  // The job is also stuck if too few workers remain, even when their errors differ, as when each met another
  // bad row. If few have failed, lost workers still count, since they may come back.
  const bool is_stuck = (failed.size() > tolerated ? working : machines - failed.size()) < fewest;
  // Those that are away may yet tell which of the errors is the job's.
  const bool more_may_come = (failed.size() <= tolerated || some_are_away) && failed.size() < machines &&
                             now - started_at_ < kLatecomerSeconds;
  // So may those that are left, which try the same tasks.
  const double failed_at = std::ranges::max(failed, {}, &Record::sound_at)->sound_at;
  const bool others_try = alike.size() > 1 && some_can_try && now - failed_at < kLatecomerSeconds;
  // A plan for a few large workers may have just the bad ones. The rest get the time to have one of their
  // own.
  if (failed.size() <= few_of_all_ && now - failed_at < kLatecomerSeconds) return std::nullopt;
  return is_shared || (is_stuck && !more_may_come && !others_try) ? std::optional(likeliest) : std::nullopt;
}

void Crew::Describe(Report& report) const {
  const auto add = [&](const Address& worker, const std::string& cause) {
    if (cause.empty() || std::ranges::count(report.sat_out(), worker, &SatOut::worker) > 0) return;
    SatOut& sat_out = *report.add_sat_out();
    sat_out.set_worker(worker);
    sat_out.set_cause(cause);
  };
  for (const auto& [worker, outsider] : roster_.outsiders()) add(worker, outsider.cause);
  for (const auto& [worker, record] : records_) add(worker, record.cause);
}

}  // namespace nearjoin
