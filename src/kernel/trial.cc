#include "kernel/trial.h"

#include <algorithm>

#include "base/choices.h"
#include "kernel/scan/finder.h"

namespace nearjoin::kernel {
namespace {

// Searches for a few of the shard's own rows, to see how many pairs the 8-bit filter leaves.
bool FiltersPoorly(const PreparedShard& shard, const ShardInput& input) {
  // Floors do little where the filter cannot tell the rows apart.
  constexpr double kLeastShare = 1.0 / 8;
  Pool pool;
  const Sample sample = shard.base.Draw(kTrialQueries);
  HitTable table(sample.matrix.rows, std::min(shard.preparation.hits, shard.base.rows() - 1) + 1,
                 Filling::kDense, /*capped=*/false, pool);
  const SearchCounts work = FindBest(shard, {sample.matrix, table.room().k}, table.room(), pool);
  const uint64_t needed = sample.matrix.rows * table.room().k;
  const double share = std::max(kLeastShare, ShareScoredWithFloors(input));
  return work.rescored > needed + work.pairs / (share * kPairsPerRescoring);
}

}  // namespace

std::unique_ptr<PreparedShard> Prepare(const ShardInput& input, Pool& pool) {
  auto shard = std::make_unique<PreparedShard>(input, pool);
  if (shard->preparation.trial && Pays("widening", FiltersPoorly(*shard, input))) {
    // Searches leave caches that go by packed row, and wide codes have other packed rows, so nothing is kept.
    const Preparation wide = shard->preparation.Widened();
    shard.reset();
    shard = std::make_unique<PreparedShard>(input, pool, wide);
  }
  if (input.fetch) shard->base.FetchWith(input.fetch, input.lend);
  return shard;
}

}  // namespace nearjoin::kernel
