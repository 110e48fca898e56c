// Rows are exchanged by a 64-bit key, which is the last column of their batch.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "exchange/batches.h"
#include "exchange/exchange.pb.h"

namespace nearjoin {

// A row's key has its list in the upper half. The lower half is a hash of its position, so a large list can
// be split evenly at any key.
inline uint64_t ListKey(uint32_t list, uint64_t position) {
  return uint64_t{list} << 32 | static_cast<uint32_t>(Hash(position));
}
inline uint32_t ListOfKey(uint64_t key) { return key >> 32; }

inline std::span<const uint64_t> KeysOf(const arrow::RecordBatch& batch) {
  return ValuesOf<uint64_t>(batch, batch.num_columns() - 1);
}
Batch WithKeys(const Batch& batch, std::vector<uint64_t> keys);
// Returns the indices that would sort the keys. Equal keys keep their order.
std::vector<uint32_t> OrderOf(std::span<const uint64_t> keys);

Selection SelectRange(Selection::Table table, uint64_t first = 0, uint64_t last = UINT64_MAX);
// One of `parts` equal ranges of the keys up to `last`.
Selection SelectShare(Selection::Table table, uint32_t part, uint32_t parts, uint64_t last = UINT64_MAX);

// The number of the range that has the key, if any has.
std::optional<uint32_t> RangeOf(const Selection& selection, uint64_t key);

// A checksum of some keys of one list that tells the list too. Those of any pieces add up to that of the
// whole.
inline uint32_t ChecksumInList(uint32_t list, std::pair<uint64_t, uint32_t> count) {
  return count.second + static_cast<uint32_t>(count.first * Hash(list));
}
// Of so many rows with that sum of ChecksumInList. It adds up likewise.
inline uint64_t FingerprintOfRows(std::pair<uint64_t, uint32_t> count) {
  return count.first + (uint64_t{count.second} << 32);
}

// How many rows each list has. The checksum is the sum of their keys' lower halves.
struct ListCounts {
  std::vector<uint64_t> rows;
  std::vector<uint32_t> checksums;
  std::vector<uint64_t> bytes;  // Empty where all rows have one size.

  // Their first column has the vectors.
  static ListCounts OfRows(const Batch& listed);
  static ListCounts In(const Batch& counts);  // Null has none.

  void AddKeys(std::span<const uint64_t> keys);
  void AddBatch(const arrow::RecordBatch& counts);
  // A row for each list that has any.
  Batch ToBatch() const;
  void Add(uint32_t list, uint64_t count, uint32_t checksum);
  // The rows and the checksum.
  std::pair<uint64_t, uint32_t> Of(uint32_t list) const;
  uint64_t BytesOf(uint32_t list) const { return list < bytes.size() ? bytes[list] : 0; }
  // Of the rows of all lists.
  uint64_t Fingerprint() const;
};

}  // namespace nearjoin
