// ReadRows: each file's vectors are decoded into their final place, and deleted and invalid rows squeezed
// out.
#include <arrow/array.h>
#include <arrow/array/concatenate.h>
#include <arrow/array/util.h>
#include <arrow/compute/api_vector.h>
#include <arrow/compute/cast.h>
#include <arrow/scalar.h>

#include <algorithm>
#include <format>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/open_file.h"
#include "table/partitions.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace table {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;

// Room for deleted rows, which are read with their neighbours.
constexpr uint64_t kSpareBytes = 4 * kMiB;

template <typename ArrayType, typename T>
ArrayPtr ArrayOf(std::vector<T> values) {
  const int64_t length = values.size();
  return std::make_shared<ArrayType>(length, arrow::Buffer::FromVector(std::move(values)));
}

ArrayPtr Join(const arrow::ArrayVector& pieces, const TypePtr& type) {
  if (pieces.empty()) return Unwrap(arrow::MakeEmptyArray(type));
  return Expect(arrow::Concatenate(pieces));
}

// The number in its file of the row that has `live` rows before it which are not deleted.
uint64_t StoredRow(uint64_t live, const std::vector<uint64_t>& deleted) {
  const auto passed = std::ranges::partition_point(
      deleted, [&](const uint64_t& row) { return row - (&row - deleted.data()) <= live; });
  return live + (passed - deleted.begin());
}

class RangeReader {
 public:
  RangeReader(Store& store, const Snapshot& snapshot, const RowRange& range)
      : store_(store),
        snapshot_(snapshot),
        attributes_(AttributeSchema(snapshot)->fields()),
        pieces_(attributes_.size()),
        row_bytes_(Matrix{.dims = snapshot.dims(), .is_double = snapshot.is_double()}.row_bytes()) {
    for (auto& attribute : attributes_) attribute = attribute->WithType(HeldType(attribute->type()));
    attributes_[0] = attributes_[0]->WithType(HeldIdType(*attributes_[0], snapshot.spec().url()));
    const uint64_t end = range.first() + range.count();
    std::vector<const DataFile*> files;
    for (uint64_t at = range.first(); at < end; at = files.back()->first_position() + files.back()->rows()) {
      files.push_back(&FileAt(snapshot, at));
    }
    const bool has_deleted =
        std::ranges::any_of(files, [](auto* file) { return !file->deletion_vector().empty(); });
    capacity_ = range.count() + (has_deleted ? kSpareBytes / (row_bytes_ + sizeof(uint64_t)) : 0);
    vectors_ = AllocateVectors(capacity_ * row_bytes_);
    positions_.reserve(range.count());
    for (const DataFile* file : files) {
      NamingFile(file->url(), [&] {
        ReadFile(*file, std::max(range.first(), file->first_position()),
                 std::min(end, file->first_position() + file->rows()));
      });
    }
  }

  Rows Finish(std::vector<InvalidRow>& skipped) {
    const int64_t rows = positions_.size();
    const TypePtr element = snapshot_.is_double() ? arrow::float64() : arrow::float32();
    const auto values = arrow::ArrayData::Make(
        element, rows * snapshot_.dims(), {nullptr, arrow::SliceBuffer(vectors_, 0, rows * row_bytes_)}, 0);
    const TypePtr vector_type = arrow::fixed_size_list(element, snapshot_.dims());
    const ArrayPtr positions = ArrayOf<arrow::UInt64Array>(std::move(positions_));
    arrow::FieldVector fields{arrow::field("vector", vector_type), arrow::field("position", arrow::uint64())};
    arrow::ArrayVector columns{
        std::make_shared<arrow::FixedSizeListArray>(vector_type, rows, arrow::MakeArray(values)), positions};
    for (size_t i = 0; i < attributes_.size(); ++i) {
      fields.push_back(attributes_[i]);
      const bool by_position = i == 0 && !snapshot_.has_ids();
      columns.push_back(by_position ? Unwrap(positions->View(arrow::int64()))
                                    : Join(pieces_[i], attributes_[i]->type()));
    }
    std::ranges::move(skipped_, std::back_inserter(skipped));
    return {arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows, std::move(columns))};
  }

 private:
  void ReadFile(const DataFile& file, uint64_t position, uint64_t end_position) {
    const auto reader = OpenFile(store_, file, snapshot_.spec().skip_invalid());
    const std::vector<uint64_t> deleted = DeletedRows(store_, snapshot_.spec(), file);
    const uint64_t end = StoredRow(end_position - 1 - file.first_position(), deleted) + 1;
    while (position < end_position) {
      const uint64_t first = StoredRow(position - file.first_position(), deleted);
      const uint64_t count = std::min(end - first, capacity_ - positions_.size());
      position = ReadPiece(file, *reader, deleted, first, count, position);
    }
  }

  // Reads stored rows [first, first + count), the first of which has `position`, and returns the next
  // position.
  uint64_t ReadPiece(const DataFile& file, FileReader& reader, const std::vector<uint64_t>& deleted,
                     uint64_t first, uint64_t count, uint64_t position) {
    char* const out = vectors_->mutable_data_as<char>() + positions_.size() * row_bytes_;
    std::map<uint64_t, std::string> invalid = ReadVectors(file, reader, out, first, count);
    arrow::ArrayVector columns(attributes_.size());
    for (size_t i = snapshot_.has_ids() ? 0 : 1; i < columns.size(); ++i) {
      columns[i] = ReadAttribute(file, reader, *attributes_[i], first, count);
    }
    for (uint64_t i = 0; columns[0] && columns[0]->null_count() > 0 && i < count; ++i) {
      if (columns[0]->IsNull(i)) invalid.try_emplace(first + i, "the id is null");
    }
    std::erase_if(invalid,
                  [&](const auto& entry) { return std::ranges::binary_search(deleted, entry.first); });
    for (const auto& [row, cause] : invalid) Skip(file, row, cause);

    auto next_deleted = std::ranges::lower_bound(deleted, first);
    if (invalid.empty() && (next_deleted == deleted.end() || *next_deleted >= first + count)) {
      for (uint64_t i = 0; i < count; ++i) positions_.push_back(position++);
    } else {
      std::vector<uint64_t> kept;
      for (uint64_t i = 0; i < count; ++i) {
        if (next_deleted != deleted.end() && *next_deleted == first + i) {
          ++next_deleted;
          continue;
        }
        if (!invalid.contains(first + i)) {
          std::memmove(out + kept.size() * row_bytes_, out + i * row_bytes_, row_bytes_);
          kept.push_back(i);
          positions_.push_back(position);
        }
        ++position;
      }
      const ArrayPtr indices = ArrayOf<arrow::UInt64Array>(std::move(kept));
      for (ArrayPtr& column : columns)
        column = column ? Expect(arrow::compute::Take(*column, *indices)) : nullptr;
    }
    for (size_t i = 0; i < columns.size(); ++i) pieces_[i].push_back(columns[i]);
    return position;
  }

  std::map<uint64_t, std::string> ReadVectors(const DataFile& file, FileReader& reader, char* out,
                                              uint64_t first, uint64_t count) const {
    VectorSink sink(out, first, count, snapshot_.dims(), snapshot_.is_double());
    if (const int column = FindColumn(*reader.schema(), snapshot_.vector_column(), file.url()); column >= 0) {
      reader.ReadVectors(column, sink);
    } else {
      for (uint64_t row = first; row < first + count; ++row) sink.Reject(row, kNullVector);
    }
    return sink.Finish();
  }

  ArrayPtr ReadAttribute(const DataFile& file, FileReader& reader, const arrow::Field& field, uint64_t first,
                         uint64_t count) const {
    const auto partition = file.partition_values().find(field.name());
    if (partition != file.partition_values().end()) {
      return Unwrap(arrow::MakeArrayFromScalar(*ParsePartitionValue(partition->second, field.type()), count));
    }
    const int column = FindColumn(*reader.schema(), field.name(), file.url());
    if (column < 0) return Unwrap(arrow::MakeArrayOfNull(field.type(), count));
    arrow::ArrayVector pieces = reader.ReadColumn(column, first, count);
    for (ArrayPtr& piece : pieces) piece = Conform(*piece, field.type());
    return pieces.size() == 1 ? pieces[0] : Join(pieces, field.type());
  }

  void Skip(const DataFile& file, uint64_t row, const std::string& cause) {
    if (!snapshot_.spec().skip_invalid()) {
      throw Error(ErrorKind::kInput, std::format("{}, row {}: {}", file.url(), row, cause),
                  "mend the row (they count from 0), or pass --invalid skip to leave such rows out");
    }
    InvalidRow& invalid = skipped_.emplace_back();
    invalid.set_file(file.url());
    invalid.set_row(row);
    invalid.set_cause(cause);
  }

  Store& store_;
  const Snapshot& snapshot_;
  arrow::FieldVector attributes_;
  std::vector<arrow::ArrayVector> pieces_;  // Of each attribute.
  uint64_t row_bytes_;
  uint64_t capacity_ = 0;
  BufferPtr vectors_;
  std::vector<uint64_t> positions_;
  std::vector<InvalidRow> skipped_;
};

}  // namespace
}  // namespace table

Rows ReadRows(Store& store, const Snapshot& snapshot, const RowRange& range,
              std::vector<InvalidRow>& skipped) {
  return table::RangeReader(store, snapshot, range).Finish(skipped);
}

}  // namespace nearjoin
