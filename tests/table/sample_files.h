// Small files in the formats other than Parquet.
#pragma once

#include <arrow/ipc/writer.h>
#include <arrow/util/compression.h>

#include "support/tables.h"

namespace nearjoin {

// An id, a vector, and a column of each layout that Arrow has for common types.
inline Columns MixedColumns() {
  const ArrayPtr text = Json(arrow::utf8(), R"(["a", null, "longer than twelve bytes", "", "a"])");
  return {{"id", Json(arrow::large_utf8(), R"(["p", "q", "rr", "", "t"])")},
          {"vector", Floats("[[1, 2], [3, 4], [5, 6], [7, 8], [9, 0.5]]")},
          {"flag", Json(arrow::boolean(), "[true, false, null, true, true]")},
          {"when", Json(arrow::timestamp(arrow::TimeUnit::MICRO), "[1, null, 3, 4, 5]")},
          {"coded", Unwrap(arrow::compute::Cast(*text, arrow::dictionary(arrow::int32(), arrow::utf8())))},
          {"viewed", Unwrap(arrow::compute::Cast(*text, arrow::utf8_view()))},
          {"pair",
           Json(arrow::fixed_size_list(arrow::int16(), 2), "[[1, 2], [0, 0], [3, null], [5, 6], [7, 8]]")},
          {"nested", Json(arrow::struct_({{"tags", arrow::large_list(arrow::utf8())}}),
                          R"([[["x"]], null, [null], [["y", "z"]], [[]]])")}};
}

struct IpcLayout {
  int64_t batch_rows = INT32_MAX;
  bool stream = false;
  bool compressed = false;
};

inline std::string IpcOf(const Columns& columns, const IpcLayout& layout) {
  const auto table = Unwrap(arrow::Table::FromRecordBatches({BatchOf(columns)}));
  arrow::ipc::IpcWriteOptions options{.use_threads = false};
  if (layout.compressed) options.codec = Unwrap(arrow::util::Codec::Create(arrow::Compression::LZ4_FRAME));
  const auto out = Unwrap(arrow::io::BufferOutputStream::Create());
  const auto writer = Unwrap(layout.stream ? arrow::ipc::MakeStreamWriter(out, table->schema(), options)
                                           : arrow::ipc::MakeFileWriter(out, table->schema(), options));
  Check(writer->WriteTable(*table, layout.batch_rows));
  Check(writer->Close());
  return Unwrap(out->Finish())->ToString();
}

template <typename T>
std::string BytesOf(const std::vector<T>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T)};
}

template <typename T>
std::string NpyOf(const std::string& entries, const std::vector<T>& values) {
  const std::string header = "{" + entries + ", }\n";
  return "\x93NUMPY" + BytesOf<uint16_t>({1, static_cast<uint16_t>(header.size())}) + header +
         BytesOf(values);
}

}  // namespace nearjoin
