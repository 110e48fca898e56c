// Brings one stripe to this worker, and hands its slots to the other holders.
//
// Holders that start together each fetch a share of the slots from their sources, which are the store or the
// workers that read it. They get the other slots from each other. A later holder copies every slot from its
// peers, and goes to the source only if they fail. If the final deal has other cuts than an early one, all
// begin again.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/worker/findings_relay.h"
#include "cluster/worker/gather.h"
#include "cluster/worker/turnstile.h"

namespace nearjoin {

// Bounds the rows that all of a worker's loaders have in memory on their way. An answer may wait for a peer's
// source, so questions and sources take separate turns.
struct LoadingTurns {
  explicit LoadingTurns(const RunContext& context)
      : sources(context.runtime, context.layout().loads_per_worker()),
        questions(context.runtime, context.layout().loads_per_worker()),
        builds(context.runtime, context.layout().values_on_scratch() ? 1 : SIZE_MAX) {}

  Turnstile sources;
  Turnstile questions;
  Turnstile builds;
};

class Loader {
 public:
  // `kept` is the stripe, if an earlier job left it here.
  Loader(RunContext& context, FindingsRelay& relay, LoadingTurns& turns, const Holding& holding,
         std::shared_ptr<const Stripe> kept, std::function<void()> on_ready);

  // Null until it is ready.
  const std::shared_ptr<const Stripe>& stripe() const { return stripe_; }

  // All its rows are here, and it has the worker's cores or is waiting for them.
  bool is_building() const { return build_turn_ && !build_fails_; }

  void OnQuestion(const Caller& caller, const Question::Slot& question);
  void Tick();
  void Describe(Heartbeat& heartbeat) const;

 private:
  struct Slot {
    SlotSource source;
    // The peers left to ask, with the current one last. If empty, the slot comes from its source.
    std::vector<Address> peers;
    uint32_t refusals = 0;  // How often the current peer has refused.
    bool asking = false;
    bool sourcing = false;
    bool has_sourced = false;  // But its turn is not over.
    std::unique_ptr<Gather> gather;
    Turnstile::Turn question_turn;
    Turnstile::Turn source_turn;
    HeldRows rows;
    std::vector<Caller> waiting;
  };

  void Begin();
  void Give(const Caller& caller, HeldRows rows);
  void BuildIfComplete();
  void StartMore();
  void StopAsking(Slot& slot);
  void Ask(uint32_t slot);
  void GoToSource(uint32_t slot);
  void Arrive(uint32_t slot, Batch rows);
  void Keep(uint32_t slot, HeldRows rows);
  void Build(Turnstile::Turn turn);

  RunContext& context_;
  FindingsRelay& relay_;
  LoadingTurns& turns_;
  uint32_t number_;
  std::vector<Address> ready_peers_;
  std::function<void()> on_ready_;
  std::vector<Slot> slots_;
  std::vector<std::pair<Caller, Question::Slot>> early_;  // Questions that came before the slots were known.
  std::deque<Receipt> receipts_;  // Of the chunks that it has read lately, if the leader wants them.
  uint64_t cuts_ = 0;
  bool has_final_cuts_ = false;
  uint64_t rows_ = 0;
  size_t missing_ = 0;
  size_t sourcing_ = 0;
  size_t asking_ = 0;
  double progress_at_ = 0;
  double read_at_ = 0;  // When the fleet had read the whole base.
  Latency source_latency_;
  Turnstile::Turn build_turn_;
  bool build_fails_ = false;
  std::shared_ptr<const Stripe> stripe_;
  Scope scope_;
  std::optional<Scope> slots_scope_;
};

}  // namespace nearjoin
