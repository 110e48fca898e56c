#include "join/block.h"

#include <gtest/gtest.h>

namespace nearjoin {
namespace {

TEST(MostProbes, ABlockThatWaitsForElevatorsHasRoomForAllThatThePlanExpects) {
  Plan plan;
  plan.set_worker_bytes(uint64_t{3} << 30);
  plan.mutable_approx()->set_lists(128'000);
  plan.mutable_approx()->set_likely_probes(370);
  Layout& layout = *plan.mutable_layout();
  layout.set_block_rows(8000);
  layout.set_span_rows(10'000);
  layout.set_blocks_per_worker(25);
  layout.set_has_elevator(true);
  EXPECT_GE(MostProbes(plan), 370 * layout.span_rows());
  EXPECT_LE(MostProbes(plan), 2 * 370 * layout.block_rows());
}

}  // namespace
}  // namespace nearjoin
