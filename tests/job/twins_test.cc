// Commands with one id write a file without a cluster. Each may pause or die between any two store calls.
#include <absl/strings/str_split.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/metadata.h>

#include "job/admission.h"
#include "job/clean.h"
#include "job/commit.h"
#include "job/ending.h"
#include "job/ledger.h"
#include "plan/status.h"
#include "store/arrow_file.h"
#include "store/parquet/footer.h"
#include "support/tables.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

struct Killed {};

// Lets others act before one call, and kills its caller before another.
class SteppedStore : public MemoryStore {
 public:
  std::vector<ObjectInfo> List(const std::string& folder) override {
    return Step(), MemoryStore::List(folder);
  }
  std::optional<ObjectInfo> Stat(const std::string& url) override { return Step(), MemoryStore::Stat(url); }
  std::optional<std::string> Get(const std::string& url) override { return Step(), MemoryStore::Get(url); }
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    return Step(), MemoryStore::PutIfAbsent(url, bytes);
  }
  void Delete(const std::string& url) override { Step(), MemoryStore::Delete(url); }

  std::function<void()> during_pause;
  int pause_at = 0;
  int kill_at = 0;
  int calls = 0;
  bool is_counting = false;

 private:
  void Step() {
    if (!is_counting) return;
    if (++calls == kill_at) is_counting = false, throw Killed();
    if (calls != pause_at) return;
    is_counting = false;
    during_pause();
    is_counting = true;
  }
};

struct Commands {
  Commands() { store.Put("/t.parquet", ParquetOf({{"id", Ids("[1]")}, {"vector", Floats("[[1, 2]]")}})); }

  Submission Request(const std::string& job_id, int k = 1) {
    ++submissions;
    Submission submission{.job_id = job_id,
                          .machines = {{.threads = 1, .memory_bytes = uint64_t{1} << 30}},
                          .submitted_us = submissions,
                          .nonce = static_cast<uint64_t>(submissions)};
    submission.spec.mutable_queries()->set_url("/t.parquet");
    submission.spec.mutable_base()->set_url("/t.parquet");
    submission.spec.set_out(out);
    submission.spec.set_single_file(true);
    submission.spec.set_k(k);
    submission.spec.set_allow_empty(true);
    submission.state_url = LocalStateUrl(submission.spec);
    return submission;
  }

  JobStatus End(const Plan& plan, JobStatus::State state = JobStatus::COMMITTED) {
    Outcome proposal;
    *proposal.mutable_status() = StatusOf(plan);
    proposal.mutable_status()->set_state(state);
    const JobStatus ending = Ledger(store, plan.state_url()).End(Commit(store, plan, proposal, {}, pool));
    DeleteLeftovers(store, plan, pool, ending);
    return ending;
  }

  JobStatus Finish(const Admission& job) { return job.ending ? *job.ending : End(job.plan); }
  JobStatus Run(const std::string& job_id) { return Finish(Admit(store, Request(job_id), pool).value()); }

  // The ids in the footer, the latest first.
  std::vector<std::string> Writers() {
    ArrowFile file(store, store.Stat(out).value());
    const std::string tags = *ReadNotesOfFooter(file)->key_value_metadata()->Get("nearjoinJobs");
    std::vector<std::string> ids = absl::StrSplit(tags, ' ');
    for (std::string& id : ids) id = JobOfJobRun(id.substr(id.find(':') + 1));
    return ids;
  }

  const std::string out = "/files/out.parquet";
  SteppedStore store;
  Pool pool;
  int64_t submissions = 0;
};

// Returns false if the command makes fewer calls than the pause or the kill needs.
bool CheckOvertakenCommand(int k, int pause_at, int kill_at) {
  SCOPED_TRACE(std::format("k {}, pause at {}, kill at {}", k, pause_at, kill_at));
  Commands commands;
  SteppedStore& store = commands.store;
  std::string run;
  store.during_pause = [&] {
    if (store.MemoryStore::Stat(JobFile(commands.Request("").state_url, "night", kPlanName))) throw Killed();
    run = commands.Run("night").run_id();
    commands.Run("later");
  };
  std::tie(store.pause_at, store.kill_at, store.is_counting) = std::tuple(pause_at, kill_at, true);
  bool is_killed = false;
  try {
    const JobStatus ending =
        commands.Finish(Admit(store, commands.Request("night", k), commands.pool).value());
    EXPECT_EQ(k, 1);
    EXPECT_EQ(ending.state(), JobStatus::COMMITTED);
    EXPECT_EQ(ending.run_id(), run);
  } catch (const Killed&) {
    is_killed = true;
  } catch (const Error& error) {
    EXPECT_EQ(k, 2);
    EXPECT_STREQ(error.what(), UsedIdError("night").what());
  }
  store.is_counting = false;
  if (run.empty()) return false;  // Its plan came first.
  EXPECT_TRUE(is_killed || store.List("/files").size() == 1);
  for (int retry = 0; retry < 2; ++retry) {
    const JobStatus ending = commands.Run("night");
    EXPECT_EQ(ending.state(), JobStatus::COMMITTED);
    EXPECT_EQ(ending.run_id(), run);
  }
  EXPECT_THAT(commands.Writers(), ElementsAre("later", "night"));
  return kill_at == 0 || is_killed;
}

TEST(Twins, ACommandWhoseTwinCommitsBeforeItsPlanIsStoredIsNoSecondJob) {
  for (const int k : {1, 2}) {
    int pause_at = 1;
    for (; CheckOvertakenCommand(k, pause_at, 0); ++pause_at) {
      for (int kill_at = pause_at + 1; CheckOvertakenCommand(k, pause_at, kill_at); ++kill_at)
        ASSERT_FALSE(HasFailure());
    }
    EXPECT_GT(pause_at, 10);
  }
}

TEST(Twins, TheSlowerHearsTheCommitWhereverItPauses) {
  for (int pause_at = 1;; ++pause_at) {
    Commands commands;
    SteppedStore& store = commands.store;
    const Plan plan = Admit(store, commands.Request("night"), commands.pool)->plan;
    bool has_paused = false;
    store.during_pause = [&] { has_paused = commands.End(plan).state() == JobStatus::COMMITTED; };
    std::tie(store.pause_at, store.is_counting) = std::pair(pause_at, true);
    Outcome proposal;
    (*proposal.mutable_status() = StatusOf(plan)).set_state(JobStatus::COMMITTED);
    JobStatus heard;
    const auto fault = FaultOf([&] { heard = Commit(store, plan, proposal, {}, commands.pool); }, true);
    if (!has_paused) break;
    // A passing fault is not told, and the next try goes on.
    if (fault ||
        (heard.state() == JobStatus::RUNNING && ToError(heard.failure()).kind() == ErrorKind::kUnavailable))
      heard = Commit(store, plan, proposal, {}, commands.pool);
    ASSERT_EQ(heard.state(), JobStatus::COMMITTED) << pause_at << ": " << heard.failure().message();
    EXPECT_THAT(commands.Writers(), ElementsAre("night"));
  }
}

// The plan of a second run, whose command is killed before it has read the footer again.
Plan LeavePlan(Commands& commands) {
  const Plan late = Draft(commands.store, commands.Request("night"), commands.pool)->plan;
  commands.Run("night");
  Plan following = late;
  following.set_submitted_us(++commands.submissions + 1);
  return Ledger(commands.store, late.state_url()).Accept(following);
}

TEST(Twins, ACommandWithoutAnIdThatMayHavePublishedIsNotSupersededInANewFile) {
  Commands commands;
  const Plan plan = Admit(commands.store, commands.Request(""), commands.pool)->plan;
  Outcome proposal;
  *proposal.mutable_status() = StatusOf(plan);
  proposal.mutable_status()->set_state(JobStatus::COMMITTED);
  ASSERT_EQ(Commit(commands.store, plan, proposal, {}, commands.pool).state(), JobStatus::COMMITTED);
  commands.store.DeleteFolder("/files");
  commands.Run("later");
  EXPECT_TRUE(Commit(commands.store, plan, proposal, {.is_repeat = true}, commands.pool).ending_is_unknown());
}

TEST(Twins, ASecondRunIsNeverPublishedAndKeepsNoRecords) {
  for (const JobStatus::State state : {JobStatus::COMMITTED, JobStatus::CANCELLED}) {
    Commands commands;
    EXPECT_NE(commands.End(LeavePlan(commands), state).state(), JobStatus::COMMITTED);
    EXPECT_THAT(commands.store.List("/files"), SizeIs(1));
    EXPECT_EQ(commands.Run("night").state(), JobStatus::COMMITTED);
    EXPECT_THAT(commands.Writers(), ElementsAre("night"));
  }
}

TEST(Twins, AnyNextJobDeletesThePlanOfASecondRun) {
  Commands commands;
  LeavePlan(commands);
  const std::string job_id = commands.Run("").job_id();
  EXPECT_NE(job_id, "night");
  EXPECT_THAT(commands.Writers(), ElementsAre(job_id, "night"));
  EXPECT_THAT(commands.store.List("/files"), SizeIs(1));
}

TEST(Twins, CleanTakesADeadDraftButNotAJobThatIsAcceptedWithItsIdMeanwhile) {
  for (int pause_at = 1;; ++pause_at) {
    Commands commands;
    SteppedStore& store = commands.store;
    const Plan dead = Draft(store, commands.Request("night"), commands.pool)->plan;
    std::optional<Plan> accepted;
    store.now_ms = int64_t{8} * 24 * 3600 * 1000;
    store.during_pause = [&] { accepted = Admit(store, commands.Request("night"), commands.pool)->plan; };
    std::tie(store.pause_at, store.is_counting) = std::pair(pause_at, true);
    Clean(store, {.out = commands.out, .retention_ms = 5, .now_ms = store.now_ms, .dry_run = false},
          commands.pool);
    store.is_counting = false;
    if (!accepted) {
      EXPECT_FALSE(SeesOutput(store, dead));
      break;
    }
    ASSERT_EQ(commands.End(*accepted).state(), JobStatus::COMMITTED) << pause_at;
  }
}

}  // namespace
}  // namespace nearjoin
