#include "cluster/worker/joined_tiles.h"

#include <arrow/builder.h>
#include <gtest/gtest.h>

#include <random>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/count_up.h"
#include "support/memory_disk.h"

namespace nearjoin {
namespace {

constexpr uint32_t kQueries = 240;
constexpr uint32_t kTiles = 12;
constexpr uint32_t kInPiece = 60;

Batch Queries() {
  constexpr int kDims = 37;
  std::mt19937 random(1);
  std::vector<float> numbers(size_t{kQueries} * kDims);
  std::ranges::generate(numbers, [&] { return static_cast<float>(random()); });
  std::vector<uint64_t> positions(kQueries);
  std::ranges::generate(positions, std::ref(random));
  arrow::LargeStringBuilder ids;
  arrow::Int32Builder keys;
  for (uint32_t query = 0; query < kQueries; ++query) {
    Check(ids.Append(std::string(random() % 9, 'a') + std::to_string(query)));
    Check(query % 7 == 0 ? keys.AppendNull() : keys.Append(static_cast<int>(query)));
  }
  const auto vectors = PlainColumn(arrow::fixed_size_list(arrow::float32(), kDims), kQueries,
                                   arrow::Buffer::FromVector(numbers));
  return ToBatch(
      {arrow::MakeArray(vectors), ToArray(positions), Unwrap(ids.Finish()), Unwrap(keys.Finish())});
}

// Each tile has every twelfth query. The first three pieces are in a segment each, with the even tiles in one
// run and the odd ones in another.
class JoinedTilesTest : public testing::Test {
 protected:
  JoinedTilesTest() : tiles_(kTiles) {
    for (uint32_t query = 0; query < kQueries; ++query) floors_->add_merits(query);
    for (uint32_t tile = 0; tile < kTiles; ++tile) {
      QuerySubset subset;
      for (uint32_t query = tile; query < kQueries; query += kTiles) {
        subset.queries.push_back(query);
        subset.probes.Append(std::vector(1 + query % 3, query));
      }
      tiles_[tile] = {.subset = std::make_shared<const QuerySubset>(subset), .floors = floors_};
    }
    for (uint32_t first = 0; first < kQueries; first += kInPiece) AddPiece(first);
  }

  void AddPiece(uint32_t first) {
    const Batch piece = queries_->Slice(first, kInPiece);
    Ragged<uint32_t> runs;
    for (const uint32_t run : {0, 1}) {
      std::vector<uint32_t> rows;
      for (uint32_t tile = run; tile < kTiles; tile += 2) {
        Stretch& stretch = tiles_[tile].stretches.emplace_back(piece);
        for (uint32_t pick = tile; pick < kInPiece; pick += kTiles) stretch.picks.push_back(pick);
        stretch.place = {run, static_cast<uint32_t>(rows.size()), kInPiece / kTiles};
        std::ranges::copy(stretch.picks, std::back_inserter(rows));
      }
      runs.Append(rows);
    }
    if (first + kInPiece == kQueries) return;
    const auto segment = std::make_shared<const Segment>(scratch_, AsSlices(piece), runs);
    for (ParkedTile& tile : tiles_)
      tile.stretches.back() = {.segment = segment, .place = tile.stretches.back().place};
  }

  // The tile that is `own` comes from this worker.
  void ExpectJoined(const std::vector<uint32_t>& numbers, uint32_t own = kTiles) {
    std::vector<TileToJoin> tiles;
    QuerySubset all;
    for (const uint32_t number : numbers) {
      const QuerySubset& subset = *tiles_[number].subset;
      tiles.emplace_back(tiles_[number]);
      if (number == own) tiles.back() = [&] { return TileOf(subset, {queries_}, *floors_); };
      std::ranges::copy(subset.queries, std::back_inserter(all.queries));
      for (size_t query = 0; query < subset.probes.size(); ++query) all.probes.Append(subset.probes[query]);
    }
    const TileInput joined = JoinTiles(tiles, readers_, 1024 * kMiB);
    EXPECT_TRUE(joined.queries.batch->Equals(*Take(queries_, ToArray(all.queries))));
    EXPECT_EQ(joined.probes, all.probes);
    EXPECT_TRUE(std::ranges::equal(joined.floors.merits(), all.queries));
  }

  const Batch queries_ = Queries();
  const std::shared_ptr<Floors> floors_ = std::make_shared<Floors>();
  Scratch scratch_{std::make_unique<MemoryDisk>(), UINT64_MAX};
  Pool readers_{3};
  std::vector<ParkedTile> tiles_;
};

TEST_F(JoinedTilesTest, AnyTilesComeInTheOrderInWhichTheyAreNamed) {
  std::mt19937 random(2);
  for (int trial = 0; trial < 100; ++trial) {
    std::vector<uint32_t> numbers = CountUpTo(kTiles);
    std::ranges::shuffle(numbers, random);
    numbers.resize(1 + random() % kTiles);
    ExpectJoined(numbers, random() % kTiles);
  }
}

TEST_F(JoinedTilesTest, AWholeRunCostsTheDiskNoMoreThanOneOfItsTiles) {
  const auto effort_of = [&](const std::vector<uint32_t>& numbers) {
    const uint64_t before = scratch_.effort_bytes();
    ExpectJoined(numbers);
    return scratch_.effort_bytes() - before;
  };
  EXPECT_EQ(effort_of({10, 0, 4, 2, 8, 6}), effort_of({0}));
}

}  // namespace
}  // namespace nearjoin
