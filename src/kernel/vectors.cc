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
  Sample sample{Array<char>(count * row_bytes())};
  sample.matrix = {sample.bytes.data(), count, dims(), is_double()};
  ForEach(drawn, [&](size_t i, const void* values) {
    std::memcpy(&sample.bytes[i * row_bytes()], values, row_bytes());
  });
  return sample;
}

}  // namespace nearjoin::kernel
