// Checks and conversions for what a client submits.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/error.h"
#include "kernel/metric.h"
#include "plan/job.pb.h"

namespace nearjoin {

inline constexpr uint32_t kMaxK = 10'000;
// The k of `-k all`. A query with more matches fails the job.
inline constexpr uint32_t kEveryMatch = 1'000'000;

// The columns of a result that come before the carried ones.
struct FixedColumns {
  static FixedColumns OfDedup() { return {"id", "keep", "duplicate_of"}; }
  static FixedColumns Of(const JobSpec& spec) { return spec.has_dedup() ? OfDedup() : FixedColumns(); }
  std::vector<std::string> names() const { return {query_id, verdict, base_id, score}; }

  const char* query_id = "query_id";
  const char* verdict = "rank";
  const char* base_id = "base_id";
  const char* score = "score";
};

// These throw kUsage.
void ValidateSpec(const JobSpec& spec);
void ValidateK(uint64_t k);  // As a number.
void ValidateJobId(const std::string& job_id);
// Each node calls it before it writes rows or their bounds, since it encrypts by its own settings.
void RequireEncryption(const IcebergTable& table);

// The join of the base with itself that deduplicates it. Each row gets its best earlier match, or nulls.
JobSpec AsDedup(JobSpec spec);
// From COLUMN [ASC|DESC],... Throws kUsage.
void AddPreferences(const std::string& text, Dedup& dedup);

// Throws kUsage if the job would put a partition among those of the other kind. `stored` are the table's
// columns.
void RequireLikePartitions(const JobSpec& spec, const std::vector<std::string>& stored);

// The columns that one table gives to --distinct-on, --where or --prefer, --differ-on and --match-on, in that
// order. The spec has those of the last two as COLUMN or QUERY_COLUMN=BASE_COLUMN.
std::vector<std::string> QueryKeyColumns(const JobSpec& spec);
std::vector<std::string> BaseKeyColumns(const JobSpec& spec);
// How to open the table of --exclude, which has no vectors.
TableSpec ExclusionsSpec(const JobSpec& spec);

// The job's options alone. Like the files in a folder, those that a client lists are no part of them.
JobSpec WithoutListings(JobSpec spec);

// From KEY=VALUE. Throws kUsage.
OutputPartition ParsePartition(const std::string& text);

// Hamming is searched as L2, which between vectors of 0 and 1 is its root, and so has its order and its ties.
Metric MetricOf(const JobSpec& spec);
// The score that the result has for this merit.
double ReportedScore(const JobSpec& spec, double merit);
// The lowest merit that --min-score or --max-distance allows.
double ThresholdOf(const JobSpec& spec);
// Whether the job drops rows for a score that is too poor, by an option or by a bound in --where.
bool HasThreshold(const JobSpec& spec);
// Whether it counts the queries that have more than k matches within that.
bool CountsCutOffs(const JobSpec& spec);

// How many lists a query is expected to probe. Only the speed depends on it.
double ExpectedProbes(const JobSpec& spec, uint32_t lists, double likely_probes);

// How many neighbours a join looks for. One more than k shows that a query was cut off.
uint32_t NeighboursSought(const JobSpec& spec);

// APPROX takes `-k all` for two other values: a k that sizes its lists and its rule, and the most matches of
// a sampled query on which it measures the recall.
uint32_t KOfMethod(const JobSpec& spec);
uint32_t KOfSample(const JobSpec& spec);
// Like NeighboursSought.
uint32_t NeighboursOfMethod(const JobSpec& spec);
uint32_t NeighboursOfSample(const JobSpec& spec);

}  // namespace nearjoin
