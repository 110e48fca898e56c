// Arrow parses a Parquet footer whole, into many times its size, and recurses with no bound for each level of
// its schema. So a footer is looked at first.
#pragma once

#include <parquet/metadata.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "store/arrow_file.h"

namespace nearjoin {

inline constexpr std::string_view kParquetMagic = "PAR1";
inline constexpr uint64_t kFooterSealBytes = 16;
inline constexpr uint64_t kTrailerBytes = 8;

// What comes before a footer of that length in a sealed file (see seals.h), and after it in any file.
std::string FooterSeal(uint32_t length, uint32_t crc);
std::string Trailer(uint32_t length);

// These take a file's last bytes, and throw std::exception if they are damaged. The second needs them from
// kFooterSealBytes before the footer, or else all of the file.
uint64_t FooterLength(std::string_view end);
std::string_view CheckedFooter(std::string_view end);

// Where a chunk's pages begin in its file.
uint64_t ChunkStart(const parquet::ColumnChunkMetaData& chunk);
// Where the last row group's pages, indexes and filters end, or else the magic that begins the file.
uint64_t EndOfLastGroup(const parquet::FileMetaData& metadata);

// Throws std::exception if it is damaged, or its schema is nested too deeply.
std::shared_ptr<parquet::FileMetaData> ParseFooter(std::span<const uint8_t> footer);

// The same for a whole file. Throws as ArrowFile::Guard does.
std::shared_ptr<parquet::FileMetaData> ReadFooter(ArrowFile& file);

// Makes Arrow read the file in Parquet's own types, and not in those that its writer had.
void DropArrowSchema(const parquet::FileMetaData& metadata);

// Without its row groups, so it takes little memory however many they are.
std::shared_ptr<parquet::FileMetaData> ReadNotesOfFooter(ArrowFile& file);

// A footer's bytes before and after its row groups. Any row groups between them make a footer again.
class FooterFrame {
 public:
  using Fetch = std::function<std::shared_ptr<arrow::Buffer>(uint64_t offset, uint64_t count)>;
  struct Group {
    uint64_t offset;  // In the footer.
    uint64_t end;
    int64_t rows;
  };

  // Fetches the footer piece by piece, and visits each row group. Throws std::exception if it is damaged.
  FooterFrame(uint64_t footer_bytes, const Fetch& fetch, const std::function<void(const Group&)>& visit);

  // The bytes before so many row groups. With `rows`, they give that as the file's number of rows.
  std::string Head(uint64_t groups, std::optional<uint64_t> rows = std::nullopt) const;
  const std::string& tail() const { return tail_; }
  std::shared_ptr<parquet::FileMetaData> Parse(uint64_t groups, std::string_view their_bytes) const;

 private:
  std::string head_;
  std::pair<size_t, size_t> rows_in_head_;  // An offset and a length.
  std::string tail_;
};

}  // namespace nearjoin
