#include "cluster/worker/delivery.h"
#include "cluster/worker/trio.h"

namespace nearjoin {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class HolderTest : public Trio {
 protected:
  HolderTest() { holders = {"a"}; }

  void Tell(TileKeys* (PeerMessage::*kind)(), uint32_t block) {
    Message message;
    message.mutable_peer()->set_plan_id(plan.run_id());
    AddKey(*(message.mutable_peer()->*kind)(), Block(block), 0, 0);
    Deliver({"owner", "a", message});
  }

  uint32_t ClaimedBlock() { return Take("claim from a to owner").message.peer().claim().task().index(); }
};

TEST_F(HolderTest, AnOfferWaitsUntilTheStripeIsLoaded) {
  store_permits = 0;
  Order("a");
  Tell(&PeerMessage::mutable_offer, 0);
  EXPECT_THAT(NextHeartbeatOf("a").loading_stripes(), ElementsAre(0));
  EXPECT_THAT(Mail(), IsEmpty());
  store_permits = 1;
  Order("a");
  EXPECT_THAT(Mail(), ElementsAre("claim from a to owner"));
}

TEST_F(HolderTest, ItClaimsOnlyWhatItHasRoomForAndThenTheOldestBlock) {
  LoadStripe();
  for (uint32_t place = 0; place < plan.layout().tiles_per_worker(); ++place) {
    Tell(&PeerMessage::mutable_offer, 10 + place);
    EXPECT_EQ(ClaimedBlock(), 10 + place);
  }
  Tell(&PeerMessage::mutable_offer, 5);
  Tell(&PeerMessage::mutable_offer, 3);
  EXPECT_THAT(Mail(), IsEmpty());
  Tell(&PeerMessage::mutable_withdraw, 10);
  EXPECT_EQ(ClaimedBlock(), 3);
  // Claims that get no answer lapse.
  Wait(0.5);
  EXPECT_EQ(ClaimedBlock(), 5);
}

TEST_F(HolderTest, ADamagedTileIsDeclined) {
  LoadStripe();
  Order("owner", {Block(0)});
  DeliverAll();
  DeliverAll();
  Letter tile = Take("tile_batch from owner to a");
  ++tile.message.mutable_peer()->mutable_tile_batch()->mutable_packed()->mutable_queries()->front();
  Deliver(tile);
  EXPECT_THAT(Mail(), ElementsAre("decline from a to owner"));
  EXPECT_FALSE(NextHeartbeatOf("a").has_failure());
}

TEST_F(HolderTest, HoldersThatStartTogetherReadEachChunkOnce) {
  holders = {"a", "b"};
  LoadStripe();
  const std::vector reads{NextHeartbeatOf("a").store().calls(), NextHeartbeatOf("b").store().calls()};
  EXPECT_THAT(reads, testing::UnorderedElementsAre(0, 1));
  for (const Address& holder : holders) EXPECT_THAT(NextHeartbeatOf(holder).ready_stripes(), Contains(0));
}

}  // namespace
}  // namespace nearjoin
