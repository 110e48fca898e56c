#include "cluster/worker/tile_search.h"

#include <utility>

#include "join/crowding.h"
#include "join/many_matches.h"
#include "plan/status.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

// A search counts its pairs as a whole, so its queries share them by their probes.
uint64_t PairsBefore(const Ragged<uint32_t>& probes, uint64_t pairs, size_t query) {
  if (probes.values.empty()) return query == 0 ? 0 : pairs;
  return static_cast<uint64_t>(static_cast<double>(pairs) *
                               (1.0 * probes.offsets[query] / probes.values.size()));
}

}  // namespace

std::optional<TileSearch::Outcome> TileSearch::Run(const Work& work, const Broadcasts& broadcasts,
                                                   const Partition& partition, const Address& self,
                                                   const std::atomic<bool>& is_wanted) const {
  std::optional<TileInput> tile = input();
  if (!tile) return std::nullopt;
  tile->is_wanted = &is_wanted;
  const bool is_joined = tickets.size() > 1;
  Scored scored;
  try {
    scored = work.Score(*stripe, broadcasts, StepAt(work.plan(), tickets.front().task.step).kind(), *tile);
  } catch (const Error& error) {
    if (!IsCrowdedError(error)) throw;
    // Joined tiles may each fit alone.
    if (is_joined) return std::nullopt;
    TileResult result;
    result.set_visit(tickets.front().visit);
    *result.mutable_crowding() = ToFailure(error);
    return Outcome{.results = {result}, .candidates = {Candidates::None(0)}};
  }
  const auto positions = tile->queries.positions();
  // The search may have stopped early, which an owner can tell only from a whole one. So each goes alone.
  if (is_joined && AreCrowded(work.plan(), positions.size(), scored.candidates)) return std::nullopt;
  Outcome outcome{.fetched = scored.fetched};
  for (size_t first = 0; const Ticket& ticket : tickets) {
    const size_t end = is_joined ? first + ticket.queries : positions.size();
    TileResult& result = outcome.results.emplace_back();
    result.set_visit(ticket.visit);
    result.set_stripe_fingerprint(stripe->fingerprint());
    result.set_pairs(PairsBefore(tile->probes, scored.pairs, end) -
                     PairsBefore(tile->probes, scored.pairs, first));
    result.mutable_doubted()->Assign(scored.doubted.begin(), scored.doubted.end());
    for (size_t query = first; query < std::min(end, tile->probes.size()); ++query)
      result.set_probes(result.probes() + SumOfProbes(positions[query], tile->probes[query], partition.deal(),
                                                      {ticket.stripe, 1}));
    Candidates& found = outcome.candidates.emplace_back(
        is_joined ? scored.candidates.Slice(first, end - first) : scored.candidates);
    if (ticket.owner != self && found.size() > 0)
      *result.mutable_candidates() = SealCandidates(std::exchange(found, {}), work.identity());
    first = end;
  }
  return outcome;
}

}  // namespace nearjoin
