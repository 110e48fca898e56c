#include "cluster/worker/trio.h"

namespace nearjoin {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class OwnerTest : public Trio {
 protected:
  OwnerTest() {
    LoadStripe();
    Order("owner", {Block(0)});
  }

  // Both holders are offered the tile, and "a" claims it first.
  Letter TileForA() {
    DeliverAll();
    Deliver(Take("claim from a to owner"));
    Letter tile = Take("tile_batch from owner to a");
    while (!mail.empty()) DeliverAll();
    return tile;
  }

  Receipt FinalReceipt() {
    while (!mail.empty()) DeliverAll();
    return NextHeartbeatOf("owner").finished().at(0).receipt();
  }
};

TEST_F(OwnerTest, ATileIsOfferedToTwoHoldersAndGoesToTheFirstThatClaimsIt) {
  EXPECT_THAT(Mail(), UnorderedElementsAre("offer from owner to a", "offer from owner to b"));
  DeliverAll();
  Deliver(Take("claim from b to owner"));
  EXPECT_THAT(Mail(),
              ElementsAre("claim from a to owner", "withdraw from owner to a", "tile_batch from owner to b"));
  DeliverAll();
  EXPECT_THAT(Mail(), Contains("result from b to owner"));

  const Receipt receipt = FinalReceipt();
  EXPECT_EQ(receipt.parts().at(0).rows(), 4);
  EXPECT_EQ(store.Stat("/out/" + receipt.parts(0).path()).value().size, receipt.parts(0).size());
}

TEST_F(OwnerTest, ALostTileIsOfferedAgainOnlyToItsHolder) {
  TileForA();
  Wait(1.5);
  EXPECT_THAT(Mail(), ElementsAre("offer from owner to a"));
  EXPECT_EQ(FinalReceipt().counters().tiles_redone(), 1);
}

TEST_F(OwnerTest, TheTileOfAHolderThatLeavesTheJobGoesToAnotherAtOnce) {
  TileForA();
  holders = {"b"};
  Order("owner", {Block(0)});
  Wait(0.2);
  EXPECT_THAT(Mail(), ElementsAre("offer from owner to b"));
  EXPECT_EQ(FinalReceipt().queries(), 4);
}

TEST_F(OwnerTest, AHolderThatGivesUpTheStripeStillScoresTheTileThatItClaimed) {
  const Letter tile = TileForA();
  bystanders = {"a"};
  holders = {"b"};
  Order("a");
  Order("owner", {Block(0)});
  Deliver(tile);
  Wait(0.5);
  EXPECT_THAT(Mail(), ElementsAre("result from a to owner"));
  EXPECT_EQ(FinalReceipt().counters().tiles_redone(), 0);
}

TEST_F(OwnerTest, ALostTileOfAHolderThatGaveUpTheStripeGoesToAnother) {
  TileForA();
  bystanders = {"a"};
  holders = {"b"};
  Order("owner", {Block(0)});
  Wait(1.5);
  EXPECT_THAT(Mail(), ElementsAre("offer from owner to b"));
  EXPECT_EQ(FinalReceipt().queries(), 4);
}

TEST_F(OwnerTest, AResultFromOtherRowsIsNeverWritten) {
  Deliver(TileForA());
  Letter result = Take("result from a to owner");
  result.message.mutable_peer()->mutable_result()->mutable_tiles(0)->set_stripe_fingerprint(1);
  Deliver(result);
  const Heartbeat& heartbeat = NextHeartbeatOf("owner");
  EXPECT_THAT(heartbeat.finished(), IsEmpty());
  EXPECT_THAT(heartbeat.failure().message(), testing::HasSubstr("cut the base alike"));
}

TEST_F(OwnerTest, AResultThatComesTwiceCountsOnce) {
  Deliver(TileForA());
  const Letter result = Take("result from a to owner");
  Deliver(result);
  Deliver(result);
  EXPECT_EQ(FinalReceipt().counters().tiles(), 1);
}

TEST_F(OwnerTest, ADamagedResultIsScoredAgainAndASecondOneIsReported) {
  const auto damage_a_result = [&] {
    Deliver(TileForA());
    Letter result = Take("result from a to owner");
    ++result.message.mutable_peer()
          ->mutable_result()
          ->mutable_tiles(0)
          ->mutable_candidates()
          ->mutable_rows()
          ->front();
    Deliver(result);
  };
  damage_a_result();
  EXPECT_THAT(NextHeartbeatOf("owner").garbled(), IsEmpty());
  damage_a_result();
  EXPECT_THAT(NextHeartbeatOf("owner").garbled(), ElementsAre("a"));
  EXPECT_EQ(FinalReceipt().queries(), 4);
}

// The block has far fewer queries than a full tile.
class SmallTileTest : public Trio {
 protected:
  SmallTileTest() : Trio(1000) { holders = {"a"}; }
};

TEST_F(SmallTileTest, ItIsSentWithoutAnOffer) {
  LoadStripe();
  Order("owner", {Block(0)});
  EXPECT_THAT(Mail(), ElementsAre("tile_batch from owner to a"));
  DeliverAll();
  EXPECT_THAT(Mail(), ElementsAre("result from a to owner"));
}

TEST_F(SmallTileTest, AHolderThatIsNotReadyDeclinesItAndIsThenOfferedIt) {
  store_permits = 0;
  Order("a");
  store_permits = 1;
  Order("owner", {Block(0)});
  Deliver(Take("tile_batch from owner to a"));
  Deliver(Take("decline from a to owner"));
  EXPECT_THAT(Mail(), ElementsAre("offer from owner to a"));

  LoadStripe();
  const Receipt receipt = NextHeartbeatOf("owner").finished().at(0).receipt();
  EXPECT_EQ(receipt.queries(), 8);
  EXPECT_EQ(receipt.counters().tiles_redone(), 0);
}

class FarTileTest : public Trio {
 protected:
  FarTileTest() : Trio(/*block_rows=*/64, /*stripes=*/64) {
    for (uint32_t step = 0; step < Block(0).step; ++step) {
      for (uint32_t index = 0; index < StepAt(plan, step).tasks(); ++index) Make({step, index});
    }
    Order("owner");
    for (int tick = 0; tick < 10; ++tick, Wait(0.1)) LoadStripe();
    Order("owner", {Block(0)});
  }

  bool IsLoneOffer() const { return mail.size() == 1 && mail.front().message.peer().has_offer(); }
};

TEST_F(FarTileTest, OnceVisitsFindNothingOneHolderHasAHeadStart) {
  while (!mail.empty() && !IsLoneOffer()) DeliverAll();
  ASSERT_TRUE(IsLoneOffer());
  const std::string other = std::exchange(mail, {}).front().to == "a" ? "b" : "a";
  Wait(0.2);
  EXPECT_THAT(Mail(), Contains("offer from owner to " + other));
}

}  // namespace
}  // namespace nearjoin
