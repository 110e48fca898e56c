#include "node/host.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "node/client.h"
#include "plan/build.h"
#include "plan/status.h"

namespace nearjoin {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Answers each request as the test says, or not at all.
class Scripted : public Node {
 public:
  using Script = std::function<std::optional<Response>(const Request&)>;

  Scripted(Runtime& runtime, Script script) : runtime_(runtime), script_(std::move(script)) {}

  void Start() override {}
  void Receive(const Address& from, Message message) override {
    std::optional<Response> response = script_(message.request());
    if (!response) return;
    response->set_number(message.request().number());
    *message.mutable_response() = *response;
    runtime_.Send(from, std::move(message));
  }

 private:
  Runtime& runtime_;
  Script script_;
};

Response JobIn(JobStatus::State state) {
  Response response;
  response.mutable_job()->set_state(state);
  return response;
}

Response NotLeader() {
  Response response;
  response.mutable_not_leader();
  return response;
}

Response StoreIsDown() {
  Response response;
  *response.mutable_try_again() = ToFailure(Error(ErrorKind::kUnavailable, "the store is down"));
  return response;
}

class HostTest : public testing::Test {
 protected:
  Runtime& Add(const Address& address, const Scripted::Script& script = {}) {
    Runtime* given = nullptr;
    host.Add(address, [&](Runtime& runtime) {
      given = &runtime;
      return std::make_unique<Scripted>(runtime, script);
    });
    return *given;
  }

  Host host{{.threads = 2}};
};

TEST_F(HostTest, MovesAMessageBetweenItsNodesWithoutCopyingOrCallingBackAtOnce) {
  const char* arrived = nullptr;
  Add("b", [&](const Request& request) {
    arrived = request.cancel().job_id().data();
    return std::nullopt;
  });
  Message message;
  message.mutable_request()->mutable_cancel()->set_job_id(std::string(1000, 'x'));
  const char* const sent = message.request().cancel().job_id().data();
  Add("a").Send("b", std::move(message));
  EXPECT_EQ(arrived, nullptr);
  host.RunUntil([&] { return arrived != nullptr; });
  EXPECT_EQ(static_cast<const void*>(arrived), sent);
}

TEST_F(HostTest, RunsWorkOffTheLoopAndReportsItsErrorOnTheLoop) {
  Runtime& runtime = Add("a");
  const auto loop_thread = std::this_thread::get_id();
  std::vector<ErrorKind> kinds;
  const auto spawn = [&](Runtime::Lane lane, const auto& exception) {
    runtime.Spawn(
        lane, 0,
        [=] {
          EXPECT_NE(std::this_thread::get_id(), loop_thread);
          std::rethrow_exception(std::make_exception_ptr(exception));
        },
        [&](const std::optional<Error>& error) {
          EXPECT_EQ(std::this_thread::get_id(), loop_thread);
          kinds.push_back(error->kind());
        });
  };
  spawn(Runtime::Lane::kCompute, Error(ErrorKind::kInput, "bad row"));
  spawn(Runtime::Lane::kStore, std::bad_alloc());
  spawn(Runtime::Lane::kStore, std::logic_error("bug"));
  host.RunUntil([&] { return kinds.size() == 3; });
  EXPECT_THAT(
      kinds, testing::UnorderedElementsAre(ErrorKind::kInput, ErrorKind::kUnavailable, ErrorKind::kInternal));
}

TEST_F(HostTest, AClientAsksAgainUntilALeaderCanAnswer) {
  const std::vector<Response> answers = {NotLeader(), StoreIsDown(), JobIn(JobStatus::RUNNING),
                                         JobIn(JobStatus::COMMITTED)};
  size_t asked = 0;
  Add("standby", [](const Request&) { return NotLeader(); });
  Add("leader", [&](const Request&) { return answers.at(asked++); });
  Client client(host, {.coordinators = {"standby", "leader"}, .in_process = true});
  EXPECT_EQ(client.Await(client.Submit("job", {}), [](const JobStatus&) {}).state(), JobStatus::COMMITTED);
}

TEST_F(HostTest, AClientThatRunsOutOfPatienceNamesTheObstacle) {
  Add("standby", [](const Request&) { return NotLeader(); });
  Add("leader", [](const Request&) { return StoreIsDown(); });
  Client client(host, {.coordinators = {"leader", "standby"}, .in_process = true, .patience_seconds = 0.05});
  EXPECT_THAT([&] { client.Cancel("job", [](const JobStatus&) {}); },
              ThrowsMessage<Error>(HasSubstr("the store is down")));
}

TEST(Host, WorkThatGivesWayHasALowerPriorityThanTheLoop) {
  Host host({.threads = 2, .work_gives_way = true});
  const int own = nice(0);
  std::vector<int> theirs(2);
  size_t finished = 0;
  host.Add("a", [&](Runtime& runtime) {
    for (const auto lane : {Runtime::Lane::kCompute, Runtime::Lane::kStore})
      runtime.Spawn(
          lane, 0, [&, lane] { theirs[static_cast<size_t>(lane)] = nice(0); },
          [&](const auto&) { ++finished; });
    return std::make_unique<Scripted>(runtime, nullptr);
  });
  host.RunUntil([&] { return finished == 2; });
  EXPECT_THAT(theirs, testing::Each(std::min(own + 5, 19)));
}

// Sends its own process a SIGTERM, and drains as the test says.
void Terminate(std::chrono::milliseconds time_to_drain,
               const std::function<void(Runtime&, const std::function<void()>&)>& drain) {
  struct Draining : Scripted {
    using Scripted::Scripted;
    void Drain(std::function<void()> done) override { on_drain(done); }
    std::function<void(const std::function<void()>&)> on_drain;
  };
  Host host({});
  host.Add("quick", [](Runtime& runtime) { return std::make_unique<Scripted>(runtime, nullptr); });
  host.Add("slow", [&](Runtime& runtime) {
    auto node = std::make_unique<Draining>(runtime, nullptr);
    node->on_drain = std::bind_front(drain, std::ref(runtime));
    return node;
  });
  host.DrainOnSigterm(time_to_drain);
  std::raise(SIGTERM);
  host.RunUntilDrained();
}

TEST(Host, SigtermWaitsForTheLastNodeOrTheDeadlineOrASecondSignal) {
  int steps = 0;
  Terminate(std::chrono::hours(1), [&](Runtime& runtime, const auto& done) {
    runtime.After(0.01, [&, done] {
      ++steps;
      done();
    });
  });
  Terminate(std::chrono::milliseconds(10), [&](Runtime&, const auto&) { ++steps; });
  Terminate(std::chrono::hours(1), [&](Runtime&, const auto&) { steps += std::raise(SIGTERM) == 0; });
  EXPECT_EQ(steps, 3);
}

// Over a real connection, to a leader of that generation. The script answers all but pings.
JobStatus SubmitTo(uint32_t generation, const Scripted::Script& script) {
  const Keys keys{.client = std::string(64, 'c'), .node = std::string(64, 'n')};
  Host server({.network = TransportOptions{.keys = keys, .listen = HostPort{"127.0.0.1", 0}}});
  std::function<void()> tick;  // Keeps the loop turning, so that it sees the stop.
  server.Add(server.address(), [&](Runtime& runtime) {
    tick = [&] { runtime.After(0.01, tick); };
    tick();
    return std::make_unique<Scripted>(runtime, [&](const Request& request) -> std::optional<Response> {
      Response survey;
      survey.mutable_cluster()->set_leading(true);
      survey.set_build_generation(generation);
      return request.has_survey() ? survey : script(request);
    });
  });
  Host own({.network = TransportOptions{.keys = keys}});
  Client client(own, {.coordinators = {server.address()}, .patience_seconds = 3.9});
  const std::jthread serving(
      [&](const std::stop_token& stop) { server.RunUntil([&] { return stop.stop_requested(); }); });
  return client.Submit("job", {});
}

TEST(Client, RepeatsALostRequestAndOutwaitsALeaderThatIsBusyButAlive) {
  int submits = 0;
  const auto script = [&](const Request&) {
    return ++submits > 2 ? std::optional(JobIn(JobStatus::QUEUED)) : std::nullopt;
  };
  EXPECT_EQ(SubmitTo(kBuildGeneration, script).state(), JobStatus::QUEUED);
}

TEST(Client, SubmitsNothingToAnEarlierGeneration) {
  int submits = 0;
  const auto script = [&](const Request&) {
    ++submits;
    return JobIn(JobStatus::QUEUED);
  };
  for (const uint32_t generation : {0U, kBuildGeneration - 1})
    EXPECT_THAT([&] { SubmitTo(generation, script); },
                ThrowsMessage<Error>(HasSubstr("an earlier nearjoin")));
  EXPECT_EQ(submits, 0);
  EXPECT_EQ(SubmitTo(kBuildGeneration + 1, script).state(), JobStatus::QUEUED);
}

}  // namespace
}  // namespace nearjoin
