// Decides, from the options and the data's size alone, whether a join is approximated.
#pragma once

#include <cstdint>

#include "base/pool.h"
#include "index/index_format.h"
#include "plan/plan.pb.h"
#include "store/store.h"

namespace nearjoin {

// How many lists a join trains if it has no index; 0 if it runs exactly. Under --match-on only the keys
// can tell, so this is 0.
uint32_t ListsToTrain(const Plan& plan);

// Gives a plan that has its inputs an ApproxPlan, or the reason why it runs exactly, and opens any index that
// can serve it. Either way a stale index throws kInput.
void ChooseMethod(Store& store, Plan& plan, const std::optional<StoredIndex>& index, Pool& store_pool);

// Whether that plan is quicker with Layout::holds_codes, which changes no row.
bool CodesPay(const Plan& plan, const Fleet& fleet);

}  // namespace nearjoin
