#include "cluster/worker/elevator.h"

#include "cluster/worker/trio.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

// Each of three stripes has all eight rows eight times. Two queries are worth a stop.
class ElevatorTest : public Trio {
 protected:
  ElevatorTest() {
    plan.mutable_layout()->set_values_on_scratch(true);
    plan.mutable_layout()->set_has_elevator(true);
    plan.mutable_layout()->set_piece_rows(64);
    plan.mutable_layout()->set_coded_rows(1000);
    context.work = std::make_shared<Work>(plan, Resources{store, runtime.pool(), runtime.scratch(), nullptr});
    elevator.emplace(context, relay.emplace(context, Broadcasts()),
                     Elevator::Hooks{[this](uint32_t stripe) { return stripes.at(stripe); },
                                     [this](double /*seconds*/) { ++stops; },
                                     [this](const Error& /*error*/) { ++errors; }});
    rows = context.work->ReadChunk({}, {}).first;
    for (uint32_t stripe = 0; stripe < 3; ++stripe)
      stripes.push_back(context.work
                            ->BuildStripe(nullptr, {}, stripe,
                                          std::vector(8, context.work->HoldOnScratch(AsSlices(rows), {})))
                            .stripe);
  }

  void Offer(uint32_t stripe, uint32_t queries, TileKey::Standing standing = TileKey::VISITOR,
             uint32_t block = 0) {
    TileKey key;
    key.set_stripe(stripe);
    key.set_visit(++offered);
    key.set_queries(queries);
    key.set_standing(standing);
    Ticket ticket("owner", TaskId{.index = block}.ToProto(), key);
    ticket.offered_at = runtime.Now();
    runtime.Advance(0.01);
    elevator->Add(ticket);
  }

  // Of the tile that is served next, after any stop. Tiles are numbered from 1.
  std::optional<uint64_t> Serve(std::optional<double> idle_seconds = 0) {
    elevator->Steer(idle_seconds);
    runtime.Settle();
    const Elevator::Line* line = elevator->Steer(idle_seconds);
    if (line == nullptr) return std::nullopt;
    const Ticket first = *line->tickets.begin();
    elevator->Remove(first);
    return first.visit;
  }

  std::vector<uint64_t> ServeAll() {
    std::vector<uint64_t> served;
    while (const auto next = Serve()) served.push_back(*next);
    return served;
  }

  // Meanwhile a large tile always waits, at each of the first two stripes in turn.
  std::vector<uint64_t> ServeAmidATrickle(size_t tiles) {
    std::vector<uint64_t> served;
    for (uint32_t next = 0; served.size() < tiles; served.push_back(Serve().value())) {
      if (served.empty() || served.back() == offered) Offer(next++ % 2, 16);
    }
    return served;
  }

  Candidates Search(uint32_t stripe) const {
    TileInput tile{{rows}};
    for (int query = 0; query < rows->num_rows(); ++query) {
      tile.floors.add_merits(-INFINITY);
      tile.floors.add_id_keys(UINT64_MAX);
    }
    return context.work->Score(*stripes[stripe], {}, Step::SCORE, tile).candidates;
  }

  bool ReadsTheDisk(uint32_t stripe) {
    const uint64_t before = runtime.scratch().effort_bytes();
    Search(stripe);
    return runtime.scratch().effort_bytes() > before;
  }

  ScriptedRuntime runtime{"holder", store};
  JobContext context{runtime, "run", [] {}};
  std::optional<BroadcastRelay> relay;
  uint64_t offered = 0;
  int stops = 0;
  int errors = 0;
  std::optional<Elevator> elevator;
  Batch rows;
  std::vector<std::shared_ptr<const StripeLog>> stripes;
};

TEST_F(ElevatorTest, OnACodedStripeAFewQueriesFetchTheirValuesAndManyHaveThemLoaded) {
  Offer(0, 1);
  Offer(1, 1);
  EXPECT_THAT(ServeAll(), ElementsAre(1, 2));
  EXPECT_EQ(stops, 2);

  Offer(0, 1);
  EXPECT_EQ(Serve(), 3);
  EXPECT_TRUE(ReadsTheDisk(0));
  const Candidates fetched = Search(0);

  Offer(0, 2);
  EXPECT_EQ(Serve(), 4);
  EXPECT_FALSE(ReadsTheDisk(0));
  EXPECT_EQ(fetched.size(), 8);
  EXPECT_TRUE(Search(0).rows->Equals(*fetched.rows));
  EXPECT_THAT(Search(0).offsets, ElementsAreArray(fetched.offsets));
}

TEST_F(ElevatorTest, ItStaysWhileTilesWaitAndLeavesOnlyOnceTheyHaveEnded) {
  Offer(0, 16);
  Offer(1, 16);
  EXPECT_EQ(Serve(), 1);
  Offer(0, 16);
  EXPECT_EQ(Serve(/*idle_seconds=*/std::nullopt), 3);
  EXPECT_EQ(Serve(/*idle_seconds=*/std::nullopt), std::nullopt);
  EXPECT_EQ(Serve(), 2);
  EXPECT_EQ(stops, 2);
}

TEST_F(ElevatorTest, HomesComeFirstAtAStopAndTilesOfOtherCopiesLastOfAll) {
  Offer(2, 16, TileKey::SPARE);
  Offer(2, 16);
  Offer(0, 16);
  Offer(0, 16, TileKey::HOME);
  Offer(2, 16, TileKey::HOME);
  EXPECT_THAT(ServeAll(), ElementsAre(4, 3, 5, 2, 1));
}

TEST_F(ElevatorTest, LargerTilesDoNotCallItAwayFromAStop) {
  Offer(2, 2);
  Offer(2, 2);
  EXPECT_EQ(Serve(), 1);
  Offer(0, 16, TileKey::HOME);
  EXPECT_THAT(ServeAll(), ElementsAre(2, 3));
}

TEST_F(ElevatorTest, AFewTilesGetTheirStopInTheFirstSweepThoughManyKeepComingForOtherStripes) {
  Offer(2, 2);
  EXPECT_THAT(ServeAmidATrickle(5), ElementsAre(2, 3, 1, 4, 5));
}

TEST_F(ElevatorTest, NewBlocksAtAHotStripeDoNotHoldItWhileAnOlderOneWaitsElsewhere) {
  Offer(0, 16);
  Offer(1, 2);
  EXPECT_EQ(Serve(), 1);
  Offer(0, 16, TileKey::VISITOR, /*block=*/1);
  EXPECT_THAT(ServeAll(), ElementsAre(2, 3));
}

TEST_F(ElevatorTest, NoDueTileWaitsWhileAnotherStripeHasTwoStops) {
  std::mt19937 random(1);
  std::map<uint64_t, int> waiting;  // The stops before each tile came.
  for (uint32_t block = 0; block < 300; ++block) {
    for (uint32_t more = random() % 3; more > 0 || waiting.empty(); more -= more > 0 ? 1 : 0) {
      const auto standing = random() % 4 == 0 ? TileKey::HOME : TileKey::VISITOR;
      const uint32_t stripe = random() % 3;
      Offer(stripe, 2 + random() % 30, standing, block);
      waiting[offered] = stops;
    }
    const auto served = waiting.extract(Serve().value());
    ASSERT_LE(stops - served.mapped(), std::ssize(stripes)) << block;
  }
  EXPECT_GT(stops, 30);
}

TEST_F(ElevatorTest, TilesOfOtherCopiesStayLastHoweverLongTheyWait) {
  Offer(2, 16, TileKey::SPARE);
  EXPECT_THAT(ServeAmidATrickle(20), testing::Not(testing::Contains(1)));
}

TEST_F(ElevatorTest, ALaterBlocksHomeWaitsForTheEndOfTheStop) {
  Offer(0, 16, TileKey::HOME);
  Offer(1, 16);
  Offer(1, 16);
  EXPECT_EQ(Serve(), 1);
  EXPECT_EQ(Serve(), 2);
  Offer(0, 16, TileKey::HOME);
  EXPECT_THAT(ServeAll(), ElementsAre(3, 4));
}

TEST_F(ElevatorTest, ItOpensAStripeForTilesWithoutFloorsButServesThemOnlyAfterAnIdleWhile) {
  Offer(0, 16, TileKey::FLOORLESS);
  Offer(0, 16, TileKey::FLOORLESS);
  runtime.Advance(10);
  EXPECT_EQ(Serve(/*idle_seconds=*/0.5), std::nullopt);
  EXPECT_EQ(stops, 1);
  EXPECT_EQ(Serve(/*idle_seconds=*/10), 1);
  EXPECT_EQ(Serve(), 2);
}

TEST_F(ElevatorTest, AStopThatFailsIsReportedAndTriedAgain) {
  Offer(0, 16);
  runtime.Settle();
  elevator->Steer(0);
  runtime.FailNextWork(Error(ErrorKind::kUnavailable, "no files left"));
  EXPECT_EQ(errors, 1);
  EXPECT_EQ(Serve(), 1);
  EXPECT_FALSE(ReadsTheDisk(0));
}

}  // namespace
}  // namespace nearjoin
