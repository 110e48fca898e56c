#include "sim/scenario.h"

#include <absl/strings/str_join.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "base/arithmetic.h"
#include "cluster/nodes.h"
#include "sim/edited_plan.h"
#include "sim/janitor.h"
#include "sim/nemesis.h"
#include "sim/reference.h"
#include "sim/solo.h"
#include "sim/user.h"

namespace nearjoin::sim {
namespace {

// For a healthy core to finish. A lone worker can have many minutes of honest work.
constexpr double kRecoverySeconds = 1800;
constexpr double kWaitingSeconds = 200;  // Of those, beyond what the workers compute.
constexpr uint64_t kSoloPeriod = 10;     // One seed in so many has no cluster.
constexpr double kAnswerSeconds = 30;
constexpr double kQuietSeconds = 15;  // Longer than anything is delayed.

class Scenario {
 public:
  Scenario(uint64_t seed, std::ostream* trace)
      : world_(seed, trace), storm_seconds_(dice_.LogReal(2, 40)), auditor_(world_) {
    world_.weather = {.message_seconds = dice_.LogReal(1e-4, 0.02),
                      .store_seconds = dice_.LogReal(1e-3, 0.04),
                      .compute_seconds = dice_.LogReal(0.003, 0.2)};
    auditor_.on_version = [this](const std::string& job_id) {
      while (const auto next = after_version_.extract(job_id)) world_.timeline.After(0, next.mapped());
    };
    AddCluster();
    for (int job = dice_.Pick({1, 1, 2, 2, 3}); job > 0; --job) AddJob();
    if (dice_.Chance(0.3)) AddJanitor();
    nemesis_.emplace(world_, auditor_, cast_);
  }

  // The nodes go first, since they point to the rest.
  ~Scenario() { world_.CrashAll(); }

  Verdict Run() {
    Verdict verdict;
    Await(storm_seconds_, [] { return false; });
    nemesis_->HealCore();
    const double waited_before = WaitedSeconds();
    Await(kRecoverySeconds, [&] {
      verdict.waiting_seconds = WaitedSeconds() - waited_before;
      return verdict.waiting_seconds > kWaitingSeconds || auditor_.Unfinished().empty();
    });
    if (!auditor_.Unfinished().empty()) {
      world_.Fail("a healthy core does not finish " + absl::StrJoin(auditor_.Unfinished(), ", "));
    }

    Await(kQuietSeconds, [&] { return users_.size() == cast_.clients.size(); });
    for (User* user : users_) user->AskAgain();
    if (!Await(kAnswerSeconds, [&] { return std::ranges::all_of(users_, &User::satisfied); })) {
      world_.Fail("a client never hears how its job ended");
    }
    Await(kQuietSeconds, [] { return false; });
    Await(kWaitingSeconds, [&] { return world_.store.List(std::string(kStateUrl) + "/queue").empty(); });
    auditor_.CheckNothingIsLeft();
    verdict.failure = world_.failure();
    verdict.digest = world_.timeline.digest();
    verdict.endings = auditor_.Endings();
    return verdict;
  }

 private:
  double WaitedSeconds() {
    double seconds = world_.timeline.now();
    for (const Address& worker : cast_.workers) seconds -= world_.at(worker).busy_seconds;
    return seconds;
  }

  // Returns false if the time runs out.
  bool Await(double seconds, const std::function<bool()>& done) {
    constexpr double kStep = 0.25;
    const double deadline = world_.timeline.now() + seconds;
    while (world_.failure().empty() && !done()) {
      if (world_.timeline.now() >= deadline) return false;
      world_.timeline.RunUntil(std::min(deadline, world_.timeline.now() + kStep),
                               [&] { return !world_.failure().empty(); });
    }
    return true;
  }

  void AddMachine(Machine machine, double start_seconds) {
    machine.clock_rate = dice_.Real(0.95, 1.05);
    machine.clock_skew = dice_.Chance(0.5) ? dice_.Real(-3600, 3600) : 0;
    world_.Add(std::move(machine), start_seconds);
  }

  void AddCluster() {
    for (int left = dice_.Pick({1, 2, 2, 3}); left > 0; --left) {
      AddMachine({.address = cast_.coordinators.emplace_back(std::format("c{}", left)),
                  .make_node = [](Runtime& runtime) { return MakeCoordinator(runtime, {kStateUrl}); }},
                 dice_.Pick({0.0, dice_.Real(0, 1)}));
    }
    for (int left = dice_.Pick({1, 2, 3, 4, 4, 5, 6, 8, 12}); left > 0; --left) {
      const WorkerOptions options{cast_.coordinators, dice_.Pick({1U, 1U, 4U}), kWorkerBytes};
      const bool joins_late = dice_.Chance(0.15);
      AddMachine({.address = cast_.workers.emplace_back(std::format("w{}", left)),
                  .make_node = [options](Runtime& runtime) { return MakeWorker(runtime, options); },
                  .threads = options.threads,
                  .speed = dice_.LogReal(0.5, 2)},
                 dice_.Real(0, joins_late ? storm_seconds_ : 0.3));
    }
  }

  void AddJob() {
    Job& job = jobs_.emplace_back(
        DrawJob(dice_, std::format("job{}", jobs_.size()), dice_.Chance(0.8) ? "/out/main" : "/out/other"));
    job.queries.Write(world_.store);
    job.base.Write(world_.store);
    // Some jobs are under way when the core heals, and some have long ended.
    const double submit_at = storm_seconds_ * dice_.Real(0, 1);
    if (!job.spec.index().empty()) return SubmitWithIndex(job, submit_at / 2);
    const Auditor::Answer answer = RightAnswer(job);
    if (answer && dice_.Chance(0.3)) world_.timeline.After(submit_at, [&] { AcceptWithNoSpareMemory(job); });
    Submit(job, answer, submit_at);
    if (dice_.Chance(0.07)) {
      world_.timeline.After(submit_at + dice_.LogReal(0.02, 5), [&] { Overwrite(job); });
    }
  }

  void Submit(const Job& job, const Auditor::Answer& answer, double seconds) {
    auditor_.Expect(job, answer);
    AddUser(job, seconds);
    if (dice_.Chance(0.3)) AddUser(job, seconds + dice_.Pick({0.0, dice_.LogReal(0.1, kQuietSeconds)}));
  }

  void AcceptWithNoSpareMemory(const Job& job) {
    const uint32_t workers = cast_.workers.size();
    auditor_.NoteSubmit(job.id);
    AcceptEdited(world_, job, workers, [&](Plan& plan) {
      // The least with which the planner admits a job.
      Layout& layout = *plan.mutable_layout();
      layout.set_max_stripes_per_worker(std::max<uint32_t>(
          layout.stripes_per_worker() + 1, DivideUp(layout.stripes(), workers - workers / 4)));
    });
  }

  // The join waits for the first build. Later builds race with it, and keep what files they can.
  void SubmitWithIndex(const Job& join, double seconds) {
    const Job& first = jobs_.emplace_back(IndexJobFor(join, join.id + "index"));
    const Auditor::Answer index = RightAnswer(first);
    Submit(first, index, seconds);
    const int rebuilds = dice_.Pick({0, 0, 1, 2});
    for (int number = 0; number < rebuilds; ++number) {
      const Job& again = jobs_.emplace_back(IndexJobFor(join, std::format("{}again{}", join.id, number)));
      Submit(again, index, seconds + dice_.LogReal(0.1, 10));
    }
    after_version_.emplace(first.id, [this, &join, rebuilds, answer = RightAnswer(join)] {
      Submit(join, answer, dice_.LogReal(0.01, 3));
      // The version that it pinned may be replaced, and then cleaned up.
      if (rebuilds > 0 && !keeps_replaced_files_) auditor_.Expect(join, answer);
    });
  }

  void AddUser(const Job& job, double start_seconds) {
    const User::Habits habits{.detaches = dice_.Chance(0.4),
                              .resubmits = dice_.Chance(0.2),
                              .cancel_after = dice_.Chance(0.15) ? dice_.LogReal(0.1, 15) : User::kNever};
    const auto make_user = [this, &job, habits](Runtime& runtime) {
      auto user = std::make_unique<User>(runtime, auditor_, job, cast_.coordinators, habits);
      users_.push_back(user.get());
      return user;
    };
    AddMachine({cast_.clients.emplace_back(std::format("u{}", cast_.clients.size())), make_user},
               start_seconds);
  }

  void AddJanitor() {
    Janitor::Chores chores{kStateUrl, {}, dice_.Pick({0, 0, 86'400'000}), dice_.LogReal(0.3, 3)};
    for (const Job& job : jobs_) chores.outputs.push_back(job.spec.out());
    keeps_replaced_files_ = chores.retention_ms > 0;
    if (!keeps_replaced_files_) auditor_.AllowReplacedFilesToGo();
    AddMachine({"janitor", [chores](Runtime& runtime) { return std::make_unique<Janitor>(runtime, chores); }},
               0);
  }

  void Overwrite(Job& job) {
    Table& table = dice_.Chance(0.7) ? job.base : job.queries;
    world_.timeline.Trace("{} is overwritten", table.url);
    table.WriteFile(world_.store, Revise(dice_, table));
    auditor_.Expect(job, RightAnswer(job));
  }

  World world_;
  Dice& dice_ = world_.dice;
  double storm_seconds_;
  Auditor auditor_;
  Cast cast_;
  std::deque<Job> jobs_;
  std::multimap<std::string, std::function<void()>> after_version_;  // By the job that must publish first.
  std::vector<User*> users_;
  bool keeps_replaced_files_ = true;
  std::optional<Nemesis> nemesis_;
};

thread_local std::string last_words;

void SayLastWords(int signal) {
  std::ignore = write(STDERR_FILENO, last_words.data(), last_words.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

}  // namespace

Verdict RunSeed(uint64_t seed, std::ostream* trace) {
  last_words = std::format("seed {} crashed\n", seed);
  try {
    return seed % kSoloPeriod == kSoloPeriod - 1 ? RunSolo(seed, trace) : Scenario(seed, trace).Run();
  } catch (const std::exception& exception) {
    return {.failure = exception.what()};
  }
}

Tally RunSeeds(uint64_t first, uint64_t count, size_t enough_failures) {
  for (const int signal : {SIGSEGV, SIGABRT, SIGFPE}) std::signal(signal, SayLastWords);
  Tally tally;
  std::mutex mutex;
  Pool(std::thread::hardware_concurrency()).ParallelFor(count, [&](size_t index) {
    if (const std::lock_guard lock(mutex); tally.failures.size() >= enough_failures) return;
    const Verdict verdict = RunSeed(first + index);
    const std::lock_guard lock(mutex);
    if (!verdict.failure.empty()) {
      tally.failures[first + index] = verdict.failure;
      return;
    }
    for (const std::string& ending : verdict.endings) ++tally.endings[ending];
    if (verdict.waiting_seconds <= tally.longest_waiting_seconds) return;
    tally.longest_waiting_seconds = verdict.waiting_seconds;
    tally.slowest_seed = first + index;
  });
  return tally;
}

}  // namespace nearjoin::sim
