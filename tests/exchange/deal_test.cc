#include "exchange/deal.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "exchange/even_bytes.h"
#include "exchange/product.h"

namespace nearjoin {
namespace {

// A few lists hold most of the rows, and some hold none.
std::vector<uint64_t> SkewedKeys(std::mt19937_64& random, size_t rows) {
  const uint32_t lists = 1 + random() % 300;
  std::vector<uint64_t> keys(rows);
  for (size_t row = 0; row < rows; ++row) keys[row] = ListKey(2 * (lists / (1 + random() % lists)), row);
  return keys;
}

ListCounts CountsOf(std::span<const uint64_t> keys) {
  ListCounts counts;
  counts.AddKeys(keys);
  return counts;
}

Deal Tallied(const StoredDeal& stored, std::vector<uint64_t> keys) {
  ListCounts tallies;
  tallies.AddBatch(*KeyedRows(ToBatch({ToArray(std::move(keys))})).Select(Deal(stored).SelectPieces()));
  return Deal(stored, tallies);
}

bool IsComplete(const Deal& deal, uint32_t part, std::span<const uint64_t> keys) {
  ListCounts found;
  found.AddKeys(keys);
  return deal.IsComplete(part, found);
}

TEST(LightestFirst, GivesEachItemToThePartWithTheLeast) {
  const std::vector<uint64_t> sizes{9, 1, 2, 3, 4};
  EXPECT_EQ(LightestFirst(sizes, 3), (std::vector<uint32_t>{0, 1, 2, 1, 2}));
  EXPECT_EQ(LightestFirst(sizes, 6), (std::vector<uint32_t>{0, 1, 2, 3, 4}));
}

TEST(Deal, EvensOutBytesAndRowsWhereSomeListsHaveLongRows) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::vector<uint64_t> keys = SkewedKeys(random, 10'000);
    ListCounts counts = CountsOf(keys);
    for (const uint64_t rows : counts.rows)
      counts.bytes.push_back(rows * (random() % 5 == 0 ? 100 << random() % 10 : 100));
    const uint32_t parts = 1 + random() % 40;
    const StoredDeal by_rows = Deal::Make(counts, parts, 1);
    const StoredDeal stored = WithEvenBytes(by_rows, counts, 1.1);
    const Deal deal = Tallied(stored, keys);
    if (BytesOfLargestPart(by_rows, counts) <= 1.1) {
      EXPECT_EQ(deal.NameOfCuts(), Deal(by_rows).NameOfCuts());
      continue;
    }
    EXPECT_NEAR(BytesOfLargestPart(stored, counts), 1, 1e-3);
    EXPECT_NEAR(std::ranges::max(deal.RowsOfParts()) * parts, std::ssize(keys), 1);
    const KeyedRows rows(ToBatch({ToArray(keys)}));
    int64_t dealt = 0;
    for (uint32_t part = 0; part < parts; ++part) {
      const Batch share = rows.Select(deal.SelectPart(part));
      EXPECT_TRUE(IsComplete(deal, part, KeysOf(*share)));
      dealt += share->num_rows();
    }
    EXPECT_EQ(dealt, keys.size());
  }
}

TEST(Deal, IsEvenAndGivesEachKeyToOnePart) {
  constexpr size_t kRows = 40'000;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const std::vector<uint64_t> keys = SkewedKeys(random, kRows);
    const uint32_t parts = 1 + random() % 12;
    const Deal deal = Tallied(Deal::Make(CountsOf(keys), parts, 1 + random() % 5), keys);
    const KeyedRows rows(ToBatch({ToArray(keys)}));

    std::vector<uint64_t> dealt;
    for (uint32_t part = 0; part < parts; ++part) {
      const Batch share = rows.Select(deal.SelectPart(part));
      const double mean = static_cast<double>(kRows) / parts;
      // An eighth is for the lists that stay whole, and the rest for the chance in those that are cut.
      EXPECT_NEAR(share->num_rows(), mean, mean / 8 + 300);
      EXPECT_TRUE(IsComplete(deal, part, KeysOf(*share)));
      EXPECT_FALSE(IsComplete(deal, part, KeysOf(*share).subspan(1)));
      EXPECT_NEAR(deal.RowsOfParts()[part], share->num_rows(), 300);
      for (const uint64_t key : KeysOf(*share)) {
        ASSERT_EQ(deal.PartOf(key), part);
        ASSERT_TRUE(std::ranges::binary_search(deal.PartsOf(ListOfKey(key)), part));
        dealt.push_back(key);
      }
    }
    std::vector<uint64_t> all = keys;
    std::ranges::sort(all);
    std::ranges::sort(dealt);
    EXPECT_EQ(dealt, all);
  }
}

TEST(Deal, CoversEveryKeyWithFewerRowsThanParts) {
  for (const std::vector<uint64_t>& keys : {std::vector<uint64_t>(), std::vector{ListKey(7, 1)}}) {
    const Deal deal(Deal::Make(CountsOf(keys), 5, 3));
    std::vector<std::pair<uint64_t, uint64_t>> ranges;
    for (uint32_t part = 0; part < 5; ++part) {
      const Selection selection = deal.SelectPart(part);
      for (const auto& range : selection.ranges()) ranges.emplace_back(range.first(), range.last());
    }
    std::ranges::sort(ranges);
    EXPECT_EQ(ranges.front().first, 0);
    EXPECT_EQ(ranges.back().second, UINT64_MAX);
    for (size_t next = 1; next < ranges.size(); ++next)
      EXPECT_EQ(ranges[next].first, ranges[next - 1].second + 1);
    EXPECT_TRUE(deal.PartsOf(3).empty());
  }
}

TEST(Deal, NoticesARowThatIsMissingRepeatedSwappedOrForeign) {
  const std::vector keys{ListKey(0, 0), ListKey(0, 1), ListKey(1, 2), ListKey(1, 3)};
  const Deal deal(Deal::Make(CountsOf(keys), 2, 1));
  const auto is_complete = [&](const std::vector<uint64_t>& found) { return IsComplete(deal, 0, found); };
  EXPECT_TRUE(is_complete({keys[1], keys[0]}));
  EXPECT_FALSE(is_complete({keys[0]}));
  EXPECT_FALSE(is_complete({keys[0], keys[1], keys[1]}));
  EXPECT_FALSE(is_complete({keys[0], keys[0]}));
  EXPECT_FALSE(is_complete({keys[0], keys[1], keys[2]}));
}

TEST(Deal, NoticesWhatIsWrongWithAPieceOfASplitList) {
  std::vector<uint64_t> keys(90);
  for (uint64_t row = 0; row < keys.size(); ++row) keys[row] = ListKey(5, row);
  const StoredDeal stored = Deal::Make(CountsOf(keys), 3, 1);
  const Deal deal = Tallied(stored, keys);
  ASSERT_EQ(deal.PartsOf(5).size(), 3);
  std::vector<uint64_t> own = keys;
  std::erase_if(own, [&](uint64_t key) { return deal.PartOf(key) != 1; });
  EXPECT_TRUE(IsComplete(deal, 1, own));
  EXPECT_FALSE(IsComplete(deal, 1, keys));
  EXPECT_FALSE(IsComplete(deal, 1, {}));

  // A row that the tally missed as well is still missing from its list.
  std::erase(keys, own.back());
  EXPECT_FALSE(IsComplete(Tallied(stored, keys), 1, std::span(own).first(own.size() - 1)));
  own.back() = own.front();
  EXPECT_FALSE(IsComplete(deal, 1, own));
}

}  // namespace
}  // namespace nearjoin
