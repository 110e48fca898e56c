// One job's way to an index's files: through the worker's cache, if it has one. Any thread may use it.
#pragma once

#include <functional>

#include "exchange/batches.h"
#include "plan/plan.pb.h"
#include "store/cache.h"
#include "store/recent_objects.h"

namespace nearjoin {

// What caches keep of an index: its files, and then its deletion vectors and its moves.
struct CachedObject {
  ObjectInfo object;  // As a Cache::Piece has it.
  uint32_t run;
};
std::vector<CachedObject> CachedObjectsOf(const IndexInput& index);

class IndexFiles {
 public:
  // The plan builds an index, or has an IndexOf. The cache may be null.
  IndexFiles(const Plan& plan, Cache* cache);

  // Calls `read` with the store to read from, and once more if what that gave was damaged. Returns the share
  // of the bytes that came from the cache.
  double Read(Store& store, const std::function<void(Store&)>& read) const;
  // These read in that way, and add what `read` returns to the counters.
  void ReadBytes(Store& store, Counters& counters, const std::function<uint64_t(Store&)>& read) const;
  Batch ReadRows(Store& store, Counters& counters, const std::function<Batch(Store&)>& read) const;
  bool HasMiddleOf(const Snapshot& table, const RowRange& range) const;
  // What `write` stores is also kept in the cache.
  void Write(Store& store, const std::function<void(Store&)>& write) const;
  // For one that this worker has just stored.
  void KeepCompanion(Store& store, const std::string& url, std::string_view bytes) const;

  // The rest moves pieces between caches. Objects are numbered as by CachedObjectsOf.
  std::vector<uint32_t> PiecesLacking(uint32_t object) const;
  // Empty if the cache lacks it.
  std::string Lend(uint32_t object, uint32_t piece) const;
  // False if the cache has no room.
  bool Borrow(uint32_t object, uint32_t piece, std::string_view bytes) const;

 private:
  Cache* cache_;
  Cache::Use use_{};
  bool is_join_;
  std::vector<CachedObject> objects_;
  mutable RecentObjects companions_;  // Every chunk of a run needs its deletion vectors and its moves.
};

}  // namespace nearjoin
