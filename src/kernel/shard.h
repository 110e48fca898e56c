// Base rows prepared for exact top-k search. Immutable: any number of searches may run at once.
#pragma once

#include <cstdint>
#include <memory>

#include "base/pool.h"
#include "kernel/search.h"

namespace nearjoin {

namespace kernel {
class PreparedShard;
}

class Shard {
 public:
  Shard(const ShardInput& input, Pool& pool);
  ~Shard();

  Hits Find(const Search& search, Pool& pool) const;

  // For each of the hits of these queries. The shard has centroids.
  std::vector<Guess> GuessesAt(const Matrix& queries, const Hits& hits, Pool& pool) const;

  // Upper bounds for the planner, besides the caller's vectors: the peak while building and holding a
  // shard, and the peak of one Find, its Hits included. `probes` counts those of all queries.
  static uint64_t BytesToHold(uint64_t rows, uint32_t dims, size_t threads, uint64_t lists = 0,
                              uint32_t expected_k = UINT32_MAX, bool sieves = false);
  static uint64_t BytesToFind(uint64_t queries, uint32_t dims, uint32_t k, size_t threads,
                              uint64_t probes = 0, bool sieves = false);
  // Needed besides BytesToFind by a distinct search.
  static uint64_t BytesForGroups(uint32_t dims, uint32_t k, size_t threads, bool sieves);
  // Needed besides BytesToHold, only while a small shard is being built.
  static uint64_t BytesForTrial(uint64_t rows, uint32_t dims, uint32_t expected_k);

 private:
  std::unique_ptr<const kernel::PreparedShard> prepared_;
};

}  // namespace nearjoin
