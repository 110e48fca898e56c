#include "table/filter/filter_room.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/arithmetic.h"
#include "base/error.h"
#include "base/free_memory.h"

namespace nearjoin::table {
namespace {

constexpr uint64_t kNodeBytes = 320;

uint64_t BytesOf(const arrow::compute::Expression& expression) {
  uint64_t bytes = kNodeBytes;
  if (const auto* call = expression.call()) {
    for (const auto& argument : call->arguments) bytes += BytesOf(argument);
  }
  return bytes;
}

}  // namespace

void FilterRoom::Take(uint64_t bytes) {
  const uint64_t before = std::exchange(taken_bytes_, taken_bytes_ + bytes);
  if (taken_bytes_ / kMiB == before / kMiB) return;
  const uint64_t lacking = MemoryClaim(bytes).lacking_bytes().value_or(0);
  if (lacking == 0) return;
  throw Error(
      ErrorKind::kUsage,
      std::format("the job does not fit: it needs {} MiB or more for a filter, and has {} MiB for that",
                  DivideUp(taken_bytes_, kMiB), (taken_bytes_ - std::min(taken_bytes_, lacking)) / kMiB),
      "raise --memory, or shorten the filter or --where");
}

void FilterRoom::TakeFor(const arrow::compute::Expression& expression) { Take(BytesOf(expression)); }

}  // namespace nearjoin::table
