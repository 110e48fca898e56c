#include "partition/quarter.h"

#include <arrow/array.h>
#include <gmock/gmock.h>

#include <random>

#include "base/arrow_status.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

Snapshot BaseOf(uint64_t files, uint64_t file_rows) {
  Snapshot base;
  base.set_dims(256);
  for (uint64_t number = 0; number < files; ++number) {
    DataFile& file = *base.add_files();
    file.set_first_position(number * file_rows);
    file.set_rows(file_rows);
  }
  base.set_rows(files * file_rows);
  return base;
}

TEST(Quarter, ChunksOfAnySizeHaveItsRowsOrNone) {
  const Snapshot base = BaseOf(1000, 60'000);
  Plan plan;
  for (const RowRange& piece : ChooseQuarter(base, 7)) *plan.mutable_approx()->add_quarter() = piece;
  for (const uint64_t chunk_rows : {7000, 72'000, 1'000'000}) {
    uint64_t rows = 0;
    for (const RowRange& chunk : CutRanges(base, chunk_rows, BordersOfQuarter(plan))) {
      ASSERT_EQ(IsInQuarter(plan, chunk.first()), IsInQuarter(plan, chunk.first() + chunk.count() - 1));
      rows += IsInQuarter(plan, chunk.first()) ? chunk.count() : 0;
    }
    EXPECT_EQ(rows, base.rows() / 4);
  }
}

// Each stretch has rows of two of the 16 clusters, or else of any.
std::vector<Batch> StretchesOf(bool are_sorted) {
  constexpr int kDims = 16;
  std::mt19937 random(1);
  std::vector<Batch> stretches;
  for (int stretch = 0; stretch < 8; ++stretch) {
    std::vector<float> values;
    for (int row = 0; row < 100; ++row) {
      const int cluster = are_sorted ? 2 * stretch + row % 2 : static_cast<int>(random() % kDims);
      for (int dim = 0; dim < kDims; ++dim)
        values.push_back(std::normal_distribution<float>(dim == cluster ? 5 : 0)(random));
    }
    stretches.push_back(ToBatch({Unwrap(arrow::FixedSizeListArray::FromArrays(ToArray(values), kDims))}));
  }
  return stretches;
}

TEST(Quarter, AGlanceTellsASortedBase) {
  Pool pool;
  EXPECT_TRUE(AreNeighboursAdjacent(StretchesOf(/*are_sorted=*/true), Metric::kCosine, pool));
  EXPECT_FALSE(AreNeighboursAdjacent(StretchesOf(/*are_sorted=*/false), Metric::kCosine, pool));
}

}  // namespace
}  // namespace nearjoin
