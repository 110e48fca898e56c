#include "cluster/coordinator/placement.h"

#include <algorithm>

#include "cluster/coordinator/pass_placement.h"

namespace nearjoin {

std::unique_ptr<Placement> Placement::Of(const Job& job) {
  if (std::ranges::any_of(job.plan.steps(), &Step::has_pass)) return std::make_unique<PassPlacement>(job);
  return std::make_unique<Placement>();
}

}  // namespace nearjoin
