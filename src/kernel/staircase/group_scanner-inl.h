// One thread's meetings of groups and cells. Compiled once for each target.
#if defined(NEARJOIN_KERNEL_GROUP_SCANNER_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARJOIN_KERNEL_GROUP_SCANNER_INL_H
#undef NEARJOIN_KERNEL_GROUP_SCANNER_INL_H
#else
#define NEARJOIN_KERNEL_GROUP_SCANNER_INL_H
#endif

#include <algorithm>
#include <span>
#include <vector>

#include "base/error.h"
#include "base/hash.h"
#include "kernel/staircase/climber-inl.h"
#include "kernel/staircase/staircase.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// A batch is the groups that meet a cell while it is in the cache. All but the last have at most so many
// slots.
inline constexpr size_t kBatchSlots = 8192;

// What all cells would cost a group, in the unit of VisitCost.
struct GroupCost {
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
        steps_(shard_.space, groups_),
        climber_(groups_, steps_, band_, top_k_, collector_),
        floors_(kBatchSlots + kMostGroupQueries),
        homes_(floors_.size()) {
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
    float cost = 0;
    float scanner_cost = 0;
    for (size_t i = 0; i < count; ++i) {
      const uint32_t cell = (i * cells + Hash(number, i) % cells) / count;
      if (!shard_.packed.cells[cell].filtered) continue;
      float scanner_dims = 0;
      for (const uint32_t query : sampled) {
        const VisitCost visit = CostOfVisit(top_k_, query, cell);
        scanner_cost += visit.total;
        scanner_dims += visit.dims / kSampledQueries;
      }
      for (uint32_t panel = 0; panel < shard_.packed.cells[cell].panels();) {
        panel = band_.Select(cell, panel);
        cost += CostOfBand(number, scanner_dims);
      }
    }
    const float scale = static_cast<float>(cells) / static_cast<float>(count);
    return {scale * cost, scale * scanner_cost * static_cast<float>(group.size) / kSampledQueries};
  }

  // The nearest cells come first, for floors close to the final ones.
  void MeetNear(uint32_t group) {
    const Entry entry = Load({&group, 1}).front();
    for (const uint32_t cell : staircase_.NearCells(group)) Meet({&entry, 1}, cell);
  }

  void MeetOthers(std::span<const uint32_t> batch, CellRange cells) {
    const std::vector<Entry> entries = Load(batch);
    std::vector<Entry> waiting;
    for (uint32_t cell = cells.begin; cell < cells.end; ++cell) {
      waiting.clear();
      for (const Entry& entry : entries) {
        if (std::ranges::count(staircase_.NearCells(entry.group), cell) == 0) waiting.push_back(entry);
      }
      Meet(waiting, cell);
    }
  }

 private:
  // A group of the current batch, with its floors and homes by slot.
  struct Entry {
    uint32_t group;
    float* floors;
    const uint32_t* homes;
  };

  // Other threads may raise the floors later, which only costs this one some work.
  std::vector<Entry> Load(std::span<const uint32_t> batch) {
    std::vector<Entry> entries;
    size_t slot = 0;
    for (const uint32_t group : batch) {
      entries.push_back({group, &floors_[slot], &homes_[slot]});
      for (const uint32_t query : groups_.MembersOf(groups_.groups[group])) {
        floors_[slot] = top_k_[query].Floor();
        homes_[slot++] = home_of_query_[query];
      }
      for (; slot % kPanelRows != 0; ++slot) {
        floors_[slot] = -kNoFloor;
        homes_[slot] = 0;
      }
    }
    return entries;
  }

  // In the unit of VisitCost, for the only group of the batch.
  float CostOfBand(uint32_t number, float scanner_dims) {
    const auto dims = static_cast<float>(groups_.rungs.back());
    const float projecting = 4 * dims * static_cast<float>(groups_.groups[number].size + band_.size);
    if (!steps_.Build(number, floors_.data(), homes_.data(), band_)) return projecting;
    float cost = projecting + 1e5F + (1500 + 15 * dims) * static_cast<float>(steps_.row_count);
    // Only the nearest pairs are left, and they need longer prefixes than the usual one.
    const float per_pair = 0.35F * dims + 0.7F * scanner_dims + 10;
    for (size_t i = 0; i < steps_.query_count; ++i) {
      // Where one scale is too coarse for a query, a tenth or so of its pairs become suspects.
      const bool coarse = steps_.IsCoarseFor(floors_[steps_.queries[i] & kSlotMask]);
      cost += 3000 + static_cast<float>(steps_.Reach(i)) * (coarse ? 4 * dims + 500 : per_pair);
    }
    return cost;
  }

  void Meet(std::span<const Entry> entries, uint32_t number) {
    const PackedCell& cell = shard_.packed.cells[number];
    if (!cell.filtered) return MeetUnfiltered(entries, number);
    for (uint32_t panel = 0; panel < cell.panels();) {
      panel = band_.Select(number, panel);
      for (const Entry& entry : entries) {
        if (!steps_.Build(entry.group, entry.floors, entry.homes, band_)) continue;
        band_.Unpack();
        climber_.Climb(groups_.groups[entry.group], entry.floors);
      }
    }
  }

  void MeetUnfiltered(std::span<const Entry> entries, uint32_t number) {
    const PackedCell& cell = shard_.packed.cells[number];
    for (const Entry& entry : entries) {
      for (const uint32_t query : groups_.MembersOf(groups_.groups[entry.group])) {
        if (home_of_query_[query] == number) continue;
        collector_.OfferUnfiltered(query, shard_.packed.row_of_slot.Span(cell.first_slot, cell.slots));
      }
    }
  }

  const Staircase& staircase_;
  const PreparedShard& shard_;
  const QueryGroups& groups_;
  TopKState& top_k_;
  const std::span<const uint32_t> home_of_query_;
  Collector collector_;
  Band band_;
  Steps<Form> steps_;
  Climber<Form> climber_;
  Array<float> floors_;
  Array<uint32_t> homes_;
};

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
