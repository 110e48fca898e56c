#include "index/index_writer.h"

#include <algorithm>
#include <format>
#include <map>
#include <numeric>
#include <utility>

#include "base/arrow_status.h"
#include "base/count_up.h"
#include "exchange/keys.h"
#include "index/index_format.h"
#include "index/index_planner.h"
#include "index/row_sums.h"
#include "ivf/lists.h"
#include "partition/training.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "plan/steps.h"
#include "table/parquet/parquet_writer.h"
#include "table/snapshot.h"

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

void WriteCentroids(const Plan& plan, const StoredLists& lists, Store& store, Receipt& receipt) {
  WriteCompanion(store, plan, kCentroidsFile, CentroidTable(ivf::TreeOf(lists.lists())), receipt);
}

std::string CompanionUrl(const Plan& plan, const char* name) {
  return std::format("{}/{}/{}", PartRoot(plan), CompanionFolder(plan), name);
}

// Cuts each part whose lists' `sizes` add up to more than `most`, where an even deal of them all would be
// cut. That makes at most `spare` further parts, which get the next numbers.
StoredDeal WithLargePartsSplit(StoredDeal deal, const std::vector<uint64_t>& sizes, uint64_t most,
                               uint32_t spare) {
  const ListCounts weighed{.rows = sizes};
  const Deal whole(Deal::Recount(deal, weighed));
  const std::vector<double> of_part = whole.RowsOfParts();
  std::map<uint64_t, uint32_t> part_of_key;
  for (int run = 0; run < deal.first_keys_size(); ++run)
    part_of_key[deal.first_keys(run)] = deal.part_of_run(run);
  const StoredDeal even = Deal::Make(weighed, spare + 1, 1);
  for (const uint64_t cut : even.first_keys()) {
    const bool is_large = of_part.at(whole.PartOf(cut)) > static_cast<double>(most);
    if (is_large && part_of_key.try_emplace(cut, deal.parts()).second) deal.set_parts(deal.parts() + 1);
  }
  deal.clear_first_keys();
  deal.clear_part_of_run();
  for (const auto& [key, part] : part_of_key) {
    deal.add_first_keys(key);
    deal.add_part_of_run(part);
  }
  return deal;
}

double DriftOf(const Plan& plan, const Broadcasts& broadcasts, const ListCounts& counts, const Batch& sample,
               Pool& pool) {
  const Tally tally = sample->num_rows() == 0 ? Tally()
                                              : ivf::TallyRows(*broadcasts.tree, Rows{sample}.vectors(),
                                                               OrderOf(KeysOf(*sample)), 0, pool);
  const double share = static_cast<double>(std::reduce(counts.rows.begin(), counts.rows.end())) /
                       std::max<double>(ExpectedMatches(plan.base()), 1);
  return std::min(1.0, share * ivf::DriftBy(broadcasts.lists(), tally, counts.rows));
}

}  // namespace

TrainedLists WriteCompanions(const Plan& plan, std::span<const Batch> inputs, const Resources& resources,
                             Receipt& receipt) {
  const IndexPlan& index = plan.index();
  std::optional<StoredLists> earlier;
  if (!index.earlier_lists_url().empty()) earlier = ReadLists(resources.store, index.earlier_lists_url());
  TrainedLists trained = Train(plan, inputs, std::move(earlier), resources.pool);
  // An attempt by an earlier version may have stored other lists, and those are the ones that readers get.
  if (!WriteCompanion(resources.store, plan, kListsFile, SealLists(trained.stored()), receipt)) {
    *trained.mutable_stored() = ReadLists(resources.store, CompanionUrl(plan, kListsFile));
    trained.set_kept(false);
  }
  WriteCentroids(plan, trained.stored(), resources.store, receipt);
  return trained;
}

void CopyLists(const Plan& plan, const StoredLists& lists, Store& store, Receipt& receipt) {
  if (!WriteCompanion(store, plan, kListsFile, SealLists(lists), receipt))
    ReadLists(store, CompanionUrl(plan, kListsFile));
  WriteCentroids(plan, lists, store, receipt);
}

Batch SampleOfNewRows(const Plan& plan, const Batch& listed) {
  const uint64_t wanted = std::min<uint64_t>(1024, 1 + 4 * kMiB / IndexRowBytes(plan.base()));
  const auto keys = KeysOf(*listed);
  std::vector<uint32_t> rows = CountUpTo(keys.size());
  std::erase_if(rows, [&, all = RowsToTake(plan)](uint32_t row) { return Hash(keys[row]) % all >= wanted; });
  return Take(ToBatch({listed->column(Rows::kVector), listed->columns().back()}), ToArray(std::move(rows)));
}

StoredDeal CutRuns(const Plan& plan, const Broadcasts& broadcasts, std::span<const Batch> inputs,
                   const Resources& resources, Receipt& receipt) {
  Store& store = resources.store;
  ListCounts sums;
  if (!inputs.empty() && inputs[0]) sums.AddBatch(*inputs[0]);
  const uint32_t tasks = StepAt(plan, *FindStep(plan, Step::WRITE_RUN)).tasks();
  const auto with_long_rows_split = [&](const StoredDeal& parts) {
    const uint64_t wanted =
        std::reduce(sums.bytes.begin(), sums.bytes.end()) / (MostBytesToGather(plan) / 9 * 8);
    return WithLargePartsSplit(parts, sums.bytes, MostBytesToGather(plan),
                               std::min<uint64_t>(wanted, tasks - parts.parts()));
  };
  StoredDeal deal = Deal::Make(sums, std::min(tasks, RunsOf(plan)), 1);
  if (!KeepsRuns(plan, broadcasts)) deal = with_long_rows_split(deal);

  IndexManifest manifest = plan.index().manifest();
  // Joins must not rely on a snapshot that an earlier generation took.
  if (manifest.format_version() == 0) manifest.set_format_version(kFirstUsableIndexVersion - 1);
  *manifest.mutable_base() = plan.base();
  if (!KeepsRuns(plan, broadcasts)) {
    manifest.clear_largest_cut_bytes();
    manifest.clear_sums();
    while (manifest.sums_size() < plan.base().files_size()) manifest.add_sums();
  }
  if (inputs.size() > 1) AddSums(*inputs[1], manifest);
  if (inputs.size() > 2)
    manifest.set_drift(manifest.drift() + DriftOf(plan, broadcasts, sums, inputs[2], resources.pool));
  *manifest.mutable_run_keys() =
      KeepsRuns(plan, broadcasts) ? plan.index().earlier().run_keys() : deal.first_keys();
  // Readers get the first attempt's manifest, so the runs must fit that one. They use no earlier version's.
  if (!WriteCompanion(store, plan, kManifestFile, ToJson(manifest), receipt)) {
    IndexManifest first;
    if (!ReadRecord(store, CompanionUrl(plan, kManifestFile), first))
      throw Error(ErrorKind::kInput, CompanionUrl(plan, kManifestFile) + " was just written, and is gone");
    if (first.format_version() >= kFirstUsableIndexVersion) manifest = std::move(first);
  }
  Require(HasRowsOfEachFile(manifest), "an index to have read all rows of each base file");
  receipt.set_index_balance(TotalOf(manifest).hashes());
  *deal.mutable_first_keys() = manifest.run_keys();
  deal.clear_part_of_run();
  for (int run = 0; run < deal.first_keys_size(); ++run) deal.add_part_of_run(run);
  deal.set_parts(std::max<uint32_t>(deal.parts(), deal.first_keys_size()));
  if (!KeepsRuns(plan, broadcasts)) return deal;
  return with_long_rows_split(
      WithLargePartsSplit(deal, sums.rows, MostRowsToGather(plan), WritersForNewRows(plan)));
}

}  // namespace nearjoin
