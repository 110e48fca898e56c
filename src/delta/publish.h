// Writes versions of a table that nearjoin owns. docs/formats.md gives the layout.
//
// A job is published by one log entry, which is written by put-if-absent as the version after the one that
// was read. So readers see all of a job or none of it, and a writer that loses a race must read the log
// again. Each entry names its job and its turn. From those, any node can tell that a job is published, voided
// or superseded.
#pragma once

#include <arrow/type_fwd.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/pool.h"
#include "delta/actions.h"
#include "delta/columns.h"
#include "delta/layout.h"
#include "store/store.h"

namespace nearjoin::delta {

// What an output table is like at its latest version.
struct PinnedOutput {
  int64_t version = -1;                         // -1: there is no table yet.
  std::string partition_key;                    // Empty unless jobs replace one partition each.
  std::string schema;                           // As its log has it. Empty until a job has committed.
  std::map<std::string, int64_t> submitted_us;  // Of the last job to write each partition value, or "".
  std::map<std::string, int64_t> versions;      // The versions that those jobs wrote.
  bool is_index = false;
};

// Writes nothing. Throws kUsage if `url` holds anything but a table that nearjoin began, or an unfinished
// job's files, or is being restored. A pool, here and below, lets it read several log entries at once.
PinnedOutput PinOutput(Store& store, const std::string& url, Pool* pool = nullptr);

struct NewFile {
  std::string path;  // Relative to the table. It may be one of the previous version's, to keep it.
  uint64_t size = 0;
  uint64_t rows = 0;            // Without those that the deletion vector hides.
  std::string stats;            // Delta's per-file statistics as JSON, if there is more to say than `rows`.
  std::string deletion_vector;  // A descriptor from DeletionVectorFile, or empty.
};

struct Publication {
  std::string job_id;
  int64_t submitted_us = 0;  // Orders the jobs that write one table.
  int64_t raised_us = 0;     // If it is later, the log has it as the job's turn.
  int64_t pinned_version = -1;
  std::optional<int64_t>
      turn_version;  // Jobs up to it are earlier, whatever their times. By default the pinned one.
  int64_t now_ms = 0;
  std::shared_ptr<arrow::Schema> schema;          // A StorableSchema, or one from FitColumns.
  std::map<std::string, std::string> properties;  // They replace the table's nearjoin.* ones.
  Units units;                                    // Of the columns before they were made storable.
  arrow::FieldVector source_columns;  // Those columns, in the schema's order. Only a partition needs them.
  std::vector<NewFile> files;
  // If set, it is thrown instead of replacing any rows.
  std::optional<Error> refusal_to_replace;
  std::map<std::string, std::string> notes;  // JSON objects for the commit's information, by field name.
  // If set, the job replaces only the rows where this column has this value. The table gains the column, as
  // a string that the files lack.
  std::string partition_key;
  std::string partition_value;
  // Writes a Parquet file anew with these columns, of which the `blanks` get only nulls. A partition may need
  // it. It may refuse an optional copy, by any Error.
  std::function<void(const ObjectInfo& file, const arrow::Schema& columns, const Names& blanks,
                     bool is_optional, Upload& upload)>
      convert;
  // Reads all of such a copy, and counts its rows. Empty if it is damaged.
  std::function<std::optional<uint64_t>(const ObjectInfo& copy)> read_back;
  // Called with each version that the job would replace. It may throw to prevent that.
  std::function<void(const PinnedOutput& table)> before_replacing;
};

// Throws kUsage if the publication would drop or spoil partitions that are not its own.
void RequireFits(const PinnedOutput& output, const std::string& url, const Publication& publication);

// Writes the file that makes plain Parquet readers fail. It must be there before any data file. A vacuum
// deletes it only with all that was replaced before it was written, and the rest is the table's true rows.
void PutNotice(Store& store, const std::string& url);

// Whether the table, or the publication's partition of it, has rows.
bool WouldReplaceRows(Store& store, const std::string& url, const Publication& publication);

// The job's version, if it is in the log.
std::optional<int64_t> FindPublished(Store& store, const std::string& url, const Publication& publication);

// What a log says of a job.
struct Standing {
  std::optional<int64_t> version;  // If it has the job.
  bool is_voided = false;          // It never will.
  bool is_superseded = false;      // A job with a later turn has replaced the same rows.
  bool is_behind = false;          // It lacks the version that the job pinned.
};
// Needs only the job's id, turn, versions and partition value. Call it inside Parsing.
Standing StandingOf(const State& state, const Publication& job);

class Retyping;

// Writes a job's entry on top of the version that it has last read, and of no other. So it is safe to race.
class Publisher {
 public:
  // `job` is as for StandingOf.
  Publisher(Store& store, std::string url, Publication job, Pool* pool = nullptr);
  ~Publisher();

  Standing Read();
  // Builds the entry that makes `files` the whole content of the table or partition. Every call must give the
  // same publication. Files that would not have the table's types are replaced by copies (delta/retyping.h).
  // Throws if it does not fit, or if a file to keep is gone. False if the log must be read again.
  bool Stage(const Publication& publication);
  // Throws unless the log takes writes, as far as a refused put-if-absent or a dropped upload tells.
  void RequireWritableLog() const;
  uint64_t staged_bytes() const { return entry_.size(); }
  // Writes what was staged, and returns its version. Empty if the log must be read again to tell.
  std::optional<int64_t> Publish();
  // Writes an entry that changes no row, after which the job can never be published.
  void Void(int64_t now_ms);

 private:
  bool StepsPastStray(int64_t now_ms);
  bool Build();

  Store& store_;
  const std::string url_;
  Publication job_;
  Pool* pool_;
  std::unique_ptr<Retyping> retyping_;
  State state_;
  int64_t taken_ = -1;  // The log is known to have this version.
  std::string entry_;
  bool wants_checkpoint_ = false;
};

// Throws kUsage while the table has the mark of a restore.
void RequireNoRestore(Store& store, const std::string& url);

}  // namespace nearjoin::delta
