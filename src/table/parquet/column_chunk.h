// A cursor over the data pages of one column chunk, which can seek to a row without loading what lies before.
#pragma once

#include <arrow/util/compression.h>
#include <parquet/metadata.h>

#include <map>
#include <memory>
#include <optional>
#include <utility>

#include "store/parquet/seals.h"
#include "table/file/file_bytes.h"
#include "table/parquet/large_page.h"
#include "table/parquet/levels.h"
#include "table/snapshot.pb.h"

namespace nearjoin::table {

// 0 if the footer does not say.
uint64_t DataPages(const parquet::ColumnChunkMetaData& chunk);

// A page that one cursor has loaded, for the next.
struct KeptPage {
  uint64_t offset = 0;
  BufferPtr body;
};
// By leaf, and whether it is the dictionary.
using KeptPages = std::map<std::pair<int, bool>, KeptPage>;

class ColumnChunk {
 public:
  // The header of a list's page gives its values, not its rows. With `assume_even`, a chunk whose values
  // divide evenly among its rows is measured in values, so that headers are enough to find a row. The caller
  // must then check the assumption on what it reads. Every other chunk is measured in rows.
  ColumnChunk(const FileBytes& file, const parquet::RowGroupMetaData& group, int leaf, bool assume_even);
  ColumnChunk(const ColumnChunk&) = delete;

  const parquet::ColumnDescriptor& column() const { return *column_; }
  uint64_t rows() const { return rows_; }
  // The values in each row if the chunk is measured in values, or else 0.
  uint64_t even_length() const { return even_length_; }

  // So many chunks are read side by side. Together they read ahead as far as one would.
  void ShareReadAhead(uint64_t chunks) { read_ahead_bytes_ /= chunks; }
  // The caller has room for so many rows twice, so they may come in one request.
  void ReadAheadFor(uint64_t rows);
  // Its large pages are then looked for there, and left there. It may be null.
  void KeepPagesIn(KeptPages* pages) { kept_ = pages; }

  // Moves to the page on which row `first` begins, expecting to read on for `count` rows.
  void Seek(uint64_t first, uint64_t count, const SeekPoints* points);
  // Moves to the next page. False at the end of the chunk.
  bool Next();
  // Call it after the last page that is read. Damage to a page's levels shifts all rows after it, so this
  // counts on to the next place whose row is known, unless headers alone were enough to find the rows.
  void CheckCount();

  const PageHeader& header() const { return page_.header; }
  // How many rows, or values, come before this page.
  uint64_t before() const { return before_; }
  bool BeginsWithRow();
  // Checked and decompressed.
  const BufferPtr& Body();
  // Frees the body until it is asked for again.
  void Unload();
  // Whether this is a page of plain text that the reading has no room for, and that Part can do without.
  bool MustBeReadInParts();
  // Some of the body, for which not all of a large page is loaded.
  BufferPtr Part(uint64_t offset, uint64_t count);

  struct Sections {
    BufferPtr repetition;
    BufferPtr definition;
    uint64_t values_offset;  // In the body.
  };
  Sections Split();
  // The places among the page's levels at which rows begin, if the column is in a list.
  const std::vector<LevelRun>& RowStarts();
  uint64_t body_bytes() const {
    return IsCompressed(header()) ? header().plain_bytes : header().stored_bytes;
  }

  struct Dictionary {
    uint32_t values;
    BufferPtr body;
  };
  Dictionary ReadDictionary();
  // The memory to decode a page, judged by the first few headers. Only vectors are read in parts.
  uint64_t DecodingBytes(bool is_vector);

  // The chunk's pages, at least `spacing_bytes` apart: from its page index, or else by visiting them. If it
  // `reads_through` them, that takes far fewer requests but all their bytes.
  SeekPoints FindSeekPoints(uint64_t spacing_bytes, bool reads_through);

 private:
  struct Page {
    PageHeader header;
    uint64_t offset = 0;

    uint64_t body_offset() const { return offset + header.header_bytes; }
    uint64_t end() const { return body_offset() + header.stored_bytes; }
  };

  bool IsCompressed(const PageHeader& header) const { return codec_ && header.is_compressed; }
  bool IsReadInParts(const PageHeader& header) const;
  bool HasRoomForBody() const;
  LargePage& InParts();
  uint64_t UncompressedLevelBytes() const {
    return IsCompressed(header()) ? header().repetition_bytes + header().definition_bytes : 0;
  }
  BufferPtr Fetch(uint64_t offset, uint64_t count);
  Page PageAt(uint64_t offset);
  BufferPtr Load(const Page& page);
  BufferPtr LoadOrReuse(const Page& page);
  bool MoveTo(uint64_t offset);
  bool BeginsDenseVectors() const;
  void JumpTowards(uint64_t target, uint64_t end, uint64_t& stop);
  uint64_t LikelyEnd(uint64_t rows) const;
  double BytesOfRows(double rows) const { return static_cast<double>(end_ - start_) * rows / rows_; }
  // Worth reading to save a request.
  uint64_t SpareBytes() const { return file_.best_read_bytes() / 16; }
  uint64_t Extent();
  bool IsCountedByLevels() const { return even_length_ == 0 && column_->max_repetition_level() > 0; }
  bool CheckIfKnown(uint64_t offset, uint64_t before) const;

  const FileBytes& file_;
  int leaf_;
  KeptPages* kept_ = nullptr;
  const parquet::ColumnDescriptor* column_;
  std::optional<parquet::IndexLocation> page_index_;
  std::unique_ptr<arrow::util::Codec> codec_;
  PageMarks marks_;
  uint64_t rows_;
  uint64_t even_length_ = 0;
  uint64_t start_;
  uint64_t data_start_;  // After any dictionary.
  uint64_t end_;
  uint64_t data_pages_ = 0;  // If the footer says.

  const SeekPoints* points_ = nullptr;
  Page page_;
  bool at_end_ = false;
  uint64_t before_ = 0;
  BufferPtr body_;
  std::optional<std::vector<LevelRun>> row_starts_;
  std::optional<LargePage> large_page_;
  bool lacks_room_ = false;  // For this page.

  BufferPtr window_;  // The bytes last read.
  uint64_t window_offset_ = 0;
  uint64_t read_ahead_end_ = 0;
  uint64_t read_ahead_bytes_ = file_.best_read_bytes();
};

}  // namespace nearjoin::table
