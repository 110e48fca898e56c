// A worker reports to every coordinator, and follows the one with the highest epoch that it hears.
#include <spdlog/spdlog.h>

#include <tuple>

#include "cluster/nodes.h"
#include "cluster/state_answer.h"
#include "cluster/worker/shift.h"
#include "plan/build.h"

namespace nearjoin {
namespace {

constexpr double kFirstHeartbeatSeconds = 0.25;
constexpr double kLeaderSilenceSeconds = 3;

class Worker : public Node {
 public:
  Worker(Runtime& runtime, WorkerOptions options)
      : runtime_(runtime), options_(std::move(options)), scope_(runtime) {}

  void Start() override {
    incarnation_ = runtime_.Random();
    Beat();
  }

  void Receive(const Address& from, Message message) override {
    if (message.has_orders()) {
      Follow(from, std::move(*message.mutable_orders()));
    } else if (message.has_state_question()) {
      AnswerStateQuestion(runtime_, scope_, from, message.state_question());
    } else if (message.has_ping()) {
      message.mutable_pong();
      runtime_.Send(from, std::move(message));
    } else if (message.has_pong() && shift_) {
      shift_->OnPong();
    } else if (message.has_peer() && shift_ && shift_->run_id() == message.peer().run_id()) {
      shift_->Receive(from, std::move(*message.mutable_peer()));
    }
  }

 private:
  void Follow(const Address& leader, Orders orders) {
    if (orders.build_generation() != kBuildGeneration) return;
    const auto rank = std::tuple(orders.epoch(), leader, orders.sequence());
    const bool same_leader = orders.epoch() == std::get<0>(followed_) && leader == std::get<1>(followed_);
    const bool outranks = same_leader || orders.in_doubt() == in_doubt_ ? rank > followed_ : in_doubt_;
    if (!outranks && runtime_.Now() - followed_at_ < kLeaderSilenceSeconds) return;
    followed_ = rank;
    in_doubt_ = orders.in_doubt();
    followed_at_ = runtime_.Now();
    heartbeat_seconds_ = orders.heartbeat_seconds();

    if (shift_ && shift_->run_id() != orders.run_id()) {
      left_run_id_ = shift_->run_id();
      left_engine_ = shift_->engine();
      shift_.reset();
      ReportSoon();
    }
    if (orders.run_id().empty()) return;
    if (!shift_) {
      spdlog::info("working on job {}", orders.job_id());
      shift_.emplace(runtime_, orders, [this] { ReportSoon(); });
    }
    shift_->Follow(std::move(orders));
  }

  Message Describe() {
    Message message;
    Heartbeat& heartbeat = *message.mutable_heartbeat();
    heartbeat.set_incarnation(incarnation_);
    heartbeat.set_sequence(++sequence_);
    heartbeat.set_build_generation(kBuildGeneration);
    heartbeat.set_threads(options_.threads);
    heartbeat.set_memory_bytes(options_.memory_bytes);
    if (!left_engine_.expired()) heartbeat.set_leaving_run_id(left_run_id_);
    if (shift_) shift_->Describe(heartbeat);
    return message;
  }

  void Beat() {
    const Message message = Describe();
    for (const Address& coordinator : options_.coordinators) runtime_.Send(coordinator, message);
    scope_.After(heartbeat_seconds_, [this] { Beat(); });
  }

  void ReportSoon() {
    if (std::exchange(report_due_, true)) return;
    scope_.After(0, [this] {
      report_due_ = false;
      runtime_.Send(std::get<Address>(followed_), Describe());
    });
  }

  Runtime& runtime_;
  WorkerOptions options_;
  uint64_t incarnation_ = 0;
  uint64_t sequence_ = 0;
  double heartbeat_seconds_ = kFirstHeartbeatSeconds;
  std::tuple<uint64_t, Address, uint64_t> followed_;  // Epoch, leader and sequence of the latest orders.
  double followed_at_ = 0;
  bool in_doubt_ = false;
  bool report_due_ = false;
  std::optional<Shift> shift_;
  std::string left_run_id_;
  std::weak_ptr<const Engine> left_engine_;
  Scope scope_;
};

}  // namespace

std::unique_ptr<Node> MakeWorker(Runtime& runtime, WorkerOptions options) {
  return std::make_unique<Worker>(runtime, std::move(options));
}

}  // namespace nearjoin
