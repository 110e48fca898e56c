#include "sim/solo.h"

#include <deque>

#include "cluster/nodes.h"
#include "delta/log.h"
#include "plan/folders.h"
#include "sim/process.h"
#include "sim/reference.h"

namespace nearjoin::sim {
namespace {

constexpr double kRecoverySeconds = 300;
constexpr double kRestartSeconds = 0.1;

// The command line's part: it submits a job with no id, and waits for its end.
class Command : public Node {
 public:
  using OnEnd = std::function<void(const Response&)>;

  Command(Runtime& runtime, Address coordinator, const JobSpec& spec, OnEnd on_end)
      : runtime_(runtime), coordinator_(std::move(coordinator)), on_end_(std::move(on_end)) {
    *next_.mutable_request()->mutable_submit()->mutable_spec() = spec;
  }

  void Start() override {
    runtime_.After(0.01, [this] { runtime_.Send(coordinator_, next_); });
  }

  void Receive(const Address& /*from*/, Message message) override {
    const Response& response = message.response();
    if (response.has_failure() || response.job().state() > JobStatus::RUNNING ||
        response.job().ending_is_unknown())
      return on_end_(response);
    if (response.has_job()) {
      next_.mutable_request()->mutable_watch()->set_job_id(response.job().job_id());
      next_.mutable_request()->mutable_watch()->set_wait_ms(1000);
    }
    Start();
  }

 private:
  Runtime& runtime_;
  Address coordinator_;
  OnEnd on_end_;
  Message next_;
};

class Solo {
 public:
  Solo(uint64_t seed, std::ostream* trace) : world_(seed, trace) {
    world_.weather = {.message_seconds = 1e-5,
                      .store_seconds = dice_.LogReal(1e-3, 0.04),
                      .compute_seconds = dice_.LogReal(0.003, 0.1),
                      .store_error = dice_.Pick({0.0, 0.01, 0.1}),
                      .store_stall = dice_.Pick({0.0, 0.01})};
    for (int left = dice_.Pick({1, 1, 2, 3}); left > 0; --left) AddShell();
    world_.store.watchers.emplace_back([this](const std::string& url, WatchedStore::Change /*change*/) {
      if (url == out_ || url.starts_with(out_ + "/_delta_log/")) CheckOutput();
    });
  }

  Verdict Run() {
    const auto over = [&] { return !world_.failure().empty() || verdict_.endings.size() == shells_.size(); };
    if (!world_.timeline.RunUntil(storm_seconds_, over)) {
      world_.weather.store_error = world_.weather.store_stall = 0;
      if (!world_.timeline.RunUntil(storm_seconds_ + kRecoverySeconds, over)) world_.Fail("a command hangs");
    }
    world_.timeline.RunFor(15);
    if (!outputs_.empty() && ReadOutput() != outputs_.back()) world_.Fail("the result has changed since");
    world_.CrashAll();
    verdict_.failure = world_.failure();
    verdict_.digest = world_.timeline.digest();
    return verdict_;
  }

 private:
  struct Shell {
    Job job;
    Auditor::Answer answer;
    std::vector<Address> nodes;
    bool ended = false;
  };

  void AddShell() {
    const std::string name = std::format("job{}", shells_.size());
    const bool repeats_last = !shells_.empty() && dice_.Chance(0.3);
    Shell& shell = shells_.emplace_back(repeats_last ? shells_.back().job : DrawJob(dice_, name, out_));
    shell.job.spec.clear_index();
    shell.job.spec.set_allow_empty(true);
    shell.answer = RightAnswer(shell.job);
    shell.job.spec.set_single_file(out_.ends_with(".parquet"));
    if (!repeats_last) {
      shell.job.queries.Write(world_.store);
      shell.job.base.Write(world_.store);
    }

    const double start = dice_.Real(0, 3);
    const double skew = dice_.Real(-5, 5);
    const auto add = [&](const char* role, std::function<std::unique_ptr<Node>(Runtime&)> make_node) {
      world_.Add({.address = shell.nodes.emplace_back(name + role),
                  .make_node = std::move(make_node),
                  .clock_skew = skew},
                 start);
    };
    add("c", [state_url = LocalStateUrl(shell.job.spec)](Runtime& runtime) {
      return MakeCoordinator(runtime, {.state_url = state_url, .alone = true, .expected_workers = 1});
    });
    add("w", [name](Runtime& runtime) { return MakeWorker(runtime, {{name + "c"}, 1, uint64_t{1} << 30}); });
    add("u", [this, name, &shell](Runtime& runtime) {
      return std::make_unique<Command>(runtime, name + "c", shell.job.spec,
                                       std::bind_front(&Solo::CheckEnd, this, std::ref(shell)));
    });
    KillAfter(shell, start);
  }

  void Rerun(const Shell& shell) {
    for (const Address& node : shell.nodes) world_.Crash(node);
    world_.timeline.After(kRestartSeconds, [this, &shell] {
      for (const Address& node : shell.nodes) world_.Start(node);
    });
  }

  void KillAfter(const Shell& shell, double start_seconds) {
    const double seconds = start_seconds + dice_.LogReal(0.1, 10);
    if (world_.timeline.now() + seconds > storm_seconds_) return;
    world_.timeline.After(seconds, [this, &shell] {
      if (shell.ended) return;
      Rerun(shell);
      KillAfter(shell, kRestartSeconds);
    });
  }

  Auditor::Answer ReadOutput() {
    std::vector<std::string> files{out_};
    if (const auto table = delta::ReadTable(world_.store, out_)) {
      files.clear();
      for (const delta::File& file : table->files) files.push_back(file.url);
    }
    std::vector<Match> rows;
    for (const std::string& url : files) {
      auto bytes = world_.store.Get(url);
      if (!bytes) return std::nullopt;
      std::ranges::move(ReadMatches(std::move(*bytes)), std::back_inserter(rows));
    }
    std::ranges::sort(rows);
    return rows;
  }

  void CheckOutput() {
    const Auditor::Answer& rows = outputs_.emplace_back(ReadOutput());
    if (!rows || std::ranges::count(shells_, rows, &Shell::answer) == 0) {
      world_.Fail("a reader sees something other than one job's whole result");
    }
  }

  void CheckEnd(Shell& shell, const Response& response) {
    const auto is_twin = [&](const Shell& other) { return &other != &shell && other.job.id == shell.job.id; };
    // Either exits with 4, which only a twin that has ended the job and deleted its records may cause.
    const bool says_retry =
        response.job().ending_is_unknown() ||
        static_cast<ErrorKind>(response.job().failure().kind()) == ErrorKind::kUnavailable;
    if (says_retry && std::ranges::any_of(shells_, is_twin)) {
      return world_.timeline.After(0, [this, &shell] { Rerun(shell); });
    }
    const JobStatus::State state = response.has_job() ? response.job().state() : JobStatus::FAILED;
    const bool as_promised = state == JobStatus::COMMITTED    ? std::ranges::count(outputs_, shell.answer) > 0
                             : state == JobStatus::SUPERSEDED ? shells_.size() > 1 && !outputs_.empty()
                                                              : state == JobStatus::FAILED && !shell.answer;
    verdict_.endings.emplace_back(JobStatus::State_Name(state));
    if (!as_promised) {
      world_.Fail(std::format("{} wrongly ends as {}: {}{}", shell.nodes.back(), verdict_.endings.back(),
                              response.failure().message(), response.job().failure().message()));
    }
    shell.ended = true;
    world_.timeline.After(0, [this, &shell] {
      for (const Address& node : shell.nodes) world_.Crash(node);
    });
  }

  World world_;
  Dice& dice_ = world_.dice;
  double storm_seconds_ = dice_.LogReal(2, 20);
  std::string out_ = dice_.Pick({"/out/table", "/out/file.parquet"});
  std::deque<Shell> shells_;
  std::vector<Auditor::Answer> outputs_;  // All that readers could see, in order.
  Verdict verdict_;
};

}  // namespace

Verdict RunSolo(uint64_t seed, std::ostream* trace) { return Solo(seed, trace).Run(); }

}  // namespace nearjoin::sim
