// What the single tasks of a job find out, and every worker then needs. Immutable, and cheap to copy.
#pragma once

#include <map>
#include <memory>

#include "base/pool.h"
#include "exchange/deal.h"
#include "ivf/router.h"
#include "kmeans/tree.h"
#include "plan/plan.pb.h"

namespace nearjoin {

struct Findings {
  // As the products of their steps hold them, to be passed on.
  std::map<Step::Kind, Batch> rows;

  std::shared_ptr<const TrainedLists> trained;
  std::shared_ptr<const CentroidTree> tree;
  std::shared_ptr<const Deal> query_deal;
  std::shared_ptr<const Deal> base_deal;
  std::shared_ptr<const Probing> probing;
  std::shared_ptr<const ivf::Router> router;  // Null if every query meets every row.

  const Lists& lists() const { return trained->stored().lists(); }

  // Findings come in the order of their steps.
  Findings With(const Plan& plan, Step::Kind kind, const Batch& found, Pool& pool) const;
  // Those that stay true for as long as the plan's stripes do.
  Findings AboutStripes(const Plan& plan) const;
};

}  // namespace nearjoin
