#include "cluster/worker/owner.h"

#include <cmath>
#include <map>
#include <ranges>
#include <utility>

#include "base/choices.h"
#include "cluster/worker/spread_order.h"
#include "join/many_matches.h"
#include "plan/status.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

// Answers are merged into new floors once their number has grown by this share.
constexpr double kMergeGrowth = 0.25;
// Or once they have so many rows, as multiples of k for each query.
constexpr double kWorthwhileRows = 0.2;
constexpr double kMostUnmergedRows = 2;
constexpr double kMostUnmergedRowsOfMany = 0.5;  // With an elevator, for which many blocks are open.
constexpr uint32_t kFewBlocks = 8;
constexpr uint64_t kFewValues = 1 << 18;
// With more columns on their way, a slow link starves connections until TCP drops them with all that they
// hold.
constexpr uint64_t kColumnBytesAtOnce = 256 << 10;
constexpr uint64_t kLeastFetchesAtOnce = 2;

}  // namespace

Future<Yield> Owner::Run(std::vector<Batch> inputs) {
  const std::shared_ptr<const Work> work = context_.work;
  const Step& step = StepAt(work->plan(), task_.step);
  const Task task = task_.ToProto();
  if (!relay_.broadcasts().router || !relay_.partition()) co_await AwaitFinalDeal();
  auto block = co_await Compute([=, &step, broadcasts = relay_.broadcasts(), inputs = std::move(inputs)] {
    const Role role = RoleOf(*work, task, broadcasts);
    return std::make_shared<const Block>(
        OpenBlock(work->plan(), step, role, broadcasts, inputs, work->pool()));
  });

  std::vector<Candidates> best;
  MeetingsByStripe met;
  std::vector<std::string> waypoints;
  for (size_t first = 0; first < block->queries.size(); first += std::exchange(span_, nullptr)->size()) {
    round_ = co_await BeginSpan(block, first);
    while (!round_.visits.empty() || !delivery_.is_idle() || !unmerged_.empty() ||
           delivery_.parking().awaits_floors())
      round_ = co_await Travel();
    best.push_back(co_await Compute([span = span_, met = checkpointer_->meetings()] {
      span->RequireAnswered(met);
      return span->best();
    }));
    for (const auto [stripe, sum] : checkpointer_->meetings()) met[stripe] += sum;
    counters_.set_pairs(counters_.pairs() + checkpointer_->skipped_pairs());
    if (!checkpointer_->stored_url().empty()) waypoints.push_back(checkpointer_->stored_url());
    checkpointer_.reset();
  }
  co_await AwaitFinalDeal();
  const Broadcasts broadcasts = relay_.broadcasts();
  block = co_await Compute([=, &step, partition = relay_.partition(), best = std::move(best)] {
    return std::make_shared<const Block>(
        Searched(work->plan(), step, broadcasts, *partition, *block, best, met));
  });

  std::vector<WrittenPart> parts;
  if (step.writes_result()) parts = co_await Write(block);
  const auto close = [=] {
    DeleteWaypoints(*work, waypoints);
    return CloseBlock(*work, task, *block, broadcasts);
  };
  Yield yield = co_await scope_.Persist(close, context_.OnError(task_));
  fullness_ = FullnessOf(work->plan(), block->best);
  counters_.set_tiles_redone(delivery_.tiles_redone());
  *yield.receipt.mutable_counters() = counters_;
  for (const WrittenPart& part : parts) part.AddTo(yield.receipt);
  co_return yield;
}

Future<> Owner::AwaitFinalDeal() {
  return scope_.Expect(
      [this](const auto& go_on) { relay_.When(BroadcastForStripes(context_.plan()), scope_, go_on); });
}

Future<Round> Owner::Route(std::shared_ptr<const Block> block, size_t first) {
  auto [span,
        round] = co_await Compute([work = context_.work, step = task_.step, broadcasts = relay_.broadcasts(),
                                   partition = relay_.partition(), block, first] {
    return Span(work->plan(), StepAt(work->plan(), step), broadcasts, partition, *block, first, work->pool())
        .NextRound(work->pool());
  });
  // Any answers so far were for other visits.
  span_ = std::make_shared<const Span>(std::move(span));
  checkpointer_.emplace(context_);
  unmerged_.clear();
  unmerged_rows_ = 0;
  co_return std::move(round);
}

Future<Round> Owner::BeginSpan(std::shared_ptr<const Block> block, size_t first) {
  Parking& parking = delivery_.parking();
  const bool is_early = !relay_.Has(BroadcastForStripes(context_.plan()));
  const std::shared_ptr<const Partition> early = relay_.partition();
  Round round = co_await Route(block, first);
  if (is_early) {
    NoteShortcut("early blocks");
    parking.Park(round.visits);
    co_await AwaitFinalDeal();
    span_ = std::make_shared<const Span>(span_->Under(relay_.partition()));
  }
  if (is_early && !RouteAlike(context_.plan(), *early, *relay_.partition())) {
    NoteShortcut("rerouted blocks");
    round = co_await Route(block, first);
    std::set<uint64_t> names;
    for (const Visit& visit : round.visits) names.insert(visit.name);
    delivery_.KeepOnly(names);
    names = delivery_.OpenNames();
    std::erase_if(round.visits, [&](const Visit& visit) { return names.contains(visit.name); });
  }
  // With an elevator, all visits of a round open at once, and leaving some out later would save less.
  const bool expects_waypoint = context_.loses_blocks || (context_.layout().has_elevator() && !is_early);
  co_await checkpointer_->Look(StepAt(context_.plan(), task_.step), *span_, relay_.partition(),
                               expects_waypoint);
  co_return round;
}

void Owner::CatchUp() {
  std::vector<Visit>& visits = round_.visits;
  Parking& parking = delivery_.parking();
  std::ranges::move(parking.TakeReturned(), std::back_inserter(visits));
  if (auto saved = checkpointer_->CatchUp()) {
    const auto skips = std::bind_front(&Checkpointer::Skips, &*checkpointer_);
    std::erase_if(visits, skips);
    std::erase_if(away_, skips);
    parking.Recall(skips);
    unmerged_rows_ += saved->candidates.size();
    unmerged_.push_back(*std::move(saved));
  }
}

Future<Round> Owner::Travel() {
  std::vector<Visit>& visits = round_.visits;
  Parking& parking = delivery_.parking();
  std::erase_if(visits, std::bind_front(&Checkpointer::Skips, &*checkpointer_));
  CatchUp();
  parking.Park(visits);
  ArrangeVisits();

  for (opened_ = merged_ = 0;;) {
    CatchUp();
    if (parking.awaits_floors()) {
      const auto away = std::ranges::stable_partition(
          visits, [](const Visit& visit) { return visit.place != Visit::kAway; });
      std::ranges::move(away, std::back_inserter(away_));
      visits.erase(away.begin(), away.end());
    }
    OpenVisits();
    const bool has_floors = parking.awaits_floors() && !delivery_.AwaitsHome() &&
                            std::ranges::count(visits, Visit::kHome, &Visit::place) == 0;
    const bool ends_round = visits.empty() && away_.empty() && delivery_.is_idle();
    const bool saves = !round_.rests_on_floors && !unmerged_.empty() && checkpointer_->IsDue(*span_);
    if (!ends_round && !has_floors && !saves && !ShouldMerge()) {
      co_await scope_.Expect([this](const auto& wake) { on_result_ = wake; });
      continue;
    }
    // Every other visit that was counted has its answer among those that are merged next, or were before.
    if (saves) checkpointer_->NoteAllBut(delivery_.OpenNames());
    unmerged_rows_ = 0;
    const auto results = std::make_shared<const std::vector<VisitResult>>(std::exchange(unmerged_, {}));
    auto [span, next] = co_await Compute([work = context_.work, span = span_, ends_round, results] {
      const Span merged = span->Merged(*results);
      return ends_round ? merged.NextRound(work->pool()) : std::pair(merged, Round());
    });
    span_ = std::make_shared<const Span>(std::move(span));
    if (saves && !(ends_round && next.visits.empty())) checkpointer_->Save(span_);
    if (has_floors) {
      parking.GiveFloors();
      std::ranges::move(std::exchange(away_, {}), std::back_inserter(visits));
      ArrangeVisits();
    }
    parking.RaiseFloors();
    if (ends_round) co_return std::move(next);
    merged_ += results->size();
  }
}

bool Owner::HasNoHome() const {
  return round_.widens && !context_.plan().has_approx() && relay_.partition()->deal() == nullptr;
}

bool Owner::DecidesTheShuffle() const {
  const Snapshot& queries = context_.plan().queries();
  return HasNoHome() && StepAt(context_.plan(), task_.step).tasks() <= kFewBlocks &&
         queries.rows() * queries.dims() <= kFewValues;
}

// The last goes first. The stripes seen so far must be a fair sample for the floors.
void Owner::ArrangeVisits() {
  const uint64_t seed = context_.runtime.Random();
  if (DecidesTheShuffle()) {
    std::ranges::sort(round_.visits, std::greater(), [&](const Visit& visit) {
      return PlaceInSpreadOrder((visit.stripe + seed / 2) % context_.layout().stripes());
    });
    return;
  }
  // The holders are visited in random order, after this worker.
  std::map<uint32_t, std::pair<uint64_t, uint64_t>> places;
  for (const Visit& visit : round_.visits) {
    const std::vector<Address> holders = PreferredHolders(context_, visit.stripe);
    const bool is_own = !holders.empty() && holders.front() == context_.runtime.address();
    places[visit.stripe] = {is_own ? UINT64_MAX : Hash(holders.empty() ? Address() : holders.front(), seed),
                            Hash(visit.stripe, seed)};
  }
  std::ranges::sort(round_.visits, {}, [&](const Visit& visit) { return places.at(visit.stripe); });
}

void Owner::OpenVisits() {
  const Layout& layout = context_.layout();
  const auto merged = static_cast<double>(merged_);
  const double growth = DecidesTheShuffle() ? std::sqrt(layout.round_growth()) : layout.round_growth();
  const auto floors_allow_more = [&] {
    return !round_.widens ||
           static_cast<double>(opened_) <
               std::max<double>(merged + round_.first_width, std::max(growth, round_.least_growth) * merged);
  };
  // Visits to stripes that are still loading go last, or they would take all the room. But the stripes of
  // chunks that load first are no fair sample, and only later blocks could make up for their low floors.
  const bool keeps_order = HasNoHome() && StepAt(context_.plan(), task_.step).tasks() <=
                                              layout.blocks_per_worker() * context_.routes().workers().size();
  const auto must_wait = [&](const Visit& visit) {
    return !keeps_order && context_.routes().unready().contains(visit.stripe);
  };
  while (!round_.visits.empty() && delivery_.HasRoom() && floors_allow_more()) {
    if (must_wait(round_.visits.back())) std::ranges::stable_partition(round_.visits, must_wait);
    opened_ += delivery_.OpenLast(round_.visits);
  }
}

bool Owner::ShouldMerge() const {
  const bool has_grown = static_cast<double>(unmerged_.size()) >= kMergeGrowth * static_cast<double>(merged_);
  const bool floors_are_stale = round_.widens && !round_.visits.empty() && (delivery_.is_idle() || has_grown);
  // A tile that is yet to be sent gets higher floors, and so has far fewer rows to score and return.
  const double worthwhile = !round_.visits.empty() || delivery_.HasUnsent() ? kWorthwhileRows
                            : context_.layout().has_elevator()              ? kMostUnmergedRowsOfMany
                                                                            : kMostUnmergedRows;
  const auto full = static_cast<double>(
      span_->size() * std::min(context_.plan().spec().k(), PlannedNeighbours(context_.plan())));
  return !unmerged_.empty() && (floors_are_stale || static_cast<double>(unmerged_rows_) >= worthwhile * full);
}

std::function<TileInput()> Owner::InputOf(uint64_t visit) const {
  const Visit* open = delivery_.Find(visit);
  if (open == nullptr) return nullptr;
  return [span = span_, subset = open->subset] { return span->TileFor(*subset); };
}

void Owner::OnResult(const Address& holder, TileBatchResult result) {
  std::vector<Candidates> candidates;
  try {
    for (TileResult& tile : *result.mutable_tiles())
      candidates.push_back(
          UnsealCandidates(std::move(*tile.mutable_candidates()), context_.work->identity()));
  } catch (const Error&) {
    context_.peers.NoteRows(holder, false);
    TileKeys damaged;
    for (const TileResult& tile : result.tiles()) damaged.add_keys()->set_visit(tile.visit());
    return OnDecline(holder, damaged);
  }
  context_.peers.NoteRows(holder, true);
  OnCandidates(holder, result, std::move(candidates));
}

void Owner::OnCandidates(const Address& holder, const TileBatchResult& result,
                         std::vector<Candidates> candidates) {
  for (auto found = candidates.begin(); const TileResult& tile : result.tiles()) {
    Candidates& rows = *found++;
    const Visit* open = delivery_.Find(tile.visit());
    if (open == nullptr) continue;
    if (tile.has_crowding()) return context_.OnError(task_)(ToError(tile.crowding()));
    VisitResult visit{open->subset, std::move(rows), open->stripe, tile.stripe_fingerprint()};
    checkpointer_->Count(*open, tile,
                         visit.subset->probes.size() > 0
                             ? tile.probes()
                             : span_->SumOfSettled(*visit.subset, tile.doubted()) * visit.fingerprint);
    delivery_.Close(holder, tile, visit.candidates);
    counters_.set_tiles(counters_.tiles() + 1);
    counters_.set_pairs(counters_.pairs() + tile.pairs());
    counters_.set_shuffled_candidates(counters_.shuffled_candidates() + visit.candidates.size());
    tile_seconds_.push_back(tile.seconds());
    unmerged_rows_ += visit.candidates.size();
    if (tile.doubted().empty()) unmerged_.push_back(std::move(visit));
  }
  delivery_.FollowUp();
  OpenVisits();
  on_result_();
}

Future<std::vector<WrittenPart>> Owner::Write(std::shared_ptr<const Block> block) {
  std::vector<WrittenPart> parts;
  for (ResultSlice::Cursor from; from.query < block->queries.size();) {
    const auto slice = co_await Compute([work = context_.work, step = task_.step, block, from] {
      return std::make_shared<const ResultSlice>(
          CutSlice(work->plan(), StepAt(work->plan(), step), *block, from));
    });
    if (slice->queries.empty()) break;
    const std::vector<Batch> carried = co_await FetchColumns(slice);
    parts.push_back(co_await scope_.Expect<WrittenPart>([&](const auto& done) {
      const auto write = [=, work = context_.work, task = task_.ToProto(),
                          attempt = context_.runtime.Random()] {
        return WriteSlice(*work, task, *block, *slice, carried, attempt);
      };
      context_.store_gate.Write(scope_, kWriteCost, write, done, context_.OnError(task_));
    }));
    from = slice->next;
  }
  co_return parts;
}

Future<std::vector<Batch>> Owner::FetchColumns(std::shared_ptr<const ResultSlice> slice) {
  const auto& wanted = slice->positions_by_stripe;
  fetching_.SetWidth(
      std::max(kLeastFetchesAtOnce, kColumnBytesAtOnce * wanted.size() / (slice->fetched_bytes + 1)));
  std::vector<uint32_t> stripes(std::views::keys(wanted).begin(), std::views::keys(wanted).end());
  // Where some must wait, each block has its own order, so that no holder is asked by all at once.
  if (stripes.size() > fetching_.width())
    std::ranges::sort(stripes, {}, [&](uint32_t stripe) { return Hash(stripe, task_.index); });
  std::map<uint32_t, Future<Batch>> fetches;
  for (const uint32_t stripe : stripes) fetches.emplace(stripe, FetchColumns(stripe, wanted.at(stripe)));
  std::vector<Batch> carried;
  carried.reserve(fetches.size());
  for (const Future<Batch>& fetch : fetches | std::views::values) carried.push_back(co_await fetch);
  co_return carried;
}

Future<Batch> Owner::FetchColumns(uint32_t stripe, std::vector<uint64_t> positions) {
  Question question;
  question.mutable_columns()->set_stripe(stripe);
  question.mutable_columns()->mutable_positions()->Assign(positions.begin(), positions.end());
  const auto all_are_silent = [this, stripe] {
    return std::ranges::all_of(context_.routes().HoldersOf(stripe),
                               std::bind_front(&Peers::IsSilent, &context_.peers));
  };
  for (size_t tries = 0;; co_await scope_.Sleep(kTickSeconds)) {
    const auto permit =
        co_await scope_.Expect<Turnstile::Permit>([&](const auto& begin) { fetching_.Enter(scope_, begin); });
    const std::vector<Address> holders = PreferredHolders(context_, stripe);
    if (holders.empty()) continue;
    const auto reply = co_await scope_.Expect<std::optional<Reply>>([&](const auto& done) {
      context_.calls.Ask(scope_, holders[tries++ % holders.size()], question, done,
                         {.waits = all_are_silent});
    });
    if (reply) co_return reply->rows;
  }
}

}  // namespace nearjoin
