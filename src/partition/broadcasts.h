// The broadcasts of a job so far: small results, such as the centroids, that one task makes and every worker
// needs. They are immutable, and cheap to copy.
#pragma once

#include <map>
#include <memory>

#include "base/pool.h"
#include "exchange/deal.h"
#include "ivf/router.h"
#include "ivf/spilling.h"
#include "kmeans/tree.h"
#include "plan/plan.pb.h"

namespace nearjoin {

struct Broadcasts {
  // Each broadcast in the form in which its step produced it, so that it can be passed on to other workers.
  std::map<Step::Kind, Batch> rows;
  std::map<Step::Kind, uint64_t> hashes;  // Of those.

  std::shared_ptr<const TrainedLists> trained;
  std::shared_ptr<const CentroidTree> tree;
  std::shared_ptr<const ivf::Spiller> spiller;  // Null unless each base row is in two lists.
  // For the loads of the stripes. Null unless the queries probe, and once they are dealt.
  std::shared_ptr<const ivf::Router> likely_router;
  std::shared_ptr<const Deal> query_deal;
  std::shared_ptr<const Deal> early_deal;  // Null if there is none, or if it was not to be trusted.
  std::shared_ptr<const Deal> base_deal;
  Batch sample;  // Of the queries, in the order of their keys. Only if readers answer it.
  std::shared_ptr<const Probing> probing;
  std::shared_ptr<const ivf::Router> router;  // Null if every query meets every row.

  const Lists& lists() const { return trained->stored().lists(); }
  ivf::PackedLists packed_lists() const { return {lists(), tree ? tree->seeker() : nullptr}; }

  // Returns these broadcasts with one more. They must be added in the order of their steps.
  Broadcasts With(const Plan& plan, Step::Kind kind, const Batch& found, Pool& pool) const;
  // The same with one that is about stripes, from broadcasts that agree with these in all earlier such.
  Broadcasts With(Step::Kind kind, const Broadcasts& kept) const;
  // A hash of the lists and of both final deals, which say what a block and a stripe are.
  uint64_t Deals() const;
};

}  // namespace nearjoin
