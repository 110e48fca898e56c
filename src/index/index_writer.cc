#include "index/index_writer.h"

#include <format>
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
  StoredDeal deal = Deal::Make(sums, StepAt(plan, *FindStep(plan, Step::WRITE_RUN)).tasks(), 1);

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
  return deal;
}

}  // namespace nearjoin
