// What a task leaves for later steps: a few tables, from which any ranges of keys can be selected.
// A product is immutable, and cheap to copy.
#pragma once

#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "exchange/keys.h"

namespace nearjoin {

// A batch together with the order of its keys.
class KeyedRows {
 public:
  explicit KeyedRows(Batch rows);

  const Batch& rows() const { return rows_; }
  size_t size() const { return order_->size(); }
  uint64_t KeyAt(size_t rank) const { return KeysOf(*rows_)[(*order_)[rank]]; }
  uint64_t bytes() const { return BytesOf(rows_); }

  // Select and Slice return rows in the order of their keys. Rows with equal keys keep their original order.
  Batch Select(const Selection& selection) const;
  Batch Slice(size_t first_rank, size_t count) const;

 private:
  Batch Pick(std::vector<uint32_t> rows) const;

  Batch rows_;
  std::shared_ptr<const std::vector<uint32_t>> order_;
};

using Product = std::map<Selection::Table, KeyedRows>;

// Rows that a task or a stripe takes from the products of an earlier step.
struct Need {
  uint32_t step = 0;
  std::vector<uint32_t> tasks;  // At least one.
  Selection selection;
};

// Joins the pieces that were selected from one table of several products.
Batch Combine(const std::vector<Batch>& pieces, Selection::Table table, Pool& pool);

// Wraps a string of bytes as a product. BytesIn gets the string back from that product's rows.
Product BytesProduct(std::string bytes);
std::string_view BytesIn(const arrow::RecordBatch& rows);

}  // namespace nearjoin
