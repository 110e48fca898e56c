// Finds the rows of a rewritten base file that an index already holds.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "exchange/batches.h"

namespace nearjoin {

inline constexpr uint32_t kNoMatch = UINT32_MAX;

// For each row of `incoming`, one of the `vacant` rows of `stored` with the same vector and attributes, or
// kNoMatch. No row is given twice. Both batches have the columns of IndexColumn, in the same types.
std::vector<uint32_t> MatchRows(const arrow::RecordBatch& incoming, const arrow::RecordBatch& stored,
                                std::span<const uint32_t> vacant);

}  // namespace nearjoin
