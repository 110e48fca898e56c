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

// Hands out the rows of a list in order, some way behind its requests to memory. Unless `places` is null, it
// says where each of them lies.
class RowStream {
 public:
  RowStream(const QueryPoints& queries, const Vectors& base, std::span<const Rescoring> list,
            const void* const* places)
      : queries_(queries), base_(base), list_(list), places_(places) {
    for (const void*& row : ahead_) {
      const void* before = last_;
      if (row = Request(); row != before) Prefetch(row, base_.row_bytes());
    }
  }

  // The next row, and a later one that the caller is to fetch.
  HWY_INLINE std::pair<const void*, const void*> Next() {
    const void* later = Request();
    return {std::exchange(ahead_[taken_++ % kAhead], later), later};
  }

 private:
  static constexpr size_t kAhead = 16;

  // After the last row, that one again.
  HWY_INLINE const void* Request() {
    while (rows_.empty()) {
      if (list_.empty()) return last_;
      rows_ = list_.front().rows;
      Prefetch(queries_.stored.Slice(list_.front().query, 1).data, queries_.stored.row_bytes());
      list_ = list_.subspan(1);
    }
    last_ = places_ != nullptr ? *places_++ : base_[rows_.front()];
    rows_ = rows_.subspan(1);
    __builtin_prefetch(last_, 0, 2);
    return last_;
  }

  const QueryPoints& queries_;
  const Vectors& base_;
  std::span<const Rescoring> list_;
  const void* const* places_;
  std::span<const uint32_t> rows_;
  const void* last_ = nullptr;
  const void* ahead_[kAhead];
  size_t taken_ = 0;
};

template <Metric kMetric, size_t kRows, typename Row, typename Value>
HWY_INLINE void ScoreNext(const Value* query, double squares, uint32_t dims, RowStream& stream,
                          double* merits) {
  std::array<const Row*, kRows> rows;
  std::array<const Row*, kRows> later;
  for (size_t i = 0; i < kRows; ++i) {
    const auto [row, later_row] = stream.Next();
    rows[i] = static_cast<const Row*>(row);
    later[i] = static_cast<const Row*>(later_row);
  }
  std::ranges::copy(Merits<kMetric, HWY_NATIVE_FMA>(query, squares, rows, dims, later), merits);
}

template <Metric kMetric, typename Value, typename Row>
void RescoreAs(const QueryPoints& queries, const Vectors& base, std::span<const Rescoring> list,
               const void* const* places) {
  // As many as the registers hold sums for.
  constexpr size_t kRows = HWY_MAX_BYTES >= 64 ? 4 : HWY_MAX_BYTES >= 32 ? 2 : 1;
  RowStream stream(queries, base, list, places);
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

void Rescore(Metric metric, const QueryPoints& queries, const Vectors& base, std::span<const Rescoring> list,
             const void* const* places) {
  queries.stored.Visit([&]<typename Value>(const Value*) {
    Matrix{.is_double = base.is_double()}.Visit([&]<typename Row>(const Row*) {
      if (metric == Metric::kCosine) RescoreAs<Metric::kCosine, Value, Row>(queries, base, list, places);
      if (metric == Metric::kDot) RescoreAs<Metric::kDot, Value, Row>(queries, base, list, places);
      if (metric == Metric::kL2) RescoreAs<Metric::kL2, Value, Row>(queries, base, list, places);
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

// A row, and its place among those of the whole list.
using Pair = uint64_t;

// Scores the rows that need no fetching where they lie, and returns the other pairs.
std::vector<Pair> RescoreLent(Metric metric, const QueryPoints& queries, const Vectors& base,
                              std::span<const Rescoring> list, size_t count) {
  constexpr size_t kBatchPairs = 1024;
  std::vector<Pair> others;
  others.reserve(count);
  Vectors::Borrower borrower(base);
  std::vector<Rescoring> batch;
  const void* places[kBatchPairs];
  double merits[kBatchPairs];
  double* targets[kBatchPairs];
  uint32_t rows[kBatchPairs];
  size_t size = 0;
  const auto score = [&] {
    HWY_DYNAMIC_DISPATCH(Rescore)(metric, queries, base, batch, places);
    for (; size > 0; --size) *targets[size - 1] = merits[size - 1];
    batch.clear();
  };
  for (uint32_t place = 0; const Rescoring& item : list) {
    for (size_t i = 0; i < item.rows.size(); ++i, ++place) {
      places[size] = borrower[rows[size] = item.rows[i]];
      if (places[size] == nullptr) {
        others.push_back(Pair{item.rows[i]} << 32 | place);
        continue;
      }
      if (batch.empty() || batch.back().query != item.query)
        batch.push_back({item.query, {rows + size, 0}, merits + size});
      targets[size++] = item.merits + i;
      batch.back().rows = {batch.back().rows.data(), rows + size};
      if (size == kBatchPairs) score();
    }
  }
  score();
  return others;
}

// Goes through the rows in order, so that each is fetched once, and near ones in one read.
void RescoreFetched(Metric metric, const QueryPoints& queries, const Vectors& base,
                    std::span<const Rescoring> list, std::vector<Pair> pairs) {
  std::vector<uint32_t> item_of_place;
  std::vector<uint32_t> first_places;
  const size_t count = pairs.size();
  if (count == 0) return;
  item_of_place.reserve(static_cast<uint32_t>(pairs.back()) + 1);
  for (const Rescoring& item : list) {
    first_places.push_back(item_of_place.size());
    item_of_place.resize(std::min(item_of_place.size() + item.rows.size(), item_of_place.capacity()),
                         first_places.size() - 1);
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
    HWY_DYNAMIC_DISPATCH(Rescore)(metric, queries, Vectors({&copy.matrix, 1}), singles, nullptr);
  }
}

}  // namespace

void Rescore(Metric metric, const QueryPoints& queries, const Vectors& base,
             std::span<const Rescoring> list) {
  if (base.is_in_memory()) return HWY_DYNAMIC_DISPATCH(Rescore)(metric, queries, base, list, nullptr);
  while (!list.empty()) {
    size_t items = 0;
    size_t count = 0;
    do {
      count += list[items++].rows.size();
    } while (items < list.size() && count + list[items].rows.size() <= kMostSortedPairs);
    RescoreFetched(metric, queries, base, list.first(items),
                   RescoreLent(metric, queries, base, list.first(items), count));
    list = list.subspan(items);
  }
}

}  // namespace nearjoin::kernel
#endif
