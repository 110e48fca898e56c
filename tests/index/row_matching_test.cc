#include "index/row_matching.h"

#include "support/tables.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;

Batch RowsOf(const std::string& vectors, const std::string& prices) {
  const ArrayPtr column = Json(arrow::fixed_size_list(arrow::float32(), 2), vectors);
  const ArrayPtr unused = ToArray(std::vector<uint64_t>(column->length()));
  return ToBatch({unused, unused, column, Json(arrow::float64(), prices)});
}

TEST(MatchRows, GivesEachVacantRowOnceAndInOrder) {
  const Batch stored = RowsOf("[[1,2], [1,2], [1,2], [3,4]]", "[5, 5, 5, 5]");
  const Batch incoming = RowsOf("[[3,4], [1,2], [1,2], [1,2]]", "[5, 5, 5, 5]");
  EXPECT_THAT(MatchRows(*incoming, *stored, std::vector<uint32_t>{0, 2, 3}), ElementsAre(3, 0, 2, kNoMatch));
}

TEST(MatchRows, ComparesValuesBitForBit) {
  const Batch stored = RowsOf("[[0,1], [1,1], [2,1], [3,1], [4,1]]", "[1, 0.0, NaN, null, null]");
  const Batch incoming = RowsOf("[[-0.0,1], [1,1], [2,1], [3,1], [4,1]]", "[1, -0.0, NaN, null, 0]");
  EXPECT_THAT(MatchRows(*incoming, *stored, std::vector<uint32_t>{0, 1, 2, 3, 4}),
              ElementsAre(kNoMatch, kNoMatch, 2, 3, kNoMatch));
}

}  // namespace
}  // namespace nearjoin
