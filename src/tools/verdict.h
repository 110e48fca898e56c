// What `verify` finds, and how the findings of its parts add up.
#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tools/brute_force.h"
#include "tools/digest.h"

namespace nearjoin::tools {

// Of all that the parts and steps of a check hand on. It must rise with any change in a digest's value too.
inline constexpr uint32_t kFindingsVersion = 3;

struct Verdict {
  static constexpr size_t kFaultsShown = 10;

  std::optional<uint64_t> queries;  // Set if the ranks of all were checked.
  uint64_t base_rows = 0;
  uint64_t result_rows = 0;
  uint64_t sampled_queries = 0;
  std::optional<double> recall;  // Of the sample, for an approximate join.
  // Set if the sample has so few queries with a neighbour that no recall would be a fault.
  std::optional<uint64_t> too_few_with_neighbours;
  bool doubts_recall = false;  // It would be a fault if more queries showed it.

  uint64_t fault_count = 0;
  std::vector<std::string> faults;  // The first few, each a sentence.

  bool ok() const { return fault_count == 0; }
  void AddFault(const Id& query, const std::string& what);
  void AddFault(std::string sentence);
};

// What the result and brute force say of a sampled query.
struct Answer {
  Id query;
  uint64_t rows = 0;                      // In the result.
  std::map<int32_t, Match> matches;       // Those rows by rank.
  std::map<int32_t, uint64_t> confirmed;  // By rank: how many base rows have that id, score and values.
  std::map<int32_t, std::set<uint64_t>> groups;  // By rank: those rows' groups, under --distinct-on.
  std::vector<Match> truth;                      // Best first.
};

bool IsSame(const Match& a, const Match& b);

// Adds the answers' faults to the verdict, and under `job.approx()` their recall.
void Judge(const JobSpec& job, std::span<const Answer> answers, Verdict& verdict);

// What one part has found in its shares of the result and of the base. Every part has the same queries.
struct Findings {
  Verdict verdict;
  std::vector<Answer> answers;
  Digest digest;
  std::optional<Digest> full;  // As DigestOfFullResult, if the options leave each query k rows.
};

// One part must name all queries. The others leave out those of which they found nothing.
nlohmann::json FindingsToJson(const Findings& findings, bool names_all);

// Gathers the findings of all parts, in any order.
class Jury {
 public:
  explicit Jury(JobSpec job) : job_(std::move(job)) {}

  void Hear(const nlohmann::json& findings);
  const Findings& heard() const { return all_; }
  Verdict Decide();

 private:
  JobSpec job_;
  Findings all_;
};

}  // namespace nearjoin::tools
