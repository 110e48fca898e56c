// The test plays four workers: it writes their heartbeats, and reads their orders.
#include "cluster/coordinator/scheduler.h"

#include <ranges>

#include "cluster/coordinator/small_job.h"
#include "partition/task_io.h"
#include "plan/folders.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class SchedulerTest : public FourWorkers {
 protected:
  SchedulerTest() {
    store.Put(JobMarkerUrl(plan), "");
    Lead({});
  }

  void Lead(const Progress& resumed) {
    HearAll();
    scheduler.emplace(runtime, plan, roster, resumed,
                      Scheduler::Hooks{[](const Address&) {}, [](const std::string&) {}, [] {},
                                       [this] { misses_output = true; }});
    scheduler->Tick();
  }

  void Beat() {
    runtime.Advance(0.1);
    HearAll();
    for (const Address& worker : says | std::views::keys) scheduler->OnHeartbeat(worker);
    for (const Address& worker : roster.Expire(std::bind_front(&Scheduler::GraceFor, &*scheduler)))
      scheduler->OnLost(worker, 1);
    scheduler->Tick();
    runtime.Settle();
  }

  const RouteTable& Routes() { return scheduler->routes().table(); }

  Orders OrdersFor(const Address& worker) {
    Orders orders;
    scheduler->FillOrders(worker, orders);
    return orders;
  }

  std::vector<Address> WhoHas(TaskId task) {
    std::vector<Address> workers;
    for (const Address& worker : says | std::views::keys) {
      if (std::ranges::count(OrdersFor(worker).tasks(), task, TaskId::Of) > 0) workers.push_back(worker);
    }
    return workers;
  }

  // The first worker that has the task reports it. A block's part is not written.
  std::string Finish(TaskId task) {
    const Address worker = WhoHas(task).at(0);
    Receipt& receipt = *says[worker].add_finished()->mutable_receipt();
    *receipt.mutable_task() = task.ToProto();
    const std::string path = std::format("{}/{}-{}.pq", PartFolder(plan), task.step, task.index);
    if (task.step == kReading) says[worker].add_products(task.Packed());
    WrittenPart empty;
    empty.part.set_path(path);
    if (task.step == kScoring) empty.AddTo(receipt);
    if (worker != without_output) store.Put("/out/" + path, "");
    Beat();
    says[worker].clear_finished();
    return worker;
  }

  void Fail(const Address& worker, TaskId task) {
    *says[worker].mutable_failure() = FailureOf("a bad row");
    *says[worker].mutable_failed_task() = task.ToProto();
    Beat();
  }

  void ReadQueries() {
    for (const uint32_t range : {0, 1}) Finish({kReading, range});
  }

  bool misses_output = false;
  std::optional<Scheduler> scheduler;
  Address without_output;
};

TEST_F(SchedulerTest, BlocksFollowTheReadsAndTheirPartsAreProposed) {
  EXPECT_THAT(WhoHas({kScoring, 0}), IsEmpty());
  EXPECT_THAT(OrdersFor("a").holdings(), SizeIs(1));
  const Address keeper = WhoHas({kReading, 1}).at(0);
  ReadQueries();
  EXPECT_EQ(*Routes().KeeperOf(kReading, 1), keeper);

  Finish({kScoring, 0});
  EXPECT_FALSE(scheduler->proposal());
  Finish({kScoring, 1});
  EXPECT_THAT(scheduler->proposal().value().parts(), SizeIs(2));
}

TEST_F(SchedulerTest, TasksWaitForTheKeeperOfTheirRowsUnlessItIsLateOrLost) {
  plan.mutable_steps(kScoring)->set_beside(Step::READ_QUERIES);
  Progress read;
  for (const uint32_t range : {0, 1}) {
    says["c"].add_products(TaskId{kReading, range}.Packed());
    *read.add_receipts()->mutable_task() = TaskId{kReading, range}.ToProto();
  }
  says["a"].add_ready_stripes(0);
  Lead(read);
  EXPECT_THAT(WhoHas({kScoring, 0}), ElementsAre("c"));
  EXPECT_THAT(WhoHas({kScoring, 1}), IsEmpty());

  // While the workers are busy, a late block may only be waiting its turn.
  for (int tick = 0; tick < 200; ++tick) Beat();
  EXPECT_THAT(WhoHas({kScoring, 0}), ElementsAre("c"));
  for (Heartbeat& heartbeat : says | std::views::values) heartbeat.set_idle_share(1);
  Beat();
  EXPECT_THAT(WhoHas({kScoring, 0}), SizeIs(2));
  EXPECT_THAT(WhoHas({kScoring, 1}), IsEmpty());

  says.erase("c");
  runtime.Close("c");
  Beat();
  EXPECT_THAT(WhoHas({kScoring, 1}), SizeIs(1));
}

TEST_F(SchedulerTest, AStepThatGivesWayDoesNotWaitForTheLastStraggler) {
  plan.mutable_steps(kReading)->set_tasks(32);
  plan.mutable_steps(kScoring)->clear_after();
  plan.mutable_steps(kScoring)->set_gives_way_to(Step::READ_QUERIES);
  Lead({});
  for (uint32_t range = 1; range < 32; ++range) {
    EXPECT_THAT(WhoHas({kScoring, 0}), IsEmpty());
    Finish({kReading, range});
  }
  EXPECT_THAT(WhoHas({kScoring, 0}), SizeIs(1));
}

TEST_F(SchedulerTest, ASwampedWorkerReadsNoMoreUntilItHasCaughtUp) {
  plan.mutable_steps(kReading)->set_reads_input(true);
  for (Heartbeat& heartbeat : says | std::views::values) heartbeat.set_is_swamped(true);
  Lead({});
  EXPECT_THAT(WhoHas({kReading, 0}), IsEmpty());
  says["b"].set_is_swamped(false);
  Beat();
  EXPECT_THAT(WhoHas({kReading, 0}), ElementsAre("b"));
}

TEST_F(SchedulerTest, TheChunksOfTheOneReaderThatAStripeStillWaitsForAreReadElsewhere) {
  for (const char* worker : {"e", "f", "g", "h"}) says[worker] = says["a"];
  plan.mutable_layout()->set_exchanges_base(true);
  plan.mutable_steps(kReading)->set_kind(Step::READ_BASE);
  plan.mutable_steps(kReading)->set_reads_input(true);
  plan.mutable_steps(kReading)->set_products_per_worker(2);
  const TaskId chunk{kReading, 0};
  Lead({});
  const Address slow = Finish(chunk);
  Finish({kReading, 1});
  const auto readers_after = [&](int beats) {
    while (beats-- > 0) Beat();
    return WhoHas(chunk);
  };
  for (Heartbeat& heartbeat : says | std::views::values) heartbeat.set_is_swamped(true);
  EXPECT_THAT(readers_after(300), IsEmpty());
  for (auto& [worker, heartbeat] : says) heartbeat.set_is_swamped(worker == slow);
  EXPECT_THAT(readers_after(10), IsEmpty());
  ASSERT_THAT(readers_after(20), SizeIs(1));
  EXPECT_EQ(*Routes().KeeperOf(kReading, 0), slow);
  const Address next = Finish(chunk);
  EXPECT_NE(next, slow);
  EXPECT_EQ(*Routes().KeeperOf(kReading, 0), next);
  EXPECT_THAT(OrdersFor(slow).spares(), SizeIs(1));
  EXPECT_THAT(OrdersFor(next).spares(), IsEmpty());
}

TEST_F(SchedulerTest, BlocksGoToTheHoldersOfTheirHomesBeforeThoseAreReadyButNoneGetsOverItsShare) {
  const std::vector<uint32_t> homes{3, 3, 3, 3, 2, 2, 1, 1, 1, 0, 0, 0};
  plan.mutable_layout()->set_stripes(4);
  plan.mutable_steps(kScoring)->set_tasks(homes.size());
  plan.mutable_steps(kScoring)->set_tasks_per_worker(4);
  Progress read;
  for (const uint32_t range : {0, 1})
    *read.add_receipts()->mutable_task() = TaskId{kReading, range}.ToProto();
  read.mutable_receipts(0)->mutable_home_stripes()->Assign(homes.begin(), homes.end());
  Lead(read);
  size_t at_home = 0;
  for (const Address& worker : says | std::views::keys) {
    const Orders orders = OrdersFor(worker);
    EXPECT_THAT(orders.tasks(), SizeIs(3));
    for (const Task& block : orders.tasks())
      at_home += homes[block.index()] == orders.holdings(0).stripe() ? 1 : 0;
  }
  EXPECT_EQ(at_home, 11);
}

TEST_F(SchedulerTest, AStepOfOneTaskGoesToAWorkerThatHasBeenQuick) {
  plan.mutable_steps(kScoring)->set_tasks(1);
  Lead({});
  const Address quick = Finish({kReading, 1});
  for (int tick = 0; tick < 10; ++tick) Beat();
  Finish({kReading, 0});
  EXPECT_THAT(WhoHas({kScoring, 0}), ElementsAre(quick));
}

TEST_F(SchedulerTest, ARollingReplacementInTheOrderOfAddressesIsNotBlamedOnATask) {
  plan.mutable_steps(kReading)->set_tasks(1);
  const Heartbeat fresh = says["a"];
  for (char name = 'e'; name <= 'p'; ++name) says[{name}] = fresh;
  Lead({});
  for (char name = 'a'; name <= 'p'; ++name) {
    says.erase({name});
    runtime.Close({name});
    for (const Address& worker : roster.Expire()) scheduler->OnLost(worker, name);
    scheduler->Tick();
    says[{'z', name}] = fresh;
    for (int tick = 0; tick < 15; ++tick) Beat();
  }
  EXPECT_FALSE(scheduler->proposal());
}

TEST_F(SchedulerTest, UnderChurnAWorkerHasTwoBlocksAndStoresTheirWay) {
  plan.mutable_steps(kScoring)->set_tasks(100);
  plan.mutable_steps(kScoring)->set_tasks_per_worker(4);
  Lead({});
  const Heartbeat fresh = says["a"];
  ReadQueries();
  for (const auto& [old, next] : {std::pair("a", "e"), std::pair("b", "f")}) {
    says.erase(old);
    runtime.Close(old);
    says[next] = fresh;
    Beat();
    EXPECT_EQ(OrdersFor(next).loses_blocks(), says.contains("f"));
  }
  EXPECT_THAT(OrdersFor("e").tasks(), SizeIs(4));
  EXPECT_THAT(OrdersFor("f").tasks(), SizeIs(2));
}

TEST_F(SchedulerTest, LossesThatCostNoBlockAreNoChurn) {
  const Heartbeat fresh = says["a"];
  for (const auto& [old, next] : {std::pair("a", "e"), std::pair("b", "f")}) {
    says.erase(old);
    runtime.Close(old);
    says[next] = fresh;
    Beat();
  }
  EXPECT_FALSE(OrdersFor("f").loses_blocks());
}

TEST_F(SchedulerTest, ChurnNarrowsNoElevatorsBlocks) {
  plan.mutable_layout()->set_has_elevator(true);
  plan.mutable_steps(kScoring)->set_tasks(100);
  plan.mutable_steps(kScoring)->set_tasks_per_worker(4);
  Lead({});
  const Heartbeat fresh = says["a"];
  ReadQueries();
  for (const auto& [old, next] : {std::pair("a", "e"), std::pair("b", "f")}) {
    says.erase(old);
    runtime.Close(old);
    says[next] = fresh;
    Beat();
  }
  EXPECT_TRUE(OrdersFor("f").loses_blocks());
  EXPECT_THAT(OrdersFor("f").tasks(), SizeIs(4));
}

// Its blocks take 5 s each, and the job some minutes.
class LongBlocksTest : public SchedulerTest {
 protected:
  LongBlocksTest() {
    plan.mutable_steps(kScoring)->set_tasks(200);
    plan.mutable_steps(kScoring)->set_task_seconds(5);
    Lead({});
    ReadQueries();
  }

  void Pass(double seconds) {
    for (const double end = runtime.Now() + seconds; runtime.Now() < end;) Beat();
  }
};

TEST_F(LongBlocksTest, APauseThatIsShorterThanItsRepairCostsNoTask) {
  const Address paused = WhoHas({kScoring, 0}).at(0);
  auto heartbeat = says.extract(paused);
  Pass(6);
  says.insert(std::move(heartbeat));
  Pass(1);
  EXPECT_THAT(WhoHas({kScoring, 0}), ElementsAre(paused));
  EXPECT_EQ(scheduler->Status().report().counters().workers_lost(), 0);
}

TEST_F(LongBlocksTest, AWorkerThatKeepsPausingIsSoonLost) {
  const Address flapping = WhoHas({kScoring, 0}).at(0);
  for (int pause = 0; pause < 3; ++pause) {
    auto heartbeat = says.extract(flapping);
    Pass(3.5);
    says.insert(std::move(heartbeat));
    Pass(0.2);
    EXPECT_TRUE(pause > 0 || scheduler->Status().report().counters().workers_lost() == 0);
  }
  EXPECT_GT(scheduler->Status().report().counters().workers_lost(), 0);
}

TEST_F(LongBlocksTest, WaitsThatEndInALossHaveABudget) {
  const Heartbeat fresh = says["a"];
  const double start = runtime.Now();
  double last_wait = 0;
  for (int death = 0; death < 20; ++death) {
    const Address dead = says.begin()->first;
    says.erase(dead);
    says[std::format("new{:02}", death)] = fresh;
    const double died_at = runtime.Now();
    while (Routes().TakesPart(dead)) Beat();
    last_wait = runtime.Now() - died_at;
    EXPECT_TRUE(death > 0 || last_wait > 6);
  }
  EXPECT_LT(last_wait, 3);
  EXPECT_LT(runtime.Now() - start, 20 * 2.2 + (runtime.Now() + scheduler->SecondsLeft()) / 12);
}

TEST_F(LongBlocksTest, AWorkerThatLacksTheStoreKeepsItsBlocksForAsLongAsTheyTake) {
  const Address owner = WhoHas({kScoring, 0}).at(0);
  says[owner].add_ready_stripes(0);
  says[owner].set_trouble("no answer");
  says[owner].set_trouble_seconds(20);
  Pass(4);
  EXPECT_TRUE(OrdersFor(owner).only_serves());
  EXPECT_THAT(WhoHas({kScoring, 0}), ElementsAre(owner));
  Pass(2);
  EXPECT_THAT(OrdersFor(owner).tasks(), IsEmpty());
}

// No task ever ends, and each worker that dies comes back under a new address.
class DeathsTest : public SchedulerTest {
 protected:
  // Returns after how many deaths the job has failed, or nothing.
  std::optional<int> DeathsToFail(uint32_t tasks, const std::function<Address()>& choose_victim) {
    plan.mutable_steps(kReading)->set_tasks(tasks);
    for (const char* worker : {"e", "f", "g", "h"}) says[worker] = says["a"];
    Lead({});
    for (int deaths = 1; deaths < 250; ++deaths) {
      auto victim = says.extract(choose_victim());
      runtime.Close(victim.key());
      for (const Address& worker : roster.Expire()) scheduler->OnLost(worker, deaths);
      scheduler->Tick();
      says[std::format("z{:04}", deaths)] = victim.mapped();
      for (int tick = 0; tick < 11; ++tick) Beat();
      if (scheduler->proposal()) return deaths;
    }
    return std::nullopt;
  }

  Address Oldest() { return says.begin()->first; }
};

TEST_F(DeathsTest, ChurnInTurnFailsNoJob) {
  EXPECT_EQ(DeathsToFail(8, [&] { return Oldest(); }), std::nullopt);
}

TEST_F(DeathsTest, ChurnAtRandomFailsNoJob) {
  uint64_t draws = 0;
  const auto any = [&] {
    return std::next(says.begin(), static_cast<int>(Hash(++draws, 1) % says.size()))->first;
  };
  EXPECT_EQ(DeathsToFail(8, any), std::nullopt);
}

TEST_F(DeathsTest, ATaskThatKillsItsWorkersFailsItsJob) {
  EXPECT_TRUE(DeathsToFail(1, [&] { return WhoHas({kReading, 0}).at(0); }));
}

// The run's id decides in which order workers are offered a task.
class LineupDeathsTest : public DeathsTest, public testing::WithParamInterface<int> {
 protected:
  void NameRun(int number) {
    plan.set_run_id(std::format("run{}", number));
    for (Heartbeat& heartbeat : says | std::views::values) heartbeat.set_plan_id(plan.run_id());
  }

  std::optional<int> DeathsOnTheTaskToFail() {
    return DeathsToFail(1, [&] { return WhoHas({kReading, 0}).at(0); });
  }
};

TEST_P(LineupDeathsTest, KillsThatDoNotFollowTheOnlyTaskFailNoJob) {
  NameRun(GetParam());
  EXPECT_EQ(DeathsToFail(1, [&] { return Oldest(); }), std::nullopt);
}

INSTANTIATE_TEST_SUITE_P(Runs, LineupDeathsTest, testing::Range(0, 4));

// Expected to fail: see the README. A fix gives these two runs the same verdict.
TEST_F(LineupDeathsTest, KnownIssueInOneRunSixteenDeathsOnATaskFailItsJob) {
  NameRun(31);
  EXPECT_THAT(DeathsOnTheTaskToFail(), testing::Optional(testing::Le(16)));
}

TEST_F(LineupDeathsTest, KnownIssueInAnotherRunHundredsDoNot) {
  NameRun(1);
  EXPECT_EQ(DeathsOnTheTaskToFail(), std::nullopt);
}

TEST_F(DeathsTest, AJobWhoseEveryTaskKillsFails) {
  const auto oldest_with_a_task = [&] {
    return std::ranges::find_if(says,
                                [&](const auto& each) { return !OrdersFor(each.first).tasks().empty(); })
        ->first;
  };
  EXPECT_THAT(DeathsToFail(8, oldest_with_a_task), testing::Optional(testing::Le(100)));
}

TEST_F(SchedulerTest, AKilledWorkersTaskGoesToAnotherWithinATick) {
  const Address lost = WhoHas({kReading, 0}).at(0);
  says.erase(lost);
  runtime.Close(lost);
  Beat();
  EXPECT_THAT(WhoHas({kReading, 0}), SizeIs(1));
  EXPECT_EQ(OrdersFor(lost).plan_id(), "");
}

TEST_F(SchedulerTest, ASilentQuarterCostsOneChangeToTheRoutesAndNoSoundWorker) {
  ReadQueries();
  const Address silent = *Routes().KeeperOf(kReading, 0);
  says.erase(silent);
  const uint32_t changes = scheduler->routes().size();

  // The others wait for it, and say so. It is not heard either, so that counts against none of them.
  for (int tick = 0; tick < 10; ++tick) Beat();
  for (Heartbeat& heartbeat : says | std::views::values) heartbeat.add_unreachable(silent);
  while (Routes().TakesPart(silent)) Beat();
  EXPECT_THAT(Routes().workers(), SizeIs(3));
  EXPECT_THAT(scheduler->Status().report().sat_out(), IsEmpty());
  EXPECT_EQ(scheduler->routes().size(), changes + 1);
  EXPECT_EQ(Routes().KeeperOf(kReading, 0), nullptr);
  EXPECT_THAT(Routes().HoldersOf(0), SizeIs(3));

  // Its block starts again elsewhere. Its queries are read again once that block wants them.
  const Address owner = WhoHas({kScoring, 0}).at(0);
  EXPECT_THAT(WhoHas({kReading, 0}), IsEmpty());
  says[owner].add_wants()->set_step(kReading);
  Beat();
  const Address reader = Finish({kReading, 0});
  EXPECT_EQ(*Routes().KeeperOf(kReading, 0), reader);
}

TEST_F(SchedulerTest, ASuspendedWorkerStandsByAndItsProductsServeAgainOnItsReturn) {
  ReadQueries();
  const Address keeper = *Routes().KeeperOf(kReading, 0);
  says["d"].add_garbled(keeper);
  Beat();
  says["d"].clear_garbled();
  EXPECT_TRUE(OrdersFor(keeper).stands_by());
  EXPECT_EQ(OrdersFor(keeper).plan_id(), plan.run_id());
  EXPECT_EQ(Routes().KeeperOf(kReading, 0), nullptr);
  while (OrdersFor(keeper).stands_by()) Beat();
  EXPECT_EQ(*Routes().KeeperOf(kReading, 0), keeper);
  EXPECT_THAT(WhoHas({kReading, 0}), IsEmpty());
}

class KeeperWithoutStoreTest : public SchedulerTest {
 protected:
  KeeperWithoutStoreTest() {
    ReadQueries();
    keeper = *Routes().KeeperOf(kReading, 0);
    says[keeper].add_ready_stripes(0);
    says[keeper].set_trouble("no answer");
    says[keeper].set_trouble_seconds(20);
    Beat();
  }

  Address keeper;
};

TEST_F(KeeperWithoutStoreTest, ItGetsNoTasksButItsRowsStillServe) {
  EXPECT_TRUE(OrdersFor(keeper).only_serves());
  EXPECT_THAT(OrdersFor(keeper).tasks(), IsEmpty());
  for (const uint32_t block : {0, 1}) EXPECT_THAT(WhoHas({kScoring, block}), SizeIs(1));
  EXPECT_THAT(Routes().KeeperOf(kReading, 0), testing::Pointee(keeper));
  EXPECT_TRUE(Routes().Holds(keeper, 0));
  EXPECT_THAT(scheduler->Status().report().sat_out(), SizeIs(1));

  says[keeper].clear_trouble_seconds();
  for (int tick = 0; tick < 50; ++tick) Beat();
  EXPECT_FALSE(OrdersFor(keeper).only_serves());
  EXPECT_THAT(OrdersFor(keeper).holdings(), SizeIs(1));
}

TEST_F(KeeperWithoutStoreTest, ItsRowsAreGivenUpIfItCannotServeThem) {
  says[keeper].set_fails_to_serve(true);
  Beat();
  EXPECT_TRUE(OrdersFor(keeper).stands_by());
  EXPECT_EQ(Routes().KeeperOf(kReading, 0), nullptr);
}

TEST_F(KeeperWithoutStoreTest, ItsRowsAreGivenUpIfTheyArriveDamaged) {
  says[keeper == "a" ? "b" : "a"].add_garbled(keeper);
  Beat();
  EXPECT_FALSE(Routes().TakesPart(keeper));
}

TEST_F(SchedulerTest, AHomeWithoutTheStoreKeepsItsStripeUnlessItsCacheLacksAPart) {
  plan.mutable_layout()->set_stripes(4);
  plan.mutable_layout()->set_max_stripes_per_worker(2);
  for (uint32_t stripe = 0; auto& [worker, heartbeat] : says) {
    plan.mutable_layout()->add_homes(worker);
    heartbeat.add_loading_stripes(stripe++);
  }
  Lead({});
  says["a"].set_trouble("no answer");
  says["a"].set_trouble_seconds(20);
  Beat();
  Beat();
  EXPECT_TRUE(OrdersFor("a").only_serves());
  EXPECT_THAT(Routes().HoldersOf(0), ElementsAre("a"));

  says["a"].set_loads_from_store(true);
  for (int tick = 0; tick < 5; ++tick) Beat();
  EXPECT_THAT(OrdersFor("a").holdings(), IsEmpty());
  EXPECT_THAT(Routes().HoldersOf(0), testing::Contains(testing::Ne("a")));
}

TEST_F(SchedulerTest, OnlyAWorkerThatStaysBehindGetsItsRoutesFromTheLeader) {
  for (const char* worker : {"a", "b", "c"}) {
    says[worker].set_routes_name(scheduler->routes().name());
    says[worker].set_route_changes(scheduler->routes().size());
  }
  runtime.TakeSent();
  for (int tick = 0; tick < 3; ++tick) Beat();
  std::vector<Address> receivers;
  for (const auto& [to, message] : runtime.TakeSent()) {
    if (message.has_routes()) receivers.push_back(to);
  }
  EXPECT_THAT(receivers, ElementsAre("d"));
}

TEST_F(SchedulerTest, ATaskOfTheOnlyWorkerThatCannotReachTheStoreGoesAtOnceToAnother) {
  const Address troubled = WhoHas({kReading, 0}).at(0);
  says[troubled].set_trouble_seconds(2 * kTroubleSeconds);
  says["d"].mutable_store()->set_calls(1);
  Beat();
  EXPECT_THAT(WhoHas({kReading, 0}), ElementsAre(testing::Ne(troubled)));
}

TEST_F(SchedulerTest, AFailedTaskIsTriedByTwoMoreAndFailsTheJobIfTheyAgree) {
  const Address first = WhoHas({kReading, 0}).at(0);
  Fail(first, {kReading, 0});
  EXPECT_EQ(OrdersFor(first).plan_id(), "");
  ASSERT_THAT(WhoHas({kReading, 0}), SizeIs(2));
  EXPECT_FALSE(scheduler->proposal());
  Fail(WhoHas({kReading, 0}).front(), {kReading, 0});
  EXPECT_EQ(scheduler->proposal().value().status().failure().message(), "a bad row");
}

TEST_F(SchedulerTest, ABlockWhosePartIsNotInTheStoreIsScoredAgain) {
  ReadQueries();
  without_output = WhoHas({kScoring, 0}).at(0);
  Finish({kScoring, 1});
  Finish({kScoring, 0});
  EXPECT_FALSE(scheduler->proposal());
  Beat();
  EXPECT_THAT(WhoHas({kScoring, 0}), SizeIs(1));
  EXPECT_THAT(WhoHas({kScoring, 1}), IsEmpty());
}

TEST_F(SchedulerTest, ALeaderThatHasLostTheOutputScoresNothingAgain) {
  ReadQueries();
  Finish({kScoring, 1});
  store.DeleteFolder("/out");
  Finish({kScoring, 0});
  Beat();
  EXPECT_TRUE(misses_output);
  EXPECT_FALSE(scheduler->proposal());
  EXPECT_THAT(WhoHas({kScoring, 1}), IsEmpty());
}

TEST_F(SchedulerTest, ANewLeaderLeavesRunningTasksWhereTheyAre) {
  *says["d"].add_running() = TaskId{kReading, 0}.ToProto();
  Progress stored;
  *stored.add_receipts()->mutable_task() = TaskId{kReading, 1}.ToProto();
  Lead(stored);
  EXPECT_THAT(WhoHas({kReading, 0}), ElementsAre("d"));
  EXPECT_THAT(WhoHas({kReading, 1}), IsEmpty());
}

TEST_F(SchedulerTest, AFullWorkerMayStillMakeAgainAProductWhoseReceiptWasLost) {
  plan.mutable_steps(kReading)->set_products_per_worker(1);
  for (Heartbeat& heartbeat : says | std::views::values) heartbeat.set_memory_bytes(0);
  says["d"].set_memory_bytes(plan.worker_bytes());
  says["d"].add_products(TaskId{kReading, 1}.Packed());
  Lead({});
  EXPECT_THAT(WhoHas({kReading, 1}), ElementsAre("d"));
}

TEST_F(SchedulerTest, AFullWorkerTriesAFailedTaskOnlyIfTheCrewIsTooSmall) {
  plan.mutable_steps(kReading)->set_products_per_worker(1);
  plan.mutable_layout()->set_fewest_workers(2);
  says["d"].set_memory_bytes(0);
  Lead({});
  const Address full = Finish({kReading, 1});
  Fail(WhoHas({kReading, 0}).at(0), {kReading, 0});
  ASSERT_THAT(WhoHas({kReading, 0}), ElementsAre(testing::Ne(full)));
  says[WhoHas({kReading, 0}).front()].set_memory_bytes(0);
  Beat();
  EXPECT_THAT(WhoHas({kReading, 0}), ElementsAre(full));
  EXPECT_THAT(OrdersFor(full).trials(), SizeIs(1));
}

// The crew has just enough workers, so the one that gets the failed task stays in it whatever ails it.
class TightSchedulerTest : public SchedulerTest {
 protected:
  TightSchedulerTest() {
    plan.mutable_steps(kReading)->set_products_per_worker(1);
    plan.mutable_layout()->set_fewest_workers(2);
    says["d"].set_memory_bytes(0);
    Lead({});
    full = Finish({kReading, 1});
    Fail(WhoHas({kReading, 0}).at(0), {kReading, 0});
    stuck = WhoHas({kReading, 0}).at(0);
    EXPECT_THAT(OrdersFor(full).trials(), IsEmpty());
  }

  Address full;
  Address stuck;
};

TEST_F(TightSchedulerTest, AFullWorkerTriesAFailedTaskWhoseWorkerIsCutOff) {
  says[stuck].add_unreachable(full);
  Beat();
  EXPECT_THAT(WhoHas({kReading, 0}), testing::Contains(full));
  EXPECT_THAT(OrdersFor(full).trials(), SizeIs(1));
}

TEST_F(TightSchedulerTest, AFullWorkerTriesAFailedTaskWhoseWorkerHasLostTheStore) {
  says[stuck].set_trouble_seconds(2 * kTroubleSeconds);
  Beat();
  EXPECT_THAT(WhoHas({kReading, 0}), testing::Contains(full));
  EXPECT_THAT(OrdersFor(full).trials(), SizeIs(1));
}

TEST_F(SchedulerTest, ATaskThatAFullWorkerDeclinesGoesToAnother) {
  plan.mutable_steps(kReading)->set_products_per_worker(1);
  Lead({});
  const Address full = WhoHas({kReading, 0}).at(0);
  says[full].add_products(TaskId{kReading, 1}.Packed());
  *says[full].add_declined() = TaskId{kReading, 0}.ToProto();
  Beat();
  EXPECT_THAT(WhoHas({kReading, 0}), ElementsAre(testing::Ne(full)));
}

TEST_F(SchedulerTest, AReadThatWaitsForALostProductLeavesItsPermitToTheReadThatMakesIt) {
  plan.mutable_layout()->set_reads_per_fleet(1);
  for (Step& step : *plan.mutable_steps()) step.set_reads_input(true);
  Lead({});
  ReadQueries();
  const Address waiting = WhoHas({kScoring, 0}).at(0);
  for (Heartbeat& heartbeat : says | std::views::values) heartbeat.clear_products();
  says[waiting].add_wants()->set_step(kReading);
  Beat();
  Beat();
  EXPECT_THAT(WhoHas({kReading, 0}), SizeIs(1));
  EXPECT_THAT(WhoHas({kScoring, 0}), ElementsAre(waiting));
}

TEST_F(SchedulerTest, AWorkerThatIsAskedToStopFinishesItsTaskAndGetsNoOther) {
  for (Heartbeat& heartbeat : says | std::views::values) heartbeat.add_ready_stripes(0);
  const Address leaving = WhoHas({kReading, 0}).at(0);
  says[leaving].set_draining(true);
  Beat();
  EXPECT_EQ(Finish({kReading, 0}), leaving);
  EXPECT_THAT(OrdersFor(leaving).tasks(), IsEmpty());
  EXPECT_TRUE(OrdersFor(leaving).winds_down());
  says[leaving].set_wound_down(true);
  Beat();
  EXPECT_EQ(OrdersFor(leaving).plan_id(), "");
}

}  // namespace
}  // namespace nearjoin
