#include "delta/doomed.h"

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "delta/actions.h"
#include "delta/layout.h"
#include "store/access.h"

namespace nearjoin::delta {
namespace {

using EncodedPaths = std::set<std::string>;

std::string ListsUrl(const std::string& url) { return std::format("{}/{}", url, kDoomedFolder); }

std::string NameOfList(const std::string& json) { return std::format("/{:016x}", Hash(json)); }

EncodedPaths ReadList(Store& store, const ObjectInfo& list) {
  const auto json = store.Get(list.url);
  if (json && !list.url.ends_with(NameOfList(*json))) {
    throw Error(ErrorKind::kInput, std::format("{} is damaged: it does not match its checksum", list.url),
                "delete it while no `clean` runs");
  }
  return ParseJson(json.value_or("[]")).get<EncodedPaths>();
}

std::string EncodedPath(const std::string& url, const ObjectInfo& file) {
  return EncodePath(std::string_view(file.url).substr(url.size() + 1));
}

}  // namespace

void SecureRevival(Store& store, const std::string& url, const std::string& job_id,
                   std::span<const std::string> paths) {
  if (paths.empty()) return;
  store.Put(std::format("{}/{}/{}", url, CompanionFolder(job_id), kRevivalMarker), "");
  EncodedPaths doomed;
  for (const ObjectInfo& list : store.List(ListsUrl(url))) doomed.merge(ReadList(store, list));
  for (const std::string& path : paths) {
    if (!doomed.contains(EncodePath(path)) && store.Stat(std::format("{}/{}", url, path))) continue;
    throw Error(ErrorKind::kInput,
                std::format("{}/{}, which the job meant to keep, was replaced and cleaned up while it ran",
                            url, path),
                "run the job again");
  }
}

std::optional<int64_t> AnnounceDoomed(Store& store, const std::string& url,
                                      std::span<const ObjectInfo> files) {
  EncodedPaths paths;
  for (const ObjectInfo& file : files) paths.insert(EncodedPath(url, file));
  const std::string list = Json(paths).dump();
  const std::string list_url = ListsUrl(url) + NameOfList(list);
  MakeAsOpenAsParent(ListsUrl(url));
  store.Put(list_url, list);
  const auto written = store.Stat(list_url);
  return written ? std::optional(written->modified_ms) : std::nullopt;
}

void ForgetDoomed(Store& store, const std::string& url) {
  const std::vector<ObjectInfo> lists = store.List(ListsUrl(url));
  if (lists.empty()) return;
  EncodedPaths remaining;
  for (const char* root : {kDataRoot, kCompanionRoot}) {
    for (const ObjectInfo& file : store.List(std::format("{}/{}", url, root)))
      remaining.insert(EncodedPath(url, file));
  }
  const auto remains = [&](const std::string& path) { return remaining.contains(path); };
  for (const ObjectInfo& list : lists) {
    if (std::ranges::none_of(ReadList(store, list), remains)) store.Delete(list.url);
  }
}

}  // namespace nearjoin::delta
