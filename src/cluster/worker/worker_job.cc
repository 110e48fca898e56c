#include "cluster/worker/worker_job.h"

#include <sys/mman.h>

#include <algorithm>
#include <format>
#include <utility>

#include "base/free_memory.h"
#include "job/input_sums.h"
#include "job/ledger.h"
#include "job/opening.h"
#include "plan/folders.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "planner/planner.h"
#include "store/url.h"
#include "table/packed_files.h"

namespace nearjoin {
namespace {

// Workers that do not need the store yet check it at random times, so that it gets about this many checks.
constexpr double kStoreChecksPerSecond = 250;

bool IsForThePlan(const Question& question) { return question.body_case() == Question::BODY_NOT_SET; }

// A process that can get no more memory may still answer pings, while it drops its peers' connections.
// The system is asked directly, since the allocator may have a little left.
void RequireSpareMemory() {
  constexpr size_t kBytes = 4 * kMiB;
  void* memory = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) {
    throw Error(ErrorKind::kUsage, "a worker can get no more memory",
                "check its limits, and set --memory to what the machine really has free");
  }
  munmap(memory, kBytes);
}

// Without the job's mounts, a worker would write to its own disk, where no reader finds the files.
void RequireSharedStores(Store& store, const Plan& plan) {
  Ledger(store, plan.state_url()).RequireJob(plan.job_id());
  if (store.Stat(JobMarkerUrl(plan))) return;
  throw Error(ErrorKind::kInput, std::format("a worker does not see the job's folder in {}", PartRoot(plan)),
              "every node must see the same files under --out");
}

}  // namespace

void KeptStripes::Describe(Heartbeat& heartbeat) const {
  heartbeat.set_stripes_name(name);
  for (const auto& [number, stripe] : stripes) heartbeat.add_ready_stripes(number);
}

WorkerJob::WorkerJob(Runtime& runtime, const Orders& orders, KeptStripes kept, Hooks hooks)
    : context_(runtime, orders.plan_id(), hooks.report_now),
      hooks_(std::move(hooks)),
      kept_(std::move(kept)),
      orders_(orders),
      plan_relay_(context_, {}, {[this] { ReadPlan(); }, std::bind_front(&WorkerJob::Begin, this)}),
      scope_(runtime) {
  const std::shared_ptr<Store> proving = WithInputSums(runtime.store(), orders.state_url(), orders.job_id());
  context_.store = {new GuardedStore(*proving, orders.state_url(), GuardedStore::Role::kWorker),
                    [proving](const GuardedStore* store) { delete store; }};
  if (kept_.troubled_job_run == JobRunOf(plan_id())) context_.troubles.GoOnFrom(kept_.spell);
  context_.on_crowded = [this](TaskId task, const Error& error) {
    return assignments_.contains(task) && assignments_.at(task).OnCrowded(context_, task, error);
  };
  Tick();
}

void WorkerJob::ReadPlan() {
  const auto read = [&store = context_.runtime.store(), orders = orders_] {
    RequireSpareMemory();
    Plan plan = Ledger(store, orders.state_url()).ReadRun(orders.job_id(), orders.plan_id());
    plan.mutable_heritage()->clear_finished();  // Only the leader needs them.
    return RowsOfBytes(Pack(UpgradePlan(std::move(plan))).SerializeAsString());
  };
  scope_.Persist(0, read, std::bind_front(&Relay::Have, &plan_relay_), OnUnseenFiles(&WorkerJob::ReadPlan));
}

// A share may be away for a moment, so the worker looks again before it fails for good.
Scope::OnError WorkerJob::OnUnseenFiles(void (WorkerJob::*look)()) {
  return [this, look](const Error& error) {
    if (error.kind() != ErrorKind::kInput) return context_.troubles.Note(error);
    if (context_.troubles.NoteAbsence(error))
      scope_.After(scope_.Jittered(kBeatSeconds), std::bind_front(look, this));
  };
}

Detached WorkerJob::Begin(Batch packed_plan) {
  Runtime& runtime = context_.runtime;
  const auto unpack = [resources =
                           Resources{*context_.store, runtime.pool(), runtime.scratch(), runtime.cache()},
                       store = context_.store, packed_plan] {
    RequireSpareMemory();
    Plan plan;
    PackedFiles packed;
    Require(packed.ParseFromString(BytesIn(*packed_plan)) && Unpack(std::move(packed), plan),
            "a plan from a peer");
    const auto both = std::make_shared<const std::pair<std::shared_ptr<Store>, Work>>(
        std::piecewise_construct, std::tie(store), std::forward_as_tuple(std::move(plan), resources));
    return std::shared_ptr<const Work>(both, &both->second);
  };
  auto work = co_await scope_.Persist(unpack, context_.OnError());
  seconds_to_begin_ = runtime.Now() - started_at_;
  // Work that is under way keeps the earlier run's rows, and the plan counts on their memory.
  if (hooks_.is_leaving() && MemoryClaim(work->plan().worker_bytes()).lacking_bytes().value_or(0) > 0) {
    while (hooks_.is_leaving()) co_await scope_.Sleep(kPollSoonSeconds);
  }
  // Kept stripes wait for the real plan only if they leave room for its lists of files.
  if (work->plan().has_opening() &&
      MemoryClaim(MostBytesToOpen(work->plan())).lacking_bytes().value_or(0) > 0)
    kept_ = {};
  context_.work = std::move(work);
  if (context_.layout().has_elevator()) context_.busy_blocks.SetWidth(BusyBlocks(context_.plan().fleet()));
  kept_.checked_plan_id == plan_id() ? OpenGate(kept_.state_identity) : void(CheckStores());
  KeptStripes kept = UsesStripes() ? std::exchange(kept_, {}) : KeptStripes();
  if (kept.name != context_.plan().stripes_name()) kept = {};
  relay_.emplace(context_, std::move(kept.broadcasts));
  product_store_.emplace(context_, *relay_);
  holder_.emplace(context_, *relay_, std::move(kept.stripes),
                  [this](const Task& task) { return OwnerOf(task); });
  duties_ = {&*holder_};
  Apply();
  hooks_.on_begun();
}

Detached WorkerJob::CheckStores() {
  co_await scope_.Expect([&](const auto& go_on) {
    context_.store_gate.OpenAfter(go_on);
    scope_.After(
        scope_.Jittered(static_cast<double>(context_.routes().workers().size()) / kStoreChecksPerSecond),
        go_on);
  });
  LookAtStores();
}

void WorkerJob::LookAtStores() {
  const auto check = [&store = context_.runtime.store(), work = context_.work] {
    const std::string& state_url = work->plan().state_url();
    auto identity = IsS3(state_url) ? std::nullopt : store.Get(IdentityUrl(state_url));
    RequireSharedStores(store, work->plan());
    RequireEncryption(work->plan().spec().iceberg());
    return identity;
  };
  const auto open = [this](const std::optional<std::string>& identity) {
    if (context_.plan().has_opening()) {
      kept_.checked_plan_id = JobRunOf(context_.plan());
      kept_.state_identity = identity;
    }
    OpenGate(identity);
  };
  scope_.Persist(0, check, open, OnUnseenFiles(&WorkerJob::LookAtStores));
}

// A worker that loses the share later must neither report working files as missing, nor write them to its own
// disk.
void WorkerJob::OpenGate(const std::optional<std::string>& state_identity) {
  if (state_identity) context_.store->Expect(*state_identity);
  context_.store_gate.Open();
}

KeptStripes WorkerJob::Kept() const {
  KeptStripes kept =
      UsesStripes() ? KeptStripes{context_.plan().stripes_name(), relay_->ToKeep(), holder_->BuiltStripes()}
                    : kept_;
  // The next job would meet the same damage.
  if (context_.runtime.scratch().failed_reads() != failed_reads_at_start_) kept.stripes.clear();
  kept.troubled_job_run = JobRunOf(plan_id());
  kept.spell = context_.troubles.spell();
  return kept;
}

// Only this keeps the trouble known of a worker that sits out, or whose tasks others have finished.
Detached WorkerJob::TestStores() {
  if (std::exchange(is_testing_stores_, true)) co_return;
  const auto test = [store = context_.store, work = context_.work] {
    store->Stat(IdentityUrl(work->plan().state_url()));
    store->Stat(JobMarkerUrl(work->plan()));
    for (const Snapshot* table : {&work->plan().base(), &work->plan().queries()}) {
      if (!table->files().empty()) store->Stat(table->files(0).url());
    }
  };
  co_await scope_.Persist(test, [this](const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) context_.troubles.NoteFailedTest(error);
  });
  is_testing_stores_ = false;
}

void WorkerJob::Follow(Orders orders) {
  if ((orders.stands_by() || orders.only_serves()) && has_begun()) TestStores();
  orders_ = std::move(orders);
  if (has_begun()) Apply();
}

void WorkerJob::Apply() {
  context_.store_is_busy = orders_.store_is_busy();
  context_.loses_blocks = orders_.loses_blocks();
  context_.troubles.set_only_serves(orders_.only_serves());
  context_.store_gate.SetPermits(orders_.store_permits());
  for (auto next = assignments_.begin(); next != assignments_.end();) {
    const auto assigned = next++;
    if (std::ranges::count(orders_.tasks(), assigned->first, TaskId::Of) > 0) continue;
    if (Owner* owner = assigned->second.owner()) owner->Abandon();
    assignments_.erase(assigned);
  }
  for (const Task& task : orders_.spares()) product_store_->Drop(TaskId::Of(task));
  declined_.clear();
  for (const Task& task : orders_.tasks()) {
    const TaskId id = TaskId::Of(task);
    if (assignments_.contains(id)) continue;
    HasRoomFor(id) ? void(assignments_.try_emplace(id, context_, *relay_, *product_store_, id))
                   : declined_.push_back(id);
  }
  for (Duty* duty : duties_) duty->Follow(orders_);
  relay_->NoteMade(orders_.broadcasts());
  for (uint32_t number = 0; const Step& step : context_.plan().steps()) {
    if (step.has_needed_until() && std::ranges::count(orders_.broadcasts(), step.needed_until()) > 0)
      product_store_->DropStep(number);
    ++number;
  }
}

// The leader counts too, but by a heartbeat that may be old.
bool WorkerJob::HasRoomFor(TaskId task) const {
  const uint32_t most = StepAt(context_.plan(), task.step).products_per_worker();
  if (most == 0 || std::ranges::count(orders_.trials(), task, TaskId::Of) > 0) return true;
  std::set<uint32_t> held = product_store_->TasksOf(task.step);
  for (const auto& [other, assignment] : assignments_) {
    if (other.step == task.step) held.insert(other.index);
  }
  return held.contains(task.index) || held.size() < most;
}

Owner* WorkerJob::OwnerOf(const Task& task) {
  const auto assigned = assignments_.find(TaskId::Of(task));
  return assigned != assignments_.end() ? assigned->second.owner() : nullptr;
}

bool WorkerJob::Takes(const Message& message) const {
  if (message.has_routes()) return message.routes().name() == orders_.routes_name();
  const PeerMessage& peer = message.peer();
  return peer.plan_id() == plan_id() &&
         (has_begun() || peer.has_answer() || (peer.has_question() && IsForThePlan(peer.question())));
}

void WorkerJob::Receive(const Address& from, Message message) {
  if (message.has_peer()) return OnPeerMessage(from, std::move(*message.mutable_peer()));
  context_.peers.route_log().Receive(from, std::move(*message.mutable_routes()));
  plan_relay_.Tick(true);
}

void WorkerJob::OnPeerMessage(const Address& from, PeerMessage message) {
  switch (message.body_case()) {
    case PeerMessage::kClaim:
      if (Owner* owner = OwnerOf(message.claim().task())) return owner->OnClaim(from, message.claim());
      return context_.peers.Send(from, &PeerMessage::mutable_withdraw, message.claim());
    case PeerMessage::kDecline:
      if (Owner* owner = OwnerOf(message.decline().task())) owner->OnDecline(from, message.decline());
      return;
    case PeerMessage::kResult:
      if (Owner* owner = OwnerOf(message.result().task()))
        owner->OnResult(from, std::move(*message.mutable_result()));
      return;
    case PeerMessage::kQuestion:
      return OnQuestion(from, message.question());
    case PeerMessage::kReminder:
      return context_.calls.OnReminder(from, message.reminder());
    case PeerMessage::kAnswer:
      return context_.calls.OnAnswer(from, std::move(*message.mutable_answer()));
    default:
      for (Duty* duty : duties_) duty->Receive(from, message);
  }
}

void WorkerJob::OnQuestion(const Address& from, const Question& question) {
  const Caller caller = context_.calls.OnQuestion(from, question);
  if (!question.meant_for().empty()) return context_.calls.PassOn(caller, question);
  if (question.has_products()) product_store_->OnQuestion(caller, question.products());
  if (question.has_broadcast()) relay_->OnQuestion(caller, question.broadcast(), question.piece());
  for (Duty* duty : duties_) duty->OnQuestion(caller, question);
  if (IsForThePlan(question)) plan_relay_.OnQuestion(caller, question.piece());
}

void WorkerJob::Tick() {
  scope_.After(kTickSeconds, [this] { Tick(); });
  core_watch_.Tick();
  if (orders_.checks_links() || orders_.stands_by()) context_.peers.TestLinks();
  context_.peers.Tick();
  context_.calls.Tick();
  plan_relay_.Tick(true);
  if (!has_begun()) return;
  if (!context_.store->UnansweredUrl().empty()) TestStores();
  scratch_watch_.Tick();
  relay_->Tick();
  for (Duty* duty : duties_) duty->Tick();
  for (auto& [task, assignment] : assignments_) {
    if (Owner* owner = assignment.owner()) owner->Tick();
  }
  // While the fleet reads, cores and network are idle, so this is the time to meet the peers.
  if (!relay_->Has(BroadcastForStripes(context_.plan())) && !context_.peers.has_tested_all())
    context_.peers.TestLinks();
}

Clocks WorkerJob::ReadClocks() const {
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

void WorkerJob::Describe(Heartbeat& heartbeat) const {
  heartbeat.set_plan_id(plan_id());
  context_.peers.Describe(heartbeat);
  context_.troubles.Describe(heartbeat);
  *heartbeat.mutable_clocks() = ReadClocks();
  if (!has_begun()) return kept_.Describe(heartbeat);
  UsesStripes() ? heartbeat.set_stripes_name(context_.plan().stripes_name()) : kept_.Describe(heartbeat);
  *heartbeat.mutable_counters() = context_.counters;
  heartbeat.mutable_counters()->set_bytes_shipped(context_.peers.bytes_shipped());
  if (context_.store_gate.is_open()) {
    *heartbeat.mutable_store() = context_.store_gate.Describe();
    heartbeat.mutable_store()->set_working_files(context_.store->working_files());
  }
  heartbeat.set_is_swamped(context_.calls.is_swamped());
  scratch_watch_.Describe(heartbeat);
  core_watch_.Describe(heartbeat);
  product_store_->Describe(heartbeat);
  for (const Duty* duty : duties_) duty->Describe(heartbeat);
  for (const TaskId task : declined_) *heartbeat.add_declined() = task.ToProto();
  for (const auto& [task, assignment] : assignments_) {
    for (const FinishedTask& finished : assignment.finished()) *heartbeat.add_finished() = finished;
    if (assignment.finished().empty()) *heartbeat.add_running() = task.ToProto();
  }
}

}  // namespace nearjoin
