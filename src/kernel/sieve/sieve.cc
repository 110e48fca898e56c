#include "kernel/sieve/sieve.h"

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "kernel/workers.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/sieve/sieve.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/scan/transposing-inl.h"
#include "kernel/scan/visit-inl.h"
#include "kernel/sieve/sifting-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// A batch of queries takes each block of a list in turn, so that its codes stay in the second-level cache.
inline constexpr size_t kBatchQueries = 256;
// So many are counted before their suspects are decided.
inline constexpr size_t kGroupQueries = 64;

template <bool kVnni>
class Sieve final : public Scanner {
 public:
  Sieve(const PreparedShard& shard, const QueryPoints& queries, TopKState& top_k)
      : shard_(shard),
        packed_(shard.packed),
        queries_(queries),
        top_k_(top_k),
        stride_(queries.stride),
        picks_(PicksOf(stride_)),
        margin_(*top_k.search().margin),
        collector_(top_k),
        offset_(stride_),
        centred_values_(kBatchQueries * 2 * stride_),
        centred_picks_(kBatchQueries * picks_),
        sifter_(margin_),
        found_list_(1, kBlockRows + top_k.most_waiting() + kWidestVector, /*capped=*/true) {
    Require(shard.packed.target == HWY_TARGET, "the SIMD target that the shard was built for");
  }

  void Scan(std::span<const ScanTask> tasks, std::span<const uint32_t> /*home_of_query*/) override {
    for (size_t task = 0; task < tasks.size(); ++task) {
      const auto [queries, cells, centre_terms] = tasks[task];
      const size_t batches = DivideUp(queries.size(), kBatchQueries);
      for (size_t batch = 0; batch < batches; ++batch) {
        const std::span<const uint32_t> some = PartOf(queries, batch, batches);
        Plan(some, &centre_terms[some.data() - queries.data()], cells.begin);
        if (batch + 1 < batches) {
          expected_queries_ = PartOf(queries, batch + 1, batches);
        } else if (task + 1 < tasks.size()) {
          expected_queries_ =
              PartOf(tasks[task + 1].queries, 0, DivideUp(tasks[task + 1].queries.size(), kBatchQueries));
        }
        for (uint32_t cell = cells.begin; cell < cells.end; ++cell)
          Meet({visits_, some.size()}, packed_.cells[cell]);
      }
    }
  }

 private:
  // A query at a list. All its cells have one centre.
  struct Visit {
    Bearing bearing;
    QueryCode code;
    uint32_t query;
    Anchor anchor;  // Of the code.
    float centre_term;
    // At the present cell.
    float centre_value;
    float slack;
    float floor;  // As of its last offer.
  };

  HWY_INLINE void ExpectQuery() {
    if (expected_queries_.empty()) return;
    const uint32_t query = expected_queries_.front();
    expected_queries_ = expected_queries_.subspan(1);
    PrefetchFar(&queries_.facts[query], 1);
    PrefetchFar(&top_k_[query], 1);
    PrefetchFar(queries_.picks_of(query), picks_ * sizeof(uint16_t));
    PrefetchFar(queries_.code(query), stride_);
  }

  HWY_INLINE void ExpectSigns() {
    constexpr size_t kWords = 4 * kBlockWords;
    if (expected_signs_.size() < kWords) return;
    PrefetchFar(expected_signs_.data(), kWords * sizeof(uint32_t));
    expected_signs_ = expected_signs_.subspan(kWords);
  }

  HWY_NOINLINE void Plan(std::span<const uint32_t> queries, const float* centre_terms, uint32_t number) {
    constexpr size_t kAhead = 3;
    while (!expected_queries_.empty()) ExpectQuery();
    const PackedCell& cell = packed_.cells[number];
    list_ = shard_.cell_map.cells()[number].list;
    for (size_t q = 0; q < queries.size(); ++q) {
      if (const size_t later = q + kAhead;
          later < queries.size() &&
          AnchorOfSigns(shard_.space, queries_.facts[queries[later]], cell, centre_terms[later]) == kCentre)
        PrefetchFar(queries_.point(queries[later]), stride_ * sizeof(float));
      Visit& visit = visits_[q];
      const QueryFacts& query = queries_.facts[queries[q]];
      visit.query = queries[q];
      visit.centre_term = centre_terms[q];
      visit.bearing.Take(shard_, queries_, visit.query, number, visit.centre_term, offset_.data(),
                         &centred_picks_[q * picks_]);
      const float squares = visit.bearing.distance * visit.bearing.distance;
      visit.anchor = IsClose(query, {.squared_distance = squares}) ? visit.bearing.anchor : kOrigin;
      visit.code = visit.anchor == kOrigin ? query.code
                                           : RoundQuery(shard_.space, offset_.data(), Length(squares),
                                                        &centred_values_[q * 2 * stride_], offset_.data());
    }
  }

  HWY_NOINLINE void Meet(std::span<Visit> visits, const PackedCell& cell) {
    size_t within_reach = 0;
    for (Visit& visit : visits) {
      const QueryFacts& query = queries_.facts[visit.query];
      const Approach approach = ApproachOf(shard_.space, query, cell, visit.centre_term);
      visit.floor = top_k_[visit.query].Floor();
      const float needed = visit.floor - approach.centre_value - approach.slacks[kOrigin];
      visit.centre_value = approach.centre_value;
      visit.slack = approach.slacks[visit.anchor];
      meeting_[within_reach] = &visit;
      within_reach += !(cell.filtered && shard_.prune && IsOutOfReach(query, cell, needed));
    }
    cell_ = &cell;
    for (first_ = 0; within_reach > 0 && first_ < cell.slots; first_ += kBlockRows) {
      signs_.Take(packed_.signs, cell, first_);
      sifter_.Take(packed_, cell, first_);
      fetched_ = {};
      PrefetchFar(&packed_.biases[meeting_[0]->anchor][cell.first_slot + first_], kBlockRows * sizeof(float));
      const size_t dims = packed_.signs.dims;
      const uint32_t* next_block = packed_.signs.OfBlock(cell, first_) + cell.WordsOfBlock(first_) * dims;
      expected_signs_ = {
          next_block, std::min<size_t>(kBlockWords * dims,
                                       packed_.signs.words.data() + packed_.signs.words.size() - next_block)};
      for (size_t first = 0; first < within_reach; first += kGroupQueries)
        Sift({meeting_ + first, std::min(kGroupQueries, within_reach - first)});
    }
  }

  HWY_INLINE float LeastCap(const Visit& visit) const {
    return cell_->filtered ? visit.floor - visit.slack : -kNoCap;
  }

  // Where many rows pass, the floor that the likeliest give rules out most of the others.
  HWY_NOINLINE void Sift(std::span<Visit* const> group) {
    const Words d;
    const size_t words = RoundUp(cell_->WordsOfBlock(first_), kLanes);
    const size_t likeliest = 3 * top_k_.k() / 2 + 8;
    const size_t crowded_words = std::max<size_t>(cell_->WordsOfBlock(first_) - 1, 3);
    size_t crowded = 0;
    for (size_t q = 0; q < group.size(); ++q) {
      ExpectQuery();
      ExpectSigns();
      const Bearing& bearing = group[q]->bearing;
      const float needed = LeastCap(*group[q]);
      Prefetch(group[std::min(q + 1, group.size() - 1)]->bearing.picks, picks_ * sizeof(uint16_t));
      Plane passing = {};
      size_t busy_words = 0;
      for (size_t word = 0; word < words; word += kLanes) {
        const CountVectors counts = signs_.Count({bearing.picks, picks_}, word);
        for (size_t i = 0; i < kCountPlanes; ++i) hn::Store(counts[i], d, counts_[q].planes[i].words + word);
        const WordVector rows = sifter_.Passing(bearing, needed, word, counts);
        hn::Store(rows, d, passing.words + word);
        busy_words += hn::CountTrue(d, hn::Ne(rows, hn::Zero(d)));
      }
      if (busy_words >= crowded_words && RowsIn(passing) > 2 * likeliest) [[unlikely]] {
        passing = FewestDiffering(counts_[q], passing, likeliest);
        crowded_[crowded++] = {passing, q};
      }
      for (size_t word = 0; word < words; word += kLanes)
        suspects_.Add(q, word, hn::Load(d, passing.words + word));
    }
    Decide(group);
    if (crowded == 0) return;
    for (const auto& [decided, q] : std::span(crowded_, crowded)) {
      for (size_t word = 0; word < words; word += kLanes) {
        CountVectors digits;
        for (size_t i = 0; i < kCountPlanes; ++i) digits[i] = hn::Load(d, counts_[q].planes[i].words + word);
        suspects_.Add(q, word,
                      hn::AndNot(hn::Load(d, decided.words + word),
                                 sifter_.Passing(group[q]->bearing, LeastCap(*group[q]), word, digits)));
      }
    }
    Decide(group);
  }

  // Asks for the codes that no query of the batch has needed yet.
  HWY_INLINE void FetchCodes(const Plane& wanted) {
    const uint8_t* codes = &packed_.codes[cell_->first_code + first_ * stride_];
    const auto rows = std::bit_cast<PanelsOfBits>(wanted);
    for (size_t panel = 0; panel < kBlockPanels; ++panel) {
      for (uint64_t bits = rows[panel] & ~fetched_[panel]; bits != 0; bits &= bits - 1)
        PrefetchFar(codes + (panel * kPanelRows + std::countr_zero(bits)) * stride_, stride_);
      fetched_[panel] |= rows[panel];
    }
  }

  // Multiplies the suspects' codes, and offers those that may still reach the floor.
  HWY_NOINLINE void Decide(std::span<Visit* const> group) {
    size_t pairs = 0;
    const Plane rows = suspects_.Drain([&](uint32_t pair) { pairs_[pairs++] = pair; });
    FetchCodes(rows);
    if (cell_->filtered && pairs > 0) pairs = KeepPromising(group, pairs);
    Offer(group, pairs);
  }

  // Leaves the pairs whose products may reach the floor, with their upper bounds. Returns how many.
  HWY_NOINLINE size_t KeepPromising(std::span<Visit* const> group, size_t pairs) {
    const size_t stride = stride_;
    const uint8_t* codes = &packed_.codes[cell_->first_code + first_ * stride];
    std::fill_n(pairs_ + pairs, 4, pairs_[pairs - 1]);
    for (size_t first = 0; first < pairs; first += 4) {
      IntVector sums[4] = {hn::Zero(Ints()), hn::Zero(Ints()), hn::Zero(Ints()), hn::Zero(Ints())};
      const uint8_t* rows[4];
      const int8_t* values[4];
      for (size_t i = 0; i < 4; ++i) {
        rows[i] = codes + pairs_[first + i] % kBlockRows * stride;
        values[i] = group[pairs_[first + i] / kBlockRows]->code.values;
      }
      HWY_ASSUME(stride > 0);
#pragma nounroll
      for (size_t dim = 0; dim < stride; dim += hn::Lanes(Bytes())) {
#pragma unroll
        for (size_t i = 0; i < 4; ++i) {
          sums[i] = AddExactProducts(kVnni, sums[i], hn::Load(Bytes(), rows[i] + dim),
                                     hn::Load(SignedBytes(), values[i] + dim));
        }
      }
      hn::Store(TotalsOf(sums), hn::FixedTag<int32_t, 4>(), products_ + first);
    }

    const int32_t zero_point = ZeroPoint(shard_.space);
    const float* biases[kAnchors] = {&packed_.biases[kOrigin][cell_->first_slot + first_],
                                     &packed_.biases[kCentre][cell_->first_slot + first_]};
    const size_t first_panel = cell_->first_panel + first_ / kPanelRows;
    size_t kept = 0;
    for (size_t i = 0; i < pairs; ++i) {
      const uint16_t pair = pairs_[i];
      const Visit& visit = *group[pair / kBlockRows];
      const size_t panel = first_panel + pair % kBlockRows / kPanelRows;
      const float upper = static_cast<float>(products_[i] - zero_point * visit.code.sum) *
                              (visit.code.scale * packed_.scales[panel]) +
                          (biases[visit.anchor][pair % kBlockRows] +
                           (visit.centre_value + visit.slack + ErrorOf(visit.code, panel)));
      pairs_[kept] = pair;
      uppers_[kept] = upper;
      kept += upper >= visit.floor;
    }
    return kept;
  }

  HWY_INLINE float ErrorOf(const QueryCode& code, size_t panel) const {
    return code.reach * packed_.residuals[panel] + code.residual * packed_.radii[panel];
  }

  HWY_NOINLINE void Offer(std::span<Visit* const> group, size_t pairs) {
    const size_t first_slot = cell_->first_slot + first_;
    const bool spills = packed_.signs.twins.size() > 0;
    for (size_t i = 0; i < pairs; ++i) {
      if (i > 0 && pairs_[i] / kBlockRows == pairs_[i - 1] / kBlockRows) continue;
      const uint32_t query = group[pairs_[i] / kBlockRows]->query;
      top_k_.PrefetchForOffer(query);
      if (spills) __builtin_prefetch(top_k_.ProbesOf(query).data());
    }
    const float spread = 1 + top_k_.error_share();
    for (size_t i = 0; i < pairs;) {
      const size_t q = pairs_[i] / kBlockRows;
      Visit& visit = *group[q];
      const float least_cap = LeastCap(visit);
      Estimates found = found_list_.View(0);
      for (; i < pairs && pairs_[i] / kBlockRows == q; ++i) {
        const size_t row = pairs_[i] % kBlockRows;
        if (spills && top_k_.ProbesEarlier(visit.query, packed_.signs.twins[first_slot + row].list, list_))
          continue;
        const float cap = visit.bearing.CapOf(margin_, packed_, first_slot + row, counts_[q].Of(row));
        found.lows[found.size] = kNoFloor;
        found.uppers[found.size] = kNoCap;
        if (cell_->filtered) {
          const float error = ErrorOf(visit.code, cell_->first_panel + (first_ + row) / kPanelRows);
          found.lows[found.size] =
              std::min(uppers_[i] - (spread * error + 2 * visit.slack), cap - visit.slack);
          found.uppers[found.size] = std::min(uppers_[i], cap + visit.slack);
        }
        found.rows[found.size] = packed_.row_of_slot[first_slot + row];
        found.caps[found.size] = cap;
        found.size += cap >= least_cap;
      }
      if (found.size > 0) collector_.Offer(visit.query, found);
      visit.floor = top_k_[visit.query].Floor();
    }
  }

  const PreparedShard& shard_;
  const PackedBase& packed_;
  const QueryPoints& queries_;
  TopKState& top_k_;
  const size_t stride_;
  const size_t picks_;
  const float margin_;
  Collector collector_;
  Array<float> offset_;
  // What the next batch and the next block need, and has yet to be fetched.
  std::span<const uint32_t> expected_queries_;
  std::span<const uint32_t> expected_signs_;

  // The batch.
  uint32_t list_ = 0;
  Visit visits_[kBatchQueries];
  Array<int8_t> centred_values_;
  Array<uint16_t> centred_picks_;
  Visit* meeting_[kBatchQueries];

  // The block.
  const PackedCell* cell_ = nullptr;
  uint32_t first_ = 0;
  SignBlock signs_;
  Sifter sifter_;
  PanelsOfBits fetched_ = {};

  // The group.
  Counts counts_[kGroupQueries] = {};
  std::pair<Plane, size_t> crowded_[kGroupQueries];
  Suspects<kGroupQueries> suspects_;
  uint16_t pairs_[(kGroupQueries + 1) * kBlockRows];
  HWY_ALIGN int32_t products_[kGroupQueries * kBlockRows];
  float uppers_[kGroupQueries * kBlockRows];
  EstimateLists found_list_;
};

std::unique_ptr<Scanner> MakeSieve(const PreparedShard& shard, const QueryPoints& queries, TopKState& top_k) {
  if constexpr (HWY_TARGET == HWY_AVX3) {
    if (shard.space.vnni()) return std::make_unique<Sieve<true>>(shard, queries, top_k);
  }
  return std::make_unique<Sieve<false>>(shard, queries, top_k);
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(MakeSieve);

std::unique_ptr<Scanner> MakeSieve(const PreparedShard& shard, const QueryPoints& queries, TopKState& top_k) {
  return HWY_DYNAMIC_DISPATCH(MakeSieve)(shard, queries, top_k);
}

// The other scanner puts a run in panels.
uint64_t BytesToSieve(uint32_t stride) {
  return std::max(sizeof(HWY_NAMESPACE::Sieve<false>) + HWY_NAMESPACE::kBatchQueries * 3 * stride,
                  RunPanels(stride) * kPanelRows * stride);
}

}  // namespace nearjoin::kernel
#endif
