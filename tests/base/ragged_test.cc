#include "base/ragged.h"

#include <gmock/gmock.h>

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Ragged, KeepsRowsOfAnyLength) {
  Ragged<double> rows;
  EXPECT_EQ(rows.size(), 0);
  rows.Append({});
  rows.Append(std::vector{1.5, 2.5});
  ASSERT_EQ(rows.size(), 2);
  EXPECT_THAT(rows[0], IsEmpty());
  EXPECT_THAT(rows[1], ElementsAre(1.5, 2.5));
}

TEST(GroupBy, KeepsTheOrderWithinEachGroup) {
  const Ragged<uint32_t> items = GroupBy(std::vector<uint32_t>{2, 0, 2, 2, 0}, 4);
  EXPECT_THAT(items.offsets, ElementsAre(0, 2, 2, 5, 5));
  EXPECT_THAT(items.values, ElementsAre(1, 4, 0, 2, 3));
}

}  // namespace
}  // namespace nearjoin
