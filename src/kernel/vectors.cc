#include "kernel/vectors.h"

#include <algorithm>
#include <cstring>
#include <limits>

#include "base/error.h"
#include "base/hash.h"

namespace nearjoin::kernel {

Vectors::Vectors(std::span<const Matrix> pieces) {
  for (const Matrix& piece : pieces) {
    if (piece.rows == 0) continue;
    if (pieces_.empty()) shape_ = piece;
    Require(piece.dims == dims() && piece.is_double == is_double(), "vectors of one length and type");
    Require(piece.rows < std::numeric_limits<uint32_t>::max() - rows(), "fewer than 2^32 vectors");
    starts_.push_back(rows() + piece.rows);
    piece_of_page_.resize(DivideUp(rows(), kPageRows), pieces_.size());
    pieces_.push_back(piece);
  }
}

void Vectors::ForEachSlice(size_t grain, Pool& pool,
                           const std::function<void(const Matrix&, uint32_t)>& take) const {
  pool.ParallelFor(pieces_.size(), [&](size_t piece) {
    pool.ParallelRanges(pieces_[piece].rows, grain, [&](size_t begin, size_t end) {
      take(pieces_[piece].Slice(begin, end - begin), starts_[piece] + begin);
    });
  });
}

Sample Vectors::Draw(size_t count) const {
  count = std::min<size_t>(count, rows());
  std::vector<uint32_t> drawn(count);
  for (size_t i = 0; i < count; ++i) {
    const size_t first = i * rows() / count;
    drawn[i] = first + Hash(i) % ((i + 1) * rows() / count - first);
  }
  return Copy(drawn);
}

void Vectors::FetchWith(Fetch fetch, Lend lend) {
  lend_ = std::move(lend);
  fetch_ = std::move(fetch);
  pieces_.clear();
}

bool Vectors::must_fetch() const {
  if (is_in_memory()) return false;
  Borrower borrower(*this);
  return std::any_of(starts_.begin() + 1, starts_.end(),
                     [&](uint32_t end) { return borrower[end - 1] == nullptr; });
}

const void* Vectors::Borrower::operator[](uint32_t row) {
  const uint32_t piece = vectors_.PieceOf(row);
  if (!loans_[piece]) loans_[piece] = vectors_.lend_ ? vectors_.lend_(piece) : nullptr;
  const Loan& loan = *loans_[piece];
  const size_t offset = (row - vectors_.starts_[piece]) * vectors_.row_bytes();
  return loan && offset + vectors_.row_bytes() <= loan->size() ? loan->data() + offset : nullptr;
}

Sample Vectors::Copy(std::span<const uint32_t> rows) const {
  Sample copy{Array<char>(rows.size() * row_bytes())};
  copy.matrix = {copy.bytes.data(), rows.size(), dims(), is_double()};
  if (fetch_) {
    fetch_(rows, copy.bytes.data());
  } else {
    ForEach(rows, [&](size_t i, const void* values) {
      std::memcpy(&copy.bytes[i * row_bytes()], values, row_bytes());
    });
  }
  return copy;
}

}  // namespace nearjoin::kernel
