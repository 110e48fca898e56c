// What can be checked without brute force, in the one pass over the base: that every base id of the result
// exists, and for as many queries as fit in a fixed memory, their scores, carried values and copies.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <mutex>

#include "tools/brute_force.h"
#include "tools/verdict.h"

namespace nearjoin::tools {

// The calls come in the order in which they stand here. Any thread may make those that take rows.
class Audit {
 public:
  // The arguments outlive this.
  Audit(const JobSpec& job, const PlainCondition& condition, uint64_t queries, uint64_t base_rows,
        size_t dims);

  void AddQueries(const Rows& rows, const RowKeys& keys, const arrow::ArrayVector& carried);
  void AddResult(const ResultRows& rows);
  // In place of AddResult, where only the copies are to be checked.
  void AddMatch(const Id& query, double score);
  void ExpectCopies();
  void AddBase(const BaseRows& base);

  // A copy is not lost if its pair is excluded.
  bool has_lost_copies() const { return !lost_copies_.empty(); }
  void Exclude(const arrow::Array& query_ids, const arrow::Array& base_ids);

  bool has_unknown_ids() const;
  bool IsUnknown(uint64_t base_tag) const;
  // Adds all faults but those ids.
  void Report(Verdict& verdict) const;

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Query : SampledQuery {
    uint64_t carried = 0;  // A hash of ValuesAt, as is a pair's.
    double own_score = 0;  // That of a copy.
    uint32_t matches_as_good = 0;
  };
  struct Pair {
    double score;
    uint64_t carried;
    uint32_t query;
    int32_t rank;
    uint32_t next;  // Of the same base id.
  };
  struct Named {
    uint32_t first_pair = kNone;  // Of those that no base row has confirmed yet.
    uint32_t base_rows = 0;
  };
  struct Shard {
    std::mutex mutex;
    absl::flat_hash_map<uint64_t, Named> named;  // By the tag of a base id in the result.
    std::vector<Pair> pairs;
  };
  static constexpr size_t kShards = 256;

  static size_t ShardOf(uint64_t tag);
  void NoteScore(Query& query, double score) const;
  void ConfirmPairs(const BaseRows& base, size_t row);
  void FindLostCopies(const BaseRows& base);

  const JobSpec& job_;
  const PlainCondition& condition_;
  uint64_t stride_;
  std::array<Shard, kShards> shards_;
  std::atomic<uint64_t> pairs_ = 0;
  std::atomic<uint64_t> work_on_repeats_ = 0;
  std::atomic<uint64_t> unchecked_ids_ = 0;

  std::mutex mutex_;  // Guards the growth of what follows.
  std::vector<Query> queries_;
  absl::flat_hash_map<uint64_t, uint32_t> numbers_;  // By the tag of its id.
  std::vector<Batch> pieces_;
  Batch of_condition_;  // The pieces together, by query.
  // The queries with no match as good as a copy, by the hash of their vector and key.
  absl::flat_hash_map<uint64_t, std::vector<uint32_t>> without_copy_;
  std::map<uint32_t, std::set<Id>> lost_copies_;
  std::map<uint32_t, std::string> faults_;
};

}  // namespace nearjoin::tools
