// A store whose pinned reads go through a cache. It serves one task, on one thread.
#pragma once

#include <set>

#include "store/cache.h"
#include "store/store_wrapper.h"

namespace nearjoin {

class CachedStore final : public StoreWrapper {
 public:
  // Unless it `keeps_reads`, it fetches just the bytes that the cache lacks, and leaves them out of it.
  CachedStore(Store& store, Cache& cache, const Cache::Use& use, bool keeps_reads = true)
      : StoreWrapper(&store), cache_(cache), use_(use), keeps_reads_(keeps_reads) {}

  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override;
  // The cache gets the object too. Nobody else writes that URL.
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override;
  // These are for small objects whose URLs never have other content.
  std::optional<std::string> Get(const std::string& url) override;
  void KeepWhole(const std::string& url, std::string_view bytes);
  // A piece that the cache lacks is fetched whole only for several ranges.
  void ReadExcerpts(const std::vector<Excerpts>& all) override;

  // Of the bytes that were read, those that the cache had before its present use.
  double ShareFromCache() const;
  // The cache may have been given bytes that were damaged already.
  void DropWhatWasRead();

 private:
  // False for a lone range that the cache lacks.
  bool ReadWithin(const ObjectInfo& object, uint64_t piece, std::span<const Excerpts::Range> ranges);
  // Reads whole pieces, and offers each to the cache.
  void Fetch(const ObjectInfo& object, uint64_t first_piece, std::span<char> out);
  void Offer(const ObjectInfo& object, uint64_t first_piece, std::string_view bytes);

  Cache& cache_;
  Cache::Use use_;
  bool keeps_reads_;
  std::set<std::string> urls_;
  uint64_t bytes_ = 0;
  uint64_t bytes_from_cache_ = 0;
};

}  // namespace nearjoin
