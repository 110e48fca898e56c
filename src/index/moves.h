// Records where a run's stored rows are in the base, after the files that they came from were rewritten.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "store/store.h"

namespace nearjoin {

// Pairs of a row's source row, as stored, and the one that it has now.
struct Moves {
  std::vector<uint64_t> from;
  std::vector<uint64_t> to;
};
// In place of the source row of a stored row that the base has lost.
inline constexpr uint64_t kRemoved = UINT64_MAX;

// As a Parquet file.
std::string EncodeMoves(Moves moves);
// Those of the stored source rows that are wanted, or else all. An empty URL means that no row has moved.
// Throws kInput if the file is missing, or is not the one that its MovesFileName describes.
Moves ReadMoves(Store& store, const std::string& url,
                const std::function<bool(uint64_t)>& is_wanted = nullptr);

}  // namespace nearjoin
