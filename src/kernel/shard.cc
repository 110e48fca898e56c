#include "kernel/shard.h"

#include <algorithm>
#include <utility>

#include "base/choices.h"
#include "base/error.h"
#include "kernel/collect/collector.h"
#include "kernel/prepare/prepared_shard.h"
#include "kernel/scan/finder.h"
#include "kernel/scan/repeats.h"
#include "kernel/sieve/guesses.h"
#include "kernel/trial.h"

namespace nearjoin {

namespace {

Hits FindEach(const kernel::PreparedShard& shard, const Search& search, Pool& pool) {
  const uint32_t k = std::min(search.k, search.distinct ? shard.groups.count() : shard.base.rows());
  kernel::HitTable table(search.queries.rows, k, kernel::FillingFor(k, search.floors),
                         search.margin.has_value(), pool);
  const kernel::SearchCounts work = kernel::FindBest(shard, search, table.room(), pool);
  return std::move(table).Finish(work.pairs);
}

}  // namespace

Shard::Shard(const ShardInput& input, Pool& pool) : prepared_(kernel::Prepare(input, pool)) {}

Shard::~Shard() = default;

Hits Shard::Find(const Search& search, Pool& pool) const {
  const size_t queries = search.queries.rows;
  if (queries == 0 || search.k == 0 || prepared_->base.rows() == 0)
    return {std::vector<uint32_t>(queries + 1)};
  Require(search.queries.dims == prepared_->base.dims(), "queries as long as the rows");
  Require(search.floors.empty() || search.floors.size() == queries, "a floor for each query");
  Require(search.probes.offsets.empty() || search.probes.offsets.size() == queries + 1,
          "probes for each query");
  Require(!search.margin || (prepared_->space.sieves() && !search.probes.offsets.empty()),
          "centroids and probes to sieve by");
  Require(!search.distinct || prepared_->groups.count() > 0, "groups for a distinct search");
  const std::optional<kernel::Repeats> repeats = kernel::Repeats::Of(search);
  NoteShortcut("equal queries", repeats.has_value());
  const auto find = [&](const Search& some) { return FindEach(*prepared_, some, pool); };
  return repeats ? repeats->Find(find) : find(search);
}

std::vector<Guess> Shard::GuessesAt(const Matrix& queries, const Hits& hits, Pool& pool) const {
  return hits.rows.empty() ? std::vector<Guess>() : kernel::GuessesAt(*prepared_, queries, hits, pool);
}

uint64_t Shard::BytesToHold(uint64_t rows, uint32_t dims, size_t threads, uint64_t lists, uint32_t expected_k,
                            bool sieves) {
  dims = sieves ? kernel::StrideOf(dims, sieves) : std::max(dims, 1U);  // An empty table has none.
  const uint64_t cells = kernel::CellMap::MostCells(rows, dims, lists, sieves);
  // A few searches' tables by cell and by list are counted here, since BytesToFind does not know their size.
  const uint64_t tables = (5 + 2 * sizeof(kernel::Support)) * rows + 32 * lists + 512 * cells + 65536;
  const uint64_t kept = tables + kernel::CellMap::BytesOfTree(rows, dims) +
                        kernel::Space::BytesToHold(rows, dims) +
                        (sieves ? kernel::PackedSigns::BytesFor(rows, cells, dims) : 0);
  const uint64_t fitting =
      kernel::CellMap::BytesToCluster(rows, dims, threads) + kernel::Space::BytesToFit(rows, dims);
  return kept + std::max(fitting, kernel::PackedBase::BytesFor(rows, cells, dims, expected_k, threads));
}

uint64_t Shard::BytesForTrial(uint64_t rows, uint32_t dims, uint32_t expected_k) {
  if (rows > kernel::kMostTrialRows) return 0;
  return BytesToFind(kernel::kTrialQueries, std::max(dims, 1U), std::min<uint64_t>(expected_k, rows) + 1, 1);
}

uint64_t Shard::BytesToFind(uint64_t queries, uint32_t dims, uint32_t k, size_t threads, uint64_t probes,
                            bool sieves) {
  if (sieves) dims = kernel::StrideOf(dims, sieves);
  return kernel::Repeats::BytesFor(queries, dims) + kernel::HitTable::BytesFor(queries, k, sieves) +
         kernel::BytesToFindBest(queries, dims, k, threads, probes, sieves);
}

uint64_t Shard::BytesForGroups(uint32_t dims, uint32_t k, size_t threads, bool sieves) {
  // A thread's scanner and its staircase have a collector each.
  return 2 * threads * kernel::Collector::BytesForGroups(sieves ? kernel::StrideOf(dims, sieves) : dims, k);
}

}  // namespace nearjoin
