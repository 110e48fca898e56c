#include "planner/method.h"

#include "index/index_input.h"
#include "ivf/sizing.h"
#include "table/snapshot.h"

namespace nearjoin {

uint32_t ListsToTrain(const Plan& plan) {
  const JobSpec& spec = plan.spec();
  const uint64_t queries = ExpectedMatches(plan.queries());
  const uint64_t base_rows = ExpectedMatches(plan.base());
  // Groups of equal keys already spare most pairs, and would leave too few rows in the probed lists.
  if (!spec.approx() || !spec.match_on().empty() || spec.recall() >= 1) return 0;
  if (queries == 0 || base_rows == 0 || plan.base().dims() == 0 || plan.queries().dims() == 0) return 0;
  const bool is_tuned = spec.nprobe() > 0 || spec.lists() > 0;
  if (!is_tuned && !ivf::WorthApproximating(queries, base_rows, spec.k())) return 0;
  return ivf::ListsFor(spec.lists(), queries, base_rows);
}

void ChooseMethod(Store& store, Plan& plan, Pool& store_pool) {
  std::optional<StoredIndex> index;
  if (!plan.spec().index().empty()) index = RequireFreshIndex(store, plan);
  if (const uint32_t lists = ListsToTrain(plan); lists > 0) {
    plan.mutable_approx()->set_lists(index ? index->manifest.lists() : lists);
    if (index) *plan.mutable_approx()->mutable_index() = OpenIndexInput(store, plan, *index, store_pool);
  } else if (index && !index->manifest.run_keys().empty() && plan.spec().match_on().empty()) {
    *plan.mutable_exact_index() = OpenIndexInput(store, plan, *index, store_pool);
  }
}

}  // namespace nearjoin
