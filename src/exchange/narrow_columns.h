// Ids, positions, keys and scores have eight bytes, but those of one batch seldom differ in so many.
#pragma once

#include "exchange/batches.h"

namespace nearjoin {

// Replaces such columns by their offsets from the least, in as few bytes as those need, if that pays.
Batch Narrowed(Batch batch);
// Gives every bit back. Any other batch stays as it is.
Batch Widened(Batch batch);

}  // namespace nearjoin
