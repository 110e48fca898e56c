#include "cluster/coordinator/election.h"

#include "plan/records.h"

namespace nearjoin {
namespace {

constexpr double kBeatSeconds = 0.5;
constexpr double kMayLeadPollSeconds = 0.02;
constexpr double kTakeOverSeconds = 3;
// For a leader that still answers. It may be cut off from the store, or the store may only be busy.
constexpr double kBusyTakeOverSeconds = 30;
constexpr double kReadsToARenewal = 3;
// A busy store lets some request through. After so many failures in a row, the leader is cut off from it.
constexpr int kMostFailedRounds = 10;
// Two coordinators that are each stuck on some job must not pass the lead to and fro.
constexpr double kReliefPauseSeconds = 60;

bool Sees(Store& store, const std::string& url) {
  try {
    return !url.empty() && store.Stat(url);
  } catch (const Error&) {
    return false;
  }
}

}  // namespace

Election::Election(Runtime& runtime, const std::string& state_url, Roster& roster, Hooks hooks)
    : runtime_(runtime),
      url_(state_url + "/leader.json"),
      roster_(roster),
      hooks_(std::move(hooks)),
      scope_(runtime) {
  Read();
  AskLeader();
}

bool Election::InDoubt() const { return runtime_.Now() - renewed_at_ > kTakeOverSeconds; }

bool Election::Relieve() {
  will_relieve_ = !epoch_ && hooks_.may_lead() && 2 * roster_.alive() >= seen_.workers();
  return epoch_ || will_relieve_;
}

void Election::AskLeader() {
  if (!epoch_ && !seen_.address().empty() && seen_.address() != runtime_.address()) {
    Message message;
    message.mutable_leader_question();
    runtime_.Send(seen_.address(), std::move(message));
  }
  scope_.After(kBeatSeconds, [this] { AskLeader(); });
}

void Election::OnQuestion(const Address& standby) {
  const bool is_refused = fault_ && fault_->kind() != ErrorKind::kUnavailable;
  if (!epoch_ || is_refused || failed_rounds_ >= kMostFailedRounds) return;
  Message message;
  message.mutable_leader_answer()->set_epoch(*epoch_);
  runtime_.Send(standby, std::move(message));
}

void Election::OnAnswer(const Address& leader, const LeaderAnswer& answer) {
  if (leader == seen_.address() && answer.epoch() >= seen_.epoch()) answered_at_ = runtime_.Now();
}

void Election::Read() {
  if (!hooks_.may_lead()) {
    if (epoch_) hooks_.on_change(epoch_ = std::nullopt);
    outnumbered_since_ = runtime_.Now();
    return scope_.After(kMayLeadPollSeconds, [this] { Read(); });
  }
  const bool may_relieve = !epoch_ && (!relieved_at_ || runtime_.Now() - *relieved_at_ > kReliefPauseSeconds);
  scope_.Try(
      Scope::Lane::kLease, 0,
      [&store = runtime_.store(), url = url_, may_relieve] {
        Reading reading;
        ReadRecord(store, url, reading.record);
        reading.sees_wanted_probe = may_relieve && Sees(store, reading.record.wanted_probe());
        return reading;
      },
      [this, read_from = runtime_.Now()](const Reading& reading) { Consider(reading, read_from); },
      [this](const Error& error) { Failed(error); });
}

void Election::ReadSoon() {
  fault_.reset();
  scope_.After(kBeatSeconds, [this] { Read(); });
}

void Election::Consider(const Reading& reading, double read_from) {
  const Leadership& record = reading.record;
  const double now = runtime_.Now();
  if (record.beat() != seen_.beat()) {
    seen_at_ = now;
    slowest_read_seconds_ = 0;
  }
  seen_ = record;
  slowest_read_seconds_ = std::max(slowest_read_seconds_, now - read_from);
  const bool mine = record.address() == runtime_.address();
  if (epoch_ && (record.epoch() < *epoch_ || (mine && record.epoch() == *epoch_))) return Write(*epoch_);
  if (epoch_) hooks_.on_change(epoch_ = std::nullopt);
  roster_.Expect(record.expected_workers());

  // A leader that reaches the store, but few of the workers, is of no use.
  if (roster_.alive() <= 2 * record.workers()) outnumbered_since_ = now;
  const bool outnumbers =
      read_from - outnumbered_since_ > kTakeOverSeconds + kReadsToARenewal * slowest_read_seconds_;
  const bool relieves = reading.sees_wanted_probe && 2 * roster_.alive() >= record.workers();
  if (relieves) relieved_at_ = now;
  if (std::exchange(will_relieve_, false) || mine || record.epoch() == 0 || LeaderIsGone(read_from) ||
      outnumbers || relieves)
    return Write(record.epoch() + 1);
  ReadSoon();
}

bool Election::LeaderIsGone(double read_from) const {
  const bool answers = answered_at_ && runtime_.Now() - *answered_at_ < kTakeOverSeconds - kBeatSeconds;
  return read_from - seen_at_ >
         (answers ? kBusyTakeOverSeconds + kReadsToARenewal * slowest_read_seconds_ : kTakeOverSeconds);
}

void Election::Write(uint64_t epoch) {
  Leadership record;
  record.set_format_version(FormatVersionOf(record));
  record.set_epoch(epoch);
  record.set_address(runtime_.address());
  record.set_beat(runtime_.Random());
  record.set_workers(roster_.alive());
  record.set_expected_workers(roster_.expected());
  record.set_wanted_probe(hooks_.wanted_probe());
  outnumbered_since_ = runtime_.Now();
  scope_.Try(
      Scope::Lane::kLease, 0,
      [&store = runtime_.store(), url = url_, json = ToJson(record)] {
        store.Put(url, json);
        return true;
      },
      [this, epoch](bool) {
        renewed_at_ = runtime_.Now();
        failed_rounds_ = 0;
        if (epoch_ != epoch) hooks_.on_change(epoch_ = epoch);
        ReadSoon();
      },
      [this](const Error& error) { Failed(error); });
}

// While the store is down nobody can renew, so the silence says nothing about the leader.
void Election::Failed(const Error& error) {
  seen_at_ = runtime_.Now();
  ReadSoon();
  fault_ = error;
  ++failed_rounds_;
}

}  // namespace nearjoin
