// Parquet page headers. Arrow parses them only while it loads each page, which makes skipping slow.
#pragma once

#include <parquet/types.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

namespace nearjoin {

struct PageHeader {
  parquet::PageType::type type = parquet::PageType::UNDEFINED;
  uint32_t header_bytes = 0;
  uint32_t stored_bytes = 0;
  uint32_t plain_bytes = 0;  // Once decompressed.
  std::optional<uint32_t> crc;
  uint32_t values = 0;  // Nulls included.
  parquet::Encoding::type encoding = parquet::Encoding::PLAIN;

  // Version 1 data pages.
  parquet::Encoding::type definition_encoding = parquet::Encoding::RLE;
  parquet::Encoding::type repetition_encoding = parquet::Encoding::RLE;

  // Version 2 data pages, whose levels are never compressed.
  uint32_t nulls = 0;
  uint32_t rows = 0;
  uint32_t definition_bytes = 0;
  uint32_t repetition_bytes = 0;
  bool is_compressed = true;

  bool is_v2() const { return type == parquet::PageType::DATA_PAGE_V2; }
  bool has_data() const { return is_v2() || type == parquet::PageType::DATA_PAGE; }
  bool uses_dictionary() const {
    return encoding == parquet::Encoding::RLE_DICTIONARY || encoding == parquet::Encoding::PLAIN_DICTIONARY;
  }
  // Throws std::runtime_error unless `crc` is that of the stored body.
  void RequireCrc(uint32_t of_body) const;
};

// Empty if `bytes` end before the header does. Throws std::runtime_error if it is damaged.
std::optional<PageHeader> ParsePageHeader(std::span<const uint8_t> bytes);

// The bytes of the header of an uncompressed data page of version 1, with plain values.
std::string PlainPageHeader(uint32_t values, uint32_t body_bytes, uint32_t crc);

}  // namespace nearjoin
