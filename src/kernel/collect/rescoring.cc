#include "kernel/collect/rescoring.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/count_up.h"
#include "kernel/score.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/collect/rescoring.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Hands out the rows of a list in order, some way behind its requests to memory.
class RowStream {
 public:
  RowStream(const QueryPoints& queries, const Vectors& base, std::span<const Rescoring> list)
      : queries_(queries), base_(base), list_(list) {
    for (const void*& row : ahead_) row = Request();
  }

  HWY_INLINE const void* Next() { return std::exchange(ahead_[taken_++ % kAhead], Request()); }

 private:
  static constexpr size_t kAhead = 16;

  HWY_INLINE const void* Request() {
    while (rows_.empty()) {
      if (list_.empty()) return nullptr;
      rows_ = list_.front().rows;
      Prefetch(queries_.stored.Slice(list_.front().query, 1).data, queries_.stored.row_bytes());
      list_ = list_.subspan(1);
    }
    const void* row = base_[rows_.front()];
    rows_ = rows_.subspan(1);
    Prefetch(row, base_.row_bytes());
    return row;
  }

  const QueryPoints& queries_;
  const Vectors& base_;
  std::span<const Rescoring> list_;
  std::span<const uint32_t> rows_;
  const void* ahead_[kAhead];
  size_t taken_ = 0;
};

template <Metric kMetric, size_t kRows, typename Row, typename Value>
HWY_INLINE void ScoreNext(const Value* query, double squares, uint32_t dims, RowStream& stream,
                          double* merits) {
  std::array<const Row*, kRows> rows;
  for (const Row*& row : rows) row = static_cast<const Row*>(stream.Next());
  std::ranges::copy(Merits<kMetric, HWY_NATIVE_FMA>(query, squares, rows, dims), merits);
}

template <Metric kMetric, typename Value, typename Row>
void RescoreAs(const QueryPoints& queries, const Vectors& base, std::span<const Rescoring> list) {
  // As many as the registers hold sums for.
  constexpr size_t kRows = HWY_MAX_BYTES >= 64 ? 4 : HWY_MAX_BYTES >= 32 ? 2 : 1;
  RowStream stream(queries, base, list);
  for (const Rescoring& item : list) {
    const auto* query = static_cast<const Value*>(queries.stored.Slice(item.query, 1).data);
    const double squares = queries.facts[item.query].squares;
    size_t done = 0;
    for (; done + kRows <= item.rows.size(); done += kRows) {
      ScoreNext<kMetric, kRows, Row>(query, squares, base.dims(), stream, item.merits + done);
    }
    for (; done < item.rows.size(); ++done) {
      ScoreNext<kMetric, 1, Row>(query, squares, base.dims(), stream, item.merits + done);
    }
  }
}

void Rescore(Metric metric, const QueryPoints& queries, const Vectors& base,
             std::span<const Rescoring> list) {
  queries.stored.Visit([&]<typename Value>(const Value*) {
    base.pieces().front().Visit([&]<typename Row>(const Row*) {
      if (metric == Metric::kCosine) RescoreAs<Metric::kCosine, Value, Row>(queries, base, list);
      if (metric == Metric::kDot) RescoreAs<Metric::kDot, Value, Row>(queries, base, list);
      if (metric == Metric::kL2) RescoreAs<Metric::kL2, Value, Row>(queries, base, list);
    });
  });
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(Rescore);

namespace {

// Half of the room is for the pairs that are sorted together, and half for those that are scored together.
constexpr size_t kMostSortedPairs = Vectors::kMostFetchedBytes / 2 / (sizeof(uint64_t) + sizeof(uint32_t));
constexpr size_t kBytesPerScoredPair = 96;  // Besides its row.

// Goes through the rows in order, so that each is fetched once, and near ones in one read.
void RescoreFetched(Metric metric, const QueryPoints& queries, const Vectors& base,
                    std::span<const Rescoring> list, size_t count) {
  std::vector<uint64_t> pairs;  // A row, and its place among those of the whole list.
  std::vector<uint32_t> item_of_place;
  std::vector<uint32_t> first_places;
  pairs.reserve(count);
  item_of_place.reserve(count);
  for (const Rescoring& item : list) {
    item_of_place.insert(item_of_place.end(), item.rows.size(), first_places.size());
    first_places.push_back(pairs.size());
    for (const uint64_t row : item.rows) pairs.push_back(row << 32 | pairs.size());
  }
  hwy::VQSort(pairs.data(), pairs.size(), hwy::SortAscending());

  const size_t step =
      std::min(count, Vectors::kMostFetchedBytes / 2 / (base.row_bytes() + kBytesPerScoredPair));
  const std::vector<uint32_t> copied_rows = CountUpTo(step);
  std::vector<uint32_t> distinct;
  std::vector<Rescoring> singles;
  for (size_t first = 0; first < count; first += step) {
    distinct.clear();
    singles.clear();
    for (const uint64_t pair : std::span(pairs).subspan(first, std::min(step, count - first))) {
      if (distinct.empty() || distinct.back() != pair >> 32) distinct.push_back(pair >> 32);
      const auto place = static_cast<uint32_t>(pair);
      const uint32_t item = item_of_place[place];
      singles.push_back({list[item].query, std::span(copied_rows).subspan(distinct.size() - 1, 1),
                         list[item].merits + (place - first_places[item])});
    }
    const Sample copy = base.Copy(distinct);
    HWY_DYNAMIC_DISPATCH(Rescore)(metric, queries, Vectors({&copy.matrix, 1}), singles);
  }
}

}  // namespace

void Rescore(Metric metric, const QueryPoints& queries, const Vectors& base,
             std::span<const Rescoring> list) {
  if (base.is_in_memory()) return HWY_DYNAMIC_DISPATCH(Rescore)(metric, queries, base, list);
  while (!list.empty()) {
    size_t items = 0;
    size_t count = 0;
    do {
      count += list[items++].rows.size();
    } while (items < list.size() && count + list[items].rows.size() <= kMostSortedPairs);
    RescoreFetched(metric, queries, base, list.first(items), count);
    list = list.subspan(items);
  }
}

}  // namespace nearjoin::kernel
#endif
