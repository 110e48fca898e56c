#include "kernel/staircase/staircase.h"

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "base/choices.h"
#include "base/ragged.h"
#include "kernel/workers.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/staircase/staircase.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/staircase/group_scanner-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Returns how many of them are so near that they are likely to raise the floor.
size_t FindNearCells(const PreparedShard& shard, const QueryGroup& group, const float* point, float floor,
                     std::span<uint32_t> near) {
  const size_t stride = shard.space.stride();
  const bool dot = shard.space.metric() == Metric::kDot;
  std::vector<std::pair<float, uint32_t>> nearest;
  for (uint32_t cell = 0; cell < shard.packed.cells.size(); ++cell) {
    const float* centre = &shard.packed.centres[cell * stride];
    float remoteness = dot ? -Product(point, centre, stride) : SquaredDistance(point, centre, stride);
    if (!shard.packed.cells[cell].filtered) remoteness = -kNoFloor;
    if (nearest.size() == near.size() && remoteness >= nearest.back().first) continue;
    if (nearest.size() == near.size()) nearest.pop_back();
    nearest.emplace(std::ranges::upper_bound(nearest, std::pair(remoteness, cell)), remoteness, cell);
  }
  for (size_t i = 0; i < near.size(); ++i) near[i] = nearest[i].second;
  const auto is_far = [&](uint32_t cell) HWY_ATTR {
    const float longest = shard.packed.cells[cell].longest;
    const float ceiling = dot ? 0.5F * (group.length * group.length + longest * longest) : 0;
    return ceiling - SquaredDistance(point, &shard.packed.centres[cell * stride], stride) < floor;
  };
  return std::ranges::find_if(near, is_far) - near.begin();
}

// Which groups take the staircase. The samples are small and each way reads the whole shard, so all go one
// way unless parting them is clearly quicker, for the whole search or for the groups that leave.
std::vector<bool> Choose(const PreparedShard& shard, const std::vector<GroupCost>& costs) {
  constexpr float kCostToReadByte = 30;
  constexpr float kCaution = 1.15F;
  float by_staircase = 0;
  float by_scanner = 0;
  const float reading = kCostToReadByte * static_cast<float>(shard.packed.codes.size());
  float parted = reading;
  float clear_gains = 0;
  std::vector<bool> pays;
  for (const GroupCost& cost : costs) {
    by_staircase += kCaution * cost.staircase;
    by_scanner += cost.scanner;
    parted += kCaution * std::min(kCaution * cost.staircase, cost.scanner);
    if (cost.HasClearGain()) clear_gains += cost.scanner - kCaution * cost.staircase;
    pays.push_back(kCaution * cost.staircase < cost.scanner);
  }
  if (shard.force_staircase || std::min(by_staircase, by_scanner) <= parted) {
    const bool all = shard.force_staircase || by_staircase < by_scanner;
    for (size_t i = 0; i < costs.size(); ++i)
      pays[i] = all || (clear_gains > reading && costs[i].HasClearGain());
  }
  for (auto&& of_group : pays) of_group = Pays("staircase", of_group);
  return pays;
}

// Runs of the chosen groups, with about as many packed rows each.
Ragged<uint32_t> CutIntoBatches(const QueryGroups& groups, std::vector<uint32_t> chosen) {
  const auto packed_rows_of = [&](uint32_t group) { return RoundUp(groups.groups[group].size, kPanelRows); };
  size_t total = 0;
  for (const uint32_t group : chosen) total += packed_rows_of(group);
  const size_t each =
      DivideUp(total, DivideUp(total, SizeOf("batch of groups", kPanelRows, kBatchPackedRows)));
  Ragged<uint32_t> batches{.values = std::move(chosen)};
  size_t packed_rows = 0;
  for (size_t i = 0; i < batches.values.size(); ++i) {
    packed_rows += packed_rows_of(batches.values[i]);
    if (packed_rows == total || packed_rows >= each * batches.offsets.size())
      batches.offsets.push_back(i + 1);
  }
  return batches;
}

template <typename Form>
std::vector<uint32_t> ScanAs(const Staircase& staircase, std::span<uint32_t> homes) {
  constexpr size_t kTasksPerThread = 16;
  const QueryGroups& groups = staircase.groups;
  const auto make = [&] { return std::make_unique<GroupScanner<Form>>(staircase, homes); };
  std::vector<GroupCost> costs(groups.groups.size());
  // If few rows count, a home gives no floor to judge by.
  const Search& search = staircase.top_k.search();
  const bool meets_near_first = search.distinct || !search.condition.empty();
  if (meets_near_first)
    ShareOut(costs.size(), staircase.pool, make,
             [&](const auto& scanner, size_t group) { scanner->MeetNear(group); });
  ShareOut(costs.size(), staircase.pool, make,
           [&](const auto& scanner, size_t group) { costs[group] = scanner->Estimate(group); });
  const std::vector<bool> pays = Choose(staircase.top_k.shard(), costs);
  std::vector<uint32_t> chosen;
  std::vector<uint32_t> declined;
  for (uint32_t group = 0; group < pays.size(); ++group) {
    const std::span<const uint32_t> members = groups.MembersOf(groups.groups[group]);
    if (pays[group]) chosen.push_back(group);
    if (!pays[group]) declined.insert(declined.end(), members.begin(), members.end());
  }
  NoteShortcut("declined staircase", !declined.empty());
  if (meets_near_first) {
    for (const uint32_t query : declined) {
      staircase.top_k.ForgetRows(query);
      homes[query] = kNoHome;
    }
  }
  if (chosen.empty()) return declined;
  if (!meets_near_first)
    ShareOut(chosen.size(), staircase.pool, make,
             [&](const auto& scanner, size_t i) { scanner->MeetNear(chosen[i]); });

  // Tasks on the same cells are adjacent, so that threads share them in the cache.
  const Ragged<uint32_t> batches = CutIntoBatches(groups, std::move(chosen));
  const size_t cells = staircase.top_k.shard().packed.cells.size();
  const size_t threads = staircase.pool.width();
  const size_t ranges =
      threads == 1 ? 1 : std::min(cells, DivideUp(threads * kTasksPerThread, batches.size()));
  ShareOut(ranges * batches.size(), staircase.pool, make, [&](const auto& scanner, size_t task) {
    const size_t range = task / batches.size();
    scanner->MeetOthers(
        batches[task % batches.size()],
        {static_cast<uint32_t>(cells * range / ranges), static_cast<uint32_t>(cells * (range + 1) / ranges)});
  });
  return declined;
}

std::vector<uint32_t> ScanGroups(const Staircase& staircase, std::span<uint32_t> homes) {
#if HWY_TARGET == HWY_AVX3
  if (staircase.groups.by_matrix) return ScanAs<Form<false, false, true>>(staircase, homes);
#endif
  return WithForm<false>(staircase.top_k.shard().space.vnni(),
                         [&]<typename Form>(Form) { return ScanAs<Form>(staircase, homes); });
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {

HWY_EXPORT(FindNearCells);
HWY_EXPORT(ScanGroups);

constexpr size_t kMostNearCells = 32;

Staircase::Staircase(QueryPoints& queries, const QueryGroups& groups, TopKState& top_k, Pool& pool)
    : queries(queries),
      top_k(top_k),
      pool(pool),
      groups(groups),
      most_near_(std::min(kMostNearCells, DivideUp(top_k.shard().packed.cells.size(), 16))),
      near_counts_(groups.groups.size(), most_near_),
      near_cells_(groups.groups.size() * most_near_) {
  pool.ParallelFor(groups.groups.size(), [&](size_t group) {
    const QueryGroup& own = groups.groups[group];
    float mean_floor = 0;
    for (const uint32_t query : groups.MembersOf(own))
      mean_floor += top_k[query].Floor() / static_cast<float>(own.size);
    near_counts_[group] = HWY_DYNAMIC_DISPATCH(FindNearCells)(top_k.shard(), own, groups.centre(group),
                                                              mean_floor, NearCells(group));
  });
}

uint64_t Staircase::BytesFor(uint64_t queries, uint32_t dims, uint32_t k, size_t threads) {
  const uint64_t per_row = OddLines(dims) + 16 + kMostRungs * sizeof(float);
  const uint64_t found =
      EstimateLists::BytesFor(1, 2 * HWY_NAMESPACE::kMostSuspects + TopKState::MostWaiting(dims, k));
  const uint64_t groups = QueryGroups::MostGroups(queries);
  const uint64_t packed_rows =
      std::min(HWY_NAMESPACE::kBatchPackedRows + kMostGroupQueries, queries + groups * kPanelRows);
  const uint64_t per_line = sizeof(HWY_NAMESPACE::Line) + 2 * StrideOf(dims);
  const uint64_t batch = (3 + HWY_NAMESPACE::kLinesAtOnce) * sizeof(float) * packed_rows +
                         HWY_NAMESPACE::kLinesAtOnce * per_line * std::min(groups, packed_rows / kPanelRows);
  const uint64_t per_thread = sizeof(HWY_NAMESPACE::GroupScanner<HWY_NAMESPACE::Form<false, false>>) +
                              RoundUp(MostCellRows(StrideOf(dims)), kPanelRows) * per_row + batch +
                              (kMostGroupQueries + kPanelRows + 24) * RoundUp(dims, MatrixTile::kDepth) +
                              found + Collector::BytesFor(dims, k);
  return QueryGroups::BytesFor(queries, dims, threads) + 16 * queries + threads * per_thread;
}

void Staircase::SuggestHomes(std::span<uint32_t> home_of_query) const {
  for (size_t group = 0; group < groups.groups.size(); ++group) {
    for (const uint32_t query : groups.MembersOf(groups.groups[group]))
      home_of_query[query] = NearestCell(group);
  }
}

std::vector<uint32_t> Staircase::Scan(std::span<uint32_t> home_of_query) {
  return HWY_DYNAMIC_DISPATCH(ScanGroups)(*this, home_of_query);
}

}  // namespace nearjoin::kernel
#endif
