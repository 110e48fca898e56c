#include "join/approx/index_engine.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "join/approx/index_format.h"
#include "join/approx/training.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "table/parquet_writer.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr const char* kVerdictFile = "verdict";
constexpr const char* kKeep = "keep";
constexpr uint64_t kSmallestFileBytes = 8 * kMiB;
constexpr uint64_t kMostFilesPerSegment = 8;

std::string CentroidTable(const StoredTree& tree) {
  const auto values = ToArray(
      std::vector(tree.centres().begin(), tree.centres().begin() + size_t{tree.leaves()} * tree.dims()));
  const Batch table = ToBatch({ToArray(kmeans::AllRows(tree.leaves())),
                               Unwrap(arrow::FixedSizeListArray::FromArrays(values, tree.dims()))});
  return EncodeParquet(*table,
                       arrow::schema({arrow::field(kCentroidColumn, arrow::int32()),
                                      arrow::field(kIndexVectorColumn, arrow::list(arrow::float64()))}));
}

}  // namespace

IndexEngine::IndexEngine(Plan job, const Resources& resources)
    : Engine(std::move(job), resources),
      tree_([this] {
        StoredLists stored = ReadLists(this->resources().store, CompanionUrl(kListsFile));
        return CentroidTree(std::move(*stored.mutable_lists()->mutable_tree()), this->resources().pool);
      }),
      keeps_lists_([this] { return scratch().Read(kVerdictFile) == kKeep; }) {}

std::string IndexEngine::CompanionUrl(const char* name) const {
  return std::format("{}/{}/{}", PartRoot(plan()), PartFolder(plan()), name);
}

Receipt IndexEngine::RunTask(const Task& task, uint64_t attempt) const {
  return plan().steps(task.step()).kind() == Step::TRAIN ? WriteCompanions() : WriteSegment(task, attempt);
}

Receipt IndexEngine::WriteCompanions() const {
  const IndexPlan& index = plan().index();
  Store& store = resources().store;
  const BaseSample sample(plan(), index.manifest().lists(), resources());
  StoredLists lists;
  bool keep = false;
  if (!index.earlier_lists_url().empty()) {
    lists = ReadLists(store, index.earlier_lists_url());
    keep = sample.Resample(lists);
  }
  if (!keep) lists = sample.Train();

  WriteLists(store, CompanionUrl(kListsFile), lists);
  store.PutIfAbsent(CompanionUrl(kCentroidsFile), CentroidTable(lists.lists().tree()));
  store.PutIfAbsent(CompanionUrl(kManifestFile), ToJson(index.manifest()));
  scratch().Write(kVerdictFile, {keep ? kKeep : "retrain"});
  Receipt receipt;
  for (const char* name : {kListsFile, kCentroidsFile, kManifestFile}) {
    Part& part = *receipt.add_parts();
    part.set_path(std::format("{}/{}", PartFolder(plan()), name));
    part.set_is_companion(true);
  }
  return receipt;
}

Batch IndexEngine::ReadSegment(const Task& task, Receipt& receipt, std::vector<uint32_t>& lists) const {
  const Segment& segment = plan().index().segments(task.index());
  const auto schema = IndexSchema(plan().base());
  const auto attributes = AttributeSchema(plan().base());
  std::vector<Batch> batches;
  uint64_t first_source_row = segment.first_source_row();
  for (const RowRange& range : segment.ranges()) {
    const Rows rows = ReadAndList(plan().base(), range, task, receipt);
    lists.resize(lists.size() + rows.size());
    tree_->Assign(rows.vectors(), std::span(lists).last(rows.size()), resources().pool);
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

Receipt IndexEngine::WriteSegment(const Task& task, uint64_t attempt) const {
  const Segment& segment = plan().index().segments(task.index());
  Receipt receipt;
  if (!segment.files().empty() && *keeps_lists_) {
    for (const IndexFile& file : segment.files()) {
      Part& part = *receipt.add_parts();
      part.set_path(file.path());
      part.set_size(file.size());
      part.set_rows(file.rows());
      part.set_stats(IndexFileName::Parse(file.path())->Stats());
    }
    return receipt;
  }

  std::vector<uint32_t> lists;
  const Batch rows = ReadSegment(task, receipt, lists);
  if (lists.empty()) return receipt;
  const Ragged<uint32_t> by_list = GroupBy(lists, tree_->leaves());
  const std::span<const uint32_t> order = by_list.values;
  const auto schema = IndexSchema(plan().base());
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
    Part& part = *receipt.add_parts() = WritePart(name.Format(Hash(file, attempt)), *sorted, schema);
    part.set_stats(name.Stats());
  }
  return receipt;
}

}  // namespace nearjoin
