// What a task leaves for later steps: a few tables, from which any ranges of keys can be selected.
// A product is immutable, and cheap to copy.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.h"
#include "exchange/keys.h"
#include "exchange/scratch_rows.h"

namespace nearjoin {

// Rows in the order of their keys, in memory or on scratch. Those with equal keys keep their original order.
class KeyedRows {
 public:
  explicit KeyedRows(const Batch& rows);
  // Only the rows that `order` names, which is part of the OrderOf their keys.
  KeyedRows(Batch rows, std::vector<uint32_t> order);

  // The same rows, on scratch.
  KeyedRows OnScratch(Scratch& scratch, Caching caching = Caching::kCached) const;

  // In their original order. They must be in memory.
  const Batch& rows() const { return rows_; }
  size_t size() const { return rows_ ? order_->size() : on_scratch_->size(); }
  uint64_t bytes() const { return rows_ ? BytesOf(rows_) : on_scratch_->bytes(); }

  Batch Select(const Selection& selection) const;
  // Only their keys. PrefetchKeys spares many small reads of the disk.
  std::vector<uint64_t> KeysIn(const Selection& selection) const;
  void PrefetchKeys() const;
  // Selects from the first tables, until it has `most_bytes`. Returns their rows, and how many tables it
  // took.
  static std::pair<Batch, size_t> SelectFrom(std::span<const KeyedRows> tables, const Selection& selection,
                                             uint64_t most_bytes, Pool& pool);
  // The same without a copy, with one entry for each table that it took. None if the rows need a copy. The
  // tables outlive them.
  static std::vector<Picks> PickFrom(std::span<const KeyedRows> tables, const Selection& selection,
                                     uint64_t most_bytes);

 private:
  explicit KeyedRows(std::shared_ptr<const ScratchRows> on_scratch) : on_scratch_(std::move(on_scratch)) {}
  uint64_t BytesOfRows(size_t count) const { return bytes() * count / std::max<size_t>(size(), 1); }
  std::vector<uint32_t> RowsIn(const Selection& selection) const;

  Batch rows_;
  std::shared_ptr<const std::vector<uint32_t>> order_;
  std::shared_ptr<const ScratchRows> on_scratch_;
};

using Product = std::map<Selection::Table, KeyedRows>;

inline bool AreTallies(Selection::Table table) {
  return table == Selection::TALLIES || table == Selection::EARLY_TALLIES;
}
inline bool IsAddedUp(Selection::Table table) {
  return table == Selection::COUNTS || table == Selection::LOADS || AreTallies(table);
}

// Rows that a task or a stripe takes from the products of an earlier step.
struct Need {
  uint32_t step = 0;
  std::vector<uint32_t> tasks;  // At least one.
  Selection selection;
  const char* description = "rows";  // For the refusal, if they pass the selection's bound.
  uint64_t likely_bytes = 0;         // In all, if they are many.
  uint64_t deals = 0;                // Stored answers count only if they rest on these Broadcasts::Deals.
  // If set, it takes the place of Combine, and makes of several pieces one that is no larger than each may
  // be.
  std::function<Batch(const std::vector<Batch>&)> merge;
};

// For rows that are so much larger than the average that they pass a worker's room for them.
// It marks the errors that fewer queries at once might not have. Users see one only if that has not helped.
inline constexpr std::string_view kCrowdedHint = "raise --memory, since smaller blocks would not help";
Error DoesNotFit(std::string_view description, uint64_t most_bytes);

// Joins the pieces that were selected from one table of several products.
Batch Combine(const std::vector<Batch>& pieces, Selection::Table table, Pool& pool);

// The selected rows of all pieces, in at least one slice. It is quick where they lie together.
std::vector<RowSlice> SlicesAmong(const std::vector<Batch>& pieces, const Selection& selection);
// The same as one batch.
Batch SelectAmong(const std::vector<Batch>& pieces, const Selection& selection, Pool& pool);

// Wraps a string of bytes as a product. BytesIn gets the string back from that product's rows.
Product BytesProduct(std::string bytes);
inline Batch RowsOfBytes(std::string bytes) {
  return BytesProduct(std::move(bytes)).at(Selection::ROWS).rows();
}
std::string_view BytesIn(const arrow::RecordBatch& rows);

}  // namespace nearjoin
