// Parquet's own checksums cover only the bodies of pages. In a sealed file, each column chunk's entry in the
// footer also has a mark for each of its pages' headers, and a seal before the footer covers that. So any one
// page can be checked without reading another. Other tools ignore both.
//
// All that checks throws std::runtime_error on damage, and passes whatever has no checksum.
#pragma once

#include <parquet/metadata.h>
#include <parquet/properties.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "store/arrow_file.h"
#include "store/parquet/page_header.h"

namespace nearjoin {

// What Arrow must write a file with, for it to be sealed.
parquet::WriterProperties::Builder SealableProperties();

// Seals a file that is handed on in pieces.
class ParquetSealer {
 public:
  // The file's next bytes, which end where a page does.
  void Pass(std::string_view bytes);
  // The file's last bytes, with all of its footer.
  void Finish(std::string& bytes);

 private:
  std::string WithMarks(std::string_view footer) const;
  std::string MarksField(uint64_t start, uint64_t end) const;

  uint64_t offset_ = 0;
  std::map<uint64_t, uint32_t> header_crcs_;  // By offset.
};

std::string SealParquet(std::string file);

class PageMarks {
 public:
  PageMarks() = default;
  explicit PageMarks(const parquet::ColumnChunkMetaData& chunk);

  bool empty() const { return marks_.empty(); }
  bool Has(std::string_view header, uint64_t offset_in_chunk) const;
  void Check(std::string_view header, uint64_t offset_in_chunk) const;

 private:
  std::vector<uint32_t> marks_;  // Sorted.
};

// Checks chunks whose bytes go by, each from its start on, in pieces of any size.
class ChunkChecker {
 public:
  void Add(const parquet::RowGroupMetaData& group);
  void Add(const parquet::FileMetaData& file);
  void Check(uint64_t offset, std::string_view bytes);

 private:
  struct Chunk {
    void Check(std::string_view bytes);

    PageMarks marks;
    uint64_t start;
    uint64_t next;           // The offset of the next byte to come.
    std::string cut_header;  // What has come of it.
    uint64_t body_to_come = 0;
    uint32_t crc = 0;  // Of the body so far.
    PageHeader header;
  };

  std::map<uint64_t, Chunk> chunks_;  // By their ends.
};

// From now on, what Arrow reads of the file is checked if it lies in this row group.
void CheckReadsOf(ArrowFile& file, const parquet::RowGroupMetaData& group);

// Checks all of a file that is in memory, and returns its footer.
std::shared_ptr<parquet::FileMetaData> CheckParquet(std::string_view file);
// The same for a stored file, a piece at a time. It must have its seal.
std::shared_ptr<parquet::FileMetaData> CheckParquet(ArrowFile& file);

}  // namespace nearjoin
