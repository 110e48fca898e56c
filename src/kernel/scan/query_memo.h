// What a search has made of its queries, which a search of the same ones in another shard may use too.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "kernel/prepare/prepared_shard.h"
#include "kernel/staircase/query_groups.h"

namespace nearjoin::kernel {

class QueryMemo {
 public:
  // As QueryPoints takes them.
  QueryPoints& PointsOf(const Matrix& queries, const PreparedShard& shard, bool encode, bool rough,
                        Pool& pool);
  // Of the latest points. The members keep any groups that they have, whatever the `size`.
  const QueryGroups& GroupsOf(const std::vector<uint32_t>& members, uint32_t size, const Space& space,
                              Pool& pool);

 private:
  std::shared_ptr<const Space> space_;  // Null unless other shards may use the points.
  std::optional<QueryPoints> points_;
  std::vector<uint32_t> members_;
  std::optional<QueryGroups> groups_;
};

}  // namespace nearjoin::kernel
