// Each candidate has a copy of its id, so long ids that many queries find may not fit.
#pragma once

#include <cstdint>
#include <optional>

#include "base/free_memory.h"
#include "join/candidates.h"
#include "plan/plan.pb.h"

namespace nearjoin {

// 0 unless the ids are strings or bytes.
uint64_t BytesOfIds(const Candidates& candidates);

// Keep it while the copies are made.
class RoomForIds {
 public:
  // For the ids of the candidates of a span's queries, and for `copied_bytes` more. Throws if they are
  // crowded.
  RoomForIds(const Plan& plan, size_t queries, uint64_t id_bytes, uint64_t copied_bytes);

 private:
  std::optional<MemoryClaim> claim_;
};

}  // namespace nearjoin
