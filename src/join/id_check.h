// Refuses queries whose ids repeat. Ids are exchanged by their hashes, so that equal ones meet.
#pragma once

#include "exchange/product.h"
#include "plan/plan.pb.h"
#include "store/store.h"
#include "table/rows.h"

namespace nearjoin {

// Each query's position, with the hash of its id as the key. Two rows show that an id repeats, so any more
// are left out: they would all go to one task.
KeyedRows HashedIds(const Rows& queries);

// Throws kInput if an id repeats among these, naming the id and its files.
void RequireUniqueIds(Store& store, const Plan& plan, const arrow::RecordBatch& hashed_ids);

}  // namespace nearjoin
