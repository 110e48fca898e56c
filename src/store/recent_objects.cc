#include "store/recent_objects.h"

#include <algorithm>

#include "base/arithmetic.h"

namespace nearjoin {

std::shared_ptr<const std::string> RecentObjects::Get(Store& store, const std::string& url) {
  constexpr uint64_t kMostBytes = 8 * kMiB;
  constexpr size_t kMostEntries = 256;
  {
    const std::scoped_lock lock(mutex_);
    const auto found = std::ranges::find(entries_, url, &Entry::first);
    if (found != entries_.end()) return found->second;
  }
  auto fetched = store.Get(url);
  if (!fetched) return nullptr;
  auto bytes = std::make_shared<const std::string>(std::move(*fetched));
  const std::scoped_lock lock(mutex_);
  entries_.emplace_front(url, bytes);
  for (bytes_ += bytes->size(); bytes_ > kMostBytes || entries_.size() > kMostEntries; entries_.pop_back())
    bytes_ -= entries_.back().second->size();
  return bytes;
}

std::optional<ObjectInfo> RecallingStore::Stat(const std::string& url) {
  const auto bytes = recent_.Get(inner(), url);
  if (!bytes) return std::nullopt;
  opened_[url] = bytes;
  return ObjectInfo{.url = url, .size = bytes->size()};
}

std::optional<std::string> RecallingStore::Get(const std::string& url) {
  const auto bytes = recent_.Get(inner(), url);
  return bytes ? std::optional(*bytes) : std::nullopt;
}

void RecallingStore::Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) {
  const auto found = opened_.find(object.url);
  if (found == opened_.end()) return inner().Read(object, offset, out);
  Require(offset + out.size() <= found->second->size(), "a read within its file");
  found->second->copy(out.data(), out.size(), offset);
}

}  // namespace nearjoin
