#include "planner/sameness.h"

#include <bit>
#include <initializer_list>

#include "base/hash.h"
#include "ivf/sizing.h"
#include "partition/assignment.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/packed_files.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

void Except(google::protobuf::Message& message, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    const auto* field = message.GetDescriptor()->FindFieldByName(name);
    Require(field != nullptr, "an exception to name a field");
    message.GetReflection()->ClearField(&message, field);
  }
}

// Leaves out whose job it is, where its result goes, and who does the work at what pace.
Plan AboutRows(Plan plan) {
  Except(plan, {"format_version", "job_id", "run_id", "revision", "fingerprint", "submitted_us", "asked_us",
                "accepted_us", "schedule", "state_url"});
  Except(plan, {"side_folder", "real_out", "pinned_version", "turn_version", "partition_schema"});
  Except(*plan.mutable_spec(), {"out", "single_file", "iceberg", "partition", "allow_empty"});
  Except(plan, {"min_workers", "is_tentative", "fleet", "worker_bytes", "worker_scratch_bytes", "bounds",
                "steps", "heritage", "stripes_name", "exclusion_ranges", "likely_matches"});
  Layout& layout = *plan.mutable_layout();
  Except(layout, {"copies", "stripes_per_worker", "max_stripes_per_worker", "fewest_workers", "most_workers",
                  "homes", "loans", "tile_seconds", "stripe_seconds"});
  Except(layout, {"loads_per_worker", "slots_per_stripe", "reads_per_worker", "reads_per_fleet",
                  "query_bundles", "answers_at_readers", "id_partitions", "exclusion_partitions"});
  Except(layout, {"blocks_per_worker", "span_rows", "tiles_per_worker", "tiles_per_block", "round_growth",
                  "part_bytes"});
  Except(layout, {"queries_on_scratch", "exclusions_on_scratch", "base_on_scratch", "values_on_scratch",
                  "has_elevator", "piece_rows", "coded_rows", "inbox_on_scratch", "inbox_bytes"});
  // The ranges that were cut by these count in their place.
  Except(layout, {"chunk_rows", "range_rows", "exclusion_range_rows"});
  return plan;
}

std::string AboutBlocks(const Plan& plan) {
  Plan about = AboutRows(plan);
  about.add_steps()->set_tasks(StepAt(plan, *FindStep(plan, Step::SCORE)).tasks());
  about.clear_chunks();
  Except(*about.mutable_layout(),
         {"exchanges_base", "holds_codes", "passes", "stripes", "regions", "deals_early", "deals_by_sample",
          "most_stripe_rows", "most_stripe_bytes", "runs_per_stripe"});
  if (about.has_exact_index()) about.mutable_exact_index()->clear_stripe_of_run();
  if (about.approx().has_index()) about.mutable_approx()->mutable_index()->clear_stripe_of_run();
  if (plan.layout().groups_queries()) about.clear_query_ranges();
  return CanonicalBytes(about);
}

std::string AboutStripes(const Plan& plan) {
  Plan about = AboutRows(plan);
  Except(about, {"queries", "query_ranges", "exclusions", "method_reason", "amendment"});
  if (about.has_approx()) Except(*about.mutable_approx(), {"quarter"});
  Layout& layout = *about.mutable_layout();
  Except(layout, {"groups_queries", "block_rows", "passes", "most_stripe_bytes"});
  if (!layout.exchanges_base()) Except(layout, {"arranging_lists", "deals_early", "runs_per_stripe"});
  if (!layout.deals_early()) layout.clear_most_stripe_rows();
  layout.set_regions(RegionsOf(plan.layout()));
  layout.set_stripes(plan.layout().stripes() * plan.layout().passes());

  // The snapshot says what the base is, and the layout what came of the tuning.
  JobSpec& spec = *about.mutable_spec();
  Except(spec, {"queries", "base", "copies_folder", "copies_digest"});
  Except(*spec.mutable_tuning(), {"stripes", "copies", "block_rows", "passes", "stripe_by", "force_scratch",
                                  "opens_on_workers", "stream"});
  // Tiles bring these along. What they change in a stripe is put back below.
  Except(spec, {"exclude", "exclude_scan", "exclude_where", "keep_unmatched", "min_score", "max_distance",
                "recall", "calibrate_on"});
  spec.set_nprobe((MaySieve(plan) ? 0 : 1) + (Seeks(plan) ? 2 : 0));
  if (MaySpill(plan)) spec.set_recall(plan.spec().recall());
  if (plan.has_approx()) spec.set_min_score(ThresholdOf(plan.spec()));
  // The queries' types have a say in how the rows are ranked.
  if (!spec.where().empty()) {
    about.mutable_queries()->set_attribute_schema(
        plan.queries().rows() > 0 ? plan.queries().attribute_schema() : "");
    *about.mutable_queries()->mutable_untyped_columns() = plan.queries().untyped_columns();
  }
  // The number of queries has a say in whether rows spill, and are sieved. Otherwise it changes only the
  // speed.
  spec.set_approx(MaySieve(plan) &&
                  ivf::AreManyQueries(ExpectedMatches(plan.queries()), ExpectedMatches(plan.base())));
  about.mutable_queries()->set_rows(MaySpill(plan) ? ExpectedMatches(plan.queries())
                                                   : std::bit_width(RowsToRead(plan.queries())) / 2);
  return CanonicalBytes(about);
}

}  // namespace

bool HaveSameBlocks(const Plan& one, const Plan& other) {
  return FindStep(one, Step::SCORE) && FindStep(other, Step::SCORE) && AboutBlocks(one) == AboutBlocks(other);
}

bool HaveSameStripes(const Plan& one, const Plan& other) {
  return StripesAreGathered(one) && AboutStripes(one) == AboutStripes(other);
}

uint64_t NameOfStripes(const Plan& plan) {
  return Hash(AboutStripes(plan), plan.layout().values_on_scratch() ? 1 + plan.layout().piece_rows() : 0);
}

}  // namespace nearjoin
