#include "sim/scenario.h"

#include <absl/strings/str_join.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <mutex>
#include <ranges>
#include <thread>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "cluster/nodes.h"
#include "planner/step_list.h"
#include "sim/bad_nodes.h"
#include "sim/calm_auditor.h"
#include "sim/edited_plan.h"
#include "sim/effort.h"
#include "sim/forced_work.h"
#include "sim/janitor.h"
#include "sim/mishaps.h"
#include "sim/nemesis.h"
#include "sim/process.h"
#include "sim/reference.h"
#include "sim/revisions.h"
#include "sim/room_auditor.h"
#include "sim/small_tile_batches.h"
#include "sim/solo.h"
#include "sim/user.h"

namespace nearjoin::sim {
namespace {

constexpr double kRecoverySeconds = 300;  // For a healthy core to finish.
constexpr double kWaitingSeconds = 200;   // Of those, beyond what the workers compute.
constexpr uint64_t kSoloPeriod = 10;      // One seed in so many has no cluster.
constexpr double kJoinedSeconds = 1.5;    // By then all workers of a calm run have joined.
// A standby finds the leader within 3 s, which may then wait 10 s for one that has died.
constexpr double kStandbyReadySeconds = 13;
constexpr double kAnswerSeconds = 30;
constexpr double kQuietSeconds = 15;  // Longer than anything is delayed.
// As multiples of the plan's. See journal/simulated-text-job.md.
constexpr Amounts<double> kMostEffort{.stops = 6, .copies = 6, .reads = 6};
constexpr const char* kMainOutput = "/out/main";

bool MakesTasksFail(Hazard hazard) {
  using enum Hazard;
  return IsBadWorker(hazard) && hazard != kTooSmall && hazard != kOtherBuild && hazard != kDamagingWorker &&
         hazard != kScratchSlow && hazard != kStoreHangs && hazard != kSlowCpu;
}

class Scenario {
 public:
  Scenario(uint64_t seed, std::ostream* trace, std::optional<Hazard> only, bool is_pinned = false)
      : world_(seed, trace), hazards_(DrawHazards(dice_, only, is_pinned)), auditor_(world_) {
    if (is_pinned) dice_.Pin();
    for (const Hazard hazard : hazards_) world_.timeline.Trace("hazard: {}", HazardNames().at(hazard));
    world_.weather = {.message_seconds = dice_.LogReal(1e-4, 0.02),
                      .store_seconds = dice_.LogReal(1e-3, 0.04),
                      .compute_seconds = dice_.LogReal(0.003, 0.2)};
    auditor_.on_version = [this](const std::string& job_id) {
      while (const auto next = after_version_.extract(job_id)) world_.timeline.After(0, next.mapped());
    };
    AddCluster();
    SpoilNodes(world_, cast_, hazards_);
    ExcuseWhatNoNodeCanKnow();
    const bool tests_retention =
        hazards_.contains(Hazard::kSlowWriterClock) || hazards_.contains(Hazard::kFastCleanerClock);
    for (int left = tests_retention ? 3 : dice_.Pick({1, 1, 2, 2, 3}); left > 0;) {
      const int joins = dice_.Chance(0.45) ? left : 1;
      AddJoinsOnOneBase(joins);
      left -= joins;
    }
    if (hazards_.contains(Hazard::kSubmitDuringTakeover)) AddJoinsDuringTakeover();
    if (hazards_.contains(Hazard::kOwnerLost)) world_.weather.compute_seconds = dice_.Real(0.2, 0.6);
    if (tests_retention || dice_.Chance(0.3)) AddJanitor(tests_retention || dice_.Chance(1.0 / 3));
    const Mishaps::Timing timing{storm_seconds_, first_submit_seconds_, is_calm_};
    mishaps_.emplace(world_, auditor_, cast_, hazards_, timing);
    revisions_.emplace(world_, cast_, hazards_, timing);
    KeepTilesFeasible(world_.weather, jobs_, cast_.workers.size());
    if (!is_pinned) KeepTransfersFeasible(world_.weather, jobs_, cast_.workers.size());
    if (is_calm_) {
      calm_auditor_.emplace(world_, auditor_, cast_, *hazards_.begin());
    } else {
      nemesis_.emplace(world_, auditor_, cast_);
    }
  }

  // The nodes go first, since they point to the rest.
  ~Scenario() { world_.CrashAll(); }

  uint64_t DigestOfDraws() const {
    std::string draws = std::format("{} {} {}", cast_.coordinators.size(), cast_.workers.size(), is_calm_);
    for (const Hazard hazard : hazards_) draws += HazardNames().at(hazard);
    for (const Job& job : jobs_) draws += job.spec.SerializeAsString();
    return Hash(draws);
  }

  Verdict Run() {
    Verdict verdict;
    world_.Await(storm_seconds_, [] { return false; });
    if (nemesis_) nemesis_->HealCore();
    const double waited_before = world_.WaitedSeconds();
    world_.Await(kRecoverySeconds, [&] {
      verdict.waiting_seconds = world_.WaitedSeconds() - waited_before;
      return verdict.waiting_seconds > kWaitingSeconds || (auditor_.Unfinished().empty() && !AwaitsRetry());
    });
    if (!auditor_.Unfinished().empty()) {
      world_.Fail("a healthy core does not finish " + absl::StrJoin(auditor_.Unfinished(), ", "));
    }

    world_.Await(kQuietSeconds, [&] { return std::ranges::all_of(clients_, &Client::user); });
    for (const Client& client : clients_) {
      if (client.user != nullptr) client.user->AskAgain();
    }
    const auto is_satisfied = [](const Client& client) {
      return client.user == nullptr || client.user->satisfied();
    };
    if (!world_.Await(kAnswerSeconds, [&] { return std::ranges::all_of(clients_, is_satisfied); })) {
      world_.Fail("a client never hears how its job ended");
    }
    world_.Await(kQuietSeconds, [] { return false; });
    world_.Await(kWaitingSeconds,
                 [&] { return world_.store.List(std::string(kStateUrl) + "/queue").empty(); });
    auditor_.CheckNothingIsLeft();
    for (const auto& [run, effort] : meter_.efforts()) {
      world_.timeline.Trace("{}: {}", run, effort.ToString());
      if (const std::string excess = effort.ExcessOver(kMostEffort); !excess.empty())
        world_.Fail(std::format("in {}, {}", run, excess));
    }
    verdict.failure = world_.failure();
    for (const Hazard hazard : hazards_) {
      if (!verdict.failure.empty()) verdict.failure += std::format(" [{}]", HazardNames().at(hazard));
    }
    if (is_calm_ && !verdict.failure.empty()) verdict.failure += " [calm]";
    verdict.digest = world_.timeline.digest();
    verdict.endings = auditor_.Endings();
    verdict.endings.insert(verdict.endings.end(), revisions_->kept().begin(), revisions_->kept().end());
    return verdict;
  }

 private:
  struct Client {
    std::string job_id;
    User* user = nullptr;  // Once it has started.
  };

  // A job that was refused may yet be accepted from another client, and others may then follow it.
  bool AwaitsRetry() const {
    return std::ranges::any_of(clients_, [&](const Client& client) {
      return !auditor_.Accepted(client.job_id) && (client.user == nullptr || !client.user->satisfied());
    });
  }

  void AddMachine(Machine machine, double start_seconds) {
    machine.clock_rate = dice_.Real(0.95, 1.05);
    machine.clock_skew = dice_.Chance(0.5) ? dice_.Real(-3600, 3600) : 0;
    world_.Add(std::move(machine), start_seconds);
  }

  void AddCluster() {
    const int fewest_coordinators = std::ranges::any_of(hazards_, IsBadStandby) ? 2 : 1;
    for (int left = std::max(fewest_coordinators, dice_.Pick({1, 2, 2, 3})); left > 0; --left) {
      AddMachine({.address = cast_.coordinators.emplace_back(std::format("c{}", left)),
                  .make_node = [](Runtime& runtime) { return MakeCoordinator(runtime, {kStateUrl}); }},
                 dice_.Pick({0.0, dice_.Real(0, 1)}));
    }
    const int fewest_workers = 4 * static_cast<int>(std::ranges::count_if(hazards_, [](Hazard hazard) {
                                 return IsBadWorker(hazard) || hazard == Hazard::kUnevenWorkers ||
                                        hazard == Hazard::kTightPlan || hazard == Hazard::kChurn ||
                                        hazard == Hazard::kFleetHalves;
                               }));
    const auto make_worker = [this](Runtime& runtime) {
      const Machine& machine = world_.at(runtime.address());
      return MakeWorker(runtime, {cast_.coordinators, machine.threads, machine.memory_bytes});
    };
    for (int left = std::max(fewest_workers, dice_.Pick({1, 2, 3, 4, 4, 5, 6, 8, 12})); left > 0; --left) {
      const bool joins_late = !is_calm_ && dice_.Chance(0.15);
      AddMachine({.address = cast_.workers.emplace_back(std::format("w{}", left)),
                  .make_node = make_worker,
                  .threads = dice_.Pick({1U, 1U, 4U}),
                  .speed = dice_.LogReal(kSlowestSpeed, 2)},
                 dice_.Real(0, joins_late ? storm_seconds_ : 0.3));
    }
  }

  // In these cases a bad node looks just like a job that is at fault, so the job may be refused or fail.
  void ExcuseWhatNoNodeCanKnow() {
    // To a coordinator without the inputs, the job names tables that do not exist, unless a standby is there.
    auditor_.AllowRefusals(
        [this](const Address& from, const std::string& /*job_id*/, const Failure& failure) {
          const bool has_standby =
              is_calm_ && std::ranges::any_of(cast_.Sound(cast_.coordinators), [this](const Address& node) {
                return world_.at(node).process != nullptr &&
                       world_.timeline.now() - world_.at(node).started_at > kStandbyReadySeconds;
              });
          return !has_standby && world_.at(from).defects.unmounted == kInputsUrl &&
                 failure.message().find(kInputsUrl) != std::string::npos;
        });
    if (is_calm_) return;
    // One without the output begins the job on its own disk, if a storm keeps every worker from telling it.
    const auto lacks_output = [this](const Plan& plan, bool is_revision) {
      return !is_revision && plan.revision() == 0 && world_.store.writer != nullptr &&
             world_.store.writer->defects.unmounted == kOutputsUrl;
    };
    const auto names_marker = [](const JobStatus& job) {
      const std::string& message = job.failure().message();
      return message.find(kJobMarkerName) != std::string::npos ||
             message.starts_with("a worker does not see the job's folder");
    };
    auditor_.AllowFailures({lacks_output, names_marker});
    // A storm can hide the sound workers from the leader just as it plans a job.
    auditor_.AllowMisfits(hazards_.contains(Hazard::kTooSmall));
    const auto failing = std::ranges::count_if(cast_.bad | std::views::values, MakesTasksFail);
    // The promise covers a quarter of the workers that the job is planned for.
    // A revision may leave out just the bad workers, so its size alone does not show that the promise is off.
    const auto are_too_many = [=, this](const Plan& plan, bool is_revision) {
      const size_t bad_or_lost = std::ranges::count_if(cast_.workers, [&](const Address& worker) {
        const Process* process = world_.at(worker).process;
        return cast_.bad.contains(worker) || process == nullptr || process->is_paused();
      });
      return plan.has_fleet() && failing > plan.fleet().workers() / 4 &&
             (!is_revision || bad_or_lost > cast_.workers.size() / 4);
    };
    world_.send_watchers.emplace_back([this](const Machine& from, const Message& message) {
      const Heartbeat& says = message.heartbeat();
      if (says.has_failure() && cast_.bad.contains(from.address))
        errors_of_bad_workers_.emplace(JobRunOf(says.plan_id()), says.failure().message());
    });
    const auto is_their_error = [this](const JobStatus& job) {
      return errors_of_bad_workers_.contains({job.run_id(), job.failure().message()});
    };
    auditor_.AllowFailures({are_too_many, is_their_error});
  }

  // The first join draws the tables. Any others find workers that still hold stripes of its base.
  void AddJoinsOnOneBase(int count) {
    const bool is_revised =
        hazards_.contains(Hazard::kFleetHalves) || hazards_.contains(Hazard::kRivalPlanner);
    Job& job = jobs_.emplace_back(is_revised ? DrawJob(dice_, NextJobId(), kMainOutput, /*approx_share=*/0.6)
                                             : DrawJob(dice_, NextJobId(), kMainOutput));
    if (std::ranges::any_of(hazards_, IsBadScratch)) job.spec.mutable_tuning()->set_force_scratch(true);
    const bool is_tight = hazards_.contains(Hazard::kTightPlan) || hazards_.contains(Hazard::kFleetHalves);
    if (is_revised) job.spec.mutable_tuning()->set_passes(dice_.Pick({0, 2, 2, 3, 4}));
    if (is_tight) job.spec.mutable_tuning()->set_stripe_by(Tuning::LISTS);
    if (dice_.Chance(0.2)) job.spec.set_out("/out/other");
    if (dice_.Chance(count > 1 ? 0.25 : 0.05)) {
      job.spec.set_out("/out/days-" + job.id);
      job.spec.mutable_partition()->set_key("day");
      job.spec.mutable_partition()->set_value("a");
    } else if (dice_.Chance(0.2)) {
      job.spec.set_out("/out/file.parquet");
      job.spec.set_single_file(true);
    }
    if (is_calm_ && dice_.Chance(0.1)) Invalidate(dice_, dice_.Chance(0.5) ? job.base : job.queries);
    if (auto aside = dice_.Aside(); aside && count == 1 && job.spec.index().empty() && aside->Chance(0.15))
      MakeDedup(*aside, job);
    job.queries.Write(world_.store);
    job.earlier_base.value_or(job.base).Write(world_.store);
    // Some jobs are under way when the core heals, and some have long ended.
    const double submit_at = dice_.Real(is_calm_ ? kJoinedSeconds : 0, storm_seconds_);
    const bool base_changes = job.spec.index().empty() && dice_.Chance(0.3);
    std::vector joins{&job};
    while (std::ssize(joins) < count) joins.push_back(&AddVariant(*joins.back(), base_changes));
    if (!job.spec.index().empty()) return SubmitWithIndex(joins, submit_at / 2);

    const Auditor::Answer answer = RightAnswer(job);
    if (answer && (is_tight || (dice_.Chance(0.3) && !is_calm_)))
      world_.timeline.After(submit_at, [&] { AcceptWithNoSpareMemory(job); });
    Submit(job, answer, submit_at);
    for (int number = 1; number < count; ++number) {
      const Job& next = *joins[number];
      if (base_changes) {
        SubmitOnChangedBase(next, *joins[number - 1]);
      } else {
        Submit(next, RightAnswer(next), submit_at + dice_.LogReal(0.05, 5));
      }
    }
    if (count == 1 && dice_.Chance(0.1)) {
      world_.timeline.After(submit_at + dice_.LogReal(0.02, 5), [&] { Overwrite(job); });
    }
  }

  // Their requests reach the next leader in either order. In a storm they may be held up on their way, and
  // then nobody can know which was the first.
  void AddJoinsDuringTakeover() {
    Job& earlier = jobs_.emplace_back(DrawJob(dice_, NextJobId(), "/out/taken-over"));
    earlier.spec.clear_index();
    if (dice_.Chance(0.3)) {
      earlier.spec.set_out("/out/taken-over.parquet");
      earlier.spec.set_single_file(true);
    }
    earlier.queries.Write(world_.store);
    earlier.base.Write(world_.store);
    const Job& later = AddVariant(earlier, false);
    const double lost_at = kJoinedSeconds + dice_.Real(0, storm_seconds_ - kJoinedSeconds);
    world_.timeline.After(lost_at, [this] {
      Leadership lease;
      if (!ReadRecord(world_.store, std::string(kStateUrl) + "/leader.json", lease)) return;
      world_.Crash(lease.address());
      world_.timeline.After(dice_.Real(1, 4), [this, node = lease.address()] { world_.Start(node); });
    });
    const size_t first_client = cast_.clients.size();
    double submit_at = lost_at;
    for (const Job* job : {&std::as_const(earlier), &later}) {
      submit_at += dice_.Real(0.3, 1);
      auditor_.Expect(*job, RightAnswer(*job));
      AddUser(*job, submit_at);
    }
    if (!is_calm_) return;
    auditor_.NoteOrder(earlier.id, later.id);
    // Real clocks keep their rate far better than these, and a job's age rests on that.
    for (const Address& node : cast_.coordinators) world_.at(node).clock_rate = 1;
    for (const Address& node : cast_.clients | std::views::drop(first_client)) world_.at(node).clock_rate = 1;
  }

  std::string NextJobId() const { return std::format("job{}", jobs_.size()); }

  Job& AddVariant(const Job& join, bool base_changes) {
    Job& job = jobs_.emplace_back(VariantOf(dice_, join, NextJobId(), join.spec.has_partition()));
    if (job.spec.has_partition()) job.spec.mutable_partition()->set_value(dice_.Pick({"a", "b"}));
    if (base_changes) Revise(dice_, job.base);
    job.queries.Write(world_.store);
    return job;
  }

  // The base changes between the two jobs, so each has just one right answer.
  void SubmitOnChangedBase(const Job& job, const Job& before) {
    after_version_.emplace(before.id, [this, &job, &before, answer = RightAnswer(job)] {
      job.base.WriteChanges(world_.store, before.base);
      if (job.hides_rows) {
        world_.timeline.After(0, [&] {
          auditor_.NoteSubmit(job.id);
          AcceptWithDeletionVectors(world_, job, cast_.workers.size());
        });
      }
      Submit(job, answer, dice_.LogReal(0.01, 3));
    });
  }

  void Submit(const Job& job, const Auditor::Answer& answer, double seconds) {
    first_submit_seconds_ = std::min(first_submit_seconds_, seconds);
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
      layout.set_fewest_workers(workers - workers / 4);
      // Crowded queries are then taken in smaller sets.
      if (layout.usual_matches() > 0 && layout.passes() == 1) plan.mutable_bounds()->set_span_candidates(16);
      for (Step& step : *plan.mutable_steps()) {
        if (step.products_per_worker() > 0)
          step.set_products_per_worker(DivideUp(step.tasks(), layout.fewest_workers()));
      }
    });
  }

  // Its reads come after the training, and are enough to take every slot that the sample needs too.
  void AcceptWithFewStoreSlots(const Job& build) {
    auditor_.NoteSubmit(build.id);
    AcceptEdited(world_, build, cast_.workers.size(), [&](Plan& plan) {
      Layout& layout = *plan.mutable_layout();
      layout.set_base_on_scratch(true);
      layout.set_chunk_rows(dice_.Int(4, 16));
      layout.set_reads_per_worker(1);
      layout.set_reads_per_fleet(dice_.Pick({1, 100}));
      plan.clear_steps();
      ListIndexSteps(plan);
    });
  }

  // The joins wait for the index. Later builds race with them, and keep what files they can.
  void SubmitWithIndex(const std::vector<Job*>& joins, double seconds) {
    const Job& join = *joins.front();
    Job& build = jobs_.emplace_back(IndexJobFor(join, join.id + "index"));
    const Auditor::Answer index = RightAnswer(build);
    if (build.earlier_base) {
      const Job& first = jobs_.emplace_back(FirstBuildFor(build, join.id + "first"));
      Submit(first, RightAnswer(first), seconds);
      build.hides_rows = index && !is_calm_ && join.spec.tuning().stripes() % 3 != 0;
      SubmitOnChangedBase(build, first);
    } else {
      if (index && dice_.Chance(0.5) && !is_calm_)
        world_.timeline.After(seconds, [&] { AcceptWithFewStoreSlots(build); });
      Submit(build, index, seconds);
    }
    const int rebuilds = build.earlier_base ? 0 : dice_.Pick({0, 0, 1, 2});
    for (int number = 0; number < rebuilds; ++number) {
      const Job& again = jobs_.emplace_back(IndexJobFor(join, std::format("{}again{}", join.id, number)));
      Submit(again, index, seconds + dice_.LogReal(0.1, 10));
    }
    for (const Job* job : joins) {
      after_version_.emplace(build.id, [this, job, rebuilds, answer = RightAnswer(*job)] {
        Submit(*job, answer, dice_.LogReal(0.01, 3));
        // The version that it pinned may be replaced, and then cleaned up.
        if (rebuilds > 0 && !keeps_replaced_files_ && !job->spec.index().empty())
          auditor_.Expect(*job, answer);
      });
    }
  }

  void AddUser(const Job& job, double start_seconds) {
    User::Habits habits{.detaches = dice_.Chance(0.4),
                        .resubmits = dice_.Chance(0.2),
                        .cancel_after = dice_.Chance(0.15) ? dice_.LogReal(0.1, 15) : User::kNever};
    if (dice_.Aside()) {
      habits.min_workers = job.spec.k() % 2 * static_cast<uint32_t>(DivideUp(cast_.workers.size(), 2));
      habits.priority = static_cast<int32_t>(Hash(job.spec.SerializeAsString()) % 4 / 3);
    }
    const auto make_user = [this, &job, habits, &client = clients_.emplace_back(job.id)](Runtime& runtime) {
      auto user = std::make_unique<User>(runtime, auditor_, job, cast_.coordinators, habits);
      client.user = user.get();
      return user;
    };
    AddMachine({cast_.clients.emplace_back(std::format("u{}", cast_.clients.size())), make_user},
               start_seconds);
  }

  void AddJanitor(bool retains) {
    Janitor::Chores chores{kStateUrl, {}, retains ? 86'400'000 : 0, dice_.LogReal(0.3, 3)};
    for (const Job& job : jobs_)
      chores.outputs.push_back(job.spec.single_file() ? kMainOutput : job.spec.out());
    keeps_replaced_files_ = chores.retention_ms > 0;
    if (!keeps_replaced_files_) auditor_.AllowReplacedFilesToGo();
    AddMachine({kJanitor, [chores](Runtime& runtime) { return std::make_unique<Janitor>(runtime, chores); }},
               0);
  }

  // The job must fail, unless it skips invalid rows.
  static void Invalidate(Dice& dice, Table& table) {
    std::vector<Row>& rows = table.files[dice.Next() % table.files.size()];
    if (!rows.empty()) rows[dice.Next() % rows.size()].vector.back() = std::nan("");
  }

  void Overwrite(Job& job) {
    Table& table = dice_.Chance(0.7) ? job.base : job.queries;
    world_.timeline.Trace("{} is overwritten", table.url);
    table.WriteFile(world_.store, Revise(dice_, table));
    if (job.spec.has_dedup()) (&table == &job.base ? job.queries : job.base) = table;
    auditor_.Expect(job, RightAnswer(job));
  }

  World world_;
  Dice& dice_ = world_.dice;
  std::set<Hazard> hazards_;
  // Half of the runs with one hazard have no other fault, which lets more be checked.
  bool is_calm_ = hazards_.size() == 1 && dice_.Chance(0.5);
  double storm_seconds_ = dice_.LogReal(2, 40);
  double first_submit_seconds_ = storm_seconds_;
  Auditor auditor_;
  RoomAuditor room_auditor_{world_};
  EffortMeter meter_{world_};
  Cast cast_;
  std::deque<Job> jobs_;
  std::multimap<std::string, std::function<void()>> after_version_;  // By the job that must publish first.
  std::deque<Client> clients_;
  std::set<std::pair<std::string, std::string>> errors_of_bad_workers_;  // Each after its run.
  bool keeps_replaced_files_ = true;
  std::optional<Mishaps> mishaps_;
  std::optional<Revisions> revisions_;
  std::optional<Nemesis> nemesis_;
  std::optional<CalmAuditor> calm_auditor_;
};

thread_local std::string last_words;

void SayLastWords(int signal) {
  std::ignore = write(STDERR_FILENO, last_words.data(), last_words.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

}  // namespace

Verdict RunSeed(uint64_t seed, std::ostream* trace, std::optional<Hazard> only) {
  if (!only && seed % kSoloPeriod == kSoloPeriod - 1) return RunSolo(seed, trace);
  const SmallTileBatches tile_batches(seed);
  Verdict verdict = Scenario(seed, trace, only).Run();
  for (const char* way :
       {"early blocks", "rerouted blocks", "inbox", "inbox on scratch", "joined tiles", "no floors",
        "raised floors", "returned tiles", "taking over", "deposited answers", "lost deposit",
        "lots of chunks", "full inbox", "dropped codes", "discarded segment"}) {
    if (tile_batches.taken().contains(way)) verdict.endings.insert(verdict.endings.end(), way);
  }
  return verdict;
}

Verdict RunPinnedSeed(uint64_t seed, uint64_t draws, bool draws_aside) {
  Scenario scenario(seed, nullptr, {}, /*is_pinned=*/!draws_aside);
  if (const uint64_t drawn = scenario.DigestOfDraws(); drawn != draws)
    return {.failure = std::format("the seed now draws {:#x}: take new draws from Dice::Aside", drawn)};
  return scenario.Run();
}

Tally RunSeeds(uint64_t first, uint64_t count, size_t enough_failures, std::optional<Hazard> only) {
  return RunSeeds(first, count, enough_failures,
                  [only](uint64_t seed) { return RunSeed(seed, nullptr, only); });
}

Tally RunSeeds(uint64_t first, uint64_t count, size_t enough_failures,
               const std::function<Verdict(uint64_t)>& run) {
  for (const int signal : {SIGSEGV, SIGABRT, SIGFPE}) std::signal(signal, SayLastWords);
  Tally tally;
  std::mutex mutex;
  Pool(std::thread::hardware_concurrency()).ParallelFor(count, [&](size_t index) {
    if (const std::lock_guard lock(mutex); tally.failures.size() >= enough_failures) return;
    last_words = std::format("seed {} crashed\n", first + index);
    Verdict verdict;
    try {
      verdict = run(first + index);
    } catch (const std::exception& exception) {
      verdict.failure = exception.what();
    }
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
