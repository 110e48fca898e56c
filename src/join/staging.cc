#include "join/staging.h"

#include <absl/container/flat_hash_map.h>
#include <arrow/scalar.h>

#include <algorithm>
#include <cstring>
#include <format>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "join/batches.h"
#include "join/ids.h"
#include "table/file/columns.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// A range's file has a section of these for each id partition, then a section for each block.
struct HashedId {
  uint64_t hash;
  uint64_t position;
};

std::string FileOf(uint32_t range) { return std::format("queries-{}", range); }

// Equal hashes only suggest equal ids, so this reads the ids themselves.
void RequireDifferentIds(Store& store, const Snapshot& queries, uint64_t first, uint64_t second) {
  const auto id_at = [&](uint64_t position) {
    RowRange row;
    row.set_first(position);
    row.set_count(1);
    std::vector<InvalidRow> skipped;
    return table::IdText(*ReadRows(store, queries, row, skipped).batch->column(Rows::kId), 0);
  };
  const std::string id = id_at(first);
  if (id != id_at(second)) return;
  throw Error(ErrorKind::kInput,
              std::format("query id '{}' is repeated: it is in {} and again in {}", id,
                          FileAt(queries, first).url(), FileAt(queries, second).url()),
              "give each query its own id, or number the rows with --query-row-ids");
}

}  // namespace

std::vector<uint32_t> FirstBlocks(const Plan& plan) {
  std::vector<uint32_t> firsts{0};
  for (const RowRange& range : plan.query_ranges()) {
    firsts.push_back(firsts.back() + DivideUp(range.count(), plan.layout().block_rows()));
  }
  return firsts;
}

Staging::Staging(const Plan& plan, const Scratch& scratch, uint64_t identity)
    : plan_(plan), scratch_(scratch), identity_(identity), first_blocks_(FirstBlocks(plan)) {}

void Staging::Write(uint32_t range, const Rows& queries) const {
  const uint32_t partitions = plan_.layout().id_partitions();
  std::vector<std::string> sections(partitions);
  const Ids ids(*queries.batch->column(Rows::kId));
  const auto positions = queries.positions();
  for (size_t row = 0; partitions > 0 && row < queries.size(); ++row) {
    const HashedId id{Hash(ids.Bytes(row)), positions[row]};
    sections[id.hash % partitions].append(reinterpret_cast<const char*>(&id), sizeof id);
  }
  const uint64_t blocks =
      plan_.layout().reads_in_place() ? 0 : first_blocks_[range + 1] - first_blocks_[range];
  for (uint64_t block = 0; block < blocks; ++block) {
    const uint64_t begin = queries.size() * block / blocks;
    const uint64_t end = queries.size() * (block + 1) / blocks;
    sections.push_back(SealBatch(queries.batch->Slice(begin, end - begin), identity_));
  }
  if (!sections.empty()) scratch_.Write(FileOf(range), sections);
}

Rows Staging::ReadBlock(uint32_t block) const {
  const auto range = std::ranges::upper_bound(first_blocks_, block) - first_blocks_.begin() - 1;
  const uint32_t section = plan_.layout().id_partitions() + block - first_blocks_[range];
  return {UnsealBatch(scratch_.Read(FileOf(range), section), identity_)};
}

void Staging::CheckIds(uint32_t partition, Store& store, Pool& store_pool) const {
  std::vector<std::string> sections(plan_.query_ranges_size());
  store_pool.ParallelFor(sections.size(),
                         [&](size_t range) { sections[range] = scratch_.Read(FileOf(range), partition); });
  absl::flat_hash_map<uint64_t, uint64_t> position_of_hash;
  position_of_hash.reserve(plan_.queries().rows() / plan_.layout().id_partitions());
  for (const std::string& section : sections) {
    for (size_t offset = 0; offset < section.size(); offset += sizeof(HashedId)) {
      HashedId id{};
      std::memcpy(&id, section.data() + offset, sizeof id);
      // A different id with the same hash takes the next slot, where its own repeat would find it.
      for (uint64_t slot = id.hash; !position_of_hash.try_emplace(slot, id.position).second; ++slot) {
        RequireDifferentIds(store, plan_.queries(), position_of_hash[slot], id.position);
      }
    }
  }
}

}  // namespace nearjoin
