#include "job/input_paths.h"

#include <algorithm>

#include "store/url.h"
#include "table/listing/listing.h"
#include "table/snapshot.h"

namespace nearjoin {

std::vector<std::string> InputPaths(const JobSpec& spec) {
  std::vector<std::string> paths = UrlsOf(spec.queries());
  std::ranges::copy(UrlsOf(spec.base()), std::back_inserter(paths));
  paths.push_back(spec.index());
  paths.push_back(spec.exclude());
  std::erase(paths, "");
  return paths;
}

std::optional<std::string> FindUnseenInput(Store& store, const JobSpec& spec) {
  for (const std::string& path : InputPaths(spec)) {
    try {
      if (!IsS3(path) && !table::FindsAnythingAt(store, path)) return path;
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) throw;
      return path;
    }
  }
  return std::nullopt;
}

}  // namespace nearjoin
