#include "join/crowding.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "join/id_room.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr int64_t kSetsOfCrowded = 4;

}  // namespace

double FullnessOf(const Plan& plan, const Candidates& best) {
  const auto share = [](uint64_t used, uint64_t room) {
    return room == 0 ? 0 : static_cast<double>(used) / static_cast<double>(room);
  };
  return std::max(share(best.size(), plan.bounds().span_candidates()),
                  share(BytesOfIds(best), plan.bounds().span_id_bytes()));
}

std::optional<Amendment> SmallerBlocks(const Plan& plan, const Step& step, const Error& error) {
  const Layout& layout = plan.layout();
  const uint64_t rows = std::min<uint64_t>(layout.block_rows(), MostMatches(plan.queries()));
  const bool has_sets = layout.passes() == 1 && layout.streamed() != BASE_TABLE;
  if (has_sets || rows <= 1 || step.kind() == Step::ROUTE_EXCLUSIONS) return std::nullopt;
  NoteShortcut("smaller blocks");
  Amendment amendment;
  amendment.set_most_block_rows(DivideUp(rows, kSetsOfCrowded));
  // A block's room follows its rows, and must grow instead.
  if (layout.passes() > 1) amendment.set_likely_matches(kSetsOfCrowded * layout.usual_matches());
  amendment.set_cause(
      std::format("its blocks shrink to {} queries, since {}", amendment.most_block_rows(), error.what()));
  return amendment;
}

void QuerySets::Narrow(const arrow::RecordBatch& next, Selection& pairs) const {
  // Its pairs have passed the bound of a partition.
  if (is_lone_) pairs.set_most_bytes(INT64_MAX);
  if (is_whole_) return;
  const Selection all = pairs;
  pairs.clear_ranges();
  for (Selection::Range range : all.ranges()) {
    range.set_first(std::max(range.first(), KeysOf(next).front()));
    range.set_last(std::min(range.last(), KeysOf(next).back()));
    if (range.first() <= range.last()) *pairs.add_ranges() = range;
  }
}

void QuerySets::Shrink() {
  NoteShortcut("crowded block");
  is_lone_ = AreFewest(plan_, count_);
  if (is_lone_) return;
  is_whole_ = false;
  count_ = DivideUp(count_, kSetsOfCrowded);
}

void QuerySets::Advance(double fullness) {
  is_lone_ = false;
  left_ -= count_;
  count_ = std::min(left_, kSetsOfCrowded * fullness < 1 ? 2 * count_ : count_);
}

}  // namespace nearjoin
