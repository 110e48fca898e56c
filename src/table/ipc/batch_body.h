// The body of one Arrow IPC message, of which only the parts that are needed get read.
//
// Arrow lays its arrays over buffer(). For an uncompressed batch that is mere address space, never touched,
// and an array's addresses tell where its bytes are in the file.
#pragma once

#include <arrow/array/data.h>

#include <memory>
#include <optional>
#include <vector>

#include "table/file/file_bytes.h"

namespace nearjoin::table {

class BatchBody {
 public:
  BatchBody(const FileBytes& file, uint64_t offset, uint64_t size, bool read_whole);

  const BufferPtr& buffer() const { return buffer_; }

  // Rows [first, first + count) of an array that was laid over this body, in memory.
  std::shared_ptr<arrow::ArrayData> Cut(const arrow::ArrayData& array, uint64_t first, uint64_t count) const;

 private:
  // Where each row's values begin, and the last one's end.
  std::vector<int64_t> Offsets(const arrow::ArrayData& array, uint64_t first, uint64_t count) const;
  // Where in the file those bytes of `buffer` are, unless they are in memory.
  std::optional<uint64_t> Locate(const BufferPtr& buffer, uint64_t offset, uint64_t count) const;
  BufferPtr Bytes(const BufferPtr& buffer, uint64_t offset, uint64_t count) const;
  BufferPtr Bits(const BufferPtr& buffer, uint64_t first, uint64_t count) const;
  BufferPtr Validity(const arrow::ArrayData& array, uint64_t first, uint64_t count) const;
  void CutViews(arrow::ArrayData& cut, uint64_t first) const;

  const FileBytes& file_;
  uint64_t offset_;
  bool read_whole_;
  BufferPtr buffer_;
};

}  // namespace nearjoin::table
