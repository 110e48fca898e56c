#include "planner/usual_matches.h"

#include "base/choices.h"
#include "kernel/shard.h"
#include "partition/stretches.h"
#include "plan/spec.h"
#include "planner/block_sizing.h"

namespace nearjoin {
namespace {

constexpr uint32_t kFewestUsualMatches = 6;
constexpr uint32_t kRoomPerLikelyMatch = 4;  // Queries differ, and one that fills its room is searched again.
constexpr uint64_t kFewestCandidatesToGlance = 1 << 20;
constexpr uint64_t kGlancedBytes = 512 << 10;  // Of a stretch.
constexpr uint64_t kGlancedRowsPerQuery = 16;
constexpr uint32_t kLargestPlannedK = 64;
constexpr double kCandidateBytes = 16;  // Besides its label.
// A search may keep all its room, and then some, before it is known to be crowded. A merge copies it twice.
constexpr double kCopiesInBlock = 8;
constexpr double kCopiesInTile = 4;

// Otherwise crowded queries make the job begin again, since their block cannot be done in parts.
bool MaySplitBlocks(const Layout& layout) { return layout.passes() == 1; }

// Rows at near positions are often alike, and in a self-join the same. A glance has too many such pairs.
double MeanMatches(const Plan& plan, const Rows& queries, const Rows& base) {
  const auto near = [&](uint32_t query, uint32_t row) {
    return queries.positions()[query] + kGlancedStretchRows - base.positions()[row] < 2 * kGlancedStretchRows;
  };
  const double stand_for = static_cast<double>(ExpectedMatches(plan.base())) / base.size();
  const double sought = NeighboursSought(plan.spec());
  const std::vector floors(queries.size(), ThresholdOf(plan.spec()));
  Pool this_thread;
  const Shard shard({.pieces = {base.vectors()}, .metric = MetricOf(plan.spec()), .row_before = std::less()},
                    this_thread);
  const Hits hits =
      shard.Find({.queries = queries.vectors(),
                  .k = static_cast<uint32_t>(std::min<double>(sought / stand_for, base.size())) + 1,
                  .floors = floors,
                  .excluded = near},
                 this_thread);
  double matches = 0;
  for (size_t query = 0; query < queries.size(); ++query)
    matches += std::min(sought, stand_for * (hits.offsets[query + 1] - hits.offsets[query]));
  return matches / queries.size();
}

std::optional<Prediction> WithRoomFor(uint32_t matches, const JobShape& shape, const Tuning& tuning,
                                      const BestLayout& best) {
  JobShape usual = shape;
  usual.k = matches;
  auto prediction = best(usual, tuning);
  if (!prediction) return std::nullopt;
  if (!MaySplitBlocks(prediction->layout) && shape.k <= kEveryMatch) {
    if (shape.like.earlier != nullptr) return std::nullopt;
    if (auto with_room_for_k = best(shape, tuning)) return with_room_for_k;
  }
  prediction->layout.set_usual_matches(matches);
  return prediction;
}

}  // namespace

uint32_t LikelyMatches(Store& store, const Plan& plan, Pool& store_pool) {
  const JobSpec& spec = plan.spec();
  const uint64_t most = std::min<uint64_t>(spec.k(), ExpectedMatches(plan.base()));
  const bool may_bar_most = !spec.match_on().empty() || !spec.where().empty() || !spec.distinct_on().empty();
  if (!HasThreshold(spec) || (may_bar_most && spec.k() == kEveryMatch) || most == 0 ||
      ExpectedMatches(plan.queries()) == 0 ||
      !PaysInPlan("glance at matches", most > kLargestPlannedK && most * ExpectedMatches(plan.queries()) >=
                                                                      kFewestCandidatesToGlance))
    return 0;
  NoteShortcut("glance at matches");
  const uint64_t rows =
      std::clamp<uint64_t>(kGlancedBytes / (sizeof(float) * std::max(plan.base().dims(), 1U)),
                           kGlancedRowsPerQuery, kGlancedStretchRows);
  try {
    const Rows queries{Concatenate(Glance(store, plan.queries(), rows / kGlancedRowsPerQuery, store_pool))};
    const Rows base{Concatenate(Glance(store, plan.base(), rows, store_pool))};
    return queries.size() == 0 || base.size() == 0 ? 0
                                                   : static_cast<uint32_t>(MeanMatches(plan, queries, base));
  } catch (const Error& error) {
    // The task that reads those rows reports them, or has more room for them.
    if (error.kind() != ErrorKind::kInput && error.kind() != ErrorKind::kUsage) throw;
    return 0;
  }
}

std::optional<Prediction> ForUsualMatches(const JobShape& shape, const Tuning& tuning,
                                          const BestLayout& best) {
  if (const Layout* earlier = shape.like.earlier)
    return earlier->usual_matches() > 0 ? WithRoomFor(earlier->usual_matches(), shape, tuning, best)
                                        : best(shape, tuning);
  if (!shape.has_threshold || shape.k <= kFewestUsualMatches ||
      (shape.k <= kEveryMatch && !PaysInPlan("usual matches", shape.k > kLargestPlannedK)))
    return best(shape, tuning);
  uint32_t matches = std::min(kRoomPerLikelyMatch * shape.likely_matches, kMaxK + 1);
  if (matches >= shape.k) {
    if (auto with_room_for_k = best(shape, tuning)) return with_room_for_k;
    matches = shape.k / kRoomPerLikelyMatch;
  }
  for (; matches > kFewestUsualMatches; matches /= kRoomPerLikelyMatch) {
    if (auto prediction = WithRoomFor(matches, shape, tuning, best)) return prediction;
  }
  return WithRoomFor(kFewestUsualMatches, shape, tuning, best);
}

void BoundMatches(const MemoryBudget& budget, const Layout& layout, uint64_t most_matches, Bounds& bounds) {
  if (layout.usual_matches() == 0) return;
  const auto& [shape, fleet, tuning, working_bytes, holding_bytes, reads] = budget;
  const uint32_t workers = Survivors(layout.most_workers() > 0 ? layout.most_workers() : fleet.workers());
  const uint64_t spare =
      fleet.memory_bytes() - std::min(fleet.memory_bytes(), PeakBytes(budget, layout, workers));
  const double tiles = layout.streamed() == BASE_TABLE ? reads : layout.tiles_per_worker();
  const double blocks =
      std::min<double>(layout.blocks_per_worker(), DivideUp(shape.queries, layout.block_rows()));
  const double in_kernel = Shard::BytesToFind(1, shape.dims, 1001, /*threads=*/0) / 1000.0;
  const double bytes =
      (kCandidateBytes + shape.label_bytes()) * (kCopiesInBlock * blocks + kCopiesInTile * tiles) +
      in_kernel * tiles;
  const uint64_t planned = uint64_t{layout.span_rows()} * layout.usual_matches();
  uint64_t room = planned + static_cast<uint64_t>(spare / 2.0 / bytes);
  if (MaySplitBlocks(layout)) room = std::min(room, std::max(planned, kMaxSpanCandidates));
  if (MaySplitBlocks(layout) || layout.passes() > 1) room = SizeOf("matches", 100, room);
  bounds.set_span_candidates(std::min(room, uint64_t{1} << 28));
  bounds.set_span_id_bytes(bounds.span_id_bytes() + 2 * std::max(room, most_matches) * shape.label_bytes());
  bounds.set_spare_blocks(0);
}

}  // namespace nearjoin
