#include "sim/solo.h"

#include <deque>

#include "cluster/nodes.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "sim/command.h"
#include "sim/output_history.h"
#include "sim/process.h"
#include "sim/reference.h"

namespace nearjoin::sim {
namespace {

constexpr double kRecoverySeconds = 300;
constexpr double kRestartSeconds = 0.1;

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
      if (Outcome ending; url.find("/ending") != std::string::npos && ReadRecord(world_.store, url, ending))
        enders_[ending.status().run_id()].insert(world_.store.writer->address);
    });
  }

  Verdict Run() {
    const auto over = [&] { return !world_.failure().empty() || verdict_.endings.size() == shells_.size(); };
    if (!world_.timeline.RunUntil(storm_seconds_, over)) {
      world_.weather.store_error = world_.weather.store_stall = 0;
      if (!world_.timeline.RunUntil(storm_seconds_ + kRecoverySeconds, over)) world_.Fail("a command hangs");
    }
    world_.timeline.RunFor(15);
    if (!outputs_.empty() && ReadRows(world_.store, out_) != outputs_.back())
      world_.Fail("the result has changed since");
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
      const Command::Line line{.spec = shell.job.spec,
                               .coordinators = {name + "c"},
                               .is_local = true,
                               .patience_seconds = kUnlimited};
      return std::make_unique<Command>(
          runtime, line, Command::Hooks{std::bind_front(&Solo::CheckEnd, this, std::ref(shell))});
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

  void CheckOutput() {
    const Auditor::Answer& rows = outputs_.emplace_back(ReadRows(world_.store, out_));
    if (!rows || std::ranges::count(shells_, rows, &Shell::answer) == 0) {
      world_.Fail("a reader sees something other than one job's whole result");
    }
  }

  void CheckEnd(Shell& shell, const Response& response) {
    const std::set<Address>& enders = enders_[response.job().run_id()];
    const auto has_ended_it = [&](const Shell& other) {
      return &other != &shell && other.job.id == shell.job.id && enders.contains(other.nodes.front());
    };
    // Either exits with 4, which only a twin that has ended the job and deleted its records may cause.
    const bool says_retry =
        response.job().ending_is_unknown() ||
        static_cast<ErrorKind>(response.job().failure().kind()) == ErrorKind::kUnavailable;
    if (says_retry && std::ranges::any_of(shells_, has_ended_it)) {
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
  std::vector<Auditor::Answer> outputs_;             // All that readers could see, in order.
  std::map<std::string, std::set<Address>> enders_;  // Who has stored each run's ending.
  Verdict verdict_;
};

}  // namespace

Verdict RunSolo(uint64_t seed, std::ostream* trace) { return Solo(seed, trace).Run(); }

}  // namespace nearjoin::sim
