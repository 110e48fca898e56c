#include "index/index_writer.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "base/ragged.h"
#include "index/index_format.h"
#include "partition/training.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "table/parquet_writer.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr uint64_t kSmallestFileBytes = 8 * kMiB;
constexpr uint64_t kMostFilesPerSegment = 8;

std::string CentroidTable(const StoredTree& tree) {
  const auto values = CentroidsOf(tree).Visit([&](const auto* centres) {
    return ToArray(std::vector<double>(centres, centres + size_t{tree.leaves()} * tree.dims()));
  });
  const Batch table = ToBatch({ToArray(kmeans::AllRows(tree.leaves())),
                               Unwrap(arrow::FixedSizeListArray::FromArrays(values, tree.dims()))});
  return EncodeParquet(*table,
                       arrow::schema({arrow::field(kCentroidColumn, arrow::int32()),
                                      arrow::field(kIndexVectorColumn, arrow::list(arrow::float64()))}));
}

// The segment's valid rows in the index's columns, but for the centroid.
Batch ReadSegment(const Plan& plan, const Segment& segment, const CentroidTree& tree,
                  const Resources& resources, Receipt& receipt, std::vector<uint32_t>& lists) {
  const auto schema = IndexSchema(plan.base());
  const auto attributes = AttributeSchema(plan.base());
  std::vector<Batch> batches;
  uint64_t first_source_row = segment.first_source_row();
  for (const RowRange& range : segment.ranges()) {
    const Rows rows = ReadAndList(resources.store, plan, plan.base(), range, receipt);
    lists.resize(lists.size() + rows.size());
    tree.Assign(rows.vectors(), std::span(lists).last(rows.size()), resources.pool);
    std::vector<uint64_t> source_rows;
    for (const uint64_t position : rows.positions())
      source_rows.push_back(first_source_row + position - range.first());
    first_source_row += range.count();

    arrow::ArrayVector columns{ToArray(std::move(source_rows)), rows.batch->column(Rows::kVector)};
    for (int field = 1 + columns.size(); field < schema->num_fields(); ++field) {
      // Row ids have a name too, which a carried column may share.
      const std::vector<int> places = attributes->GetAllFieldIndices(schema->field(field)->name());
      columns.push_back(rows.batch->column(Rows::kId + std::ranges::max(places)));
    }
    batches.push_back(ToBatch(std::move(columns)));
  }
  return Concatenate(batches);
}

}  // namespace

TrainedLists WriteCompanions(const Plan& plan, const Batch& sample, const Resources& resources,
                             Receipt& receipt) {
  const IndexPlan& index = plan.index();
  std::optional<StoredLists> earlier;
  if (!index.earlier_lists_url().empty()) earlier = ReadLists(resources.store, index.earlier_lists_url());
  TrainedLists trained = Train(plan, sample, std::move(earlier), resources.pool);

  const auto write = [&](const char* name, const std::string& bytes) {
    Part& part = *receipt.add_parts();
    part.set_path(std::format("{}/{}", PartFolder(plan), name));
    part.set_size(bytes.size());
    part.set_is_companion(true);
    resources.store.PutIfAbsent(PartRoot(plan) + "/" + part.path(), bytes);
  };
  write(kListsFile, SealLists(trained.stored()));
  // An attempt by an earlier version may have stored other lists, and those are the ones that readers get.
  StoredLists first =
      ReadLists(resources.store, std::format("{}/{}/{}", PartRoot(plan), PartFolder(plan), kListsFile));
  if (first.lists().tree().SerializeAsString() != trained.stored().lists().tree().SerializeAsString()) {
    *trained.mutable_stored() = std::move(first);
    trained.set_kept(false);
  }
  write(kCentroidsFile, CentroidTable(trained.stored().lists().tree()));
  write(kManifestFile, ToJson(index.manifest()));
  return trained;
}

void WriteSegment(const Plan& plan, uint32_t number, const Findings& findings, uint64_t attempt,
                  const Resources& resources, Receipt& receipt) {
  const Segment& segment = plan.index().segments(static_cast<int>(number));
  if (!segment.files().empty() && findings.trained->kept()) {
    for (const IndexFile& file : segment.files()) {
      Part& part = *receipt.add_parts();
      part.set_path(file.path());
      part.set_size(file.size());
      part.set_rows(file.rows());
      part.set_stats(IndexFileName::Parse(file.path())->Stats());
    }
    return;
  }

  std::vector<uint32_t> lists;
  const Batch rows = ReadSegment(plan, segment, *findings.tree, resources, receipt, lists);
  if (lists.empty()) return;
  const std::vector<uint32_t> order = GroupBy(lists, findings.tree->leaves()).values;
  const auto schema = IndexSchema(plan.base());
  const uint64_t files =
      std::min({DivideUp(BytesOf(rows), kSmallestFileBytes), kMostFilesPerSegment, order.size()});
  for (uint64_t file = 0; file < files; ++file) {
    const std::vector picks(order.begin() + order.size() * file / files,
                            order.begin() + order.size() * (file + 1) / files);
    std::vector<uint32_t> centroids(picks.size());
    std::ranges::transform(picks, centroids.begin(), [&](uint32_t row) { return lists[row]; });
    const IndexFileName name{segment.first_source_row(), centroids.front(), centroids.back()};
    const Batch sorted =
        Unwrap(Take(rows, ToArray(picks))->AddColumn(0, kCentroidColumn, ToArray(std::move(centroids))));
    Part& part = *receipt.add_parts() =
        WritePart(resources.store, plan, name.Format(Hash(file, attempt)), *sorted, schema);
    part.set_stats(name.Stats());
  }
}

}  // namespace nearjoin
