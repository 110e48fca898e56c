// One way for a stripe's rows to reach this worker. They come as slots: pieces of bounded size.
#pragma once

#include <functional>
#include <vector>

#include "base/arithmetic.h"
#include "cluster/worker/broadcast_relay.h"
#include "cluster/worker/turnstile.h"

namespace nearjoin {

// What all of a worker's supplies share. Its turns bound the slots that are in memory on their way. An answer
// may wait for a peer's source, so questions and sources take separate turns.
struct Loading {
  Loading(JobContext& context, BroadcastRelay& relay, std::function<bool()> awaits_tiles)
      : context(context),
        relay(relay),
        awaits_tiles(std::move(awaits_tiles)),
        sources(context.runtime, context.layout().loads_per_worker()),
        questions(context.runtime, context.layout().loads_per_worker()),
        builds(context.runtime, context.layout().values_on_scratch() ? 1 : SIZE_MAX) {}

  // Each stripe takes its share of the turns, so that all of them fill together.
  size_t turns_per_stripe() const {
    const Layout& layout = context.layout();
    return std::max<size_t>(2, DivideUp(layout.loads_per_worker(), layout.stripes_per_worker()));
  }

  // A peer may get its orders a little later than this worker.
  bool MayAskAgain(const Address& peer, uint32_t stripe, uint32_t refusals) const {
    return refusals < 4 && context.routes().Holds(peer, stripe);
  }

  // Calls back, perhaps at once, when the rows are where the plan holds a stripe's values.
  void Hold(Scope& scope, Batch rows, const std::function<void(HeldRows)>& done) {
    if (!context.layout().values_on_scratch()) return done(HeldRows(std::move(rows)));
    scope.Persist(
        0,
        [work = context.work, broadcasts = relay.broadcasts(), rows = std::move(rows)] {
          return work->HoldOnScratch(AsSlices(rows), broadcasts);
        },
        done, context.OnError());
  }

  JobContext& context;
  BroadcastRelay& relay;
  std::function<bool()> awaits_tiles;  // That the holder has claimed.
  Turnstile sources;
  Turnstile questions;
  Turnstile builds;
};

class Supply {
 public:
  // It is called once, and never from inside a constructor.
  using OnComplete = std::function<void(std::vector<HeldRows> slots)>;

  virtual ~Supply() = default;
  // A peer asks for a slot of the stripe, which is not ready yet.
  virtual void OnQuestion(const Caller& /*caller*/, uint32_t /*slot*/) {}
  virtual void Tick() {}
  virtual void Describe(Heartbeat& /*heartbeat*/) const {}
};

}  // namespace nearjoin
