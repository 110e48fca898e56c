#include "store/parquet/seals.h"

#include <arrow/buffer.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <charconv>
#include <format>
#include <stdexcept>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/checksum.h"
#include "store/parquet/footer.h"
#include "store/parquet/thrift.h"

namespace nearjoin {
namespace {

constexpr std::string_view kMarksKey = "nearjoinPages";
constexpr size_t kMarkDigits = 8;
// In parquet.thrift: RowGroup.columns, ColumnChunk.meta_data, and fields of that.
constexpr uint64_t kColumnsField = 1;
constexpr uint64_t kChunkField = 3;
constexpr uint64_t kStoredBytesField = 7;
constexpr uint64_t kDataOffsetField = 9;
constexpr uint64_t kDictionaryOffsetField = 11;

uint32_t MarkOf(uint32_t header_crc, uint64_t offset_in_chunk) { return header_crc + offset_in_chunk; }

// Goes through a struct, and has `visit` go through the struct, or each of the structs, in one of its fields.
template <typename Visit>
void ForEachIn(ByteCursor& in, uint64_t wanted, const Visit& visit) {
  ForEachField(in, [&](uint64_t field, int type) {
    if (field != wanted) {
      Skip(in, type);
    } else {
      for (uint64_t count = type == kList ? ListHeader(in).second : 1; count > 0; --count) visit();
    }
    return true;
  });
}

}  // namespace

// A page index would hold offsets, and then chunks could not be moved between files as they are.
parquet::WriterProperties::Builder SealableProperties() {
  parquet::WriterProperties::Builder properties;
  properties.enable_page_checksum()->disable_write_page_index();
  return properties;
}

void ParquetSealer::Pass(std::string_view bytes) {
  for (size_t at = offset_ == 0 ? kParquetMagic.size() : 0; at < bytes.size();) {
    const PageHeader header = ParsePageHeader(AsBytes(bytes.substr(at))).value();
    Require(header.crc.has_value(), "a checksum in each page");
    header_crcs_[offset_ + at] = Crc32(bytes.substr(at, header.header_bytes));
    at += header.header_bytes + header.stored_bytes;
  }
  offset_ += bytes.size();
}

void ParquetSealer::Finish(std::string& bytes) {
  const size_t length = FooterLength(bytes);
  const size_t start = bytes.size() - kTrailerBytes - length;
  Pass(std::string_view(bytes).substr(0, start));
  const std::string footer = WithMarks(std::string_view(bytes).substr(start, length));
  bytes.resize(start);
  bytes.append(FooterSeal(footer.size(), Crc32(footer))).append(footer).append(Trailer(footer.size()));
}

// Arrow cannot add to a chunk's notes once its pages are written, so they are set into its Thrift.
std::string ParquetSealer::WithMarks(std::string_view footer) const {
  ByteCursor in(AsBytes(footer));
  std::string marked;
  size_t copied = 0;
  const auto mark_chunk = [&] {
    std::map<uint64_t, int64_t> numbers;
    size_t place = 0;
    ForEachField(in, [&](uint64_t field, int type) {
      if (type == kI64) numbers[field] = Signed(in.Varint());
      if (type != kI64) Skip(in, type);
      if (field == kStoredBytesField) place = footer.size() - in.rest().size();
      return true;
    });
    Require(footer[place] == Tag(kDataOffsetField - kStoredBytesField, kI64), "a chunk without notes");
    const int64_t dictionary = numbers[kDictionaryOffsetField];
    const int64_t start = dictionary > 0 ? dictionary : numbers[kDataOffsetField];
    marked.append(footer, copied, place - copied);
    marked += MarksField(start, start + numbers[kStoredBytesField]) + Tag(1, kI64);
    copied = place + 1;
  };
  ForEachIn(in, kGroupsField,
            [&] { ForEachIn(in, kColumnsField, [&] { ForEachIn(in, kChunkField, mark_chunk); }); });
  return marked.append(footer.substr(copied));
}

// ColumnMetaData.key_value_metadata, with one key.
std::string ParquetSealer::MarksField(uint64_t start, uint64_t end) const {
  std::string marks;
  for (auto page = header_crcs_.lower_bound(start); page != header_crcs_.end() && page->first < end; ++page)
    marks += std::format("{:0{}x}", MarkOf(page->second, page->first - start), kMarkDigits);
  const auto next_field = [](std::string_view text) {
    return Tag(1, kBinary) + Varint(text.size()).append(text);
  };
  return std::string{Tag(1, kList), Tag(1, kStruct)} + next_field(kMarksKey) + next_field(marks) +
         Tag(0, kStop);
}

std::string SealParquet(std::string file) {
  ParquetSealer().Finish(file);
  return file;
}

PageMarks::PageMarks(const parquet::ColumnChunkMetaData& chunk) {
  const auto& notes = chunk.key_value_metadata();
  const std::string text = notes ? notes->Get(kMarksKey).ValueOr("") : "";
  for (size_t at = 0; at + kMarkDigits <= text.size(); at += kMarkDigits)
    std::from_chars(&text[at], &text[at + kMarkDigits], marks_.emplace_back(), 16);
  std::ranges::sort(marks_);
}

bool PageMarks::Has(std::string_view header, uint64_t offset_in_chunk) const {
  return std::ranges::binary_search(marks_, MarkOf(Crc32(header), offset_in_chunk));
}

void PageMarks::Check(std::string_view header, uint64_t offset_in_chunk) const {
  if (!empty() && !Has(header, offset_in_chunk))
    throw std::runtime_error("a page header does not match its checksum");
}

void ChunkChecker::Add(const parquet::RowGroupMetaData& group) {
  for (int leaf = 0; leaf < group.num_columns(); ++leaf) {
    const auto chunk = group.ColumnChunk(leaf);
    const uint64_t start = ChunkStart(*chunk);
    if (PageMarks marks(*chunk); !marks.empty())
      chunks_[start + chunk->total_compressed_size()] = {
          .marks = std::move(marks), .start = start, .next = start};
  }
}

void ChunkChecker::Add(const parquet::FileMetaData& file) {
  for (int group = 0; group < file.num_row_groups(); ++group) Add(*file.RowGroup(group));
}

void ChunkChecker::Check(uint64_t offset, std::string_view bytes) {
  for (auto found = chunks_.upper_bound(offset); found != chunks_.end(); ++found) {
    auto& [end, chunk] = *found;
    if (chunk.start >= offset + bytes.size()) return;
    Require(chunk.next == std::max(offset, chunk.start), "a chunk to be read once, in order");
    chunk.Check(bytes.substr(chunk.next - offset, end - chunk.next));
    if (chunk.next == end && !chunk.cut_header.empty()) throw std::runtime_error("a page header is damaged");
  }
}

void ChunkChecker::Chunk::Check(std::string_view bytes) {
  next += bytes.size();
  std::string joined = std::exchange(cut_header, {});
  if (!joined.empty()) bytes = joined.append(bytes);
  while (!bytes.empty()) {
    if (body_to_come == 0) {
      const auto parsed = ParsePageHeader(AsBytes(bytes));
      if (!parsed) break;
      header = *parsed;
      marks.Check(bytes.substr(0, header.header_bytes), next - bytes.size() - start);
      bytes.remove_prefix(header.header_bytes);
      body_to_come = header.stored_bytes;
      crc = 0;
    }
    const std::string_view body = bytes.substr(0, body_to_come);
    crc = Crc32(body, crc);
    bytes.remove_prefix(body.size());
    body_to_come -= body.size();
    if (body_to_come == 0) header.RequireCrc(crc);
  }
  cut_header = bytes;
}

void CheckReadsOf(ArrowFile& file, const parquet::RowGroupMetaData& group) {
  ChunkChecker checker;
  checker.Add(group);
  file.CheckReadsWith(std::bind_front(&ChunkChecker::Check, std::move(checker)));
}

std::shared_ptr<parquet::FileMetaData> CheckParquet(std::string_view file) {
  auto footer = ParseFooter(AsBytes(CheckedFooter(file)));
  ChunkChecker checker;
  checker.Add(*footer);
  checker.Check(0, file);
  return footer;
}

std::shared_ptr<parquet::FileMetaData> CheckParquet(ArrowFile& file) {
  constexpr uint64_t kPieceBytes = 2 * kMiB;
  const auto read_end = [&](uint64_t count) {
    if (count > file.object().size) throw std::runtime_error("it is cut short");
    return Unwrap(file.ReadAt(static_cast<int64_t>(file.object().size - count), static_cast<int64_t>(count)))
        ->ToString();
  };
  if (file.object().size <= kPieceBytes) file.Prefetch(0, file.object().size);
  const std::string end = read_end(kFooterSealBytes + FooterLength(read_end(kTrailerBytes)) + kTrailerBytes);
  const std::string_view sealed = CheckedFooter(end);
  if (!end.starts_with(FooterSeal(sealed.size(), Crc32(sealed))))
    throw std::runtime_error("its seal is damaged");
  auto footer = ParseFooter(AsBytes(sealed));
  ChunkChecker checker;
  checker.Add(*footer);
  for (uint64_t at = 0; at < file.object().size; at += kPieceBytes) {
    const auto piece = Unwrap(file.ReadAt(static_cast<int64_t>(at), kPieceBytes));
    const std::string_view bytes(*piece);
    if (at == 0 && !bytes.starts_with(kParquetMagic)) throw std::runtime_error("its start is damaged");
    checker.Check(at, bytes);
  }
  return footer;
}

}  // namespace nearjoin
