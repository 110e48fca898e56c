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

bool Fits(const Heartbeat& worker, const Plan& plan) { return HasMemoryFor(plan, worker.memory_bytes()); }

// Empty if the worker is large enough.
std::string LackOf(const Heartbeat& worker, const Plan& plan) {
  const auto lack = [](const char* what, uint64_t has, uint64_t needs) {
    return std::format("it has {} MiB of {}, and the job needs {} MiB", has / kMiB, what,
                       DivideUp(needs, kMiB));
  };
  if (!Fits(worker, plan)) return lack("memory", worker.memory_bytes(), plan.worker_bytes());
  if (worker.scratch_bytes() >= plan.worker_scratch_bytes()) return "";
  return lack("scratch", worker.scratch_bytes(), plan.worker_scratch_bytes());
}

}  // namespace

bool Crew::StandsBy(const Address& worker) const {
  return !members_.contains(worker) && ailing_.contains(worker) && !records_.at(worker).is_barred;
}

void Crew::Name(const Address& worker, const std::string& cause) {
  if (std::exchange(records_.at(worker).cause, cause) != cause)
    note_(std::format("worker {} sits out: {}", worker, cause));
}

void Crew::Bar(const Address& worker, const std::string& cause) {
  records_.at(worker).is_barred = true;
  Name(worker, cause);
}

void Crew::NoteFailure(const Address& worker, const Failure& failure, std::optional<uint32_t> step) {
  Record& record = records_.at(worker);
  // If the step needs the worker's room, it is no use without its tasks.
  record.may_be_recalled = !record.failure && step && StepAt(plan_, *step).products_per_worker() == 0;
  record.failure = failure;
  record.failed_step = step;
  Bar(worker, failure.message());
}

// Only other workers can tell whose fault a task's error is, and they may need this one's memory to try it.
void Crew::Recall(size_t wanted) {
  for (const auto& [worker, member] : Given()) {
    // Its error goes with the run that it drops.
    if (member.latest.draining() || member.latest.plan_id() == plan_.run_id()) continue;
    Record& record = records_.at(worker);
    if (wanted == 0 || !std::exchange(record.may_be_recalled, false)) continue;
    record.is_barred = false;
    --wanted;
  }
}

size_t Crew::LeftOut() const {
  return std::ranges::count_if(Given() | std::views::values, [&](const Roster::Member& member) {
    return !Fits(member.latest, plan_) || member.latest.scratch_bytes() < plan_.worker_scratch_bytes();
  });
}

// A worker that waits only for ailing peers is sound itself.
std::vector<Machine> Crew::SoundMachines() const {
  const auto is_out = [&](const Address& worker) { return ailing_.contains(worker); };
  return roster_.Machines([&](const Address& worker) {
    if (!is_given_(worker) || roster_.members().at(worker).latest.draining()) return false;
    const auto record = records_.find(worker);
    if (record == records_.end()) return true;
    if (record->second.failure) return false;
    // One that has sat out and restarted since counts only after its next review.
    if (!record->second.cause.empty() &&
        record->second.incarnation != roster_.members().at(worker).latest.incarnation())
      return false;
    if (!members_.contains(worker)) return !StandsBy(worker);
    const Heartbeat& latest = roster_.members().at(worker).latest;
    return !is_out(worker) && latest.trouble_seconds() <= kTroubleSeconds &&
           std::ranges::all_of(latest.unreachable(), is_out);
  });
}

bool Crew::IsOut(const Address& worker) const {
  const auto record = records_.find(worker);
  return record != records_.end() &&
         (record->second.is_barred || record->second.failure || ailing_.contains(worker));
}

size_t Crew::CountOut() const {
  return std::ranges::count_if(Given() | std::views::keys, std::bind_front(&Crew::IsOut, this));
}

size_t Crew::CountBarred() const {
  return std::ranges::count_if(Given() | std::views::keys, [&](const Address& worker) {
    return HasFailed(worker) || (IsOut(worker) && records_.at(worker).is_barred);
  });
}

bool Crew::IsShort() const {
  const auto is_no_help = [&](const Address& worker) { return HasFailed(worker) || OnlyServes(worker); };
  const auto stays = [&](const Address& worker) { return !roster_.members().at(worker).latest.draining(); };
  if (std::ranges::count_if(members_, stays) < plan_.layout().fewest_workers() ||
      std::ranges::all_of(members_, is_no_help))
    return true;
  // Members in trouble are waited for, unless another plan could use the workers that this one leaves out.
  // If many are in trouble, all have one fault, which a plan cannot mend.
  if (LeftOut() == 0) return false;
  const std::vector<Machine> sound = SoundMachines();
  return sound.size() + FewOf(CountGiven()) >= CountGiven() && !CanRunOn(plan_, sound);
}

void Crew::Examine(const Address& worker, const Heartbeat& latest, double now) {
  Record& record = records_[worker];
  if (record.incarnation != latest.incarnation())
    record = {.incarnation = latest.incarnation(), .up_since = now, .cause = record.cause};
  if (!record.failure) record.sound_at = now;
  if (const std::string lack = LackOf(latest, plan_); !lack.empty()) Bar(worker, lack);
  if (latest.draining() && !members_.contains(worker)) Dismiss(worker);
}

const Heartbeat& Crew::HeartbeatOf(const Address& worker) const {
  const Heartbeat& latest = roster_.members().at(worker).latest;
  return latest.plan_id() == plan_.run_id() ? latest : Heartbeat::default_instance();
}

// Only a second worker can show that the first is slow, and take its late tasks. One more comes each time
// that the delay doubles, until not all can be bad.
void Crew::NoteDelay(double seconds, double predicted) {
  const double bearable = kLongTroubleSeconds + 4 * predicted;
  if (seconds > std::ldexp(bearable, static_cast<int>(helpers_)) &&
      plan_.layout().most_workers() + helpers_ <= FewOf(roster_.alive()))
    ++helpers_;
}

void Crew::NoteAllDone() {
  for (const Address& worker : members_) {
    const Heartbeat& latest = HeartbeatOf(worker);
    if (latest.store().has_read() || latest.store().permits_wanted() == 0 ||
        latest.clocks().store() < kLateTaskSeconds)
      continue;
    Name(worker, std::format("none of its reads has ended: check its way to {} and the other inputs",
                             InputPaths(plan_.spec()).front()));
  }
}

Crew::Changes Crew::Review(double now, bool store_works, bool wants_witness) {
  // Workers that are too small for this plan are patients too, since another plan could use them.
  std::vector<Health::Patient> patients;
  std::vector<Address> able;
  for (const auto& [worker, member] : Given()) {
    Examine(worker, member.latest, now);
    patients.emplace_back(worker, member.latest.incarnation(), HeartbeatOf(worker), members_.contains(worker),
                          now - member.heard_at < 2 * roster_.HeartbeatSeconds(),
                          !Fits(member.latest, plan_));
    if (!records_.at(worker).is_barred) able.push_back(worker);
  }
  for (const auto& [worker, member] : roster_.members()) {
    if (!member.alive || !member.latest.plan_id().empty()) continue;
    if (std::string lack = LackOf(member.latest, plan_); !lack.empty())
      idle_misfits_[worker] = std::move(lack);
  }
  ailing_ = health_.Review(patients, roster_.alive(), now, store_works);
  for (const auto& [worker, cause] : ailing_) {
    if (!records_.at(worker).is_barred && !OnlyServes(worker)) Name(worker, cause);
  }
  // The room of one that is held up is of no use for making again what a failed worker took with it.
  const size_t unhindered =
      std::ranges::count_if(able, [&](const Address& worker) { return !IsHeldUp(worker); });
  if (!able.empty() && unhindered < Fewest()) Recall(Fewest() - unhindered);
  if (!wants_witness || able.empty()) {
    witness_.clear();
  } else if (!std::ranges::binary_search(able, witness_)) {
    witness_ = std::ranges::max(able, {}, std::bind_front(&Crew::UpSince, this));
  }

  std::set<Address> chosen = Choose(able);
  Changes changes;
  const std::set<Address> served = std::exchange(only_serving_, {});
  for (const Address& worker : ailing_ | std::views::keys) {
    if (CanStillServe(worker) && chosen.insert(worker).second) only_serving_.insert(worker);
  }
  std::ranges::set_symmetric_difference(served, only_serving_, std::back_inserter(changes.turned));
  std::erase_if(changes.turned, [&](const Address& worker) { return !chosen.contains(worker); });
  std::ranges::set_difference(chosen, members_, std::back_inserter(changes.joined));
  std::ranges::set_difference(members_, chosen, std::back_inserter(changes.left));
  members_ = std::move(chosen);
  WeighOthers(now);
  return changes;
}

void Crew::WeighOthers(double now) {
  if (members_.size() >= Fewest()) others_ = {};
  if (members_.size() >= Fewest() || now < others_.known_until) return;
  const std::vector<Machine> others =
      roster_.Machines([&](const Address& worker) { return !HasFailed(worker); });
  if (others.size() < roster_.alive())
    others_ = {!CanRunOn(plan_, others) && CanBePlannedFor(plan_, others), now + kShortageSeconds};
}

// If the job needs only some of the workers, it prefers those that already hold its work or its stripes.
std::set<Address> Crew::Choose(const std::vector<Address>& able) const {
  std::vector<std::tuple<bool, bool, bool, bool, uint64_t, const Address*>> ranking;
  for (const Address& worker : able) {
    const Heartbeat& latest = roster_.members().at(worker).latest;
    const bool has_state = latest.plan_id() == plan_.run_id() ||
                           (latest.stripes_name() == plan_.stripes_name() && !latest.ready_stripes().empty());
    ranking.emplace_back(ailing_.contains(worker), worker == witness_, !members_.contains(worker), !has_state,
                         Hash(worker), &worker);
  }
  std::ranges::sort(ranking);
  const size_t most =
      plan_.layout().most_workers() > 0 ? plan_.layout().most_workers() + helpers_ : ranking.size();
  std::set<Address> chosen;
  for (const auto& [ails, is_witness, is_new, is_empty, hash, worker] : ranking) {
    // An ailing worker is better than none.
    if (chosen.size() < (ails || is_witness ? Fewest() : most)) chosen.insert(*worker);
  }
  return chosen;
}

bool Crew::CanStillServe(const Address& worker) const {
  const Heartbeat& says = HeartbeatOf(worker);
  return members_.contains(worker) && !records_.at(worker).is_barred && !says.draining() &&
         health_.LacksOnlyTheStore(worker) &&
         (says.products_size() + says.ready_stripes_size() > 0 || LoadsWithoutStore(worker));
}

bool Crew::IsHeldUp(const Address& worker) const {
  const Heartbeat& latest = roster_.members().at(worker).latest;
  return ailing_.contains(worker) || latest.trouble_seconds() > kTroubleSeconds ||
         !latest.unreachable().empty();
}

bool Crew::IsWorking(const Address& worker) const { return members_.contains(worker) && !IsHeldUp(worker); }

// As with any symptom, what more than a few have is not their fault.
std::optional<Failure> Crew::Verdict(double now) const {
  size_t fitting = 0;
  size_t working = 0;
  bool some_can_try = false;  // One that ails takes part again if it is needed.
  std::vector<const Record*> failed;
  std::map<std::string_view, size_t> alike;
  // A process that comes back under a new address is not another machine.
  for (const auto& [worker, member] : roster_.members()) {
    if (!member.alive) continue;
    fitting += Fits(member.latest, plan_) ? 1 : 0;
    const auto record = records_.find(worker);
    if (record == records_.end() || record->second.incarnation != member.latest.incarnation()) continue;
    if (record->second.failure) {
      failed.push_back(&record->second);
      ++alike[record->second.failure->message()];
    } else if (is_given_(worker)) {
      working += IsWorking(worker) ? 1 : 0;
      some_can_try |= !record->second.is_barred && member.latest.trouble_seconds() <= kTroubleSeconds;
    }
  }
  if (failed.empty()) return std::nullopt;
  // A small crew may have just the bad workers, and the sound ones may just have been lost.
  const size_t fleet = std::max<size_t>(roster_.lately_alive(), roster_.expected());
  const size_t few = FewOf(std::max<size_t>({2, planned(), roster_.lately_alive()}));
  // Those that have long been away may only pause, though nobody waits for them.
  const size_t bearable = std::max(few, fleet / 4);
  // The few bad workers may all say the same, while the others each name another file of the job.
  const auto likelihood = [&](const Record* record) {
    const size_t count = alike[record->failure->message()];
    return std::tuple(count > few, record->failed_step.has_value(), count);
  };
  const Failure& likeliest = *std::ranges::max(failed, {}, likelihood)->failure;
  if (alike[likeliest.message()] > bearable) return likeliest;

  // The job is also stuck if too few remain. But those that are away or left first get the time to tell which
  // error is the job's, or to have a plan of their own.
  const bool are_few = failed.size() <= few;
  const size_t left = are_few ? std::max<size_t>(fitting, planned()) - failed.size() : working;
  const bool some_may_tell = fitting < planned() || (failed.size() <= bearable && failed.size() < fleet) ||
                             (alike.size() > 1 && some_can_try);
  const double failed_at = std::ranges::max(failed, {}, &Record::sound_at)->sound_at;
  if (failed.size() <= bearable && others_.await_a_plan) return std::nullopt;
  if (left >= Fewest() || (some_may_tell && now - failed_at < kLongTroubleSeconds)) return std::nullopt;
  return likeliest;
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
  for (const auto& [worker, lack] : idle_misfits_) add(worker, lack);
}

}  // namespace nearjoin
