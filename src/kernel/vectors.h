// The caller's stored vectors, found by row number across their pieces, or fetched from wherever it has moved
// them.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/matrix.h"
#include "base/pool.h"
#include "kernel/array.h"

namespace nearjoin::kernel {

// A copy of some rows.
struct Sample {
  Array<char> bytes;
  Matrix matrix;
};

class Vectors {
 public:
  // Copies these rows, which rise, to `out`. Safe on any thread.
  using Fetch = std::function<void(std::span<const uint32_t> rows, char* out)>;
  // The first bytes of a piece, which stay in memory while it lasts. It may be null.
  using Loan = std::shared_ptr<const std::string_view>;
  using Lend = std::function<Loan(uint32_t piece)>;

  // What one thread holds of fetched rows.
  static constexpr size_t kMostFetchedBytes = 4 << 20;

  explicit Vectors(std::span<const Matrix> pieces);

  // Lets go of the pieces. From then on only Copy and a Borrower give any values.
  void FetchWith(Fetch fetch, Lend lend = nullptr);
  bool is_in_memory() const { return !fetch_; }
  // Whether, at this moment, some rows are neither in memory nor to be borrowed.
  bool must_fetch() const;
  // The rows must rise.
  Sample Copy(std::span<const uint32_t> rows) const;

  // Finds rows that need no fetching. They stay where they are while it lasts.
  class Borrower {
   public:
    explicit Borrower(const Vectors& vectors) : vectors_(vectors), loans_(vectors.starts_.size()) {}
    // Null for any other row.
    const void* operator[](uint32_t row);

   private:
    const Vectors& vectors_;
    std::vector<std::optional<Loan>> loans_;  // By piece.
  };

  uint32_t rows() const { return starts_.back(); }
  uint32_t dims() const { return shape_.dims; }
  bool is_double() const { return shape_.is_double; }
  size_t row_bytes() const { return shape_.row_bytes(); }
  const std::vector<Matrix>& pieces() const { return pieces_; }

  const void* operator[](uint32_t row) const {
    const uint32_t piece = PieceOf(row);
    return static_cast<const char*>(pieces_[piece].data) + (row - starts_[piece]) * row_bytes();
  }

  Matrix Row(uint32_t row) const { return {(*this)[row], 1, dims(), is_double()}; }

  // Calls take(slice, first_row) in parallel, for slices of at most `grain` rows that cover them all.
  void ForEachSlice(size_t grain, Pool& pool, const std::function<void(const Matrix&, uint32_t)>& take) const;

  // Calls take(index, values) for each of `rows`, fetching ahead. `values` is a const float* or double*.
  template <typename Take>
  [[gnu::always_inline]] void ForEach(std::span<const uint32_t> rows, const Take& take) const {
    constexpr size_t kAhead = 8;
    const void* ahead[kAhead];
    for (size_t next = 0; next < rows.size() + kAhead; ++next) {
      const void*& values = ahead[next % kAhead];
      if (next >= kAhead) {
        if (is_double()) {
          take(next - kAhead, static_cast<const double*>(values));
        } else {
          take(next - kAhead, static_cast<const float*>(values));
        }
      }
      if (next < rows.size()) {
        values = (*this)[rows[next]];
        Prefetch(values, row_bytes());
      }
    }
  }

  // One random row from each of `count` equal stretches, or all rows if there are fewer.
  Sample Draw(size_t count) const;

 private:
  static constexpr uint32_t kPageRows = 256;

  uint32_t PieceOf(uint32_t row) const {
    uint32_t piece = piece_of_page_[row / kPageRows];
    while (row >= starts_[piece + 1]) ++piece;
    return piece;
  }

  Matrix shape_;
  std::vector<Matrix> pieces_;  // None is empty.
  std::vector<uint32_t> starts_{0};
  std::vector<uint32_t> piece_of_page_;
  Fetch fetch_;
  Lend lend_;
};

}  // namespace nearjoin::kernel
