#include "kernel/sieve/sieve.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <bitset>
#include <utility>

#include "base/error.h"
#include "kernel/workers.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/sieve/sieve.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/scan/visit-inl.h"
#include "kernel/sieve/pairs-inl.h"
#include "kernel/sieve/sifting-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Bytes that will soon be needed. They are asked for in steps, since all at once they would stall the core.
class Forecast {
 public:
  // Of so many values from `first` on, as far as the array goes.
  template <typename T>
  HWY_INLINE void Set(const Array<T>& array, size_t first, size_t count, size_t steps) {
    const auto bytes = std::as_bytes(array.Span(first, std::min(count, array.size() - first)));
    next_ = bytes.data();
    end_ = next_ + bytes.size();
    step_ = DivideUp(bytes.size(), steps * kCacheLine);
  }

  HWY_INLINE void Step() {
    const std::byte* line = next_;
#pragma nounroll
    for (size_t left = step_; line < end_ && left > 0; --left, line += kCacheLine) PrefetchFar(line, 1);
    next_ = line;
  }

 private:
  const std::byte* next_ = nullptr;
  const std::byte* end_ = nullptr;
  size_t step_ = 0;
};

template <bool kVnni>
class Sieve final : public Scanner {
 public:
  Sieve(const PreparedShard& shard, const QueryPoints& queries, TopKState& top_k)
      : shard_(shard),
        packed_(shard.packed),
        queries_(queries),
        top_k_(top_k),
        stride_(queries.stride),
        margin_(*top_k.search().margin),
        counters_{CounterFor<kFarPicking>(stride_), CounterFor<kNearPicking>(stride_)},
        collector_(top_k),
        offset_(stride_),
        centred_values_(kBatchQueries * queries.code_stride()),
        centred_picks_(kBatchQueries * kNearPicking.PicksOf(stride_)),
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
        if (task + batch == 0) expected_queries_ = some;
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
    Anchor anchor;             // Of the code.
    bool floor_may_leap;       // Until taking the likeliest rows first has ruled out few others.
    bool probes_much_earlier;  // Than its EarlierLists hold.
    float centre_term;
    // At the present cell.
    float centre_value;
    float slack;
    float floor;  // As of its last offer.
  };

  // The first that a visit's query probes before this one, if rows spill.
  struct alignas(kCacheLine) EarlierLists {
    uint32_t lists[kWidestVector];
  };

  using Limits = int32_t[kBlockWords];  // The highest count that passes, by word.

  HWY_INLINE void ExpectQuery() {
    if (expected_queries_.empty()) return;
    const uint32_t query = expected_queries_.front();
    expected_queries_ = expected_queries_.subspan(1);
    PrefetchFar(&queries_.facts[query], 1);
    PrefetchFar(&top_k_[query], 1);
    PrefetchFar(queries_.picks_of(query), queries_.picks_stride * sizeof(uint16_t));
    PrefetchFar(queries_.code(query), stride_);
    if (Spills()) PrefetchFar(top_k_.ProbesOf(query).data(), kCacheLine + 1);
  }

  HWY_NOINLINE void Plan(std::span<const uint32_t> queries, const float* centre_terms, uint32_t number) {
    constexpr size_t kAhead = 3;
    while (!expected_queries_.empty()) ExpectQuery();
    const PackedCell& cell = packed_.cells[number];
    list_ = shard_.cell_map.cells()[number].list;
    has_met_twins_ = false;
    for (size_t q = 0; q < queries.size(); ++q) {
      if (const size_t later = q + kAhead;
          later < queries.size() &&
          AnchorOfSigns(shard_.space, queries_.facts[queries[later]], cell, centre_terms[later]) == kCentre)
        PrefetchFar(queries_.point(queries[later]), stride_ * sizeof(float));
      if (const size_t later = q + 2 * kAhead; later < queries.size()) {
        __builtin_prefetch(&queries_.facts[queries[later]]);
        if (Spills()) Prefetch(top_k_.ProbesOf(queries[later]).data(), kCacheLine);
      }
      Visit& visit = visits_[q];
      const QueryFacts& query = queries_.facts[queries[q]];
      visit.query = queries[q];
      visit.centre_term = centre_terms[q];
      visit.floor_may_leap = true;
      visit.probes_much_earlier = Spills() && !NoteEarlierLists(top_k_.ProbesOf(visit.query), earlier_[q]);
      visit.bearing.Take(shard_, queries_, visit.query, number, visit.centre_term, offset_.data(),
                         &centred_picks_[q * kNearPicking.PicksOf(stride_)]);
      if (const auto own_lists = top_k_.search().own_lists;
          !own_lists.empty() && own_lists[visit.query] == list_)
        visit.bearing.SpareCopies(shard_, queries_, visit.query, number);
      const float squares = visit.bearing.distance * visit.bearing.distance;
      visit.anchor = visit.bearing.is_near ? kCentre : kOrigin;
      visit.code = visit.anchor == kOrigin
                       ? query.code
                       : RoundQuery(shard_.space, offset_.data(), Length(squares),
                                    &centred_values_[q * queries_.code_stride()], offset_.data());
    }
  }

  // Returns whether those are all.
  HWY_INLINE bool NoteEarlierLists(std::span<const uint32_t> probes, EarlierLists& earlier) {
    const Words d;
    has_met_twins_ |= probes[0] != list_;
    std::ranges::fill(earlier.lists, Probes::kMet);
    for (size_t first = 0; first < kWidestVector; first += kLanes) {
      const WordVector lists = hn::LoadN(d, &probes[first], probes.size() - first);
      const auto is_own = hn::Eq(lists, hn::Set(d, list_));
      const WordVector met = hn::Set(d, Probes::kMet);
      hn::Store(hn::IfThenElse(hn::SetBeforeFirst(is_own), hn::AndNot(met, lists), met), d,
                earlier.lists + first);
      if (!hn::AllFalse(d, is_own)) return true;
    }
    return false;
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
    for (first_ = 0; within_reach > 0 && first_ < cell.berths; first_ += kBlockRows) {
      words_ = cell.WordsOfBlock(first_);
      signs_.Take(packed_.signs, cell, first_);
      sifter_.Take(packed_, cell, first_);
      ExpectNextBlock(within_reach);
      for (size_t first = 0; first < within_reach; first += kGroupQueries)
        Sift({meeting_ + first, std::min(kGroupQueries, within_reach - first)});
      Offer();
    }
  }

  // Blocks lie one after another. If the last had more suspects than rows, the next will need most of its
  // codes.
  HWY_INLINE void ExpectNextBlock(size_t visits) {
    const PackedSigns& signs = packed_.signs;
    next_signs_.Set(signs.words, signs.OfBlock(*cell_, first_) - signs.words.data() + words_ * signs.dims,
                    kBlockWords * signs.dims, visits);
    if (has_met_twins_)
      PrefetchFar(&signs.twins[cell_->first_berth + first_], words_ * kWordRows * sizeof(Twin));
    fetched_.fill(fetches_whole_blocks_ ? UINT64_MAX : 0);
    fetches_whole_blocks_ =
        std::exchange(suspects_of_block_, 0) > kBlockRows && first_ + kBlockRows < cell_->berths;
    if (fetches_whole_blocks_)
      next_codes_.Set(packed_.codes, cell_->first_code + (first_ + kBlockRows) * stride_,
                      kBlockRows * stride_, visits);
  }

  HWY_NOINLINE void Count(const Bearing& bearing, Counts& counts) const {
    HWY_ALIGN static constexpr Limits kAny = {};
    Plane unused;
    Pass(bearing, kAny, unused, &counts);
  }

  HWY_INLINE void FindLimits(const Visit& visit, Limits& limits) const {
    const float needed = cell_->filtered ? visit.floor - visit.slack : -kNoCap;
    for (size_t word = 0; word < kBlockWords; word += kLanes)
      hn::Store(sifter_.Limits(visit.bearing, needed, word), Ints(), limits + word);
  }

  // Sets the rows of the block whose counts are within the limits.
  HWY_INLINE void Pass(const Bearing& bearing, const Limits& limits, Plane& passing, Counts* counts) const {
    const Words d;
    for (size_t word = 0; word < kBlockWords; word += kLanes) {
      WordVector rows = sifter_.Rows(word);
      if (word == 0 || word < words_)
        rows = hn::AndNot(
            counters_[bearing.is_near](signs_.PlanesFrom(word), bearing.picks, limits + word,
                                       counts != nullptr ? counts->planes[0].words + word : nullptr),
            rows);
      hn::Store(rows, d, passing.words + word);
    }
  }

  HWY_INLINE bool FillNearlyEveryWord(const Plane& rows) const {
    const Words d;
    size_t busy_words = 0;
    for (size_t word = 0; word < kBlockWords; word += kLanes)
      busy_words += hn::CountTrue(d, hn::Ne(hn::Load(d, rows.words + word), hn::Zero(d)));
    return busy_words + 1 >= words_;
  }

  HWY_NOINLINE void KeepOpen(uint32_t query, Plane& rows) const {
    if (RowsIn(rows) == 0) return;
    PanelsOfBits open = {};
    top_k_.gate().MarkOpen(query, *cell_, first_ / kPanelRows,
                           {open.data(), words_ * kWordRows / kPanelRows});
    const auto plane = std::bit_cast<Plane>(open);
    for (size_t word = 0; word < kBlockWords; ++word) rows.words[word] &= plane.words[word];
  }

  // Where many rows pass, the floor that the likeliest give rules out most of the others.
  HWY_NOINLINE void Sift(std::span<Visit* const> group) {
    // Where hits are rare, it is quicker to count again for them than to keep all counts.
    counted_ = &counts_[counted_ == &counts_[0]];
    counted_->are_kept = 4 * std::exchange(offers_, 0) > offering_.size() || group[0]->floor <= kNoFloor;
    HWY_ALIGN Limits limits[kGroupQueries];
    for (size_t q = 0; q < group.size(); ++q) FindLimits(*group[q], limits[q]);
    for (size_t q = 0; q < group.size(); ++q) {
      ExpectQuery();
      next_signs_.Step();
      next_codes_.Step();
      // The counting itself runs far enough ahead for the rest.
      Prefetch(group[std::min(q + 1, group.size() - 1)]->bearing.picks, 4 * kCacheLine + 1);
      Pass(group[q]->bearing, limits[q], suspects_[q], counted_->are_kept ? &counted_->of_visit[q] : nullptr);
    }

    const size_t likeliest = 3 * top_k_.k() / 2 + 8;
    const bool closes_berths = top_k_.gate().closes_berths();
    Plane others[kGroupQueries];
    std::bitset<kGroupQueries> crowded;
    for (size_t q = 0; q < group.size(); ++q) {
      Plane& rows = suspects_[q];
      if (closes_berths) KeepOpen(group[q]->query, rows);
      if (!group[q]->floor_may_leap || !FillNearlyEveryWord(rows) || RowsIn(rows) <= 3 * likeliest) [[likely]]
        continue;
      if (!counted_->are_kept) Count(group[q]->bearing, counted_->of_visit[q]);
      others[q] = std::exchange(rows, FewestDiffering(counted_->of_visit[q], rows, likeliest));
      for (size_t word = 0; word < kBlockWords; ++word) others[q].words[word] &= ~rows.words[word];
      crowded.set(q);
    }
    Decide(group);
    if (crowded.none()) return;
    Offer();
    for (size_t q = 0; q < group.size(); ++q) {
      Plane& rows = suspects_[q] = {};
      if (!crowded[q]) continue;
      FindLimits(*group[q], limits[q]);
      Pass(group[q]->bearing, limits[q], rows, nullptr);
      for (size_t word = 0; word < kBlockWords; ++word) rows.words[word] &= others[q].words[word];
      group[q]->floor_may_leap = 8 * RowsIn(rows) < 7 * RowsIn(others[q]) || group[q]->floor <= kNoFloor;
    }
    Decide(group);
  }

  // Multiplies the suspects' codes. Those that may still reach the floor are left for the next Offer, so that
  // what it needs arrives from memory while another group is counted.
  HWY_NOINLINE void Decide(std::span<Visit* const> group) {
    Offer();
    const uint8_t* codes = packed_.CodeOf(*cell_, cell_->first_berth + first_);
    Plane all = {};
    for (size_t q = 0; q < group.size(); ++q) all.Add(suspects_[q]);
    auto wanted = std::bit_cast<PanelsOfBits>(all);
    if (wanted == PanelsOfBits{}) return;
    pairs_.List({suspects_, group.size()});
    if (has_met_twins_) wanted = DropMetTwins(group);
    for (size_t panel = 0; panel < kBlockPanels; ++panel) {
      for (uint64_t bits = wanted[panel] & ~fetched_[panel]; bits != 0; bits &= bits - 1)
        PrefetchFar(codes + (panel * kPanelRows + std::countr_zero(bits)) * stride_, stride_);
      fetched_[panel] |= wanted[panel];
    }
    suspects_of_block_ += pairs_.size();
    offering_ = group;
    offered_counts_ = counted_;
    promising_ = cell_->filtered ? Multiply(group, codes) : pairs_.All();
    if (promising_.size() > 1)
      hwy::VQSort(reinterpret_cast<uint32_t*>(promising_.data()), promising_.size(), hwy::SortAscending());
    ExpectOffer();
  }

  HWY_NOINLINE PanelsOfBits DropMetTwins(std::span<Visit* const> group) {
    const uint32_t* earlier[kGroupQueries];
    for (size_t q = 0; q < group.size(); ++q) earlier[q] = earlier_[group[q] - visits_].lists;
    const Twin* twins = &packed_.signs.twins[cell_->first_berth + first_];
    return pairs_.Keep([&](size_t q, size_t row) HWY_ATTR {
      const Words d;
      auto is_met = hn::MaskFalse(d);
      for (size_t first = 0; first < kWidestVector; first += kLanes)
        is_met = hn::Or(is_met, hn::Eq(hn::Load(d, earlier[q] + first), hn::Set(d, twins[row].list)));
      return hn::AllFalse(d, is_met);
    });
  }

  // Returns the pairs whose products may reach the floor.
  HWY_INLINE std::span<Promising> Multiply(std::span<Visit* const> group, const uint8_t* codes) {
    const int zero_point = ZeroPoint(shard_.space);
    for (size_t q = 0; q < group.size(); ++q) {
      const Visit& visit = *group[q];
      const float needed = visit.floor - visit.centre_value - visit.slack;
      pairs_.SetCode(q, visit.code.values);
      for (size_t word = 0; word < kBlockWords; word += kLanes)
        hn::Store(sifter_.Handicaps(visit.code, visit.anchor, zero_point, needed, word), Ints(),
                  pairs_.HandicapsOf(q) + word);
    }
    return pairs_.Multiply(codes, stride_);
  }

  HWY_INLINE bool Spills() const { return packed_.signs.twins.size() > 0; }
  HWY_INLINE size_t BerthOf(Promising hit) const {
    return cell_->first_berth + first_ + hit.pair % kBlockRows;
  }
  HWY_INLINE uint32_t QueryOf(Promising hit) const { return offering_[hit.pair / kBlockRows]->query; }

  HWY_NOINLINE void ExpectOffer() const {
    uint32_t query = UINT32_MAX;
    for (const Promising hit : promising_) {
      const size_t berth = BerthOf(hit);
      __builtin_prefetch(&packed_.row_of_berth[berth]);
      __builtin_prefetch(&packed_.biases[offering_[hit.pair / kBlockRows]->anchor][berth]);
      __builtin_prefetch(&packed_.signs.radii[berth]);
      if (std::exchange(query, QueryOf(hit)) != QueryOf(hit)) top_k_.PrefetchWaiting(query);
    }
  }

  HWY_NOINLINE void Offer() {
    for (std::span<Promising> hits = std::exchange(promising_, {}); !hits.empty(); ++offers_) {
      const size_t q = hits[0].pair / kBlockRows;
      Visit& visit = *offering_[q];
      Counts& counts = offered_counts_->of_visit[offered_counts_->are_kept ? q : 0];
      if (!offered_counts_->are_kept) Count(visit.bearing, counts);
      Estimates found = found_list_.View(0);
      do {
        hits = hits.subspan(Estimate(visit, counts, hits, found));
      } while (!hits.empty() && hits[0].pair / kBlockRows == q);
      if (found.size > 0) collector_.Offer(visit.query, found);
      visit.floor = top_k_[visit.query].Floor();
    }
  }

  // Takes up to a vector of hits, as far as they are the visit's, and returns how many. Appends those that
  // may reach the floor.
  HWY_INLINE size_t Estimate(const Visit& visit, const Counts& counts, std::span<const Promising> hits,
                             Estimates& found) const {
    const Floats d;
    const Words du;
    const WordVector keys = hn::LoadU(du, reinterpret_cast<const uint32_t*>(hits.data()));
    const WordVector pairs = hn::ShiftRight<16>(keys);
    const auto is_own = hn::And(hn::FirstN(du, std::min(kLanes, hits.size())),
                                hn::Le(pairs, hn::Set(du, hits[0].pair | (kBlockRows - 1))));
    const size_t count = hn::CountTrue(du, is_own);
    const WordVector rows =
        hn::And(hn::IfThenElse(is_own, pairs, hn::Set(du, hits[0].pair)), hn::Set(du, kBlockRows - 1));
    const auto of_rows = [&]<typename T>(const Array<T>& by_berth) HWY_ATTR {
      return hn::GatherIndex(hn::Rebind<T, Words>(), &by_berth[cell_->first_berth + first_],
                             hn::BitCast(Ints(), rows));
    };
    auto biases = of_rows(packed_.biases[visit.bearing.anchor]);
    const auto caps = visit.bearing.CapsOf(margin_, biases, of_rows(packed_.signs.radii),
                                           hn::ConvertTo(d, counts.Of(rows)));
    auto lows = hn::Set(d, kNoFloor);
    auto uppers = hn::Set(d, kNoCap);
    if (cell_->filtered) {
      if (visit.anchor != visit.bearing.anchor) biases = of_rows(packed_.biases[visit.anchor]);
      const auto slack = hn::Set(d, visit.slack);
      const auto errors = sifter_.Errors(visit.code, rows);
      const WordVector places = hn::IfThenElseZero(is_own, hn::And(keys, hn::Set(du, UINT16_MAX)));
      const auto sums = hn::Sub(hn::GatherIndex(Ints(), pairs_.products(), hn::BitCast(Ints(), places)),
                                hn::Set(Ints(), ZeroPoint(shard_.space) * visit.code.sum));
      uppers = hn::MulAdd(hn::ConvertTo(d, sums), sifter_.Units(visit.code, rows),
                          hn::Add(biases, hn::Add(hn::Set(d, visit.centre_value + visit.slack), errors)));
      const auto gaps = hn::MulAdd(hn::Set(d, 1 + top_k_.error_share()), errors, hn::Add(slack, slack));
      lows = hn::Min(hn::Sub(uppers, gaps), hn::Sub(caps, slack));
      uppers = hn::Min(uppers, hn::Add(caps, slack));
    }
    uint64_t kept =
        hn::BitsFromMask(d, hn::MaskedGe(hn::RebindMask(d, is_own), uppers, hn::Set(d, visit.floor)));
    for (size_t i = 0; visit.probes_much_earlier && i < count; ++i) {
      if (top_k_.ProbesEarlier(visit.query, packed_.signs.twins[BerthOf(hits[i])].list, list_))
        kept &= ~(1U << i);
    }
    const auto keep = hn::LoadMaskBits(d, reinterpret_cast<const uint8_t*>(&kept));
    const Estimates to = found;
    hn::StoreU(hn::Compress(lows, keep), d, to.lows + to.size);
    hn::StoreU(hn::Compress(uppers, keep), d, to.uppers + to.size);
    hn::StoreU(hn::Compress(caps, keep), d, to.caps + to.size);
    hn::StoreU(hn::Compress(of_rows(packed_.row_of_berth), hn::RebindMask(du, keep)), du, to.rows + to.size);
    found.size += std::popcount(kept);
    return count;
  }

  const PreparedShard& shard_;
  const PackedBase& packed_;
  const QueryPoints& queries_;
  TopKState& top_k_;
  const size_t stride_;
  const float margin_;
  const Counter counters_[2];  // By Bearing::is_near.
  Collector collector_;
  Array<float> offset_;
  // What the next batch and the next block need, and has yet to be fetched.
  std::span<const uint32_t> expected_queries_;
  Forecast next_signs_;
  Forecast next_codes_;
  bool fetches_whole_blocks_ = false;

  // The batch.
  uint32_t list_ = 0;
  Visit visits_[kBatchQueries];
  Array<int8_t> centred_values_;
  Array<uint16_t> centred_picks_;
  Visit* meeting_[kBatchQueries];
  EarlierLists earlier_[kBatchQueries];
  bool has_met_twins_ = false;

  // The block.
  const PackedCell* cell_ = nullptr;
  uint32_t first_ = 0;
  size_t words_ = 0;
  SignBlock signs_;
  Sifter sifter_;
  PanelsOfBits fetched_ = {};  // The rows whose codes the batch has asked for.
  size_t suspects_of_block_ = 0;

  // Of the group and of the last one, in turn.
  struct GroupCounts {
    bool are_kept = false;
    Counts of_visit[kGroupQueries];
  } counts_[2];

  // The group.
  GroupCounts* counted_ = counts_;
  Plane suspects_[kGroupQueries];
  Pairs<kVnni> pairs_;

  // The last group, until it is offered.
  std::span<Visit* const> offering_;
  GroupCounts* offered_counts_ = nullptr;
  size_t offers_ = 0;
  std::span<Promising> promising_;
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
  return std::max(sizeof(HWY_NAMESPACE::Sieve<false>) + kBatchQueries * 4 * stride,
                  RunPanels(stride) * kPanelRows * stride);
}

}  // namespace nearjoin::kernel
#endif
