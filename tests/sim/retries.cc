#include "sim/retries.h"

#include <absl/strings/str_join.h>

#include <deque>
#include <ranges>

#include "sim/command.h"
#include "sim/command_auditor.h"
#include "sim/nemesis.h"
#include "sim/output_history.h"
#include "sim/process.h"
#include "sim/reference.h"
#include "sim/small_world.h"
#include "sim/upheavals.h"

namespace nearjoin::sim {
namespace {

// Longer than the minute after which a job with an unknown ending is tried again.
constexpr double kLastPatienceSeconds = 100;
constexpr double kRefusalSeconds = 100;
constexpr double kRecordSeconds = 8 * 24 * 3600;  // Longer than `clean` keeps them.
constexpr int kManyJobs = 101;                    // More than a file's footer has room for.
constexpr uint64_t kSeedsPerManyJobs = 199;

enum class Trouble : uint8_t {
  kNone,
  kMove,
  kDeletion,
  kBareMount,
  kBareCluster,
  kNoWorkers,
  kRefusedCommit,
  kDamagedPart,
  kRacingClean,
  kNoIds,
  kNamesakes
};
constexpr std::array kTroubleNames{"no trouble",   "move",       "deletion",       "bare mount",
                                   "bare cluster", "no workers", "refused commit", "damaged part",
                                   "racing clean", "few ids",    "one id"};

class Retries {
 public:
  Retries(uint64_t seed, std::ostream* trace)
      : world_(~seed, trace),
        dice_(seed),
        trouble_(static_cast<Trouble>(seed % kTroubleNames.size())),
        has_many_jobs_(seed % kSeedsPerManyJobs == 0) {
    if (has_many_jobs_) mix_.emplace_back("many jobs");
    world_.weather = DrawFairWeather(dice_);
    clusters_.push_back(AddCluster(world_, "a", kStateUrl));
    if (Draw("two clusters", shares_ids() ? 1 : 0.3)) AddSecondCluster();
    if (Draw("links", 0.4)) AddLinks();
    do {
      world_.store.DeleteFolder(kInputsUrl);
      model_ = DrawSmallJoin(world_, out_, /*partition_share=*/0);
      model_.spec.mutable_queries()->clear_row_ids();
      model_.spec.set_keep_unmatched(true);
    } while (RightAnswer(model_).value_or(std::vector<Match>()).empty());
  }

  // The nodes go first, since they point to the rest.
  ~Retries() { world_.CrashAll(); }

  Verdict Run() {
    // Without a result, nobody can tell a share from its mount point.
    const bool has_result =
        trouble_ == Trouble::kBareCluster || dice_.Chance(spellings_.size() > 1 ? 0.8 : 0.3);
    Shell* first = has_result ? &AddShell(DrawJob(nullptr)) : nullptr;
    const size_t fixed_shells = shells_.size();
    DrawJobs();
    SetStage();
    world_.Await(kJoinedSeconds, [] { return false; });
    if (first != nullptr) RunToItsEnd(*first, out_);

    double start = 0;
    for (Shell& shell : shells_ | std::views::drop(fixed_shells)) {
      start += shell.is_twin || shares_ids() ? dice_.LogReal(0.001, 0.5) : dice_.LogReal(0.05, 5);
      Later(start, [this, &shell] { RunAndRetry(shell, shell.dice.Int(1, 3)); });
    }
    BeginTrouble(start);
    if (!world_.Await(2 * kRecoverySeconds, [&] { return under_way_ == 0 && upheavals_->are_over(); }))
      world_.Fail("a command never exits");

    std::vector<Shell*> named;
    for (Shell& shell : shells_) {
      if (!shell.line.job_id.empty()) named.push_back(&shell);
    }
    for (int left = has_many_jobs_ ? kManyJobs : 0; left > 0; --left)
      RunToItsEnd(AddShell(DrawJob(nullptr)), out_);
    for (Shell* shell : named) RunToItsEnd(*shell, shell->dice.Pick(spellings_));
    if (Draw("old records", 0.15)) {
      ExpireRecords();
      std::erase_if(named, [&](const Shell* shell) { return !auditor_.IsPublished(shell->name); });
      for (Shell* shell : named) RunToItsEnd(*shell, shell->dice.Pick(spellings_));
    }
    world_.Await(kQuietSeconds, [] { return false; });

    Verdict verdict{.failure = world_.failure(), .digest = world_.timeline.digest()};
    verdict.endings.assign(auditor_.reached().begin(), auditor_.reached().end());
    verdict.endings.insert(verdict.endings.end(), mix_.begin(), mix_.end());
    if (!verdict.failure.empty()) verdict.failure += std::format(" [{}]", absl::StrJoin(mix_, ", "));
    return verdict;
  }

 private:
  struct Work {
    std::string name;
    Command::Line line;
    std::vector<Match> rows;
  };

  // Where the commands of one job run, one after another.
  struct Shell : Work {
    std::vector<Address> nodes;  // The client comes first.
    Dice dice{0};
    JobSpec resolved;  // For its own coordinator.
    bool is_twin = false;
    uint64_t commands = 0;
    std::function<void(const Response&)> on_exit;  // While one runs.
  };

  bool shares_ids() const { return trouble_ == Trouble::kNamesakes; }

  bool Draw(const char* feature, double chance) {
    const bool is_drawn = dice_.Chance(chance);
    if (is_drawn) mix_.emplace_back(feature);
    return is_drawn;
  }

  // Its records may have the same path as the first one's, on other disks.
  void AddSecondCluster() {
    const std::string state_url = dice_.Pick({kStateUrl, "/records"});
    const Cast& cluster = clusters_.emplace_back(AddCluster(world_, "b", state_url));
    WatchedStore& state = world_.folders.emplace_back();
    for (const Address& node : cluster.Nodes()) world_.at(node).mounts[state_url] = &state;
  }

  void AddLinks() {
    const std::string name = out_.substr(out_.rfind('/'));
    world_.links = {{std::string(kLinksUrl) + "/share", kOutputsUrl}, {kLinksUrl + name, out_}};
    spellings_.push_back(std::string(kLinksUrl) + "/share" + name);
    if (out_.ends_with(".parquet")) spellings_.insert(spellings_.end(), 2, kLinksUrl + name);
  }

  Work DrawJob(const Cast* cluster) {
    const std::string name = std::format("job{}", shells_.size());
    Work work{.name = name, .line = {.job_id = name, .is_local = cluster == nullptr}};
    if (cluster != nullptr) work.line.coordinators = cluster->coordinators;
    // The queries' ids tell its rows from all others.
    for (Row& row : model_.queries.files | std::views::join)
      row.id = model_.queries.string_ids ? Id(std::get<std::string>(row.id) + "x")
                                         : Id(std::get<int64_t>(row.id) + 100);
    const Job job = NextVariant(world_, model_, name);
    work.line.spec = job.spec;
    work.rows = RightAnswer(job).value();
    return work;
  }

  void DrawJobs() {
    const bool needs_cluster = trouble_ == Trouble::kBareCluster || trouble_ == Trouble::kNoWorkers;
    const bool lacks_ids = trouble_ == Trouble::kNoIds;
    const double local_share = needs_cluster || shares_ids() ? dice_.Pick({0.0, 0.3})
                               : trouble_ == Trouble::kRacingClean || lacks_ids
                                   ? 1.0
                                   : dice_.Pick({0.0, 0.5, 1.0, 1.0});
    const double twin_share = Draw("twins", 0.4) ? 0.7 : 0;
    const double nameless_share = local_share > 0 && Draw("no ids", lacks_ids ? 1 : 0.3) ? 0.7 : 0;
    const double namesake_share = shares_ids() ? 1 : Draw("namesakes", 0.3) ? 0.6 : 0;
    std::vector<Work> drawn;
    for (int left = lacks_ids ? 6 : dice_.Int(2, 4); left > 0; --left) {
      Work work = DrawJob(dice_.Chance(local_share) ? nullptr : &clusters_[dice_.Next() % clusters_.size()]);
      const Work earlier = drawn.empty() ? work : dice_.Pick(drawn);
      if (work.line.is_local && dice_.Chance(nameless_share)) {
        work.line.job_id.clear();
        if (earlier.line.job_id.empty())
          std::tie(work.line, work.rows) = std::tie(earlier.line, earlier.rows);
      } else if (!earlier.line.job_id.empty() && dice_.Chance(namesake_share)) {
        work.line.job_id = earlier.line.job_id;
      }
      drawn.push_back(work);
      AddShell(work);
      if (!dice_.Chance(twin_share)) continue;
      if (work.line.job_id.empty()) work.name += "twin";
      AddShell(work).is_twin = true;
    }
  }

  Shell& AddShell(const Work& work) {
    Shell& shell = shells_.emplace_back(work);
    const std::string host = std::format("{}-{}", work.name, shells_.size());
    shell.nodes = {host + "u"};
    shell.dice = Dice(dice_.Next());
    if (shell.line.is_local) {
      std::ranges::copy(AddLocalNodes(world_, host, shell.resolved, std::nullopt),
                        std::back_inserter(shell.nodes));
      shell.line.coordinators = {shell.nodes[1]};
    }
    const auto make_command = [this, &shell](Runtime& runtime) {
      const auto on_exit = [this, &shell, command = shell.commands](const Response& last) {
        world_.timeline.After(0,
                              [=, this, &shell] { shell.commands == command ? Stop(shell, last) : void(); });
      };
      const auto start_nodes = [this, &shell](const JobSpec& resolved) {
        shell.resolved = resolved;
        for (const Address& node : shell.nodes) world_.Start(node);
      };
      const auto hear = std::bind_front(&CommandAuditor::Hear, &auditor_, shell.nodes.front());
      return std::make_unique<Command>(runtime, shell.line, Command::Hooks{on_exit, hear, start_nodes});
    };
    world_.Add({shell.nodes.front(), make_command}, std::nullopt);
    for (const Address& node : shell.nodes) world_.at(node).host = host;
    auditor_.Expect({.name = shell.name,
                     .id = shell.line.job_id,
                     .is_local = shell.line.is_local,
                     .rows = shell.rows,
                     .writers = {shell.line.coordinators.begin(), shell.line.coordinators.end()}});
    return shell;
  }

  void SetStage() {
    Upheavals::Stage stage{.out = out_,
                           .cluster = clusters_.front().Nodes(),
                           .has_janitor = Draw("clean", trouble_ == Trouble::kRacingClean ? 1 : 0.3),
                           .on_blow = [] {}};
    for (const Shell& shell : shells_) {
      if (shell.line.is_local) stage.commands.push_back(shell.nodes);
    }
    has_janitor_ = stage.has_janitor;
    upheavals_.emplace(world_, upheaval_dice_, auditor_, std::move(stage));
  }

  void BeginTrouble(double seconds) {
    using enum Trouble;
    if (has_janitor_) auditor_.causes.clean_gives_up = AddJanitor(world_, spellings_);
    const bool needs_calm = trouble_ == kNoWorkers || trouble_ == kRefusedCommit || trouble_ == kDamagedPart;
    auditor_.causes.storm = Draw("storm", needs_calm ? 0 : 0.3);
    if (auditor_.causes.storm) {
      nemesis_.emplace(world_, auditor_, clusters_.front());
      Later(seconds + dice_.Real(1, 20), [this] { nemesis_->HealCore(); });
    }
    Later(dice_.Chance(0.5) ? 0 : dice_.Real(0, seconds), [this] {
      switch (trouble_) {
        case kNone:
        case kNoIds:
        case kNamesakes:
          return;
        case kMove:
          return upheavals_->Begin(Upheaval::kMove);
        case kDeletion:
          return upheavals_->Begin(Upheaval::kDeletion);
        case kBareMount:
          return upheavals_->Begin(Upheaval::kBareMount);
        case kBareCluster:
          return upheavals_->Begin(Upheaval::kBareCluster);
        case kNoWorkers:
          return Interrupt(clusters_.front().workers, dice_.Real(3, 20));
        case kRefusedCommit:
          return After("/outcome", [this] { RefuseCommits(); });
        case kDamagedPart:
          return After(dice_.Pick({"/outcome", "verdict"}), [this] { DamagePart(); });
        case kRacingClean:
          return StallClean();
      }
    });
  }

  void Later(double seconds, const std::function<void()>& step) {
    ++under_way_;
    world_.timeline.After(seconds, [this, step] { step(), --under_way_; });
  }

  void After(const char* write, const std::function<void()>& step) {
    ++under_way_;
    upheavals_->After(write, 20, [this, step] { step(), --under_way_; });
  }

  void Interrupt(const std::vector<Address>& nodes, double seconds) {
    for (const Address& node : nodes) world_.Crash(node);
    Later(seconds, [this, nodes] {
      for (const Address& node : nodes) world_.Start(node);
    });
  }

  void Pause(const std::vector<Address>& nodes, double seconds) {
    for (const Address& node : nodes) {
      Process* process = world_.at(node).process;
      if (process == nullptr) continue;
      world_.timeline.Trace("{} is paused for {:.3f} s", node, seconds);
      process->Pause();
      Later(seconds, [process] { process->Resume(); });
    }
  }

  // No coordinator could do better than the leader, which must keep the lead.
  void RefuseCommits() {
    auditor_.causes.refused_writes = true;
    world_.read_only = out_.ends_with(".parquet") ? out_ : out_ + "/_delta_log";
    world_.timeline.Trace("{} takes no writes", world_.read_only);
    const auto epochs = [this] {
      return world_.mounts.at(kStateUrl)->List(kStateUrl + std::string("/epochs")).size();
    };
    Later(kRefusalSeconds, [this, epochs, before = epochs()] {
      world_.read_only.clear();
      if (epochs() > before + 1) world_.Fail("the lead passes to and fro while nobody can commit");
    });
  }

  // While nothing runs, so that whoever publishes it has had the chance to look.
  void DamagePart() {
    for (const Cast& cluster : clusters_) Interrupt(cluster.Nodes(), dice_.LogReal(0.1, 3));
    for (Shell& shell : shells_) Stop(shell, {});
    WatchedStore& folder = *world_.mounts.at(kOutputsUrl);
    std::vector<ObjectInfo> parts = folder.List(kOutputsUrl);
    std::erase_if(parts, [live = LiveFiles(folder, out_)](const ObjectInfo& file) {
      return !file.url.ends_with(".pq") || live.contains(file.url);
    });
    if (parts.empty()) return;
    const std::string url = std::ranges::max(parts, {}, &ObjectInfo::modified_ms).url;
    const std::string bytes = dice_.Damage(folder.Get(url).value());
    world_.timeline.Trace("{} is damaged", url);
    folder.MemoryStore::Put(url, bytes);
    auditor_.NoteDamagedPart(bytes);
  }

  // It stalls before a deletion, while a command stalls before it stores its plan.
  void StallClean() {
    world_.around_write = [this, others = world_.around_write](const Address& writer,
                                                               const std::string& url) {
      others(writer, url);
      const bool is_racing = writer == kJanitor || url.ends_with("/plan.json");
      if (!is_racing || stalls_left_ == 0 || !world_.dice.Chance(writer == kJanitor ? 0.2 : 0.5)) return;
      --stalls_left_;
      world_.at(writer).process->Sleep(world_.dice.LogReal(0.1, 3));
    };
  }

  // Then only the output remembers a job, if that has committed. Ages count up to the latest job.
  void ExpireRecords() {
    world_.Await(kQuietSeconds, [] { return false; });
    world_.epoch_seconds += kRecordSeconds;
    RunToItsEnd(AddShell(DrawJob(nullptr)), out_);
    RunToItsEnd(AddShell(DrawJob(&clusters_.front())), out_);
    if (!has_janitor_) auditor_.causes.clean_gives_up = AddJanitor(world_, spellings_);
    world_.Await(kQuietSeconds, [] { return false; });
    Interrupt(clusters_.front().coordinators, 0);
  }

  void Start(Shell& shell, const std::string& out, double patience_seconds, double unknown_seconds,
             std::function<void(const Response&)> on_exit) {
    world_.timeline.Trace("command: {} runs '{}' for {}", shell.nodes.front(), shell.line.job_id, out);
    shell.line.spec.set_out(out);
    shell.line.patience_seconds = patience_seconds;
    shell.line.unknown_seconds = unknown_seconds;
    shell.on_exit = std::move(on_exit);
    ++under_way_;
    auditor_.NoteCommand(shell.nodes.front(), shell.name,
                         world_.links.contains(out) && !world_.mounts.at(kOutputsUrl)->Stat(out_));
    world_.Start(shell.nodes.front());
  }

  void Stop(Shell& shell, const Response& last) {
    if (!shell.on_exit) return;
    for (const Address& node : shell.nodes) world_.Crash(node);
    ++shell.commands;
    std::exchange(shell.on_exit, nullptr)(last);
    --under_way_;
  }

  void RunAndRetry(Shell& shell, int tries) {
    const double patience = shell.dice.Pick({2, 5, 30});
    Start(shell, shell.dice.Pick(spellings_), patience,
          shell.line.is_local && shell.dice.Chance(0.7) ? 0 : patience,
          [this, &shell, tries](const Response& last) {
            if (tries == 1 || shell.line.job_id.empty() || (IsFinal(last) && shell.dice.Chance(0.7))) return;
            Later(shell.dice.LogReal(0.1, 10), [this, &shell, tries] { RunAndRetry(shell, tries - 1); });
          });
    if (shell.dice.Chance(0.4)) return;
    const auto strike = [this, &shell, command = shell.commands] {
      if (shell.commands != command) return;
      shell.dice.Chance(0.5) ? Stop(shell, {}) : Pause(shell.nodes, shell.dice.LogReal(0.3, 10));
    };
    shell.dice.Chance(0.5) ? upheavals_->Soon(2, strike) : upheavals_->After(".pq", 2, strike);
  }

  void RunToItsEnd(Shell& shell, const std::string& out) {
    if (!world_.failure().empty()) return;
    Start(shell, out, kLastPatienceSeconds, auditor_.MayStayUnknown(shell.name) ? 0 : kLastPatienceSeconds,
          std::bind_front(&CommandAuditor::RequireEnding, &auditor_, shell.nodes.front()));
    if (!world_.Await(kRecoverySeconds, [&] { return !shell.on_exit; }))
      world_.Fail(std::format("the last retry of {} never exits", shell.name));
  }

  World world_;
  // The nodes roll the world's dice. With its own, a seed keeps its story when the program changes.
  Dice dice_;
  Dice upheaval_dice_{dice_.Next()};
  const Trouble trouble_;
  const bool has_many_jobs_;
  const std::string out_ = has_many_jobs_ || dice_.Chance(0.6) ? "/out/file.parquet" : "/out/table";
  std::vector<std::string> spellings_{out_};
  std::vector<std::string> mix_{out_, kTroubleNames[static_cast<size_t>(trouble_)]};
  bool has_janitor_ = false;
  int under_way_ = 0;  // Commands, and steps that are yet to come.
  int stalls_left_ = 20;
  CommandAuditor auditor_{world_, out_};
  std::deque<Cast> clusters_;
  Job model_;
  std::deque<Shell> shells_;
  std::optional<Upheavals> upheavals_;
  std::optional<Nemesis> nemesis_;
};

}  // namespace

Verdict RunRetries(uint64_t seed, std::ostream* trace) { return Retries(seed, trace).Run(); }

}  // namespace nearjoin::sim
