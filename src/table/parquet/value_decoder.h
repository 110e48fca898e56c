// Gets at the numbers on the pages of a vector column, whatever their encoding.
#pragma once

#include <parquet/encoding.h>

#include <memory>
#include <vector>

#include "table/file/vector_sink.h"
#include "table/parquet/column_chunk.h"

namespace nearjoin::table {

class ValueDecoder {
 public:
  struct Copy {
    uint64_t from;  // Among a page's values.
    uint64_t to;    // Among a sink's.
    uint64_t count;
  };

  explicit ValueDecoder(ColumnChunk& chunk);

  // Writes ascending runs of the values that begin at `offset` in the chunk's current page.
  void Write(uint64_t offset, const std::vector<Copy>& copies, VectorSink& sink);

 private:
  struct Values {
    BufferPtr bytes;
    arrow::Type::type element;
  };

  Values Decode(const arrow::Buffer& encoded, uint32_t count);
  template <typename Physical>
  BufferPtr DecodeAs(const arrow::Buffer& encoded, uint32_t count);
  template <typename Physical>
  parquet::TypedDecoder<Physical>& DictionaryDecoder();

  ColumnChunk& chunk_;
  arrow::Type::type element_;
  std::unique_ptr<parquet::Decoder> dictionary_;
};

}  // namespace nearjoin::table
