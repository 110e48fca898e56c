#include "search/cluster.h"

#include <stdexcept>

#include "base/choices.h"
#include "cluster/nodes.h"
#include "delta/log.h"
#include "job/ledger.h"
#include "plan/steps.h"

namespace nearjoin::search {
namespace {

constexpr const char* kLeader = "leader";
constexpr const char* kState = "/state";
constexpr double kLongestJobSeconds = 600;

// Submits a job until it has ended.
class Client final : public Node {
 public:
  Client(Runtime& runtime, Request::Submit submit, std::optional<JobStatus>& ending)
      : runtime_(runtime), ending_(ending) {
    *message_.mutable_request()->mutable_submit() = std::move(submit);
  }

  void Start() override {
    runtime_.Send(kLeader, message_);
    runtime_.After(0.5, [this] { Start(); });
  }

  void Receive(const Address& /*from*/, Message message) override {
    const Response& response = message.response();
    if (response.has_failure()) *ending_.emplace().mutable_failure() = response.failure();
    if (response.job().state() > JobStatus::RUNNING) ending_ = response.job();
  }

 private:
  Runtime& runtime_;
  std::optional<JobStatus>& ending_;
  Message message_;
};

void NoteShortcutsOf(const Plan& plan) {
  const Layout& layout = plan.layout();
  NoteShortcut("stripes of chunks", !layout.exchanges_base() && layout.stripes() > 1);
  NoteShortcut("stripes of lists", StripesAreGathered(plan) && layout.stripes() > 1);
  NoteShortcut("stripes of runs", StripesAreRuns(plan));
  NoteShortcut("kept stripes", plan.stripes_name() == plan.fleet().experience().stripes_name());
  NoteShortcut("passes", layout.passes() > 1);
  NoteShortcut("products on scratch", layout.base_on_scratch());
  NoteShortcut("streamed base", layout.streamed() == BASE_TABLE);
  NoteShortcut("streamed queries", layout.streamed() == QUERY_TABLE);
  NoteShortcut("index", IndexOf(plan) != nullptr);
}

}  // namespace

Cluster::Cluster(uint64_t seed) : world_(seed, nullptr), dice_(~seed) {
  world_.weather.compute_seconds = dice_.Pick({0.001, 0.01});
  world_.Add({kLeader, [](Runtime& runtime) { return MakeCoordinator(runtime, {kState}); }}, 0);
  world_.send_watchers.emplace_back([this](const sim::Machine& from, const Message& message) {
    const bool asks_reader = message.peer().question().products().selection().table() == Selection::ANSWERS;
    if (!(message.peer().has_result() || asks_reader) || --answers_to_loss_ != 0) return;
    world_.timeline.After(0, [this, &from] { world_.Crash(from.address); });
    world_.timeline.After(1, [this, &from] {
      if (std::ranges::count(workers_, from.address) > 0) world_.Start(from.address);
    });
  });
  ChangeFleet();
  DrawTuning();
}

void Cluster::ChangeFleet() {
  const size_t size = dice_.Pick({1, 2, 3, 4, 5});
  dice_.Shuffle(workers_);
  for (; workers_.size() > size; workers_.pop_back()) world_.Crash(workers_.back());
  while (workers_.size() < size) {
    const WorkerOptions options{{kLeader}, dice_.Pick({1U, 4U}), sim::kWorkerBytes};
    world_.Add(
        {workers_.emplace_back(std::format("worker{}", started_++)),
         [options](Runtime& runtime) { return MakeWorker(runtime, options); }, /*host=*/"", options.threads},
        0);
  }
  world_.timeline.RunFor(5);
}

void Cluster::DrawTuning() {
  tuning_.set_stripes(dice_.Pick({0, 1, 2, 3, 5, 9, 12}));
  tuning_.set_copies(dice_.Int(0, 2));
  tuning_.set_passes(tuning_.stripes() > 5 ? 0 : dice_.Pick({0, 0, 0, 2, 3}));
  tuning_.set_block_rows(dice_.Pick({0, 40, 100, 300}));
  tuning_.set_stripe_by(dice_.Pick({Tuning::EITHER, Tuning::CHUNKS, Tuning::LISTS, Tuning::LISTS}));
  tuning_.set_force_scratch(dice_.Chance(0.25));
  tuning_.set_no_prune(dice_.Chance(0.1));
  tuning_.set_stream(dice_.Chance(0.25) ? dice_.Pick({BASE_TABLE, QUERY_TABLE}) : NO_TABLE);
}

void Cluster::Write(const std::string& folder, const Files& files) {
  const size_t before = world_.store.List(folder).size();
  for (size_t file = 0; file < std::max(before, files.size()); ++file) {
    const std::string url = std::format("{}/{}.parquet", folder, file);
    if (file >= files.size()) {
      world_.store.Delete(url);
    } else if (world_.store.Get(url) != files[file]) {
      world_.store.Put(url, files[file]);
    }
  }
}

Report Cluster::Commit(const JobSpec& spec) {
  ++jobs_;
  Request::Submit submit;
  submit.set_job_id(job_id());
  *submit.mutable_spec() = spec;
  std::optional<JobStatus> ending;
  world_.Add({job_id(), [&](Runtime& runtime) { return std::make_unique<Client>(runtime, submit, ending); }},
             0);
  world_.timeline.RunUntil(world_.timeline.now() + kLongestJobSeconds,
                           [&] { return ending || !world_.failure().empty(); });
  world_.Crash(job_id());
  if (!world_.failure().empty()) throw std::runtime_error(world_.failure());
  if (!ending) throw std::runtime_error("the job does not end");
  if (ending->state() != JobStatus::COMMITTED)
    throw std::runtime_error("the job fails: " + ending->failure().message());
  return ending->report();
}

Result Cluster::Run(const Join& join) {
  JobSpec spec = join.spec;
  spec.mutable_tuning()->MergeFrom(tuning_);
  spec.set_out(std::format("/out/{}", jobs_));
  if (join.exclusions) join.exclusions->Write(world_.store);
  answers_to_loss_ = dice_.Chance(0.15) ? static_cast<int>(dice_.LogReal(1, 50)) : 0;
  Result result{Commit(spec)};
  NoteShortcutsOf(Ledger(world_.store, kState).ReadPlan(job_id()).value());
  const auto table = delta::ReadTable(world_.store, spec.out());
  for (const delta::File& file : table.value().files)
    std::ranges::move(sim::ReadMatches(world_.store.Get(file.url).value()), std::back_inserter(result.rows));
  std::ranges::sort(result.rows);
  return result;
}

std::string Cluster::Describe() {
  const Plan plan = Ledger(world_.store, kState).ReadPlan(job_id()).value_or(Plan());
  return std::format("{} on {} workers, {} x {} x {}\n  {}\n  {}", job_id(), workers_.size(),
                     plan.queries().rows(), plan.base().rows(), plan.base().dims(),
                     plan.spec().ShortDebugString(), plan.layout().ShortDebugString());
}

}  // namespace nearjoin::search
