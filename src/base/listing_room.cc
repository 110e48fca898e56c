#include "base/listing_room.h"

#include <algorithm>
#include <format>

#include "base/arithmetic.h"
#include "base/error.h"
#include "base/free_memory.h"

namespace nearjoin {
namespace {

constexpr uint64_t kEntryBytes = 256;  // Besides its name.

std::atomic<uint64_t> bytes_of_all = 0;

}  // namespace

ListingRoom::~ListingRoom() { bytes_of_all -= bytes_; }

void ListingRoom::Add(std::string_view name) {
  const uint64_t bytes = kEntryBytes + name.size();
  const uint64_t own = bytes_ += bytes;
  const uint64_t all = bytes_of_all += bytes;
  // A running job also makes short lists, in a process that its rows have filled.
  if (all / kMiB == (all - bytes) / kMiB || all < ProcessMemory() / 16) return;
  // An array that grows is held twice for a moment.
  const uint64_t lacking = MemoryClaim(own / 4).lacking_bytes().value_or(0);
  if (lacking > 0) RefuseLists(all + lacking, all, /*may_need_more=*/true);
}

void RefuseLists(uint64_t needed_bytes, uint64_t room_bytes, bool may_need_more) {
  throw Error(
      ErrorKind::kUsage,
      std::format("the job does not fit: it needs {} MiB{} for its lists of files, and has {} MiB for that",
                  DivideUp(needed_bytes, kMiB), may_need_more ? " or more" : "", room_bytes / kMiB),
      "raise --memory, or compact the tables into fewer files");
}

}  // namespace nearjoin
