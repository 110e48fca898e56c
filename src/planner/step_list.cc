#include "planner/step_list.h"

#include <algorithm>

#include "index/index_planner.h"
#include "partition/quarter.h"
#include "partition/row_weights.h"
#include "planner/index_layout.h"
#include "planner/sameness.h"
#include "table/snapshot.h"
#include "work/steps/family.h"

namespace nearjoin {
namespace {

void CutTables(Plan& plan) {
  Layout& layout = *plan.mutable_layout();
  const IndexInput* index = IndexOf(plan);
  auto chunks = StripesAreRuns(plan) || (index != nullptr && !plan.fleet().caches().empty())
                    ? CutFiles(index->table(), layout.chunk_rows())
                    : CutRanges(index != nullptr ? index->table() : plan.base(), layout.chunk_rows(),
                                BordersOfQuarter(plan));
  chunks = RowWeights(plan).Cut(chunks, layout.chunk_rows());
  // Tables are often sorted, and an index always is. Shuffled, the first chunks are a fair sample, and
  // dealing chunks in turn cannot give one stripe the same lists again and again.
  if ((index != nullptr || layout.deals_early()) && !StripesAreRuns(plan))
    std::ranges::sort(chunks, {}, [](const RowRange& chunk) { return Hash(chunk.first()); });
  std::ranges::stable_partition(chunks,
                                [&](const RowRange& chunk) { return IsInQuarter(plan, chunk.first()); });
  plan.mutable_chunks()->Assign(chunks.begin(), chunks.end());
  const auto ranges = CutRanges(plan.queries(), layout.range_rows());
  plan.mutable_query_ranges()->Assign(ranges.begin(), ranges.end());
  if (!plan.queries().has_ids() || ranges.empty()) layout.set_id_partitions(0);

  if (plan.exclusions().rows() > 0) {
    const auto pairs = CutRanges(plan.exclusions(), layout.exclusion_range_rows());
    plan.mutable_exclusion_ranges()->Assign(pairs.begin(), pairs.end());
  }

  // Every slot needs a chunk, and every stripe a slot. A filter or an empty index may leave none.
  if (chunks.empty()) layout.set_exchanges_base(false);
  if (layout.exchanges_base()) {
    layout.set_slots_per_stripe(std::min<size_t>(layout.slots_per_stripe(), chunks.size()));
  } else {
    layout.set_passes(1);
    layout.set_stripes(std::min<size_t>(layout.stripes(), chunks.size()));
  }
}

}  // namespace

void ListJoinSteps(Plan& plan) {
  CutTables(plan);
  // Stripes that workers still hold need no reader.
  const Experience& known = plan.fleet().experience();
  const bool are_held = known.stripes() > 0 && known.stripes_name() == NameOfStripes(plan);
  plan.mutable_layout()->set_answers_at_readers(UsesQuarter(plan) && StripesAreGathered(plan) && !are_held);
  if (!plan.query_ranges().empty()) return ListSteps(plan);
  // The base's invalid rows count even so.
  if (IndexOf(plan) == nullptr) AddReading(plan, Step::READ_BASE, plan.chunks_size(), Step::NOTHING);
}

void ListIndexSteps(Plan& plan) {
  const auto chunks = CutIndexChunks(plan);
  plan.mutable_chunks()->Assign(chunks.begin(), chunks.end());
  ListSteps(plan);
}

}  // namespace nearjoin
