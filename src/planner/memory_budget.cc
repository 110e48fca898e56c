#include "planner/memory_budget.h"

#include <algorithm>
#include <format>

#include "base/error.h"

namespace nearjoin {

MemoryBudget::MemoryBudget(const JobShape& shape, const Fleet& fleet, const Tuning& tuning)
    : shape(shape), fleet(fleet), tuning(tuning) {
  // In a cluster, two stripes load at once.
  const uint64_t fixed =
      kProcessBytes + shape.plan_bytes + shape.decoding_bytes * std::min(fleet.workers(), 2U);
  const uint64_t usable = fleet.memory_bytes() - std::min(fleet.memory_bytes(), fixed);
  // A huge result needs large blocks, or it would have too many parts.
  const bool has_huge_result = shape.queries * shape.neighbours() / kMaxBlocks > kMaxSpanCandidates;
  // A sieve waits for memory unless many queries meet each list at once.
  const uint64_t wanted = (256 + 128 * uint64_t{fleet.threads()}) * kMiB;
  const auto tables = static_cast<uint64_t>(2 * shape.all_base_bytes() + shape.all_query_bytes());
  const uint64_t affordable =
      fleet.workers() > 1 ? usable / 6 : std::max(usable / 16, (usable - std::min(usable, tables)) / 2);
  working_bytes = std::min(usable / 3, has_huge_result   ? usable
                                       : shape.may_sieve ? std::max(wanted, std::min(4 * wanted, affordable))
                                                         : wanted);
  holding_bytes = usable - working_bytes;
  // The tables give way to a page that the working memory cannot hold, but only so far: the estimate is high.
  holding_bytes -=
      std::min(holding_bytes / 2, std::max(shape.column_page_bytes, working_bytes) - working_bytes);
  const uint64_t read_bytes = 16 * kMiB + shape.decoding_bytes + shape.column_page_bytes;
  reads = std::clamp<uint64_t>(working_bytes / read_bytes, 1, fleet.threads() + 1);
}

void RefuseScratch(uint64_t needed_bytes, const Fleet& fleet) {
  throw Error(
      ErrorKind::kUsage,
      std::format(
          "the job does not fit: beside their {} MiB of memory, it needs {} MiB of scratch on each of {} "
          "worker(s), and they have {} MiB",
          fleet.memory_bytes() / kMiB, DivideUp(needed_bytes, kMiB), fleet.workers(),
          fleet.scratch_bytes() / kMiB),
      "give --scratch a folder on a disk with more room, raise --memory, or add workers");
}

void RefuseToFit(uint64_t needed_bytes, const Fleet& fleet) {
  throw Error(
      ErrorKind::kUsage,
      std::format("the job does not fit: it needs {} MiB on each of {} worker(s), and they have {} MiB",
                  needed_bytes / kMiB, fleet.workers(), fleet.memory_bytes() / kMiB),
      "raise --memory, lower --threads, or add workers");
}

uint64_t TasksThatFit(uint64_t task_bytes, const Fleet& fleet) {
  const uint64_t needed = RoundUp(kProcessBytes + task_bytes, kMiB);
  if (fleet.memory_bytes() < needed) RefuseToFit(needed, fleet);
  return (fleet.memory_bytes() - kProcessBytes) / std::max<uint64_t>(task_bytes, 1);
}

}  // namespace nearjoin
