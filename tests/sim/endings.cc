#include "sim/endings.h"

#include <absl/strings/str_join.h>

#include <deque>
#include <ranges>

#include "sim/command.h"
#include "sim/ending_auditor.h"
#include "sim/nemesis.h"
#include "sim/process.h"
#include "sim/reference.h"
#include "sim/small_world.h"
#include "sim/upheavals.h"
#include "sim/user.h"

namespace nearjoin::sim {
namespace {

constexpr int kUpheavals = 6;  // The first ones.
constexpr uint64_t kSeedsPerTwinWorld = 5;

class Endings {
 public:
  // With twins, each job without a cluster has two commands, and there may be no upheaval.
  Endings(uint64_t seed, std::ostream* trace, bool has_twins)
      : world_(seed, trace),
        out_(
            dice_.Pick({"/out/table", has_twins ? "/out/file.parquet" : "/out/table", "/out/file.parquet"})) {
    world_.weather = DrawFairWeather(dice_);
    world_.on_delivery = [this](const Machine& to, const Message& message) {
      StopIfAnswered(to, message.response());
    };
    cast_ = AddCluster(world_, "", kStateUrl);
    first_ = DrawSmallJoin(world_, out_, /*partition_share=*/0.3);
    const double local_share = dice_.Pick({0.0, 0.0, 0.4, 1.0});
    for (int left = dice_.Int(2, 4); left > 0; --left) {
      const Client& client = AddClient(dice_.Chance(has_twins ? 0.8 : local_share), last_submit_at_);
      if (has_twins && client.is_local()) AddTwin(client);
      last_submit_at_ += dice_.LogReal(0.05, 8);
    }
    const bool has_janitor = dice_.Chance(0.5);
    if (has_janitor && AddJanitor(world_, {out_})) auditor_.LetCleanGiveUpJobs();

    Upheavals::Stage stage{.out = out_,
                           .cluster = cast_.Nodes(),
                           .has_janitor = has_janitor,
                           .on_blow = [this] { CancelSome(); },
                           .rerun_commands = [this] { RerunCommands(); },
                           .on_restore = std::bind_front(&EndingAuditor::NoteRestore, &auditor_)};
    for (const Client& client : clients_) {
      if (client.is_local()) stage.commands.push_back(client.nodes);
    }
    upheavals_.emplace(world_, dice_, auditor_, std::move(stage));
    const bool is_shaken = !has_twins || dice_.Chance(0.7);
    if (is_shaken) upheavals_->Begin(static_cast<Upheaval>(seed % kUpheavals));
    if (is_shaken && dice_.Chance(0.4))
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

  Client& AddClient(bool is_local, double seconds, bool is_plain = false) {
    const std::string id = std::format("job{}", clients_.size());
    Client& client = clients_.emplace_back(NextVariant(world_, first_, id), std::vector{id + "u"});
    auditor_.Expect(client.job, RightAnswer(client.job).value(), is_local);
    AddNodes(client, id, is_local, seconds, is_plain);
    return client;
  }

  // A second command with the same id, which stalls soon after it begins.
  void AddTwin(const Client& first) {
    const std::string host = first.job.id + "twin";
    // A turn names a run, since no two commands begin in the same microsecond.
    const double start = last_submit_at_ + dice_.LogReal(1e-5, 1e-3);
    AddNodes(clients_.emplace_back(first.job, std::vector{host + "u"}), host, true, start, true);
    const double pause_at = start + dice_.LogReal(0.01, 0.5);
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
    if (is_local)
      std::ranges::copy(AddLocalNodes(world_, id, client.job.spec, seconds),
                        std::back_inserter(client.nodes));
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
    if (!IsFinal(response)) return;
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
  const std::string out_;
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
  if (!verdict.failure.empty()) verdict.failure += " [twins]";
  return verdict;
}

}  // namespace nearjoin::sim
