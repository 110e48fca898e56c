// A batch as bytes, for a reader of the same generation.
//
// Most batches on the wire are small, and an Arrow stream costs hundreds of allocations. So columns of
// numbers, vectors and strings lie flat, and only the others go in a stream. Ids, positions, keys, scores and
// offsets have eight bytes, but those of one batch seldom differ in so many. They go as their distances from
// the least.
#pragma once

#include "exchange/batches.h"

namespace nearjoin {

// `others` with a first column of these vectors.
Batch WithVectors(const Batch& others, std::shared_ptr<arrow::Field> field,
                  std::shared_ptr<arrow::Buffer> values);

class WireRows {
 public:
  // `vectors` is a further first column, whose values travel apart.
  explicit WireRows(Batch rows, const arrow::Field* vectors = nullptr);

  size_t size() const { return size_; }
  void AppendTo(std::string& out) const;

  // Gives every bit back. The bytes must be intact. `vectors` hears how many bytes it is to give.
  static Batch Read(std::string bytes,
                    const std::function<std::shared_ptr<arrow::Buffer>(size_t)>& vectors = nullptr);

 private:
  struct Values {
    std::string_view bytes;
    uint64_t least = 0;
    uint64_t width = sizeof least;  // If it is less, they are numbers of eight bytes, and go in so many.

    size_t size() const;
  };

  void AddColumn(const arrow::Field& field, const arrow::ArrayData& column);
  void AddNumbers(std::span<const uint64_t> numbers, bool are_offsets);

  Batch rows_;
  std::string head_;
  std::vector<Values> values_;
  Batch streamed_;  // Null if all columns lie flat.
  size_t size_ = 0;
};

}  // namespace nearjoin
