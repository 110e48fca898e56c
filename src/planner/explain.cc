#include "planner/explain.h"

#include <format>

#include "base/error.h"
#include "base/matrix.h"
#include "planner/method.h"
#include "planner/planner.h"

namespace nearjoin {

Explanation ExplainTables(Store& store, const JobSpec& spec, const Fleet& fleet, const Speeds& speeds,
                          Pool& store_pool) {
  Plan plan;
  *plan.mutable_spec() = spec;
  *plan.mutable_fleet() = fleet;
  PinInputs(plan, ListInputs(store, spec, store_pool), store, store_pool);
  const JobShape shape = ShapeOf(plan);
  return {shape, WithWaits(LayOutJoin(plan, speeds), shape, fleet), plan};
}

Explanation ExplainSizes(const JobSpec& spec, uint64_t queries, uint64_t base_rows, uint32_t dims,
                         const Fleet& fleet, const Speeds& speeds) {
  if (dims < 1 || dims > kMaxDims) {
    throw Error(ErrorKind::kUsage, std::format("dims must be from 1 to {}, not {}", kMaxDims, dims));
  }
  Plan plan;
  *plan.mutable_spec() = spec;
  plan.mutable_queries()->set_rows(queries);
  plan.mutable_queries()->set_dims(dims);
  plan.mutable_base()->set_rows(base_rows);
  plan.mutable_base()->set_dims(dims);
  if (const uint32_t lists = ListsToTrain(plan); lists > 0) plan.mutable_approx()->set_lists(lists);
  const JobShape shape = ShapeOf(plan);
  return {shape, WithWaits(Predict(shape, fleet, spec.tuning(), speeds), shape, fleet), plan};
}

}  // namespace nearjoin
