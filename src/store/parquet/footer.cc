#include "store/parquet/footer.h"

#include <arrow/buffer.h>
#include <arrow/util/key_value_metadata.h>
#include <arrow/util/ubsan.h>
#include <parquet/metadata.h>

#include <algorithm>
#include <format>
#include <stdexcept>
#include <utility>
#include <vector>

#include "base/arrow_status.h"
#include "base/checksum.h"
#include "store/parquet/thrift.h"
#include "store/parquet/varint.h"

namespace nearjoin {
namespace {

constexpr size_t kMostGroups = 500;
constexpr std::string_view kSealMagic = "NJSEAL01";
constexpr uint64_t kPieceBytes = 4 << 20;
constexpr const char* kDamaged = "its footer is damaged";
// In parquet.thrift: FileMetaData's schema and num_rows (also RowGroup's), and SchemaElement.num_children.
constexpr uint64_t kSchemaField = 2;
constexpr uint64_t kRowsField = 3;
constexpr uint64_t kChildrenField = 5;

// The schema is its tree in pre-order.
void CheckElements(ByteCursor& in) {
  std::vector<int64_t> children_to_come;  // Of each group that is open.
  for (uint64_t count = ListHeader(in).second; count > 0 && !in.overran(); --count) {
    int64_t children = 0;
    ForEachField(in, [&](uint64_t field, int type) {
      if (field == kChildrenField && type == kI32) {
        children = Signed(in.Varint());
      } else {
        Skip(in, type);
      }
      return true;
    });
    while (!children_to_come.empty() && children_to_come.back() == 0) children_to_come.pop_back();
    if (!children_to_come.empty()) --children_to_come.back();
    if (children > 0) children_to_come.push_back(children);
    if (children_to_come.size() > kMostGroups) {
      throw std::runtime_error(std::format("its schema is nested more than {} deep", kMostGroups));
    }
  }
}

// `before` ends where the footer begins. Another tool may have put a new footer after an old seal, and that
// shows in the length.
void CheckSeal(std::string_view before, uint64_t length, const std::function<uint32_t()>& crc) {
  const std::string_view seal = before.substr(before.size() - std::min(before.size(), kFooterSealBytes));
  if (seal.starts_with(std::string(kSealMagic) + Word(length)) && seal != FooterSeal(length, crc()))
    throw std::runtime_error("its footer does not match its checksum");
}

// With a usual footer, its seal and its trailer. Call it inside the file's Guard.
std::shared_ptr<arrow::Buffer> ReadEnd(ArrowFile& file, uint64_t count = 64 << 10) {
  const uint64_t size = file.object().size;
  return Unwrap(file.ReadAt(static_cast<int64_t>(size - std::min(size, count)), static_cast<int64_t>(count)));
}

}  // namespace

uint64_t ChunkStart(const parquet::ColumnChunkMetaData& chunk) {
  const int64_t dictionary = chunk.has_dictionary_page() ? chunk.dictionary_page_offset() : 0;
  return dictionary > 0 ? std::min(dictionary, chunk.data_page_offset()) : chunk.data_page_offset();
}

uint64_t EndOfLastGroup(const parquet::FileMetaData& metadata) {
  int64_t end = kParquetMagic.size();
  if (metadata.num_row_groups() == 0) return end;
  const auto group = metadata.RowGroup(metadata.num_row_groups() - 1);
  // Unsigned, since damage may give any numbers.
  const auto take = [&](uint64_t offset, uint64_t length) {
    end = std::max(end, static_cast<int64_t>(offset + length));
  };
  for (int leaf = 0; leaf < group->num_columns(); ++leaf) {
    const auto chunk = group->ColumnChunk(leaf);
    take(ChunkStart(*chunk), chunk->total_compressed_size());
    take(chunk->bloom_filter_offset().value_or(0), chunk->bloom_filter_length().value_or(0));
    for (const auto& index : {chunk->GetColumnIndexLocation(), chunk->GetOffsetIndexLocation()}) {
      if (index) take(index->offset, index->length);
    }
  }
  return end;
}

std::string FooterSeal(uint32_t length, uint32_t crc) {
  return std::string(kSealMagic) + Word(length) + Word(crc);
}

std::string Trailer(uint32_t length) { return Word(length).append(kParquetMagic); }

uint64_t FooterLength(std::string_view end) {
  if (end.size() < kTrailerBytes || !end.ends_with(kParquetMagic))
    throw std::runtime_error("it does not end as a Parquet file does");
  return arrow::util::SafeLoadAs<uint32_t>(AsBytes(end).last(kTrailerBytes).data());
}

std::string_view CheckedFooter(std::string_view end) {
  const uint64_t length = FooterLength(end);
  if (length + kTrailerBytes > end.size()) throw std::runtime_error(kDamaged);
  const size_t start = end.size() - kTrailerBytes - length;
  const std::string_view footer = end.substr(start, length);
  CheckSeal(end.substr(0, start), length, [&] { return Crc32(footer); });
  return footer;
}

std::shared_ptr<parquet::FileMetaData> ParseFooter(std::span<const uint8_t> footer) {
  ByteCursor in(footer);
  ForEachField(in, [&](uint64_t field, int type) {
    const bool is_schema = field == kSchemaField && type == kList;
    is_schema ? CheckElements(in) : Skip(in, type);
    return !is_schema;
  });
  auto length = static_cast<uint32_t>(footer.size());
  return parquet::FileMetaData::Make(footer.data(), &length);
}

std::shared_ptr<parquet::FileMetaData> ReadFooter(ArrowFile& file) {
  return file.Guard([&] {
    auto end = ReadEnd(file);
    const uint64_t needed = kFooterSealBytes + FooterLength(std::string_view(*end)) + kTrailerBytes;
    if (needed > file.object().size + kFooterSealBytes) throw std::runtime_error(kDamaged);
    if (std::cmp_greater(needed, end->size())) end = ReadEnd(file, needed);
    return ParseFooter(AsBytes(CheckedFooter(std::string_view(*end))));
  });
}

void DropArrowSchema(const parquet::FileMetaData& metadata) {
  constexpr std::string_view kKey = "ARROW:schema";
  const auto notes = std::const_pointer_cast<arrow::KeyValueMetadata>(metadata.key_value_metadata());
  while (notes && notes->Contains(kKey)) Check(notes->Delete(kKey));
}

std::shared_ptr<parquet::FileMetaData> ReadNotesOfFooter(ArrowFile& file) {
  return file.Guard([&] {
    const auto end = ReadEnd(file);
    const auto size = static_cast<int64_t>(file.object().size);
    const uint64_t length = FooterLength(std::string_view(*end));
    const int64_t start = size - static_cast<int64_t>(kTrailerBytes + length);
    if (start < 0) throw std::runtime_error(kDamaged);
    const auto fetch = [&](int64_t offset, int64_t count) {
      const int64_t in_end = start + offset - (size - end->size());
      return in_end >= 0 ? arrow::SliceBuffer(end, in_end, count)
                         : Unwrap(file.ReadAt(start + offset, count));
    };
    const int64_t before = std::min<int64_t>(start, kFooterSealBytes);
    CheckSeal(std::string_view(*fetch(-before, before)), length, [&] {
      uint32_t crc = 0;
      for (uint64_t at = 0; at < length; at += kPieceBytes)
        crc = Crc32(std::string_view(*fetch(at, std::min(kPieceBytes, length - at))), crc);
      return crc;
    });
    return FooterFrame(length, fetch, [](const FooterFrame::Group& /*group*/) {}).Parse(0, "");
  });
}

FooterFrame::FooterFrame(uint64_t footer_bytes, const Fetch& fetch,
                         const std::function<void(const Group&)>& visit) {
  std::shared_ptr<arrow::Buffer> piece;
  std::span<const uint8_t> rest;  // Of the piece, from `offset` on.
  uint64_t offset = 0;
  // Returns the bytes that `parse` takes, and fetches more until they are enough.
  const auto next = [&](const auto& parse) {
    while (true) {
      ByteCursor in(rest);
      parse(in);
      if (!in.overran()) {
        const uint64_t count = rest.size() - in.rest().size();
        offset += count;
        return std::exchange(rest, in.rest()).first(count);
      }
      if (offset + rest.size() >= footer_bytes) throw std::runtime_error(kDamaged);
      piece = fetch(offset, std::min(footer_bytes - offset, kPieceBytes + 2 * rest.size()));
      rest = piece->span_as<uint8_t>();
    }
  };

  std::optional<size_t> head_bytes;
  uint64_t groups = 0;
  const auto head = next([&](ByteCursor& in) {
    const auto place = [&] { return rest.size() - in.rest().size(); };
    ForEachField(in, [&](uint64_t field, int type) {
      const size_t start = place();
      if (field == kGroupsField && type == kList) {
        head_bytes = start;
        groups = ListHeader(in).second;
        return false;
      }
      Skip(in, type);
      if (field == kRowsField) rows_in_head_ = {start, place() - start};
      return true;
    });
  });
  if (!head_bytes) throw std::runtime_error(kDamaged);
  head_.assign(head.begin(), head.begin() + static_cast<ptrdiff_t>(*head_bytes));
  for (; groups > 0; --groups) {
    Group group{.offset = offset, .end = 0, .rows = -1};
    next([&](ByteCursor& in) {
      ForEachField(in, [&](uint64_t field, int type) {
        if (field == kRowsField && type == kI64) {
          group.rows = Signed(in.Varint());
        } else {
          Skip(in, type);
        }
        return true;
      });
    });
    group.end = offset;
    visit(group);
  }
  tail_ = fetch(offset, footer_bytes - offset)->ToString();
}

std::string FooterFrame::Head(uint64_t groups, std::optional<uint64_t> rows) const {
  std::string head = head_;
  if (rows) head.replace(rows_in_head_.first, rows_in_head_.second, Varint(2 * *rows));
  head += Tag(std::min<uint64_t>(groups, 0xF), kStruct);
  return groups < 0xF ? head : head + Varint(groups);
}

std::shared_ptr<parquet::FileMetaData> FooterFrame::Parse(uint64_t groups,
                                                          std::string_view their_bytes) const {
  const std::string footer = Head(groups).append(their_bytes).append(tail_);
  return ParseFooter(arrow::Buffer(footer).span_as<uint8_t>());
}

}  // namespace nearjoin
