#include "cluster/worker/elevator.h"

#include "cluster/worker/trio.h"

namespace nearjoin {
namespace {

using testing::ElementsAreArray;

// Each of three stripes has all eight rows. Two queries are worth a load.
class ElevatorTest : public Trio {
 protected:
  ElevatorTest() {
    plan.mutable_layout()->set_values_on_scratch(true);
    plan.mutable_layout()->set_has_elevator(true);
    plan.mutable_layout()->set_piece_rows(8);
    plan.mutable_layout()->set_coded_rows(1000);
    context.work = std::make_shared<Work>(plan, Resources{store, runtime.pool(), runtime.scratch(), nullptr});
    elevator.emplace(context, relay.emplace(context, Findings()),
                     Elevator::Hooks{[this](uint32_t stripe) { return with_tiles.contains(stripe); },
                                     [this](double /*seconds*/) { ++loads; },
                                     [this](const Error& /*error*/) { ++errors; }});
    rows = context.work->ReadChunk({}, {}).first;
    for (uint32_t stripe = 0; stripe < 3; ++stripe)
      stripes.push_back(
          context.work->BuildStripe(nullptr, {}, stripe, {context.work->HoldOnScratch(AsSlices(rows), {})})
              .stripe);
  }

  void Offer(uint32_t stripe, uint64_t queries, double since, bool is_shared = false) {
    queues[stripe] = {stripes[stripe], queries, since, is_shared};
  }

  std::optional<uint32_t> SteerAfterLoading() {
    elevator->Steer(queues);
    runtime.Settle();
    return elevator->Steer(queues);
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
  std::optional<FindingsRelay> relay;
  std::set<uint32_t> with_tiles;
  int loads = 0;
  int errors = 0;
  std::optional<Elevator> elevator;
  Batch rows;
  std::vector<std::shared_ptr<const StripeLog>> stripes;
  std::map<uint32_t, Elevator::Queue> queues;
};

TEST_F(ElevatorTest, AFewQueriesFetchTheirValuesAndManyHaveThemLoaded) {
  Offer(0, 1, 0);
  EXPECT_EQ(elevator->Steer(queues), std::nullopt) << "It has no codes yet.";
  EXPECT_EQ(SteerAfterLoading(), 0);
  queues.clear();
  Offer(1, 1, 0);
  EXPECT_EQ(SteerAfterLoading(), 1);
  queues.clear();

  Offer(0, 1, 0);
  EXPECT_EQ(elevator->Steer(queues), 0);
  EXPECT_TRUE(ReadsTheDisk(0));
  const Candidates fetched = Search(0);

  Offer(0, 2, 0);
  EXPECT_EQ(elevator->Steer(queues), std::nullopt);
  EXPECT_TRUE(elevator->is_loading());
  EXPECT_EQ(SteerAfterLoading(), 0);
  EXPECT_FALSE(ReadsTheDisk(0));
  EXPECT_EQ(fetched.size(), 8);
  EXPECT_TRUE(Search(0).rows->Equals(*fetched.rows));
  EXPECT_THAT(Search(0).offsets, ElementsAreArray(fetched.offsets));
}

TEST_F(ElevatorTest, ItStaysWhileTilesWaitAndThenTakesTheLongestWaitWithRoomForOneStripe) {
  Offer(0, 2, 5);
  EXPECT_EQ(SteerAfterLoading(), 0);
  Offer(1, 2, 3);
  Offer(2, 2, 1);
  EXPECT_EQ(SteerAfterLoading(), 0);

  queues.erase(0);
  with_tiles = {0};
  EXPECT_EQ(SteerAfterLoading(), std::nullopt);
  with_tiles.clear();
  EXPECT_EQ(SteerAfterLoading(), 2);
  EXPECT_EQ(loads, 2);
  EXPECT_TRUE(ReadsTheDisk(0));
  EXPECT_FALSE(ReadsTheDisk(2));
}

TEST_F(ElevatorTest, AStripeThatNoOtherWorkerHoldsGoesFirst) {
  Offer(0, 2, 0, /*is_shared=*/true);
  EXPECT_EQ(SteerAfterLoading(), 0);
  Offer(1, 2, 9);
  EXPECT_EQ(SteerAfterLoading(), 1);
}

TEST_F(ElevatorTest, ALoadThatFailsIsReportedAndTriedAgain) {
  Offer(0, 2, 0);
  elevator->Steer(queues);
  runtime.FailNextWork(Error(ErrorKind::kUnavailable, "no files left"));
  EXPECT_EQ(errors, 1);
  EXPECT_EQ(SteerAfterLoading(), 0);
  EXPECT_FALSE(ReadsTheDisk(0));
}

}  // namespace
}  // namespace nearjoin
