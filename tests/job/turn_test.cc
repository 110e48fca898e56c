// Which of two jobs keeps an output, when they reach it late and their nodes' clocks are wrong.
#include "job/turn.h"

#include "job/admission.h"
#include "job/commit.h"
#include "job/ending.h"
#include "job/ledger.h"
#include "plan/folders.h"
#include "support/tables.h"

namespace nearjoin {
namespace {

constexpr int64_t kSecond = 1'000'000;
constexpr int64_t kHour = 3600 * kSecond;

// Each plain write takes a while, and is stamped to `tick_ms`.
class TickingStore : public MemoryStore {
 public:
  void Put(const std::string& url, std::string_view bytes) override {
    Pass(write_us);
    MemoryStore::Put(url, bytes);
    if (const auto step = std::exchange(after_next_put, {})) step();
  }
  void Delete(const std::string& url) override {
    MemoryStore::Delete(url);
    if (const auto step = std::exchange(after_next_delete, {})) step();
  }
  void Pass(int64_t us) {
    now_us += us;
    now_ms = now_us / 1000 / tick_ms * tick_ms;
  }

  int64_t now_us = 1000 * kHour + 1000;
  int64_t write_us = 2000;
  int64_t tick_ms = 1;
  std::function<void()> after_next_put;
  std::function<void()> after_next_delete;
};

class OrderTest : public testing::TestWithParam<const char*> {
 protected:
  OrderTest() { store.Put("/t.parquet", ParquetOf({{"id", Ids("[1]")}, {"vector", Floats("[[1, 2]]")}})); }

  // Each job has a cluster of its own, so only the output can order them.
  Submission Ask(const std::string& job_id, int64_t skew_us = 0) {
    Submission submission{.job_id = job_id,
                          .state_url = "/state/" + job_id,
                          .machines = {{.threads = 1, .memory_bytes = uint64_t{1} << 30}},
                          .submitted_us = store.now_us + skew_us,
                          .age_us = [this, asked_us = store.now_us] { return store.now_us - asked_us; }};
    submission.spec.mutable_queries()->set_url("/t.parquet");
    submission.spec.mutable_base()->set_url("/t.parquet");
    submission.spec.set_out(GetParam());
    submission.spec.set_single_file(submission.spec.out().ends_with(".parquet"));
    submission.spec.set_k(1);
    submission.spec.set_allow_empty(true);
    return submission;
  }

  Plan Admitted(const Submission& submission) {
    Plan plan = Admit(store, submission, pool)->plan;
    if (submission.age_us) waited_us[plan.job_id()] = submission.age_us();
    return plan;
  }

  JobStatus::State End(const Plan& plan) {
    Outcome proposal;
    *proposal.mutable_status() = StatusOf(plan);
    proposal.mutable_status()->set_state(JobStatus::COMMITTED);
    Phase& admission = *proposal.mutable_status()->mutable_report()->add_timeline();
    admission.set_kind(Phase::ADMISSION);
    admission.set_ended_seconds(static_cast<double>(waited_us[plan.job_id()]) / kSecond);
    const JobStatus::State state = Commit(store, plan, proposal, {}, pool).state();
    store.MemoryStore::Delete(JobMarkerUrl(plan));
    return state;
  }
  JobStatus::State Run(const Submission& submission) { return End(Admitted(submission)); }

  TickingStore store;
  Pool pool;
  std::map<std::string, int64_t> waited_us;
};

TEST_P(OrderTest, AJobThatIsAdmittedLateIsStillTheEarlier) {
  for (int number = 0; const int64_t skew_us : {int64_t{0}, kHour, -kHour}) {
    const Submission earlier = Ask(std::format("earlier{}", ++number), skew_us);
    store.Pass(201 * kSecond);  // Just over a tenth of the wait.
    ASSERT_EQ(Run(Ask(std::format("later{}", number), -skew_us)), JobStatus::COMMITTED);
    store.Pass(kHour / 2);
    EXPECT_EQ(Run(earlier), JobStatus::SUPERSEDED) << skew_us;
  }
}

TEST_P(OrderTest, AFastClockDoesNotLetTheEarlierJobWin) {
  const Plan earlier = Admitted(Ask("earlier", kHour));
  EXPECT_EQ(Run(Ask("later")), JobStatus::COMMITTED);
  EXPECT_EQ(End(earlier), JobStatus::SUPERSEDED);
}

TEST_P(OrderTest, AJobThatMayHaveBeenAcceptedFirstOutweighsADriftButNoMore) {
  int number = 0;
  for (const bool has_committed : {false, true}) {
    for (const auto& [gap_us, state] :
         {std::pair(kSecond, JobStatus::COMMITTED), std::pair(30 * kSecond, JobStatus::SUPERSEDED)}) {
      const Submission waiting = Ask(std::format("waiting{}", ++number));
      store.Pass(gap_us);
      const Plan other = Admitted(Ask(std::format("other{}", number)));
      if (has_committed) End(other);
      store.Pass(60 * kSecond);
      const Plan late = Admitted(waiting);
      ASSERT_EQ(End(other), JobStatus::COMMITTED);
      EXPECT_EQ(End(late), state);
    }
  }
}

TEST_P(OrderTest, CommandsThatWaitedTogetherKeepTheirOrder) {
  const Submission earlier = Ask("earlier");
  store.Pass(kSecond / 2);
  const Submission later = Ask("later");
  store.Pass(60 * kSecond);
  ASSERT_EQ(Run(later), JobStatus::COMMITTED);
  EXPECT_EQ(Run(earlier), JobStatus::SUPERSEDED);
}

TEST_P(OrderTest, ATurnThatAFastClockHasYetToCorrectIsNotFollowed) {
  const Submission earlier = Ask("earlier", kHour);
  store.Pass(kSecond / 2);
  const Submission later = Ask("later", kHour);
  store.Pass(3 * kSecond);
  Plan first;
  store.after_next_put = [&] { first = Admitted(earlier); };
  ASSERT_EQ(Run(later), JobStatus::COMMITTED);
  EXPECT_EQ(End(first), JobStatus::SUPERSEDED);
}

TEST_P(OrderTest, AnAcceptedJobStaysTheEarlierWhenEveryClockIsSetBack) {
  for (int number = 0; const int64_t step_us : {kSecond / 10, kHour}) {
    const Plan earlier = Admitted(Ask(std::format("earlier{}", ++number)));
    store.Pass(-step_us);
    EXPECT_EQ(Run(Ask(std::format("later{}", number))), JobStatus::COMMITTED);
    EXPECT_EQ(End(earlier), JobStatus::SUPERSEDED);
  }
}

TEST_P(OrderTest, JobsInARowAllCommitWhateverTheClocks) {
  int number = 0;
  for (const int64_t tick_ms : {1, 1000}) {
    store.tick_ms = tick_ms;
    store.write_us = tick_ms * 370;
    for (const int64_t skew_us : {kHour, -kHour, kSecond / 2, -kSecond / 2, int64_t{0}})
      EXPECT_EQ(Run(Ask(std::format("job{}", ++number), skew_us)), JobStatus::COMMITTED) << number;
  }
}

TEST_P(OrderTest, AStoreWhoseClockStandsStillLeavesItToTheNodes) {
  store.tick_ms = 24 * kHour / 1000;
  ASSERT_EQ(Run(Ask("first")), JobStatus::COMMITTED);
  const Submission second = Ask("second");
  store.Pass(kHour);
  EXPECT_EQ(Run(second), JobStatus::COMMITTED);
}

TEST_P(OrderTest, ATimeThatIsYetToComeHoldsUpNoJobAndSpoilsNoOrder) {
  Submission unchecked = Ask("unchecked", kHour);
  unchecked.age_us = nullptr;
  ASSERT_EQ(Run(unchecked), JobStatus::COMMITTED);
  const Submission earlier = Ask("earlier");
  store.Pass(kSecond);
  EXPECT_EQ(Run(Ask("later")), JobStatus::COMMITTED);
  EXPECT_EQ(Run(earlier), JobStatus::SUPERSEDED);
}

TEST_P(OrderTest, AJobThatReadersHaveSeenIsCommittedAlsoAfterItWasReplaced) {
  const Plan first = Admitted(Ask("first"));
  ASSERT_EQ(End(first), JobStatus::COMMITTED);
  ASSERT_EQ(Run(Ask("second")), JobStatus::COMMITTED);
  const auto before = store.Get(GetParam());
  EXPECT_EQ(End(first), JobStatus::COMMITTED);
  EXPECT_EQ(store.Get(GetParam()), before);
}

TEST_P(OrderTest, ALaterJobThatFailsAtItsCommitSupersedesNone) {
  const Plan earlier = Admitted(Ask("earlier"));
  Submission submission = Ask("later");
  submission.state_url = earlier.state_url();
  const Plan later = Admitted(submission);
  Outcome proposal;
  *proposal.mutable_status() = StatusOf(later);
  proposal.mutable_status()->set_state(JobStatus::COMMITTED);
  // No output takes one missing part twice.
  for (int copy = 0; copy < 2; ++copy) proposal.add_parts()->set_path(PartFolder(later) + "/missing.pq");
  ASSERT_EQ(Commit(store, later, proposal, {}, pool).state(), JobStatus::FAILED);
  EXPECT_EQ(End(earlier), JobStatus::COMMITTED);
}

INSTANTIATE_TEST_SUITE_P(Outputs, OrderTest, testing::Values("/out", "/out.parquet"));

class FileOrderTest : public OrderTest {};

TEST_P(FileOrderTest, AJobWhoseFilesItsRerunDeletesIsToldThatItIsSuperseded) {
  const auto command = [&](uint32_t k) {
    store.Pass(kSecond);
    Submission submission = Ask("");
    submission.spec.set_k(k);
    submission.state_url = LocalStateUrl(submission.spec);
    submission.nonce = store.now_us;
    return submission;
  };
  const Plan slow = Admitted(command(1));
  ASSERT_EQ(Run(command(2)), JobStatus::COMMITTED);
  std::optional<JobStatus::State> ending;
  const Submission rerun = command(1);
  store.after_next_delete = [&] { ending = End(slow); };
  EXPECT_EQ(Run(rerun), JobStatus::COMMITTED);
  EXPECT_EQ(ending, JobStatus::SUPERSEDED);
}

INSTANTIATE_TEST_SUITE_P(Alone, FileOrderTest, testing::Values("/out.parquet"));

}  // namespace
}  // namespace nearjoin
