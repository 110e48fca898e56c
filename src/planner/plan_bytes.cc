#include "planner/plan_bytes.h"

#include "base/arithmetic.h"
#include "plan/folders.h"
#include "table/filter/pair_filter.h"
#include "work/file_lists.h"

namespace nearjoin {

uint64_t BytesOfPlan(const Plan& plan) {
  const std::string& where = plan.spec().where();
  uint64_t bytes = where.empty() ? 0 : table::PairFilter::BytesFor(*table::ParsePairFilter(where));
  // A leader in the same process has the plan too, and copies it for the commit.
  const uint64_t copies = !plan.state_url().empty() && plan.state_url() == LocalStateUrl(plan.spec()) ? 4 : 1;
  for (const Snapshot* table : {&plan.queries(), &plan.base(), &plan.exclusions()}) {
    bytes += copies * BytesOfFiles(*table);
    if (table->filters_rows())
      bytes += table::Filter::BytesFor(table::SharedFilter(table->spec().where())->condition);
  }
  return bytes / kMiB * kMiB;
}

}  // namespace nearjoin
