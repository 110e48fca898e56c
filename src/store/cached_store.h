// A store whose pinned reads go through a cache. It serves one task, on one thread.
#pragma once

#include <set>

#include "store/cache.h"

namespace nearjoin {

class CachedStore final : public Store {
 public:
  CachedStore(Store& store, Cache& cache, const Cache::Use& use) : store_(store), cache_(cache), use_(use) {}

  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override;

  // Of the bytes that were read, those that the cache had before its present use.
  double ShareFromCache() const;
  // The cache may have been given bytes that were damaged already.
  void DropWhatWasRead();

  std::vector<ObjectInfo> List(const std::string& folder) override { return store_.List(folder); }
  std::optional<ObjectInfo> Stat(const std::string& url) override { return store_.Stat(url); }
  std::optional<std::string> Get(const std::string& url) override { return store_.Get(url); }
  void Put(const std::string& url, std::string_view bytes) override { store_.Put(url, bytes); }
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override {
    return store_.PutIfAbsent(url, bytes);
  }
  std::unique_ptr<Upload> StartUpload(const std::string& url) override { return store_.StartUpload(url); }
  void Delete(const std::string& url) override { store_.Delete(url); }
  void DeleteFolder(const std::string& folder) override { store_.DeleteFolder(folder); }

 private:
  // Reads whole pieces, and offers each to the cache.
  void Fetch(const ObjectInfo& object, uint64_t first_piece, std::span<char> out);

  Store& store_;
  Cache& cache_;
  Cache::Use use_;
  std::set<std::string> urls_;
  uint64_t bytes_ = 0;
  uint64_t bytes_from_cache_ = 0;
};

}  // namespace nearjoin
