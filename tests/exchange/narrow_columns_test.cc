#include <gtest/gtest.h>

#include <random>

#include "exchange/batches.h"

namespace nearjoin {
namespace {

TEST(NarrowColumns, TakeTheBytesOfTheirRangeAndGiveEveryBitBack) {
  std::mt19937_64 random(1);
  for (int bits = 0; bits <= 64; ++bits) {
    for (const int rows : {0, 1, 30, 1000}) {
      for (const uint64_t least : {uint64_t{0}, random() >> 1, uint64_t{INT64_MAX}, UINT64_MAX}) {
        std::vector<uint64_t> values(rows + 1);
        for (uint64_t& value : values) value = least + (bits == 0 ? 0 : random() >> (64 - bits));
        arrow::ArrayVector columns;
        for (const auto& type : {arrow::uint64(), arrow::int64(), arrow::float64()})
          columns.push_back(arrow::MakeArray(PlainColumn(type, rows + 1, arrow::Buffer::FromVector(values))));
        const Batch batch = ToBatch(columns)->Slice(1);
        const std::string sealed = SealForWire(batch, 1);
        const Batch arrived = UnsealBatch(sealed, 1);
        ASSERT_TRUE(arrived->schema()->Equals(batch->schema(), /*check_metadata=*/true));
        for (const int column : {0, 1, 2})
          ASSERT_TRUE(
              std::ranges::equal(ValuesOf<uint64_t>(*arrived, column), ValuesOf<uint64_t>(*batch, 0)));
        EXPECT_LE(sealed.size(), SealBatch(batch, 1).size());
        if (least != UINT64_MAX) EXPECT_LE(sealed.size(), 1000 + 3 * rows * std::max(1, (bits + 7) / 8));
      }
    }
  }
}

}  // namespace
}  // namespace nearjoin
