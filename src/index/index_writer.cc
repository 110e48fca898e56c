#include "index/index_writer.h"

#include <algorithm>
#include <format>
#include <map>
#include <utility>

#include "base/arrow_status.h"
#include "base/count_up.h"
#include "index/index_format.h"
#include "index/index_planner.h"
#include "ivf/lists.h"
#include "partition/training.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "plan/steps.h"
#include "table/parquet_writer.h"

namespace nearjoin {
namespace {

std::string CentroidTable(const StoredTree& tree) {
  const auto values = CentroidsOf(tree).Visit([&](const auto* centres) {
    return ToArray(std::vector<double>(centres, centres + size_t{tree.leaves()} * tree.dims()));
  });
  const Batch table = ToBatch({ToArray(CountUpTo(tree.leaves())),
                               Unwrap(arrow::FixedSizeListArray::FromArrays(values, tree.dims()))});
  return EncodeParquet(*table,
                       arrow::schema({arrow::field(kCentroidColumn, arrow::int32()),
                                      arrow::field(kIndexVectorColumn, arrow::list(arrow::float64()))}));
}

std::string CompanionUrl(const Plan& plan, const char* name) {
  return std::format("{}/{}/{}", PartRoot(plan), CompanionFolder(plan), name);
}

// A crowded run is cut where an even deal of all the new rows would be. Each further piece gets a spare task.
StoredDeal WithCrowdedRunsSplit(const Plan& plan, const StoredDeal& runs, const ListCounts& counts,
                                uint32_t spare) {
  const Deal whole(runs);
  const std::vector<double> rows = whole.RowsOfParts();
  std::map<uint64_t, uint32_t> part_of_key;
  for (int run = 0; run < runs.first_keys_size(); ++run) part_of_key[runs.first_keys(run)] = run;
  StoredDeal split = runs;
  const StoredDeal even = Deal::Make(counts, spare + 1, 1);
  for (const uint64_t cut : even.first_keys()) {
    const bool is_crowded = rows.at(whole.PartOf(cut)) > static_cast<double>(MostRowsToGather(plan));
    if (is_crowded && part_of_key.try_emplace(cut, split.parts()).second) split.set_parts(split.parts() + 1);
  }
  split.clear_first_keys();
  split.clear_part_of_run();
  for (const auto& [key, part] : part_of_key) {
    split.add_first_keys(key);
    split.add_part_of_run(part);
  }
  return split;
}

}  // namespace

TrainedLists WriteCompanions(const Plan& plan, std::span<const Batch> inputs, const Resources& resources,
                             Receipt& receipt) {
  const IndexPlan& index = plan.index();
  std::optional<StoredLists> earlier;
  if (!index.earlier_lists_url().empty()) earlier = ReadLists(resources.store, index.earlier_lists_url());
  TrainedLists trained = Train(plan, inputs, std::move(earlier), resources.pool);

  const auto write = [&](const char* name, const std::string& bytes) {
    WriteCompanion(resources.store, plan, name, bytes, receipt);
  };
  write(kListsFile, SealLists(trained.stored()));
  // An attempt by an earlier version may have stored other lists, and those are the ones that readers get.
  StoredLists first = ReadLists(resources.store, CompanionUrl(plan, kListsFile));
  if (first.SerializeAsString() != trained.stored().SerializeAsString()) {
    *trained.mutable_stored() = std::move(first);
    trained.set_kept(false);
  }
  write(kCentroidsFile, CentroidTable(ivf::TreeOf(trained.stored().lists())));
  return trained;
}

StoredDeal CutRuns(const Plan& plan, const Findings& findings, const Batch& counts, Store& store,
                   Receipt& receipt) {
  ListCounts sums;
  if (counts) sums.AddBatch(*counts);
  const uint32_t tasks = StepAt(plan, *FindStep(plan, Step::WRITE_RUN)).tasks();
  StoredDeal deal = Deal::Make(sums, std::min(tasks, RunsOf(plan)), 1);

  IndexManifest manifest = plan.index().manifest();
  // Joins must not rely on a snapshot that an earlier generation took.
  if (manifest.format_version() == 0) manifest.set_format_version(kIndexVersion - 1);
  *manifest.mutable_base() = plan.base();
  *manifest.mutable_run_keys() =
      KeepsRuns(plan, findings) ? plan.index().earlier().run_keys() : deal.first_keys();
  WriteCompanion(store, plan, kManifestFile, ToJson(manifest), receipt);
  // An attempt by an earlier version may have stored other runs, and those are the ones that readers get.
  IndexManifest first;
  ReadRecord(store, CompanionUrl(plan, kManifestFile), first);
  *deal.mutable_first_keys() = first.run_keys().empty() ? manifest.run_keys() : first.run_keys();
  deal.clear_part_of_run();
  for (int run = 0; run < deal.first_keys_size(); ++run) deal.add_part_of_run(run);
  return tasks > deal.parts() ? WithCrowdedRunsSplit(plan, deal, sums, tasks - deal.parts()) : deal;
}

}  // namespace nearjoin
