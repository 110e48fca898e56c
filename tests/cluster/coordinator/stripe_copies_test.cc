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

// All of a worker's stripes wait alike.
std::vector<uint32_t> Relieve(StripeCopies& placement, const std::map<Address, double>& backlogs,
                              double now) {
  std::map<Address, StripeCopies::Waits> waits;
  for (const auto& [worker, seconds] : backlogs) {
    for (const uint32_t stripe : StripesOf(placement, worker)) waits[worker][stripe] = seconds;
  }
  return placement.Relieve(waits, {}, now);
}

// No tile waits for a claim.
std::vector<uint32_t> RelieveAmongIdle(StripeCopies& placement, const std::set<Address>& idle, double now) {
  std::map<Address, StripeCopies::Waits> waits;
  for (const Address& worker : idle) waits[worker];
  return placement.Relieve(waits, idle, now);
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
  std::vector<float> loads(600, 1);
  std::fill_n(loads.begin(), 50, 30);
  StripeCopies placement(LayoutOf(loads.size(), 6, 12), 0, 1);
  AddWorkers(placement, 100, loads);
  const std::vector<size_t> copies = Copies(placement);
  EXPECT_THAT(std::span(copies).first(50), Each(5));
  EXPECT_THAT(std::span(copies).subspan(50), Each(1));
  EXPECT_EQ(placement.reloads(), 0);
}

TEST(StripeCopies, TheStripeOfAWorkerThatFallsFarBehindGetsMoreCopies) {
  StripeCopies placement(LayoutOf(4, 1, 2), 0, 1);
  const std::vector<Address> workers = AddWorkers(placement, 4);
  const auto copies_after = [&](uint64_t window, uint64_t pairs_of_last) {
    for (const Address& worker : workers)
      placement.NoteScored(worker, worker == workers.back() ? pairs_of_last : 100 * window,
                           10.0 * static_cast<double>(window));
    placement.Repair(0);
    return Copies(placement)[StripesOf(placement, workers.back()).at(0)];
  };
  EXPECT_EQ(copies_after(0, 0), 1);
  EXPECT_EQ(copies_after(1, 50), 1);
  EXPECT_GT(copies_after(2, 60), 1);
}

TEST(StripeCopies, TheCopiesOfAStragglerDoNotCountAmongThoseThatWerePlanned) {
  Layout layout = LayoutOf(32, 2, 3);
  layout.set_copies(2);
  StripeCopies placement(layout, 0, 1);
  const std::vector<Address> workers = AddWorkers(placement, 32);
  for (const uint64_t window : {0, 1}) {
    for (const Address& worker : workers)
      placement.NoteScored(worker, window * (worker == workers.back() ? 10 : 100),
                           10.0 * static_cast<double>(window));
  }
  placement.Repair(1);
  for (const uint32_t stripe : StripesOf(placement, workers.back())) EXPECT_EQ(Copies(placement)[stripe], 3);
  EXPECT_EQ(placement.reloads(), 2);
}

TEST(StripeCopies, AWorkerThatIsBusyButEndsNoTileIsAStraggler) {
  StripeCopies placement(LayoutOf(8, 1, 2), 0, 1);
  const std::vector<Address> workers = AddWorkers(placement, 8);
  for (const uint32_t window : {0, 1}) {
    for (const Address& worker : workers)
      placement.NoteScored(worker, worker == workers.back() ? 0 : 100 * window, 10.0 * window);
  }
  placement.Repair(1);
  EXPECT_GT(Copies(placement)[StripesOf(placement, workers.back()).at(0)], 1);
}

TEST(StripeCopies, AfterALossNoStripeThatWasPlannedWithTwoCopiesKeepsJustOne) {
  Layout layout = LayoutOf(32, 2, 3);
  layout.set_copies(2);
  StripeCopies placement(layout, 0, 1);
  for (const Address& worker : AddWorkers(placement, 32) | std::views::take(8)) placement.Remove(worker);
  placement.Repair(1);
  EXPECT_THAT(Copies(placement), Each(testing::Ge(2)));
}

TEST(StripeCopies, AStripeIsCopiedOnlyIfMostWorkersIdleForLongAndItsHoldersDoNot) {
  StripeCopies placement(LayoutOf(4, 1, 2), 0, 1);
  placement.Add("full", Holding({0, 1}), 0);
  placement.Add("slow", Holding({2}), 0);
  placement.Add("roomy", Holding({3}), 0);
  placement.StartLoading(0);
  EXPECT_THAT(RelieveAmongIdle(placement, {"roomy"}, 100), IsEmpty());
  EXPECT_THAT(RelieveAmongIdle(placement, {"full", "roomy"}, 101), IsEmpty());
  EXPECT_THAT(RelieveAmongIdle(placement, {"full", "roomy"}, 110), ElementsAre(2));
  EXPECT_THAT(StripesOf(placement, "roomy"), ElementsAre(2, 3));
}

TEST(StripeCopies, TheStripesOfAWorkerThatLoadsACopyAreNotCopiedInTurn) {
  StripeCopies placement(LayoutOf(5, 1, 3), 0, 1);
  for (uint32_t stripe = 0; stripe < 5; ++stripe)
    placement.Add(std::format("w{}", stripe), Holding({stripe}), 0);
  placement.StartLoading(0);
  std::set<Address> idle{"w1", "w2", "w3", "w4"};
  EXPECT_THAT(RelieveAmongIdle(placement, idle, 100), ElementsAre(0));
  const std::vector<Address> holders = placement.Holders().at(0);
  for (const Address& holder : holders) idle.erase(holder);
  EXPECT_THAT(RelieveAmongIdle(placement, idle, 200), Each(0));
}

TEST(StripeCopies, ALateLoadThatAReliefHasOvertakenExcusesNoOtherStripe) {
  StripeCopies placement(LayoutOf(10, 2, 4), 0, 1);
  std::vector<Address> workers = AddWorkers(placement, 5);
  const Address stuck = workers.back();
  workers.pop_back();
  const std::vector<uint32_t> held = StripesOf(placement, stuck);
  const std::set<Address> idle(workers.begin(), workers.end());
  const auto finish_the_others = [&](double now) {
    for (const Address& worker : workers) {
      for (const uint32_t stripe : StripesOf(placement, worker)) placement.NoteReady(worker, stripe, now);
    }
  };
  finish_the_others(1);
  placement.NoteReady(stuck, held.at(0), 1);
  ASSERT_THAT(RelieveAmongIdle(placement, idle, 20), ElementsAre(held.at(1)));
  finish_the_others(21);
  RelieveAmongIdle(placement, idle, 40);
  EXPECT_THAT(RelieveAmongIdle(placement, idle, 45), ElementsAre(held.at(0)));
}

TEST(StripeCopies, TheLastOfTheFirstLoadsIsLateHoweverLongTheReadingTook) {
  StripeCopies placement(LayoutOf(32, 1, 2), 0, 1);
  const std::vector<Address> workers = AddWorkers(placement, 32);
  const std::set<Address> idle(workers.begin() + 1, workers.end());
  EXPECT_THAT(RelieveAmongIdle(placement, {}, 200), IsEmpty());
  for (const Address& worker : idle) placement.NoteReady(worker, StripesOf(placement, worker).at(0), 200);
  EXPECT_EQ(RelieveAmongIdle(placement, idle, 210), StripesOf(placement, workers.front()));
  EXPECT_THAT(RelieveAmongIdle(placement, idle, 220), IsEmpty());
}

TEST(StripeCopies, TheLoneStripesOfAWorkerThatIsFarBehindGetASecondCopyWhileAllAreBusy) {
  StripeCopies placement(LayoutOf(16, 2, 3), 0, 1);
  std::map<Address, double> backlogs;
  for (const Address& worker : AddWorkers(placement, 8)) backlogs[worker] = 10;
  backlogs["w3"] = 25;
  EXPECT_THAT(Relieve(placement, backlogs, 100), IsEmpty());
  backlogs["w3"] = 40;
  EXPECT_EQ(Relieve(placement, backlogs, 115), StripesOf(placement, "w3"));
  EXPECT_THAT(Relieve(placement, backlogs, 130), IsEmpty());
}

TEST(StripeCopies, AWholeQuarterOfSlowHoldersIsRelieved) {
  StripeCopies placement(LayoutOf(4, 1, 2), 0, 1);
  const std::map<Address, double> backlogs{{"a", 0}, {"b", 0}, {"c", 0}, {"slow", 100}};
  for (uint32_t stripe = 0; const Address& worker : backlogs | std::views::keys)
    placement.Add(worker, Holding({stripe++}), 0);
  EXPECT_THAT(Relieve(placement, backlogs, 100), ElementsAre(3));
}

TEST(StripeCopies, AFullWorkerDropsASecondCopyToRelieveAnotherButAReliefOnlyForAFarWorseCase) {
  StripeCopies placement(LayoutOf(5, 1, 1), 0, 1);
  std::map<Address, double> backlogs;
  for (const auto& [worker, stripe] :
       std::map<Address, uint32_t>{{"a", 0}, {"b", 0}, {"c", 1}, {"d", 2}, {"slow", 3}, {"slower", 4}}) {
    placement.Add(worker, Holding({stripe}), 0);
    backlogs[worker] = 0;
  }
  backlogs["slow"] = 100;
  EXPECT_THAT(Relieve(placement, backlogs, 100), ElementsAre(3));
  EXPECT_THAT(Copies(placement), ElementsAre(1, 1, 1, 2, 1));
  for (const char* worker : {"a", "b"}) placement.NoteReady(worker, 3, 101);
  std::swap(backlogs["slow"], backlogs["slower"]);
  EXPECT_THAT(Relieve(placement, backlogs, 200), IsEmpty());
  backlogs["slower"] = 200;
  EXPECT_THAT(Relieve(placement, backlogs, 300), ElementsAre(4));
  EXPECT_THAT(Copies(placement), ElementsAre(1, 1, 1, 1, 2));
}

TEST(StripeCopies, AStripeWhoseHoldersAreAllBehindGetsTwiceItsCopiesEachTimeThoseHaveHadTheirChance) {
  std::vector<float> loads(600, 1);
  loads[7] = 5;
  StripeCopies placement(LayoutOf(loads.size(), 6, 8), 0, 1);
  std::map<Address, StripeCopies::Waits> waits;
  for (const Address& worker : AddWorkers(placement, 100, loads)) waits[worker];
  FinishLoads(placement, 0);
  const std::vector<Address> holders = placement.Holders().at(7);
  ASSERT_GT(holders.size(), 1);
  for (const Address& holder : holders) waits[holder][7] = 50;
  EXPECT_THAT(placement.Relieve(waits, {}, 90), IsEmpty());
  EXPECT_THAT(placement.Relieve(waits, {}, 100), ElementsAre(7));
  EXPECT_EQ(Copies(placement)[7], 2 * holders.size());
  EXPECT_THAT(placement.Relieve(waits, {}, 120), IsEmpty());
  FinishLoads(placement, 120);
  EXPECT_THAT(placement.Relieve(waits, {}, 121), IsEmpty());
  EXPECT_THAT(placement.Relieve(waits, {}, 140), ElementsAre(7));
}

TEST(StripeCopies, ManyBacklogsAreRelievedAFewAtATimeAndTheWorstFirst) {
  StripeCopies placement(LayoutOf(9 * 640, 9, 13), 0, 1);
  std::map<Address, double> backlogs;
  for (int place = 0; const Address& worker : AddWorkers(placement, 640))
    backlogs[worker] = ++place < 100 ? 20 : 0;
  backlogs["w50"] = 30;
  FinishLoads(placement, 0);
  EXPECT_THAT(Relieve(placement, backlogs, 100), testing::IsSupersetOf(StripesOf(placement, "w50")));
  EXPECT_THAT(Relieve(placement, backlogs, 110), IsEmpty());
  EXPECT_EQ(placement.reloads(), 40);
  FinishLoads(placement, 110);
  EXPECT_THAT(Relieve(placement, backlogs, 111), testing::SizeIs(40));
}

TEST(StripeCopies, ManyBusyHoldersAmongIdleWorkersGetAFewCopiesAndMoreOnlyIfTheyOutlastThoseLoads) {
  StripeCopies placement(LayoutOf(256, 1, 2), 0, 1);
  const std::vector<Address> workers = AddWorkers(placement, 256);
  FinishLoads(placement, 0);
  EXPECT_THAT(RelieveAmongIdle(placement, {workers.begin() + 100, workers.end()}, 10), testing::SizeIs(16));
  FinishLoads(placement, 30);
  EXPECT_THAT(RelieveAmongIdle(placement, {workers.begin(), workers.end()}, 30), IsEmpty());
  const std::set<Address> idle(workers.begin(), workers.end() - 100);
  for (const double now : {35, 50}) EXPECT_THAT(RelieveAmongIdle(placement, idle, now), IsEmpty());
  EXPECT_THAT(RelieveAmongIdle(placement, idle, 56), testing::Not(IsEmpty()));
}

TEST(StripeCopies, BusyHoldersGetTheTimeThatAllTheirStripesWouldTakeToLoadAndAreNotTheSources) {
  Layout layout = LayoutOf(6, 3, 6);
  layout.set_stripe_seconds(5);
  StripeCopies placement(layout, 0, 1);
  const std::set<Address> idle{"a", "b", "c"};
  for (const Address& worker : idle) placement.Add(worker, Holding({0, 1, 2}), 0);
  for (const char* worker : {"busy", "busier"}) placement.Add(worker, Holding({3, 4, 5}), 0);
  placement.StartLoading(0);
  EXPECT_THAT(RelieveAmongIdle(placement, idle, 30), IsEmpty());
  EXPECT_THAT(RelieveAmongIdle(placement, idle, 35), ElementsAre(3, 4, 5));
  Orders orders;
  for (const Address& worker : idle) placement.FillOrders(worker, orders);
  for (const auto& holding : orders.holdings()) EXPECT_THAT(holding.sources(), IsEmpty());
}

TEST(StripeCopies, NoBacklogIsRelievedWhileALostStripeIsRebuilt) {
  StripeCopies placement(LayoutOf(16, 2, 4), 0, 1);
  std::map<Address, double> backlogs;
  for (const Address& worker : AddWorkers(placement, 8)) backlogs[worker] = worker == "w3" ? 40 : 0;
  FinishLoads(placement, 0);
  placement.Remove(backlogs.extract("w0").key());
  placement.Repair(90);
  EXPECT_THAT(Relieve(placement, backlogs, 100), IsEmpty());
  FinishLoads(placement, 100);
  EXPECT_THAT(Relieve(placement, backlogs, 101), testing::Not(IsEmpty()));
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

TEST(StripeCopies, NeighbouringStripesAndTheirCopiesAreHeldTogether) {
  std::vector<float> loads(900, 1);
  std::fill_n(loads.begin(), 90, 9);
  StripeCopies placement(LayoutOf(loads.size(), 9, 13), 0, 1);
  placement.Group(CountUpTo(loads.size()));
  AddWorkers(placement, 100, loads);
  const auto holders = placement.Holders();
  for (uint32_t first = 0; first < loads.size(); first += 3) {
    const auto has_all = [&](const Address& holder) {
      return std::ranges::count(holders.at(first + 1), holder) +
                 std::ranges::count(holders.at(first + 2), holder) ==
             2;
    };
    EXPECT_GE(std::ranges::count_if(holders.at(first), has_all), first < 90 ? 3 : 1) << first;
  }
}

TEST(StripeCopies, AFullWorkerNeverDropsTheLastCopyToUnblockAnother) {
  StripeCopies placement(LayoutOf(3, 1, 1), 0, 1);
  placement.Add("a", Holding({0}), 0);
  placement.Add("b", Holding({1}), 0);
  placement.Add("slow", Holding({2}), 0);
  placement.StartLoading(0);
  EXPECT_THAT(RelieveAmongIdle(placement, {"a", "b"}, 100), IsEmpty());
  for (const char* worker : {"c", "d"}) placement.Add(worker, Holding({0}), 0);
  EXPECT_THAT(RelieveAmongIdle(placement, {"a", "b", "c", "d"}, 200), ElementsAre(2));
  EXPECT_THAT(Copies(placement), ElementsAre(2, 1, 2));
}

}  // namespace
}  // namespace nearjoin
