// A worker reports to every coordinator, and follows the one with the highest epoch that it hears.
#include <spdlog/spdlog.h>

#include <deque>
#include <tuple>

#include "cluster/nodes.h"
#include "cluster/worker/worker_job.h"
#include "job/input_paths.h"
#include "job/stored_parts.h"
#include "plan/build.h"
#include "store/cache.h"

namespace nearjoin {
namespace {

constexpr size_t kMaxEarlyMessages = 1000;
constexpr double kLeavingSeconds = 2;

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
    } else if (message.has_opinion_question()) {
      Look(from, message.opinion_question());
    } else if (message.has_ping()) {
      if (message.ping().epoch() == std::get<0>(followed_) && from == std::get<Address>(followed_))
        followed_at_ = runtime_.Now();
    } else if (message.has_pong()) {
      if (job_) job_->NotePong(from);
    } else if (message.has_peer() || message.has_routes()) {
      Route(from, std::move(message));
    }
  }

  // The leader gives it no more work, and takes it off the job once others can do without it.
  void Drain(std::function<void()> done) override {
    if (!job_) return done();
    on_drained_ = std::move(done);
    ReportSoon();
  }

 private:
  void Look(const Address& coordinator, const OpinionQuestion& question) {
    const auto answer = [this, coordinator,
                         number = question.number()](const std::optional<std::string>& found) {
      Message message;
      message.mutable_opinion_answer()->set_number(number);
      if (found) message.mutable_opinion_answer()->set_found(*found);
      runtime_.Send(coordinator, std::move(message));
    };
    const auto look = [&store = runtime_.store(), &pool = runtime_.store_pool(),
                       question]() -> std::optional<std::string> {
      if (question.has_lot())
        return TasksWithDamagedParts(store, question.lot(), pool).empty() ? std::optional("") : std::nullopt;
      if (!question.has_submit()) return store.Get(question.url());
      if (FindUnseenInput(store, question.submit().spec())) return std::nullopt;
      return "";
    };
    scope_.Try(Scope::Lane::kStore, 0, look, answer, [answer](const Error& error) {
      if (error.kind() != ErrorKind::kUnavailable) answer(std::nullopt);
    });
  }

  void Route(const Address& from, Message message) {
    if (job_ && job_->Takes(message)) return job_->Receive(from, std::move(message));
    // A peer may begin a job before this worker does. Its first offers, questions and routes are kept, since
    // they would be repeated only after a delay.
    if (!message.has_routes() && !message.peer().has_offer() && !message.peer().has_question()) return;
    early_.emplace_back(from, std::move(message));
    if (early_.size() > kMaxEarlyMessages) early_.pop_front();
  }

  void ReplayEarlyMessages() {
    for (auto& [from, message] : std::exchange(early_, {})) {
      if (job_->Takes(message) || message.peer().plan_id() == job_->plan_id())
        Route(from, std::move(message));
    }
  }

  void Follow(const Address& leader, Orders orders) {
    if (orders.build_generation() != kBuildGeneration) return;
    if (orders.has_incarnation() && orders.incarnation() != incarnation_) return;
    const auto rank = std::tuple(orders.epoch(), leader, orders.sequence());
    // Epochs begin again with a new state folder. A leader pings about once in a silence limit.
    if (rank <= followed_ && runtime_.Now() - followed_at_ < 2 * SilenceLimitAt(heartbeat_seconds_)) return;
    followed_ = rank;
    followed_at_ = runtime_.Now();
    orders_digest_ = orders.digest();
    heartbeat_seconds_ = orders.heartbeat_seconds();

    if (job_ && job_->plan_id() != orders.plan_id()) {
      if (job_->has_begun()) {
        left_plan_id_ = job_->plan_id();
        left_work_ = job_->work();
        left_at_ = runtime_.Now();
      }
      kept_ = job_->Kept();
      job_.reset();
      ReportSoon();
    }
    if (!job_ && on_drained_) return on_drained_();
    if (orders.plan_id().empty()) return;
    if (!job_) {
      spdlog::info("working on job {}", orders.job_id());
      job_.emplace(runtime_, orders, std::exchange(kept_, {}),
                   WorkerJob::Hooks{[this] { ReportSoon(); }, [this] { ReplayEarlyMessages(); },
                                    [this] { return IsLeaving(); }});
    }
    job_->Follow(std::move(orders));
    ReplayEarlyMessages();
  }

  // A store that hangs for one job must not hold up the next.
  bool IsLeaving() {
    return !left_work_.expired() &&
           (runtime_.Cpu().busy_threads > 0 || runtime_.Now() < left_at_ + kLeavingSeconds);
  }

  void Report(const Address& coordinator) {
    Message message;
    Heartbeat& heartbeat = *message.mutable_heartbeat();
    heartbeat.set_incarnation(incarnation_);
    heartbeat.set_sequence(++sequence_);
    heartbeat.set_build_generation(kBuildGeneration);
    heartbeat.set_orders_digest(orders_digest_);
    heartbeat.set_orders_epoch(std::get<0>(followed_));
    heartbeat.set_threads(options_.threads);
    heartbeat.set_memory_bytes(options_.memory_bytes);
    heartbeat.set_scratch_bytes(runtime_.scratch().most_bytes());
    if (const Cache* cache = runtime_.cache()) {
      const std::vector<uint32_t> marks = cache->Marks();
      heartbeat.mutable_cache()->set_worker(runtime_.address());
      heartbeat.mutable_cache()->mutable_marks()->Assign(marks.begin(), marks.end());
    }
    if (!left_work_.expired()) heartbeat.set_leaving_plan_id(left_plan_id_);
    heartbeat.set_draining(on_drained_ != nullptr);
    if (job_) {
      job_->Describe(heartbeat);
    } else {
      kept_.Describe(heartbeat);
    }
    runtime_.Send(coordinator, std::move(message));
  }

  void Beat() {
    for (const Address& coordinator : options_.coordinators) Report(coordinator);
    scope_.After(heartbeat_seconds_, [this] { Beat(); });
  }

  void ReportSoon() {
    if (std::exchange(report_due_, true)) return;
    scope_.After(0, [this] {
      report_due_ = false;
      Report(std::get<Address>(followed_));
    });
  }

  Runtime& runtime_;
  WorkerOptions options_;
  uint64_t incarnation_ = 0;
  uint64_t sequence_ = 0;
  double heartbeat_seconds_ = kBeatSeconds;
  std::tuple<uint64_t, Address, uint64_t> followed_;  // Epoch, leader and sequence of the latest orders.
  double followed_at_ = 0;
  uint64_t orders_digest_ = 0;
  bool report_due_ = false;
  std::optional<WorkerJob> job_;
  KeptStripes kept_;  // Between jobs.
  std::deque<std::pair<Address, Message>> early_;
  std::function<void()> on_drained_;
  std::string left_plan_id_;
  std::weak_ptr<const Work> left_work_;
  double left_at_ = 0;
  Scope scope_;
};

}  // namespace

std::unique_ptr<Node> MakeWorker(Runtime& runtime, WorkerOptions options) {
  return std::make_unique<Worker>(runtime, std::move(options));
}

}  // namespace nearjoin
