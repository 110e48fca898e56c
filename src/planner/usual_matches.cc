#include "planner/usual_matches.h"

#include "base/choices.h"
#include "kernel/shard.h"
#include "plan/spec.h"
#include "planner/block_sizing.h"

namespace nearjoin {
namespace {

constexpr uint32_t kUsualMatches = 6;
constexpr uint32_t kLargestPlannedK = 64;
constexpr double kCandidateBytes = 16;  // Besides its label.
// A search may keep all its room, and then some, before it is known to be crowded. A merge copies it twice.
constexpr double kCopiesInBlock = 8;
constexpr double kCopiesInTile = 4;

// Otherwise crowded queries fail the job, since their block cannot be done in parts.
bool MaySplitBlocks(const Layout& layout) { return layout.passes() == 1 && layout.streamed() != BASE_TABLE; }

}  // namespace

std::optional<Prediction> ForUsualMatches(const JobShape& shape, const Tuning& tuning,
                                          const BestLayout& best) {
  const Layout* earlier = shape.like.earlier;
  const bool wants_all = shape.k > kEveryMatch;
  const bool pays = earlier != nullptr ? earlier->usual_matches() > 0
                                       : wants_all || PaysInPlan("usual matches", shape.k > kLargestPlannedK);
  if (!shape.has_threshold || shape.k <= kUsualMatches || !pays) return best(shape, tuning);
  JobShape usual = shape;
  usual.k = kUsualMatches;
  auto prediction = best(usual, tuning);
  if (!prediction) return std::nullopt;
  if (!MaySplitBlocks(prediction->layout) && !wants_all) {
    if (earlier != nullptr) return std::nullopt;
    if (auto with_room_for_k = best(shape, tuning)) return with_room_for_k;
  }
  if (prediction->layout.streamed() == BASE_TABLE && tuning.stream() == NO_TABLE) {
    Tuning unstreamed = tuning;
    unstreamed.set_passes(1);
    if (auto kept = best(usual, unstreamed); kept && MaySplitBlocks(kept->layout)) prediction = kept;
  }
  prediction->layout.set_usual_matches(kUsualMatches);
  return prediction;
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
  if (MaySplitBlocks(layout))
    room = SizeOf("matches", 100, std::min(room, std::max(planned, kMaxSpanCandidates)));
  bounds.set_span_candidates(std::min(room, uint64_t{1} << 28));
  bounds.set_span_id_bytes(bounds.span_id_bytes() + 2 * std::max(room, most_matches) * shape.label_bytes());
  bounds.set_spare_blocks(0);
}

}  // namespace nearjoin
