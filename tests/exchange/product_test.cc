#include "exchange/product.h"

#include <arrow/builder.h>
#include <arrow/util/float16.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numeric>
#include <random>

#include "base/arrow_status.h"
#include "base/count_up.h"
#include "exchange/plain_rows.h"
#include "support/memory_disk.h"

namespace nearjoin {
namespace {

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

TEST(Product, SelectsTheSameRowsInMemoryAndOnScratch) {
  std::mt19937_64 random(1);
  // With few keys, one key's rows fill several pages.
  for (const uint64_t below : {1, 3, 1000, 1 << 30}) {
    for (const size_t count : {0, 1, 500, 50'000}) {
      const std::vector<uint64_t> keys = RandomKeys(random, count, below);
      const KeyedRows rows = Numbered(keys);
      Scratch scratch(std::make_unique<MemoryDisk>(), UINT64_MAX);
      const KeyedRows on_scratch = rows.OnScratch(scratch);
      for (int draw = 0; draw < 5; ++draw) {
        const Selection selection = RandomSelection(random, below + 2);
        const std::vector<uint32_t> expected = SelectPlainly(keys, selection);
        EXPECT_EQ(NumbersIn(rows.Select(selection)), expected);
        EXPECT_EQ(NumbersIn(on_scratch.Select(selection)), expected);
      }
    }
  }
}

TEST(Product, SelectsAmongPiecesInAnyOrder) {
  std::mt19937_64 random(4);
  Pool pool;
  for (int trial = 0; trial < 200; ++trial) {
    const Selection selection = RandomSelection(random, 20);
    std::vector<Batch> pieces(1 + random() % 3);
    std::vector<uint32_t> expected;
    for (Batch& piece : pieces) {
      const std::vector<uint64_t> keys = RandomKeys(random, random() % 30, 20);
      piece = Numbered(keys).rows();
      std::vector<uint32_t> rows = SelectPlainly(keys, selection);
      std::ranges::sort(rows);
      expected.insert(expected.end(), rows.begin(), rows.end());
    }
    EXPECT_EQ(NumbersIn(SelectAmong(pieces, selection, pool)), expected);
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

// Vectors, then text that is sometimes null or longer than a page, then keys.
Batch MixedRows(std::mt19937_64& random, uint32_t count, int dims) {
  std::vector<float> numbers(size_t{count} * dims);
  for (float& number : numbers) number = static_cast<float>(random());
  arrow::LargeStringBuilder texts;
  for (uint32_t row = 0; row < count; ++row) {
    const size_t length = random() % (random() % 100 == 0 ? 40'000 : 30);
    Check(length == 0 ? texts.AppendNull()
                      : texts.Append(std::string(length, static_cast<char>('a' + row % 26))));
  }
  const auto vectors = Unwrap(arrow::FixedSizeListArray::FromArrays(ToArray(std::move(numbers)), dims));
  return WithKeys(ToBatch({vectors, Unwrap(texts.Finish())}), RandomKeys(random, count, 1000));
}

TEST(ScratchRows, GiveBackAnyRowsWithAllTheirColumns) {
  std::mt19937_64 random(2);
  Scratch scratch(std::make_unique<MemoryDisk>(), UINT64_MAX);
  std::vector<Batch> tables;
  for (const auto& [count, dims] : {std::pair(0U, 3), {1U, 1}, {3000U, 5}, {700U, 1100}, {900U, 256}}) {
    const Batch mixed = MixedRows(random, count + 1, dims);
    tables.push_back(mixed->Slice(1));
    tables.push_back(
        ToBatch({mixed->column(0), ToArray(CountUpTo(count + 1)), mixed->column(0), mixed->column(2)})
            ->Slice(1));
  }
  for (const Batch& rows : tables) {
    const auto count = static_cast<uint32_t>(rows->num_rows());
    const std::vector<uint32_t> order = OrderOf(KeysOf(*rows));
    const Batch sorted = Take(rows, ToArray(order));
    const ScratchRows written(scratch, AsSlices(rows), order);
    for (const uint64_t one_in : {1, 2, 300}) {
      std::vector<uint32_t> picks = CountUpTo(count);
      std::erase_if(picks, [&](uint32_t /*row*/) { return random() % one_in != 0; });
      EXPECT_TRUE(written.Read(picks)->Equals(*Take(sorted, ToArray(picks))));
      const Selection selection = RandomSelection(random, 1000);
      EXPECT_TRUE(ScratchRows::Complete(std::array{written.Find(selection)})
                      ->Equals(*KeyedRows(rows).Select(selection)));
      EXPECT_TRUE(UnsealBatch(SealForWire(std::array{written.Find(selection).ToPicks()}, 1), 1)
                      ->Equals(*KeyedRows(rows).Select(selection)));
    }
  }
}

TEST(Product, ShortValuesTakeHalfTheScratchAndKeepEveryBit) {
  constexpr int kDims = 331;
  const auto finite = [](const auto& value_of) {
    std::vector<float> values;
    for (uint32_t bits = 0; bits < 1 << 16; ++bits) {
      if (const float value = value_of(bits); std::isfinite(value)) values.push_back(value);
    }
    values.resize(RoundUp(values.size(), kDims));
    return values;
  };
  const auto halves = finite([](uint32_t bits) { return arrow::util::Float16::FromBits(bits).ToFloat(); });
  const auto brains = finite([](uint32_t bits) { return std::bit_cast<float>(bits << 16); });
  const auto but_for = [](std::vector<float> values, float last) {
    values.back() = last;
    return values;
  };
  for (const auto& [values, value_bytes] : {std::pair(halves, 2),
                                            {brains, 2},
                                            {but_for(halves, 65536), 4},
                                            {but_for(halves, 0x1p-25F), 4},
                                            {but_for(brains, 257), 4}}) {
    const size_t count = values.size() / kDims;
    std::vector<uint64_t> keys(count);
    std::iota(keys.begin(), keys.end(), 0);
    const KeyedRows rows(
        WithKeys(ToBatch({Unwrap(arrow::FixedSizeListArray::FromArrays(ToArray(values), kDims))}), keys));
    Scratch scratch(std::make_unique<MemoryDisk>(), values.size() * value_bytes * 5 / 4);
    const Batch read = rows.OnScratch(scratch).Select(SelectRange(Selection::ROWS, 3, count));
    ASSERT_EQ(read->num_rows(), count - 3);
    const auto plain = PlainRows::Of(*read->column_data(0)).value();
    EXPECT_EQ(std::memcmp(plain.values, &values[3 * kDims], (count - 3) * plain.row_bytes), 0);
  }
}

TEST(Product, SelectsFromTheFirstTablesUntilItHasEnough) {
  std::mt19937_64 random(3);
  Scratch scratch(std::make_unique<MemoryDisk>(), UINT64_MAX);
  Pool pool;
  const Selection selection = SelectRange(Selection::ROWS, 100, 700);
  std::vector<KeyedRows> in_memory;
  std::vector<KeyedRows> on_scratch;
  std::vector<Batch> pieces;
  for (const uint32_t count : {0, 900, 1, 2000}) {
    in_memory.emplace_back(MixedRows(random, count, 7));
    on_scratch.push_back(in_memory.back().OnScratch(scratch, Caching::kUncached));
    pieces.push_back(in_memory.back().Select(selection));
  }
  for (const auto& tables : {in_memory, on_scratch}) {
    for (const auto& [most_bytes, wanted] : {std::pair<uint64_t, int>(1, 2), {UINT64_MAX, 4}}) {
      const auto [rows, taken] = KeyedRows::SelectFrom(tables, selection, most_bytes, pool);
      EXPECT_EQ(taken, wanted);
      EXPECT_TRUE(rows->Equals(*Concatenate({pieces.begin(), pieces.begin() + wanted})));
    }
  }
}

}  // namespace
}  // namespace nearjoin
