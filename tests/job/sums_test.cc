// What the receipts must add up to before a job may commit.
#include <gmock/gmock.h>

#include "job/commit.h"
#include "plan/heritage.h"

namespace nearjoin {
namespace {

Receipt BlockThatProbed(uint32_t lists) {
  Probing probing;
  probing.mutable_rule()->set_nprobe(lists);
  Receipt receipt;
  receipt.set_rule(NameOfRule(probing));
  return receipt;
}

TEST(Sums, AllBlocksMustHaveProbedByOneRule) {
  Receipt inherited;
  AddAnswers(inherited, BlockThatProbed(2));
  EXPECT_EQ(Success({}, std::array{inherited, Receipt(), BlockThatProbed(2)}, {}).status().state(),
            JobStatus::COMMITTED);
  EXPECT_THROW(Success({}, std::array{inherited, Receipt(), BlockThatProbed(3)}, {}), Error);
  EXPECT_THROW(AddAnswers(inherited, BlockThatProbed(3)), Error);
}

}  // namespace
}  // namespace nearjoin
