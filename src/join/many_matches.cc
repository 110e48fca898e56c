#include "join/many_matches.h"

#include <algorithm>
#include <cmath>
#include <format>
#include <utility>

#include "base/choices.h"
#include "base/count_up.h"
#include "ivf/router.h"
#include "join/block.h"
#include "join/crowding.h"
#include "join/span.h"
#include "plan/spec.h"
#include "table/file/columns.h"

namespace nearjoin {
namespace {

// A search takes memory for its k on every thread, however few rows it finds.
constexpr uint64_t kLargestFirstK = 1024;
constexpr uint64_t kGrowth = 8;

TileInput SomeOf(const TileInput& tile, std::span<const uint32_t> queries) {
  QuerySubset subset{{queries.begin(), queries.end()}};
  for (size_t member = 0; tile.probes.size() > 0 && member < queries.size(); ++member)
    subset.probes.Append(tile.probes[queries[member]]);
  return TileOf(subset, tile.queries, tile.floors);
}

uint32_t CountOf(const Candidates& candidates, size_t query) {
  return candidates.offsets[query + 1] - candidates.offsets[query];
}

}  // namespace

uint32_t NeighboursIn(const Plan& plan, Step::Kind kind) {
  return kind == Step::ANSWER_SAMPLE ? NeighboursOfSample(plan.spec()) : NeighboursSought(plan.spec());
}

uint32_t PlannedNeighbours(const Plan& plan) {
  return plan.layout().usual_matches() > 0 ? plan.layout().usual_matches() : NeighboursSought(plan.spec());
}

uint32_t SpanRowsIn(const Plan& plan, Step::Kind kind) {
  const uint32_t rows = plan.layout().span_rows();
  if (kind != Step::ANSWER_SAMPLE || plan.layout().usual_matches() == 0) return rows;
  return std::clamp<uint64_t>(plan.bounds().span_candidates() / NeighboursIn(plan, kind), 1, rows);
}

uint32_t SpanRowsWithProbes(const Plan& plan, Step::Kind kind, std::optional<double> rule_probes) {
  const double probes = [&]() -> double {
    // A span whose queries probe still more is cut short.
    if (rule_probes) return 1.1 * *rule_probes;
    // A query that meets every row of a large key probes each of that key's lists.
    if (!plan.approx().large_keys().empty()) return plan.approx().lists();
    return kind == Step::ANSWER_SAMPLE ? ivf::kMostSurrounding * plan.approx().lists() : 0;
  }();
  return std::min<double>(SpanRowsIn(plan, kind), std::ceil(MostProbes(plan) / std::max(1.0, probes)));
}

Scored FindMatches(const Plan& plan, Step::Kind kind, const TileInput& tile,
                   const std::function<Scored(const TileInput&, uint32_t k)>& best) {
  const uint64_t sought = NeighboursIn(plan, kind);
  const size_t queries = tile.queries.size();
  if (plan.layout().usual_matches() == 0 || !tile.errors.empty() || queries == 0) return best(tile, sought);
  const uint64_t room = plan.bounds().span_candidates();
  const uint64_t largest = std::max<uint64_t>(kLargestFirstK, plan.layout().usual_matches());
  uint64_t k = std::min(sought, std::clamp<uint64_t>(room / queries, 1, SizeOf("first k", 1, largest)));
  Scored scored = best(tile, k);
  for (std::vector<uint32_t> full = CountUpTo(queries); k < sought;) {
    std::erase_if(full, [&](uint32_t query) { return CountOf(scored.candidates, query) < k; });
    if (full.empty()) break;
    NoteShortcut("more matches");
    k = std::min(sought, kGrowth * k);
    for (std::span<const uint32_t> left = full; !left.empty();) {
      if (kind != Step::ANSWER_SAMPLE && AreCrowded(plan, queries, scored.candidates)) return scored;
      const auto some = left.first(std::clamp<size_t>(room / k, 1, left.size()));
      const PartialCandidates more{{some.begin(), some.end()}, best(SomeOf(tile, some), k).candidates};
      scored.candidates = Merge(scored.candidates, {&more, 1}, k);
      left = left.subspan(some.size());
    }
  }
  return scored;
}

bool AreCrowded(const Plan& plan, size_t queries, const Candidates& candidates, double share) {
  return plan.layout().usual_matches() > 0 && !AreFewest(plan, queries) &&
         static_cast<double>(candidates.size()) >
             share * static_cast<double>(plan.bounds().span_candidates());
}

Error CrowdedError(const Rows& queries, std::span<const uint32_t> rows, const Candidates& candidates) {
  const uint32_t most = std::ranges::max(CountUpTo(rows.size()), {},
                                         [&](uint32_t query) { return CountOf(candidates, query); });
  return {
      ErrorKind::kUsage,
      std::format("the job does not fit: a block's matches outgrow a worker's memory, and query '{}' alone "
                  "has {} or more",
                  table::IdText(*queries.batch->column(Rows::kId), rows[most]), CountOf(candidates, most)),
      std::string(kCrowdedHint)};
}

}  // namespace nearjoin
