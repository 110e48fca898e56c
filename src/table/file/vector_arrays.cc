#include "table/file/vector_arrays.h"

#include <arrow/util/bitmap_ops.h>

#include <algorithm>
#include <format>

#include "table/file/file_errors.h"
#include "table/file/types.h"
#include "table/file/vector_type.h"

namespace nearjoin::table {
namespace {

using ArrayPtr = std::shared_ptr<arrow::Array>;

// One list: a run of its array's values.
struct ListValues {
  int64_t first = 0;
  int64_t count = 0;
  const char* fault = nullptr;
};

const arrow::Array& ValuesOf(const arrow::Array& lists) {
  return lists.type_id() == arrow::Type::FIXED_SIZE_LIST
             ? *static_cast<const arrow::FixedSizeListArray&>(lists).values()
             : *static_cast<const arrow::LargeListArray&>(lists).values();
}

// Of its first `most` values.
ListValues RunAt(const arrow::Array& lists, int64_t row, int64_t most = INT64_MAX) {
  if (lists.IsNull(row)) return {.fault = kNullVector};
  const auto of = [&](const auto& typed) {
    return ListValues{typed.value_offset(row), typed.value_length(row)};
  };
  ListValues run = lists.type_id() == arrow::Type::FIXED_SIZE_LIST
                       ? of(static_cast<const arrow::FixedSizeListArray&>(lists))
                       : of(static_cast<const arrow::LargeListArray&>(lists));
  run.count = std::min(run.count, most);
  const arrow::Array& values = ValuesOf(lists);
  if (values.null_bitmap_data() != nullptr && values.null_count() > 0 &&
      arrow::internal::CountSetBits(values.null_bitmap_data(), values.offset() + run.first, run.count) !=
          run.count) {
    run.fault = kNullValue;
  }
  return run;
}

class Vectors {
 public:
  explicit Vectors(const arrow::Array& stored) : lists_(Conform(stored, HeldType(stored.type()))) {
    if (IsSparkVector(*lists_->type())) {
      const auto fields = Expect(static_cast<const arrow::StructArray&>(*lists_).Flatten());
      kinds_ = std::static_pointer_cast<arrow::Int8Array>(fields[0]);
      sizes_ = std::static_pointer_cast<arrow::Int32Array>(fields[1]);
      indices_ = fields[2];
      lists_ = fields[3];
    } else if (arrow::is_list(ValuesOf(*lists_).type_id())) {
      outer_ = std::exchange(lists_, arrow::MakeArray(ValuesOf(*lists_).data()));
    }
    const arrow::ArrayData& values = *ValuesOf(*lists_).data();
    element_ = ElementOf(*values.type);
    width_ = values.type->byte_width();
    bytes_ = element_ == arrow::Type::NA ? nullptr : values.GetValues<uint8_t>(1, values.offset * width_);
  }

  bool IsSparse(int64_t row) const { return kinds_ && kinds_->IsValid(row) && kinds_->Value(row) == 0; }

  // The values that a row stores, or the first `most` of a dense one.
  ListValues At(int64_t row, int64_t most = INT64_MAX) const {
    if (!outer_) return RunAt(*lists_, row, IsSparse(row) ? INT64_MAX : most);
    const ListValues inner = RunAt(*outer_, row);
    // Skipping such rows as invalid would leave out most of a table of token embeddings.
    if (inner.count > 1) {
      throw Unusable(std::format("a row holds {} vectors, not one", inner.count),
                     "give each vector a row of its own, or pool them into one");
    }
    return inner.count == 0 ? inner : RunAt(*lists_, inner.first, most);
  }

  int64_t Length(int64_t row, const ListValues& run) const {
    if (!IsSparse(row)) return run.count;
    return sizes_->IsValid(row) ? std::max(sizes_->Value(row), 0) : 0;
  }

  void WriteDense(const ListValues& run, uint64_t row, VectorSink& sink) const {
    sink.Write(row * sink.length(), element_, bytes_ + run.first * width_, run.count);
  }

  void WriteSparse(int64_t row, const ListValues& run, uint64_t sink_row, VectorSink& sink) const {
    const ListValues places = RunAt(*indices_, row);
    const auto* indices = ValuesOf(*indices_).data()->GetValues<int32_t>(1) + places.first;
    bool is_sound = places.fault == nullptr && places.count == run.count;
    std::vector<uint8_t> dense(sink.length() * width_);
    for (int64_t i = 0; is_sound && i < run.count; ++i) {
      is_sound = indices[i] > (i == 0 ? -1 : indices[i - 1]) && indices[i] < Length(row, run);
      if (is_sound && std::cmp_less(indices[i], sink.length()))
        std::memcpy(&dense[indices[i] * width_], bytes_ + (run.first + i) * width_, width_);
    }
    if (!is_sound) return sink.Reject(sink_row, "the sparse vector's indices do not fit its size and values");
    sink.Write(sink_row * sink.length(), element_, dense.data(), sink.length());
  }

 private:
  ArrayPtr lists_;
  ArrayPtr outer_;                           // Set for shape (1, d).
  std::shared_ptr<arrow::Int8Array> kinds_;  // These three are set for Spark's vectors.
  std::shared_ptr<arrow::Int32Array> sizes_;
  ArrayPtr indices_;
  arrow::Type::type element_;
  int64_t width_;
  const uint8_t* bytes_;
};

// Null for lists.
std::shared_ptr<arrow::LargeBinaryArray> AsBinary(const arrow::Array& vectors) {
  if (!IsBinary(*arrow::field("", vectors.type()))) return nullptr;
  return std::static_pointer_cast<arrow::LargeBinaryArray>(Conform(vectors, arrow::large_binary()));
}

}  // namespace

void WriteVectors(const arrow::Array& vectors, uint64_t first_row, VectorSink& sink) {
  if (const auto binary = AsBinary(vectors)) {
    for (uint64_t row = first_row; const auto bytes : *binary) sink.WriteBinary(row++, bytes);
    return;
  }
  const Vectors rows(vectors);
  ListValues waiting;  // Valid rows next to each other are written at once.
  uint64_t waiting_row = first_row;
  for (int64_t i = 0; i < vectors.length(); ++i) {
    const uint64_t row = first_row + i;
    const ListValues run = rows.At(i, sink.takes_prefix() ? sink.length() : INT64_MAX);
    if (run.fault != nullptr) {
      sink.Reject(row, run.fault);
    } else if (const int64_t length = rows.Length(i, run); !sink.Takes(length)) {
      sink.RejectLength(row, length);
    } else if (rows.IsSparse(i)) {
      rows.WriteSparse(i, run, row, sink);
    } else if (run.first == waiting.first + waiting.count &&
               std::cmp_equal((row - waiting_row) * length, waiting.count)) {
      waiting.count += run.count;
    } else {
      rows.WriteDense(std::exchange(waiting, run), std::exchange(waiting_row, row), sink);
    }
  }
  rows.WriteDense(waiting, waiting_row, sink);
}

void AppendLengths(const arrow::Array& vectors, Lengths& lengths) {
  if (const auto binary = AsBinary(vectors)) {
    for (const auto bytes : *binary) lengths.push_back(bytes.value_or("").size());
    return;
  }
  const Vectors rows(vectors);
  for (int64_t i = 0; i < vectors.length(); ++i) lengths.push_back(rows.Length(i, rows.At(i)));
}

}  // namespace nearjoin::table
