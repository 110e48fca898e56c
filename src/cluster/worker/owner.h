// Takes one block of queries along its itinerary, span by span, merges what comes back, and writes it.
// Everything that grows with the block happens off the loop.
//
// A span goes through rounds of visits. A visit waits, is open in the Delivery, is answered, and is merged. A
// visit that a waypoint has is skipped. A round is over only when each of its visits is merged or skipped.
//
// - Only the first answer to a visit counts. Each has a random number, so no other attempt's answer fits it.
// - Floors come only from rows that are merged, or from a threshold. So a stale one is never too high.
// - An answer is merged only if it is from a stripe with the fingerprint that the final deal gives.
// - The block writes nothing until its answers add up to all that its queries must meet (join/meetings.h).
//
// A block whose queries probe may begin under the early deal, and park its first round. It merges nothing
// before the final deal is known. If that sends probes elsewhere, the round is made again, and only those
// visits stay open that it has too.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "cluster/worker/broadcast_relay.h"
#include "cluster/worker/checkpointer.h"
#include "cluster/worker/delivery.h"

namespace nearjoin {

inline constexpr double kWriteCost = 0.01;

class Owner {
 public:
  Owner(JobContext& context, BroadcastRelay& relay, TaskId task)
      : context_(context), relay_(relay), task_(task) {}

  // `inputs` has the rows of the block's needs. The caller keeps the product.
  Future<Yield> Run(std::vector<Batch> inputs);
  const std::vector<float>& tile_seconds() const { return tile_seconds_; }
  double fullness() const { return fullness_; }  // Of its answers, once it has run.

  void OnClaim(const Address& holder, const TileKeys& tiles) { delivery_.OnClaim(holder, tiles); }
  void OnDecline(const Address& holder, const TileKeys& tiles) { delivery_.OnDecline(holder, tiles); }
  void OnResult(const Address& holder, TileBatchResult result);
  // Within one worker, rows and candidates are shared, not sealed. Null unless the visit is open.
  std::function<TileInput()> InputOf(uint64_t visit) const;
  void OnCandidates(const Address& holder, const TileBatchResult& result, std::vector<Candidates> candidates);
  void Tick() { delivery_.Tick(); }
  // Tells the holders that its parked tiles are no longer wanted.
  void Abandon() {
    delivery_.parking().Recall([](const Visit& /*visit*/) { return true; });
  }

 private:
  template <typename Work>
  auto Compute(Work work) {
    return scope_.Expect<decltype(work())>([&](const auto& done) {
      context_.busy_blocks.Enter(scope_, [this, done, work = std::move(work)](Turnstile::Permit permit) {
        scope_.Persist(
            0, work, [done, permit = std::move(permit)](auto result) { done(std::move(result)); },
            context_.OnError(task_));
      });
    });
  }
  Future<> AwaitFinalDeal();
  // Makes `span_` of the block's queries from `first` on, and returns its first round.
  Future<Round> Route(std::shared_ptr<const Block> block, size_t first);
  // Routes too, but returns only under the final deal, and without the visits that it has parked meanwhile.
  Future<Round> BeginSpan(std::shared_ptr<const Block> block, size_t first);
  // Takes in a waypoint that has come, and the visits that holders have returned.
  void CatchUp();
  // Gets all of `round_` answered, and returns the next.
  Future<Round> Travel();
  // In this round of an exact join, only the order of the visits decides how soon the floors rise.
  bool HasNoHome() const;
  // It HasNoHome, the job has too few blocks for their luck to even out, and so few queries that each stripe
  // can get them anew.
  bool DecidesTheShuffle() const;
  void ArrangeVisits();
  void OpenVisits();
  bool ShouldMerge() const;
  // Writes slice by slice, with the carried columns that it fetches for the winners.
  Future<std::vector<WrittenPart>> Write(std::shared_ptr<const Block> block);
  // In the order of the stripes.
  Future<std::vector<Batch>> FetchColumns(std::shared_ptr<const ResultSlice> slice);
  Future<Batch> FetchColumns(uint32_t stripe, std::vector<uint64_t> positions);

  JobContext& context_;
  BroadcastRelay& relay_;
  TaskId task_;

  std::shared_ptr<const Span> span_;
  std::optional<Checkpointer> checkpointer_;  // Of the span.
  Round round_;              // Holds the visits that are not open yet, with the next one last.
  std::vector<Visit> away_;  // These visits wait until their floors are known.
  Delivery delivery_{context_, task_, span_, [this] { on_result_(); }};
  std::vector<VisitResult> unmerged_;
  size_t unmerged_rows_ = 0;
  size_t opened_ = 0;  // In this round.
  size_t merged_ = 0;
  Future<>::Promise on_result_;
  Turnstile fetching_{context_.runtime, 1};

  Counters counters_;
  std::vector<float> tile_seconds_;
  double fullness_ = 0;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
