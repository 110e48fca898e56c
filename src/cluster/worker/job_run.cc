#include "cluster/worker/job_run.h"

#include <algorithm>
#include <utility>

#include "plan/folders.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr uint32_t kPeersWarmedPerTick = 8;
// Workers that do not need the store yet check it at random times, so that it gets about this many checks.
constexpr double kStoreChecksPerSecond = 250;

}  // namespace

void KeptStripes::Describe(Heartbeat& heartbeat) const {
  heartbeat.set_stripes_name(name);
  for (const auto& [number, stripe] : stripes) heartbeat.add_ready_stripes(number);
}

JobRun::JobRun(Runtime& runtime, const Orders& orders, KeptStripes kept, Hooks hooks)
    : context_(runtime, orders.run_id(), hooks.report_now),
      hooks_(std::move(hooks)),
      kept_(std::move(kept)),
      plan_fetch_(context_, orders, std::bind_front(&JobRun::Begin, this)),
      scope_(runtime) {
  Tick();
}

void JobRun::Begin(std::shared_ptr<const Work> work) {
  context_.work = std::move(work);
  const double mean_seconds = static_cast<double>(context_.routes().workers().size()) / kStoreChecksPerSecond;
  context_.store_gate.OpenAfter([this] { CheckStores(); });
  scope_.After(scope_.Jittered(mean_seconds), [this] { context_.store_gate.Check(); });
  if (kept_.checked_run == context_.plan().run_id()) context_.store_gate.Open();
  KeptStripes kept = UsesStripes() ? std::exchange(kept_, {}) : KeptStripes();
  if (kept.name != context_.plan().stripes_name()) kept = {};
  relay_.emplace(context_, std::move(kept.findings));
  shelf_.emplace(context_, *relay_);
  holder_.emplace(context_, *relay_, std::move(kept.stripes),
                  [this](const TileKey& key) { return OwnerOf(key); });
  Apply();
  hooks_.on_begun();
}

void JobRun::CheckStores() {
  scope_.Persist(
      0,
      [&store = context_.runtime.store(), work = context_.work] {
        RequireSharedStores(store, work->plan());
        return true;
      },
      [this](bool /*passed*/) {
        if (context_.plan().has_opening()) kept_.checked_run = RunOf(context_.plan());
        context_.store_gate.Open();
      },
      context_.OnError());
}

KeptStripes JobRun::Kept() const {
  if (!UsesStripes()) return kept_;
  return {context_.plan().stripes_name(), relay_->findings().AboutStripes(context_.plan()),
          holder_->ReadyStripes()};
}

void JobRun::Follow(Orders orders) {
  orders_ = std::move(orders);
  if (has_begun()) Apply();
}

void JobRun::Apply() {
  context_.store_is_busy = orders_.store_is_busy();
  context_.store_gate.SetSlots(orders_.store_slots());
  std::erase_if(assignments_, [&](const auto& assigned) {
    return std::ranges::none_of(orders_.tasks(),
                                [&](const Task& task) { return TaskId::Of(task) == assigned.first; });
  });
  for (const Task& task : orders_.tasks())
    assignments_.try_emplace(TaskId::Of(task), context_, *relay_, *shelf_, TaskId::Of(task));
  if (!orders_.stands_by()) holder_->Hold(orders_.holdings());
  holder_->set_winds_down(orders_.winds_down());
  relay_->NoteMade(orders_.findings());
  for (uint32_t number = 0; const Step& step : context_.plan().steps()) {
    if (step.has_needed_until() && std::ranges::count(orders_.findings(), step.needed_until()) > 0)
      shelf_->DropStep(number);
    ++number;
  }
}

Owner* JobRun::OwnerOf(const TileKey& key) {
  const auto assigned = assignments_.find(TaskId::Of(key.task()));
  return assigned != assignments_.end() ? assigned->second.owner() : nullptr;
}

bool JobRun::Takes(const Message& message) const {
  if (message.has_routes()) return message.routes().name() == orders_.routes_name();
  const PeerMessage& peer = message.peer();
  return peer.run_id() == run_id() && (has_begun() || peer.has_answer() || peer.question().has_plan());
}

void JobRun::Receive(const Address& from, Message message) {
  if (message.has_peer()) return OnPeerMessage(from, std::move(*message.mutable_peer()));
  context_.peers.route_log().Receive(from, std::move(*message.mutable_routes()));
  plan_fetch_.relay().Tick(true);
}

void JobRun::OnPeerMessage(const Address& from, PeerMessage message) {
  switch (message.body_case()) {
    case PeerMessage::kOffer:
      return holder_->OnOffer(from, message.offer());
    case PeerMessage::kWithdraw:
      return holder_->OnWithdraw(from, message.withdraw());
    case PeerMessage::kTile:
      return holder_->OnTile(from, std::move(*message.mutable_tile()));
    case PeerMessage::kClaim:
      if (Owner* owner = OwnerOf(message.claim());
          owner != nullptr && owner->OnClaim(from, message.claim().visit()))
        return;
      return context_.peers.Send(from, &PeerMessage::mutable_withdraw, message.claim());
    case PeerMessage::kDecline:
      if (Owner* owner = OwnerOf(message.decline())) owner->OnDecline(from, message.decline().visit());
      return;
    case PeerMessage::kResult:
      if (Owner* owner = OwnerOf(message.result().key()))
        owner->OnResult(from, std::move(*message.mutable_result()));
      return;
    case PeerMessage::kQuestion:
      return OnQuestion(from, message.question());
    case PeerMessage::kReminder:
      return context_.calls.OnReminder(from, message.reminder());
    case PeerMessage::kAnswer:
      return context_.calls.OnAnswer(std::move(*message.mutable_answer()));
    case PeerMessage::BODY_NOT_SET:
      return;
  }
}

void JobRun::OnQuestion(const Address& from, const Question& question) {
  const Caller caller = context_.calls.OnQuestion(from, question);
  if (question.has_products()) shelf_->OnQuestion(caller, question.products());
  if (question.has_slot()) holder_->OnQuestion(caller, question.slot());
  if (question.has_columns()) holder_->OnQuestion(caller, question.columns());
  if (question.has_finding()) relay_->OnQuestion(caller, question.finding(), question.piece());
  if (question.has_plan()) plan_fetch_.relay().OnQuestion(caller, question.piece());
}

void JobRun::Tick() {
  scope_.After(kTickSeconds, [this] { Tick(); });
  context_.peers.Tick();
  context_.calls.Tick();
  plan_fetch_.relay().Tick(true);
  if (!has_begun()) return;
  scratch_watch_.Tick();
  relay_->Tick();
  holder_->Tick();
  for (auto& [task, assignment] : assignments_) {
    if (Owner* owner = assignment.owner()) owner->Tick();
  }
  if (!relay_->Has(FindingForStripes(context_.plan()))) WarmUp();
}

// While the fleet reads, cores and network are idle, so this is the time to connect to the peers.
void JobRun::WarmUp() {
  const std::vector<Address>& workers = context_.routes().workers();
  for (uint32_t left = kPeersWarmedPerTick; left > 0 && peers_warmed_ < workers.size(); --left)
    context_.peers.Connect(
        workers[(Hash(context_.runtime.address()) / 2 + peers_warmed_++) % workers.size()]);
}

Clocks JobRun::ReadClocks() const {
  Clocks clocks;
  clocks.set_seconds(context_.runtime.Now() - started_at_);
  // Until it has begun, it waits for the plan, which comes from the store.
  clocks.set_store(has_begun() ? seconds_to_begin_ + context_.store_gate.seconds_in_use() : clocks.seconds());
  if (!has_begun()) return clocks;
  const Runtime::CpuSeconds cpu = context_.runtime.Cpu();
  const double threads = std::max(1U, context_.plan().fleet().threads());
  clocks.set_computing((cpu.computing - cpu_at_start_.computing) / threads);
  clocks.set_disk(scratch_watch_.seconds_in_use());
  clocks.set_network((cpu.network - cpu_at_start_.network) / threads);
  return clocks;
}

void JobRun::Describe(Heartbeat& heartbeat) const {
  heartbeat.set_run_id(run_id());
  context_.peers.Describe(heartbeat);
  context_.troubles.Describe(heartbeat);
  *heartbeat.mutable_clocks() = ReadClocks();
  if (!has_begun()) return kept_.Describe(heartbeat);
  UsesStripes() ? heartbeat.set_stripes_name(context_.plan().stripes_name()) : kept_.Describe(heartbeat);
  *heartbeat.mutable_counters() = context_.counters;
  heartbeat.mutable_counters()->set_bytes_shipped(context_.peers.bytes_shipped());
  if (context_.store_gate.is_open()) *heartbeat.mutable_store() = context_.store_gate.Describe();
  shelf_->Describe(heartbeat);
  holder_->Describe(heartbeat);
  for (const auto& [task, assignment] : assignments_) assignment.Describe(heartbeat);
}

}  // namespace nearjoin
