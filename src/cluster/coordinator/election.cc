#include "cluster/coordinator/election.h"

#include "job/ledger.h"

namespace nearjoin {
namespace {

constexpr double kBeatSeconds = 0.5;
constexpr double kTakeOverSeconds = 3;

}  // namespace

Election::Election(Runtime& runtime, const std::string& state_url, const Roster& roster,
                   std::function<void(std::optional<uint64_t>)> on_change, Scope::OnError on_error)
    : runtime_(runtime),
      url_(state_url + "/leader.json"),
      roster_(roster),
      on_change_(std::move(on_change)),
      on_error_(std::move(on_error)),
      scope_(runtime) {
  scope_.Persist(
      0,
      [&store = runtime.store(), state_url] {
        RequirePutIfAbsent(store, state_url);
        return true;
      },
      [this](bool) { Read(); }, on_error_);
}

bool Election::InDoubt() const { return runtime_.Now() - renewed_at_ > kTakeOverSeconds; }

void Election::Read() {
  scope_.Try(
      Scope::Lane::kStore, 0,
      [&store = runtime_.store(), url = url_] {
        Leadership record;
        ReadRecord(store, url, record);
        return record;
      },
      [this](const Leadership& record) { Consider(record); }, [this](const Error& error) { Failed(error); });
}

void Election::Consider(const Leadership& record) {
  const double now = runtime_.Now();
  if (record.beat() != seen_beat_) {
    seen_beat_ = record.beat();
    seen_at_ = now;
  }
  const bool mine = record.address() == runtime_.address();
  if (epoch_ && (record.epoch() < *epoch_ || (mine && record.epoch() == *epoch_))) return Write(*epoch_);
  if (epoch_) on_change_(epoch_ = std::nullopt);

  // A leader that reaches the store, but few of the workers, is of no use.
  if (roster_.alive() <= 2 * record.workers()) outnumbered_since_ = now;
  const bool vacant =
      mine || record.epoch() == 0 || now - std::min(seen_at_, outnumbered_since_) > kTakeOverSeconds;
  if (vacant) return Write(record.epoch() + 1);
  scope_.After(kBeatSeconds, [this] { Read(); });
}

void Election::Write(uint64_t epoch) {
  Leadership record;
  record.set_format_version(kRecordVersion);
  record.set_epoch(epoch);
  record.set_address(runtime_.address());
  record.set_beat(runtime_.Random());
  record.set_workers(roster_.alive());
  outnumbered_since_ = runtime_.Now();
  scope_.Try(
      Scope::Lane::kStore, 0,
      [&store = runtime_.store(), url = url_, json = ToJson(record)] {
        store.Put(url, json);
        return true;
      },
      [this, epoch](bool) {
        renewed_at_ = runtime_.Now();
        if (epoch_ != epoch) on_change_(epoch_ = epoch);
        scope_.After(kBeatSeconds, [this] { Read(); });
      },
      [this](const Error& error) { Failed(error); });
}

// While the store is down nobody can renew, so the silence says nothing about the leader.
void Election::Failed(const Error& error) {
  seen_at_ = runtime_.Now();
  scope_.After(kBeatSeconds, [this] { Read(); });
  on_error_(error);
}

}  // namespace nearjoin
