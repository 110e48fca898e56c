// ReadRows: each file's vectors are decoded into their final place, and the rows that are deleted, filtered
// out or invalid are squeezed out.
#include <arrow/array.h>
#include <arrow/array/concatenate.h>
#include <arrow/array/util.h>

#include <algorithm>
#include <format>
#include <ranges>

#include "base/arithmetic.h"
#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "base/reading_room.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/reading/file_filter.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace table {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;
using OnSkipped = std::function<void(const InvalidRow&)>;

// Room for deleted rows, which are read with their neighbours.
constexpr uint64_t kSpareBytes = 4 * kMiB;

template <typename ArrayType, typename T>
ArrayPtr ArrayOf(std::vector<T> values) {
  const int64_t length = values.size();
  return std::make_shared<ArrayType>(length, arrow::Buffer::FromVector(std::move(values)));
}

ArrayPtr Join(const arrow::ArrayVector& pieces, const TypePtr& type) {
  if (pieces.empty()) return Unwrap(arrow::MakeEmptyArray(type));
  return Expect(arrow::Concatenate(pieces, CountedPool()));
}

// The parts of the range that the filter has not ruled out, each within one file.
std::vector<RowRange> PiecesToRead(const Snapshot& snapshot, const RowRange& range) {
  const auto end_of = [](const RowRange& rows) { return rows.first() + rows.count(); };
  std::vector<RowRange> pieces;
  auto pruned = std::ranges::upper_bound(snapshot.pruned(), range.first(), {}, end_of);
  for (uint64_t at = range.first(); at < end_of(range);) {
    const uint64_t next_pruned = pruned == snapshot.pruned().end() ? UINT64_MAX : pruned->first();
    if (next_pruned <= at) {
      at = end_of(*pruned++);
      continue;
    }
    const DataFile& file = FileAt(snapshot, at);
    pieces.push_back(
        RangeOf(at, std::min({end_of(range), next_pruned, file.first_position() + file.rows()}) - at));
    at = end_of(pieces.back());
  }
  return pieces;
}

class RangeReader {
 public:
  RangeReader(Store& store, const Snapshot& snapshot, const RowRange& range, size_t attributes,
              const OnSkipped& on_skipped)
      : store_(store),
        snapshot_(snapshot),
        on_skipped_(on_skipped),
        attributes_(AttributeSchema(snapshot)->fields()),
        attribute_pieces_(std::min(attributes, attributes_.size())),
        row_bytes_(Matrix{.dims = snapshot.dims(), .is_double = snapshot.is_double()}.row_bytes()) {
    for (auto& attribute : attributes_) attribute = attribute->WithType(HeldType(attribute->type()));
    attributes_[0] = attributes_[0]->WithType(HeldIdType(*attributes_[0], snapshot.spec().url()));
    const std::vector<RowRange> pieces = PiecesToRead(snapshot, range);
    bool has_deleted = false;
    for (const RowRange& piece : pieces) {
      capacity_ += piece.count();
      has_deleted |= !FileAt(snapshot, piece.first()).deletion_vector().empty();
    }
    positions_.reserve(capacity_);
    if (has_deleted) capacity_ += kSpareBytes / (row_bytes_ + sizeof(uint64_t));
    vectors_ = AllocateLarge(capacity_ * row_bytes_);
    for (auto first = pieces.begin(); first != pieces.end();) {
      const DataFile& file = FileAt(snapshot, first->first());
      const auto end = std::ranges::lower_bound(first, pieces.end(), file.first_position() + file.rows(), {},
                                                &RowRange::first);
      NamingFile(file.url(), [&] { ReadFile(file, {first, end}); });
      first = end;
    }
  }

  Rows Finish() {
    const int64_t rows = positions_.size();
    // The rows may be kept for long, and must not hold on to the room of those that were filtered out.
    if (snapshot_.filters_rows() && positions_.size() < capacity_ - capacity_ / 8) {
      const BufferPtr roomy = std::exchange(vectors_, AllocateLarge(rows * row_bytes_));
      std::copy_n(roomy->data(), rows * row_bytes_, vectors_->mutable_data());
      positions_.shrink_to_fit();
    }
    const TypePtr element = snapshot_.is_double() ? arrow::float64() : arrow::float32();
    const auto values = arrow::ArrayData::Make(
        element, rows * snapshot_.dims(), {nullptr, arrow::SliceBuffer(vectors_, 0, rows * row_bytes_)}, 0);
    const TypePtr vector_type = arrow::fixed_size_list(element, snapshot_.dims());
    const ArrayPtr positions = ArrayOf<arrow::UInt64Array>(std::move(positions_));
    arrow::FieldVector fields{arrow::field("vector", vector_type), arrow::field("position", arrow::uint64())};
    arrow::ArrayVector columns{
        std::make_shared<arrow::FixedSizeListArray>(vector_type, rows, arrow::MakeArray(values)), positions};
    for (size_t i = 0; i < attribute_pieces_.size(); ++i) {
      fields.push_back(attributes_[i]);
      const bool by_position = i == 0 && !snapshot_.has_ids();
      columns.push_back(by_position ? Unwrap(positions->View(arrow::int64()))
                                    : Join(attribute_pieces_[i], attributes_[i]->type()));
    }
    return {arrow::RecordBatch::Make(arrow::schema(std::move(fields)), rows, std::move(columns))};
  }

 private:
  void ReadFile(const DataFile& file, std::span<const RowRange> pieces) {
    const TableFile opened(store_, snapshot_, file);
    const auto filter =
        snapshot_.filters_rows() ? std::make_optional<FileFilter>(snapshot_, opened) : std::nullopt;
    for (const RowRange& piece : pieces) {
      const uint64_t live = piece.first() - file.first_position();
      const uint64_t end = opened.StoredRow(live + piece.count() - 1) + 1;
      uint64_t step = end;
      for (uint64_t first = opened.StoredRow(live); first < end;) {
        const uint64_t count =
            std::min({step, end - first, capacity_ - positions_.size(), opened.reader().RowsTogether(first)});
        try {
          if (filter) {
            ReadPassing(opened, filter->Evaluate(first, count), first);
          } else {
            ReadStored(opened, first, count, nullptr);
          }
        } catch (const NoRoom&) {
          // Decoding takes more than the rows that are kept, so fewer at a time may fit.
          if (count == 1) throw;
          step = count / 2;
          continue;
        }
        step = std::max(step, 2 * count);
        first = opened.StoredRow(opened.LiveRowsBefore(first + count));
      }
    }
  }

  // Reads from the first row that passes to the last.
  void ReadPassing(const TableFile& file, const std::shared_ptr<arrow::BooleanArray>& passes,
                   uint64_t first) {
    file.reader().KeepPages(false);
    int64_t begin = 0;
    int64_t end = passes->length();
    while (begin < end && !passes->Value(begin)) ++begin;
    while (begin < end && !passes->Value(end - 1)) --end;
    if (begin == end) return;
    const arrow::BooleanArray between(passes->data()->Slice(begin, end - begin));
    ReadStored(file, first + begin, end - begin, between.false_count() == 0 ? nullptr : &between);
  }

  // Reads stored rows [first, first + count). With no `passes`, all of them pass. If it throws NoRoom, it has
  // changed nothing.
  void ReadStored(const TableFile& file, uint64_t first, uint64_t count, const arrow::BooleanArray* passes) {
    char* const out = vectors_->mutable_data_as<char>() + positions_.size() * row_bytes_;
    VectorSink sink(out, first, count, snapshot_);
    ReadVectors(file, sink);
    arrow::ArrayVector columns(attribute_pieces_.size());
    for (size_t i = snapshot_.has_ids() ? 0 : 1; i < columns.size(); ++i) {
      columns[i] = file.ReadAttribute(*attributes_[i], first, count);
    }
    const ArrayPtr ids = columns.empty() ? nullptr : columns[0];
    const auto skip = [&](uint64_t row, const std::string& cause) {
      ArrayPtr id;
      if (snapshot_.has_ids() && (on_skipped_ || !snapshot_.spec().skip_invalid()))
        id = ids && row >= first && row < first + count ? ids->Slice(row - first, 1)
                                                        : file.ReadAttribute(*attributes_[0], row, 1);
      Skip(file.file(), row, cause, id);
    };
    if (const auto& outside = sink.rejected_outside()) skip(outside->first, outside->second);

    const std::vector<uint64_t> deleted_here = file.deleted().List(first, first + count);
    uint64_t position = file.file().first_position() + file.LiveRowsBefore(first);
    const bool has_null_ids = ids && ids->null_count() > 0;
    if (passes == nullptr && sink.IsClean() && !has_null_ids && deleted_here.empty()) {
      for (uint64_t i = 0; i < count; ++i) positions_.push_back(position++);
      return AddPieces(columns);
    }

    enum Fate : uint8_t { kKept, kDeleted, kFilteredOut, kInvalid };
    std::vector<Fate> fates(count, kKept);
    for (const uint64_t row : deleted_here) fates[row - first] = kDeleted;
    std::vector<uint64_t> kept;
    for (uint64_t i = 0; i < count; ++i) {
      if (fates[i] == kDeleted) continue;
      if (passes != nullptr && !passes->Value(i)) {
        fates[i] = kFilteredOut;
      } else if ((has_null_ids && ids->IsNull(i)) || (!sink.IsClean() && sink.CauseOf(first + i))) {
        fates[i] = kInvalid;
      } else {
        kept.push_back(i);
      }
    }
    const ArrayPtr indices = ArrayOf<arrow::UInt64Array>(std::move(kept));
    for (ArrayPtr& column : columns) column = column ? Expect(TakeValues(*column, *indices)) : nullptr;
    for (uint64_t i = 0, place = 0; i < count; ++i) {
      if (fates[i] == kInvalid) skip(first + i, sink.CauseOf(first + i).value_or("the id is null"));
      if (fates[i] == kKept) {
        std::memmove(out + place++ * row_bytes_, out + i * row_bytes_, row_bytes_);
        positions_.push_back(position);
      }
      if (fates[i] != kDeleted) ++position;
    }
    AddPieces(columns);
  }

  void AddPieces(const arrow::ArrayVector& columns) {
    for (size_t i = 0; i < columns.size(); ++i) attribute_pieces_[i].push_back(columns[i]);
  }

  void ReadVectors(const TableFile& file, VectorSink& sink) const {
    if (snapshot_.vector_column().empty()) return;
    if (const int column = file.FindVectors(snapshot_.vector_column()); column >= 0) {
      file.reader().ReadVectors(column, sink);
    } else {
      for (uint64_t row = sink.first(); row < sink.end(); ++row) sink.Reject(row, kNullVector);
    }
  }

  // `id` has one value, or is null where ids are positions.
  void Skip(const DataFile& file, uint64_t row, const std::string& cause, const ArrayPtr& id) const {
    InvalidRow invalid;
    invalid.set_file(file.url());
    invalid.set_row(row);
    invalid.set_cause(cause);
    if (id && id->IsValid(0)) invalid.set_id(IdText(*id, 0));
    if (!snapshot_.spec().skip_invalid()) {
      throw Error(ErrorKind::kInput, nearjoin::Describe(invalid),
                  "mend the row (they count from 0), or pass --invalid skip to leave such rows out");
    }
    if (on_skipped_) on_skipped_(invalid);
  }

  Store& store_;
  const Snapshot& snapshot_;
  const OnSkipped& on_skipped_;
  arrow::FieldVector attributes_;
  std::vector<arrow::ArrayVector> attribute_pieces_;  // Of each attribute that is read.
  uint64_t row_bytes_;
  uint64_t capacity_ = 0;
  BufferPtr vectors_;
  std::vector<uint64_t> positions_;
};

}  // namespace
}  // namespace table

std::string Describe(const InvalidRow& invalid) {
  return std::format("{}, row {}: {}{}", invalid.file(), invalid.row(), invalid.cause(),
                     invalid.has_id() ? "; its id is " + table::Quote(invalid.id()) : "");
}

Rows ReadRows(Store& store, const Snapshot& snapshot, const RowRange& range, size_t attributes,
              const std::function<void(const InvalidRow&)>& on_skipped) {
  return table::RangeReader(store, snapshot, range, attributes, on_skipped).Finish();
}

}  // namespace nearjoin
