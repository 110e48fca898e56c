#include "join/id_room.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "join/crowding.h"
#include "join/many_matches.h"
#include "plan/spec.h"
#include "table/rows.h"

namespace nearjoin {

uint64_t BytesOfIds(const Candidates& candidates) {
  if (candidates.size() == 0) return 0;
  uint64_t bytes = 0;
  for (const auto& column : candidates.rows->columns()) {
    if (const auto* strings = dynamic_cast<const arrow::LargeBinaryArray*>(column.get()))
      bytes += strings->total_values_length();
  }
  return bytes;
}

RoomForIds::RoomForIds(const Plan& plan, size_t queries, uint64_t id_bytes, uint64_t copied_bytes) {
  const uint64_t most = AreFewest(plan, queries) ? UINT64_MAX : plan.bounds().span_id_bytes();
  const uint64_t usual = std::max(uint64_t{plan.layout().span_rows()} * PlannedNeighbours(plan),
                                  plan.bounds().span_candidates()) *
                         plan.base().mean_id_bytes();
  // The bound rests on estimates of all the other memory.
  const bool is_unusual = id_bytes > std::max(std::min(2 * usual, plan.bounds().span_id_bytes()), kMiB);
  if (id_bytes > most || (is_unusual && claim_.emplace(copied_bytes).lacking_bytes().value_or(0) > 0))
    throw DoesNotFit(std::format("the long base ids {}among a query's neighbours",
                                 plan.spec().distinct_on().empty() ? "" : "and --distinct-on keys "),
                     id_bytes > most ? most : id_bytes - kMiB);
}

}  // namespace nearjoin
