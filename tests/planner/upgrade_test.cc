#include <gtest/gtest.h>

#include "plan/build.h"
#include "planner/planner.h"

namespace nearjoin {
namespace {

TEST(Upgrade, DoubtsWhatAnEarlierGenerationRuledOutOrTyped) {
  Plan plain;
  plain.set_format_version(kFirstWithTrueComparisons - 1);
  plain.mutable_base()->set_filters_rows(true);
  plain.mutable_base()->mutable_spec()->set_where("country = 'DE'");
  plain.mutable_queries()->add_partition_columns("version");
  EXPECT_EQ(DoubtAboutSnapshots(plain), "");

  Plan pruned = plain;
  pruned.mutable_base()->add_pruned()->set_count(1);
  Plan typed = plain;
  typed.mutable_spec()->set_where("query.version = base.version");
  Plan bounded = plain;
  bounded.mutable_base()->mutable_spec()->set_where("country = 'DE' AND rate < 0");
  for (Plan* plan : {&pruned, &typed, &bounded}) {
    EXPECT_NE(DoubtAboutSnapshots(*plan), "");
    plan->set_format_version(kBuildGeneration);
    EXPECT_EQ(DoubtAboutSnapshots(*plan), "");
  }
}

}  // namespace
}  // namespace nearjoin
