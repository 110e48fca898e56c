// The output's share leaves at each call of a commit in turn, for a moment or for good.
#include "job/admission.h"
#include "job/clean.h"
#include "job/commit.h"
#include "job/ending.h"
#include "job/ledger.h"
#include "job/output.h"
#include "store/url.h"
#include "support/tables.h"
#include "table/reading/table_file.h"

namespace nearjoin {
namespace {

constexpr int kForGood = 1'000'000;

class LeavingShare : public Store {
 public:
  std::vector<ObjectInfo> List(const std::string& folder) override { return At(folder).List(folder); }
  std::optional<ObjectInfo> Stat(const std::string& url) override { return At(url).Stat(url); }
  std::optional<std::string> Get(const std::string& url) override { return At(url).Get(url); }
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    At(object.url).Read(object, offset, out);
  }
  void Put(const std::string& url, std::string_view bytes) override { At(url).Put(url, bytes); }
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    return At(url).PutIfAbsent(url, bytes);
  }
  std::unique_ptr<Upload> StartUpload(const std::string& url) override { return At(url).StartUpload(url); }
  void Delete(const std::string& url) override { At(url).Delete(url); }
  void DeleteFolder(const std::string& folder) override { At(folder).DeleteFolder(folder); }

  std::shared_ptr<Store> Hold(const std::string& folder) override {
    const auto view = std::make_shared<LeavingShare>();
    view->outer_ = outer_ != nullptr ? outer_ : this;
    view->held_ = &view->outer_->At(folder);
    return view->held_ == held_ ? Store::Hold(folder) : view;
  }

  void CopyFrom(Store& other) {
    for (const char* folder : {"/share", "/state"}) {
      for (const ObjectInfo& file : other.List(folder)) shared.Put(file.url, *other.Get(file.url));
    }
  }

  MemoryStore shared;
  int calls_before = kForGood;
  int calls_away = 0;

 private:
  Store& At(const std::string& url) {
    if (outer_ != nullptr) {
      Store& by_path = outer_->At(url);
      return IsWithin(url, "/share") ? *held_ : by_path;
    }
    return IsWithin(url, "/share") && calls_before-- <= 0 && calls_away-- > 0 ? own_disk_ : shared;
  }

  MemoryStore own_disk_;
  LeavingShare* outer_ = nullptr;  // Of a view that holds a folder.
  Store* held_ = nullptr;
};

TEST(LeavingShare, AJobWithoutAClusterLeavesNoEndingInTheNextFolder) {
  Pool pool;
  Submission submission{.job_id = "night",
                        .state_url = "/share/out/_nearjoin",
                        .machines = {{.threads = 1, .memory_bytes = uint64_t{1} << 30}}};
  submission.spec.mutable_base()->set_url("/t.parquet");
  *submission.spec.mutable_queries() = submission.spec.base();
  submission.spec.set_out("/share/out");
  submission.spec.set_k(1);
  for (int calls = 0;; ++calls) {
    LeavingShare store;
    store.Put("/t.parquet", ParquetOf({{"id", Ids("[1]")}, {"vector", Floats("[[1, 2]]")}}));
    const Plan plan = Admit(store, submission, pool)->plan;
    const JobStatus ending =
        Ledger(store, plan.state_url()).End(Commit(store, plan, Cancelled(StatusOf(plan)), {}, pool));
    std::tie(store.calls_before, store.calls_away) = std::pair(calls, kForGood);
    DeleteLeftovers(store, plan, pool, ending);
    if (store.calls_before > 0) break;
    EXPECT_FALSE(Readmit(store, plan.state_url(), "night")) << "after " << calls << " calls";
  }
}

struct Form {
  std::string name;
  int earlier_jobs = 0;
  bool has_rows = true;
};

void PrintTo(const Form& form, std::ostream* out) { *out << form.name; }

class LeavingShareTest : public testing::TestWithParam<Form> {
 protected:
  // A job whose workers are done.
  std::pair<Plan, Outcome> Finished(Store& store, int number) {
    Submission submission{.job_id = std::format("job{}", number),
                          .state_url = "/state",
                          .machines = {{.threads = 1, .memory_bytes = uint64_t{1} << 30}},
                          .submitted_us = number + 1};
    const std::string& form = GetParam().name;
    JobSpec& spec = submission.spec;
    spec.mutable_base()->set_url("/t.parquet");
    spec.set_out(form == "File" ? "/share/out.parquet" : "/share/out");
    spec.set_single_file(form == "File");
    spec.set_allow_empty(true);
    if (form.ends_with("Offer")) {
      spec.set_out("/share/out.nearjoin-iceberg");
      spec.mutable_iceberg()->set_columns(table::SchemaToBytes({}));
    }
    if (form == "Index") {
      spec.set_kind(JobSpec::INDEX);
    } else {
      *spec.mutable_queries() = spec.base();
      spec.set_k(1);
    }
    const Plan plan = Admit(store, submission, pool)->plan;
    Outcome proposal;
    *proposal.mutable_status() = StatusOf(plan);
    proposal.mutable_status()->set_state(JobStatus::COMMITTED);
    if (GetParam().has_rows) {
      Part& part = *proposal.add_parts();
      part.set_path(PartFolder(plan) + "/0.pq");
      part.set_size(4);
      store.Put(PartRoot(plan) + "/" + part.path(), "rows");
    }
    return {plan, proposal};
  }

  std::pair<Plan, Outcome> FinishedAfterEarlierJobs(Store& store) {
    store.Put("/t.parquet", ParquetOf({{"id", Ids("[1]")}, {"vector", Floats("[[1, 2]]")}}));
    for (int number = 0; number < GetParam().earlier_jobs; ++number) {
      const auto [plan, proposal] = Finished(store, number);
      DeleteLeftovers(store, plan, pool,
                      Ledger(store, "/state").End(Commit(store, plan, proposal, {}, pool)));
    }
    return Finished(store, GetParam().earlier_jobs);
  }

  // As a leader does: it waits out a fault at first, and then tries to end the job.
  JobStatus::State EndingOf(Store& store, const Plan& plan, const Outcome& proposal) {
    using enum CommitOptions::Faults;
    for (const auto counts : {kNone, kNone, kLasting, kLasting}) {
      try {
        const JobStatus status = Commit(store, plan, proposal, {.is_witness = true, .counts = counts}, pool);
        if (status.state() != JobStatus::RUNNING) return status.state();
      } catch (const Error& error) {
        EXPECT_EQ(error.kind(), ErrorKind::kUnavailable) << error.what();
      }
    }
    return JobStatus::RUNNING;
  }

  Pool pool;
};

TEST_P(LeavingShareTest, AJobIsCalledCommittedExactlyIfTheShareHasIt) {
  MemoryStore before;
  const auto [plan, proposal] = FinishedAfterEarlierJobs(before);
  for (const int away : {1, 2, 3, 4, 6, 9, kForGood}) {
    for (int leaves = 0;; ++leaves) {
      SCOPED_TRACE(std::format("away for {} calls after {}", away, leaves));
      LeavingShare store;
      store.CopyFrom(before);
      store.calls_before = leaves;
      store.calls_away = away;
      const JobStatus::State ending = EndingOf(store, plan, proposal);
      if (ending != JobStatus::RUNNING) {
        EXPECT_EQ(ending == JobStatus::COMMITTED,
                  OpenOutput(store.shared, plan, pool)->FindPublished().has_value());
      }
      if (store.calls_away < away) continue;
      EXPECT_EQ(ending, JobStatus::COMMITTED);
      break;
    }
  }
}

TEST_P(LeavingShareTest, NothingIsPublishedInAFolderThatLostItsPathDuringTheRehearsal) {
  LeavingShare store;
  const auto [plan, proposal] = FinishedAfterEarlierJobs(store);
  store.calls_before = 2;  // The try holds the folder, and has found the marker there.
  store.calls_away = kForGood;
  EXPECT_EQ(EndingOf(store, plan, proposal), JobStatus::RUNNING);
  EXPECT_FALSE(OpenOutput(store.shared, plan, pool)->FindPublished());
}

TEST_P(LeavingShareTest, NoCleanUpDeletesAPublishedPart) {
  MemoryStore before;
  const auto [plan, proposal] = FinishedAfterEarlierJobs(before);
  const JobStatus ending = Ledger(before, "/state").End(Commit(before, plan, proposal, {}, pool));
  for (const bool is_command : {false, true}) {
    if (is_command && plan.spec().has_iceberg()) continue;  // An offer expires.
    for (const int away : {1, 2, 3, 4, 6}) {
      for (int leaves = 0;; ++leaves) {
        SCOPED_TRACE(std::format("away for {} calls after {}, in `clean`: {}", away, leaves, is_command));
        LeavingShare store;
        store.CopyFrom(before);
        store.calls_before = leaves;
        store.calls_away = away;
        try {
          if (is_command) {
            Clean(store,
                  {.out = plan.spec().out(),
                   .state_url = "/state",
                   .retention_ms = 0,
                   .now_ms = int64_t{1} << 50,
                   .dry_run = false},
                  pool);
          } else {
            DeleteLeftovers(store, plan, pool, ending);
          }
        } catch (const Error& error) {
          EXPECT_LT(store.calls_away, away) << error.what();
        }
        for (const Part& part : proposal.parts())
          EXPECT_TRUE(store.shared.Stat(PartRoot(plan) + "/" + part.path()));
        if (store.calls_away == away) break;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Outputs, LeavingShareTest,
                         testing::Values(Form{"File", 0, false}, Form{"NewTable"}, Form{"Table", 1},
                                         Form{"Checkpoint", 10}, Form{"EmptyCheckpoint", 10, false},
                                         Form{"Offer"}, Form{"EmptyOffer", 0, false}, Form{"Index"}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace nearjoin
