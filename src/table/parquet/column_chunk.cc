#include "table/parquet/column_chunk.h"

#include <parquet/page_index.h>

#include <algorithm>
#include <cmath>

#include "base/arithmetic.h"
#include "base/checksum.h"
#include "base/reading_room.h"
#include "store/parquet/footer.h"
#include "table/file/file_errors.h"
#include "table/parquet/vector_writer.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kUsualHeaderBytes = 1024;
// Reading through a smaller page is quicker than making a request for the header after it.
constexpr uint64_t kLeastJumpBytes = 128 << 10;
// The same for a lone reader of S3, whom latency costs more than bytes do.
constexpr uint64_t kLeastLoneJumpBytes = 2 << 20;
constexpr uint64_t kLargePageBytes = 4 << 20;
constexpr double kMostSpareBytes = 1 << 20;  // Read beyond the wanted rows, on a guess.
// A dictionary, the pages that filled it, and one written without it.
constexpr int kTellingPages = 4;

}  // namespace

uint64_t DataPages(const parquet::ColumnChunkMetaData& chunk) {
  uint64_t count = 0;
  for (const parquet::PageEncodingStats& pages : chunk.encoding_stats()) {
    if (pages.page_type != parquet::PageType::DICTIONARY_PAGE) count += std::max(pages.count, 0);
  }
  return count;
}

ColumnChunk::ColumnChunk(const FileBytes& file, const parquet::RowGroupMetaData& group, int leaf,
                         bool assume_even)
    : file_(file), leaf_(leaf), column_(group.schema()->Column(leaf)), rows_(group.num_rows()) {
  const auto chunk = group.ColumnChunk(leaf);
  page_index_ = chunk->GetOffsetIndexLocation();
  codec_ = parquet::GetCodec(chunk->compression());
  marks_ = PageMarks(*chunk);
  start_ = ChunkStart(*chunk);
  data_start_ = chunk->data_page_offset();
  end_ = start_ + chunk->total_compressed_size();
  Expect(start_ <= end_ && end_ <= file.size(), "a column lies outside the file");
  if (assume_even && rows_ > 0 && chunk->num_values() % rows_ == 0)
    even_length_ = chunk->num_values() / rows_;
  data_pages_ = DataPages(*chunk);
}

void ColumnChunk::ReadAheadFor(uint64_t rows) {
  read_ahead_bytes_ = std::clamp(static_cast<uint64_t>(BytesOfRows(rows)) + kLargePageBytes,
                                 file_.best_read_bytes(), file_.most_read_bytes());
}

BufferPtr ColumnChunk::Fetch(uint64_t offset, uint64_t count) {
  Expect(offset <= end_ && count <= end_ - offset, "a page runs past the end of its column");
  const uint64_t window_end = window_ ? window_offset_ + window_->size() : 0;
  if (!window_ || offset < window_offset_ || offset + count > window_end) {
    const uint64_t ahead = std::min(read_ahead_end_, offset + read_ahead_bytes_);
    const uint64_t stop = std::min(end_, std::max(offset + count + kUsualHeaderBytes, ahead));
    const uint64_t held = offset >= window_offset_ && offset < window_end ? window_end - offset : 0;
    BufferPtr window;
    if (held <= kUsualHeaderBytes) {
      window_ = nullptr;
      window = file_.Read(offset, stop - offset);
    } else {
      window = AllocateLarge(stop - offset);
      std::memcpy(window->mutable_data(), window_->data() + (offset - window_offset_), held);
      file_.ReadInto(window_end, window->mutable_span_as<char>().subspan(held));
    }
    window_ = std::move(window);
    window_offset_ = offset;
  }
  return arrow::SliceBuffer(window_, offset - window_offset_, count);
}

ColumnChunk::Page ColumnChunk::PageAt(uint64_t offset) {
  for (uint64_t count = kUsualHeaderBytes;; count *= 8) {
    const BufferPtr bytes = Fetch(offset, std::min(count, end_ - offset));
    if (const auto header = ParsePageHeader(bytes->span_as<uint8_t>())) {
      marks_.Check(std::string_view(*bytes).substr(0, header->header_bytes), offset - start_);
      return {*header, offset};
    }
    Expect(count < end_ - offset, "a page header is cut short");
  }
}

BufferPtr ColumnChunk::Load(const Page& page) {
  const PageHeader& header = page.header;
  BufferPtr stored = Fetch(page.body_offset(), header.stored_bytes);
  if (header.crc) header.RequireCrc(Crc32(std::string_view(*stored)));
  if (!IsCompressed(header)) return stored;

  BufferPtr plain = Expect(arrow::AllocateBuffer(header.plain_bytes, CountedPool()));
  const int64_t levels = header.repetition_bytes + header.definition_bytes;
  std::memcpy(plain->mutable_data(), stored->data(), levels);
  if (const int64_t expected = plain->size() - levels; expected > 0) {
    const int64_t found = Expect(codec_->Decompress(stored->size() - levels, stored->data() + levels,
                                                    expected, plain->mutable_data() + levels));
    Expect(found == expected, "a page decompresses to the wrong size");
  }
  return plain;
}

BufferPtr ColumnChunk::LoadOrReuse(const Page& page) {
  if (kept_ == nullptr) return Load(page);
  KeptPage& kept = (*kept_)[{leaf_, !page.header.has_data()}];
  if (kept.body && kept.offset == page.offset) return kept.body;
  kept.body = nullptr;
  BufferPtr body = Load(page);
  if (page.header.plain_bytes > kLargePageBytes) kept = {page.offset, body};
  return body;
}

const BufferPtr& ColumnChunk::Body() {
  if (!body_) body_ = LoadOrReuse(page_);
  return body_;
}

void ColumnChunk::Unload() {
  body_ = nullptr;
  if (window_ && header().stored_bytes > kUsualHeaderBytes &&
      window_offset_ + window_->size() <= page_.end() + kUsualHeaderBytes)
    window_ = nullptr;
}

bool ColumnChunk::IsReadInParts(const PageHeader& header) const {
  const bool is_divisible =
      !IsCompressed(header) || (codec_->compression_type() == arrow::Compression::SNAPPY && !header.is_v2());
  return header.plain_bytes > kLargePageBytes && is_divisible && !header.crc;
}

bool ColumnChunk::HasRoomForBody() const {
  if (body_) return true;
  if (kept_ != nullptr) {
    KeptPage& kept = (*kept_)[{leaf_, false}];
    if (kept.body && kept.offset == page_.offset) return true;
    kept.body = nullptr;
  }
  try {
    // The wanted rows are copied out, with a length for each of the others.
    const CountedBytes trial(uint64_t{header().stored_bytes} +
                             (IsCompressed(header()) ? header().plain_bytes : 0) +
                             header().values * sizeof(uint32_t) + kLargePageBytes);
    return true;
  } catch (const NoRoom&) {
    return false;
  }
}

bool ColumnChunk::MustBeReadInParts() {
  lacks_room_ =
      lacks_room_ ||
      (header().plain_bytes > kLargePageBytes && header().encoding == parquet::Encoding::PLAIN &&
       column_->physical_type() == parquet::Type::BYTE_ARRAY &&
       (!IsCompressed(header()) || LargePage::Reads(codec_->compression_type())) && !HasRoomForBody());
  if (lacks_room_) read_ahead_bytes_ = std::min(read_ahead_bytes_, kLargePageBytes);
  return lacks_room_;
}

LargePage& ColumnChunk::InParts() {
  if (large_page_) return *large_page_;
  const auto fetch = [this](uint64_t at, uint64_t bytes) {
    read_ahead_end_ = std::max(read_ahead_end_, page_.body_offset() + at + SpareBytes() / 4);
    return Fetch(page_.body_offset() + at, bytes);
  };
  if (header().crc) {
    uint32_t crc = 0;
    for (uint64_t at = 0; at < header().stored_bytes; at += kLeastJumpBytes)
      crc = Crc32(std::string_view(*fetch(at, std::min(kLeastJumpBytes, header().stored_bytes - at))), crc);
    header().RequireCrc(crc);
  }
  const uint64_t levels = UncompressedLevelBytes();
  return large_page_.emplace([=](uint64_t at, uint64_t bytes) { return fetch(levels + at, bytes); },
                             header().stored_bytes - levels, body_bytes() - levels,
                             IsCompressed(header()) ? codec_.get() : nullptr);
}

BufferPtr ColumnChunk::Part(uint64_t offset, uint64_t count) {
  Expect(offset + count <= body_bytes(), "a page is shorter than its header says");
  if (!body_ && (IsReadInParts(header()) || MustBeReadInParts())) {
    LargePage& page = InParts();
    const uint64_t levels = UncompressedLevelBytes();
    if (offset + count <= levels) return Fetch(page_.body_offset() + offset, count);
    if (BufferPtr part = offset < levels ? nullptr : page.Part(offset - levels, count)) return part;
  }
  return arrow::SliceBuffer(Body(), offset, count);
}

ColumnChunk::Sections ColumnChunk::Split() {
  uint64_t offset = 0;
  const auto take = [&](uint64_t count) { return Part(std::exchange(offset, offset + count), count); };
  const auto levels = [&](int max_level, parquet::Encoding::type encoding, uint32_t v2_bytes) {
    if (header().is_v2() || max_level == 0) return take(v2_bytes);
    Expect(encoding == parquet::Encoding::RLE, "its levels use the obsolete BIT_PACKED encoding");
    return take(LoadUnaligned<uint32_t>(take(sizeof(uint32_t))->data()));
  };
  return {levels(column_->max_repetition_level(), header().repetition_encoding, header().repetition_bytes),
          levels(column_->max_definition_level(), header().definition_encoding, header().definition_bytes),
          offset};
}

ColumnChunk::Dictionary ColumnChunk::ReadDictionary() {
  // The cursor's place in the file is kept, unless the dictionary is there too.
  const bool elsewhere = window_offset_ > start_;
  const auto place = std::tuple(window_, window_offset_, read_ahead_end_);
  if (elsewhere) read_ahead_end_ = data_start_;
  const Page page = PageAt(start_);
  Expect(page.header.type == parquet::PageType::DICTIONARY_PAGE, "a column's dictionary is missing");
  Dictionary dictionary{page.header.values, LoadOrReuse(page)};
  if (elsewhere) std::tie(window_, window_offset_, read_ahead_end_) = place;
  return dictionary;
}

uint64_t ColumnChunk::DecodingBytes(bool is_vector) {
  uint64_t dictionary = 0;
  uint64_t most = 0;
  uint64_t offset = start_;
  for (int seen = 0; seen < kTellingPages && offset < end_; ++seen) {
    const Page page = PageAt(offset);
    const PageHeader& header = page.header;
    const uint64_t whole =
        uint64_t{header.stored_bytes} + (is_vector || IsCompressed(header) ? header.plain_bytes : 0);
    if (!header.has_data()) {
      dictionary = whole + header.plain_bytes;
    } else if (header.encoding != parquet::Encoding::PLAIN) {
      const uint64_t width = std::max(parquet::GetTypeByteSize(column_->physical_type()), 4);
      most = std::max(most, whole + header.values * width);
    } else if (!is_vector || !IsReadInParts(header)) {
      most = std::max(most, whole);
    }
    offset = page.end();
  }
  return dictionary + most;
}

bool ColumnChunk::MoveTo(uint64_t offset) {
  body_ = nullptr;
  row_starts_.reset();
  large_page_.reset();
  lacks_room_ = false;
  at_end_ = false;
  for (; offset < end_; offset = page_.end()) {
    page_ = PageAt(offset);
    if (page_.header.has_data() && page_.header.values > 0) return true;
  }
  at_end_ = true;
  return false;
}

const std::vector<LevelRun>& ColumnChunk::RowStarts() {
  if (row_starts_) return *row_starts_;
  std::vector<LevelRun> runs;
  FindLowLevels(Split().repetition->span_as<uint8_t>(), column_->max_repetition_level(), header().values,
                runs);
  std::erase_if(runs, [](const LevelRun& run) { return run.level != 0; });
  return row_starts_.emplace(std::move(runs));
}

bool ColumnChunk::BeginsWithRow() {
  if (column_->max_repetition_level() == 0) return true;
  const std::vector<LevelRun>& starts = RowStarts();
  return !starts.empty() && starts[0].first == 0;
}

uint64_t ColumnChunk::Extent() {
  if (!IsCountedByLevels()) return header().values;
  uint64_t rows = 0;
  for (const LevelRun& run : RowStarts()) rows += run.count;
  return rows;
}

// Returns whether the footer or a seek point says how much lies before `offset`.
bool ColumnChunk::CheckIfKnown(uint64_t offset, uint64_t before) const {
  if (offset >= end_) {
    Expect(before == rows_ * std::max<uint64_t>(even_length_, 1),
           "a column's pages disagree with the footer");
    return true;
  }
  // A page index counts rows, so it and the headers differ over uneven rows, which the caller names.
  if (points_ == nullptr || even_length_ > 0) return false;
  const auto point = std::ranges::lower_bound(points_->offsets(), offset);
  if (point == points_->offsets().end() || *point != offset) return false;
  Expect(before == points_->before(point - points_->offsets().begin()),
         "a column's pages disagree with its page index");
  return true;
}

bool ColumnChunk::Next() {
  if (at_end_) return false;
  before_ += Extent();
  const bool found = MoveTo(page_.end());
  CheckIfKnown(found ? page_.offset : end_, before_);
  return found;
}

void ColumnChunk::CheckCount() {
  while (!at_end_ && !CheckIfKnown(page_.end(), before_ + Extent()) && IsCountedByLevels()) {
    if (header().stored_bytes < kLeastJumpBytes && points_ == nullptr) read_ahead_end_ = end_;
    Next();
  }
}

// Where the page with the last of so many rows ends, if all pages but the last are alike. Stopping short of
// that would cost another request.
uint64_t ColumnChunk::LikelyEnd(uint64_t rows) const {
  const auto bytes = static_cast<double>(end_ - start_);
  const double share = static_cast<double>(rows) / rows_;
  const auto pages = static_cast<double>(data_pages_);
  const double whole_pages = std::ceil(share * pages) / std::max(pages - 1, 1.0);
  return start_ + static_cast<uint64_t>(
                      std::clamp(whole_pages * bytes, share * bytes, share * bytes + kMostSpareBytes));
}

// Whether this is the first page of a sealed chunk from WriteDenseVectors, whose full pages have equal rows.
bool ColumnChunk::BeginsDenseVectors() const {
  return page_.offset == start_ && !marks_.empty() && !codec_ && even_length_ > 0 &&
         even_length_ <= header().values && column_->max_repetition_level() == 1 &&
         IsFullDensePage(header(), even_length_, parquet::GetTypeByteSize(column_->physical_type())) &&
         DivideUp(rows_ * even_length_, header().values) == data_pages_;
}

// Those pages should have equal bytes too. A page's mark covers its offset, so it proves a jump right.
void ColumnChunk::JumpTowards(uint64_t target, uint64_t end, uint64_t& stop) {
  const uint64_t page_bytes = page_.end() - start_;
  // The last page has a header of another length.
  const uint64_t pages = std::min(target / header().values, std::max<uint64_t>(data_pages_, 2) - 2);
  stop = start_ + DivideUp(end, header().values) * page_bytes;
  read_ahead_end_ = stop;
  const uint64_t skipped = pages * page_bytes;
  if (start_ + skipped + kUsualHeaderBytes > end_ ||
      !marks_.Has(std::string_view(*Fetch(start_ + skipped, header().header_bytes)), skipped))
    return;
  before_ = pages * header().values;
  MoveTo(start_ + skipped);
}

void ColumnChunk::Seek(uint64_t first, uint64_t count, const SeekPoints* points) {
  const uint64_t scale = std::max<uint64_t>(even_length_, 1);
  const uint64_t target = first * scale;
  uint64_t offset = start_;
  uint64_t stop = LikelyEnd(first + count);
  before_ = 0;
  points_ = points;
  if (points != nullptr) {
    const auto& before = points->before();
    if (const int after = std::ranges::upper_bound(before, target) - before.begin(); after > 0) {
      offset = points->offsets(after - 1);
      before_ = before[after - 1];
    }
    const int last = std::ranges::lower_bound(before, target + count * scale) - before.begin();
    const uint64_t next = last < before.size() ? points->offsets(last) : end_;
    if (next <= stop + SpareBytes() || (last < before.size() && before[last] == target + count * scale))
      stop = next;
  }
  read_ahead_end_ = BytesOfRows(static_cast<double>(target - before_) / scale) <= SpareBytes() ? stop : 0;
  bool found = MoveTo(offset);
  Expect(!found || offset != start_ || !IsCountedByLevels() || BeginsWithRow(),
         "a column begins inside a row");
  if (found && BeginsDenseVectors()) JumpTowards(target, target + count * scale, stop);
  while (found && before_ + Extent() <= target) {
    read_ahead_end_ = header().stored_bytes < kLeastJumpBytes ? stop : 0;
    found = Next();
  }
  Expect(found, "a column has fewer rows than the footer says");
  read_ahead_end_ = stop;
}

SeekPoints ColumnChunk::FindSeekPoints(uint64_t spacing_bytes, bool reads_through) {
  SeekPoints points;
  uint64_t previous = start_;
  const auto add = [&](uint64_t offset, uint64_t before) {
    if (before == 0 || offset < previous + spacing_bytes) return;
    Expect(offset < end_ && (points.before().empty() || before >= *points.before().rbegin()),
           "a page index is damaged");
    points.add_offsets(offset);
    points.add_before(before);
    previous = offset;
  };
  if (page_index_) {
    const BufferPtr bytes = file_.Read(page_index_->offset, page_index_->length);
    const auto index =
        parquet::OffsetIndex::Make(bytes->data(), bytes->size(), parquet::default_reader_properties());
    for (const parquet::PageLocation& page : index->page_locations()) {
      add(page.offset, page.first_row_index * std::max<uint64_t>(even_length_, 1));
    }
    return points;
  }
  before_ = 0;
  const uint64_t least_jump = reads_through ? kLeastLoneJumpBytes : kLeastJumpBytes;
  if (reads_through && !IsCountedByLevels())
    read_ahead_bytes_ = std::min(file_.most_read_bytes(), ReadingRoom::ForPlanning().most_bytes() / 2);
  for (bool found = MoveTo(start_); found; found = Next()) {
    add(page_.offset, before_);
    read_ahead_end_ = header().stored_bytes < least_jump ? end_ : 0;
  }
  return points;
}

}  // namespace nearjoin::table
