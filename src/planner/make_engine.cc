#include "planner/make_engine.h"

#include "join/approx/approx_engine.h"
#include "join/approx/index_engine.h"

namespace nearjoin {

std::shared_ptr<const Engine> MakeEngine(Plan plan, const Resources& resources) {
  if (plan.has_approx()) return std::make_shared<ApproxEngine>(std::move(plan), resources);
  if (plan.has_index()) return std::make_shared<IndexEngine>(std::move(plan), resources);
  return std::make_shared<Engine>(std::move(plan), resources);
}

}  // namespace nearjoin
