// What each task takes from the products of earlier steps.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "exchange/product.h"
#include "partition/findings.h"

namespace nearjoin {

// Without groups, each query range is cut into equal blocks. Gives the first of each range, then the total.
std::vector<uint32_t> FirstBlocks(const Plan& plan);

class Needs {
 public:
  // The plan outlives it.
  explicit Needs(const Plan& plan);

  // The last step whose finding must have arrived before a task of `step` runs, or its product is made.
  std::optional<uint32_t> FindingToRun(uint32_t step) const { return last_findings_[step]; }
  std::optional<uint32_t> FindingToKeep(uint32_t step) const;

  std::vector<Need> Of(const Task& task, const Findings& findings) const;

 private:
  Need AllOf(uint32_t step, Selection selection) const;
  // From every chunk of the base that was read.
  std::vector<Need> BaseRows(const Findings& findings, Selection selection) const;
  Need QueriesOf(const Step& step, uint32_t block, const Findings& findings) const;

  const Plan& plan_;
  std::vector<std::optional<uint32_t>> last_findings_;
  std::vector<uint32_t> first_blocks_;
  std::vector<uint32_t> group_of_block_;
};

}  // namespace nearjoin
