// A band is a run of a cell's panels with one scale. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_BAND_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_BAND_INL_H
#undef NEARJOIN_KERNEL_BAND_INL_H
#else
#define NEARJOIN_KERNEL_BAND_INL_H
#endif

#include <algorithm>
#include <cstring>
#include <span>

#include "base/choices.h"
#include "kernel/prepare/prepared_shard.h"
#include "kernel/staircase/query_groups.h"
#include "kernel/staircase/rungs-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

struct Band {
  Band() = default;
  // The band that starts at a panel of a cell.
  Band(const PreparedShard& shard, uint32_t number, uint32_t first_panel)
      : cell_number(number),
        cell(&shard.packed.cells[number]),
        first_packed_row(first_panel * kPanelRows),
        end_panel(first_panel) {
    const PackedBase& packed = shard.packed;
    scale = packed.scales[cell->first_panel + first_panel];
    for (; end_panel < cell->panels() && packed.scales[cell->first_panel + end_panel] == scale; ++end_panel) {
      radius = std::max(radius, packed.radii[cell->first_panel + end_panel]);
      residual = std::max(residual, packed.residuals[cell->first_panel + end_panel]);
    }
    size = std::min(cell->packed_rows, end_panel * kPanelRows) - first_panel * kPanelRows;
    centre = &packed.centres[number * shard.space.stride()];
    panels = &packed.codes[cell->first_code + first_panel * kPanelRows * packed.groups * kGroupBytes];
    biases = &packed.biases[kCentre][cell->first_packed_row + first_panel * kPanelRows];
    code_squares = &packed.code_squares[cell->first_packed_row + first_panel * kPanelRows];
    row_of_packed = &packed.row_of_packed[cell->first_packed_row + first_panel * kPanelRows];
  }

  uint32_t cell_number = 0;
  const PackedCell* cell = nullptr;
  uint32_t first_packed_row = 0;  // Within the cell.
  uint32_t end_panel = 0;
  const float* centre = nullptr;
  uint32_t size = 0;
  float scale = 0;
  float radius = 0;    // The largest of any row.
  float residual = 0;  // Likewise.
  const uint8_t* panels = nullptr;
  const float* biases = nullptr;
  const int32_t* code_squares = nullptr;
  const uint32_t* row_of_packed = nullptr;
};

// The band that one thread is meeting. A far band is asked only for a short prefix and a few whole rows, so
// its codes are measured, and turned into rows, no further than they are needed.
class OpenBand : public Band {
 public:
  OpenBand(const PreparedShard& shard, std::span<const uint32_t> rungs)
      : row_stride(OddLines(shard.space.stride())),
        shard_(shard),
        rungs_(rungs),
        most_rows_(RoundUp(MostCellRows(shard.space.stride()), kPanelRows)),
        rows_(most_rows_ * row_stride),
        tails_(rungs.size() * most_rows_) {}

  void Open(const Band& band) {
    if (band.panels == panels) return;
    Band::operator=(band);
    measured_rungs_ = unpacked_groups_ = 0;
    picks_left_ = size / kUnpackedPerPick;
  }

  // Makes tails() and mean_tails valid for a rung, as they are for the one before.
  HWY_INLINE void Measure(size_t rung) {
    if (rung < measured_rungs_) return;
    ++measured_rungs_;
    const int32_t* before = rung == 0 ? code_squares : tails(rung - 1);
    const size_t first = rung == 0 ? 0 : rungs_[rung - 1] / kGroupBytes;
    for (size_t packed_row = 0; packed_row < size; packed_row += kLanes) {
      const CodeSums sums =
          SumCodes(shard_.space, CodesFrom(packed_row, 0, rungs_[rung] / kGroupBytes), first);
      hn::Store(hn::Sub(hn::LoadU(Ints(), before + packed_row), sums.squares), Ints(),
                tails(rung) + packed_row);
    }
    mean_tails[rung] = MeanOf(tails(rung), size);
  }

  // Makes every code() valid over so many dims.
  HWY_INLINE void Unpack(size_t dims) {
    if (dims > unpacked_groups_ * kGroupBytes) UnpackMore(RoundUp(dims, kCacheLine) / kGroupBytes);
  }

  // Makes code() valid over all dims, for the packed rows under the mask.
  HWY_INLINE void UnpackRows(std::span<const uint32_t> packed_rows, uint32_t mask) {
    const size_t groups = shard_.packed.groups;
    if (unpacked_groups_ >= groups) return;
    if (!Pays("picked rows", packed_rows.size() <= picks_left_)) return Unpack(rungs_.back());
    NoteShortcut("picked rows");
    picks_left_ -= std::min(packed_rows.size(), picks_left_);
    for (const uint32_t packed_row : packed_rows) {
      const TileRows from = CodesFrom(packed_row & mask, unpacked_groups_, groups);
      uint8_t* HWY_RESTRICT to = code(packed_row & mask) + unpacked_groups_ * kGroupBytes;
#pragma clang loop vectorize(disable) unroll_count(4)
      for (size_t group = 0; group < from.groups; ++group)
        std::memcpy(to + group * kGroupBytes, from.codes + group * from.width * kGroupBytes, kGroupBytes);
    }
  }

  // Its padding may be anything.
  uint8_t* code(size_t packed_row) const { return &rows_[packed_row * row_stride]; }
  // By packed row: the squared length of a code beyond the prefix.
  int32_t* tails(size_t rung) const { return &tails_[rung * most_rows_]; }

  const size_t row_stride;
  float mean_tails[kMostRungs] = {};

 private:
  static constexpr size_t kUnpackedPerPick = 12;

  HWY_INLINE TileRows CodesFrom(size_t packed_row, size_t first_group, size_t end_group) const {
    const size_t start = packed_row / kPanelRows * kPanelRows;
    const size_t width = std::min<size_t>(kPanelRows, size - start);
    return {panels + (start * shard_.packed.groups + first_group * width + packed_row - start) * kGroupBytes,
            width, end_group - first_group};
  }

  HWY_NOINLINE void UnpackMore(size_t groups) {
    const size_t end = std::min<size_t>(groups, shard_.packed.groups);
    for (size_t packed_row = 0; packed_row < size; packed_row += kLanes)
      FromPanel(CodesFrom(packed_row, unpacked_groups_, end),
                code(packed_row) + unpacked_groups_ * kGroupBytes, row_stride);
    unpacked_groups_ = groups;
  }

  const PreparedShard& shard_;
  const std::span<const uint32_t> rungs_;
  const size_t most_rows_;
  Array<uint8_t> rows_;
  Array<int32_t> tails_;
  size_t measured_rungs_ = 0;
  size_t unpacked_groups_ = 0;
  size_t picks_left_ = 0;
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
