#include "join/span.h"

#include <gtest/gtest.h>

#include "base/arrow_status.h"
#include "exchange/keys.h"
#include "ivf/data.h"
#include "join/tile_batch.h"

namespace nearjoin {
namespace {

// Without it a stripe multiplies every pair, which no answer shows.
TEST(Span, GivesTheSievesMarginToOwnTilesAndToThoseInTileBatches) {
  Pool pool;
  const Lists lists = ivf::TrainOnAll(ivf::Blobs(100, 4, 1, 0, 1).matrix(), 4, 4, Metric::kL2, pool);
  Probing probing;
  probing.mutable_rule()->set_margin(1.5);
  const Broadcasts broadcasts{.probing = std::make_shared<Probing>(probing),
                              .router = std::make_shared<ivf::Router>(lists, Metric::kL2, 0)};
  Plan plan;
  plan.mutable_spec()->set_k(1);
  const auto none = ToArray(std::vector<uint64_t>());
  const auto vectors = Unwrap(arrow::FixedSizeListArray::FromArrays(ToArray(std::vector<float>()), 12));
  const Block block{{WithKeys(ToBatch({vectors, none, none}), {})}, Candidates::None(0)};
  Step step;
  step.set_kind(Step::SCORE);
  const Span span(plan, step, broadcasts, nullptr, block, 0, pool);

  const auto subset = std::make_shared<const QuerySubset>();
  EXPECT_EQ(span.TileFor(*subset).floors.margin(), 1.5);
  Unpacker tile_batch(Packer(/*identity=*/1, Metric::kL2).Pack(span, {&subset, 1}, /*may_sketch=*/false), 1);
  EXPECT_EQ(tile_batch.At(0).value_or(TileInput()).floors.margin(), 1.5);
}

}  // namespace
}  // namespace nearjoin
