#include "store/store.h"

#include <set>

namespace nearjoin {

std::vector<std::string> Store::ListNames(const std::string& folder) {
  std::set<std::string> names;
  for (const ObjectInfo& object : List(folder)) {
    const std::string path = object.url.substr(folder.size() + 1);
    names.insert(path.substr(0, path.find('/')));
  }
  return {names.begin(), names.end()};
}

std::vector<std::string> Store::ListNamesAnywhere(const std::string& folder, const std::string& start) {
  std::vector<std::string> names = ListNames(folder);
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(start); });
  return names;
}

void Store::ReadExcerpts(const std::vector<Excerpts>& all) {
  for (const auto& [object, ranges] : all) {
    for (const auto& [offset, out] : ranges) Read(object, offset, out);
  }
}

Error ChangedError(const ObjectInfo& object) {
  return {ErrorKind::kInput,
          std::format("{} was changed or deleted while the job was reading it", object.url),
          "leave the inputs alone until the job ends, their permissions and links too, then run it again"};
}

void RequirePutIfAbsent(Store& store, const std::string& folder, std::string_view name) {
  const std::string url = std::format("{}/{}", folder, name);
  // It is never deleted here, so only a first write may win. A second try allows for someone
  // removing the whole folder in between.
  for (int attempt = 0; attempt < 3; ++attempt) {
    if (!store.PutIfAbsent(url, "probe")) return;
  }
  throw Error(ErrorKind::kUsage,
              std::format("the store at {} ignores put-if-absent, so commits would not be safe", folder),
              "use a file system, Amazon S3, or an S3 server that honours If-None-Match, such as MinIO");
}

}  // namespace nearjoin
