#include "cluster/worker/trio.h"

namespace nearjoin {
namespace {

class CheckpointerTest : public Trio {
 protected:
  CheckpointerTest() : Trio(/*block_rows=*/4, /*stripes=*/2) {
    for (uint32_t step = 0; step <= *FindStep(plan, Step::DEAL_BASE); ++step) {
      for (uint32_t task = 0; task < StepAt(plan, step).tasks(); ++task) Make({step, task});
    }
    Order("owner");
    LoadStripe();
    StoresWaypointAfterTilesOf(0);
  }

  bool StoresWaypointAfterTilesOf(float seconds) {
    bool has_stored = false;
    for (int tick = 0; tick < 10; ++tick, Wait(0.1)) {
      for (; !mail.empty(); DeliverAll()) {
        for (Letter& letter : mail) {
          if (!letter.message.peer().has_result()) continue;
          for (TileResult& tile : *letter.message.mutable_peer()->mutable_result()->mutable_tiles())
            tile.set_seconds(seconds);
        }
        for (const ObjectInfo& file : store.List("/state"))
          has_stored |= file.url.find("/waypoint-") != std::string::npos;
      }
    }
    return has_stored;
  }

  bool BlockStoresWaypoint(float tile_seconds) {
    Order("owner", {Block(0)});
    const bool has_stored = StoresWaypointAfterTilesOf(tile_seconds);
    EXPECT_EQ(NextHeartbeatOf("owner").finished_size(), 1);
    return has_stored;
  }
};

TEST_F(CheckpointerTest, AShortBlockStoresNoWaypoint) { EXPECT_FALSE(BlockStoresWaypoint(0.2F)); }

TEST_F(CheckpointerTest, UnderChurnAShortBlockStoresOne) {
  loses_blocks = true;
  EXPECT_TRUE(BlockStoresWaypoint(0.2F));
}

TEST_F(CheckpointerTest, UnderChurnAVeryShortBlockStoresNone) {
  loses_blocks = true;
  EXPECT_FALSE(BlockStoresWaypoint(0.03F));
}

}  // namespace
}  // namespace nearjoin
