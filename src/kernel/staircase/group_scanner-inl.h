// One thread's meetings of groups and cells. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_GROUP_SCANNER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_GROUP_SCANNER_INL_H
#undef NEARJOIN_KERNEL_GROUP_SCANNER_INL_H
#else
#define NEARJOIN_KERNEL_GROUP_SCANNER_INL_H
#endif

#include <algorithm>
#include <numeric>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/hash.h"
#include "kernel/staircase/climber-inl.h"
#include "kernel/staircase/staircase.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// A batch is the groups that meet a cell while it is in the cache. All but the last have at most so many
// packed rows.
inline constexpr size_t kBatchPackedRows = 8192;

// What all cells would cost a group, in the unit of VisitCost.
struct GroupCost {
  // Whether the staircase wins by more than a small sample can mislead.
  bool HasClearGain() const { return 3 * staircase < scanner; }

  float staircase;
  float scanner;
};

template <typename Form>
class GroupScanner {
 public:
  GroupScanner(const Staircase& staircase, std::span<const uint32_t> home_of_query)
      : staircase_(staircase),
        shard_(staircase.top_k.shard()),
        groups_(staircase.groups),
        top_k_(staircase.top_k),
        home_of_query_(home_of_query),
        collector_(top_k_),
        band_(shard_, groups_.rungs),
        steps_(groups_, Climber<Form>::kQueries),
        climber_(groups_, steps_, band_, top_k_, collector_),
        most_packed_rows_(std::min(kBatchPackedRows + kMostGroupQueries, groups_.query_of_packed.size())),
        floors_(most_packed_rows_),
        homes_(most_packed_rows_),
        needs_(most_packed_rows_),
        query_projections_(kLinesAtOnce * most_packed_rows_),
        lines_(kLinesAtOnce * std::min(most_packed_rows_ / kPanelRows, groups_.groups.size())),
        line_codes_(lines_.size() * 2 * groups_.stride),
        scratch_(2 * groups_.stride) {
    Require(shard_.packed.target == HWY_TARGET, "the SIMD target that the shard was built for");
  }

  // From a sample of the cells.
  GroupCost Estimate(uint32_t number) {
    constexpr size_t kMostSampledCells = 16;
    constexpr size_t kSampledQueries = 6;
    const QueryGroup& group = groups_.groups[number];
    uint32_t sampled[kSampledQueries];
    for (size_t i = 0; i < kSampledQueries; ++i)
      sampled[i] = groups_.MembersOf(group)[i * group.size / kSampledQueries];
    Pool this_thread;
    staircase_.queries.Encode(shard_.space, sampled, this_thread);
    Load({&number, 1});

    const size_t cells = shard_.packed.cells.size();
    const size_t count = std::min(kMostSampledCells, DivideUp(cells, 8));
    const auto dims = static_cast<float>(groups_.rungs.back());
    float cost = 0;
    float scanner_cost = 0;
    const auto add = [&](uint32_t cell) HWY_ATTR {
      if (!shard_.packed.cells[cell].filtered) return;
      float scanner_dims = 0;
      for (const uint32_t query : sampled) {
        const VisitCost visit = CostOfVisit(top_k_, query, cell);
        scanner_cost += visit.total * static_cast<float>(group.size) / kSampledQueries;
        scanner_dims += visit.dims / kSampledQueries;
      }
      cost += 4 * dims * static_cast<float>(group.size + shard_.packed.cells[cell].packed_rows);
      ForEachStaircase({&cell, 1}, Skip::kNone,
                       [&](const Entry&, const Band& band) { cost += CostOfSteps(band, scanner_dims); });
    };
    const auto of_all = [&](size_t met) {
      const float scale = static_cast<float>(cells) / static_cast<float>(met);
      return GroupCost{scale * cost, scale * scanner_cost};
    };
    // Each cell is read from memory, so a clear gain ends the sampling. The nearest cell is the hardest, but
    // says nothing if it is a home, which the steps leave out.
    if (std::ranges::min(homes_.Span(0, group.size)) == kNoHome) {
      add(staircase_.NearestCell(number));
      if (of_all(1).HasClearGain()) return of_all(1);
      cost = scanner_cost = 0;
    }
    size_t met = 0;
    for (; met < count && (met < DivideUp(count, 4) || !of_all(met).HasClearGain()); ++met) {
      const size_t i = met * 53 % count;  // The first few lie far apart.
      add((i * cells + Hash(number, i) % cells) / count);
    }
    return of_all(met);
  }

  // The nearest cells come first, for floors close to the final ones.
  void MeetNear(uint32_t group) {
    Load({&group, 1});
    Meet(staircase_.NearCells(group), Skip::kNone);
  }

  void MeetOthers(std::span<const uint32_t> batch, CellRange cells) {
    Load(batch);
    std::vector<uint32_t> numbers(cells.size());
    std::iota(numbers.begin(), numbers.end(), cells.begin);
    Meet(numbers, Skip::kNear);
  }

 private:
  enum class Skip { kNone, kNear };

  // A group of the current batch, and its first packed row in the batch's arrays.
  struct Entry {
    uint32_t group;
    size_t packed_row;
    float lowest_floor = -kNoFloor;  // When the batch began.
  };

  // Other threads may raise the floors later, which only costs this one some work.
  void Load(std::span<const uint32_t> batch) {
    entries_.clear();
    size_t packed_row = 0;
    for (const uint32_t group : batch) {
      Entry& entry = entries_.emplace_back(Entry{group, packed_row});
      for (const uint32_t query : groups_.MembersOf(groups_.groups[group])) {
        floors_[packed_row] = top_k_[query].Floor();
        entry.lowest_floor = std::min(entry.lowest_floor, floors_[packed_row]);
        homes_[packed_row++] = home_of_query_[query];
      }
      for (; packed_row % kPanelRows != 0; ++packed_row) {
        floors_[packed_row] = -kNoFloor;
        homes_[packed_row] = 0;
      }
    }
  }

  // The staircase's codes are coarser than a visit's, so every rise of a floor costs it more suspects. Only
  // over many rows do quicker products make up for that. A query that needs no home has few rises left.
  bool MatrixPays() const {
    const size_t dims = groups_.rungs.back();
    const size_t fewest_rows =
        top_k_.k() * dims * std::max<size_t>(dims, 256) / (homes_[0] == kNoHome ? 48 : 8);
    return Form::kMatrix && shard_.base.rows() >= fewest_rows;
  }

  // In the unit of VisitCost, for the only group of the batch.
  float CostOfSteps(const Band& band, float scanner_dims) const {
    const auto dims = static_cast<float>(groups_.rungs.back());
    float cost = 1e5F + (1500 + 15 * dims) * static_cast<float>(steps_.row_count);
    // Only the nearest pairs are left, and they need longer prefixes than the usual one.
    const float per_pair = (0.35F * dims + 0.7F * scanner_dims) / (MatrixPays() ? 2 : 1) + 10;
    const auto add = [&](uint32_t query, size_t reach) {
      // Where one scale is too coarse for a query, a tenth or so of its pairs become suspects.
      const bool coarse = steps_.line->IsCoarseFor(floors_[query & kPackedRowMask]);
      cost += 3000 + static_cast<float>(reach) * (coarse ? 4 * dims + 500 : per_pair);
    };
    for (size_t i = 0; i < steps_.query_count; ++i) add(steps_.queries[i], steps_.Reach(i));
    for (size_t i = 0; i < steps_.nearest_count; ++i) add(steps_.nearest[i], band.size);
    return cost;
  }

  bool Skips(Skip skip, const Entry& entry, uint32_t cell) const {
    return skip == Skip::kNear && std::ranges::count(staircase_.NearCells(entry.group), cell) > 0;
  }

  void Meet(std::span<const uint32_t> cells, Skip skip) {
    for (const uint32_t cell : cells) {
      if (!shard_.packed.cells[cell].filtered) MeetUnfiltered(cell, skip);
    }
    ForEachStaircase(cells, skip, [&](const Entry& entry, const Band& band) {
      band_.Open(band);
      climber_.Climb(groups_.groups[entry.group], &floors_[entry.packed_row]);
    });
  }

  void MeetUnfiltered(uint32_t number, Skip skip) {
    const PackedCell& cell = shard_.packed.cells[number];
    for (const Entry& entry : entries_) {
      if (Skips(skip, entry, number)) continue;
      for (const uint32_t query : groups_.MembersOf(groups_.groups[entry.group])) {
        if (home_of_query_[query] == number) continue;
        collector_.OfferUnfiltered(query,
                                   shard_.packed.row_of_packed.Span(cell.first_packed_row, cell.packed_rows));
      }
    }
  }

  // Builds the steps of each group and each band of the filtered cells, and calls take(entry, band) for
  // those that have any pair.
  template <typename Take>
  void ForEachStaircase(std::span<const uint32_t> cells, Skip skip, const Take& take) {
    Band bands[kLinesAtOnce];
    size_t count = 0;
    const auto flush = [&] {
      for (size_t entry = 0; entry < entries_.size(); ++entry) ProjectQueries(entry, {bands, count});
      for (size_t place = 0; place < count; ++place) MeetBand(bands[place], place, skip, take);
      count = 0;
    };
    for (const uint32_t number : cells) {
      const PackedCell& cell = shard_.packed.cells[number];
      for (uint32_t panel = 0; cell.filtered && panel < cell.panels();) {
        bands[count] = Band(shard_, number, panel);
        panel = bands[count].end_panel;
        if (++count == kLinesAtOnce) flush();
      }
    }
    if (count > 0) flush();
  }

  // `place` is that of a band among those that the queries are projected for.
  float* QueryProjections(const Entry& entry, size_t place) const {
    return &query_projections_[place * most_packed_rows_ + entry.packed_row];
  }

  void ProjectQueries(size_t index, std::span<const Band> bands) {
    const Entry& entry = entries_[index];
    const QueryGroup& group = groups_.groups[entry.group];
    const size_t stride = groups_.stride;
    Projection onto[kLinesAtOnce];
    size_t count = 0;
    for (size_t place = 0; place < bands.size(); ++place) {
      const size_t number = index * kLinesAtOnce + place;
      Line& line = lines_[number] = DrawLine(shard_.space, group, groups_.centre(entry.group), bands[place],
                                             scratch_.data(), &line_codes_[number * 2 * stride]);
      line.is_needed = !AreApart(shard_.space, line, group, entry.lowest_floor, bands[place]);
      if (line.is_needed) onto[count++] = {&line, QueryProjections(entry, place)};
    }
    NoteShortcut("groups apart", count < bands.size());
    if (count == 0) return;
    Project<Form>(
        {groups_.panels_of(group), RoundUp(group.size, kPanelRows), stride / kGroupBytes, group.scale},
        stride, {onto, count});
  }

  template <typename Take>
  void MeetBand(const Band& band, size_t place, Skip skip, const Take& take) {
    for (size_t next = 0; next < entries_.size();) {
      const Entry* entries[kLinesAtOnce];
      Meeting meetings[kLinesAtOnce];
      Projection onto[kLinesAtOnce];
      size_t count = 0;
      for (; next < entries_.size() && count < kLinesAtOnce; ++next) {
        const Entry& entry = entries_[next];
        const Line& line = lines_[next * kLinesAtOnce + place];
        if (!line.is_needed || Skips(skip, entry, band.cell_number)) continue;
        const QueryGroup& group = groups_.groups[entry.group];
        float* projections = QueryProjections(entry, place);
        float* needs = &needs_[entry.packed_row];
        const float least =
            SetNeeds(shard_.space, line,
                     {group.size, projections, &floors_[entry.packed_row], &homes_[entry.packed_row]},
                     band.cell_number, needs);
        if (least > line.length * (band.radius + band.residual)) continue;
        entries[count] = &entry;
        meetings[count] = {
            &group, &line, projections, &floors_[entry.packed_row], needs, least, row_projections_[count]};
        onto[count] = {&line, row_projections_[count]};
        ++count;
      }
      if (count == 0) return;
      Project<Form>({band.panels, band.size, groups_.rungs.back() / kGroupBytes, band.scale}, groups_.stride,
                    {onto, count});
      for (size_t i = 0; i < count; ++i) {
        if (steps_.Build(meetings[i], band)) take(*entries[i], band);
      }
    }
  }

  const Staircase& staircase_;
  const PreparedShard& shard_;
  const QueryGroups& groups_;
  TopKState& top_k_;
  const std::span<const uint32_t> home_of_query_;
  Collector collector_;
  OpenBand band_;
  Steps steps_;
  Climber<Form> climber_;

  // Of the current batch. All but the entries and lines are by packed row.
  const size_t most_packed_rows_;
  std::vector<Entry> entries_;
  Array<float> floors_;
  Array<uint32_t> homes_;
  Array<float> needs_;
  Array<float> query_projections_;
  Array<Line> lines_;
  Array<int8_t> line_codes_;

  Array<float> scratch_;
  HWY_ALIGN float row_projections_[kLinesAtOnce][kMostCellRows + kPanelRows];
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
