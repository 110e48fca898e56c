// What each task takes from the products of earlier steps.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "exchange/product.h"
#include "join/block.h"
#include "partition/findings.h"

namespace nearjoin {

// Where queries are not grouped by list, each query range is cut into equal blocks. This returns the number
// of each range's first block, followed by the total number of blocks.
std::vector<uint32_t> FirstBlocks(const Plan& plan);

class Needs {
 public:
  // The plan outlives it.
  explicit Needs(const Plan& plan);

  // FindingToRun names the last step whose finding a task of `step` needs before it runs. FindingToKeep names
  // the one that it needs before its product can be made.
  std::optional<uint32_t> FindingToRun(uint32_t step) const { return last_findings_[step]; }
  std::optional<uint32_t> FindingToKeep(uint32_t step) const;

  // A block needs nothing if it has nothing to do in its pass, and then leaves no product.
  std::vector<Need> Of(const Task& task, const Findings& findings) const;
  // For a task that is a block.
  Role RoleOf(const Task& task, const Findings& findings) const;
  Need QueriesOf(const Step& step, uint32_t block, const Findings& findings) const;

 private:
  Need AllOf(uint32_t step, Selection selection) const;
  Need Exclusions(Step::Kind source, Selection selection, uint64_t most_bytes) const;
  // Selects from every chunk of the base that the job reads.
  std::vector<Need> BaseRows(const Findings& findings, Selection selection) const;
  // The counts of the step before, or of those lists among them that this task is to add up.
  std::vector<Need> CountsFor(const Task& task, const Findings& findings) const;
  std::vector<Need> OfBlock(const Task& task, const Findings& findings) const;

  const Plan& plan_;
  std::vector<std::optional<uint32_t>> last_findings_;
  std::vector<uint32_t> first_blocks_;
  std::vector<uint32_t> group_of_block_;
};

}  // namespace nearjoin
