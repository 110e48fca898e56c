// The spaces of shards that meet the same queries. Where several have one space, a QueryMemo serves them all.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

namespace nearjoin::kernel {

class CellMap;
class Space;
class Vectors;

class CommonSpaces {
 public:
  // Returns that of a living shard, if it suits these rows nearly as well as their own. Safe on any thread.
  std::shared_ptr<const Space> Choose(const Space& own, const Vectors& base, const CellMap& cell_map);

 private:
  std::mutex mutex_;
  std::vector<std::weak_ptr<const Space>> spaces_;
};

}  // namespace nearjoin::kernel
