#include "index/row_matching.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <arrow/compare.h>

#include <algorithm>
#include <ranges>
#include <string_view>

#include "base/hash.h"
#include "index/index_format.h"
#include "table/rows.h"

namespace nearjoin {
namespace {

// Many rows may share a vector. They tend to keep their order, and a match that is missed only costs a write.
constexpr ptrdiff_t kMostTries = 16;

Matrix VectorsOf(const arrow::RecordBatch& rows) {
  return Rows{ToBatch({rows.column(kIndexVector)})}.vectors();
}

std::string_view BytesAt(const Matrix& vectors, uint32_t row) {
  return {static_cast<const char*>(vectors.Slice(row, 1).data), vectors.row_bytes()};
}

}  // namespace

std::vector<uint32_t> MatchRows(const arrow::RecordBatch& incoming, const arrow::RecordBatch& stored,
                                std::span<const uint32_t> vacant) {
  const Matrix incoming_vectors = VectorsOf(incoming);
  const Matrix stored_vectors = VectorsOf(stored);
  // The rows of each hash are stored in reverse, so that the earliest can be taken off the end.
  absl::flat_hash_map<uint64_t, absl::InlinedVector<uint32_t, 2>> rows_with_hash;
  rows_with_hash.reserve(vacant.size());
  for (const uint32_t row : vacant | std::views::reverse)
    rows_with_hash[Hash(BytesAt(stored_vectors, row))].push_back(row);

  const auto bit_for_bit = arrow::EqualOptions::Defaults().nans_equal(true).signed_zeros_equal(false);
  const arrow::ArrayVector& incoming_columns = incoming.columns();
  const arrow::ArrayVector& stored_columns = stored.columns();
  std::vector<uint32_t> matches(incoming.num_rows(), kNoMatch);
  for (uint32_t row = 0; row < matches.size(); ++row) {
    const std::string_view vector = BytesAt(incoming_vectors, row);
    const auto found = rows_with_hash.find(Hash(vector));
    if (found == rows_with_hash.end()) continue;
    const auto is_equal = [&](uint32_t other) {
      return vector == BytesAt(stored_vectors, other) &&
             std::ranges::all_of(std::views::iota(int{kIndexAttributes}, incoming.num_columns()),
                                 [&](int column) {
                                   return incoming_columns[column]->RangeEquals(
                                       row, row + 1, other, *stored_columns[column], bit_for_bit);
                                 });
    };
    auto& candidates = found->second;
    const auto end = candidates.rbegin() + std::min(kMostTries, std::ssize(candidates));
    const auto match = std::find_if(candidates.rbegin(), end, is_equal);
    if (match == end) continue;
    matches[row] = *match;
    candidates.erase(std::prev(match.base()));
  }
  return matches;
}

}  // namespace nearjoin
