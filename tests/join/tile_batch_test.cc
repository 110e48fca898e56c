#include "join/tile_batch.h"

#include <gmock/gmock.h>

#include <random>

#include "base/count_up.h"

namespace nearjoin {
namespace {

class TileBatchTest : public testing::Test {
 protected:
  static constexpr uint32_t kQueries = 300;
  static constexpr uint32_t kDims = 256;
  static constexpr uint64_t kIdentity = 7;

  static Block DrawBlock() {
    std::mt19937 random(1);
    std::vector<float> values(kQueries * kDims);
    for (float& value : values) value = std::normal_distribution<float>()(random);
    const auto numbers = Cast(ToArray(CountUpTo(kQueries)), arrow::uint64());
    const auto vectors = PlainColumn(arrow::fixed_size_list(arrow::float32(), kDims), kQueries,
                                     arrow::Buffer::FromVector(std::move(values)));
    return {{ToBatch({arrow::MakeArray(vectors), numbers, numbers, numbers})}, Candidates::None(kQueries)};
  }

  TileBatchTest() {
    plan.mutable_spec()->set_k(1);
    plan.mutable_layout()->set_span_rows(kQueries);
    step.set_kind(Step::FETCH_COLUMNS);  // It needs no stripes.
    span.emplace(plan, step, Broadcasts(), nullptr, DrawBlock(), 0, pool);
  }

  PackedTiles Pack(const std::vector<QuerySubset>& subsets, bool may_sketch) {
    std::vector<std::shared_ptr<const QuerySubset>> shared(subsets.size());
    std::ranges::transform(subsets, shared.begin(),
                           [](const QuerySubset& subset) { return std::make_shared<QuerySubset>(subset); });
    return packer.Pack(*span, shared, may_sketch);
  }

  Plan plan;
  Step step;
  Pool pool;
  std::optional<Span> span;
  Packer packer{kIdentity, Metric::kCosine};
};

TEST_F(TileBatchTest, EachTileGetsItsOwnQueriesAndProbes) {
  const QuerySubset first{.queries = {3, 9, 200}, .probes = {{0, 1, 3, 4}, {5, 6, 7, 8}}};
  const PackedTiles packed = Pack({first, {.queries = {9, 10}}}, /*may_sketch=*/true);
  EXPECT_EQ(packed.floors().merits_size(), 4);
  Unpacker unpacker(packed, kIdentity);
  const TileInput tile = unpacker.At(0).value();
  EXPECT_TRUE(tile.queries.batch->Equals(*span->TileFor(first).queries.batch));
  EXPECT_EQ(tile.probes, first.probes);
  const TileInput other = unpacker.At(1).value();
  EXPECT_THAT(other.queries.positions(), testing::ElementsAre(9, 10));
  EXPECT_EQ(other.probes.size(), 0);
}

TEST_F(TileBatchTest, AQueryTravelsOnceAndItsSketchInAThirdOfTheBytes) {
  const std::vector<QuerySubset> subsets(5, {.queries = {4}, .all_but = true});
  EXPECT_LT(Pack(subsets, /*may_sketch=*/false).ByteSizeLong(), kQueries * kDims * 3.7);
  const PackedTiles sketched = Pack(subsets, /*may_sketch=*/true);
  EXPECT_LT(sketched.ByteSizeLong(), kQueries * kDims * 1.2);
  EXPECT_EQ(Unpacker(sketched, kIdentity).At(4).value().errors.size(), kQueries - 1);
  EXPECT_FALSE(Unpacker(sketched, kIdentity + 1).At(4));
}

}  // namespace
}  // namespace nearjoin
