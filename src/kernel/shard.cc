#include "kernel/shard.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "kernel/finder.h"
#include "kernel/prepared.h"

namespace nearjoin {

Shard::Shard(ShardInput input, Pool& pool)
    : prepared_(std::make_unique<const kernel::Prepared>(std::move(input), pool)) {}

Shard::~Shard() = default;

Hits Shard::Find(const Search& search, Pool& pool) const {
  const size_t queries = search.queries.rows;
  if (queries == 0 || search.k == 0 || prepared_->base.rows() == 0)
    return {std::vector<uint32_t>(queries + 1)};
  Require(search.queries.dims == prepared_->base.dims(), "queries as long as the rows");
  Require(search.floors.empty() || search.floors.size() == queries, "a floor for each query");
  Require(search.probes.offsets.empty() || search.probes.offsets.size() == queries + 1,
          "probes for each query");
  return kernel::FindBest(*prepared_, search, pool);
}

uint64_t Shard::BytesToHold(uint64_t rows, uint32_t dims, size_t threads, uint64_t lists,
                            uint32_t expected_k) {
  dims = std::max(dims, 1U);  // An empty table has none.
  const uint64_t cells = kernel::Layout::MostCells(rows, dims, lists);
  // A few searches' tables by cell and by list are counted here, since BytesToFind does not know their size.
  const uint64_t tables = 5 * rows + 32 * lists + 512 * cells + 65536;
  const uint64_t kept =
      tables + kernel::Layout::BytesOfTree(rows, dims) + kernel::Space::BytesToHold(rows, dims);
  const uint64_t fitting =
      kernel::Layout::BytesToCluster(rows, dims, threads) + kernel::Space::BytesToFit(rows, dims);
  return kept + std::max(fitting, kernel::PackedBase::BytesFor(rows, cells, dims, expected_k, threads));
}

uint64_t Shard::BytesToFind(uint64_t queries, uint32_t dims, uint32_t k, size_t threads, uint64_t probes) {
  return kernel::BytesToFindBest(queries, dims, k, threads, probes);
}

}  // namespace nearjoin
