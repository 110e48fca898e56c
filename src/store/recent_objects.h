// Keeps the small objects that were read last in memory, for tasks that each need the same ones.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <utility>

#include "store/store_wrapper.h"

namespace nearjoin {

// The objects never change. Any thread may use it.
class RecentObjects {
 public:
  // Null if the object is missing.
  std::shared_ptr<const std::string> Get(Store& store, const std::string& url);

 private:
  using Entry = std::pair<std::string, std::shared_ptr<const std::string>>;

  std::mutex mutex_;
  std::deque<Entry> entries_;  // The newest first.
  uint64_t bytes_ = 0;
};

// Takes whatever is opened with Stat or Get from there, with one request at most. It serves one thread.
class RecallingStore final : public StoreWrapper {
 public:
  RecallingStore(Store& store, RecentObjects& recent) : StoreWrapper(&store), recent_(recent) {}

  std::optional<ObjectInfo> Stat(const std::string& url) override;
  std::optional<std::string> Get(const std::string& url) override;
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override;

 private:
  RecentObjects& recent_;
  std::map<std::string, std::shared_ptr<const std::string>> opened_;
};

}  // namespace nearjoin
