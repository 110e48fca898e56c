#include "kernel/scan/query_memo.h"

#include <algorithm>

namespace nearjoin::kernel {

QueryPoints& QueryMemo::PointsOf(const Matrix& queries, const PreparedShard& shard, bool encode, bool rough,
                                 Pool& pool) {
  if (points_ && space_ && space_ == shard.common_space && !encode) return *points_;
  *this = {};
  QueryPoints& points = points_.emplace(queries, shard.space, shard.packed.longest, encode, pool, rough);
  // Under l2, a lift depends on the shard's rows.
  const auto is_lifted = [](const QueryFacts& query) { return query.lift != 0; };
  if (shard.space.metric() != Metric::kL2 ||
      std::ranges::none_of(points.facts.Span(0, points.size()), is_lifted))
    space_ = shard.common_space;
  return points;
}

const QueryGroups& QueryMemo::GroupsOf(const std::vector<uint32_t>& members, uint32_t size,
                                       const Space& space, Pool& pool) {
  if (groups_ && members == members_) return *groups_;
  groups_.reset();
  members_ = members;
  return groups_.emplace(points_.value(), members_, size, space, pool);
}

}  // namespace nearjoin::kernel
