#include "index/source_rows.h"

#include <gtest/gtest.h>

namespace nearjoin {
namespace {

TEST(SourceRows, ConvertsBothWaysAndKnowsNoOtherNumber) {
  Snapshot base;
  for (const uint64_t rows : {3, 0, 2}) {
    DataFile& file = *base.add_files();
    file.set_first_position(base.rows());
    file.set_rows(rows);
    base.set_rows(base.rows() + rows);
  }
  const SourceRows numbers(base, std::vector<uint64_t>{20, 23, 10});
  for (uint64_t position = 0; const uint64_t number : {20, 21, 22, 10, 11}) {
    EXPECT_EQ(numbers.At(position), number);
    EXPECT_EQ(numbers.PositionOf(number), position++);
  }
  for (const uint64_t number : {0, 9, 12, 19, 23}) EXPECT_EQ(numbers.PositionOf(number), std::nullopt);
}

}  // namespace
}  // namespace nearjoin
