// Supplies a stripe of lists from one peer that has it ready.
//
// Each holder cuts such a stripe into slots of its own, so all slots must be of one edition.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "cluster/worker/loading/supply.h"

namespace nearjoin {

class PeerCopy final : public Supply {
 public:
  // `on_failure` must destroy the copy.
  PeerCopy(Loading& loading, uint32_t stripe, Address peer, OnComplete on_complete,
           std::function<void()> on_failure);

 private:
  void AskNext();
  void Arrive(uint32_t index, std::optional<Reply> reply, const Turnstile::Permit& permit);

  Loading& loading_;
  uint32_t stripe_;
  Address peer_;
  OnComplete on_complete_;
  std::function<void()> on_failure_;
  std::optional<uint64_t> edition_;
  std::vector<HeldRows> slots_;
  uint32_t asked_ = 0;
  uint32_t held_ = 0;
  Scope scope_{loading_.context.runtime};
};

}  // namespace nearjoin
