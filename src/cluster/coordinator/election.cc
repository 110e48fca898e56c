#include "cluster/coordinator/election.h"

#include <format>

#include "cluster/coordinator/table_watch.h"
#include "delta/layout.h"
#include "job/commit.h"
#include "job/ledger.h"
#include "job/output.h"
#include "plan/records.h"
#include "store/url.h"

namespace nearjoin {
namespace {

constexpr double kCallsToARenewal = 3;
// After so many failures in a row, with no "slow down" among them, the leader is cut off from the store.
constexpr int kMostFailedRounds = 10;
// A bucket that is busy for everyone hardly ever answers so many in a row at the first try.
constexpr int kLooksAtABucket = 3;
constexpr double kAwakeSeconds = 2 * kBusyTakeOverSeconds;
constexpr double kRestingRenewSeconds = 10 * kRenewSeconds;

std::string RecordUrl(const std::string& state_url) { return state_url + "/leader.json"; }

std::string ClaimUrl(const std::string& state_url, uint64_t epoch) {
  return std::format("{}/epochs/{}.json", state_url, epoch);
}

bool NamesUrl(const Plea& plea) { return !plea.marker_url().empty() || !plea.silent_url().empty(); }

// A damaged claim still holds its epoch.
std::optional<Leadership> ReadClaim(Store& store, const std::string& state_url, uint64_t epoch) {
  Leadership claim;
  try {
    if (!ReadRecord(store, ClaimUrl(state_url, epoch), claim)) return std::nullopt;
  } catch (const DamagedRecord&) {
    claim.Clear();
    claim.set_epoch(epoch);
  }
  return claim;
}

Leadership ReadLastClaim(Store& store, const std::string& state_url) {
  uint64_t last = 0;
  for (const std::string& name : store.ListNames(state_url + "/epochs"))
    last = std::max<uint64_t>(last, std::strtoull(name.c_str(), nullptr, 10));
  return ReadClaim(store, state_url, last).value_or(Leadership());
}

// A claim outranks the record, which its author may not have written yet, or a deposed leader has put back.
Leadership ReadLatest(GuardedStore& guarded, const std::string& state_url,
                      std::optional<uint64_t> own_epoch) {
  Store& store = guarded.unguarded();
  Leadership record;
  try {
    ReadRecord(store, RecordUrl(state_url), record);
  } catch (const DamagedRecord&) {
    record = ReadLastClaim(store, state_url);
  } catch (const Error& error) {
    if (!own_epoch || error.kind() == ErrorKind::kUnavailable) throw;
    record.set_epoch(*own_epoch);  // A leader writes anew a record that it may not read.
  }
  while (const auto claim = ReadClaim(store, state_url, record.epoch() + 1)) record = *claim;
  guarded.CheckIdentity();
  return record;
}

}  // namespace

bool IsLatestEpoch(Store& store, const std::string& state_url, uint64_t epoch) {
  return !store.Stat(ClaimUrl(state_url, epoch + 1));
}

Election::Election(GuardedRuntime& runtime, const std::string& state_url, Roster& roster,
                   SecondOpinions& opinions, std::function<void(std::optional<uint64_t>)> on_change)
    : runtime_(runtime),
      state_url_(state_url),
      roster_(roster),
      opinions_(opinions),
      on_change_(std::move(on_change)) {
  Run();
  PingRival();
}

bool Election::Relieve() {
  will_relieve_ = !epoch_ && opinions_.may_lead() && 2 * roster_.alive() >= seen_.workers();
  return epoch_ || will_relieve_;
}

void Election::PingRival() {
  const Address& rival = epoch_ ? predecessor_ : seen_.address();
  if (!rival.empty() && rival != runtime_.address()) {
    Message message;
    message.mutable_ping()->set_epoch(epoch_.value_or(0));
    runtime_.Send(rival, std::move(message));
  }
  scope_.After(kRenewSeconds, [this] { PingRival(); });
}

void Election::OnPing(const Address& from, const Ping& ping, const Plan* stuck) {
  if (epoch_ && ping.epoch() > *epoch_) Become(std::nullopt);
  if (ping.epoch() > 0) return;
  const bool is_refused = fault_ && fault_->kind() != ErrorKind::kUnavailable;
  const bool is_fit = opinions_.may_lead() && !is_refused && failed_rounds_ < kMostFailedRounds;
  Message message;
  Plea& plea = *message.mutable_plea();
  if (is_fit && stuck != nullptr) {
    plea.set_marker_url(JobMarkerUrl(*stuck));
    plea.set_job_id(stuck->job_id());
  }
  // One silent call to a bucket may only be about a slow object.
  // No job waits for a note.
  if (const std::string url = runtime_.store().UnansweredUrl();
      is_fit && epoch_ && !IsS3(url) && !delta::IsReadingNote(url))
    plea.set_silent_url(url);
  if (is_fit && epoch_ && !NamesUrl(plea)) plea.set_silent_url(opinions_.DeadUrl());
  if (!is_fit || NamesUrl(plea)) runtime_.Send(from, std::move(message));
}

void Election::OnPlea(const Address& leader, const Plea& plea) {
  if (leader != seen_.address()) return;
  if (!NamesUrl(plea)) {
    unfit_until_ = runtime_.Now() + kTakeOverSeconds;
  } else if (!epoch_ && !is_looking_ && runtime_.Now() >= may_relieve_at_) {
    const bool is_repeat = plea.silent_url().empty() && plea.marker_url() == relieved_.marker_url;
    if (!is_repeat || runtime_.Now() >= relieved_.at + relieved_.pause) LookInto(plea);
  }
}

Detached Election::LookInto(Plea plea) {
  is_looking_ = true;
  const auto look = [&store = runtime_.store(), &pool = runtime_.store_pool(), state_url = state_url_, plea] {
    // The marker may be gone by now, which must not hide a share that hangs.
    if (!plea.silent_url().empty()) return ProbeStoreOf(store, plea.silent_url());
    const std::optional<Plan> plan = Ledger(store, state_url).ReadPlan(plea.job_id());
    Require(plan.has_value(), "the job that is stuck");
    // A fault that this node meets too is the output's own, and no other leader would do better.
    const auto output = OpenOutput(store, *plan, pool);
    if (output->ReadHistory() == ending::Past::kThisRun) return;
    Require(SeesOutput(store, *plan), "a job's marker or its result");
    output->RequireWritableHistory();
  };
  const bool is_bucket = IsS3(plea.silent_url());
  const uint64_t overloads = runtime_.store().TimesOverloaded();
  bool has_answer = true;
  bool is_late = false;
  for (int looks = is_bucket ? kLooksAtABucket : 1; has_answer && looks > 0; --looks) {
    const double deadline = runtime_.Now() + kTakeOverSeconds;
    has_answer = co_await scope_.Succeeds(look);
    if (is_bucket && runtime_.store().TimesOverloaded() > overloads) has_answer = false;
    is_late |= runtime_.Now() > deadline;
  }
  // A share that was silent here too has only just come back, and so it may have for the leader.
  const bool was_silent = !plea.silent_url().empty() && (has_failed_to_look_ || is_late);
  has_failed_to_look_ = !has_answer;
  // A bucket's own retries hide the end of an outage, so the leader must plead a second time.
  const bool is_first_plea = is_bucket && runtime_.Now() > may_relieve_at_ + kTakeOverStuckSeconds;
  if (has_answer && (was_silent || is_first_plea)) {
    may_relieve_at_ = runtime_.Now() + kTakeOverStuckSeconds + kTakeOverSeconds;
  } else if (has_answer && Relieve()) {
    may_relieve_at_ = runtime_.Now() + kReliefPauseSeconds;
    // If the same job is stuck under both again and again, neither is to blame.
    const bool is_repeat = std::exchange(relieved_.marker_url, plea.marker_url()) == plea.marker_url();
    relieved_.pause = is_repeat ? 2 * relieved_.pause : kReliefPauseSeconds;
    relieved_.at = runtime_.Now();
  }
  is_looking_ = false;
}

void Election::Become(std::optional<uint64_t> epoch) {
  if (std::exchange(epoch_, epoch) == epoch) return;
  if (!epoch) was_deposed_at_rest_ = runtime_.Now() - awake_at_ > kAwakeSeconds;
  StayAwake();
  on_change_(epoch);
}

Detached Election::Run() {
  for (;; co_await scope_.Sleep(kRenewSeconds)) {
    for (; !opinions_.may_lead(); co_await scope_.Sleep(kPollSoonSeconds)) {
      Become(std::nullopt);
      outnumbered_since_ = runtime_.Now();
    }
    const uint64_t overloads = runtime_.store().TimesOverloaded();
    try {
      if (const auto epoch = co_await Consider(); epoch && !MayRest() && co_await Write(*epoch)) {
        failed_rounds_ = 0;
        Become(epoch);
      }
      fault_.reset();
    } catch (const Error& error) {
      // While the store is down nobody can renew, so the silence says nothing about the leader.
      seen_at_ = runtime_.Now();
      StayAwake();
      fault_ = error;
      failed_rounds_ = runtime_.store().TimesOverloaded() > overloads ? 0 : failed_rounds_ + 1;
    }
  }
}

void Election::OnWorkerFollows(uint64_t epoch) {
  if (epoch_ && epoch > *epoch_ && !is_sure()) Become(std::nullopt);
}

Future<bool> Election::StoreTakesWrites() {
  const double began = runtime_.Now();
  const uint64_t overloads = runtime_.store().TimesOverloaded();
  co_await scope_.Try([&store = runtime_.store(), url = RecordUrl(state_url_),
                       json = ToJson(seen_)] { return store.PutIfAbsent(url, json); },
                      Scope::Lane::kLease);
  slowest_call_seconds_ = std::max(slowest_call_seconds_, runtime_.Now() - began);
  co_return runtime_.store().TimesOverloaded() == overloads;
}

Future<std::optional<uint64_t>> Election::Consider() {
  // A store may limit writes apart from reads, and then the silence says nothing about the leader.
  const bool is_silent = !epoch_ && seen_.beat() != 0 && runtime_.Now() - seen_at_ > kBusyTakeOverSeconds / 2;
  if (is_silent && !co_await StoreTakesWrites()) seen_at_ = runtime_.Now();
  const double read_from = runtime_.Now();
  Leadership record;
  try {
    record = co_await scope_.Try([&store = runtime_.store(), state_url = state_url_,
                                  epoch = epoch_] { return ReadLatest(store, state_url, epoch); },
                                 Scope::Lane::kLease);
  } catch (const Error& error) {
    // Its answers would rest on another folder, or on none. One that can read but not write still knows the
    // truth, and stays to tell why jobs wait.
    if (error.kind() != ErrorKind::kUnavailable) {
      Become(std::nullopt);
      opinions_.QuestionState(error);
    }
    throw;
  }
  const double now = runtime_.Now();
  read_at_ = read_from;
  if (std::exchange(seen_, record).beat() != record.beat()) {
    seen_at_ = now;
    slowest_call_seconds_ = 0;
  }
  slowest_call_seconds_ = std::max(slowest_call_seconds_, now - read_from);
  if (epoch_ && record.epoch() <= *epoch_) co_return epoch_;
  Become(std::nullopt);
  roster_.Inherit(record.expected_workers());
  if (record.address() != runtime_.address()) predecessor_ = record.address();
  if (std::exchange(will_relieve_, false) || record.epoch() == 0 || record.address() == runtime_.address())
    co_return record.epoch() + 1;

  // A leader that reaches the store, but few of the workers, is of no use.
  if (roster_.alive() <= 2 * record.workers()) outnumbered_since_ = now;
  const double allowance = kCallsToARenewal * slowest_call_seconds_;
  const bool outnumbers = read_from - outnumbered_since_ > kTakeOverSeconds + allowance;
  const bool answers = !record.address().empty() &&
                       runtime_.SilentFor(record.address()) < kTakeOverSeconds - kRenewSeconds &&
                       now >= unfit_until_;
  const bool is_gone = read_from - seen_at_ > (answers ? kBusyTakeOverSeconds + allowance : kTakeOverSeconds);
  co_return is_gone || outnumbers ? std::optional(record.epoch() + 1) : std::nullopt;
}

bool Election::MayRest() const {
  const double now = runtime_.Now();
  const bool is_current = epoch_ == seen_.epoch() && seen_.workers() == roster_.alive() &&
                          seen_.expected_workers() == roster_.expected();
  // Two that cannot reach each other must not pass the lead to and fro.
  return is_current && now - awake_at_ > kAwakeSeconds && now - seen_at_ < kRestingRenewSeconds &&
         (!was_deposed_at_rest_ || predecessor_.empty() ||
          runtime_.SilentFor(predecessor_) < kStandbySilenceSeconds);
}

Future<bool> Election::Write(uint64_t epoch) {
  Leadership record;
  record.set_format_version(FormatVersionOf(record));
  record.set_epoch(epoch);
  record.set_address(runtime_.address());
  record.set_beat(runtime_.Random());
  record.set_workers(roster_.alive());
  record.set_expected_workers(roster_.expected());
  outnumbered_since_ = runtime_.Now();
  return scope_.Try(
      [&store = runtime_.store(), state_url = state_url_, epoch, json = ToJson(record),
       is_new = epoch_ != epoch] {
        const std::string claim = ClaimUrl(state_url, epoch);
        if (is_new && !store.PutIfAbsent(claim, json) && store.Get(claim) != json) return false;
        store.unguarded().Put(RecordUrl(state_url), json);
        return true;
      },
      Scope::Lane::kLease);
}

}  // namespace nearjoin
