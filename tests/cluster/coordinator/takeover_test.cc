// A new leader gets the queue and the progress that the old one had, whatever the old one still writes.
#include "cluster/coordinator/small_cluster.h"
#include "job/commit.h"
#include "planner/planner.h"
#include "sim/edited_plan.h"

namespace nearjoin::sim {
namespace {

class TakeoverTest : public CoordinatorTest {
 protected:
  static constexpr int kBlocks = 200;

  // A block for each query.
  void PrepareLong(Job& each) {
    Table rows{.url = "/in/many", .files = {{}}};
    for (int row = 0; row < kBlocks; ++row) rows.files[0].push_back({.id = row, .vector = {1, 1.0 + row}});
    if (world.store.List(rows.url).empty()) rows.Write(world.store);
    Prepare(each, "/out/" + each.id, rows.url);
    each.spec.mutable_tuning()->set_block_rows(1);
    each.spec.mutable_tuning()->set_stripes(1);
    world.weather.compute_seconds = 1;
  }

  void Detach(const Job& each, int priority = 0, uint32_t min_workers = 0) {
    Request request;
    request.mutable_submit()->set_job_id(each.id);
    *request.mutable_submit()->mutable_spec() = each.spec;
    request.mutable_submit()->mutable_schedule()->set_priority(priority);
    request.mutable_submit()->set_min_workers(min_workers);
    auditor.NoteSubmit(each.id);
    ASSERT_TRUE(Ask(Lease().address(), request).has_job());
  }

  // It takes every worker.
  void AcceptLarge(Job& each, const std::string& out) {
    Prepare(each, out, "/in/rows");
    auditor.NoteSubmit(each.id);
    AcceptEdited(world, each, kWorkers, [](Plan& plan) {
      plan.clear_real_out();
      plan.mutable_layout()->set_most_workers(0);
      plan.set_worker_bytes(uint64_t{1} << 30);
      plan.mutable_steps()->rbegin()->set_task_seconds(1e6);
    });
    world.weather.compute_seconds = 1;
    Watch(each);
  }

  // Writes to such URLs never end, but for the second coordinator's.
  void HoldWrites(const std::vector<std::string>& pieces) {
    world.around_write = [=, this](const Address& writer, const std::string& url) {
      for (const std::string& piece : pieces) {
        while (writer != "second" && url.find(piece) != std::string::npos) world.at(writer).process->Sleep(1);
      }
    };
  }

  void Queue(Job& each) {
    Prepare(each, "/out/" + each.id, "/in/rows");
    Detach(each, 0, kWorkers + 1);
  }

  JobStatus Watch(const Job& each) {
    Request request;
    request.mutable_watch()->set_job_id(each.id);
    return Ask(Lease().address(), request, 0.2).job();
  }

  JobStatus Cancel(const Job& each) {
    Request request;
    request.mutable_cancel()->set_job_id(each.id);
    auditor.NoteCancel(each.id);
    return Ask(Lease().address(), request, 1.5).job();
  }

  size_t CountParts(const Job& each) { return world.store.List(each.spec.out() + "/data").size(); }

  void RunUntil(const std::function<bool()>& holds) {
    ASSERT_TRUE(world.timeline.RunUntil(world.timeline.now() + 600, holds));
  }

  void TakeOver() {
    world.Crash("first");
    RunUntil([&] { return Lease().address() == "second"; });
  }

  const Ledger ledger{world.store, kStateUrl};
  Pool pool;
};

TEST_F(TakeoverTest, ARevisionThatLandsLateCostsNoFinishedWork) {
  PrepareLong(job);
  Detach(job);
  const Plan plan = ledger.ReadPlan(job.id).value();
  RunUntil([&] { return CountParts(job) >= kBlocks / 2; });
  const std::vector<nearjoin::Machine> few(2, {1, uint64_t{1} << 30});
  ListRevisions(plan, {}, few, [&](const Plan& stale) { ledger.StoreOpened(stale); });
  RunUntil([&] { return CountParts(job) >= kBlocks * 3 / 4; });
  int written = 0;
  world.store.watchers.emplace_back([&](const std::string& url, WatchedStore::Change change) {
    written += url.ends_with(".pq") && change == WatchedStore::Change::kCreated;
  });
  TakeOver();
  EXPECT_TRUE(CommitsWithin(600));
  EXPECT_LT(written, kBlocks / 2);
  world.CrashAll();  // They point to `written`.
}

TEST_F(TakeoverTest, AJobThatGivesWaySavesAllThatItHasFinished) {
  PrepareLong(job);
  PrepareLong(later);
  later.spec.set_out(job.spec.out());  // So they cannot run side by side.
  Detach(job);
  world.at("first").defects.down = JobFile(kStateUrl, job.id, "progress");
  RunUntil([&] { return CountParts(job) >= kBlocks / 4; });
  Detach(later, /*priority=*/1);
  ASSERT_EQ(Watch(job).state(), JobStatus::QUEUED);
  world.at("first").defects.down.clear();
  world.timeline.RunFor(4);
  const Progress saved = ledger.ReadProgress(ledger.ReadPlan(job.id).value(), pool);
  EXPECT_GE(std::ranges::count(saved.receipts(), 1, &Receipt::parts_size), kBlocks / 4);
}

// The write that hangs for the old leader.
class TakeoverInACommitTest : public TakeoverTest, public testing::WithParamInterface<std::string> {};

TEST_P(TakeoverInACommitTest, TheJobDoesNotWaitForAYoungerOne) {
  HoldWrites({GetParam(), "/later/data"});
  AcceptLarge(job, "/out");
  AcceptLarge(later, "/later");
  world.timeline.RunFor(20);
  ASSERT_EQ(Watch(job).activity(), "committing");
  ASSERT_EQ(Watch(later).state(), JobStatus::RUNNING);
  TakeOver();
  EXPECT_TRUE(CommitsWithin(30));
}

INSTANTIATE_TEST_SUITE_P(BeforeOrAfterTheDecision, TakeoverInACommitTest,
                         testing::Values("/outcome.json", "/_delta_log/"));

TEST_F(TakeoverTest, AJobOfAnEarlierReleaseKeepsItsRowsBehindALink) {
  HoldWrites({"/out/data/job"});
  AcceptLarge(job, "/proc/self/root/out");
  Prepare(later, job.spec.out(), "/in/rows");
  Detach(later);
  world.timeline.RunFor(30);
  EXPECT_EQ(Watch(later).state(), JobStatus::QUEUED);
}

TEST_F(TakeoverTest, TheRecallOutlastsItsUnsavedReceipt) {
  PrepareLong(job);
  job.spec.set_approx(true);
  job.spec.set_nprobe(1);
  job.spec.set_lists(4);
  world.at("first").defects.down = JobFile(kStateUrl, job.id, "progress");
  Detach(job);
  RunUntil([&] { return CountParts(job) >= kWorkers * 2; });
  TakeOver();
  RunUntil([&] { return ledger.ReadEnding(job.id).has_value(); });
  EXPECT_EQ(Watch(job).report().recall().lists(), 4);
}

TEST_F(TakeoverTest, TheMethodOutlastsItsUnsavedReceipt) {
  PrepareLong(job);
  job.spec.set_approx(true);
  job.spec.set_lists(4);
  job.spec.set_recall(0.999);
  world.at("first").defects.down = JobFile(kStateUrl, job.id, "progress");
  Detach(job);
  ASSERT_TRUE(ledger.ReadPlan(job.id)->has_approx());
  RunUntil([&] { return CountParts(job) >= kWorkers * 2; });
  TakeOver();
  RunUntil([&] { return ledger.ReadEnding(job.id).has_value(); });
  EXPECT_EQ(Watch(job).report().method(), "exact");
}

TEST_F(TakeoverTest, AJobThatIsCancelledWhileTheQueueIsReadStaysCancelled) {
  Queue(job);
  Queue(later);
  world.at("second").defects.hung = JobFile(kStateUrl, later.id, "plan.json");
  TakeOver();
  world.timeline.RunFor(0.5);
  ASSERT_EQ(Cancel(job).state(), JobStatus::CANCELLED);
  world.at("second").defects.hung.clear();
  world.timeline.RunFor(1);
  world.Add({"one more", world.at("w0").make_node}, 0);
  RunUntil([&] { return auditor.Published(later.id).has_value(); });
  EXPECT_EQ(std::ranges::count(Survey("second").events(), "job job ends as cancelled", &Event::text), 1);
}

TEST_F(TakeoverTest, AQueuedJobEndsIfTheOldLeadersCancelLandsLate) {
  Queue(job);
  TakeOver();
  world.timeline.RunFor(5);
  Outcome cancel;
  *cancel.mutable_status() = StatusOf(ledger.ReadPlan(job.id).value());
  cancel.mutable_status()->set_state(JobStatus::CANCELLED);
  auditor.NoteCancel(job.id);
  ledger.Decide(cancel);
  world.timeline.RunFor(5);
  EXPECT_EQ(Watch(job).state(), JobStatus::CANCELLED);
}

TEST_F(TakeoverTest, AJobWaitsOnlyForTheWorkersThatItsRetryAskedFor) {
  Prepare(job, "/out", "/in/rows");
  for (const uint32_t more : {2, 1}) Detach(job, 0, kWorkers + more);
  TakeOver();
  world.Add({"one more", world.at("w0").make_node}, 0);
  EXPECT_TRUE(CommitsWithin(30));
}

TEST_F(TakeoverTest, AHistoryThatLandsLateHidesNoJob) {
  Queue(job);
  ASSERT_EQ(Cancel(job).state(), JobStatus::CANCELLED);
  History late;
  late.add_jobs()->set_job_id("earlier");
  late.mutable_jobs(0)->set_state(JobStatus::FAILED);
  ledger.SaveHistory(late);
  world.timeline.RunFor(5);
  TakeOver();
  world.timeline.RunFor(1);
  EXPECT_EQ(Survey("second").jobs_size(), 2);
}

TEST_F(TakeoverTest, ARefusalIsStoredBeforeItIsHeard) {
  world.at("first").defects.on_store = [](Process& process, const std::string& url) {
    if (url.ends_with("/history.json")) process.Sleep(0.2);
  };
  world.on_delivery = [&](const Machine& /*to*/, const Message& message) {
    if (message.response().has_failure()) world.timeline.After(0, [&] { world.Crash("first"); });
  };
  Request request;
  request.mutable_submit()->set_job_id("without-options");
  ASSERT_TRUE(Ask("first", request, 10).has_failure());
  EXPECT_EQ(Survey("second").jobs_size(), 1);
}

TEST_F(TakeoverTest, ProgressThatLandsLateIsDeletedByALeaderThatNeverRanTheJob) {
  Submit();
  ASSERT_TRUE(CommitsWithin(10));
  world.timeline.RunFor(5);
  TakeOver();
  const std::string late = JobFile(kStateUrl, job.id, "progress/late.json");
  world.store.Put(late, "{}");
  world.timeline.RunFor(10);
  EXPECT_FALSE(world.store.Stat(late));
}

TEST_F(TakeoverTest, ACancelNeedsNoOutputAfterATakeover) {
  Queue(job);
  world.at("second").defects.down = job.spec.out();
  TakeOver();
  world.timeline.RunFor(5);
  Cancel(job);
  world.timeline.RunFor(20);
  EXPECT_EQ(Watch(job).state(), JobStatus::CANCELLED);
}

TEST_F(TakeoverTest, AfterARestartACancelStopsTheJobAndItsEndingAwaitsTheOutput) {
  world.Crash("second");
  PrepareLong(job);
  Detach(job);
  RunUntil([&] { return CountParts(job) > 0; });
  world.at("first").defects.down = job.spec.out();
  world.Crash("first");
  world.Start("first");
  world.timeline.RunFor(5);
  EXPECT_FALSE(Cancel(job).ending_is_unknown());
  world.timeline.RunFor(20);
  EXPECT_THAT(ledger.QueuedJobs(), testing::SizeIs(1));
  EXPECT_TRUE(Cancel(job).ending_is_unknown());
  EXPECT_THAT(ledger.QueuedJobs(), testing::IsEmpty());
  EXPECT_FALSE(ledger.ReadEnding(job.id));
  EXPECT_LT(CountParts(job), kBlocks);

  world.at("first").defects.down.clear();
  Watch(job);
  world.timeline.RunFor(20);
  EXPECT_EQ(Watch(job).state(), JobStatus::CANCELLED);
  EXPECT_EQ(CountParts(job), 0);
}

TEST_F(TakeoverTest, AJobWhoseLogIsShortStaysQueuedAndGoesOnByItself) {
  Submit(later, "/out/job");
  RunUntil([&] { return ledger.ReadEnding(later.id).has_value(); });
  Queue(job);
  const auto watchers = std::exchange(world.store.watchers, {});  // The auditor allows no restore.
  const std::string first_entry = job.spec.out() + "/_delta_log/00000000000000000000.json";
  const std::string bytes = world.store.Get(first_entry).value();
  world.store.Delete(first_entry);
  AddWorker("one more");
  world.timeline.RunFor(60);
  EXPECT_TRUE(Watch(job).ending_is_unknown());
  EXPECT_FALSE(ledger.ReadOutcome(job.id));
  world.store.Put(first_entry, bytes);
  world.store.watchers = watchers;
  EXPECT_TRUE(CommitsWithin(70));
}

// Whether the copy has the job only in its queue, as one of live records may.
class RolledBackTest : public TakeoverTest, public testing::WithParamInterface<bool> {};

TEST_P(RolledBackTest, NoCancelEndsACommittedJob) {
  world.Crash("second");
  Queue(job);
  std::map<std::string, std::string> snapshot;
  for (const ObjectInfo& file : world.store.List(kStateUrl))
    snapshot[file.url] = world.store.Get(file.url).value();
  AddWorker("one more");
  ASSERT_TRUE(CommitsWithin(30));
  world.timeline.RunFor(5);
  world.CrashAll();
  ASSERT_EQ(world.failure(), "");

  world.store.watchers.clear();  // The auditor allows no restore.
  world.store.DeleteFolder(kStateUrl);
  for (const auto& [url, bytes] : snapshot) world.store.Put(url, bytes);
  if (GetParam()) world.store.DeleteFolder(std::string(kStateUrl) + "/jobs");
  world.at("first").defects.down = job.spec.out();
  world.Start("first");
  world.timeline.RunFor(5);
  Cancel(job);
  world.timeline.RunFor(60);
  EXPECT_TRUE(Watch(job).ending_is_unknown());
  world.at("first").defects.down.clear();
  RunUntil([&] { return ledger.ReadEnding(job.id).has_value(); });
  EXPECT_EQ(ledger.ReadEnding(job.id).value().state(), JobStatus::COMMITTED);
}

TEST_F(TakeoverTest, ACancelAtOnceVoidsAJobThatHasLostItsPartsAfterItsVerdict) {
  HoldWrites({"/_delta_log/"});
  Queue(job);
  AddWorker("one more");
  RunUntil([&] { return !world.store.List(job.spec.out() + "/_data/.verdicts").empty(); });
  world.store.DeleteFolder(job.spec.out() + "/data");
  // They would make the parts again.
  for (const Address& worker : workers) world.Crash(worker);
  TakeOver();
  world.timeline.RunFor(1);
  Cancel(job);
  world.timeline.RunFor(3);
  EXPECT_TRUE(ledger.ReadEnding(job.id));
  EXPECT_FALSE(auditor.Published(job.id));
}

INSTANTIATE_TEST_SUITE_P(OnlyQueued, RolledBackTest, testing::Bool());

TEST_F(TakeoverTest, AStandbyThatNoWorkerHasReachedCancelsAnAcceptedJob) {
  const std::string note = std::string(kStateUrl) + "/identity.confirmed";
  Queue(job);
  world.cuts.push_back({workers, {"second"}});
  // It starts before the first has had the folder confirmed.
  world.Crash("second");
  world.store.Delete(note);
  world.Start("second");
  world.timeline.RunFor(10);
  world.store.Put(note, "");
  TakeOver();
  world.timeline.RunFor(1);
  Request request;
  request.mutable_cancel()->set_job_id(job.id);
  const Response response = Ask("second", request, 3);
  EXPECT_EQ(response.job().state(), JobStatus::CANCELLED) << response.DebugString();
}

TEST_F(TakeoverTest, AJobThatAnotherLeaderHasEndedIsNotShownAsUnfinished) {
  Queue(job);
  Outcome outcome;
  *outcome.mutable_status() = StatusOf(ledger.ReadPlan(job.id).value());
  outcome.mutable_status()->set_state(JobStatus::CANCELLED);
  ledger.End(ledger.Decide(outcome).status());
  Request request;
  request.mutable_watch()->set_job_id(job.id);
  EXPECT_EQ(Ask("first", request, 10).job().state(), JobStatus::CANCELLED);
}

TEST_F(TakeoverTest, ANewLeaderListsAJobAsEndedWhileItCleansUpAfterIt) {
  world.at("first").defects.hung = std::string(kStateUrl) + "/history.json";
  job.spec.set_single_file(true);
  Queue(job);
  ASSERT_EQ(Cancel(job).state(), JobStatus::CANCELLED);
  world.at("second").defects.hung = "/out";
  TakeOver();
  Request request;
  request.mutable_survey();
  std::set<JobStatus::State> shown;
  for (int polls = 0; polls < 30; ++polls) {
    const ClusterStatus status = Ask("second", request, 0.1).cluster();
    for (const JobStatus& each : status.jobs()) shown.insert(each.state());
  }
  EXPECT_THAT(shown, testing::ElementsAre(JobStatus::CANCELLED));
}

TEST_F(TakeoverTest, AJobThatEndsInTheQueueReportsItsTimeThere) {
  Queue(job);
  TakeOver();
  world.timeline.RunFor(100);
  EXPECT_GT(Cancel(job).report().seconds(), 100);
}

TEST_F(TakeoverTest, ALeaderThatHearsOnlyTheWorkersLearnsOfItsSuccessor) {
  ++world.at("first").store_cuts;
  world.cuts.push_back({{"second"}, {"first"}});
  world.timeline.RunFor(60);
  ASSERT_TRUE(Survey("second").leading());
  EXPECT_FALSE(Survey("first").leading());
}

}  // namespace
}  // namespace nearjoin::sim
