// A coordinator listens to the workers, and leads when the election says so.
#include <spdlog/spdlog.h>

#include <format>

#include "cluster/coordinator/election.h"
#include "cluster/coordinator/leader.h"
#include "plan/status.h"

namespace nearjoin {
namespace {

constexpr double kTickSeconds = 0.1;
constexpr size_t kEventsKept = 200;
constexpr double kStragglerShare = 0.5;  // Of the median speed.

class Coordinator : public Node {
 public:
  Coordinator(Runtime& runtime, CoordinatorOptions options)
      : runtime_(runtime), options_(std::move(options)), scope_(runtime) {}

  void Start() override {
    if (options_.alone) {
      Lead(1);
    } else {
      election_.emplace(
          runtime_, options_.state_url, roster_, [this](std::optional<uint64_t> epoch) { Lead(epoch); },
          [this](const Error& error) {
            Note(ToFailure(error).message());
            if (error.kind() != ErrorKind::kUnavailable) broken_ = ToFailure(error);
          });
    }
    Tick();
  }

  void Receive(const Address& from, Message message) override {
    if (message.has_heartbeat()) Hear(from, std::move(*message.mutable_heartbeat()));
    if (message.has_pong()) roster_.HearPong(from, runtime_.Now());
    if (message.has_request()) Serve(from, message.request());
  }

 private:
  void Lead(std::optional<uint64_t> epoch) {
    leader_.reset();
    broken_.reset();
    Note(epoch ? std::format("leading, in epoch {}", *epoch) : "standing by");
    if (epoch)
      leader_.emplace(runtime_, options_, roster_, *epoch, [this](const std::string& text) { Note(text); });
  }

  void Hear(const Address& worker, Heartbeat heartbeat) {
    const auto known = roster_.members().find(worker);
    const uint64_t previous = known == roster_.members().end() ? 0 : known->second.latest.incarnation();
    const auto news = roster_.Hear(worker, std::move(heartbeat), runtime_.Now());
    if (roster_.NeedsPing(worker, runtime_.Now())) {
      Message ping;
      ping.mutable_ping();
      runtime_.Send(worker, std::move(ping));
    }
    if (news == Roster::News::kStale) return;
    if (news == Roster::News::kRestarted) Lose(worker, previous);
    if (news != Roster::News::kSame) {
      if (previous != 0) Note(std::format("worker {} is back", worker));
      if (leader_) leader_->OnJoined(worker);
    }
    if (leader_) leader_->OnHeartbeat(worker);
  }

  void Lose(const Address& worker, uint64_t incarnation) {
    Note(std::format("lost worker {}", worker));
    if (leader_) leader_->OnLost(worker, incarnation);
  }

  void Tick() {
    for (const Address& worker : roster_.Expire(runtime_.Now())) {
      Lose(worker, roster_.members().at(worker).latest.incarnation());
    }
    if (leader_ && election_) leader_->set_in_doubt(election_->InDoubt());
    if (leader_) leader_->Tick();
    scope_.After(kTickSeconds, [this] { Tick(); });
  }

  void Serve(const Address& client, const Request& request) {
    if (leader_ && !request.has_survey()) return leader_->OnRequest(client, request);
    Message message;
    Response& response = *message.mutable_response();
    response.set_number(request.number());
    if (broken_ && !leader_) {
      *response.mutable_failure() = *broken_;
    } else if (request.has_survey()) {
      *response.mutable_cluster() = Survey();
    } else {
      response.mutable_not_leader();
    }
    runtime_.Send(client, std::move(message));
  }

  ClusterStatus Survey() const {
    ClusterStatus status;
    status.set_leading(leader_.has_value());
    status.set_page_url(options_.page_url);
    *status.mutable_fleet() = roster_.Summarize();
    status.mutable_events()->Assign(events_.begin(), events_.end());
    if (leader_) leader_->DescribeJobs(status);

    std::vector<double> speeds;
    for (const auto& [address, member] : roster_.members()) {
      const Heartbeat& latest = member.latest;
      WorkerStatus& worker = *status.add_workers();
      worker.set_address(address);
      worker.set_alive(member.alive);
      worker.set_threads(latest.threads());
      worker.set_memory_bytes(latest.memory_bytes());
      if (!member.alive) continue;
      worker.set_stripes(latest.ready_stripes_size());
      worker.set_tasks(latest.running_size());
      if (latest.busy_seconds() == 0) continue;
      worker.set_pairs_per_second(static_cast<double>(latest.counters().pairs()) / latest.busy_seconds());
      worker.set_busy_share(std::min(1.0, latest.busy_seconds() / latest.run_seconds()));
      speeds.push_back(worker.pairs_per_second() / latest.threads());
    }
    std::ranges::sort(speeds);
    for (WorkerStatus& worker : *status.mutable_workers()) {
      const double speed = worker.pairs_per_second() / worker.threads();
      worker.set_straggler(speed > 0 && speed < kStragglerShare * speeds[speeds.size() / 2]);
    }
    return status;
  }

  void Note(const std::string& text) {
    if (!events_.empty() && events_.back().text() == text) return;
    spdlog::info("{}", text);
    Event& event = events_.emplace_back();
    event.set_time_ms(runtime_.WallMicros() / 1000);
    event.set_text(text);
    if (events_.size() > kEventsKept) events_.pop_front();
  }

  Runtime& runtime_;
  CoordinatorOptions options_;
  Roster roster_;
  std::optional<Election> election_;
  std::optional<Leader> leader_;
  std::optional<Failure> broken_;  // Why the store cannot be used.
  std::deque<Event> events_;
  Scope scope_;
};

}  // namespace

std::unique_ptr<Node> MakeCoordinator(Runtime& runtime, CoordinatorOptions options) {
  return std::make_unique<Coordinator>(runtime, std::move(options));
}

}  // namespace nearjoin
