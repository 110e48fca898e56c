// The true neighbours of a sample of queries, from one pass over the base.
#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "tools/labels.h"
#include "tools/pair_rules.h"
#include "tools/plain_scores.h"
#include "tools/screen.h"

namespace nearjoin::tools {

struct Match {
  double score = 0;
  Id id;
  uint64_t position = 0;
  std::string carried;  // As ValuesAt gives them.
  uint64_t file = 0;    // Its number in the table, where positions count only within a share of the files.
  uint64_t group = kNullKey;  // Of --distinct-on.
};

// The contract's order: best score, then lowest id, then position.
struct Before {
  bool by_distance;

  bool IsBetter(double a, double b) const { return by_distance ? a < b : a > b; }
  bool operator()(const Match& a, const Match& b) const {
    if (a.score != b.score) return IsBetter(a.score, b.score);
    return std::tie(a.id, a.file, a.position) < std::tie(b.id, b.file, b.position);
  }
};

// Keeps `best` in order, with at most k matches and one of each group.
void AddToBest(Match match, const Before& before, size_t k, std::vector<Match>& best);

// The worst score that the job admits.
double WorstScore(const JobSpec& job);

struct SampledQuery {
  Id id;
  uint64_t key = kNullKey;  // Stays so if the query's row is invalid.
  std::vector<double> vector;
  std::vector<uint64_t> differ_keys;  // By column.
  Batch of_condition;
  std::set<Id> excluded;
  std::optional<double> worst_wanted;  // Rows with a worse score are of no interest.
};

struct BaseRows {
  Rows rows;
  RowKeys keys;
  arrow::ArrayVector carried;
};

// Without its `of_condition`.
SampledQuery QueryAt(const Rows& rows, const RowKeys& keys, size_t row);
// By all rules on pairs but the condition.
bool MayMatch(const JobSpec& job, const SampledQuery& query, const BaseRows& base, size_t row);

class BruteForce {
 public:
  // The arguments outlive this.
  BruteForce(const JobSpec& job, const PlainCondition& condition, const std::vector<SampledQuery>& queries,
             size_t dims);

  // Any thread may call these two.
  void Add(const BaseRows& base);
  // Empty if the job's options keep this row from the query.
  std::optional<double> Score(size_t query, const BaseRows& base, size_t row) const;

  const std::vector<Match>& Neighbours(size_t query);

 private:
  struct Best {
    std::mutex mutex;
    std::vector<Match> matches;
  };

  // Returns the query's k-th match afterwards, if it has as many.
  std::optional<Match> Offer(size_t query, Match match);

  const JobSpec& job_;
  const std::vector<SampledQuery>& queries_;
  const PlainCondition& condition_;
  Batch of_condition_;  // By query.
  Before before_;
  Screen screen_;
  std::deque<Best> best_;
};

}  // namespace nearjoin::tools
