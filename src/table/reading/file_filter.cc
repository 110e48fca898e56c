#include "table/reading/file_filter.h"

#include <arrow/array/builder_base.h>
#include <arrow/array/concatenate.h>

#include <algorithm>
#include <utility>

#include "base/reading_room.h"
#include "base/shared_by_key.h"
#include "table/file/file_errors.h"
#include "table/listing/partitions.h"
#include "table/snapshot.h"

namespace nearjoin::table {
namespace {

// The column's number if the filter asks of its lists only whether they are null, and the file tells that
// without their values. Otherwise -1.
int FindBareLists(const ParsedFilter& parsed, size_t place, const TableFile& file,
                  const arrow::Field& column) {
  if (!arrow::is_list(column.type()->id()) || LooksIn(parsed.condition, place)) return -1;
  const int stored = file.Find(column.name());
  return stored >= 0 && file.reader().ReadValidity(stored, 0, 0) ? stored : -1;
}

std::shared_ptr<arrow::Array> ValuesToTest(const ParsedFilter& parsed, size_t place, const TableFile& file,
                                           const arrow::Field& column, uint64_t first, uint64_t count) {
  const int stored = FindBareLists(parsed, place, file, column);
  const auto validity = stored < 0 ? std::nullopt : file.reader().ReadValidity(stored, first, count);
  if (!validity) return file.ReadAttribute(column, first, count);
  const auto lists = Expect(arrow::MakeBuilder(column.type()));
  for (const bool is_valid : *validity) Expect(is_valid ? lists->AppendEmptyValue() : lists->AppendNull());
  return Expect(lists->Finish());
}

arrow::FieldVector ColumnsOf(const ParsedFilter& parsed, const arrow::Schema& declared,
                             const TableFile& file) {
  arrow::FieldVector columns;
  for (const std::string& name : parsed.columns) {
    auto column = arrow::field(name, arrow::null());
    if (const int place = FindColumn(declared, name, file.file().url()); place >= 0) {
      column = declared.field(place);
    } else if (const int stored = file.Find(name); stored >= 0) {
      column = file.reader().field(stored);
    }
    if (FindBareLists(parsed, columns.size(), file, *column) >= 0)
      column = column->WithType(WithoutFixedLists(column->type()));
    columns.push_back(column->WithType(HeldType(column->type())));
  }
  return columns;
}

std::shared_ptr<const Filter> Bind(const std::string& text, const ParsedFilter& parsed,
                                   const arrow::FieldVector& columns) {
  std::vector<TypePtr> types;
  for (const auto& column : columns) types.push_back(column->type());
  return SharedByKey<Filter>(KeyOfBound(text, types),
                             [&] { return std::make_shared<Filter>(parsed, types); });
}

}  // namespace

FileFilter::FileFilter(const Snapshot& snapshot, const TableFile& file)
    : file_(file),
      parsed_(SharedFilter(snapshot.spec().where())),
      columns_(ColumnsOf(*parsed_, *SchemaFromBytes(snapshot.filter_schema()), file)),
      filter_(Bind(snapshot.spec().where(), *parsed_, columns_)) {}

std::shared_ptr<arrow::BooleanArray> FileFilter::Evaluate(uint64_t first, uint64_t count) const {
  const uint64_t step = file_.file().filter_step_rows() > 0 ? file_.file().filter_step_rows() : count;
  arrow::ArrayVector verdicts;
  bool keeps_pages = true;
  for (uint64_t done = 0; done < count;) {
    const uint64_t rows = std::min(step, count - done);
    file_.reader().KeepPages(keeps_pages);
    try {
      arrow::ArrayVector values;
      for (const auto& column : columns_)
        values.push_back(ValuesToTest(*parsed_, values.size(), file_, *column, first + done, rows));
      verdicts.push_back(filter_->Evaluate(values, rows));
      done += rows;
    } catch (const NoRoom&) {
      // There may be room for only one column's page at a time.
      if (!std::exchange(keeps_pages, false)) throw;
    }
  }
  return std::static_pointer_cast<arrow::BooleanArray>(Expect(arrow::Concatenate(verdicts)));
}

uint32_t FileFilter::StepRows() const {
  constexpr uint64_t kNarrowRowBytes = 64;
  constexpr uint64_t kStepBytes = kUsualDecodingBytes / 2;
  SurveyRequest request;
  for (size_t i = 0; i < columns_.size(); ++i) {
    const int stored = file_.Find(columns_[i]->name());
    if (stored >= 0 && FindBareLists(*parsed_, i, file_, *columns_[i]) < 0)
      request.attribute_columns.push_back(stored);
  }
  const uint64_t row_bytes = file_.reader().TakeSurvey(request).attribute_bytes / file_.reader().rows();
  return row_bytes <= kNarrowRowBytes ? 0 : DivideUp(kStepBytes, row_bytes);
}

std::vector<RowRange> FileFilter::PartsRuledOut() const {
  // What holds for the whole file, and then for each of its row groups.
  std::vector<ValueBounds> whole(columns_.size());
  std::vector<std::vector<ValueBounds>> of_groups(columns_.size());
  std::vector<uint64_t> group_rows{file_.reader().rows()};
  const auto& partition_values = file_.file().partition_values();
  for (size_t i = 0; i < columns_.size(); ++i) {
    if (const auto value = partition_values.find(columns_[i]->name()); value != partition_values.end()) {
      whole[i].least = whole[i].greatest = ParsePartitionValue(value->second, columns_[i]->type());
      whole[i].may_have_nulls = false;
    } else if (const int column = file_.Find(columns_[i]->name()); column >= 0) {
      of_groups[i] = file_.reader().BoundsOf(column);
    } else {
      whole[i].may_have_values = false;
    }
    if (!of_groups[i].empty()) group_rows.clear();
    for (const ValueBounds& group : of_groups[i]) group_rows.push_back(group.rows);
  }

  const CountedBytes counted(filter_->bytes_to_try_bounds());
  std::vector<RowRange> parts;
  std::vector<ValueBounds> bounds = whole;
  uint64_t stored_end = 0;
  for (size_t group = 0; group < group_rows.size(); ++group) {
    const uint64_t first = file_.LiveRowsBefore(stored_end);
    stored_end += group_rows[group];
    for (size_t i = 0; i < bounds.size(); ++i) {
      if (!of_groups[i].empty()) bounds[i] = of_groups[i][group];
    }
    if (!filter_->MayPass(bounds)) AppendRange(parts, first, file_.LiveRowsBefore(stored_end) - first);
  }
  return parts;
}

}  // namespace nearjoin::table
