// A coordinator listens to the workers, and leads when the election says so.
#include <spdlog/spdlog.h>

#include <format>

#include "cluster/coordinator/election.h"
#include "cluster/coordinator/leader.h"
#include "plan/build.h"
#include "plan/folders.h"
#include "plan/status.h"
#include "plan/unknown_fields.h"

namespace nearjoin {
namespace {

constexpr size_t kEventsKept = 200;
constexpr double kStragglerShare = 0.5;  // Of the median speed.

void DescribeWorkers(const Roster& roster, const Report& latest_job, ClusterStatus& status) {
  std::map<Address, std::string> causes;
  for (const SatOut& each : latest_job.sat_out()) causes[each.worker()] = each.cause();
  status.set_pairs_scored(roster.pairs_scored());
  std::vector<double> speeds;
  for (const auto& [address, member] : roster.members()) {
    if (roster.outsiders().contains(address)) continue;
    const Heartbeat& latest = member.latest;
    WorkerStatus& worker = *status.add_workers();
    worker.set_address(address);
    worker.set_alive(member.alive);
    worker.set_threads(latest.threads());
    worker.set_memory_bytes(latest.memory_bytes());
    worker.set_sits_out(causes[address]);
    if (!member.alive) continue;
    worker.set_job_id(JobOfJobRun(JobRunOf(latest.plan_id())));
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
  for (const auto& [address, outsider] : roster.outsiders()) {
    WorkerStatus& worker = *status.add_workers();
    worker.set_address(address);
    worker.set_sits_out(outsider.cause);
  }
}

class Coordinator : public Node {
 public:
  Coordinator(Runtime& runtime, CoordinatorOptions options)
      : runtime_(runtime, options.state_url), options_(std::move(options)) {}

  void Start() override {
    roster_.BeTold(options_.expected_workers);
    if (options_.alone) {
      Lead(1);
    } else {
      opinions_.CheckState();
      election_.emplace(runtime_, options_.state_url, roster_, opinions_,
                        std::bind_front(&Coordinator::Lead, this));
    }
    Tick();
  }

  void Receive(const Address& from, Message message) override {
    if (message.has_heartbeat()) Hear(from, std::move(*message.mutable_heartbeat()));
    if (message.has_pong()) roster_.HearPong(from);
    if (message.has_request()) Serve(from, message.request());
    if (message.routes().asks() && leader_)
      leader_->WithSchedulerFor(from, [&](Scheduler& job) { job.routes().Receive(from, message.routes()); });
    if (message.has_opinion_answer() && leader_)
      leader_->WithSchedulerFor(from, [&](Scheduler& job) { job.OnOpinion(from, message.opinion_answer()); });
    if (!election_) return;
    opinions_.Receive(from, message);
    if (message.has_ping()) election_->OnPing(from, message.ping(), leader_ ? leader_->StuckJob() : nullptr);
    if (message.has_plea()) election_->OnPlea(from, message.plea());
  }

 private:
  void Lead(std::optional<uint64_t> epoch) {
    leader_.reset();
    roster_.set_epoch(epoch.value_or(0));
    Note(epoch ? std::format("leading, in epoch {}", *epoch) : "standing by");
    if (!epoch) return;
    opinions_.NoteLeading();
    leader_.emplace(runtime_, options_, roster_, opinions_, *epoch,
                    std::bind_front(&Coordinator::Note, this));
  }

  void Hear(const Address& worker, Heartbeat heartbeat) {
    const auto known = roster_.members().find(worker);
    const uint64_t previous = known == roster_.members().end() ? 0 : known->second.latest.incarnation();
    const auto news = roster_.Hear(worker, std::move(heartbeat));
    if (news == Roster::News::kStale) return;
    if (news == Roster::News::kOutsider)
      return Note(std::format("worker {} sits out: {}", worker, roster_.outsiders().at(worker).cause));
    if (election_) election_->OnWorkerFollows(roster_.members().at(worker).latest.orders_epoch());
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
    const auto grace_for = [this](const Address& worker) { return leader_ ? leader_->GraceFor(worker) : 0; };
    for (const Address& worker : roster_.Expire(grace_for))
      Lose(worker, roster_.members().at(worker).latest.incarnation());
    const std::string fault = election_ && election_->fault() ? ToFailure(*election_->fault()).message() : "";
    if (std::exchange(noted_fault_, fault) != fault && !fault.empty()) Note(fault);
    if (leader_) leader_->Tick();
    if (election_ && leader_ && !leader_->queue().jobs().empty()) election_->StayAwake();
    scope_.After(kTickSeconds, [this] { Tick(); });
  }

  void Serve(const Address& client, Request request) {
    if (request.has_asked_us())
      request.set_age_us(std::max(request.age_us(), runtime_.WallMicros() - request.asked_us()));
    if (election_ && request.has_submit()) election_->StayAwake();
    if (options_.alone && request.watch().halts()) leader_->Halt();
    const bool is_too_new = leader_ && request.has_submit() && HasUnknownField(request);
    if (leader_ && !request.has_survey() && !is_too_new)
      return void(leader_->clients().OnRequest(client, request));
    Message message;
    Response& response = *message.mutable_response();
    response.set_number(request.number());
    if (is_too_new) {
      *response.mutable_failure() = ToFailure(
          Error(ErrorKind::kUsage, "the job has an option that the cluster's nearjoin does not know",
                "upgrade the cluster, or submit with its version"));
    } else if (request.survey().is_ping()) {
      response.mutable_cluster()->set_leading(leader_.has_value());
      response.set_build_generation(kBuildGeneration);
      response.set_asked_us(runtime_.WallMicros() - request.age_us());
    } else if (request.has_survey()) {
      *response.mutable_cluster() = Survey();
      response.set_epoch(roster_.epoch());
      response.set_may_be_replaced(leader_ && election_ && !election_->is_sure());
    } else {
      response.mutable_not_leader();
    }
    if (!leader_ && election_->fault()) {
      *(request.has_survey() ? response.mutable_cluster()->mutable_unfit()
                             : response.mutable_not_leader()->mutable_unfit()) =
          ToFailure(*election_->fault());
    }
    runtime_.Send(client, std::move(message));
  }

  ClusterStatus Survey() {
    ClusterStatus status;
    // An empty list of jobs would pass for an idle cluster.
    status.set_leading(leader_ && leader_->queue().has_looked());
    status.set_page_url(options_.page_url);
    if (roster_.alive() > 0) *status.mutable_fleet() = FleetOf(roster_.Machines());
    status.mutable_events()->Assign(events_.begin(), events_.end());
    DescribeWorkers(roster_, leader_ ? leader_->DescribeJobs(status) : Report(), status);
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

  GuardedRuntime runtime_;
  CoordinatorOptions options_;
  Roster roster_{runtime_};
  SecondOpinions opinions_{runtime_, options_.state_url, roster_, [this] { return election_->Relieve(); }};
  std::optional<Election> election_;
  std::optional<Leader> leader_;
  std::string noted_fault_;
  std::deque<Event> events_;
  Scope scope_{runtime_};
};

}  // namespace

std::unique_ptr<Node> MakeCoordinator(Runtime& runtime, CoordinatorOptions options) {
  return std::make_unique<Coordinator>(runtime, std::move(options));
}

}  // namespace nearjoin
