// Like a Shard, and with the same answers, but it holds only the codes that an index stores. So it is ready
// at once, and each search fetches the few vectors that the codes cannot rule out.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "kernel/search.h"

namespace nearjoin {

namespace kernel {
struct CodedCell;
}

struct StoredVector {
  uint64_t place;
  uint32_t crc;
};

// Copies the vectors to `out`, on any thread. It throws if one has another CRC-32.
using FetchVectors = std::function<void(std::span<const StoredVector> vectors, char* out)>;

class CodedShard {
 public:
  // A coded row is a vector's code, and then its place as a uint64.
  static uint32_t RowBytes(uint32_t dims);

  // The input's pieces are coded rows, and it has lists and centroids. `like` has the vectors' dims and type.
  CodedShard(ShardInput input, const Matrix& like);
  ~CodedShard();

  // The search has no margin, condition or groups.
  Hits Find(const Search& search, const FetchVectors& fetch, Pool& pool) const;

  // As those of Shard, besides the coded rows.
  static uint64_t BytesToHold(uint64_t rows, uint32_t dims, uint64_t lists);
  static uint64_t BytesToFind(uint64_t queries, uint32_t dims, uint32_t k, size_t threads, uint64_t probes);

 private:
  class Finder;

  Metric metric_;
  RowOrder row_before_;
  Matrix like_;
  Matrix centroids_;
  std::vector<kernel::CodedCell> cells_;  // In the order of their rows.
};

}  // namespace nearjoin
