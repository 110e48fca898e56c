// The leader's CPU time through one large job, with scripted workers in virtual time.
//
// The coordinator and the plan are real, and its time includes encoding and decoding. It leaves out sockets
// and TLS, which transport_bench measures. A worker's tasks and stripes take about what the plan predicts.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <format>
#include <iostream>
#include <random>
#include <set>
#include <unordered_map>

#include "cluster/nodes.h"
#include "cluster/scripted_runtime.h"
#include "cluster/task_id.h"
#include "cluster/timeouts.h"
#include "job/ledger.h"
#include "plan/build.h"
#include "plan/steps.h"
#include "planner/explain.h"
#include "planner/planner.h"
#include "support/memory_store.h"
#include "table/reading/table_file.h"

namespace nearjoin {
namespace {

constexpr const char* kStateUrl = "/state";
constexpr const char* kClient = "client";
constexpr double kReportSeconds = 60;

struct Settings {
  uint32_t workers = 5000;
  uint32_t threads = 32;
  uint64_t gibibytes = 56;
  uint64_t queries = 1'200'000'000;
  uint64_t base_rows = 15'000'000'000;
  double reading_seconds = 1150;
  double kill_at = INFINITY;
  double seconds = INFINITY;
  double poll_seconds = 0.5;
};

Plan PlanOf(const Settings& settings) {
  JobSpec spec;
  spec.set_out("/out");
  spec.set_k(20);
  spec.set_approx(true);
  spec.set_recall(0.95);
  const Fleet fleet = FleetOf(
      std::vector<Machine>(settings.workers, {settings.threads, settings.gibibytes << 30, 1ULL << 36}));
  Plan plan = ExplainSizes(spec, settings.queries, settings.base_rows, 256, fleet, {}).plan;
  for (Snapshot* table : {plan.mutable_queries(), plan.mutable_base()}) {
    table->add_files()->set_rows(table->rows());
    table->set_has_ids(true);
    table->set_attribute_schema(table::SchemaToBytes({arrow::field("id", arrow::int64())}));
  }
  plan.set_job_id("night");
  plan.set_run_id("night-0123456789abcdef");
  plan.set_state_url(kStateUrl);
  *plan.mutable_fleet() = fleet;
  LayOut(plan);
  return plan;
}

double SecondsSince(std::clock_t began) { return static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC; }

class Bench {
 public:
  explicit Bench(const Settings& settings) : settings_(settings), plan_(PlanOf(settings)) {
    Ledger(store_, kStateUrl).Accept(plan_);
    store_.Put(JobMarkerUrl(plan_), "");
    for (uint32_t number = 0; number < settings.workers; ++number) {
      const Address address = std::format("10.120.{}.{}:7710", number / 250, number % 250);
      Worker& worker = workers_[address] = {address, number % 4 == 0 ? settings.kill_at : INFINITY};
      worker.says.set_incarnation(random_());
      worker.says.set_build_generation(kBuildGeneration);
      worker.says.set_threads(plan_.fleet().threads());
      worker.says.set_memory_bytes(plan_.fleet().memory_bytes());
      worker.says.set_scratch_bytes(plan_.fleet().scratch_bytes());
      worker.beat_seconds = HeartbeatSecondsAmong(settings.workers);
      After(worker.beat_seconds * number / settings.workers, [&] { Beat(worker); });
    }
  }

  // Until every task is done. The job has no rows to commit.
  void Run() {
    leader_->Start();
    After(kReportSeconds, [this] { PrintProgress({}); });
    After(settings_.poll_seconds, [this] { Poll(); });
    while (now_ < settings_.seconds && !has_ended_) {
      const auto event = events_.extract(events_.begin());
      OnLeader([&] { runtime_.Advance(event.key() - now_); });
      now_ = event.key();
      event.mapped()();
    }
    std::cout << std::format("in all {:.0f} s: {}; its loop was held for at most {:.2f} s\n", now_,
                             Describe({}, now_), longest_call_);
  }

 private:
  struct Worker {
    Address address;
    double dies_at = 0;
    double beat_seconds = 0;
    double loaded_at = 0;
    Heartbeat says;
    std::map<TaskId, bool> tasks;      // Whether each is finished.
    std::map<uint32_t, bool> stripes;  // Whether each is ready.
    std::set<TaskId> products;
  };
  struct Use {
    double cpu_seconds = 0;
    double received = 0;
    double sent = 0;
    double bytes = 0;
  };

  std::string Describe(const Use& before, double seconds) const {
    return std::format("{:.1f}% of a core, {:.0f} messages/s in and {:.0f} out, {:.0f} kB/s",
                       100 * (use_.cpu_seconds - before.cpu_seconds) / seconds,
                       (use_.received - before.received) / seconds, (use_.sent - before.sent) / seconds,
                       (use_.bytes - before.bytes) / seconds / 1e3);
  }

  void PrintProgress(const Use& before) {
    std::cerr << std::format("{:5.0f} s, {}: {}\n", now_, activity_, Describe(before, kReportSeconds));
    After(kReportSeconds, [this, use = use_] { PrintProgress(use); });
  }

  void After(double seconds, std::function<void()> event) {
    events_.emplace(now_ + seconds, std::move(event));
  }
  double About(double seconds) { return seconds * std::uniform_real_distribution(0.5, 1.5)(random_); }

  void OnLeader(const std::function<void()>& call) {
    const std::clock_t began = std::clock();
    call();
    longest_call_ = std::max(longest_call_, SecondsSince(began));
    runtime_.Settle();
    auto sent = runtime_.TakeSent();
    for (const auto& each : sent) use_.bytes += static_cast<double>(each.message.SerializeAsString().size());
    use_.cpu_seconds += SecondsSince(began);
    use_.sent += static_cast<double>(sent.size());
    for (auto& each : sent) {
      if (each.to == kClient) continue;
      events_.emplace(runtime_.Now() - began_at_ + 0.001,
                      [this, each = std::move(each)] { Receive(workers_.at(each.to), each.message); });
    }
  }

  void Send(const Worker& worker, const Message& message) {
    if (now_ >= worker.dies_at) return runtime_.Close(worker.address);
    const std::string bytes = message.SerializeAsString();
    ++use_.received;
    use_.bytes += static_cast<double>(bytes.size());
    OnLeader([&] {
      Message received;
      Require(received.ParseFromString(bytes), "a sound message");
      runtime_.Hear(worker.address);
      leader_->Receive(worker.address, std::move(received));
    });
  }

  void Poll() {
    Message message;
    message.mutable_request()->mutable_watch()->set_job_id(plan_.job_id());
    Send({kClient, INFINITY}, message);
    After(settings_.poll_seconds, [this] { Poll(); });
  }

  void Beat(Worker& worker) {
    Report(worker);
    After(worker.beat_seconds, [&] { Beat(worker); });
  }

  void Report(Worker& worker) {
    worker.says.set_sequence(worker.says.sequence() + 1);
    Message message;
    Heartbeat& heartbeat = *message.mutable_heartbeat() = worker.says;
    heartbeat.set_route_changes(route_changes_);
    heartbeat.mutable_clocks()->set_seconds(now_);
    heartbeat.mutable_clocks()->set_computing(now_ / 2);
    heartbeat.mutable_counters()->set_pairs(heartbeat.sequence());
    for (const TaskId task : worker.products) heartbeat.add_products(task.Packed());
    for (const auto& [stripe, is_ready] : worker.stripes)
      is_ready ? heartbeat.add_ready_stripes(stripe) : heartbeat.add_loading_stripes(stripe);
    if (now_ > settings_.kill_at && !heartbeat.loading_stripes().empty())
      heartbeat.add_wants()->set_step(*FindStep(plan_, Step::READ_BASE));
    for (const auto& [task, is_finished] : worker.tasks) {
      *(is_finished ? heartbeat.add_finished()->mutable_receipt()->mutable_task() : heartbeat.add_running()) =
          task.ToProto();
    }
    Send(worker, message);
  }

  void Receive(Worker& worker, const Message& message) {
    if (message.has_ping()) Send(worker, Pong());
    if (message.has_orders()) Follow(worker, message.orders());
    if (message.has_routes()) route_changes_ = message.routes().first() + message.routes().changes_size();
    if (!message.has_opinion_question()) return;
    Message answer;
    answer.mutable_opinion_answer()->set_number(message.opinion_question().number());
    answer.mutable_opinion_answer()->set_found(*store_.Get(message.opinion_question().url()));
    Send(worker, answer);
  }

  void Follow(Worker& worker, const Orders& orders) {
    has_ended_ |= orders.plan_id().empty() && !worker.says.plan_id().empty();
    worker.beat_seconds = orders.heartbeat_seconds();
    worker.says.set_orders_digest(orders.digest());
    worker.says.set_plan_id(orders.plan_id());
    worker.says.set_routes_name(orders.routes_name());
    worker.says.set_stripes_name(plan_.stripes_name());
    std::erase_if(worker.products, [&](TaskId task) {
      const Step& step = StepAt(plan_, task.step);
      return step.has_needed_until() && std::ranges::count(orders.broadcasts(), step.needed_until()) > 0;
    });
    auto stripes = std::exchange(worker.stripes, {});
    for (const Holding& holding : orders.holdings()) {
      if (!worker.stripes.insert(stripes.extract(holding.stripe())).inserted) Load(worker, holding.stripe());
    }
    auto tasks = std::exchange(worker.tasks, {});
    for (const Task& task : orders.tasks()) {
      if (!worker.tasks.insert(tasks.extract(TaskId::Of(task))).inserted) Begin(worker, TaskId::Of(task));
    }
  }

  void Load(Worker& worker, uint32_t stripe) {
    worker.stripes[stripe] = false;
    worker.loaded_at = std::max({worker.loaded_at, now_, settings_.reading_seconds}) +
                       About(plan_.layout().stripe_seconds());
    After(worker.loaded_at - now_, [this, &worker, stripe] {
      if (worker.stripes.contains(stripe)) worker.stripes[stripe] = true;
      Report(worker);
    });
  }

  double SecondsOfTask(const Worker& worker, const Step& step) {
    if (step.kind() == Step::READ_BASE || step.kind() == Step::READ_QUERIES) {
      store_is_free_at_ = std::max(store_is_free_at_, now_) +
                          settings_.reading_seconds / (plan_.chunks_size() + plan_.query_ranges_size());
      return store_is_free_at_ - now_;
    }
    if (!step.has_pass()) return About(step.task_seconds());
    const double at_once = std::min<double>(step.tasks_per_worker(), 1.0 * step.tasks() / settings_.workers);
    return std::max(0.0, worker.loaded_at - now_) + About(step.task_seconds() * at_once);
  }

  void Begin(Worker& worker, TaskId task) {
    const Step& step = StepAt(plan_, task.step);
    activity_ = step.activity();
    worker.tasks[task] = false;
    After(SecondsOfTask(worker, step), [this, &worker, &step, task] {
      if (!worker.tasks.contains(task)) return;
      worker.tasks[task] = true;
      if (StaysOnItsWorker(step)) worker.products.insert(task);
      if (step.reads_input()) worker.says.mutable_store()->set_calls(worker.says.store().calls() + 1);
      Report(worker);
    });
  }

  const Settings settings_;
  const Plan plan_;
  MemoryStore store_;
  ScriptedRuntime runtime_{"leader", store_};
  std::unique_ptr<Node> leader_ =
      MakeCoordinator(runtime_, {.state_url = kStateUrl, .expected_workers = settings_.workers});
  std::unordered_map<Address, Worker> workers_;
  std::multimap<double, std::function<void()>> events_;
  std::mt19937_64 random_{settings_.workers};
  const double began_at_ = runtime_.Now();
  double now_ = 0;
  double store_is_free_at_ = 0;
  uint32_t route_changes_ = 0;  // The relay tree takes no time.
  bool has_ended_ = false;
  std::string activity_;
  Use use_;
  double longest_call_ = 0;
};

}  // namespace
}  // namespace nearjoin

int main(int argc, char** argv) {
  nearjoin::Settings settings;
  CLI::App app("The leader's CPU time through an APPROX job of 256 dims, with scripted workers.");
  app.option_defaults()->always_capture_default();
  app.add_option("--workers", settings.workers);
  app.add_option("--threads", settings.threads, "Of each worker");
  app.add_option("--gibibytes", settings.gibibytes, "Of each worker's memory");
  app.add_option("--query-rows", settings.queries);
  app.add_option("--base-rows", settings.base_rows);
  app.add_option("--reading-seconds", settings.reading_seconds, "That the store needs for both tables");
  app.add_option("--kill-at", settings.kill_at, "The second at which a quarter of the workers die");
  app.add_option("--seconds", settings.seconds, "Stop after so many virtual seconds");
  app.add_option("--poll-seconds", settings.poll_seconds, "Between a client's requests for the job's status");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::warn);
  nearjoin::Bench(settings).Run();
}
