// An APPROX join: the exact join, but each base row has a list and each query meets only some lists.
#pragma once

#include "ivf/router.h"
#include "join/approx/cached.h"
#include "join/approx/index_input.h"
#include "join/approx/query_sample.h"
#include "join/engine.h"
#include "kmeans/tree.h"

namespace nearjoin {

class ApproxEngine final : public Engine {
 public:
  ApproxEngine(Plan plan, const Resources& resources);

  Receipt RunTask(const Task& task, uint64_t attempt) const override;
  Rows ReadChunk(uint32_t chunk) const override;

  Scored ScoreTile(const Stripe& stripe, const Rows& block, const Queries& queries,
                   const Floors& floors) const override;

 private:
  Listing listing() const override;
  Rows ReadBlock(const Task& task) const override;
  void AddProbes(const Task& task, const Rows& rows, Queries& queries) const override;
  Receipt FinishBlock(const Task& task, const Rows& rows, const Candidates& best,
                      uint64_t attempt) const override;

  Step::Kind KindOf(const Task& task) const;
  std::string ListsUrl() const;
  // How many queries may have their probes in memory together.
  size_t QueriesProbedAtOnce() const;

  QuerySample sample_;
  std::optional<IndexReader> index_;
  Cached<StoredLists> lists_;
  Cached<CentroidTree> tree_;
  Cached<Routing> routing_;
  Cached<ivf::Router> router_;
};

}  // namespace nearjoin
