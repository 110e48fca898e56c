#include "node/client.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <format>
#include <optional>
#include <set>
#include <utility>
#include <variant>

#include "cluster/timeouts.h"
#include "job/admission.h"
#include "job/commit.h"
#include "job/landmark.h"
#include "plan/build.h"
#include "plan/spec.h"
#include "plan/status.h"

namespace nearjoin {
namespace {

// Default patience: before any coordinator has answered, for most requests, and with a job under way.
constexpr double kFirstContactSeconds = 10;
constexpr double kRequestSeconds = 30;
constexpr double kWatchSeconds = 300;

constexpr double kWarningSeconds = 5;
constexpr double kSilenceSeconds = 2;
constexpr double kClockSeconds = 0.25;
constexpr double kFirstRetrySeconds = 0.01;
constexpr double kLongestPauseSeconds = 0.5;
// The request number of the surveys that a waiting client sends, to tell a busy leader from a dead one.
constexpr uint64_t kPingNumber = 0;

Error UnknownEndingError(const JobStatus& job) {
  return {ErrorKind::kUnavailable,
          std::format("it is unknown how job {} ends: {}", job.job_id(), job.store_fault()),
          "once that is mended, run the same command again with the same job id"};
}

}  // namespace

// The client's side of one request at a time, as a node on the loop.
class Client::Caller : public Node {
 public:
  Caller(Runtime& runtime, ClientOptions options) : runtime_(runtime), options_(std::move(options)) {}

  // It counts ticks, since a client that was paused itself has not been listening.
  void Start() override {
    runtime_.After(kClockSeconds, [this] {
      waited_ += kClockSeconds;
      // A leader may hold a submit while it awaits workers, and must be heard before patience runs out.
      if (!outcome_ && request_.submit().min_workers() > 0 && Patience() <= kSilenceSeconds + kClockSeconds) {
        for (const Address& coordinator : options_.coordinators) Ping(coordinator);
      }
      Start();
    });
  }

  void Begin(Request request) {
    request.set_number(request_.number() + 1);
    if (request.has_submit()) request.mutable_submit()->set_has_standbys(options_.coordinators.size() > 1);
    if (!request_.has_submit()) asked_at_ = first_began_at_.value_or(runtime_.Now());
    request_ = std::move(request);
    outcome_.reset();
    retrying_.clear();
    pinged_.clear();
    unfit_.clear();
    surveyed_.clear();
    latest_leader_.Clear();
    obstacle_ = Unreachable("no coordinator answers");
    deferred_ = false;
    warned_ = false;
    waited_ = 0;
    retry_seconds_ = kFirstRetrySeconds;
    for (const Address& coordinator : options_.coordinators) Ask(coordinator);
    RepeatAfterSilence();
  }

  const std::optional<std::variant<Response, Error>>& outcome() const { return outcome_; }

  // With a job whose ending is unknown. Without a cluster, nobody else will find it out.
  double PatienceWithJob() const {
    return options_.patience_seconds.value_or(options_.in_process ? 0 : kWatchSeconds);
  }
  double Now() const { return runtime_.Now(); }

  void Receive(const Address& from, Message message) override {
    const Response& response = message.response();
    contacted_ = true;
    refusing_.erase(from);
    if (response.number() == kPingNumber && response.cluster().leading() && !deferred_) waited_ = 0;
    if (response.number() == kPingNumber && pinged_.erase(from) > 0 && !outcome_) Submit(from, response);
    if (outcome_ || response.number() != request_.number()) return;
    if (response.epoch() >= latest_leader_.epoch())
      latest_leader_ = response.has_cluster() ? response : Response();
    const bool is_standby =
        response.has_not_leader() || (response.has_cluster() && !response.cluster().leading());
    if (is_standby) {
      OnStandby(from, response.has_cluster() ? response.cluster().unfit() : response.not_leader().unfit());
    } else if (response.has_try_again()) {
      obstacle_ = ToError(response.try_again());
      deferred_ = true;
      Retry(from);
    } else if (response.has_failure()) {
      outcome_ = ToError(response.failure());
    } else if (!response.may_be_replaced()) {
      outcome_ = response;
    }
    NoteSurveyed(from);
  }

  // Before a submit.
  void BeginEarlier(double seconds) { first_began_at_ = runtime_.Now() - seconds; }

  void OnConnectionLoss(const Address& coordinator, const Error& cause) {
    if (outcome_) return;
    NoteSurveyed(coordinator);
    if (cause.kind() == ErrorKind::kUsage) refusing_.insert(coordinator);
    if (refusing_.size() == options_.coordinators.size()) {
      outcome_ = Error(cause.kind(), std::format("{}: {}", coordinator, cause.what()), cause.hint());
      return;
    }
    if (!deferred_) obstacle_ = Unreachable(std::format("{}: {}", coordinator, cause.what()));
    Retry(coordinator);
  }

 private:
  static Error Unreachable(std::string_view cause) {
    return {ErrorKind::kUnavailable, std::format("cannot reach the cluster: {}", cause),
            "check that a coordinator is running at the address given to --cluster"};
  }

  // A leader that may have been replaced is believed once the others have had their chance to name a later
  // epoch.
  void NoteSurveyed(const Address& coordinator) {
    surveyed_.insert(coordinator);
    if (surveyed_.size() == options_.coordinators.size()) BelieveLatestLeader();
  }

  void BelieveLatestLeader() {
    if (!outcome_ && latest_leader_.cluster().leading()) outcome_ = latest_leader_;
  }

  // One standby's trouble with the store says nothing about the leader, or about a job.
  void OnStandby(const Address& coordinator, const Failure& unfit) {
    const bool is_lasting = unfit.kind() != 0 && ToError(unfit).kind() != ErrorKind::kUnavailable;
    unfit_.erase(coordinator);
    if (is_lasting) unfit_.insert(coordinator);
    if (request_.has_survey() && unfit_.size() == options_.coordinators.size()) {
      outcome_ = ToError(unfit);
      return;
    }
    if (!deferred_) {
      obstacle_ = unfit.kind() == 0 ? Unreachable("no coordinator is leading")
                                    : Error(ErrorKind::kUnavailable,
                                            "no coordinator is leading: " + unfit.message(), unfit.hint());
    }
    Retry(coordinator);
  }

  void Send(const Address& coordinator, const Request& request) {
    Message message;
    *message.mutable_request() = request;
    message.mutable_request()->set_age_us(static_cast<int64_t>((runtime_.Now() - asked_at_) * 1e6));
    runtime_.Send(coordinator, std::move(message));
  }

  void Ping(const Address& coordinator) {
    Request ping;
    ping.mutable_survey()->set_is_ping(true);
    Send(coordinator, ping);
  }

  // It would overlook the options that it does not know. While another may have the job, that is no refusal.
  void OnEarlierGeneration(const Address& coordinator, bool is_leading) {
    const Error refusal(ErrorKind::kUsage,
                        std::format("{} runs an earlier nearjoin than this one", coordinator),
                        "upgrade the cluster, or submit with its version");
    if (is_leading && !submitted_) {
      outcome_ = refusal;
    } else {
      OnStandby(coordinator, ToFailure(refusal));
    }
  }

  void Submit(const Address& coordinator, const Response& pong) {
    if (pong.build_generation() < kBuildGeneration)
      return OnEarlierGeneration(coordinator, pong.cluster().leading());
    submitted_ = true;
    Request request = request_;
    // A client needs no access to the output, so after one fault it does without.
    const auto look = [&] {
      request.mutable_submit()->set_landmark(FindLandmark(*OpenStore(), request.submit().spec()));
    };
    sees_output_ = sees_output_ && !FaultOf(look, /*gives_up=*/true);
    if (pong.has_asked_us()) request.set_asked_us(pong.asked_us());
    Send(coordinator, request);
  }

  // A submit's age gives the job its place in the order, and would grow stale on its way to a coordinator
  // that is paused. So it is sent only once that has answered a ping, and the quicker of the two counts.
  void Ask(const Address& coordinator) {
    if (!request_.has_submit() || options_.in_process) return Send(coordinator, request_);
    pinged_.insert(coordinator);
    Ping(coordinator);
  }

  double Patience() const {
    const double usual = request_.has_watch() ? kWatchSeconds : kRequestSeconds;
    return options_.patience_seconds.value_or(contacted_ ? usual : kFirstContactSeconds);
  }

  // Runs `step` later, if this request is still open and there is patience left.
  void Later(double seconds, std::function<void()> step) {
    runtime_.After(seconds, [this, number = request_.number(), step = std::move(step)] {
      if (outcome_ || number != request_.number()) return;
      // A coordinator in this process is never out of reach.
      const bool is_at_work = options_.in_process && !deferred_;
      if (!is_at_work && waited_ >= Patience()) {
        BelieveLatestLeader();
        if (!outcome_) outcome_ = obstacle_;
        return;
      }
      if (!is_at_work && waited_ >= kWarningSeconds && !std::exchange(warned_, true)) {
        spdlog::warn("{}; trying for up to {} s", obstacle_.what(), Patience());
      }
      step();
    });
  }

  void Retry(const Address& coordinator) {
    if (!retrying_.insert(coordinator).second) return;
    Later(retry_seconds_, [this, coordinator] {
      retrying_.erase(coordinator);
      Ask(coordinator);
    });
    retry_seconds_ = std::min(retry_seconds_ * 1.5, kLongestPauseSeconds);
  }

  void RepeatAfterSilence() {
    Later(kSilenceSeconds, [this] {
      BelieveLatestLeader();
      for (const Address& coordinator : options_.coordinators) {
        if (!options_.in_process) Ask(coordinator);
        if (!pinged_.contains(coordinator)) Ping(coordinator);
      }
      RepeatAfterSilence();
    });
  }

  Runtime& runtime_;
  const ClientOptions options_;
  bool contacted_ = false;
  bool submitted_ = false;
  std::set<Address> refusing_;  // Coordinators that turned our credentials down.

  Request request_;
  double asked_at_ = 0;  // A submit that is repeated keeps its first time.
  std::optional<std::variant<Response, Error>> outcome_;
  std::set<Address> retrying_;
  std::set<Address> surveyed_;        // They have answered, or are out of reach.
  Response latest_leader_;            // The survey with the highest epoch.
  std::set<Address> pinged_;          // They get the request when they answer.
  std::set<Address> unfit_;           // Coordinators that cannot use their state folder.
  Error obstacle_ = Unreachable("");  // What to report if patience runs out.
  bool deferred_ = false;             // The leader answers, but says to try again.
  bool warned_ = false;
  double waited_ = 0;  // Since the request began, or a leader last showed that it is at work on it.
  double retry_seconds_ = 0;
  std::optional<double> first_began_at_;  // Of the commands for this job.
  bool sees_output_ = true;
};

Client::Client(Host& host, ClientOptions options) : host_(host), key_(options.key) {
  host.Add(options.in_process ? "client" : host.address(), [&](Runtime& runtime) {
    auto caller = std::make_unique<Caller>(runtime, std::move(options));
    caller_ = caller.get();
    return caller;
  });
  host.OnConnectionLoss(std::bind_front(&Caller::OnConnectionLoss, caller_));
}

Response Client::Call(Request request) {
  caller_->Begin(std::move(request));
  host_.RunUntil([&] { return caller_->outcome().has_value(); });
  if (const auto* error = std::get_if<Error>(&*caller_->outcome())) throw Error::From(*error);
  return std::get<Response>(*caller_->outcome());
}

JobStatus Client::Submit(const std::string& job_id, const JobSpec& spec, uint32_t min_workers,
                         const Schedule& schedule, CommandAge age,
                         const std::function<void(const JobStatus&)>& on_waiting) {
  Request request;
  request.mutable_submit()->set_job_id(job_id);
  *request.mutable_submit()->mutable_spec() = spec;
  request.mutable_submit()->set_min_workers(min_workers);
  *request.mutable_submit()->mutable_schedule() = schedule;
  if (WithoutListings(spec).ByteSizeLong() > 1000 << 10)
    throw Error(ErrorKind::kUsage, "the job's options are longer than 1,000 KiB");
  if (request.ByteSizeLong() > kMaxClientFrameBytes / 1024 * 1000) {
    throw Error(ErrorKind::kUsage, "the job's Iceberg tables have too many files",
                "compact them, or give their scans a filter");
  }
  caller_->BeginEarlier(age.seconds);
  request.mutable_submit()->set_head_start_us(static_cast<int64_t>(age.head_start_seconds * 1e6));
  Response response;
  while ((response = Call(request)).has_unconfirmed()) {
    if (on_waiting) on_waiting(response.unconfirmed());
  }
  return response.job();
}

JobStatus Client::Watch(const std::string& job_id, std::chrono::milliseconds wait) {
  Request request;
  request.mutable_watch()->set_job_id(job_id);
  request.mutable_watch()->set_wait_ms(wait.count());
  return Call(std::move(request)).job();
}

JobStatus Client::Look(const std::string& job_id) {
  Request request;
  request.mutable_watch()->set_job_id(job_id);
  request.mutable_watch()->set_only_looks(true);
  return Call(std::move(request)).job();
}

JobStatus Client::Halt(const std::string& job_id) {
  Request request;
  request.mutable_watch()->set_job_id(job_id);
  request.mutable_watch()->set_halts(true);
  return Call(std::move(request)).job();
}

JobStatus Client::Cancel(const std::string& job_id, const std::function<void(const JobStatus&)>& on_progress,
                         const JobSpec* submitted) {
  Request request;
  request.mutable_cancel()->set_job_id(job_id);
  if (submitted != nullptr) *request.mutable_cancel()->mutable_spec() = *submitted;
  // A leader may be lost before it has stored the outcome, so the next one must be asked too.
  for (;;) {
    JobStatus status = Call(request).job();
    if (HasEnded(status)) return status;
    on_progress(status);
    if (status.ending_is_unknown()) throw UnknownEndingError(status);
  }
}

ClusterStatus Client::Survey() {
  Request request;
  request.mutable_survey();
  return Call(std::move(request)).cluster();
}

JobStatus Client::Await(JobStatus status, const std::function<void(const JobStatus&)>& on_progress) {
  std::optional<double> unknown_since;
  for (double known_at = caller_->Now(), faulty_at = known_at; !HasEnded(status);) {
    on_progress(status);
    const double now = caller_->Now();
    if (status.has_store_fault()) faulty_at = now;
    // Each new leader needs a while to find the ending unknown, which must not begin the wait again.
    if (now - faulty_at > kTakeOverStuckSeconds) unknown_since.reset();
    if (!status.ending_is_unknown()) {
      known_at = now;
    } else if (unknown_since = unknown_since.value_or(known_at);
               now - *unknown_since >= caller_->PatienceWithJob()) {
      throw UnknownEndingError(status);
    }
    status = Watch(status.job_id(), std::chrono::seconds(1));
  }
  return status;
}

}  // namespace nearjoin
