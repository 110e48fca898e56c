// A band is a run of a cell's panels with one scale. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_BAND_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_BAND_INL_H
#undef NEARJOIN_KERNEL_BAND_INL_H
#else
#define NEARJOIN_KERNEL_BAND_INL_H
#endif

#include <algorithm>
#include <bitset>
#include <cstring>
#include <span>

#include "base/choices.h"
#include "kernel/prepare/prepared_shard.h"
#include "kernel/staircase/read_ahead.h"
#include "kernel/staircase/rungs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

struct Band {
  Band() = default;
  // The band that starts at a panel of a cell.
  Band(const PreparedShard& shard, uint32_t number, uint32_t first_panel)
      : cell_number(number),
        cell(&shard.packed.cells[number]),
        first_berth(first_panel * kPanelRows),
        end_panel(first_panel) {
    const PackedBase& packed = shard.packed;
    scale = packed.scales[cell->first_panel + first_panel];
    for (; end_panel < cell->panels() && packed.scales[cell->first_panel + end_panel] == scale; ++end_panel) {
      radius = std::max(radius, packed.radii[cell->first_panel + end_panel]);
      residual = std::max(residual, packed.residuals[cell->first_panel + end_panel]);
    }
    size = std::min(cell->berths, end_panel * kPanelRows) - first_panel * kPanelRows;
    centre = &packed.centres[number * shard.space.stride()];
    panels = &packed.codes[cell->first_code + first_panel * kPanelRows * packed.groups * kGroupBytes];
    biases = &packed.biases[kCentre][cell->first_berth + first_panel * kPanelRows];
    row_of_berth = &packed.row_of_berth[cell->first_berth + first_panel * kPanelRows];
  }

  uint32_t cell_number = 0;
  const PackedCell* cell = nullptr;
  uint32_t first_berth = 0;  // Within the cell.
  uint32_t end_panel = 0;
  const float* centre = nullptr;
  uint32_t size = 0;
  float scale = 0;
  float radius = 0;    // The largest of any row.
  float residual = 0;  // Likewise.
  const uint8_t* panels = nullptr;
  const float* biases = nullptr;
  const uint32_t* row_of_berth = nullptr;
};

// The band that one thread is meeting. Its codes are turned into rows only once picking them from the panels
// has cost as much, since a far band is asked for few.
class OpenBand : public Band {
 public:
  OpenBand(const PreparedShard& shard, std::span<const uint32_t> rungs)
      : row_stride(RoundUp(shard.space.stride(), kCacheLine)),
        shard_(shard),
        rungs_(rungs),
        most_rows_(RoundUp(MostCellRows(shard.space.stride()), kPanelRows)),
        rows_(most_rows_ * row_stride),
        tails_(rungs.size() * most_rows_) {}

  HWY_NOINLINE void Open(const Band& band, ReadAhead& ahead) {
    if (band.panels == panels) return;
    Band::operator=(band);
    unpacked_.reset();
    is_unpacked_ = false;
    picks_left_ = size_t{size} * shard_.packed.groups / kUnpackedPerPick;
    for (size_t first = 0; first < size; first += kLanes) {
      ahead.Fetch(kLanes);
      MeasureRungs(shard_.space, CodesFrom(first), rungs_, [&](size_t rung, auto tails, auto) {
        hn::Store(tails, Floats(), &tails_[rung * most_rows_ + first]);
      });
    }
    for (size_t rung = 0; rung < rungs_.size(); ++rung) mean_tails[rung] = MeanOf(tails(rung), size);
  }

  // Announces that so many groups of codes will be wanted. Unpacks the band if picking them costs too much.
  HWY_INLINE void Expect(size_t picks) {
    if (is_unpacked_) return;
    if (Pays("picked rows", picks < picks_left_)) {
      NoteShortcut("picked rows", picks > 0);
      picks_left_ -= std::min(picks, picks_left_);
      return;
    }
    for (size_t berth = 0; berth < size; berth += kLanes) Unpack(berth);
    is_unpacked_ = true;
  }

  // Makes code() valid for a berth.
  HWY_INLINE void Unpack(size_t berth) {
    if (!unpacked_[berth / kLanes]) UnpackColumn(berth / kLanes);
  }

  // Copies some groups of a berth's code to a place in a whole panel.
  HWY_INLINE void Pick(size_t berth, size_t first_group, size_t end_group,
                       uint8_t* HWY_RESTRICT place) const {
    const TileRows from = CodesFrom(berth);
#pragma clang loop vectorize(disable) unroll_count(4)
    for (size_t group = first_group; group < std::min(end_group, from.groups); ++group) {
      std::memcpy(place + group * kPanelRows * kGroupBytes, from.codes + group * from.width * kGroupBytes,
                  kGroupBytes);
    }
  }

  bool is_unpacked() const { return is_unpacked_; }
  // Followed by zeros from the points' stride to row_stride.
  const uint8_t* code(size_t berth) const { return &rows_[berth * row_stride]; }
  // By berth: the squared length of a code beyond the prefix.
  const float* tails(size_t rung) const { return &tails_[rung * most_rows_]; }

  const size_t row_stride;
  float mean_tails[kMostRungs] = {};

 private:
  static constexpr size_t kUnpackedPerPick = 12;

  HWY_INLINE TileRows CodesFrom(size_t berth) const {
    const size_t groups = shard_.packed.groups;
    const size_t start = berth / kPanelRows * kPanelRows;
    return {panels + (start * groups + berth - start) * kGroupBytes,
            std::min<size_t>(kPanelRows, size - start), groups};
  }

  HWY_NOINLINE void UnpackColumn(size_t column) {
    unpacked_[column] = true;
    uint8_t* rows = &rows_[column * kLanes * row_stride];
    if (shard_.space.stride() < row_stride) std::fill_n(rows, kLanes * row_stride, 0);
    FromPanel(CodesFrom(column * kLanes), rows, row_stride);
  }

  const PreparedShard& shard_;
  const std::span<const uint32_t> rungs_;
  const size_t most_rows_;
  Array<uint8_t> rows_;
  Array<float> tails_;
  std::bitset<kMostCellRows / kLanes> unpacked_;  // By column.
  bool is_unpacked_ = false;
  size_t picks_left_ = 0;
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
