// Brings one stripe to this worker, builds it, and hands its slots to the other holders.
//
// A stripe is filled by a Supply, built, checked, and then ready. It may be filled and built by the early
// deal's cuts, while the fleet still reads the base. If the final deal gives it other keys, it begins again.
// One that an earlier job has left waits for the final deal, and is then ready or dropped.
//
// - One that is gathered or kept is ready only with the fingerprint that this job expects. For a gathered
//   stripe that is a sum over its rows, so a row that is lost or repeated on the way shows here.
// - No tile is scored on it before it is ready, and its rows never change after that.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/worker/loading/intake.h"

namespace nearjoin {

class Loader {
 public:
  // `kept` is the stripe, if an earlier job left it here. It is loaded again unless it has the fingerprint
  // that this job expects.
  Loader(Loading& loading, Intake& intake, const Holding& holding, std::shared_ptr<const StripeLog> kept,
         std::function<void()> on_ready);

  // Null until it is ready.
  const std::shared_ptr<const StripeLog>& stripe() const { return stripe_; }
  // That, or the kept one that is yet to be checked.
  const std::shared_ptr<const StripeLog>& built() const { return stripe_ ? stripe_ : kept_; }

  // All its rows are here, and it has the worker's cores or is waiting for them.
  bool is_building() const { return build_permit_ && !build_fails_; }

  void OnQuestion(const Caller& caller, uint32_t slot);
  void Tick();
  void Describe(Heartbeat& heartbeat) const;

 private:
  bool has_final_cuts() const;
  bool KeptOneFits() const;
  void Advance();
  void BeginSupply();
  bool FitsItsRoom() const;
  Detached Build(std::vector<HeldRows> slots, Turnstile::Permit permit);
  void Check(const BuiltStripe& built);
  void Finish(std::shared_ptr<const StripeLog> stripe);

  Loading& loading_;
  JobContext& context_ = loading_.context;
  Intake& intake_;
  uint32_t number_;
  std::vector<Address> ready_peers_;
  uint32_t refusals_ = 0;  // Of the last of those.
  std::function<void()> on_ready_;
  const uint64_t edition_ = context_.runtime.Random();
  std::vector<std::pair<Caller, uint32_t>> early_;  // Questions that came before the slots were known.

  std::shared_ptr<const StripeLog> kept_;
  uint64_t cuts_ = 0;
  std::unique_ptr<Supply> supply_;
  std::optional<Scope> cuts_scope_;
  // The stripe passes through these in turn.
  std::vector<HeldRows> unbuilt_;
  Turnstile::Permit build_permit_;
  std::optional<BuiltStripe> unchecked_;
  std::shared_ptr<const StripeLog> stripe_;

  bool build_fails_ = false;
  Scope scope_{context_.runtime};
};

}  // namespace nearjoin
