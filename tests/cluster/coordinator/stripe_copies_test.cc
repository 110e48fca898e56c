#include "cluster/coordinator/stripe_copies.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <format>
#include <random>
#include <ranges>

#include "base/count_up.h"

namespace nearjoin {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

Layout LayoutOf(uint32_t stripes, uint32_t per_worker, uint32_t most) {
  Layout layout;
  layout.set_stripes(stripes);
  layout.set_stripes_per_worker(per_worker);
  layout.set_max_stripes_per_worker(most);
  return layout;
}

Heartbeat Holding(std::initializer_list<uint32_t> stripes) {
  Heartbeat heartbeat;
  heartbeat.mutable_ready_stripes()->Assign(stripes.begin(), stripes.end());
  return heartbeat;
}

std::vector<uint32_t> StripesOf(const StripeCopies& placement, const Address& worker) {
  Orders orders;
  placement.FillOrders(worker, orders);
  std::vector<uint32_t> stripes;
  for (const auto& holding : orders.holdings()) stripes.push_back(holding.stripe());
  return stripes;
}

std::vector<size_t> Copies(const StripeCopies& placement) {
  std::vector<size_t> copies;
  for (const auto& [stripe, holders] : placement.Holders()) copies.push_back(holders.size());
  return copies;
}

std::vector<Address> AddWorkers(StripeCopies& placement, uint32_t count,
                                const std::vector<float>& loads = {}) {
  std::vector<Address> workers;
  while (workers.size() < count)
    placement.Add(workers.emplace_back(std::format("w{}", workers.size())), {}, 0);
  if (!loads.empty()) placement.Weigh(loads);
  placement.StartLoading(0);
  placement.Repair(0);
  return workers;
}

using Outlook = StripeCopies::Outlook;

// These hold the job up with all their stripes, and the others idle for half of their time.
Outlook HeldUpBy(const StripeCopies& placement, const std::vector<Address>& slow) {
  Outlook outlook;
  for (const auto& [stripe, holders] : placement.Holders()) {
    for (const Address& holder : holders) outlook.workers[holder].idle_share = 0.5;
  }
  for (const Address& holder : slow) {
    const std::vector<uint32_t> stripes = StripesOf(placement, holder);
    outlook.cases.push_back({holder, 0.5, stripes, stripes.size()});
    outlook.workers[holder].idle_share = 0;
  }
  return outlook;
}

std::vector<uint32_t> Relieve(StripeCopies& placement, const std::vector<Address>& slow, double now) {
  return placement.Relieve(HeldUpBy(placement, slow), now);
}

void FinishLoads(StripeCopies& placement, double now) {
  for (const auto& [stripe, holders] : placement.Holders()) {
    for (const Address& holder : holders) placement.NoteReady(holder, stripe, now);
  }
}

TEST(StripeCopies, CopiesAreEven) {
  Layout layout = LayoutOf(20, 2, 3);
  layout.set_copies(4);
  StripeCopies placement(layout, 0, 1);
  AddWorkers(placement, 40);
  EXPECT_THAT(Copies(placement), Each(4));
  EXPECT_FALSE(placement.Ready());
  EXPECT_EQ(placement.reloads(), 0);
}

TEST(StripeCopies, AFleetThatHasGrownSharesOutThePlannedCopiesAndLoadsNoMore) {
  StripeCopies placement(LayoutOf(80, 8, 11), 0, 1);
  for (const Address& worker : AddWorkers(placement, 40))
    EXPECT_THAT(StripesOf(placement, worker), testing::SizeIs(2));
  EXPECT_THAT(Copies(placement), Each(1));
}

TEST(StripeCopies, WorkersThatAreReplacedInTurnSoonLoseNoStripe) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Layout layout = LayoutOf(8, 2, 3);
    layout.set_copies(2);
    StripeCopies placement(layout, 0, seed);
    std::vector<Address> workers = AddWorkers(placement, 8);
    // A load takes longer than a turn.
    for (size_t turn = 0; turn < 100; ++turn) {
      const auto now = static_cast<double>(10 + turn);
      placement.Remove(workers[turn]);
      ASSERT_TRUE(turn < 50 || placement.Ready()) << "seed " << seed;
      placement.Add(workers.emplace_back(std::format("new{}", turn)), {}, now);
      placement.Repair(now, /*is_churned=*/true);
      const Address& previous = workers[workers.size() - 2];
      for (const uint32_t stripe : StripesOf(placement, previous)) placement.NoteReady(previous, stripe, now);
      for (size_t older = turn + 1; older + 2 < workers.size(); ++older) {
        for (const uint32_t stripe : StripesOf(placement, workers[older]))
          placement.NoteReady(workers[older], stripe, now + 1);
      }
    }
  }
}

TEST(StripeCopies, WorkersThatAllCameTogetherGetTheirSharesUnderChurn) {
  StripeCopies placement(LayoutOf(2, 1, 1), 0, 1);
  for (int worker = 0; worker < 8; ++worker) placement.Add(std::to_string(worker), {}, 0);
  placement.StartLoading(0);
  placement.Repair(0, /*is_churned=*/true);
  EXPECT_THAT(Copies(placement), ElementsAre(4, 4));
}

TEST(StripeCopies, SharesAreSmallerFromAShortLifeUntilTheChurnEnds) {
  Layout layout = LayoutOf(8, 8, 8);
  layout.set_copies(8);
  layout.set_stripe_seconds(1);
  StripeCopies placement(layout, 0, 1);
  AddWorkers(placement, 8);
  const auto share_of_replacement = [&](const Address& worker, double now, bool is_churned) {
    placement.Remove(worker);
    placement.Add(worker, {}, now);
    placement.Repair(now, is_churned);
    return StripesOf(placement, worker).size();
  };
  EXPECT_EQ(share_of_replacement("w0", 1, /*is_churned=*/false), 8);
  EXPECT_EQ(share_of_replacement("w0", 100, /*is_churned=*/true), 8);
  EXPECT_EQ(share_of_replacement("w0", 101, /*is_churned=*/true), 3);
  EXPECT_EQ(share_of_replacement("w1", 200, /*is_churned=*/true), 3);
  placement.Repair(300, /*is_churned=*/false);
  EXPECT_THAT(Copies(placement), Each(8));
}

TEST(StripeCopies, WaitsASecondForReplacementsOnlyUnderChurn) {
  StripeCopies placement(LayoutOf(8, 1, 2), 0, 1);
  AddWorkers(placement, 8);
  auto reloads_at = [&, before = 0U](double now) mutable {
    placement.Repair(now, /*is_churned=*/true);
    return placement.reloads() - std::exchange(before, placement.reloads());
  };
  for (const char* worker : {"w1", "w2", "w3"}) placement.Remove(worker);
  EXPECT_EQ(reloads_at(20), 0);
  // One replacement does not wait for the others.
  placement.Add("new", {}, 20.1);
  EXPECT_EQ(reloads_at(20.1), 1);
  EXPECT_THAT(StripesOf(placement, "new"), testing::SizeIs(1));
  EXPECT_GT(reloads_at(21), 0);
  EXPECT_THAT(Copies(placement), Each(testing::Gt(0)));

  StripeCopies calm(LayoutOf(8, 1, 2), 0, 1);
  AddWorkers(calm, 8);
  calm.Remove("w0");
  calm.Repair(10);
  EXPECT_GT(calm.reloads(), 0);
}

TEST(StripeCopies, KeepsNoMoreOfAnEarlierJobsStripesThanFit) {
  StripeCopies placement(LayoutOf(6, 2, 3), 0, 1);
  placement.Add("a", Holding({0, 1, 2, 3, 4, 5}), 0);
  placement.Add("b", Holding({0, 1, 2, 3, 4, 5}), 0);
  EXPECT_THAT(StripesOf(placement, "a"), ElementsAre(0, 1, 2));
  EXPECT_THAT(StripesOf(placement, "b"), ElementsAre(3, 4, 5));
  EXPECT_TRUE(placement.Ready());
}

TEST(StripeCopies, EveryStripeIsHeldWithinMemoryAfterLosingAQuarter) {
  std::mt19937 random(0);
  for (uint32_t seed = 0; seed < 300; ++seed) {
    const uint32_t count = 1 + random() % 24;
    const uint32_t stripes = 1 + random() % 40;
    const uint32_t survivors = count - count / 4;
    const uint32_t each = std::min<uint32_t>(stripes, (stripes * (1 + random() % 3) + count - 1) / count);
    const uint32_t most = std::max(each + 1, (stripes + survivors - 1) / survivors);
    StripeCopies placement(LayoutOf(stripes, each, most), 0, seed);
    std::vector<Address> workers = AddWorkers(placement, count);
    std::ranges::shuffle(workers, random);
    for (; workers.size() > survivors; workers.pop_back()) placement.Remove(workers.back());
    for (int round = 0; round < 3; ++round) {
      placement.Repair(round);
      for (const Address& worker : workers) {
        EXPECT_LE(StripesOf(placement, worker).size(), most) << seed;
        for (const uint32_t stripe : StripesOf(placement, worker)) placement.NoteReady(worker, stripe, round);
      }
    }
    EXPECT_TRUE(placement.Ready()) << seed;
  }
}

TEST(StripeCopies, ANewLeaderKeepsWhatWorkersHoldOfThisPass) {
  StripeCopies placement(LayoutOf(2, 1, 2), 1, 1);
  placement.Add("a", Holding({0, 3}), 0);
  placement.Add("b", Holding({2, 4}), 0);
  placement.Repair(0);
  EXPECT_THAT(StripesOf(placement, "a"), ElementsAre(3));
  EXPECT_THAT(StripesOf(placement, "b"), ElementsAre(2));
  EXPECT_TRUE(placement.Ready());
}

TEST(StripeCopies, ThousandsOfUnequalStripesGiveEqualLoads) {
  std::mt19937 random(0);
  std::vector<float> loads(6 * 820);
  for (float& load : loads) load = std::uniform_real_distribution(0.2F, 1.8F)(random);
  StripeCopies placement(LayoutOf(loads.size(), 6, 8), 0, 1);
  for (const Address& worker : AddWorkers(placement, 820, loads)) {
    double sum = 0;
    for (const uint32_t stripe : StripesOf(placement, worker)) sum += loads[stripe];
    EXPECT_NEAR(sum, 6, 0.15);
  }
  EXPECT_THAT(Copies(placement), Each(1));
}

TEST(StripeCopies, HeavyStripesGetCopiesFromTheStartButOnlyAThirdMoreInAll) {
  std::vector<float> loads(150, 1);
  std::fill_n(loads.begin(), 5, 1000);
  StripeCopies placement(LayoutOf(loads.size(), 3, 4), 0, 1);
  AddWorkers(placement, 50, loads);
  const std::vector<size_t> copies = Copies(placement);
  EXPECT_THAT(std::span(copies).first(5), Each(11));
  EXPECT_THAT(std::span(copies).subspan(5), Each(1));
  EXPECT_EQ(placement.reloads(), 0);
}

TEST(StripeCopies, AfterALossNoStripeThatWasPlannedWithTwoCopiesKeepsJustOne) {
  Layout layout = LayoutOf(32, 2, 3);
  layout.set_copies(2);
  StripeCopies placement(layout, 0, 1);
  for (const Address& worker : AddWorkers(placement, 32) | std::views::take(8)) placement.Remove(worker);
  placement.Repair(1);
  EXPECT_THAT(Copies(placement), Each(testing::Ge(2)));
}

// Eight workers with two lone stripes each, which take 5 s to load.
class EightHolders : public testing::Test {
 protected:
  static Layout Timed() {
    Layout layout = LayoutOf(16, 2, 4);
    layout.set_stripe_seconds(5);
    return layout;
  }

  StripeCopies placement_{Timed(), 0, 1};
  std::vector<Address> workers_ = AddWorkers(placement_, 8);
};

TEST_F(EightHolders, OneThatHoldsTheJobUpIsRelievedOfEachStripeOnce) {
  FinishLoads(placement_, 0);
  EXPECT_THAT(Relieve(placement_, {}, 100), IsEmpty());
  EXPECT_EQ(Relieve(placement_, {"w3"}, 104), StripesOf(placement_, "w3"));
  EXPECT_TRUE(placement_.AwaitsHelp("w3", 115));
  EXPECT_THAT(Relieve(placement_, {"w3"}, 115), IsEmpty());
  FinishLoads(placement_, 116);
  EXPECT_FALSE(placement_.AwaitsHelp("w3", 116));
  EXPECT_THAT(Relieve(placement_, {"w3"}, 500), IsEmpty());
}

TEST_F(EightHolders, OnlyTheLongestLinesGetCopiesAndOnlyOnWorkersThatHaveTime) {
  FinishLoads(placement_, 0);
  Outlook outlook = HeldUpBy(placement_, {"w3"});
  outlook.cases.at(0).most_copies = 1;
  outlook.workers.clear();
  EXPECT_THAT(placement_.Relieve(outlook, 100), IsEmpty());
  outlook.workers["w2"].idle_share = 0.3;
  outlook.workers["w5"].idle_share = 0.6;
  EXPECT_THAT(placement_.Relieve(outlook, 110), ElementsAre(outlook.cases.at(0).stripes.at(0)));
  EXPECT_THAT(StripesOf(placement_, "w5"), testing::SizeIs(3));
}

TEST_F(EightHolders, TheOneThatIsBehindGivesItsStripeItselfOnlyIfTheReadersLackItsRows) {
  FinishLoads(placement_, 0);
  const auto sources_after = [&](const Address& slow, bool readers_lack_rows) {
    Outlook outlook = HeldUpBy(placement_, {slow});
    outlook.cases.at(0).most_copies = 1;
    outlook.readers_lack_rows = readers_lack_rows;
    EXPECT_THAT(placement_.Relieve(outlook, 110), testing::SizeIs(1));
    Orders orders;
    for (const Address& worker : workers_) placement_.FillOrders(worker, orders);
    std::vector<Address> sources;
    for (const auto& holding : orders.holdings())
      std::ranges::copy(holding.sources(), std::back_inserter(sources));
    return sources;
  };
  EXPECT_THAT(sources_after("w4", /*readers_lack_rows=*/false), IsEmpty());
  EXPECT_THAT(sources_after("w3", /*readers_lack_rows=*/true), ElementsAre("w3"));
}

TEST_F(EightHolders, OneThatAloneLacksCpuTimeGetsCopiesWhileMostBlocksAreToCome) {
  FinishLoads(placement_, 0);
  Outlook outlook{.most_blocks_are_to_come = true};
  const auto copies_after_a_look = [&] {
    placement_.Relieve(outlook, 100);
    placement_.Repair(100);
    return placement_.reloads();
  };
  for (const Address& worker : workers_) outlook.workers[worker] = {.slowness = 3, .lacks_cpu = true};
  EXPECT_EQ(copies_after_a_look(), 0) << "all are as slow";
  outlook.workers["w3"] = {.slowness = 9};
  EXPECT_EQ(copies_after_a_look(), 0) << "it may be a moment's";
  outlook.workers["w3"].lacks_cpu = true;
  outlook.most_blocks_are_to_come = false;
  EXPECT_EQ(copies_after_a_look(), 0) << "the others' idleness can tell";
  outlook.most_blocks_are_to_come = true;
  const uint32_t copies = copies_after_a_look();
  for (const uint32_t stripe : StripesOf(placement_, "w3")) EXPECT_GT(Copies(placement_)[stripe], 1);
  outlook.workers["w3"].slowness = 10;
  EXPECT_EQ(copies_after_a_look(), copies);
}

TEST_F(EightHolders, ALoadIsLateOnceItHasOutlastedMostOthersAndTheReading) {
  const std::vector<uint32_t> stuck = StripesOf(placement_, "w3");
  EXPECT_THAT(Relieve(placement_, {}, 200), IsEmpty());
  for (const Address& worker : workers_) {
    for (const uint32_t stripe : StripesOf(placement_, worker)) {
      if (stripe != stuck.at(1)) placement_.NoteReady(worker, stripe, 200);
    }
  }
  EXPECT_THAT(placement_.Relieve({.awaits_store = true}, 300), IsEmpty());
  EXPECT_THAT(Relieve(placement_, {}, 310), IsEmpty());
  EXPECT_THAT(Relieve(placement_, {}, 315), ElementsAre(stuck.at(1)));
  EXPECT_THAT(Relieve(placement_, {}, 340), IsEmpty());
  EXPECT_THAT(Relieve(placement_, {}, 400), ElementsAre(stuck.at(1)));
}

TEST_F(EightHolders, ACopyThatNeverLoadsIsGivenUp) {
  FinishLoads(placement_, 0);
  EXPECT_EQ(Relieve(placement_, {"w3"}, 100), StripesOf(placement_, "w3"));
  EXPECT_EQ(Relieve(placement_, {"w3"}, 200), StripesOf(placement_, "w3"));
}

TEST_F(EightHolders, NoHolderIsRelievedWhileALostStripeIsRebuilt) {
  FinishLoads(placement_, 0);
  placement_.Remove("w0");
  placement_.Repair(90);
  EXPECT_THAT(Relieve(placement_, {"w3"}, 100), IsEmpty());
  FinishLoads(placement_, 100);
  EXPECT_THAT(Relieve(placement_, {"w3"}, 104), testing::Not(IsEmpty()));
}

TEST_F(EightHolders, OneThatReturnsCallsOffTheRepairsOfItsStripesOnce) {
  FinishLoads(placement_, 0);
  const std::vector<uint32_t> own = StripesOf(placement_, "w0");
  for (const bool is_first : {true, false}) {
    placement_.Remove("w0");
    placement_.Repair(90);
    placement_.Add("w0", Holding({own.at(0), own.at(1)}), 91);
    placement_.Repair(91);
    EXPECT_TRUE(placement_.Ready());
    for (const uint32_t stripe : own) EXPECT_EQ(Copies(placement_)[stripe] == 1, is_first);
  }
}

TEST_F(EightHolders, OneThatRestartsDuringTheFirstLoadTakesItsShareBack) {
  placement_.Remove("w0");
  placement_.Repair(1);
  placement_.Add("w0", {}, 1.5);
  placement_.Repair(1.5);
  for (const Address& worker : workers_) EXPECT_THAT(StripesOf(placement_, worker), testing::SizeIs(2));
}

TEST(StripeCopies, AWholeQuarterOfSlowHoldersIsRelieved) {
  StripeCopies placement(LayoutOf(4, 1, 2), 0, 1);
  for (uint32_t stripe = 0; const char* worker : {"a", "b", "c", "slow"})
    placement.Add(worker, Holding({stripe++}), 0);
  placement.StartLoading(0);
  EXPECT_THAT(Relieve(placement, {"slow"}, 100), ElementsAre(3));
}

TEST(StripeCopies, AFullWorkerDropsASecondCopyToRelieveAnotherButNeverARelief) {
  StripeCopies placement(LayoutOf(5, 1, 1), 0, 1);
  for (const auto& [worker, stripe] :
       std::map<Address, uint32_t>{{"a", 0}, {"b", 0}, {"c", 1}, {"d", 2}, {"slow", 3}, {"slower", 4}})
    placement.Add(worker, Holding({stripe}), 0);
  placement.StartLoading(0);
  EXPECT_THAT(Relieve(placement, {"slow"}, 100), ElementsAre(3));
  EXPECT_THAT(Copies(placement), ElementsAre(1, 1, 1, 2, 1));
  FinishLoads(placement, 101);
  EXPECT_THAT(Relieve(placement, {"slower"}, 200), IsEmpty());
}

TEST(StripeCopies, AStripeWhoseHoldersAreAllBehindGetsTwiceItsCopies) {
  std::vector<float> loads(600, 1);
  loads[7] = 10;
  StripeCopies placement(LayoutOf(loads.size(), 6, 8), 0, 1);
  AddWorkers(placement, 100, loads);
  FinishLoads(placement, 0);
  const size_t copies = Copies(placement)[7];
  ASSERT_GT(copies, 1);
  Outlook outlook = HeldUpBy(placement, placement.Holders().at(7));
  for (HoldUps::Case& each : outlook.cases) each.stripes = {7};
  for (const double now : {100, 110, 120}) {
    placement.Relieve(outlook, now);
    FinishLoads(placement, now);
  }
  EXPECT_EQ(Copies(placement)[7], 2 * copies);
}

TEST(StripeCopies, ManyHoldersAreRelievedAFewAtATimeAndTheWorstFirst) {
  StripeCopies placement(LayoutOf(9 * 640, 9, 13), 0, 1);
  std::vector<Address> slow = AddWorkers(placement, 640);
  slow.resize(100);
  FinishLoads(placement, 0);
  const Outlook outlook = HeldUpBy(placement, slow);
  EXPECT_THAT(placement.Relieve(outlook, 100), testing::IsSupersetOf(outlook.cases.at(0).stripes));
  EXPECT_THAT(placement.Relieve(outlook, 104), IsEmpty());
  EXPECT_EQ(placement.reloads(), 40);
  FinishLoads(placement, 104);
  EXPECT_THAT(placement.Relieve(outlook, 108), testing::SizeIs(40));
}

TEST(StripeCopies, ALostStripeTakesThePlaceOfALightCopyAndNotOfAHeavyOne) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    StripeCopies placement(LayoutOf(4, 2, 2), 0, seed);
    for (const char* worker : {"a", "b"}) placement.Add(worker, Holding({0, 1}), 0);
    for (const char* worker : {"c", "d"}) placement.Add(worker, Holding({0, 2}), 0);
    placement.Weigh(std::vector<float>{30, 1, 1, 1});
    placement.StartLoading(0);
    placement.Repair(0);
    EXPECT_EQ(Copies(placement)[0], 4);
    EXPECT_EQ(Copies(placement)[3], 1);
  }
}

// Five hot clusters of 24 stripes have 63% of the load, and the others' loads differ by their clusters.
TEST(StripeCopies, HotStripesAreSpreadAndColdNeighboursHeldTogetherWithEvenLoads) {
  constexpr uint32_t kWorkers = 600;
  std::mt19937 random(0);
  std::vector<float> loads(4 * kWorkers);
  for (size_t first = 0; first < loads.size(); first += 4)
    std::fill_n(&loads[first], 4,
                std::uniform_real_distribution(0.6F, 1.4F)(random) * 0.37F * kWorkers / 2280);
  for (size_t first = 0; first < loads.size(); first += 480)
    std::fill_n(&loads[first], 24, 0.63F * kWorkers / 120);
  StripeCopies placement(LayoutOf(loads.size(), 4, 8), 0, 1);
  for (uint32_t worker = 0; worker < kWorkers; ++worker) placement.Add(std::to_string(worker), {}, 0);
  placement.Weigh(loads);
  placement.Group(CountUpTo(loads.size()));
  placement.StartLoading(0);
  placement.Repair(0);

  const auto holders = placement.Holders();
  WorkLeft left(loads.size());
  size_t copies = 0;
  size_t together = 0;
  for (const auto& [stripe, own] : holders) {
    for (const Address& holder : own) left.Add(holder, stripe, loads[stripe]);
    copies += own.size();
    together += stripe > 0 && own == holders.at(stripe - 1) ? 1 : 0;
    EXPECT_GE(own.size(), loads[stripe] > 1 ? 5 : 1);
  }
  left.EvenOut();
  for (uint32_t worker = 0; worker < kWorkers; ++worker) {
    EXPECT_LE(left.Of(std::to_string(worker)), 1.15);
    EXPECT_LE(StripesOf(placement, std::to_string(worker)).size(), 6);
  }
  EXPECT_LE(copies, loads.size() + 5 * 120);
  EXPECT_GT(together, loads.size() * 2 / 3);
}

TEST(StripeCopies, ScatteredNeighboursShareNoWorkerInAnyPass) {
  constexpr uint32_t kWorkers = 40;
  constexpr uint32_t kStripes = 9 * kWorkers;
  std::vector<uint32_t> order = CountUpTo(2 * kStripes);
  std::mt19937 random(0);
  for (const uint32_t pass : {0, 1})
    std::ranges::shuffle(std::span(order).subspan(pass * kStripes, kStripes), random);
  for (const uint32_t pass : {0, 1}) {
    StripeCopies placement(LayoutOf(kStripes, 9, 12), pass, 1);
    placement.Scatter(order);
    for (const Address& worker : AddWorkers(placement, kWorkers))
      EXPECT_THAT(StripesOf(placement, worker), testing::SizeIs(9));
    EXPECT_THAT(Copies(placement), Each(1));
    const auto holders = placement.Holders();
    for (uint32_t first = pass * kStripes; first + kWorkers <= (pass + 1) * kStripes; ++first) {
      std::set<Address> near;
      for (const uint32_t stripe : std::span(order).subspan(first, kWorkers))
        near.insert(holders.at(stripe)[0]);
      EXPECT_EQ(near.size(), kWorkers);
    }
  }
}

TEST(StripeCopies, ScatteringLeavesWhatIsHeldAndOverfillsNoWorker) {
  StripeCopies placement(LayoutOf(9, 3, 3), 0, 1);
  placement.Add("warm", Holding({4, 5, 6}), 0);
  placement.Scatter(CountUpTo(9));
  for (const Address& worker : AddWorkers(placement, 2))
    EXPECT_THAT(StripesOf(placement, worker), testing::SizeIs(3));
  EXPECT_THAT(StripesOf(placement, "warm"), ElementsAre(4, 5, 6));
  EXPECT_THAT(Copies(placement), Each(1));
}

TEST(StripeCopies, ASmallerHotClusterIsSpreadOverMostWorkersToo) {
  std::vector<float> loads(180, 0.75F * 60 / 174);
  std::fill_n(loads.begin(), 6, 0.25F * 60 / 6);
  StripeCopies placement(LayoutOf(loads.size(), 3, 6), 0, 1);
  const auto holds_hot = [&](const Address& worker) { return StripesOf(placement, worker).at(0) < 6; };
  EXPECT_GE(std::ranges::count_if(AddWorkers(placement, 60, loads), holds_hot), 54);
  const std::vector<size_t> copies = Copies(placement);
  EXPECT_THAT(std::span(copies).subspan(6), Each(1));
}

TEST(StripeCopies, AFullWorkerNeverDropsTheLastCopyToUnblockAnother) {
  StripeCopies placement(LayoutOf(3, 1, 1), 0, 1);
  placement.Add("a", Holding({0}), 0);
  placement.Add("b", Holding({1}), 0);
  placement.Add("slow", Holding({2}), 0);
  placement.StartLoading(0);
  EXPECT_THAT(Relieve(placement, {"slow"}, 100), IsEmpty());
  for (const char* worker : {"c", "d"}) placement.Add(worker, Holding({0}), 0);
  EXPECT_THAT(Relieve(placement, {"slow"}, 200), ElementsAre(2));
  EXPECT_THAT(Copies(placement), ElementsAre(2, 1, 2));
}

}  // namespace
}  // namespace nearjoin
