#include <gtest/gtest.h>

#include "plan/build.h"
#include "planner/old_plans.h"
#include "planner/planner.h"
#include "table/reading/table_file.h"

namespace nearjoin {
namespace {

TEST(Upgrade, DoubtsWhatAnEarlierGenerationRuledOutOrTyped) {
  Plan plain;
  plain.set_format_version(kFirstWithTrueComparisons - 1);
  plain.mutable_base()->set_filters_rows(true);
  plain.mutable_base()->mutable_spec()->set_where("country = 'DE'");
  plain.mutable_base()->add_files()->set_url("/base/day=1/rows");
  plain.mutable_queries()->add_partition_columns("version");
  EXPECT_EQ(ObjectionToSnapshots(plain), "");

  Plan pruned = plain;
  pruned.mutable_base()->add_pruned()->set_count(1);
  Plan typed = plain;
  typed.mutable_spec()->set_where("query.version = base.version");
  Plan bounded = plain;
  bounded.mutable_base()->mutable_spec()->set_where("country = 'DE' AND rate < 0");
  Plan foldered = plain;
  foldered.mutable_base()->mutable_files(0)->set_url("/base/c%6Funtry=DE/rows");
  Plan keyed = plain;
  keyed.mutable_spec()->add_match_on("tenant");
  keyed.mutable_queries()->clear_partition_columns();
  keyed.mutable_queries()->set_attribute_schema(
      table::SchemaToBytes({arrow::field("tenant", arrow::utf8())}));
  keyed.mutable_base()->set_attribute_schema(table::SchemaToBytes({arrow::field("tenant", arrow::binary())}));
  Plan grouped = plain;
  grouped.mutable_spec()->add_distinct_on("version");
  Plan mixed = keyed;
  mixed.clear_spec();
  mixed.mutable_base()->add_widened_columns("tenant");
  for (Plan* plan : {&pruned, &typed, &bounded, &foldered, &keyed, &grouped, &mixed}) {
    EXPECT_NE(ObjectionToSnapshots(*plan), "");
    plan->set_format_version(kBuildGeneration);
    EXPECT_EQ(ObjectionToSnapshots(*plan), "");
  }
}

TEST(Upgrade, OnlyAJoinThatWouldTrainListsStaysApproximateWithoutItsIndex) {
  Plan plan;
  plan.set_format_version(5);
  plan.mutable_spec()->set_approx(true);
  plan.mutable_spec()->set_recall(0.9);
  plan.mutable_spec()->set_k(10);
  plan.mutable_queries()->set_rows(600);
  plan.mutable_base()->set_rows(60'000);
  for (Snapshot* table : {plan.mutable_queries(), plan.mutable_base()}) table->set_dims(128);
  plan.mutable_approx()->set_lists(200);
  plan.mutable_approx()->mutable_index()->set_lists(200);
  EXPECT_FALSE(UpgradePlan(plan).has_approx());
  plan.mutable_spec()->set_nprobe(4);
  EXPECT_EQ(UpgradePlan(plan).approx().lists(), 200);
}

}  // namespace
}  // namespace nearjoin
