#include "kernel/sieve/sieve.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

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
        collector_(top_k),
        offset_(stride_),
        errands_{queries.facts.data(), &top_k[0], queries.codes.data(), queries.code_stride(),
                 Spills() ? &top_k.search().probes : nullptr},
        centred_values_(kBatchQueries * stride_),
        centred_picks_(kBatchQueries * queries.pickings[1].picks),
        sifter_(margin_, stride_),
        found_list_(1, kBlockRows + top_k.most_waiting() + kWidestVector, /*capped=*/true) {
    Require(shard.packed.target == HWY_TARGET, "the SIMD target that the shard was built for");
  }

  void Scan(std::span<const ScanTask> tasks, std::span<const uint32_t> /*home_of_query*/) override {
    std::vector<ScanTask> batches;
    for (const auto& [queries, cells, centre_terms] : tasks) {
      for (size_t batch = 0, count = DivideUp(queries.size(), kBatchQueries); batch < count; ++batch) {
        const std::span<const uint32_t> some = PartOf(queries, batch, count);
        batches.push_back({some, cells, centre_terms.subspan(some.data() - queries.data(), some.size())});
      }
    }
    batches.emplace_back();
    errands_.queries = FirstGroupOf(batches[0].queries);
    for (size_t i = 0; i + 1 < batches.size(); ++i) {
      batch_ = batches[i];
      next_batch_ = batches[i + 1];
      list_ = shard_.cell_map.cells()[batch_.cells.begin].list;
      has_met_twins_ = false;
      for (uint32_t cell = batch_.cells.begin; cell < batch_.cells.end; ++cell) Meet(cell);
    }
  }

 private:
  // The first that a visit's query probes before this one, if rows spill.
  struct alignas(kCacheLine) EarlierLists {
    uint32_t lists[kWidestVector];
  };

  static HWY_INLINE void ForEach(VisitSet visits, const auto& take) {
    for (; visits != 0; visits &= visits - 1) take(std::countr_zero(visits));
  }

  static std::span<const uint32_t> FirstGroupOf(std::span<const uint32_t> queries) {
    return queries.first(std::min(kGroupQueries, queries.size()));
  }

  // Brings some of the batch's queries to its list. The next ones are fetched while these are counted.
  HWY_NOINLINE void Enter(size_t begin, size_t end) {
    constexpr size_t kAhead = 3;
    while (!errands_.queries.empty()) errands_.ExpectQuery();
    const auto& [queries, cells, centre_terms] = batch_;
    const uint32_t number = cells.begin;
    const std::span<const uint32_t> own_lists = top_k_.search().own_lists;
    size_t centred = 0;
    for (size_t q = begin; q < end; ++q) {
      if (const size_t later = q + kAhead;
          later < end &&
          AnchorOfSigns(shard_.space, queries_.facts[queries[later]], *cell_, centre_terms[later]) == kCentre)
        Prefetch(queries_.point(queries[later]), stride_ * sizeof(float));
      if (const size_t later = q + 2 * kAhead; later < end) {
        __builtin_prefetch(&queries_.facts[queries[later]]);
        if (!own_lists.empty()) __builtin_prefetch(&own_lists[queries[later]]);
        if (Spills()) Prefetch(top_k_.ProbesOf(queries[later]).data(), kCacheLine);
      }
      Visit& visit = visits_[q];
      visit.query = queries[q];
      visit.centre_term = centre_terms[q];
      visit.probes_much_earlier = Spills() && !NoteEarlierLists(top_k_.ProbesOf(visit.query), earlier_[q]);
      visit.code =
          visit.bearing.Take(shard_, queries_, visit.query, number, visit.centre_term, offset_.data(),
                             &centred_values_[q * stride_], &centred_picks_[q * queries_.pickings[1].picks]);
      if (!own_lists.empty() && own_lists[visit.query] == list_)
        visit.bearing.SpareCopies(shard_, queries_, visit.query, number);
      centred += visit.bearing.anchor == kCentre;
    }
    may_leap_[begin / kGroupQueries] = ~VisitSet{0};
    errands_.code_bytes =
        8 * centred < 7 * (end - begin) ? queries_.picks_stride * sizeof(uint16_t) + stride_ : 0;
    errands_.queries = FirstGroupOf(end < queries.size() ? queries.subspan(end) : next_batch_.queries);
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

  // Each group of queries meets the first block as soon as it is ready, while its data are still at hand.
  HWY_NOINLINE void Meet(uint32_t number) {
    cell_ = &packed_.cells[number];
    const size_t visits = batch_.queries.size();
    size_t within_reach = 0;
    for (uint32_t first = 0; first < cell_->packed_rows; first += kBlockRows) {
      if (first > 0 && within_reach == 0) return;
      if (first > 0) TakeBlock(number, first, within_reach);
      for (size_t begin = 0; begin < visits; begin += kGroupQueries) {
        const std::span group(visits_ + begin, std::min(kGroupQueries, visits - begin));
        VisitSet& reaching = within_reach_[begin / kGroupQueries];
        if (first == 0) {
          if (number == batch_.cells.begin) Enter(begin, begin + group.size());
          reaching = ApproachCell(group);
          if (reaching != 0 && within_reach == 0) TakeBlock(number, 0, visits - begin);
          within_reach += std::popcount(reaching);
        }
        if (reaching != 0) Sift(group, reaching, may_leap_[begin / kGroupQueries]);
      }
      Offer();
    }
  }

  // Returns the visits that are within reach.
  HWY_NOINLINE VisitSet ApproachCell(std::span<Visit> visits) const {
    const PackedCell cell = *cell_;
    VisitSet reaching = 0;
    for (size_t q = 0; Visit& visit : visits) {
      const QueryFacts& query = queries_.facts[visit.query];
      const Approach approach = ApproachOf(shard_.space, query, cell, visit.centre_term);
      visit.floor = top_k_[visit.query].Floor();
      const float needed = visit.floor - approach.centre_value - approach.slacks[kOrigin];
      visit.centre_value = approach.centre_value;
      visit.slack = cell.filtered ? approach.slacks[visit.bearing.anchor] : kNoCap;
      reaching |= VisitSet{!(cell.filtered && shard_.prune && IsOutOfReach(query, cell, needed))} << q++;
    }
    return reaching;
  }

  HWY_NOINLINE void TakeBlock(uint32_t number, uint32_t first, size_t visits) {
    first_ = first;
    words_ = cell_->WordsOfBlock(first);
    sifter_.Take(packed_, *cell_, first);
    if (has_met_twins_)
      PrefetchFar(&packed_.signs.twins[cell_->first_packed_row + first], words_ * kWordRows * sizeof(Twin));
    has_whole_block_ = std::exchange(fetches_whole_block_, false);
    fetched_.fill(has_whole_block_ ? UINT64_MAX : 0);
    if (first + kBlockRows < cell_->packed_rows) {
      ExpectBlock(*cell_, first + kBlockRows, visits, visits);
    } else if (number + 1 < batch_.cells.end) {
      ExpectBlock(cell_[1], 0, visits, visits);
    } else if (!next_batch_.queries.empty()) {
      ExpectBlock(packed_.cells[next_batch_.cells.begin], 0, next_batch_.queries.size(), visits);
    }
  }

  // Fetches a block that so many will visit, in so many steps. If its suspects should be a good share of its
  // rows, that takes in all its codes.
  HWY_INLINE void ExpectBlock(const PackedCell& cell, uint32_t first, size_t visits, size_t steps) {
    const PackedSigns& signs = packed_.signs;
    const size_t rows = std::min(kBlockRows, cell.packed_rows - first);
    errands_.next_signs.Set(signs.OfBlock(cell, first),
                            cell.WordsOfBlock(first) * signs.dims * sizeof(uint32_t), steps);
    fetches_whole_block_ = cell.filtered && 2 * visits * recent_suspects_ > recent_rows_;
    errands_.next_codes.Set(packed_.CodeOf(cell, cell.first_packed_row + first),
                            fetches_whole_block_ ? rows * stride_ : 0, steps);
    recent_suspects_ -= recent_suspects_ / 4;
    recent_rows_ += steps * words_ * kWordRows - recent_rows_ / 4;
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
  // A floor may leap until taking the likeliest rows first has ruled out few others.
  HWY_NOINLINE void Sift(std::span<Visit> group, VisitSet reaching, VisitSet& may_leap) {
    // Where hits are rare, it is quicker to count again for them than to keep all counts.
    counted_ = &counts_[counted_ == &counts_[0]];
    counted_->are_kept = 6 * std::exchange(offers_, 0) > offering_.size() || group[0].floor <= kNoFloor;
    ForEach(~reaching, [&](size_t q) { suspects_[q] = {}; });
    sifter_.Sift(group.data(), reaching, suspects_, counted_->are_kept ? counted_->of_visit : nullptr,
                 errands_);
    auto [busy, crowded] = sifter_.Survey({suspects_, group.size()});
    if (top_k_.gate().closes_packed_rows())
      ForEach(busy, [&](size_t q) { KeepOpen(group[q].query, suspects_[q]); });
    const size_t likeliest = 3 * top_k_.k() / 2 + 8;
    ForEach(crowded &= may_leap,
            [&](size_t q) { crowded ^= VisitSet{RowsIn(suspects_[q]) <= 3 * likeliest} << q; });
    if (crowded == 0) return Decide(group, busy);

    Plane others[kGroupQueries];
    if (!counted_->are_kept) sifter_.Sift(group.data(), crowded, others, counted_->of_visit, errands_);
    ForEach(crowded, [&](size_t q) {
      Plane& rows = suspects_[q];
      others[q] = std::exchange(rows, FewestDiffering(counted_->of_visit[q], rows, likeliest));
      for (size_t word = 0; word < kBlockWords; ++word) others[q].words[word] &= ~rows.words[word];
    });
    Decide(group, busy);
    Offer();
    std::ranges::fill(suspects_, Plane{});
    sifter_.Sift(group.data(), crowded, suspects_, nullptr, errands_);
    ForEach(crowded, [&](size_t q) {
      Plane& rows = suspects_[q];
      for (size_t word = 0; word < kBlockWords; ++word) rows.words[word] &= others[q].words[word];
      may_leap ^= VisitSet{8 * RowsIn(rows) >= 7 * RowsIn(others[q]) && group[q].floor > kNoFloor} << q;
    });
    Decide(group, crowded);
  }

  // Multiplies the suspects' codes. Those that may still reach the floor are left for the next Offer, so that
  // what it needs arrives from memory while another group is counted.
  HWY_NOINLINE void Decide(std::span<Visit> group, VisitSet busy) {
    Offer();
    const uint8_t* codes = packed_.CodeOf(*cell_, cell_->first_packed_row + first_);
    if (busy == 0) return;
    pairs_.List({suspects_, group.size()});
    if (has_met_twins_) {
      Fetch(DropMetTwins(group), codes);
    } else if (!has_whole_block_) {
      Plane all = {};
      for (size_t q = 0; q < group.size(); ++q) all.Add(suspects_[q]);
      Fetch(std::bit_cast<PanelsOfBits>(all), codes);
    }
    recent_suspects_ += pairs_.size();
    offering_ = group;
    offered_counts_ = counted_;
    promising_ = cell_->filtered ? Multiply(group, busy, codes) : pairs_.All();
    if (promising_.size() > 1)
      hwy::VQSort(reinterpret_cast<uint32_t*>(promising_.data()), promising_.size(), hwy::SortAscending());
    ExpectOffer();
  }

  HWY_INLINE void Fetch(const PanelsOfBits& wanted, const uint8_t* codes) {
    for (size_t panel = 0; panel < kBlockPanels; ++panel) {
      for (uint64_t bits = wanted[panel] & ~fetched_[panel]; bits != 0; bits &= bits - 1)
        PrefetchFar(codes + (panel * kPanelRows + std::countr_zero(bits)) * stride_, stride_);
      fetched_[panel] |= wanted[panel];
    }
  }

  HWY_NOINLINE PanelsOfBits DropMetTwins(std::span<Visit> group) {
    const uint32_t* earlier[kGroupQueries];
    for (size_t q = 0; q < group.size(); ++q) earlier[q] = earlier_[&group[q] - visits_].lists;
    const Twin* twins = &packed_.signs.twins[cell_->first_packed_row + first_];
    return pairs_.Keep([&](size_t q, size_t row) HWY_ATTR {
      const Words d;
      auto is_met = hn::MaskFalse(d);
      for (size_t first = 0; first < kWidestVector; first += kLanes)
        is_met = hn::Or(is_met, hn::Eq(hn::Load(d, earlier[q] + first), hn::Set(d, twins[row].list)));
      return hn::AllFalse(d, is_met);
    });
  }

  // Returns the pairs whose products may reach the floor.
  HWY_INLINE std::span<Promising> Multiply(std::span<Visit> group, VisitSet busy, const uint8_t* codes) {
    const int zero_point = ZeroPoint(shard_.space);
    ForEach(busy, [&](size_t q) HWY_ATTR {
      const Visit& visit = group[q];
      const float needed = visit.floor - visit.centre_value - visit.slack;
      pairs_.SetCode(q, visit.code.values);
      for (size_t word = 0; word < kBlockWords; word += kLanes)
        hn::Store(sifter_.Handicaps(visit.code, visit.bearing.anchor, zero_point, needed, word), Ints(),
                  pairs_.HandicapsOf(q) + word);
    });
    return pairs_.Multiply(codes, stride_);
  }

  HWY_INLINE bool Spills() const { return packed_.signs.twins.size() > 0; }
  HWY_INLINE size_t PackedRowOf(Promising hit) const {
    return cell_->first_packed_row + first_ + hit.pair % kBlockRows;
  }
  HWY_INLINE uint32_t QueryOf(Promising hit) const { return offering_[hit.pair / kBlockRows].query; }

  HWY_NOINLINE void ExpectOffer() const {
    uint32_t query = UINT32_MAX;
    for (const Promising hit : promising_) {
      const size_t packed_row = PackedRowOf(hit);
      __builtin_prefetch(&packed_.row_of_packed[packed_row]);
      __builtin_prefetch(&packed_.biases[offering_[hit.pair / kBlockRows].bearing.anchor][packed_row]);
      __builtin_prefetch(&packed_.signs.radii[packed_row]);
      if (std::exchange(query, QueryOf(hit)) != QueryOf(hit)) top_k_.PrefetchWaiting(query);
    }
  }

  HWY_NOINLINE void Offer() {
    if (promising_.empty()) return;
    if (!offered_counts_->are_kept) {
      VisitSet offering = 0;
      for (const Promising hit : promising_) offering |= VisitSet{1} << hit.pair / kBlockRows;
      Plane unused[kGroupQueries];
      sifter_.Sift(offering_.data(), offering, unused, offered_counts_->of_visit, errands_);
    }
    for (std::span<Promising> hits = std::exchange(promising_, {}); !hits.empty(); ++offers_) {
      const size_t q = hits[0].pair / kBlockRows;
      Visit& visit = offering_[q];
      const Counts& counts = offered_counts_->of_visit[q];
      Estimates found = found_list_.View(0);
      do {
        Estimate(visit, counts, hits[0], found);
        hits = hits.subspan(1);
      } while (!hits.empty() && hits[0].pair / kBlockRows == q);
      if (found.size > 0) collector_.Offer(visit.query, found);
      visit.floor = top_k_[visit.query].Floor();
    }
  }

  // Appends the hit if it may reach the floor. A visit has too few for vectors to pay.
  HWY_INLINE void Estimate(const Visit& visit, const Counts& counts, Promising hit, Estimates& found) const {
    const size_t row = hit.pair % kBlockRows;
    const size_t packed_row = PackedRowOf(hit);
    const float bias = packed_.biases[visit.bearing.anchor][packed_row];
    const float cap = visit.bearing.CapOf(margin_, bias, packed_.signs.radii[packed_row], counts.Of(row));
    float low = kNoFloor;
    float upper = kNoCap;
    if (cell_->filtered) {
      const int32_t sum = pairs_.products()[hit.place] - ZeroPoint(shard_.space) * visit.code.sum;
      const float error = sifter_.Error(visit.code, row);
      upper = static_cast<float>(sum) * sifter_.Unit(visit.code, row) +
              (bias + (visit.centre_value + visit.slack + error));
      low = std::min(upper - ((1 + top_k_.error_share()) * error + 2 * visit.slack), cap - visit.slack);
      upper = std::min(upper, cap + visit.slack);
    }
    if (visit.probes_much_earlier &&
        top_k_.ProbesEarlier(visit.query, packed_.signs.twins[packed_row].list, list_))
      return;
    found.lows[found.size] = low;
    found.uppers[found.size] = upper;
    found.caps[found.size] = cap;
    found.rows[found.size] = packed_.row_of_packed[packed_row];
    found.size += upper >= visit.floor;
  }

  const PreparedShard& shard_;
  const PackedBase& packed_;
  const QueryPoints& queries_;
  TopKState& top_k_;
  const size_t stride_;
  const float margin_;
  Collector collector_;
  Array<float> offset_;
  Errands errands_;
  bool fetches_whole_block_ = false;
  // Of the last few blocks: their suspects, and their rows times their visits.
  size_t recent_suspects_ = 0;
  size_t recent_rows_ = 0;

  // The batch.
  ScanTask batch_;
  ScanTask next_batch_;
  uint32_t list_ = 0;
  Visit visits_[kBatchQueries];
  VisitSet may_leap_[kBatchQueries / kGroupQueries];
  VisitSet within_reach_[kBatchQueries / kGroupQueries];  // Of the present cell.
  Array<int8_t> centred_values_;
  Array<uint16_t> centred_picks_;
  EarlierLists earlier_[kBatchQueries];
  bool has_met_twins_ = false;

  // The block.
  const PackedCell* cell_ = nullptr;
  uint32_t first_ = 0;
  size_t words_ = 0;
  Sifter sifter_;
  bool has_whole_block_ = false;
  PanelsOfBits fetched_ = {};  // The rows whose codes the batch has asked for.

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
  std::span<Visit> offering_;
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
