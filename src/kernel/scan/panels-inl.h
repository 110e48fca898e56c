// Runs the register tile over a cell's panels, and turns its sums into bounds. docs/kernel.md proves them.
// Compiled once for each target.
#if defined(NEARJOIN_KERNEL_PANELS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_PANELS_INL_H
#undef NEARJOIN_KERNEL_PANELS_INL_H
#else
#define NEARJOIN_KERNEL_PANELS_INL_H
#endif

#include <algorithm>
#include <span>
#include <utility>

#include "kernel/collect/collector.h"
#include "kernel/scan/scanner.h"
#include "kernel/scan/transposing-inl.h"
#include "kernel/staircase/matrix_tile.h"
#include "kernel/target.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// A query at a cell. A row's value is within `slack` of
// centre_value + bias + (query - anchor) . (row - centre).
struct Visit {
  const QueryCode* code;  // Of query - anchor.
  uint32_t query;
  float centre_value;
  float slack;
  Anchor anchor;
  uint8_t prefix;  // To screen by; the number of prefixes for none.
};

// Some of a cell's panels.
struct PanelRange {
  const PackedCell* cell;
  uint32_t first;
  uint32_t panels;
};

template <typename Form>
class PanelScanner {
 public:
  PanelScanner(const PreparedShard& shard, const QueryPoints& queries, TopKState& top_k, Collector& collector)
      : packed_(shard.packed),
        prefixes_(shard.space.prefixes()),
        queries_(queries),
        top_k_(top_k),
        collector_(collector),
        found_lists_(kMostQueries, FoundCapacity(top_k.most_waiting()), top_k.capped()),
        suspects_(prefixes_.empty() ? 0 : kMostRunPanels * kSuspectStride),
        transposed_(shard.space.sieves() ? RunPanels(queries.stride) * kPanelRows * queries.stride : 0),
        matrix_bytes_(kMayUseMatrix && UsesAmx() && SuitsMatrix(top_k.most_waiting()) &&
                              packed_.groups * kGroupBytes >= 2 * MatrixTile::kDepth
                          ? packed_.groups * kGroupBytes
                          : 0),
        matrix_(matrix_bytes_, /*sets=*/2) {
    for (auto& open : open_) std::ranges::fill(open, UINT64_MAX);
  }

  // Must precede the run's visits. The codes of a shard that sieves are put in panels here.
  void Enter(const PanelRange& run) {
    if (transposed_.size() == 0) return;
    const size_t stride = queries_.stride;
    uint32_t places[kLanes];
    for (size_t i = 0; i < kLanes; ++i) places[i] = i * stride;
    const size_t packed_rows =
        std::min(run.panels * kPanelRows, run.cell->packed_rows - run.first * kPanelRows);
    for (size_t packed_row = 0; packed_row < packed_rows; packed_row += kLanes) {
      ToPanel(&packed_.codes[run.cell->first_code + (run.first * kPanelRows + packed_row) * stride], places,
              0, stride, 0,
              &transposed_[packed_row / kPanelRows * kPanelRows * stride +
                           packed_row % kPanelRows * kGroupBytes]);
    }
  }

  // Multiplies every dimension, and offers the rows whose upper bound reaches the floor.
  void Scan(const PanelRange& run, const Visit* visits, std::span<const uint16_t> indices) {
    if constexpr (kMayUseMatrix) {
      while (matrix_bytes_ > 0 && indices.size() > MatrixTile::kCodes + kTileQueries) {
        const size_t count = std::min(kMostQueries, indices.size());
        ScanTile<kMostQueries>(run, visits, indices.data(), count);
        indices = indices.subspan(count);
      }
      if (matrix_bytes_ > 0 && indices.size() > kTileQueries) {
        const size_t count = std::min(MatrixTile::kCodes, indices.size());
        ScanTile<MatrixTile::kCodes>(run, visits, indices.data(), count);
        indices = indices.subspan(count);
      }
    }
    for (size_t first = 0; first < indices.size(); first += kTileQueries) {
      const size_t count = std::min(kTileQueries, indices.size() - first);
      const uint16_t* tile = &indices[first];
      if (count > 4) {
        ScanTile<kTileQueries>(run, visits, tile, count);
      } else if (count > 2) {
        ScanTile<4>(run, visits, tile, count);
      } else {
        ScanTile<2>(run, visits, tile, count);
      }
    }
  }

  // Multiplies a prefix, and scans each panel only for the queries that it could not rule out.
  // The indices come in order of prefix.
  void Screen(const PanelRange& run, const Visit* visits, std::span<const uint16_t> indices) {
    std::fill_n(suspect_counts_, run.panels, 0);
    while (!indices.empty()) {
      const bool on_matrix = matrix_bytes_ > 0 && indices.size() > kTileQueries &&
                             prefixes_[visits[indices[0]].prefix].dims >= MatrixTile::kDepth;
      const size_t count = std::min(on_matrix ? kMostScreened : kTileQueries, indices.size());
      if (on_matrix) {
        ScreenTile<kMostScreened>(run, visits, indices.data(), count);
      } else {
        ScreenTile<kTileQueries>(run, visits, indices.data(), count);
      }
      indices = indices.subspan(count);
    }
    for (uint32_t panel = 0; panel < run.panels; ++panel) {
      Scan({run.cell, run.first + panel, 1}, visits,
           suspects_.Span(panel * kSuspectStride, suspect_counts_[panel]));
    }
  }

 private:
  static constexpr bool kMayUseMatrix = HWY_TARGET == HWY_AVX3 && !Form::kWide && !Form::kShortSums;
  static constexpr size_t kMostScreened = kMayUseMatrix ? MatrixTile::kCodes : kTileQueries;
  static constexpr size_t kMostQueries = kMayUseMatrix ? 2 * MatrixTile::kCodes : kTileQueries;
  static constexpr size_t kSuspectStride = kMostVisits + 32;
  static constexpr int32_t kBeyondSums = 1 << 30;

  // What a threshold allows for, besides the panel's bias.
  struct Allowance {
    float residual;
    float tail;
    int32_t offset;
    const PanelMaxima& row_residuals;
    const PanelMaxima& row_tails;
  };

  // Sets, for each panel, a sum that a row must exceed to reach the floor.
  HWY_INLINE void SetThresholds(const PanelRange& run, const Visit& visit, const Allowance& allowance,
                                int32_t* thresholds) const {
    const Floats d;
    const Ints di;
    const size_t first = run.cell->first_panel + run.first;
    const auto needed = hn::Set(d, top_k_[visit.query].Floor() - visit.centre_value - visit.slack);
    const auto limit = hn::Set(d, kBeyondSums);
    for (size_t panel = 0; panel < run.panels; panel += kLanes) {
      const size_t at = first + panel;
      auto product = hn::Sub(needed, hn::LoadU(d, &packed_.panel_biases[visit.anchor][at]));
      product =
          hn::NegMulAdd(hn::Set(d, visit.code->reach), hn::LoadU(d, &allowance.row_residuals[at]), product);
      product = hn::NegMulAdd(hn::Set(d, allowance.residual), hn::LoadU(d, &packed_.radii[at]), product);
      product = hn::NegMulAdd(hn::Set(d, allowance.tail), hn::LoadU(d, &allowance.row_tails[at]), product);
      const auto unit =
          hn::Mul(hn::Set(d, visit.code->inverse_scale), hn::LoadU(d, &packed_.inverse_scales[at]));
      const auto sum = hn::ConvertInRangeTo(di, hn::Clamp(hn::Mul(product, unit), hn::Neg(limit), limit));
      // The conversion may have rounded up, and a sum that only equals the bound must pass.
      hn::Store(hn::Add(sum, hn::Set(di, allowance.offset - 2)), di, thresholds + panel);
    }
  }

  HWY_INLINE void SetFullThresholds(const PanelRange& run, const Visit& visit, int32_t* thresholds) const {
    SetThresholds(run, visit, {visit.code->residual, 0, visit.code->offset, packed_.residuals, packed_.radii},
                  thresholds);
  }

  // From a packed row on, in one of the run's panels.
  HWY_INLINE TileRows RowsOf(const PanelRange& run, size_t panel, size_t packed_row, size_t groups) const {
    const size_t panel_bytes = size_t{kPanelRows} * packed_.groups * kGroupBytes;
    if (transposed_.size() > 0)
      return {&transposed_[panel * panel_bytes + packed_row * kGroupBytes], kPanelRows, groups};
    return {
        &packed_.codes[run.cell->first_code + (run.first + panel) * panel_bytes + packed_row * kGroupBytes],
        WidthOf(*run.cell, run.first + panel), groups};
  }

  static HWY_INLINE size_t WidthOf(const PackedCell& cell, size_t panel) {
    return std::min<size_t>(kPanelRows, cell.packed_rows - panel * kPanelRows);
  }

  template <size_t kQueries>
  HWY_NOINLINE void ScreenTile(const PanelRange& run, const Visit* visits, const uint16_t* indices,
                               size_t count) {
    const size_t prefix = visits[indices[count - 1]].prefix;
    const int8_t* codes[kQueries];
    for (size_t q = 0; q < kQueries; ++q) {
      const Visit& visit = visits[indices[std::min(q, count - 1)]];
      const QueryPrefixes& split = queries_.prefixes[visit.query];
      codes[q] = visit.code->values;
      SetThresholds(run, visit,
                    {split.residuals[prefix], split.tails[prefix], split.offsets[prefix],
                     packed_.prefix_residuals[prefix], packed_.prefix_tails[prefix]},
                    thresholds_[q]);
      if (q >= count) std::fill_n(thresholds_[q], run.panels, INT32_MAX);
    }

    const size_t groups = prefixes_[prefix].dims / kGroupBytes;
    for (size_t panel = 0; panel < run.panels; ++panel) {
      bool suspect[kQueries] = {};
      if (groups == 0) {
        for (size_t q = 0; q < kQueries; ++q) suspect[q] = thresholds_[q][panel] < 0;
      } else if constexpr (kQueries > kTileQueries) {
        MultiplyOnMatrix(run, panel, groups * kGroupBytes, codes,
                         [&](size_t q, const auto& /*sums*/) { suspect[q] = true; });
      } else {
        const size_t width = WidthOf(*run.cell, run.first + panel);
        for (size_t packed_row = 0; packed_row == 0 || (kTileRows < kPanelRows && packed_row < width);
             packed_row += kTileRows) {
          const RegisterTile<kQueries, kTileVectors, Form> tile(codes, queries_.stride,
                                                                RowsOf(run, panel, packed_row, groups));
#pragma unroll
          for (size_t q = 0; q < kQueries; ++q) suspect[q] |= tile.AnyAbove(q, thresholds_[q][panel]);
        }
      }
      uint16_t* suspects = &suspects_[panel * kSuspectStride];
      uint32_t listed = suspect_counts_[panel];
#pragma unroll
      for (size_t q = 0; q < kQueries; ++q) {
        suspects[listed] = indices[q];
        listed += suspect[q];
      }
      suspect_counts_[panel] = listed;
    }
  }

  template <size_t kQueries>
  HWY_NOINLINE void ScanTile(const PanelRange& run, const Visit* visits, const uint16_t* indices,
                             size_t count) {
    const int8_t* codes[kQueries];
    for (size_t q = 0; q < kQueries; ++q) {
      tile_visits_[q] = &visits[indices[std::min(q, count - 1)]];
      codes[q] = tile_visits_[q]->code->values;
      found_[q] = found_lists_.View(q);
      if (q < count) {
        if (run.panels > 1) top_k_.PrefetchForOffer(tile_visits_[q]->query);
        SetFullThresholds(run, *tile_visits_[q], thresholds_[q]);
        if (top_k_.gate().closes_packed_rows())
          top_k_.gate().MarkOpen(tile_visits_[q]->query, *run.cell, run.first, {open_[q], run.panels});
      } else {
        std::fill_n(thresholds_[q], run.panels, INT32_MAX);
      }
    }
    for (size_t panel = 0; panel < run.panels; ++panel) {
      const size_t width = WidthOf(*run.cell, run.first + panel);
      bool any = false;
      if constexpr (kQueries > kTileQueries) {
        MultiplyOnMatrix(run, panel, matrix_bytes_, codes, [&](size_t q, const auto& sums) HWY_ATTR {
          const uint64_t open = open_[q][panel] & UINT64_MAX >> (kPanelRows - width);
          Bound(*run.cell, run.first + panel, 0, open, sums, *tile_visits_[q], found_[q]);
          any = true;
        });
      } else {
        size_t packed_row = 0;
        for (; packed_row + kTileRows / 2 < width; packed_row += kTileRows) {
          any |= Multiply<kQueries, kTileVectors>(run, panel, packed_row, width, codes);
        }
        if (packed_row < width)
          any |= Multiply<kQueries, kTileVectors / 2>(run, panel, packed_row, width, codes);
      }
      for (size_t q = 0; any && q < count; ++q) {
        if (found_[q].size < found_for_floor_) continue;
        if (found_[q].size < kFoundToOffer && top_k_[tile_visits_[q]->query].Floor() > kNoFloor) continue;
        Offer(q);
        SetFullThresholds(run, *tile_visits_[q], thresholds_[q]);
      }
    }
    for (size_t q = 0; q < count; ++q) {
      if (found_[q].size > 0) Offer(q);
    }
  }

  // Returns whether the integer test let any query through.
  template <size_t kQueries, size_t kVectors>
  HWY_INLINE bool Multiply(const PanelRange& run, size_t panel, size_t packed_row, size_t width,
                           const int8_t* const* codes) {
    const RegisterTile<kQueries, kVectors, Form> tile(codes, queries_.stride,
                                                      RowsOf(run, panel, packed_row, packed_.groups));
    bool any = false;
#pragma unroll
    for (size_t q = 0; q < kQueries; ++q) {
      if (HWY_LIKELY(!tile.AnyAbove(q, thresholds_[q][panel]))) continue;
      const uint64_t open = (open_[q][panel] & UINT64_MAX >> (kPanelRows - width)) >> packed_row;
      Bound(*run.cell, run.first + panel, packed_row, open, tile.sums[q], *tile_visits_[q], found_[q]);
      any = true;
    }
    return any;
  }

  // Multiplies a whole panel over so many bytes, and calls take(q, sums) for each query that passes.
  template <size_t kQueries>
  HWY_INLINE void MultiplyOnMatrix(const PanelRange& run, size_t panel, size_t bytes,
                                   const int8_t* (&codes)[kQueries], const auto& take) {
    if (panel == 0) matrix_.ForgetCodes(bytes);
    matrix_.ForgetPanel();
    const TileRows rows = RowsOf(run, panel, 0, packed_.groups);
    MatrixTile::Sums all[kQueries / MatrixTile::kCodes];
    const auto code_of = [&](size_t q) { return codes[q]; };
    if constexpr (kQueries > MatrixTile::kCodes) {
      matrix_.MultiplyTwo(code_of, rows.codes, rows.width, all);
    } else {
      matrix_.Multiply(0, code_of, rows.codes, rows.width, bytes, nullptr, all[0]);
    }
    for (size_t q = 0; q < kQueries; ++q) {
      IntVector sums[kTileVectors];
      for (size_t v = 0; v < kTileVectors; ++v)
        sums[v] = hn::Load(Ints(), all[q / MatrixTile::kCodes].of_code[q % MatrixTile::kCodes] + v * kLanes);
      IntVector most = sums[0];
      for (size_t v = 1; v < kTileVectors; ++v) most = hn::Max(most, sums[v]);
      if (HWY_UNLIKELY(!hn::AllFalse(Ints(), hn::Gt(most, hn::Set(Ints(), thresholds_[q][panel])))))
        take(q, sums);
    }
  }

  // Bounds each open packed row's value, now with its own bias, and appends those that may reach the floor.
  template <size_t kVectors>
  HWY_INLINE void Bound(const PackedCell& cell, size_t panel, size_t packed_row, uint64_t open,
                        const IntVector (&sums)[kVectors], const Visit& visit, Estimates& found) const {
    const Floats d;
    const hn::RebindToUnsigned<Floats> du;
    const QueryCode& code = *visit.code;
    const size_t number = cell.first_panel + panel;
    const size_t first_packed_row = cell.first_packed_row + panel * kPanelRows + packed_row;
    const float error = code.reach * packed_.residuals[number] + code.residual * packed_.radii[number];
    const auto unit = hn::Set(d, code.scale * packed_.scales[number]);
    const auto shift = hn::Set(d, visit.centre_value + visit.slack + error);
    const auto gap = hn::Set(d, (1 + top_k_.error_share()) * error + 2 * visit.slack);
    const auto floor = hn::Set(d, top_k_[visit.query].Floor());
    const auto offset = hn::Set(Ints(), code.offset);
    const float* biases = &packed_.biases[visit.anchor][first_packed_row];
    const uint32_t* rows = &packed_.row_of_packed[first_packed_row];
    Estimates list = found;
#pragma unroll
    for (size_t v = 0; v < kVectors; ++v) {
      const auto bias = hn::Add(hn::LoadU(d, biases + v * kLanes), shift);
      const auto uppers = hn::MulAdd(hn::ConvertTo(d, hn::Sub(sums[v], offset)), unit, bias);
      const uint64_t bits = open >> v * kLanes;
      const auto keep =
          hn::MaskedGe(hn::LoadMaskBits(d, reinterpret_cast<const uint8_t*>(&bits)), uppers, floor);
      const auto kept_uppers = hn::Compress(uppers, keep);
      hn::StoreU(kept_uppers, d, list.uppers + list.size);
      hn::StoreU(hn::Sub(kept_uppers, gap), d, list.lows + list.size);
      hn::StoreU(hn::Compress(hn::LoadU(du, rows + v * kLanes), hn::RebindMask(du, keep)), du,
                 list.rows + list.size);
      list.size += hn::CountTrue(d, keep);
    }
    found.size = list.size;
  }

  void Offer(size_t q) {
    const uint32_t query = tile_visits_[q]->query;
    Estimates& found = found_[q];
    if (found.caps != nullptr) std::fill_n(found.caps, found.size, kNoCap);
    if (packed_.signs.twins.size() > 0) {
      for (size_t i = 0, all = std::exchange(found.size, 0); i < all; ++i) {
        if (!top_k_.PrefersTwin(query, found.rows[i])) found.PushBack(found, i);
      }
    }
    collector_.Offer(query, found);
  }

  const PackedBase& packed_;
  const std::vector<Prefix>& prefixes_;
  const QueryPoints& queries_;
  TopKState& top_k_;
  Collector& collector_;
  // Under a small k, a few candidates give a first floor that spares most of the rest.
  const size_t found_for_floor_ = std::min<size_t>(kFoundToOffer, 32 + 16 * top_k_.k());

  // By query of the current tile.
  HWY_ALIGN int32_t thresholds_[kMostQueries][kMostRunPanels];
  uint64_t open_[kMostQueries][kMostRunPanels];
  const Visit* tile_visits_[kMostQueries];
  Estimates found_[kMostQueries];
  EstimateLists found_lists_;

  // By panel of the current run: the visits that its screen let through.
  Array<uint16_t> suspects_;
  uint32_t suspect_counts_[kMostRunPanels];

  Array<uint8_t> transposed_;  // The current run's codes, if the shard has them by packed row.
  const size_t matrix_bytes_;  // Of a code, or 0 if the matrix unit is not used.
  MatrixTile matrix_;
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
