#include "kernel/promise.h"

#include <hwy/contrib/sort/vqsort.h>

#include <array>
#include <bit>
#include <vector>

#include "kernel/score.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/promise.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

void SortByMerit(Metric metric, const double* centre, const Vectors& base, std::span<uint32_t> rows) {
  const uint32_t dims = base.dims();
  const double squares = SumOfSquares(centre, dims);
  const uint64_t row_mask = std::bit_ceil<uint64_t>(base.rows()) - 1;
  std::vector<uint64_t> keys(rows.size());
  base.ForEach(rows, [&](size_t i, const auto* values) HWY_ATTR {
    const std::array row{values};
    const auto [merit] = metric == Metric::kL2    ? Merits<Metric::kL2>(centre, squares, row, dims)
                         : metric == Metric::kDot ? Merits<Metric::kDot>(centre, squares, row, dims)
                                                  : Merits<Metric::kCosine>(centre, squares, row, dims);
    keys[i] = (DescendingBits(merit) & ~row_mask) | rows[i];
  });
  hwy::VQSort(keys.data(), keys.size(), hwy::SortAscending());
  for (size_t i = 0; i < rows.size(); ++i) rows[i] = keys[i] & row_mask;
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(SortByMerit);

void SortByPromise(Metric metric, const Matrix& centroid, const Vectors& base, std::span<uint32_t> rows) {
  const auto centre =
      centroid.Visit([&](const auto* values) { return std::vector<double>(values, values + centroid.dims); });
  HWY_DYNAMIC_DISPATCH(SortByMerit)(metric, centre.data(), base, rows);
}

}  // namespace nearjoin::kernel
#endif
