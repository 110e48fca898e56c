#include "job/landmark.h"

#include <format>
#include <ranges>

#include "delta/layout.h"
#include "job/commit.h"
#include "store/url.h"

namespace nearjoin {

std::string FindLandmark(Store& store, const JobSpec& spec) {
  const std::string& out = spec.out();
  if (IsS3(out)) return "";
  if (store.Stat(out)) return out;
  const std::string log = std::format("{}/{}", out, delta::kLogFolder);
  const std::vector<std::string> names = store.ListNames(log);
  for (const std::string& name : names | std::views::reverse) {
    if (name.starts_with('0') && name.ends_with(".json")) return std::format("{}/{}", log, name);
  }
  std::string folder = out;
  do {
    folder.erase(folder.rfind('/'));
  } while (!folder.empty() && store.ListNames(folder).empty());
  return folder;
}

void RequireLandmark(Store& store, const JobSpec& spec, const std::string& landmark) {
  if (landmark.empty()) return;
  bool is_seen = true;
  FaultOf([&] {
    if (IsWithin(landmark, spec.out())) {
      is_seen = store.Stat(landmark).has_value();
    } else if (IsWithin(spec.out(), landmark)) {
      // The first call throws for an output that is not served, of whose folders no client may learn.
      is_seen = store.Stat(spec.out()) || !store.ListNamesAnywhere(landmark).empty();
    }
  });
  if (is_seen) return;
  throw UnsharedFolder(ErrorKind::kUnavailable,
                       std::format("the coordinator does not see what this machine finds at {}", landmark),
                       "give every node the same output folder: is it mounted on each machine?");
}

}  // namespace nearjoin
