#include "cluster/worker/peers.h"

#include <gmock/gmock.h>

#include "cluster/scripted_runtime.h"
#include "cluster/worker/delivery.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

class PeersTest : public testing::Test {
 protected:
  void HearRoutes(uint64_t name, const std::vector<Address>& workers) {
    Routes routes;
    routes.set_name(name);
    routes.add_changes()->mutable_joined()->Assign(workers.begin(), workers.end());
    peers.route_log().Receive("leader", std::move(routes));
  }

  void Answer(const Address& peer) {
    runtime.Hear(peer);
    peers.NotePong(peer);
  }

  // Only "a" answers pings.
  Heartbeat After(double seconds) {
    for (int tick = 0; tick < seconds / kTickSeconds; ++tick) {
      runtime.Advance(kTickSeconds);
      peers.TestLinks();
      peers.Tick();
      Answer("a");
    }
    Heartbeat heartbeat;
    peers.Describe(heartbeat);
    return heartbeat;
  }

  MemoryStore store;
  ScriptedRuntime runtime{"self", store};
  JobContext context{runtime, "run", [] {}};
  Peers& peers = context.peers;
};

TEST_F(PeersTest, HoldersAreRankedSafelyWhileTheirSilenceChanges) {
  Routes routes;
  routes.set_name(1);
  RouteChange& change = *routes.add_changes();
  RouteChange::Holders& holders = *change.add_holders();
  for (uint32_t number = 0; number < 12; ++number) {
    change.add_joined("127.0.0.1:" + std::to_string(20000 + number));
    holders.add_workers(number);
  }
  peers.route_log().Receive("leader", std::move(routes));
  After(2);
  ASSERT_TRUE(peers.IsSilent("127.0.0.1:20000"));
  int looks = 0;
  runtime.before_look = [&](const Address& peer) {
    ++looks;
    runtime.Random() % 2 == 0 ? runtime.Hear(peer) : runtime.Close(peer);
  };
  for (int permit = 0; permit < 1000; ++permit)
    ASSERT_THAT(PreferredHolders(context, 0), testing::UnorderedElementsAreArray(peers.routes().workers()));
  EXPECT_EQ(looks, 12'000);
}

TEST_F(PeersTest, TestsItsLinksAlsoIfTheRoutesComeAfterTheOrder) {
  HearRoutes(1, {"self"});
  EXPECT_THAT(After(10).unreachable(), testing::IsEmpty());
  HearRoutes(2, {"self", "a", "b", "c"});
  EXPECT_THAT(After(2).unreachable(), testing::IsEmpty());
  EXPECT_THAT(After(1).unreachable(), testing::ElementsAre("b", "c"));
}

TEST_F(PeersTest, WaitsLongerForSilentPeersAfterALateAnswer) {
  HearRoutes(1, {"self", "a", "b"});
  After(4);
  Answer("b");
  EXPECT_THAT(After(8).unreachable(), testing::IsEmpty());
  EXPECT_THAT(After(4).unreachable(), testing::ElementsAre("b"));
}

}  // namespace
}  // namespace nearjoin
