// The queries that an APPROX join answers exactly first, to learn how far to probe.
#pragma once

#include <cstdint>
#include <vector>

#include "join/engine.h"
#include "plan/approx.pb.h"

namespace nearjoin {

class QuerySample {
 public:
  QuerySample(const Plan& plan, const Scratch& scratch, uint64_t identity, const Resources& resources);

  static uint32_t Blocks(const Plan& plan);

  // Sets aside those among the valid rows of a query range.
  void Stage(uint32_t range, const Rows& queries) const;
  Rows ReadBlock(uint32_t block) const;
  // The last column of the neighbours is their list.
  void SaveAnswers(uint32_t block, const Rows& queries, const Candidates& neighbours) const;

  // Finds the rule from three quarters of the answers, and measures its recall on the others.
  Routing Calibrate(const StoredLists& lists, Recall& recall) const;

 private:
  const Plan& plan_;
  const Scratch& scratch_;
  uint64_t identity_;
  Resources resources_;
  std::vector<uint64_t> positions_;  // Ascending.
};

}  // namespace nearjoin
