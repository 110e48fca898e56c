#include "cluster/worker/shift.h"

#include <spdlog/spdlog.h>

#include "job/ledger.h"
#include "plan/status.h"
#include "planner/make_engine.h"

namespace nearjoin {
namespace {

constexpr double kTickSeconds = 0.1;
constexpr size_t kMaxEarlyMessages = 1000;
constexpr double kTroubleShownSeconds = 5;
constexpr double kStarvedSeconds = 1.5;

}  // namespace

Shift::Shift(Runtime& runtime, const Orders& orders, std::function<void()> report_now)
    : site_{.runtime = runtime,
            .run_id = orders.run_id(),
            .report_now = std::move(report_now),
            .on_error = [this](const Error& error) { Note(error); }},
      holder_(site_, [this](const TileKey& key) { return OwnerOf(key); }),
      scope_(runtime) {
  scope_.Persist(
      0,
      [resources = Resources{runtime.store(), runtime.pool(), runtime.store_pool()}, orders] {
        auto plan = Ledger(resources.store, orders.state_url()).ReadPlan(orders.job_id());
        if (!plan || plan->run_id() != orders.run_id()) {
          throw Error(ErrorKind::kInput, std::format("a worker finds no plan under {}", orders.state_url()),
                      "every node must see the same files under --state");
        }
        return MakeEngine(std::move(*plan), resources);
      },
      [this](std::shared_ptr<const Engine> engine) { Begin(std::move(engine)); }, site_.on_error);
}

void Shift::Begin(std::shared_ptr<const Engine> engine) {
  site_.engine = std::move(engine);
  site_.tile_latency = site_.layout().tile_seconds() * site_.layout().tiles_per_worker();
  Apply();
  for (auto& [from, message] : std::exchange(early_, {})) Receive(from, std::move(message));
  Tick();
}

void Shift::Note(const Error& error) {
  if (error.kind() == ErrorKind::kUnavailable) {
    if (trouble_ != error.what()) spdlog::warn("trying again: {}", error.what());
    trouble_ = ToFailure(error).message();
    trouble_at_ = site_.runtime.Now();
  } else if (!failure_) {
    failure_ = ToFailure(error);
    site_.report_now();
  }
}

void Shift::Follow(Orders orders) {
  if (orders.has_routes()) site_.directory = Directory(std::move(*orders.mutable_routes()));
  orders_ = std::move(orders);
  if (site_.engine) Apply();
}

void Shift::Apply() {
  std::erase_if(assignments_, [&](const auto& assigned) {
    return std::ranges::none_of(orders_.tasks(),
                                [&](const Task& task) { return TaskId::Of(task) == assigned.first; });
  });
  for (const Task& task : orders_.tasks()) {
    const auto [assigned, is_new] = assignments_.try_emplace(TaskId::Of(task), site_.runtime);
    if (is_new) Start(assigned->first, assigned->second);
  }
  holder_.Hold(orders_.holdings());
}

void Shift::Start(TaskId task, Assignment& assignment) {
  const auto finish = [this, task, &assignment](FinishedTask finished) {
    *finished.mutable_receipt()->mutable_task() = task.ToProto();
    assignment.finished = std::move(finished);
    site_.report_now();
  };
  const Step& step = site_.engine->plan().steps(static_cast<int>(task.step));
  if (step.scores_blocks()) {
    assignment.owner.emplace(site_, task, finish);
    return;
  }
  assignment.scope.Persist(
      step.task_seconds(),
      [engine = site_.engine, task, attempt = site_.runtime.Random()] {
        return engine->RunTask(task.ToProto(), attempt);
      },
      [finish](Receipt receipt) {
        FinishedTask finished;
        *finished.mutable_receipt() = std::move(receipt);
        finish(std::move(finished));
      },
      site_.on_error);
}

Owner* Shift::OwnerOf(const TileKey& key) {
  const auto assigned = assignments_.find(TaskId::Of(key.task()));
  return assigned != assignments_.end() && assigned->second.owner ? &*assigned->second.owner : nullptr;
}

void Shift::Receive(const Address& from, PeerMessage message) {
  if (!site_.engine) {
    if (early_.size() < kMaxEarlyMessages) early_.emplace_back(from, std::move(message));
    return;
  }
  switch (message.body_case()) {
    case PeerMessage::kOffer:
      holder_.OnOffer(from, message.offer());
      break;
    case PeerMessage::kWithdraw:
      holder_.OnWithdraw(from, message.withdraw());
      break;
    case PeerMessage::kTile:
      holder_.OnTile(from, std::move(*message.mutable_tile()));
      break;
    case PeerMessage::kClaim:
      if (Owner* owner = OwnerOf(message.claim());
          owner == nullptr || !owner->OnClaim(from, message.claim().stripe())) {
        site_.Send(from, &PeerMessage::mutable_withdraw, message.claim());
      }
      break;
    case PeerMessage::kResult:
      if (Owner* owner = OwnerOf(message.result().key()))
        owner->OnResult(from, std::move(*message.mutable_result()));
      break;
    case PeerMessage::kFetch:
      if (Loader* loader = holder_.LoaderOf(message.fetch().stripe()))
        loader->OnFetch(from, message.fetch().slot());
      break;
    case PeerMessage::kChunk:
      if (Loader* loader = holder_.LoaderOf(message.chunk().key().stripe())) {
        loader->OnChunk(from, std::move(*message.mutable_chunk()));
      }
      break;
    case PeerMessage::BODY_NOT_SET:
      break;
  }
}

void Shift::Tick() {
  holder_.Tick();
  bool blocks_wait = false;
  for (auto& [task, assignment] : assignments_) {
    if (!assignment.owner) continue;
    assignment.owner->Tick();
    blocks_wait |= assignment.owner->AwaitedStripe(kStarvedSeconds + 2 * site_.tile_latency).has_value();
  }
  peer_check_.Tick(blocks_wait);
  scope_.After(kTickSeconds, [this] { Tick(); });
}

void Shift::Describe(Heartbeat& heartbeat) const {
  heartbeat.set_run_id(site_.run_id);
  heartbeat.set_routes_version(site_.directory.version());
  *heartbeat.mutable_counters() = site_.counters;
  if (failure_) *heartbeat.mutable_failure() = *failure_;
  if (site_.runtime.Now() - trouble_at_ < kTroubleShownSeconds) heartbeat.set_trouble(trouble_);
  heartbeat.set_cut_off(peer_check_.CutOff());
  holder_.Describe(heartbeat);

  for (const auto& [task, assignment] : assignments_) {
    if (assignment.finished) {
      *heartbeat.add_finished() = *assignment.finished;
      continue;
    }
    *heartbeat.add_running() = task.ToProto();
    if (heartbeat.cut_off() || !holder_.underused() || !assignment.owner || heartbeat.has_awaited_stripe())
      continue;
    if (const auto stripe = assignment.owner->AwaitedStripe(kStarvedSeconds + 2 * site_.tile_latency)) {
      heartbeat.set_awaited_stripe(*stripe);
    }
  }
}

}  // namespace nearjoin
