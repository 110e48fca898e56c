#include "kernel/prepare/supports.h"

#include <algorithm>
#include <bit>

namespace nearjoin::kernel {
namespace {

constexpr size_t kSampleRows = 64;
constexpr size_t kGrain = 8192;
constexpr ptrdiff_t kFairShare = 16;  // One in so many.

uint32_t RunLength(uint32_t dims) { return DivideUp(dims, 64); }

}  // namespace

Support SupportOf(const Matrix& vectors) {
  const uint32_t length = RunLength(vectors.dims);
  return vectors.Visit([&](const auto* values) {
    Support support = 0;
    for (uint32_t first = 0, bit = 0; first < vectors.dims; first += length, ++bit) {
      uint32_t used = 0;
      for (uint32_t dim = first; dim < std::min(first + length, vectors.dims); ++dim)
        used |= values[dim] != 0;
      support |= Support{used} << bit;
    }
    return support;
  });
}

Supports::Supports(const Vectors& base, Metric metric, size_t cells, Pool& pool) {
  if (metric == Metric::kL2) return;
  const Sample sample = base.Draw(kSampleRows);
  for (size_t row = 0; row < sample.matrix.rows; ++row)
    sample_.push_back(SupportOf(sample.matrix.Slice(row, 1)));
  // Zero rows are copies of each other, which cost nothing.
  std::erase(sample_, 0);
  const auto runs = static_cast<int>(DivideUp(base.dims(), RunLength(base.dims())));
  const auto has_gaps = [&](Support support) { return std::popcount(support) < runs; };
  if (kFairShare * std::ranges::count_if(sample_, has_gaps) < std::ssize(sample_)) sample_.clear();
  if (!sparse()) return;
  by_row_ = Array<Support>(base.rows());
  base.ForEachSlice(kGrain, pool, [&](const Matrix& slice, uint32_t first) {
    for (size_t row = 0; row < slice.rows; ++row) by_row_[first + row] = SupportOf(slice.Slice(row, 1));
  });
  by_packed_row_ = Array<Support>(base.rows());
  found_ = std::vector<std::once_flag>(cells);
}

Support Supports::OfQuery(const Matrix& query) const {
  const Support support = SupportOf(query);
  const ptrdiff_t outside = std::ranges::count_if(sample_, [&](Support row) { return (row & support) == 0; });
  return kFairShare * outside >= std::ssize(sample_) ? support : kFullSupport;
}

std::span<const Support> Supports::OfCell(uint32_t cell, uint32_t first_packed_row,
                                          std::span<const uint32_t> rows) const {
  const std::span<Support> supports = by_packed_row_.Span(first_packed_row, rows.size());
  std::call_once(found_[cell], [&] {
    std::ranges::transform(rows, supports.begin(), [&](uint32_t row) { return by_row_[row]; });
  });
  return supports;
}

}  // namespace nearjoin::kernel
