// What differs between the forms of a job's output: a Delta table, one Parquet file, and an Iceberg table.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/pool.h"
#include "delta/clean.h"
#include "job/ending_rules.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

class Output {
 public:
  struct Pinned {
    int64_t version = 0;                 // It changes with each job. One file has its job's time for that.
    int64_t latest_submitted_us = 0;     // Of the last job that wrote the rows that this one replaces.
    std::vector<int64_t> offered_turns;  // Of jobs that a client may have committed, or still may.

    bool Supersedes(const Plan& plan) const {
      return plan.submitted_us() < latest_submitted_us && plan.turn_version() != version;
    }
  };

  virtual ~Output() = default;

  // Needs only the plan's spec and state URL. Throws kUsage if something else is in the output's place.
  virtual Pinned Pin() = 0;
  // After Pin. The report of that last job, if the output still has it.
  virtual std::optional<Report> LatestReport() const = 0;
  // After Pin, once `plan`, which the output was opened with, has its inputs. Notes in it how the result's
  // columns are stored, or throws kUsage if they cannot go there. Types that it has noted stay while they
  // fit.
  virtual void FitResult(Plan& /*plan*/) const {}
  // Before any part is written.
  virtual void Prepare() const {}

  // Whether the job would replace any rows if it were published now.
  virtual bool HasRows() const = 0;
  // The job's ending, if the output itself proves that the job was published there.
  virtual std::optional<JobStatus> FindPublished() const = 0;
  // The run with this plan's id and options, if the output's history has it. Throws kUsage if a run with that
  // id may have been this job and its options are lost, or if it holds the id with other options.
  virtual std::optional<JobStatus> FindEarlierRun() const { return std::nullopt; }
  // Its note of inputs, as in job/input_notes.h. Empty if that is gone, or the history stands for its
  // records.
  virtual std::string InputsOf(const JobStatus& /*earlier_run*/) const { return ""; }
  // Whether the history holds the id for another run, so that this one must never be published.
  virtual bool HasOtherRun() const { return false; }

  // The steps of one try at ending the job, as in job/ending_rules.h. Each is safe to repeat and to race.
  // This throws instead of returning kNoAnswer.
  virtual ending::Past ReadHistory() = 0;
  // Whether that is a file's footer, and names the job whose result the run pinned.
  virtual bool ContinuesPinned() const { return false; }
  virtual std::optional<Outcome> ReadVerdict() const = 0;
  // After both reads, if the verdict is to commit and the history has neither the run nor a later turn.
  virtual bool IsVerdictSpent() const { return false; }
  virtual void WriteVerdict(const Outcome& outcome) const = 0;
  // Does all but the last write, on the history that was read. Every call must give the same outcome. Throws
  // if its parts are lost or do not fit. False if the history must be read again.
  virtual bool Stage(const Outcome& /*outcome*/, int64_t /*now_us*/) { return true; }
  virtual void RequireWritableHistory() const {}
  // What Publish has yet to find room for.
  virtual uint64_t BytesToPublish() const { return 0; }
  // Shows what was staged to readers. False if the history must be read again to tell.
  virtual bool Publish() { return false; }
  virtual void Void(int64_t /*now_us*/) {}
  virtual void DeleteParts() const = 0;
  // Once the history has the run.
  virtual std::optional<int64_t> PublishedVersion() const { return std::nullopt; }
  // Takes that version back if its files have been deleted, and returns why.
  virtual std::optional<Error> UndoIfVacuumed(int64_t /*now_us*/) const { return std::nullopt; }

  // Of a job that has ended. Deletes those of its files that the rules let go.
  virtual void DeleteLeftovers(ending::Told told, const JobStatus& ending) const = 0;
  // If not, the job's records are deleted when it ends, unless it has an id and did not commit.
  virtual bool KeepsRecords() const { return true; }
};

// The arguments outlive the output.
std::unique_ptr<Output> OpenTableOutput(Store& store, const Plan& plan, Pool& store_pool);
std::unique_ptr<Output> OpenFileOutput(Store& store, const Plan& plan, Pool& store_pool);
std::unique_ptr<Output> OpenIcebergOutput(Store& store, const Plan& plan, Pool& store_pool);

// Stands for a job's options, wherever its output has been moved and however that is named.
std::string DigestOf(JobSpec options);
// The same of the options that an output has noted. Empty if they cannot be read.
std::string DigestOfNote(const std::string& json);
// Of a run that the history has. If its report is gone, the status has none but what the plan's options say.
JobStatus CommittedStatus(const Plan& plan, const std::string& run, int64_t turn,
                          std::optional<Report> report);
Error LostOptionsError(const Plan& plan);

// How a clean-up may write the verdict that a deletion needs.
enum class Writing : uint8_t { kReal, kPretended, kBarred };
// Judges a run's files in a table. `run` needs only its output, its id and the version that it pinned. A
// verdict that is missing says what its `ending` does, if that is known.
delta::Fate FateInTable(Store& store, const Plan& run, ending::Told told, const JobStatus& ending,
                        const delta::State& log, Writing writing = Writing::kReal);

// The store for one try at the plan's output, which then meets one and the same folder throughout.
std::shared_ptr<Store> HoldOutput(Store& store, const Plan& plan);

// Where the clusters that have lately written a Delta table keep their records.
std::set<std::string> StatesOfWriters(Store& store, const std::string& table_url);

inline std::unique_ptr<Output> OpenOutput(Store& store, const Plan& plan, Pool& store_pool) {
  if (plan.spec().has_iceberg()) return OpenIcebergOutput(store, plan, store_pool);
  return (plan.spec().single_file() ? OpenFileOutput : OpenTableOutput)(store, plan, store_pool);
}

}  // namespace nearjoin
