// Works out which of a plan's finished work still counts under its next revision.
//
// A block's parts count if the revision has the same blocks. Its saved answers of some passes count only if
// it has the same stripes too. Both are checked by their content all the same: parts by their checksums and
// the job's sums, and saved answers by their seals. What fails a checksum or a seal is made again.
#pragma once

#include <optional>
#include <vector>

#include "plan/plan.pb.h"
#include "planner/job_shape.h"

namespace nearjoin {

class Inheritance {
 public:
  // Both outlive it.
  Inheritance(const Plan& plan, const Progress& progress);
  Inheritance(const Inheritance&) = delete;

  bool has_scored() const;
  // With the same stripes in so many passes, or only with the same blocks if that is 0.
  Likeness LikenessWith(uint32_t passes) const;
  // What decides the steps of such a revision.
  Heritage Outline(const Likeness& like) const;
  // Adds the rest, once the revision is laid out.
  void HandTo(Plan& next) const;

 private:
  using Receipts = std::vector<const Receipt*>;

  bool IsFinished(const Receipts& block) const;
  // The last step of `next` by which a block has met no stripe that it had not by `step` of this plan.
  std::optional<uint32_t> StepLike(uint32_t step, const Plan& next) const;

  const Plan& plan_;
  const std::vector<Receipt> inherited_;
  const Receipt* calibration_ = nullptr;
  uint64_t query_deal_name_ = 0;
  // For each block, from its first step up to any gap.
  std::vector<Receipts> blocks_;
};

}  // namespace nearjoin
