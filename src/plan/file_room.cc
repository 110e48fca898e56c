#include "plan/file_room.h"

#include <algorithm>
#include <format>
#include <map>
#include <ranges>

#include "base/arithmetic.h"
#include "base/error.h"
#include "plan/folders.h"
#include "store/url.h"

namespace nearjoin {
namespace {

// A part's name is its block's number, a dash, and a random number.
std::string BlockOf(const std::string& path) {
  const std::string name = path.substr(path.rfind('/') + 1);
  return name.substr(0, name.find('-'));
}

}  // namespace

void RequireDiskForFile(Store& store, const Plan& plan, const Part& unwritten) {
  const JobSpec& spec = plan.spec();
  // A job without a cluster holds up no queue, and keeps its parts for a run with more room.
  if (!spec.single_file() || IsS3(spec.out()) || plan.state_url() == LocalStateUrl(spec)) return;
  const auto room = RoomOnDiskOf(PartRoot(plan));
  if (!room || room->available >= unwritten.size()) return;

  // Every part stays until the job ends. The file takes a block's rows once, however often they were written.
  uint64_t needed = unwritten.size();
  std::map<std::string, uint64_t> largest{{BlockOf(unwritten.path()), unwritten.size()}};
  for (const ObjectInfo& part : store.List(std::format("{}/{}", PartRoot(plan), PartFolder(plan)))) {
    if (!part.url.ends_with(".pq")) continue;
    needed += part.size;
    // Another revision of the plan cuts other blocks from the same rows.
    if (plan.revision() == 0) largest[BlockOf(part.url)] = std::max(largest[BlockOf(part.url)], part.size);
  }
  // A link may lead to another disk.
  if (!IsLink(spec.out())) {
    needed += store.Stat(spec.out()).value_or(ObjectInfo()).size;
    for (const uint64_t bytes : largest | std::views::values) needed += bytes;
  }
  if (needed <= room->capacity) return;
  // All workers must say the same, or the error would seem to be their own.
  throw Error(ErrorKind::kInput,
              std::format("{} and its parts need more room than its disk of {} MiB has", spec.out(),
                          room->capacity / kMiB),
              "give it room for the result twice, or write a Delta table, which needs it once");
}

}  // namespace nearjoin
