#include "partition/broadcasts.h"

#include "exchange/product.h"
#include "ivf/lists.h"
#include "partition/assignment.h"
#include "partition/stripe_loads.h"
#include "partition/training_steps.h"
#include "plan/spec.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

template <typename Message>
Message Parse(const Batch& found) {
  Message message;
  Require(message.ParseFromString(BytesIn(*found)), "a broadcast of its step's type");
  return message;
}

}  // namespace

Broadcasts Broadcasts::With(const Plan& plan, Step::Kind kind, const Batch& found, Pool& pool) const {
  Broadcasts more = *this;
  more.rows[kind] = found;
  more.hashes[kind] = Hash(BytesIn(*found));
  if (kind == Step::TRAIN) {
    const auto trained = std::make_shared<TrainedLists>(Parse<TrainedLists>(found));
    Lists& lists = *trained->mutable_stored()->mutable_lists();
    ivf::Unfold(lists);
    more.trained = trained;
    more.tree = std::make_shared<const CentroidTree>(
        std::shared_ptr<StoredTree>(trained, lists.mutable_tree()), MostPackedBytes(plan.fleet()), pool);
    if (Spills(plan, lists.spreads_size(), lists.rivals()) && !HasTightThreshold(plan, lists))
      more.spiller = std::make_shared<const ivf::Spiller>(lists);
    if (RoutesAhead(plan) && lists.spreads_size() > 1)
      more.likely_router = std::make_shared<const ivf::Router>(more.packed_lists(), MetricOf(plan.spec()), 0);
  } else if (kind == Step::SHARE_SAMPLE) {
    more.sample = UnsealBatch(std::string(BytesIn(*found)), /*identity=*/0);
  } else if (kind == Step::CALIBRATE) {
    more.probing = std::make_shared<const Probing>(Parse<Probing>(found));
    if (more.probing->has_rule()) {
      more.router = std::make_shared<const ivf::Router>(packed_lists(), MetricOf(plan.spec()),
                                                        more.probing->rule().spread_weight());
    }
  } else if (kind == Step::DEAL_EARLY) {
    if (auto deal = Parse<StoredDeal>(found); deal.parts() > 0)
      more.early_deal = std::make_shared<const Deal>(std::move(deal));
  } else {
    more.likely_router = nullptr;
    (kind == Step::DEAL_BASE ? more.base_deal : more.query_deal) =
        std::make_shared<const Deal>(Parse<StoredDeal>(found));
  }
  return more;
}

Broadcasts Broadcasts::With(Step::Kind kind, const Broadcasts& kept) const {
  Broadcasts more = *this;
  more.rows[kind] = kept.rows.at(kind);
  more.hashes[kind] = kept.hashes.at(kind);
  if (kind == Step::TRAIN) {
    more.trained = kept.trained;
    more.tree = kept.tree;
    more.spiller = kept.spiller;
  } else if (kind == Step::DEAL_EARLY) {
    more.early_deal = kept.early_deal;
  } else {
    more.base_deal = kept.base_deal;
  }
  return more;
}

uint64_t Broadcasts::Deals() const {
  uint64_t deals = 0;
  for (const Step::Kind kind : {Step::TRAIN, Step::DEAL_QUERIES, Step::DEAL_BASE}) {
    if (hashes.contains(kind)) deals = Hash(hashes.at(kind), deals);
  }
  return deals;
}

}  // namespace nearjoin
