#include "sim/endings.h"

#include <absl/strings/str_join.h>

#include <deque>
#include <ranges>

#include "cluster/nodes.h"
#include "plan/folders.h"
#include "sim/janitor.h"
#include "sim/nemesis.h"
#include "sim/process.h"
#include "sim/reference.h"
#include "sim/upheavals.h"
#include "sim/user.h"

namespace nearjoin::sim {
namespace {

constexpr double kJoinedSeconds = 1.5;
constexpr double kRecoverySeconds = 200;  // For each thing that is awaited once all is healthy.
constexpr double kQuietSeconds = 15;      // Longer than anything is delayed.
constexpr uint64_t kSeedsPerTwinWorld = 5;

class Endings {
 public:
  // With twins, the output is a file that meets no upheaval, and each job without a cluster has two commands.
  Endings(uint64_t seed, std::ostream* trace, bool has_twins) : world_(seed, trace), has_twins_(has_twins) {
    world_.weather = {.message_seconds = dice_.LogReal(1e-4, 0.01),
                      .store_seconds = dice_.LogReal(1e-3, 0.02),
                      .compute_seconds = dice_.LogReal(0.003, 0.1)};
    world_.on_delivery = [this](const Machine& to, const Message& message) {
      StopIfAnswered(to, message.response());
    };
    AddCluster();
    DrawFirstJob();
    const double local_share = dice_.Pick({0.0, 0.0, 0.4, 1.0});
    for (int left = dice_.Int(2, 4); left > 0; --left) {
      const Client& client = AddClient(dice_.Chance(has_twins ? 0.8 : local_share), last_submit_at_);
      if (has_twins && client.is_local()) AddTwin(client);
      last_submit_at_ += dice_.LogReal(0.05, 8);
    }
    const bool has_janitor = dice_.Chance(0.5);
    if (has_janitor) AddJanitor();

    Upheavals::Stage stage{.out = out_,
                           .cluster = cast_.coordinators,
                           .has_janitor = has_janitor,
                           .on_blow = [this] { CancelSome(); },
                           .rerun_commands = [this] { RerunCommands(); }};
    stage.cluster.insert(stage.cluster.end(), cast_.workers.begin(), cast_.workers.end());
    for (const Client& client : clients_) {
      if (client.is_local()) stage.commands.push_back(client.nodes);
    }
    upheavals_.emplace(world_, auditor_, std::move(stage));
    if (!has_twins) upheavals_->Begin(static_cast<Upheaval>(seed % kUpheavals));
    if (!has_twins && dice_.Chance(0.4))
      upheavals_->Begin(dice_.Pick({Upheaval::kMove, Upheaval::kDeletion, Upheaval::kBareMount}));
    if (!is_calm_) nemesis_.emplace(world_, auditor_, cast_);
    for (Client& client : clients_) {
      if (!client.is_local() || dice_.Chance(0.5)) continue;
      ++interruptions_;
      upheavals_->Soon(10, [this, &client] { Interrupt(client); });
    }
  }

  // The nodes go first, since they point to the rest.
  ~Endings() { world_.CrashAll(); }

  Verdict Run() {
    Await([&] {
      return upheavals_->are_over() && interruptions_ == 0 && world_.timeline.now() > last_submit_at_;
    });
    if (nemesis_) nemesis_->HealCore();
    if (!Await([&] { return auditor_.Overdue().empty(); }))
      world_.Fail("a healthy core does not end " + absl::StrJoin(auditor_.Overdue(), ", "));

    for (const Client& client : clients_) {
      if (!Await([&] { return auditor_.Accepted(client.job.id) || auditor_.IsAnswered(client.job.id); }))
        world_.Fail(std::format("{} is neither accepted nor refused", client.job.id));
    }
    auditor_.ForgetLastAnswers();
    for (Client& client : clients_) {
      if (!client.is_local() && client.user != nullptr) client.user->AskAgain();
    }
    for (const Client& client : clients_) AwaitAnswer(client);

    // No job that is left holds up another.
    const Client& last = AddClient(/*is_local=*/false, 0, /*is_plain=*/true);
    AwaitAnswer(last);
    if (!auditor_.HasCommitted(last.job.id))
      world_.Fail("a job after the upheavals ends as " + auditor_.LastAnswer(last.job.id));
    world_.Await(kQuietSeconds, [] { return false; });

    Verdict verdict{.failure = world_.failure(), .digest = world_.timeline.digest()};
    verdict.endings.assign(auditor_.reached().begin(), auditor_.reached().end());
    if (is_calm_ && !verdict.failure.empty()) verdict.failure += " [calm]";
    return verdict;
  }

 private:
  struct Client {
    bool is_local() const { return nodes.size() > 1; }

    Job job;
    std::vector<Address> nodes;
    User* user = nullptr;  // While it runs.
    bool has_begun = false;
  };

  bool Await(const std::function<bool()>& done) { return world_.Await(kRecoverySeconds, done); }

  void AwaitAnswer(const Client& client) {
    const std::string& id = client.job.id;
    if (!Await([&] { return auditor_.IsAnswered(id); }))
      world_.Fail(std::format("the client of {} hears only {}", id, auditor_.LastAnswer(id)));
  }

  void AddCluster() {
    for (int left = dice_.Int(1, 2); left > 0; --left) {
      world_.Add({.address = cast_.coordinators.emplace_back(std::format("c{}", left)),
                  .make_node = [](Runtime& runtime) { return MakeCoordinator(runtime, {kStateUrl}); }},
                 0);
    }
    for (int left = dice_.Int(1, 2); left > 0; --left)
      AddWorker(cast_.workers.emplace_back(std::format("w{}", left)), cast_.coordinators, 0);
  }

  void AddWorker(const Address& address, const std::vector<Address>& coordinators, double seconds) {
    world_.Add(
        {address, [=](Runtime& runtime) { return MakeWorker(runtime, {coordinators, 1, kWorkerBytes}); }},
        seconds);
  }

  // The others are this one on other queries, so that all fit one table.
  void DrawFirstJob() {
    do {
      first_ = DrawJob(dice_, "first", out_, /*approx_share=*/0);
    } while (!RightAnswer(first_) || !first_.spec.index().empty() || !first_.spec.exclude().empty());
    first_.spec.clear_tuning();
    first_.spec.mutable_tuning()->set_block_rows(dice_.Int(10, 40));
    first_.spec.mutable_tuning()->set_opens_on_workers(dice_.Chance(0.2));
    first_.spec.set_allow_empty(true);
    first_.spec.set_single_file(out_.ends_with(".parquet"));
    if (!first_.spec.single_file() && dice_.Chance(0.3)) first_.spec.mutable_partition()->set_key("day");
    first_.base.Write(world_.store);
  }

  Client& AddClient(bool is_local, double seconds, bool is_plain = false) {
    const std::string id = std::format("job{}", clients_.size());
    Revise(dice_, first_.queries);
    Client& client = clients_.emplace_back(first_, std::vector{id + "u"});
    Job& job = client.job;
    job.id = id;
    job.queries.url = std::format("{}/{}/queries", kInputsUrl, id);
    job.spec.mutable_queries()->set_url(job.queries.url);
    if (job.spec.has_partition()) job.spec.mutable_partition()->set_value(dice_.Pick({"a", "b"}));
    job.queries.Write(world_.store);
    auditor_.Expect(job, RightAnswer(job).value(), is_local);

    AddNodes(client, id, is_local, seconds, is_plain);
    return client;
  }

  // A second command with the same id, which stalls soon after it begins.
  void AddTwin(const Client& first) {
    const std::string host = first.job.id + "twin";
    AddNodes(clients_.emplace_back(first.job, std::vector{host + "u"}), host, true, last_submit_at_, true);
    const double pause_at = last_submit_at_ + dice_.LogReal(0.01, 0.5);
    ++interruptions_;
    world_.timeline.After(pause_at, [this, node = host + "c"] {
      Process* paused = world_.at(node).process;
      if (paused != nullptr) paused->Pause();
      world_.timeline.After(dice_.LogReal(1, 20), [this, paused] {
        if (paused != nullptr) paused->Resume();
        --interruptions_;
      });
    });
  }

  void AddNodes(Client& client, const std::string& id, bool is_local, double seconds, bool is_plain) {
    const std::vector<Address> coordinators = is_local ? std::vector{id + "c"} : cast_.coordinators;
    if (is_local) {
      client.nodes.insert(client.nodes.end(), {id + "c", id + "w"});
      const CoordinatorOptions options{
          .state_url = LocalStateUrl(client.job.spec), .alone = true, .expected_workers = 1};
      world_.Add({id + "c", [=](Runtime& runtime) { return MakeCoordinator(runtime, options); }}, seconds);
      AddWorker(id + "w", coordinators, seconds);
    }
    User::Habits habits{.detaches = !is_local && !is_plain && dice_.Chance(0.4),
                        .resubmits = !is_local && dice_.Chance(0.3)};
    if (!is_plain && dice_.Chance(0.25)) habits.cancel_after = dice_.LogReal(0.01, 3);
    const auto make_user = [=, this, &client](Runtime& runtime) {
      auto user = std::make_unique<User>(runtime, auditor_, client.job, coordinators, habits);
      client.user = user.get();
      client.has_begun = true;
      return user;
    };
    world_.Add({client.nodes.front(), make_user}, seconds);
    for (const Address& node : client.nodes) world_.at(node).host = id;
  }

  void AddJanitor() {
    const Janitor::Chores chores{.state_url = kStateUrl,
                                 .outputs = {out_},
                                 .retention_ms = dice_.Chance(0.3) ? 86'400'000 : 0,
                                 .pause_seconds = dice_.LogReal(0.1, 3),
                                 .may_be_refused = true};
    if (chores.retention_ms == 0) auditor_.LetCleanGiveUpJobs();
    world_.Add({kJanitor, [chores](Runtime& runtime) { return std::make_unique<Janitor>(runtime, chores); }},
               0);
  }

  void CancelSome() {
    for (Client& client : clients_) {
      if (!dice_.Chance(cancel_chance_)) continue;
      world_.timeline.After(dice_.LogReal(0.001, 5), [this, &client] {
        if (client.user != nullptr && world_.at(client.nodes.front()).process != nullptr)
          client.user->Cancel();
      });
    }
  }

  void Rerun(Client& client) {
    if (world_.at(client.nodes.front()).process != nullptr || !client.has_begun) return;
    client.user = nullptr;
    auditor_.NoteRerun(client.job.id);
    for (const Address& node : client.nodes) world_.Start(node);
  }

  void RerunCommands() {
    for (Client& client : clients_) Rerun(client);
  }

  void Stop(const Client& client) {
    for (const Address& node : client.nodes) world_.Crash(node);
  }

  // A command without a cluster exits once it has its answer.
  void StopIfAnswered(const Machine& to, const Response& response) {
    if (!response.has_failure() && response.job().state() <= JobStatus::RUNNING) return;
    for (const Client& client : clients_) {
      if (client.is_local() && to.address == client.nodes.front())
        world_.timeline.After(0, [this, &client] { Stop(client); });
    }
  }

  void Interrupt(Client& client) {
    if (!client.has_begun) return void(--interruptions_);
    Stop(client);
    world_.timeline.After(dice_.LogReal(0.1, 10), [this, &client] {
      Rerun(client);
      --interruptions_;
    });
  }

  World world_;
  Dice& dice_ = world_.dice;
  const bool has_twins_;
  const std::string out_ =
      has_twins_ ? "/out/file.parquet" : dice_.Pick({"/out/table", "/out/table", "/out/file.parquet"});
  const bool is_calm_ = dice_.Chance(0.5);
  const double cancel_chance_ = dice_.Pick({0.0, 0.1, 0.5});
  double last_submit_at_ = kJoinedSeconds;
  int interruptions_ = 0;  // That are not yet over.
  EndingAuditor auditor_{world_, out_, is_calm_};
  Cast cast_;
  Job first_;
  std::deque<Client> clients_;
  std::optional<Upheavals> upheavals_;
  std::optional<Nemesis> nemesis_;
};

}  // namespace

Verdict RunEndingsSeed(uint64_t seed, std::ostream* trace) {
  Verdict verdict = Endings(seed, trace, /*has_twins=*/false).Run();
  if (!verdict.failure.empty() || seed % kSeedsPerTwinWorld != 0) return verdict;
  verdict.failure = Endings(seed, trace, /*has_twins=*/true).Run().failure;
  return verdict;
}

}  // namespace nearjoin::sim
