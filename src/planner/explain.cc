#include "planner/explain.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "base/matrix.h"
#include "planner/method.h"
#include "planner/planner.h"

namespace nearjoin {

Plan JobOfTables(Store& store, const JobSpec& spec, const Fleet& fleet, Pool& store_pool) {
  Plan plan;
  *plan.mutable_spec() = spec;
  *plan.mutable_fleet() = fleet;
  PinInputs(plan, ListInputs(store, spec, store_pool), store, store_pool);
  return plan;
}

Plan JobOfSizes(const JobSpec& spec, uint64_t queries, uint64_t base_rows, uint32_t dims) {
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
  return plan;
}

Explanation ExplainJob(Plan job, const Fleet& fleet, const Speeds& speeds) {
  const JobShape shape = ShapeOf(job);
  const bool has_tables = job.has_fleet();
  *job.mutable_fleet() = fleet;
  const Prediction prediction =
      has_tables ? LayOutJoin(job, speeds) : Predict(shape, fleet, job.spec().tuning(), speeds);
  return {shape, WithWaits(prediction, shape, fleet), std::move(job)};
}

// More workers are not always quicker, so each small number is tried, and then steps of a few percent.
uint32_t FewestWorkersWithin(double seconds, const Plan& job, Fleet fleet, const Speeds& speeds) {
  const JobShape shape = ShapeOf(job);
  std::pair<double, uint32_t> quickest{INFINITY, 0};
  const auto suffice = [&](uint32_t workers) {
    fleet.set_workers(workers);
    if (!PredictIfFits(shape, fleet, job.spec().tuning(), speeds, /*is_warm=*/false)) return false;
    const double predicted = ExplainJob(job, fleet, speeds).prediction.seconds_with_loss();
    quickest = std::min(quickest, {predicted, workers});
    return predicted <= seconds;
  };
  for (uint32_t too_few = 0, workers = 1; too_few < kMaxWorkers;
       too_few = std::exchange(workers, std::min(kMaxWorkers, workers + 1 + workers / 32))) {
    if (suffice(workers))
      return *std::ranges::partition_point(std::views::iota(too_few + 1, workers), std::not_fn(suffice));
  }
  if (quickest.second == 0) ExplainJob(job, fleet, speeds);  // It says what the workers lack.
  throw Error(
      ErrorKind::kUsage,
      std::format(
          "no number of such workers would end by the deadline: the quickest, {}, would need {:.0f} s",
          quickest.second, std::ceil(quickest.first)),
      "give a later --deadline, or larger workers");
}

}  // namespace nearjoin
