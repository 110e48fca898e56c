// A tile batch is the tiles of one span that go to a holder together. It has each of their queries once.
#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/arithmetic.h"
#include "join/span.h"
#include "kernel/scan/query_memo.h"

namespace nearjoin {

using SharedSubsets = std::span<const std::shared_ptr<const QuerySubset>>;

// The span's queries that are in any of the subsets.
std::vector<uint32_t> MembersOfAny(const Span& span, SharedSubsets subsets);
// A tile batch of those members, without their rows.
PackedTiles PackAllButQueries(const Span& span, SharedSubsets subsets, std::span<const uint32_t> members);
QuerySubset UnpackSubset(const PackedQuerySubset& packed);

// With more scratch than this, an inbox would run out of memory first.
inline uint64_t MostInboxBytes(uint64_t worker_bytes) { return 3 * worker_bytes; }
// What an inbox with so much scratch may take of a worker's memory: for queries that are yet to be written,
// and for the probes and floors of all.
inline uint64_t MemoryOfInbox(uint64_t scratch_bytes, uint64_t worker_bytes) {
  return std::max(std::min(48 * kMiB + scratch_bytes / 32, worker_bytes / 16),
                  std::min(scratch_bytes, MostInboxBytes(worker_bytes)) / 32);
}

// Packs the tile batches of one span, on any thread. What they have in common is made once.
class Packer {
 public:
  Packer(uint64_t identity, Metric metric) : identity_(identity), metric_(metric) {}

  // With `may_sketch`, it takes sketches if they are shorter.
  PackedTiles Pack(const Span& span, SharedSubsets subsets, bool may_sketch);

 private:
  const std::string& Whole(const Rows& queries);
  const PackedTiles& Sketched(const Rows& queries);

  const uint64_t identity_;
  const Metric metric_;
  std::mutex mutex_;
  // Of all the span's queries. Each is empty until it is first needed.
  std::string whole_;
  PackedTiles sketched_;
};

// Unpacks a tile batch on first use. It may pass from thread to thread.
class Unpacker {
 public:
  Unpacker(PackedTiles packed, uint64_t identity) : packed_(std::move(packed)), identity_(identity) {}

  // Empty if the queries are damaged. The search of the tile before must be over.
  std::optional<TileInput> At(int tile);
  // Empty before the first use.
  std::optional<bool> is_intact() const { return is_intact_; }

 private:
  bool Unseal();

  PackedTiles packed_;
  uint64_t identity_;
  std::optional<bool> is_intact_;
  Rows queries_;
  std::vector<float> errors_;
  kernel::QueryMemo memo_;
};

}  // namespace nearjoin
