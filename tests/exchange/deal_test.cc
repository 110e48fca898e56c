#include "exchange/deal.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "exchange/even_bytes.h"
#include "exchange/tallies.h"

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

Product ChunkOf(std::span<const uint64_t> keys, const ListCounts& counts) {
  return {{Selection::ROWS, KeyedRows(ToBatch({ToArray(std::vector(keys.begin(), keys.end()))}))},
          {Selection::COUNTS, KeyedRows(counts.ToBatch())}};
}

// From two chunks, one of which has its tallies ready.
Deal Tallied(const StoredDeal& stored, std::span<const uint64_t> keys) {
  const Selection runs = Deal(stored).SelectRuns(Selection::EARLY_TALLIES);
  const auto first = keys.first(keys.size() / 2);
  const auto rest = keys.subspan(first.size());
  std::vector chunks{ChunkOf(first, CountsOf(first)), ChunkOf(rest, CountsOf(rest))};
  chunks[0] = {{runs.table(), KeyedRows(TallyRanges(std::span(chunks).first(1), runs))}};
  return Deal(Deal(stored).Tallied(ListCounts::In(TallyRanges(chunks, runs))));
}

bool IsComplete(const Deal& deal, int part, std::span<const uint64_t> keys) {
  return CountsOf(keys).Fingerprint() == deal.stored().fingerprint_of_part(part);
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
    EXPECT_EQ(deal.stored().fingerprint(), CountsOf(keys).Fingerprint());
    std::vector<uint64_t> all = keys;
    std::ranges::sort(all);
    std::ranges::sort(dealt);
    EXPECT_EQ(dealt, all);
  }
}

TEST(Deal, IsMendedByMovingKeysOfOnlyTheLargestAndSmallestParts) {
  int mended_ones = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    ListCounts counts = CountsOf(SkewedKeys(random, 10'000));
    const uint32_t parts = 1 + random() % 100;
    const StoredDeal early = Deal::Make(counts, parts, 1 + random() % 3);
    for (int topic = 0; topic < 3; ++topic) counts.Add(random() % 700, random() % 400, 0);
    const Deal before(Deal::Recount(early, counts));
    const double most = 1.125 * std::reduce(counts.rows.begin(), counts.rows.end(), 0.0) / parts;
    const auto mended = before.Mended(most);
    if (!mended) continue;
    const Deal after(*mended);
    EXPECT_LE(std::ranges::max(after.RowsOfParts()), most);
    uint32_t changed = 0;
    for (uint32_t part = 0; part < parts; ++part)
      changed += before.SelectPart(part).SerializeAsString() != after.SelectPart(part).SerializeAsString();
    EXPECT_LE(2 * changed, parts);
    EXPECT_EQ(changed > 0, std::ranges::max(before.RowsOfParts()) > most);
    mended_ones += changed > 0 ? 1 : 0;
  }
  EXPECT_GT(mended_ones, 50);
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
  const Deal deal = Tallied(Deal::Make(CountsOf(keys), 2, 1), keys);
  const auto is_complete = [&](const std::vector<uint64_t>& found) { return IsComplete(deal, 0, found); };
  EXPECT_TRUE(is_complete({keys[1], keys[0]}));
  EXPECT_FALSE(is_complete({keys[0]}));
  EXPECT_FALSE(is_complete({keys[0], keys[1], keys[1]}));
  EXPECT_FALSE(is_complete({keys[0], keys[0]}));
  EXPECT_FALSE(is_complete({keys[0], keys[1], keys[2]}));
  EXPECT_FALSE(is_complete({keys[0], ListKey(1, 1)}));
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

  // A row that the tally would miss as well is still missing from its list.
  const Product short_of_one = ChunkOf(std::span(keys).subspan(1), CountsOf(keys));
  EXPECT_THROW(TallyRanges({&short_of_one, 1}, deal.SelectRuns(Selection::TALLIES)), Error);
  own.back() = own.front();
  EXPECT_FALSE(IsComplete(deal, 1, own));
}

TEST(Tallies, ShareTheBytesOfASplitListByItsRows) {
  const std::vector<uint64_t> keys{1, 2, 9, uint64_t{1} << 32};
  ListCounts counts = CountsOf(keys);
  counts.bytes = {300, 7};
  const Product chunk = ChunkOf(keys, counts);
  Selection ranges = SelectRange(Selection::TALLIES, 0, 4);
  ranges.MergeFrom(SelectRange(Selection::TALLIES, 5));
  const auto tallies = ListCounts::In(TallyRanges({&chunk, 1}, ranges));
  EXPECT_EQ(tallies.rows, (std::vector<uint64_t>{2, 2}));
  EXPECT_EQ(tallies.bytes, (std::vector<uint64_t>{200, 107}));
}

}  // namespace
}  // namespace nearjoin
