#include "kernel/scan/scanner.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "kernel/scan/ties.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/scan/scanner.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/scan/panels-inl.h"
#include "kernel/scan/visit-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

template <typename Form>
class CellScanner final : public Scanner {
 public:
  CellScanner(const PreparedShard& shard, const QueryPoints& queries, TopKState& top_k)
      : shard_(shard),
        queries_(queries),
        top_k_(top_k),
        stride_(shard.space.stride()),
        prefixes_(shard.space.prefixes().size()),
        run_panels_(RunPanels(shard.space.code_stride())),
        sparse_(shard.supports.sparse()),
        collector_(top_k),
        ties_(top_k, collector_),
        panels_(shard, queries, top_k, collector_),
        most_queries_(MostQueries(stride_)),
        centred_values_(most_queries_ * 2 * stride_),
        centred_point_(stride_) {
    Require(shard.packed.target == HWY_TARGET, "the SIMD target that the shard was built for");
  }

  void Scan(std::span<const ScanTask> tasks, std::span<const uint32_t> home_of_query) override {
    homes_ = home_of_query;
    for (size_t i = 0; i < tasks.size(); ++i) {
      if (i + 2 < tasks.size()) Prefetch(&shard_.packed.cells[tasks[i + 2].cells.begin], sizeof(PackedCell));
      if (i + 1 < tasks.size()) PrefetchStart(tasks[i + 1]);
      Run(tasks[i]);
    }
  }

 private:
  static constexpr size_t kAhead = 6;

  void Run(const ScanTask& task) {
    const std::span<const uint32_t> queries = task.queries;
    Require(queries.size() <= most_queries_, "no more queries in a task than there is room for");
    for (uint32_t cell = task.cells.begin; cell < task.cells.end; ++cell) {
      visit_count_ = 0;
      for (size_t i = 0; i < queries.size(); ++i) {
        if (cell == task.cells.begin && i + kAhead < queries.size()) PrefetchQuery(task, i + kAhead);
        if (homes_.empty() || homes_[queries[i]] != cell)
          Meet(queries[i], cell, task.centre_terms.empty() ? nullptr : &task.centre_terms[i]);
      }
      ScanVisits(shard_.packed.cells[cell]);
    }
  }

  void PrefetchStart(const ScanTask& task) const {
    const PackedBase& packed = shard_.packed;
    const PackedCell& cell = packed.cells[task.cells.begin];
    for (size_t i = 0; i < std::min(kAhead, task.queries.size()); ++i) PrefetchQuery(task, i);
    Prefetch(&packed.centres[task.cells.begin * stride_], stride_ * sizeof(float));
    Prefetch(&packed.codes[cell.first_code], size_t{cell.packed_rows} * packed.groups * kGroupBytes);
    const size_t first_panel_bytes = std::min(cell.packed_rows, kPanelRows) * sizeof(float);
    Prefetch(&packed.biases[kOrigin][cell.first_packed_row], first_panel_bytes);
    Prefetch(&packed.row_of_packed[cell.first_packed_row], first_panel_bytes);
  }

  void PrefetchQuery(const ScanTask& task, size_t index) const {
    const uint32_t query = task.queries[index];
    if (!homes_.empty()) __builtin_prefetch(&homes_[query]);
    if (prefixes_ > 0) Prefetch(&queries_.prefixes[query], sizeof(QueryPrefixes));
    __builtin_prefetch(&queries_.facts[query]);
    __builtin_prefetch(&top_k_[query]);
    if (task.centre_terms.empty()) Prefetch(queries_.point(query), stride_ * sizeof(float));
    Prefetch(queries_.code(query), Form::kWide || Form::kShortSums ? 2 * stride_ : stride_);
  }

  HWY_INLINE void Meet(uint32_t query, uint32_t number, const float* centre_term) {
    const PackedCell& cell = shard_.packed.cells[number];
    const QueryFacts::Kind kind = queries_.facts[query].kind;
    const bool may_tie = kind == QueryFacts::Kind::kZero || sparse_ || top_k_[query].crowded_at_one;
    if (HWY_UNLIKELY(may_tie) && ties_.Meet(query, number)) return;
    if (HWY_LIKELY(kind == QueryFacts::Kind::kFiltered && cell.filtered)) {
      AddVisit(query, number, centre_term);
    } else {
      collector_.OfferUnfiltered(query,
                                 shard_.packed.row_of_packed.Span(cell.first_packed_row, cell.packed_rows));
    }
  }

  // Plans how the query meets the cell, unless no row of it can reach the floor.
  HWY_INLINE void AddVisit(uint32_t index, uint32_t number, const float* centre_term) {
    const PackedCell& cell = shard_.packed.cells[number];
    const QueryFacts& query = queries_.facts[index];
    const float* point = queries_.point(index);
    const float* centre = &shard_.packed.centres[number * stride_];
    const Approach approach =
        ApproachOf(shard_.space, query, cell,
                   centre_term != nullptr ? *centre_term : CentreTerm(shard_.space, query, point, centre));
    const float needed = top_k_[index].Floor() - approach.centre_value - approach.slacks[kOrigin];
    if (shard_.prune && IsOutOfReach(query, cell, needed)) return;
    if (HWY_UNLIKELY(top_k_[index].has_few_rows) && MeetOpenPackedRows(index, cell)) return;

    Visit& visit = visits_[visit_count_];
    visit = {&query.code,
             index,
             approach.centre_value,
             approach.slacks[kOrigin],
             kOrigin,
             static_cast<uint8_t>(prefixes_)};
    if (IsClose(query, approach)) {
      AnchorAtCentre(point, centre, visit);
      visit.slack = approach.slacks[kCentre];
    } else if (prefixes_ > 0) {
      visit.prefix = ChoosePrefix(queries_.prefixes[index], shard_.packed.cell_prefixes[number], prefixes_,
                                  needed - cell.usual_bias);
    }
    ++visit_count_;
  }

  // Scores the rows that the query may have, unless a scan would be quicker.
  HWY_NOINLINE bool MeetOpenPackedRows(uint32_t query, const PackedCell& cell) {
    uint64_t open[kMostRunPanels];
    const size_t count = top_k_.gate().MarkOpen(query, cell, 0, {open, cell.panels()});
    if (count == 0) return true;
    if (count * kPairsPerRescoring > cell.packed_rows || !shard_.base.is_in_memory()) return false;
    uint32_t rows[kMostCellRows / kPairsPerRescoring];
    collector_.OfferUnfiltered(query,
                               {rows, top_k_.gate().ListAllowed(query, cell, {open, cell.panels()}, rows)});
    return true;
  }

  void AnchorAtCentre(const float* point, const float* centre, Visit& visit) {
    float* offset = centred_point_.data();
    Subtract(point, centre, stride_, offset);
    centred_codes_[visit_count_] = RoundQuery(shard_.space, offset, Length(Product(offset, offset, stride_)),
                                              &centred_values_[visit_count_ * 2 * stride_], offset);
    visit.code = &centred_codes_[visit_count_];
    visit.anchor = kCentre;
  }

  void ScanVisits(const PackedCell& cell) {
    if (visit_count_ == 0) return;
    // Queries with like prefixes share a tile.
    uint32_t places[kMostPrefixes + 1] = {};
    for (size_t i = 0; i < visit_count_; ++i) ++places[visits_[i].prefix];
    uint32_t total = 0;
    for (uint32_t& place : places) total += std::exchange(place, total);
    const size_t screened = places[prefixes_];
    for (size_t i = 0; i < visit_count_; ++i) order_[places[visits_[i].prefix]++] = i;

    const std::span<const uint16_t> order(order_, visit_count_);
    const uint32_t panels =
        top_k_.search().probes.offsets.empty() ? DivideUp(cell.originals, kPanelRows) : cell.panels();
    const uint32_t runs = DivideUp(panels, run_panels_);
    for (uint32_t i = 0; i < runs; ++i) {
      const uint32_t first = panels * i / runs;
      const PanelRange run{&cell, first, panels * (i + 1) / runs - first};
      panels_.Enter(run);
      panels_.Scan(run, visits_, order.subspan(screened));
      if (screened > 0) panels_.Screen(run, visits_, order.first(screened));
    }
  }

  const PreparedShard& shard_;
  const QueryPoints& queries_;
  TopKState& top_k_;
  const size_t stride_;
  const size_t prefixes_;
  const size_t run_panels_;
  const bool sparse_;
  Collector collector_;
  Ties ties_;
  PanelScanner<Form> panels_;

  std::span<const uint32_t> homes_;

  // Those of the current cell.
  size_t visit_count_ = 0;
  Visit visits_[kMostVisits];
  uint16_t order_[kMostVisits + MatrixTile::kCodes] = {};
  QueryCode centred_codes_[kMostVisits];
  const size_t most_queries_;
  Array<int8_t> centred_values_;
  Array<float> centred_point_;
};

void FindCentreTerms(const PreparedShard& shard, const QueryPoints& queries, uint32_t query,
                     std::span<const uint32_t> cells, float* const* terms) {
  for (const uint32_t cell : cells) {
    **terms++ = CentreTerm(shard.space, queries.facts[query], queries.point(query),
                           &shard.packed.centres[cell * queries.stride]);
  }
}

std::unique_ptr<Scanner> MakeScanner(const PreparedShard& shard, const QueryPoints& queries,
                                     TopKState& top_k) {
  const auto make = [&]<typename Form>(Form) -> std::unique_ptr<Scanner> {
    return std::make_unique<CellScanner<Form>>(shard, queries, top_k);
  };
  return shard.space.wide() ? WithForm<true>(shard.space.vnni(), make)
                            : WithForm<false>(shard.space.vnni(), make);
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(FindCentreTerms);
HWY_EXPORT(MakeScanner);

void FindCentreTerms(const PreparedShard& shard, const QueryPoints& queries, uint32_t query,
                     std::span<const uint32_t> cells, float* const* terms) {
  HWY_DYNAMIC_DISPATCH(FindCentreTerms)(shard, queries, query, cells, terms);
}

std::unique_ptr<Scanner> Scanner::Make(const PreparedShard& shard, const QueryPoints& queries,
                                       TopKState& top_k) {
  return HWY_DYNAMIC_DISPATCH(MakeScanner)(shard, queries, top_k);
}

size_t Scanner::MostQueries(size_t stride) { return std::clamp<size_t>(kMiB / 4 / stride, 192, kMostVisits); }

uint64_t Scanner::BytesFor(uint32_t dims, uint32_t k) {
  const size_t stride = StrideOf(dims);
  const size_t waiting = TopKState::MostWaiting(dims, k);
  const uint64_t suspects = 2 * kMostRunPanels * kMostVisits * sizeof(uint16_t);
  return sizeof(HWY_NAMESPACE::CellScanner<HWY_NAMESPACE::Form<false, false>>) + suspects +
         2 * kMostCellRows * sizeof(uint32_t) + (2 * MostQueries(stride) + 8) * stride +
         2 * MatrixTile::kCodes * RoundUp(stride, MatrixTile::kDepth) +
         EstimateLists::BytesFor(SuitsMatrix(waiting) ? 2 * MatrixTile::kCodes : HWY_NAMESPACE::kTileQueries,
                                 FoundCapacity(waiting)) +
         Collector::BytesFor(dims, k);
}

}  // namespace nearjoin::kernel
#endif
