#include "exchange/product.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "exchange/stored_product.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

const std::string kUrl = "/scratch/product";

// Each row's value is its number.
KeyedRows Numbered(std::vector<uint64_t> keys) {
  std::vector<uint32_t> numbers(keys.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  return KeyedRows(WithKeys(ToBatch({ToArray(std::move(numbers))}), std::move(keys)));
}

std::vector<uint32_t> NumbersIn(const Batch& rows) {
  const auto numbers = ValuesOf<uint32_t>(*rows, 0);
  return {numbers.begin(), numbers.end()};
}

std::vector<uint64_t> RandomKeys(std::mt19937_64& random, size_t count, uint64_t below) {
  std::vector<uint64_t> keys(count);
  for (uint64_t& key : keys) key = random() % below;
  return keys;
}

Selection RandomSelection(std::mt19937_64& random, uint64_t below) {
  Selection selection;
  for (uint64_t first = random() % below; first < below;) {
    Selection::Range& range = *selection.add_ranges();
    range.set_first(first);
    range.set_last(first + random() % (below / 4 + 1));
    first = range.last() + 1 + random() % (below / 2 + 1);
  }
  return selection;
}

std::vector<uint32_t> SelectPlainly(const std::vector<uint64_t>& keys, const Selection& selection) {
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < keys.size(); ++row) {
    const auto holds = [&](const auto& range) {
      return range.first() <= keys[row] && keys[row] <= range.last();
    };
    if (std::ranges::any_of(selection.ranges(), holds)) rows.push_back(row);
  }
  std::ranges::stable_sort(rows, {}, [&](uint32_t row) { return keys[row]; });
  return rows;
}

TEST(Product, SelectsTheSameRowsInMemoryAndFromTheStore) {
  std::mt19937_64 random(1);
  // With few keys, one key's rows fill several pages.
  for (const uint64_t below : {1, 3, 1000, 1 << 30}) {
    for (const size_t count : {0, 1, 500, 50'000}) {
      const std::vector<uint64_t> keys = RandomKeys(random, count, below);
      const KeyedRows rows = Numbered(keys);
      MemoryStore store;
      StoreProduct(store, kUrl, {{Selection::ROWS, rows}, {Selection::IDS, Numbered({5})}});
      for (int draw = 0; draw < 5; ++draw) {
        const Selection selection = RandomSelection(random, below + 2);
        const std::vector<uint32_t> expected = SelectPlainly(keys, selection);
        EXPECT_EQ(NumbersIn(rows.Select(selection)), expected);
        EXPECT_EQ(NumbersIn(SelectStored(store, kUrl, selection).value_or(nullptr)), expected);
      }
      EXPECT_EQ(SelectStored(store, kUrl, SelectRange(Selection::IDS)).value_or(nullptr)->num_rows(), 1);
    }
  }
}

TEST(Product, SharesMeetEndToEnd) {
  for (const uint64_t last : {uint64_t{6}, uint64_t{1000}, UINT64_MAX}) {
    uint64_t next = 0;
    for (uint32_t part = 0; part < 7; ++part) {
      const Selection::Range range = SelectShare(Selection::ROWS, part, 7, last).ranges(0);
      EXPECT_EQ(range.first(), next);
      next = range.last() + 1;
    }
    EXPECT_EQ(next - 1, last);
  }
}

TEST(StoredProduct, NoticesEveryFlippedOrMissingByte) {
  std::mt19937_64 random(2);
  MemoryStore store;
  const Selection all = SelectRange(Selection::ROWS);
  EXPECT_FALSE(SelectStored(store, kUrl, all));
  StoreProduct(store, kUrl, {{Selection::ROWS, Numbered(RandomKeys(random, 40, 100))}});
  ASSERT_TRUE(SelectStored(store, kUrl, all));
  const std::string sound = store.Get(kUrl).value_or("");
  for (size_t at = 0; at < sound.size(); ++at) {
    std::string flipped = sound;
    flipped[at] = static_cast<char>(flipped[at] ^ 1 << random() % 8);
    for (const std::string& damaged : {flipped, sound.substr(0, at), std::string(sound).erase(at, 1)}) {
      store.Put(kUrl, damaged);
      EXPECT_FALSE(SelectStored(store, kUrl, all)) << "at byte " << at;
    }
  }
  store.Put(kUrl + "-of-another-task", sound);
  EXPECT_FALSE(SelectStored(store, kUrl + "-of-another-task", all));
}

}  // namespace
}  // namespace nearjoin
