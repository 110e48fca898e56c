// Small tables for tests: written as Arrow writes them, and read back into plain containers.
#pragma once

#include <arrow/api.h>
#include <arrow/compute/cast.h>
#include <arrow/io/memory.h>
#include <arrow/json/from_string.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <parquet/arrow/writer.h>

#include <functional>
#include <string>
#include <vector>

#include "base/arrow_status.h"
#include "support/memory_store.h"
#include "table/snapshot.h"

namespace nearjoin {

using ArrayPtr = std::shared_ptr<arrow::Array>;
using Columns = std::vector<std::pair<std::string, ArrayPtr>>;
using Vectors = std::vector<std::vector<double>>;

inline ArrayPtr Json(const std::shared_ptr<arrow::DataType>& type, const std::string& text) {
  return Unwrap(arrow::json::ArrayFromJSONString(type, text));
}
inline ArrayPtr Ids(const std::string& text) { return Json(arrow::int64(), text); }
inline ArrayPtr Floats(const std::string& text) { return Json(arrow::list(arrow::float32()), text); }

inline std::shared_ptr<arrow::RecordBatch> BatchOf(const Columns& columns) {
  arrow::FieldVector fields;
  arrow::ArrayVector arrays;
  for (const auto& [name, array] : columns) {
    fields.push_back(arrow::field(name, array->type()));
    arrays.push_back(array);
  }
  return arrow::RecordBatch::Make(arrow::schema(fields), arrays[0]->length(), arrays);
}

inline std::string ParquetOf(
    const Columns& columns, int64_t group_rows = 1 << 20,
    const std::shared_ptr<parquet::WriterProperties>& properties = parquet::default_writer_properties()) {
  const auto out = Unwrap(arrow::io::BufferOutputStream::Create());
  Check(parquet::arrow::WriteTable(*Unwrap(arrow::Table::FromRecordBatches({BatchOf(columns)})),
                                   arrow::default_memory_pool(), out, group_rows, properties,
                                   parquet::ArrowWriterProperties::Builder().store_schema()->build()));
  return Unwrap(out->Finish())->ToString();
}

inline Vectors VectorsOf(const Rows& rows) {
  Vectors vectors;
  const Matrix matrix = rows.vectors();
  matrix.Visit([&](const auto* values) {
    for (size_t row = 0; row < matrix.rows; ++row) {
      vectors.emplace_back(values + row * matrix.dims, values + (row + 1) * matrix.dims);
    }
  });
  return vectors;
}

inline std::vector<uint64_t> PositionsOf(const Rows& rows) {
  return {rows.positions().begin(), rows.positions().end()};
}

MATCHER_P(Holds, expected, expected->ToString()) {
  *result_listener << arg->type()->ToString() << arg->ToString();
  return arg->Equals(*expected);
}

// Counts reads, and can fail one of them.
class WatchedStore : public MemoryStore {
 public:
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override {
    if (++reads == failing_read) throw Error(ErrorKind::kUnavailable, "the store is busy");
    bytes_read += out.size();
    MemoryStore::Read(object, offset, out);
  }

  uint64_t reads = 0;
  uint64_t bytes_read = 0;
  uint64_t failing_read = 0;
};

class TableTest : public testing::Test {
 protected:
  TableTest() { spec.set_url("/t"); }

  void Put(const std::string& name, const Columns& columns) { store.Put("/t/" + name, ParquetOf(columns)); }

  const Snapshot& Open() { return snapshot = OpenSnapshot(store, spec, pool); }

  Rows Read(uint64_t first, uint64_t count) {
    RowRange range;
    range.set_first(first);
    range.set_count(count);
    Rows rows =
        ReadRows(store, snapshot, range, SIZE_MAX, [&](const InvalidRow& row) { skipped.push_back(row); });
    Check(rows.batch->ValidateFull());
    return rows;
  }

  Rows ReadAll() { return Read(0, Open().rows()); }

  // The message and hint of the error that `action` throws.
  static std::string Refusal(const std::function<void()>& action, ErrorKind kind = ErrorKind::kInput) {
    try {
      action();
    } catch (const Error& error) {
      EXPECT_EQ(error.kind(), kind) << error.what();
      return std::string(error.what()) + "; " + error.hint();
    }
    return "nothing was refused";
  }
  std::string Refusal(ErrorKind kind = ErrorKind::kInput) {
    return Refusal([&] { ReadAll(); }, kind);
  }

  WatchedStore store;
  Pool pool;
  TableSpec spec;
  Snapshot snapshot;
  std::vector<InvalidRow> skipped;
};

}  // namespace nearjoin
