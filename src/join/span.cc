#include "join/span.h"

#include <algorithm>
#include <utility>

#include "base/arithmetic.h"
#include "base/checksum.h"
#include "base/count_up.h"
#include "join/id_room.h"
#include "join/many_matches.h"
#include "join/score_bounds.h"
#include "partition/task_io.h"
#include "plan/spec.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

void NameVisits(Round& round) {
  const QuerySubset* named = nullptr;
  uint64_t name = 0;
  for (Visit& visit : round.visits) {
    if (const QuerySubset& subset = *visit.subset; std::exchange(named, &subset) != &subset) {
      name = (subset.all_but ? 1 : 0) + (subset.probes.size() > 0 ? 2 : 0);
      for (const auto bytes :
           {std::as_bytes(std::span(subset.queries)), std::as_bytes(std::span(subset.probes.offsets)),
            std::as_bytes(std::span(subset.probes.values))})
        name = Checksum({reinterpret_cast<const char*>(bytes.data()), bytes.size()}, name);
    }
    visit.name = Hash(visit.stripe, name);
  }
}

void WeighExclusions(const Rows& queries, Round& round) {
  const auto bytes = BytesOfEachRow(*KeepColumns(queries.batch, queries.batch->num_columns() - 1, 1));
  for (Visit& visit : round.visits) {
    for (const uint32_t query : visit.subset->queries) visit.excluded_bytes += bytes[query];
  }
}

}  // namespace

bool RouteAlike(const Plan& plan, const Partition& one, const Partition& other) {
  for (uint32_t list = 0; one.deal() != other.deal() && list < ListsOf(plan); ++list) {
    if (!std::ranges::equal(one.deal()->PartsOf(list), other.deal()->PartsOf(list))) return false;
  }
  return true;
}

Span::Span(const Plan& plan, const Step& step, const Broadcasts& broadcasts,
           std::shared_ptr<const Partition> partition, const Block& block, size_t first, Pool& pool)
    : plan_(&plan),
      stripes_{step.pass() * plan.layout().stripes(), plan.layout().stripes()},
      neighbours_(NeighboursIn(plan, step.kind())),
      // Under APPROX the last neighbour steers the probes, so it must not depend on the order of the answers.
      spare_(broadcasts.router || step.kind() == Step::ANSWER_SAMPLE ? 0 : neighbours_ - plan.spec().k()),
      is_last_search_(step.writes_result()),
      partition_(std::move(partition)) {
  if (broadcasts.router && step.kind() != Step::ANSWER_SAMPLE) dues_.emplace();
  if (dues_ && broadcasts.probing->rule().has_margin()) margin_ = broadcasts.probing->rule().margin();
  // The remaining queries are cut into equal spans, so that the last is not tiny.
  const size_t left = block.queries.size() - first;
  const size_t most = SpanRowsWithProbes(
      plan, step.kind(),
      broadcasts.router ? std::optional<double>(broadcasts.probing->mean_probes()) : std::nullopt);
  const size_t offered = left == 0 ? 0 : DivideUp(left, DivideUp(left, most));
  Batch keyed = block.queries.batch->Slice(static_cast<int64_t>(first), static_cast<int64_t>(offered));
  itinerary_ = MakeItinerary(
      {plan, step, broadcasts, partition_, {keyed}, block.bearings.Slice(first, offered)}, pool);
  const size_t count = itinerary_->TakenOf(offered);
  keyed = keyed->Slice(0, static_cast<int64_t>(count));
  queries_ = QueriesOfTile(plan.spec(), {keyed});
  if (step.kind() != Step::ANSWER_SAMPLE && count > 0)
    share_of_room_ = static_cast<double>(count) / static_cast<double>(block.queries.size());
  if (count > 0) sum_of_positions_ = SumOfPositions(queries_.positions());
  best_ = block.best.Slice(first, count);
  thresholds_ = std::make_shared<const std::vector<double>>(ThresholdsOf(plan, {keyed}));
  floors_ = FloorsOf(best_, neighbours_, *thresholds_, spare_);
}

Span Span::Merged(const std::vector<VisitResult>& results) const {
  std::vector<PartialCandidates> found;
  uint64_t all_ids = BytesOfIds(best_);
  uint64_t most_ids = all_ids;
  for (const auto& [subset, candidates, stripe, fingerprint] : results) {
    Require(!stripe || fingerprint == partition_->fingerprints().at(*stripe),
            "all workers to cut the base alike");
    // Its holder may then have stopped early.
    if (AreCrowded(*plan_, size(), candidates, share_of_room_))
      throw CrowdedError(queries_, subset->Members(size()), candidates);
    all_ids += BytesOfIds(candidates);
    most_ids = std::max(most_ids, BytesOfIds(candidates));
    if (candidates.size() > 0) found.push_back({subset->Members(size()), candidates});
  }
  Span merged = *this;
  if (found.empty()) return merged;
  {
    // A merge copies all, and then the best.
    const RoomForIds room(*plan_, size(), most_ids, all_ids > most_ids ? all_ids + most_ids : 0);
    merged.best_ = Merge(best_, found, neighbours_);
  }
  if (AreCrowded(*plan_, size(), merged.best_, share_of_room_))
    throw CrowdedError(queries_, CountUpTo(size()), merged.best_);
  // They are copied once more when the block is written or handed on.
  const RoomForIds room(*plan_, size(), BytesOfIds(merged.best_), BytesOfIds(merged.best_));
  merged.floors_ = FloorsOf(merged.best_, neighbours_, *thresholds_, spare_);
  return merged;
}

std::pair<Span, Round> Span::NextRound(Pool& pool) const {
  Span next = *this;
  Round round;
  while (round.visits.empty() && (next.rest_ > 0 || next.rounds_begun_ < itinerary_->rounds())) {
    round = next.rest_ > 0 ? itinerary_->RestOfRound(next.rest_, floors_, pool)
                           : itinerary_->RoundAt(next.rounds_begun_++, floors_, pool);
    next.rest_ = round.rest;
    if (dues_)
      next.dues_ = {next.dues_->probes + round.dues.probes, next.dues_->everywhere + round.dues.everywhere};
  }
  NameVisits(round);
  if (dues_ && !plan_->exclusion_ranges().empty()) WeighExclusions(queries_, round);
  return {std::move(next), std::move(round)};
}

Span Span::Under(std::shared_ptr<const Partition> partition) const {
  Span same = *this;
  same.partition_ = std::move(partition);
  return same;
}

void Span::RequireAnswered(const MeetingsByStripe& met) const {
  if (dues_) dues_->RequireMet(met, *partition_, stripes_);
}

TileInput Span::TileFor(const QuerySubset& subset) const {
  TileInput tile = TileOf(subset, queries_, floors_);
  if (margin_) tile.floors = WithSieve(std::move(tile.floors), subset.Members(size()));
  return tile;
}

Floors Span::FloorsFor(std::span<const uint32_t> members) const {
  return margin_ ? WithSieve(FloorsAt(members, floors_), members) : FloorsAt(members, floors_);
}

Floors Span::WithSieve(Floors floors, std::span<const uint32_t> members) const {
  floors.set_margin(*margin_);
  for (const uint32_t query : members) floors.add_own_lists(itinerary_->own_lists()[query]);
  return floors;
}

uint64_t Span::SumOfSettled(const QuerySubset& subset, std::span<const uint32_t> doubted) const {
  const auto positions = queries_.positions();
  uint64_t sum = 0;
  for (const uint32_t query : subset.queries) sum += Hash(positions[query]);
  if (subset.all_but) sum = sum_of_positions_ - sum;
  if (doubted.empty()) return sum;
  const std::vector<uint32_t> members = subset.Members(size());
  for (const uint32_t place : doubted) sum -= Hash(positions[members.at(place)]);
  return sum;
}

TileInput TileOf(const QuerySubset& subset, const Rows& queries, const Floors& floors) {
  if (subset.SizeAmong(queries.size()) == queries.size()) return {queries, subset.probes, floors};
  const std::vector<uint32_t> members = subset.Members(queries.size());
  return {{Pick(queries.batch, members)}, subset.probes, FloorsAt(members, floors)};
}

Floors FloorsAt(std::span<const uint32_t> members, const Floors& floors) {
  Floors some;
  if (floors.has_margin()) some.set_margin(floors.margin());
  const auto pick = [&](const auto& all, auto& picked) {
    if (all.empty()) return;
    picked.Reserve(static_cast<int>(members.size()));
    for (const uint32_t query : members) *picked.Add() = all[static_cast<int>(query)];
  };
  pick(floors.merits(), *some.mutable_merits());
  pick(floors.own_lists(), *some.mutable_own_lists());
  pick(floors.id_keys(), *some.mutable_id_keys());
  pick(floors.tie_breakers(), *some.mutable_tie_breakers());
  return some;
}

}  // namespace nearjoin
