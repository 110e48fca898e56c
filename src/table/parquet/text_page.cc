#include "table/parquet/text_page.h"

#include <algorithm>
#include <vector>

#include "base/arithmetic.h"
#include "base/reading_room.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kLengthBytes = sizeof(uint32_t);
constexpr uint64_t kStepBytes = kMiB / 2;

bool IsLargePageOfText(const ColumnChunk& chunk) {
  const PageHeader& header = chunk.header();
  return chunk.body_bytes() > kLargeTextPageBytes && header.encoding == parquet::Encoding::PLAIN &&
         chunk.column().physical_type() == parquet::Type::BYTE_ARRAY &&
         !chunk.column().logical_type()->is_decimal() &&
         (header.is_v2() || header.definition_encoding == parquet::Encoding::RLE);
}

// Where a row of the chunk begins among the page's levels, or else the nearer end of those.
uint64_t PlaceOf(ColumnChunk& chunk, uint64_t row) {
  const uint64_t levels = chunk.header().values;
  if (row < chunk.before()) return 0;
  uint64_t rows = row - chunk.before();
  if (chunk.column().max_repetition_level() == 0) return std::min(rows, levels);
  for (const LevelRun& starts : chunk.RowStarts()) {
    if (rows < starts.count) return starts.first + rows;
    rows -= starts.count;
  }
  return levels;
}

uint64_t ValuesBefore(uint64_t place, const std::vector<LevelRun>& nulls) {
  uint64_t values = place;
  for (const LevelRun& run : nulls)
    values -= std::min<uint64_t>(run.count, place - std::min<uint64_t>(place, run.first));
  return values;
}

uint64_t OffsetAfter(ColumnChunk& chunk, uint64_t offset, uint64_t values) {
  const uint64_t size = chunk.body_bytes();
  while (values > 0) {
    Expect(offset + kLengthBytes <= size, "a page has too few values");
    const uint64_t count = std::min(kStepBytes, size - offset);
    const BufferPtr part = chunk.Part(offset, count);
    uint64_t at = 0;
    for (; values > 0 && at + kLengthBytes <= count; --values)
      at += kLengthBytes + LoadUnaligned<uint32_t>(part->data() + at);
    offset += at;
  }
  Expect(offset <= size, "a value runs past the end of its page");
  return offset;
}

uint8_t* Copy(ColumnChunk& chunk, uint64_t from, uint64_t to, uint8_t* out) {
  for (; from < to; from += kStepBytes) {
    const BufferPtr part = chunk.Part(from, std::min(kStepBytes, to - from));
    out = std::copy_n(part->data(), part->size(), out);
  }
  return out;
}

}  // namespace

BufferPtr BodyForRows(ColumnChunk& chunk, uint64_t first, uint64_t end) {
  // Arrow keeps a page until it has the next. It gets only a view, so that the two are not held at once.
  const auto whole = [&] {
    return std::make_shared<arrow::Buffer>(chunk.Body()->data(), chunk.Body()->size());
  };
  if (!IsLargePageOfText(chunk)) return whole();
  BufferPtr body = chunk.MustBeReadInParts() ? nullptr : whole();

  const uint64_t levels = chunk.header().values;
  const ColumnChunk::Sections sections = chunk.Split();
  std::vector<LevelRun> nulls;
  if (const int level = chunk.column().max_definition_level(); level > 0)
    FindLowLevels(sections.definition->span_as<uint8_t>(), level, levels, nulls);
  const uint64_t skipped = ValuesBefore(PlaceOf(chunk, first), nulls);
  const uint64_t wanted = ValuesBefore(PlaceOf(chunk, end), nulls) - skipped;
  const uint64_t from = OffsetAfter(chunk, sections.values_offset, skipped);
  const uint64_t to = OffsetAfter(chunk, from, wanted);
  const uint64_t empty = ValuesBefore(levels, nulls) - wanted;
  const uint64_t size = sections.values_offset + empty * kLengthBytes + to - from;
  if (body && 2 * size > chunk.body_bytes()) return body;

  BufferPtr copy = Expect(arrow::AllocateBuffer(size, CountedPool()));
  uint8_t* out = Copy(chunk, 0, sections.values_offset, copy->mutable_data());
  out = std::fill_n(out, skipped * kLengthBytes, 0);
  out = Copy(chunk, from, to, out);
  std::fill_n(out, (empty - skipped) * kLengthBytes, 0);
  chunk.Unload();
  return copy;
}

}  // namespace nearjoin::table
