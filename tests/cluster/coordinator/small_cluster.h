// Real coordinators and workers, in the simulator's world.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "cluster/nodes.h"
#include "job/ledger.h"
#include "plan/folders.h"
#include "sim/auditor.h"
#include "sim/process.h"
#include "sim/reference.h"
#include "sim/user.h"
#include "sim/workload.h"

namespace nearjoin::sim {

inline constexpr int kWorkers = 8;

class CoordinatorTest : public testing::Test {
 protected:
  CoordinatorTest() {
    spdlog::set_level(spdlog::level::off);
    for (const Address& address : coordinators) {
      world.Add({address, [](Runtime& runtime) { return MakeCoordinator(runtime, {kStateUrl}); }},
                address == "first" ? 0 : 2);
    }
    for (int number = 0; number < kWorkers; ++number) AddWorker(std::format("w{}", number));
    world.timeline.RunFor(10);
  }
  ~CoordinatorTest() override {
    world.CrashAll();
    EXPECT_EQ(world.failure(), "");
  }

  void AddWorker(const Address& address, uint64_t memory_bytes = uint64_t{1} << 30) {
    world.Add({*workers.insert(address).first,
               [=, this](Runtime& runtime) { return MakeWorker(runtime, {coordinators, 1, memory_bytes}); }},
              0);
  }

  Leadership Lease() {
    Leadership record;
    ReadRecord(world.store, std::string(kStateUrl) + "/leader.json", record);
    return record;
  }

  void Submit() { Submit(job, "/out"); }

  void Prepare(Job& job, const std::string& out, const std::string& in) {
    job.queries = job.base = {.url = in, .files = {{{.id = 1, .vector = {1, 2}}}}};
    if (world.store.List(job.base.url).empty()) job.base.Write(world.store);
    job.spec.mutable_queries()->set_url(job.base.url);
    job.spec.mutable_base()->set_url(job.base.url);
    job.spec.set_out(out);
    job.spec.set_k(1);
    auditor.ExpectAnything(job);
  }

  void Submit(Job& job, const std::string& out, const std::string& in = "/in/rows") {
    Prepare(job, out, in);
    world.Add({"user of " + job.id,
               [this, &job](Runtime& runtime) {
                 return std::make_unique<User>(runtime, auditor, job, coordinators, User::Habits());
               }},
              0);
  }

  bool CommitsWithin(double seconds) {
    return world.timeline.RunUntil(world.timeline.now() + seconds,
                                   [&] { return auditor.Published(job.id).has_value(); });
  }

  // The answer of one coordinator.
  Response Ask(const Address& coordinator, const Request& request, double seconds = 1) {
    struct Asker : Node {
      void Start() override {}
      void Receive(const Address& /*from*/, Message message) override { *heard = message.response(); }
      std::shared_ptr<Response> heard;
    };
    const auto heard = std::make_shared<Response>();
    world.Add({std::format("asker{}", ++askers),
               [=](Runtime& runtime) {
                 Message message;
                 *message.mutable_request() = request;
                 runtime.After(0, [=, &runtime] { runtime.Send(coordinator, message); });
                 auto asker = std::make_unique<Asker>();
                 asker->heard = heard;
                 return asker;
               }},
              0);
    world.timeline.RunFor(seconds);
    return *heard;
  }

  ClusterStatus Survey(const Address& coordinator) {
    Request request;
    request.mutable_survey();
    return Ask(coordinator, request).cluster();
  }

  void RunUntilAccepted() {
    ASSERT_TRUE(world.timeline.RunUntil(world.timeline.now() + 5, [&] { return auditor.Accepted(job.id); }));
  }

  int askers = 0;
  World world{1, nullptr};
  Auditor auditor{world};
  Job job{.id = "job"};
  Job later{.id = "later"};
  std::vector<Address> coordinators{"first", "second"};
  std::set<Address> workers;
};

}  // namespace nearjoin::sim
