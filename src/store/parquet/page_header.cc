#include "store/parquet/page_header.h"

#include <algorithm>
#include <bitset>

#include "store/parquet/thrift.h"

namespace nearjoin {
namespace {

constexpr const char* kDamaged = "a page header is damaged";

void Expect(bool holds, const char* damage) {
  if (!holds) throw std::runtime_error(damage);
}

uint32_t Count(int64_t value) {
  Expect(value >= 0 && value <= INT32_MAX, kDamaged);
  return value;
}

parquet::Encoding::type EncodingOf(int64_t value) {
  Expect(value >= 0 && value < parquet::Encoding::UNDEFINED, "a page has an unknown encoding");
  return static_cast<parquet::Encoding::type>(value);
}

// `path` holds the field numbers of parquet.thrift from the outermost in, as hexadecimal digits.
void SetField(PageHeader& header, uint32_t path, int64_t value) {
  switch (path) {
      // clang-format off
    case 0x1:
      header.type = static_cast<parquet::PageType::type>(std::min<uint32_t>(Count(value), parquet::PageType::UNDEFINED));
      break;
    case 0x2: header.plain_bytes = Count(value); break;
    case 0x3: header.stored_bytes = Count(value); break;
    case 0x4: header.crc = value; break;
    case 0x51: case 0x71: case 0x81: header.values = Count(value); break;
    case 0x52: case 0x72: case 0x84: header.encoding = EncodingOf(value); break;
    case 0x53: header.definition_encoding = EncodingOf(value); break;
    case 0x54: header.repetition_encoding = EncodingOf(value); break;
    case 0x82: header.nulls = Count(value); break;
    case 0x83: header.rows = Count(value); break;
    case 0x85: header.definition_bytes = Count(value); break;
    case 0x86: header.repetition_bytes = Count(value); break;
    case 0x87: header.is_compressed = value != 0; break;
    default: break;
      // clang-format on
  }
}

// The paths of the 32-bit fields that a header has.
using Paths = std::bitset<0x100>;

bool HasRequiredFields(const PageHeader& header, const Paths& found) {
  const auto has = [&](std::initializer_list<int> paths) {
    return std::ranges::all_of(paths, [&](int path) { return found[path]; });
  };
  if (!has({0x1, 0x2, 0x3})) return false;
  if (header.is_v2()) return has({0x81, 0x82, 0x83, 0x84, 0x85, 0x86});
  if (header.has_data()) return has({0x51, 0x52, 0x53, 0x54});
  return header.type != parquet::PageType::DICTIONARY_PAGE || has({0x71, 0x72});
}

void ParseStruct(ByteCursor& in, uint32_t parent, PageHeader& header, Paths& found) {
  Expect(parent <= 0xFFFF, kDamaged);
  uint64_t field = 0;
  for (uint8_t tag = in.Byte(); tag != kStop; tag = in.Byte()) {
    field = NextField(in, tag, field);
    const uint32_t path = parent << 4 | (field >= 1 && field < 0xF ? field : 0xF);
    if ((tag & 0xF) == kI32 && path < found.size()) found.set(path);
    switch (tag & 0xF) {
      case kTrue:
      case kFalse:
        SetField(header, path, static_cast<int64_t>((tag & 0xF) == kTrue));
        break;
      case kI16:
      case kI32:
      case kI64:
        if (const int64_t value = Signed(in.Varint()); !in.overran()) SetField(header, path, value);
        break;
      case kBinary:
        in.Take(in.Varint());
        break;
      case kStruct:
        ParseStruct(in, path, header, found);
        break;
      default:
        Expect(false, kDamaged);
    }
  }
}

}  // namespace

std::optional<PageHeader> ParsePageHeader(std::span<const uint8_t> bytes) {
  ByteCursor in(bytes);
  PageHeader header;
  Paths found;
  ParseStruct(in, 0, header, found);
  if (in.overran()) return std::nullopt;
  Expect(HasRequiredFields(header, found), kDamaged);
  header.header_bytes = bytes.size() - in.rest().size();
  Expect(
      header.definition_bytes + header.repetition_bytes <= std::min(header.stored_bytes, header.plain_bytes),
      kDamaged);
  return header;
}

void PageHeader::RequireCrc(uint32_t of_body) const {
  Expect(crc == of_body, "a page does not match its checksum");
}

std::string PlainPageHeader(uint32_t values, uint32_t body_bytes, uint32_t crc) {
  const auto fields = [](std::initializer_list<uint32_t> numbers) {
    std::string bytes;
    for (const uint32_t number : numbers) bytes += Tag(1, kI32) + Varint(number << 1 ^ (0 - (number >> 31)));
    return bytes;
  };
  return fields({parquet::PageType::DATA_PAGE, body_bytes, body_bytes, crc}) + Tag(1, kStruct) +
         fields({values, parquet::Encoding::PLAIN, parquet::Encoding::RLE, parquet::Encoding::RLE}) +
         Tag(0, kStop) + Tag(0, kStop);
}

}  // namespace nearjoin
