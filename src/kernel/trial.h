// Prepares a shard. Where the sizes do not tell whether 8-bit codes will do, a few searches decide.
#pragma once

#include <cstdint>
#include <memory>

#include "base/pool.h"
#include "kernel/prepare/prepared_shard.h"
#include "kernel/search.h"

namespace nearjoin::kernel {

inline constexpr size_t kTrialQueries = 24;

std::unique_ptr<PreparedShard> Prepare(const ShardInput& input, Pool& pool);

}  // namespace nearjoin::kernel
