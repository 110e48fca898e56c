#include "job/landmark.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <format>
#include <ranges>

#include "delta/layout.h"
#include "job/commit.h"
#include "store/url.h"

namespace nearjoin {
namespace {

// Whether it has files, other than those that workers leave on a bare mount point: hidden ones beside a file,
// and the parts of a table. What cannot be read counts as `if_unread`.
bool HasLastingFiles(Store& store, const std::string& folder, bool if_unread) {
  std::vector<std::string> names;
  if (FaultOf([&] { names = store.ListNamesAnywhere(folder); })) return if_unread;
  std::erase_if(
      names, [](const std::string& name) { return name.starts_with('.') || name == delta::kCompanionRoot; });
  const auto is_file = [&](const std::string& name) {
    const std::string url = folder + "/" + name;
    return !name.ends_with(".pq") && (IsLink(url) || !IsFolder(url));
  };
  return std::ranges::any_of(names, is_file) || std::ranges::any_of(names, [&](const std::string& name) {
           return !name.ends_with(".pq") && HasLastingFiles(store, folder + "/" + name, if_unread);
         });
}

bool SeesFolder(Store& store, const std::string& folder, const std::string& out, bool has_lasting_files) {
  const std::vector<std::string> names = store.ListNamesAnywhere(folder);
  if (!has_lasting_files) return !names.empty();
  // An empty share may be mounted on the way to the output, and the rest be each machine's own.
  const size_t next = folder.size() + 1;
  if (std::ranges::count(names, out.substr(next, out.find('/', next) - next)) > 0) return true;
  bool has_them = true;
  // The client's files may all be on another share, of which this node has only the mount point.
  const auto is_bare = [&](const std::string& name) {
    return !name.starts_with('.') && store.ListNamesAnywhere(folder + "/" + name).empty();
  };
  const auto look = [&] {
    has_them = HasLastingFiles(store, folder, /*if_unread=*/true) || std::ranges::any_of(names, is_bare);
  };
  FaultOf(look, /*gives_up=*/true);
  return has_them;
}

}  // namespace

std::string FindLandmark(Store& store, const JobSpec& spec) {
  const std::string& out = spec.out();
  if (IsS3(out)) return "";
  if (store.Stat(out)) return out;
  const std::string log = std::format("{}/{}", out, delta::kLogFolder);
  const std::vector<std::string> names = store.ListNames(log);
  for (const std::string& name : names | std::views::reverse) {
    if (name.starts_with('0') && name.ends_with(".json")) return std::format("{}/{}", log, name);
  }
  if (const auto notice = store.Stat(std::format("{}/{}", out, delta::kNoticeName))) return notice->url;
  std::string folder = out;
  do {
    folder.erase(folder.rfind('/'));
  } while (!folder.empty() && store.ListNames(folder).empty());
  if (folder.empty()) return folder;
  FaultOf([&] { folder += HasLastingFiles(store, folder, /*if_unread=*/false) ? "/" : ""; },
          /*gives_up=*/true);
  return folder;
}

void RequireLandmark(Store& store, const JobSpec& spec, const std::string& landmark) {
  if (landmark.empty()) return;
  const std::string place(absl::StripSuffix(landmark, "/"));
  bool is_seen = true;
  FaultOf([&] {
    if (IsWithin(place, spec.out())) {
      is_seen = store.Stat(place).has_value();
    } else if (IsWithin(spec.out(), place)) {
      // The first call throws for an output that is not served, of whose folders no client may learn.
      is_seen = store.Stat(spec.out()) || SeesFolder(store, place, spec.out(), place != landmark);
    }
  });
  if (is_seen) return;
  throw UnsharedFolder(ErrorKind::kUnavailable,
                       std::format("the coordinator does not see what this machine finds at {}", place),
                       "give every node the same output folder: is it mounted on each machine?");
}

}  // namespace nearjoin
