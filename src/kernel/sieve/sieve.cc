#include "kernel/sieve/sieve.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <bitset>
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

// Bytes that will soon be needed. They are asked for in steps, since all at once they would stall the core.
class Forecast {
 public:
  HWY_INLINE void Set(const void* start, size_t bytes, size_t steps) {
    next_ = static_cast<const char*>(start);
    left_ = bytes;
    step_ = RoundUp(DivideUp(bytes, steps), kRunBytes);
  }

  HWY_INLINE void Step() {
    if (left_ == 0) return;
    const size_t bytes = std::min(left_, step_);
#pragma nounroll
    for (size_t offset = 0; offset < bytes; offset += kRunBytes) PrefetchFar(next_ + offset, kRunBytes);
    next_ += bytes;
    left_ -= bytes;
  }

 private:
  // Whole runs spare most of the loop's cost.
  static constexpr size_t kRunBytes = 4 * kCacheLine;

  const char* next_ = nullptr;
  size_t left_ = 0;
  size_t step_ = 0;
};

// As RoundQuery, with only what a sieve reads.
HWY_INLINE QueryCode RoundOffset(const Space& space, const float* offset, float length, int8_t* values) {
  const Floats d;
  const float scale = ScaleFor(space, offset, length, kQueryCodes);
  const float inverse = 1 / scale;
  auto squares = hn::Zero(d);
  auto sums = hn::Zero(Ints());
  for (size_t dim = 0, stride = space.stride(); dim < stride; dim += 4 * kLanes) {
    IntVector codes[4];
    auto some_squares = hn::Zero(d);
#pragma unroll
    for (size_t i = 0; i < 4; ++i) {
      const auto exact = hn::Load(d, offset + dim + i * kLanes);
      codes[i] = hn::NearestIntInRange(Ints(), hn::Mul(exact, hn::Set(d, inverse)));
      const auto error = hn::NegMulAdd(hn::ConvertTo(d, codes[i]), hn::Set(d, scale), exact);
      some_squares = hn::MulAdd(error, error, some_squares);
      sums = hn::Add(sums, codes[i]);
    }
    squares = hn::Add(squares, some_squares);
    hn::Store(hn::OrderedDemote2To(SignedBytes(), hn::OrderedDemote2To(Shorts(), codes[0], codes[1]),
                                   hn::OrderedDemote2To(Shorts(), codes[2], codes[3])),
              SignedBytes(), values + dim);
  }
  const float residual = Length(hn::ReduceSum(d, squares));
  return {values, scale, inverse, length + residual, residual, 0, hn::ReduceSum(Ints(), sums)};
}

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
        centred_values_(kBatchQueries * stride_),
        centred_picks_(kBatchQueries * kNearPicking.PicksOf(stride_)),
        sifter_(margin_),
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
    expected_queries_ = FirstGroupOf(batches[0].queries);
    for (size_t i = 0; i + 1 < batches.size(); ++i) {
      batch_ = batches[i];
      next_batch_ = batches[i + 1];
      list_ = shard_.cell_map.cells()[batch_.cells.begin].list;
      has_met_twins_ = false;
      for (uint32_t cell = batch_.cells.begin; cell < batch_.cells.end; ++cell) Meet(cell);
    }
  }

 private:
  // A query at a list. All its cells have one centre.
  struct Visit {
    Bearing bearing;
    QueryCode code;
    uint32_t query;
    Anchor anchor;             // Of the code.
    bool is_within_reach;      // Of the present cell.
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

  static std::span<const uint32_t> FirstGroupOf(std::span<const uint32_t> queries) {
    return queries.first(std::min(kGroupQueries, queries.size()));
  }

  HWY_INLINE void ExpectQuery() {
    if (expected_queries_.empty()) return;
    const uint32_t query = expected_queries_.front();
    expected_queries_ = expected_queries_.subspan(1);
    PrefetchFar(&queries_.facts[query], 1);
    PrefetchFar(&top_k_[query], 1);
    if (const auto own_lists = top_k_.search().own_lists; !own_lists.empty())
      PrefetchFar(&own_lists[query], 1);
    if (expects_codes_) {
      PrefetchFar(queries_.picks_of(query), queries_.picks_stride * sizeof(uint16_t));
      PrefetchFar(queries_.code(query), stride_);
    }
    if (Spills()) PrefetchFar(top_k_.ProbesOf(query).data(), kCacheLine + 1);
  }

  // Brings some of the batch's queries to its list. The next ones are fetched while these are counted.
  HWY_NOINLINE void Enter(size_t begin, size_t end) {
    constexpr size_t kAhead = 3;
    while (!expected_queries_.empty()) ExpectQuery();
    const auto& [queries, cells, centre_terms] = batch_;
    const uint32_t number = cells.begin;
    size_t near = 0;
    for (size_t q = begin; q < end; ++q) {
      if (const size_t later = q + kAhead;
          later < end &&
          AnchorOfSigns(shard_.space, queries_.facts[queries[later]], *cell_, centre_terms[later]) == kCentre)
        Prefetch(queries_.point(queries[later]), stride_ * sizeof(float));
      if (const size_t later = q + 2 * kAhead; later < end) {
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
      visit.code = visit.anchor == kOrigin ? query.code
                                           : RoundOffset(shard_.space, offset_.data(), Length(squares),
                                                         &centred_values_[q * stride_]);
      near += visit.bearing.is_near;
    }
    expects_codes_ = 8 * near < 7 * (end - begin);
    expected_queries_ = FirstGroupOf(end < queries.size() ? queries.subspan(end) : next_batch_.queries);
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
    for (uint32_t first = 0; first < cell_->berths; first += kBlockRows) {
      if (first > 0 && within_reach == 0) return;
      if (first > 0) TakeBlock(number, first, within_reach);
      for (size_t begin = 0; begin < visits; begin += kGroupQueries) {
        const std::span group(visits_ + begin, std::min(kGroupQueries, visits - begin));
        if (first == 0) {
          if (number == batch_.cells.begin) Enter(begin, begin + group.size());
          const size_t more = ApproachCell(group);
          if (more > 0 && within_reach == 0) TakeBlock(number, 0, visits - begin);
          within_reach += more;
        }
        if (std::ranges::any_of(group, &Visit::is_within_reach)) Sift(group);
      }
      Offer();
    }
  }

  // Returns how many of the visits are within reach.
  HWY_NOINLINE size_t ApproachCell(std::span<Visit> visits) const {
    const PackedCell cell = *cell_;
    size_t within_reach = 0;
    for (Visit& visit : visits) {
      const QueryFacts& query = queries_.facts[visit.query];
      const Approach approach = ApproachOf(shard_.space, query, cell, visit.centre_term);
      visit.floor = top_k_[visit.query].Floor();
      const float needed = visit.floor - approach.centre_value - approach.slacks[kOrigin];
      visit.centre_value = approach.centre_value;
      visit.slack = approach.slacks[visit.anchor];
      visit.is_within_reach = !(cell.filtered && shard_.prune && IsOutOfReach(query, cell, needed));
      within_reach += visit.is_within_reach;
    }
    return within_reach;
  }

  HWY_NOINLINE void TakeBlock(uint32_t number, uint32_t first, size_t visits) {
    first_ = first;
    words_ = cell_->WordsOfBlock(first);
    signs_.Take(packed_.signs, *cell_, first);
    sifter_.Take(packed_, *cell_, first);
    if (has_met_twins_)
      PrefetchFar(&packed_.signs.twins[cell_->first_berth + first], words_ * kWordRows * sizeof(Twin));
    fetched_.fill(std::exchange(fetches_whole_block_, false) ? UINT64_MAX : 0);
    if (first + kBlockRows < cell_->berths) {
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
    const size_t rows = std::min(kBlockRows, cell.berths - first);
    next_signs_.Set(signs.OfBlock(cell, first), cell.WordsOfBlock(first) * signs.dims * sizeof(uint32_t),
                    steps);
    fetches_whole_block_ = cell.filtered && 2 * visits * recent_suspects_ > recent_rows_;
    next_codes_.Set(packed_.CodeOf(cell, cell.first_berth + first), fetches_whole_block_ ? rows * stride_ : 0,
                    steps);
    recent_suspects_ -= recent_suspects_ / 4;
    recent_rows_ += steps * words_ * kWordRows - recent_rows_ / 4;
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
  HWY_NOINLINE void Sift(std::span<Visit> group) {
    // Where hits are rare, it is quicker to count again for them than to keep all counts.
    counted_ = &counts_[counted_ == &counts_[0]];
    counted_->are_kept = 4 * std::exchange(offers_, 0) > offering_.size() || group[0].floor <= kNoFloor;
    HWY_ALIGN Limits limits[kGroupQueries];
    for (size_t q = 0; q < group.size(); ++q) FindLimits(group[q], limits[q]);
    for (size_t q = 0; q < group.size(); ++q) {
      const Visit* visit = &group[q];
      if (!visit->is_within_reach) [[unlikely]] {
        suspects_[q] = {};
        continue;
      }
      ExpectQuery();
      next_signs_.Step();
      next_codes_.Step();
      // The counting itself runs far enough ahead for the rest.
      Prefetch(visit[q + 1 < group.size()].bearing.picks, 4 * kCacheLine + 1);
      Pass(visit->bearing, limits[q], suspects_[q], counted_->are_kept ? &counted_->of_visit[q] : nullptr);
    }

    const size_t likeliest = 3 * top_k_.k() / 2 + 8;
    const bool closes_berths = top_k_.gate().closes_berths();
    Plane others[kGroupQueries];
    std::bitset<kGroupQueries> crowded;
    for (size_t q = 0; q < group.size(); ++q) {
      Plane& rows = suspects_[q];
      if (closes_berths) KeepOpen(group[q].query, rows);
      if (!group[q].floor_may_leap || !FillNearlyEveryWord(rows) || RowsIn(rows) <= 3 * likeliest) [[likely]]
        continue;
      if (!counted_->are_kept) Count(group[q].bearing, counted_->of_visit[q]);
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
      FindLimits(group[q], limits[q]);
      Pass(group[q].bearing, limits[q], rows, nullptr);
      for (size_t word = 0; word < kBlockWords; ++word) rows.words[word] &= others[q].words[word];
      group[q].floor_may_leap = 8 * RowsIn(rows) < 7 * RowsIn(others[q]) || group[q].floor <= kNoFloor;
    }
    Decide(group);
  }

  // Multiplies the suspects' codes. Those that may still reach the floor are left for the next Offer, so that
  // what it needs arrives from memory while another group is counted.
  HWY_NOINLINE void Decide(std::span<Visit> group) {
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
    recent_suspects_ += pairs_.size();
    offering_ = group;
    offered_counts_ = counted_;
    promising_ = cell_->filtered ? Multiply(group, codes) : pairs_.All();
    if (promising_.size() > 1)
      hwy::VQSort(reinterpret_cast<uint32_t*>(promising_.data()), promising_.size(), hwy::SortAscending());
    ExpectOffer();
  }

  HWY_NOINLINE PanelsOfBits DropMetTwins(std::span<Visit> group) {
    const uint32_t* earlier[kGroupQueries];
    for (size_t q = 0; q < group.size(); ++q) earlier[q] = earlier_[&group[q] - visits_].lists;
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
  HWY_INLINE std::span<Promising> Multiply(std::span<Visit> group, const uint8_t* codes) {
    const int zero_point = ZeroPoint(shard_.space);
    for (size_t q = 0; q < group.size(); ++q) {
      const Visit& visit = group[q];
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
  HWY_INLINE uint32_t QueryOf(Promising hit) const { return offering_[hit.pair / kBlockRows].query; }

  HWY_NOINLINE void ExpectOffer() const {
    uint32_t query = UINT32_MAX;
    for (const Promising hit : promising_) {
      const size_t berth = BerthOf(hit);
      __builtin_prefetch(&packed_.row_of_berth[berth]);
      __builtin_prefetch(&packed_.biases[offering_[hit.pair / kBlockRows].anchor][berth]);
      __builtin_prefetch(&packed_.signs.radii[berth]);
      if (std::exchange(query, QueryOf(hit)) != QueryOf(hit)) top_k_.PrefetchWaiting(query);
    }
  }

  HWY_NOINLINE void Offer() {
    for (std::span<Promising> hits = std::exchange(promising_, {}); !hits.empty(); ++offers_) {
      const size_t q = hits[0].pair / kBlockRows;
      Visit& visit = offering_[q];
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
  // What the next group and the next block need, and has yet to be fetched.
  std::span<const uint32_t> expected_queries_;
  bool expects_codes_ = true;  // Near visits make their own, and their own picks.
  Forecast next_signs_;
  Forecast next_codes_;
  bool fetches_whole_block_ = false;
  // Of the last few blocks: their suspects, and their rows times their visits.
  size_t recent_suspects_ = 0;
  size_t recent_rows_ = 0;

  // The batch.
  ScanTask batch_;
  ScanTask next_batch_;
  uint32_t list_ = 0;
  Visit visits_[kBatchQueries];
  Array<int8_t> centred_values_;
  Array<uint16_t> centred_picks_;
  EarlierLists earlier_[kBatchQueries];
  bool has_met_twins_ = false;

  // The block.
  const PackedCell* cell_ = nullptr;
  uint32_t first_ = 0;
  size_t words_ = 0;
  SignBlock signs_;
  Sifter sifter_;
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
