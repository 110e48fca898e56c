// What differs between the forms of a job's output: a Delta table, one Parquet file, and an Iceberg table.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/pool.h"
#include "plan/plan.pb.h"
#include "store/mount_watch.h"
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
  // Shows the outcome's parts to readers. Returns its status, or that as SUPERSEDED. Safe to repeat and race.
  virtual JobStatus Publish(const Outcome& outcome, int64_t now_us) const = 0;
  // The job's ending, if the output itself proves that the job was published there.
  virtual std::optional<JobStatus> FindPublished() const = 0;
  // Of a published job that has not ended. Takes that version back, and throws, if its files have been
  // deleted.
  virtual void UndoIfVacuumed(int64_t /*version*/, int64_t /*now_us*/) const {}
  // Whether what it shows has none of its rows beside it, as after a write to a bare mount point.
  virtual bool IsBare() const { return false; }
  // Whether a write that would publish the job has begun, and may still land.
  virtual bool HasOpenAttempt() const = 0;
  // Makes sure that, unless the job has been published by now, it never will be. Throws if it cannot.
  // One file has no way to stop an attempt that is open, until another job replaces it.
  // `mounts` began before the caller last looked for the job, which must have been on the real share.
  virtual void Withdraw(int64_t now_us, const MountWatch& mounts) const = 0;
  // Of a job that has ended, or a draft. Deletes those files in its folders that no reader can need.
  virtual void DeleteUnusedParts(const Outcome& outcome) const = 0;
  // If not, the job's records are deleted when it ends, and its id may be used again.
  virtual bool KeepsRecords() const { return true; }
};

// The arguments outlive the output.
std::unique_ptr<Output> OpenTableOutput(Store& store, const Plan& plan, Pool& store_pool);
std::unique_ptr<Output> OpenFileOutput(Store& store, const Plan& plan, Pool& store_pool);
std::unique_ptr<Output> OpenIcebergOutput(Store& store, const Plan& plan, Pool& store_pool);

// Where the clusters that have lately written a Delta table keep their records.
std::set<std::string> StatesOfWriters(Store& store, const std::string& table_url);

inline std::unique_ptr<Output> OpenOutput(Store& store, const Plan& plan, Pool& store_pool) {
  if (plan.spec().has_iceberg()) return OpenIcebergOutput(store, plan, store_pool);
  return (plan.spec().single_file() ? OpenFileOutput : OpenTableOutput)(store, plan, store_pool);
}

}  // namespace nearjoin
