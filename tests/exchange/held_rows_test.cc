#include "exchange/held_rows.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/arithmetic.h"
#include "base/count_up.h"
#include "support/memory_disk.h"

namespace nearjoin {
namespace {

class HeldRowsTest : public testing::Test {
 protected:
  // No row ends where a huge page does.
  static constexpr int kDims = 301;
  static constexpr int kRows = 7000;

  HeldRowsTest() {
    std::mt19937 random(1);
    std::vector<float> numbers(size_t{kRows} * kDims);
    std::ranges::generate(numbers, [&] { return static_cast<float>(random()); });
    const auto vectors = PlainColumn(arrow::fixed_size_list(arrow::float32(), kDims), kRows,
                                     arrow::Buffer::FromVector(numbers));
    const Batch rows = ToBatch({arrow::MakeArray(vectors), ToArray(order_)});
    slices_ = {{rows, 0, 0}, {rows, 0, 1000}, {rows->Slice(900), 100, kRows - 1000}};
    std::ranges::shuffle(order_, random);
    expected_ = Take(rows, ToArray(order_));
  }
  ~HeldRowsTest() override { SpareCopy::SetBound(0); }

  HeldRows Hold() { return {scratch_, slices_, order_}; }

  // After checking them.
  size_t BytesInMemory(const HeldRows& held) const {
    const SpareCopy::View first = held.FirstVectors();
    if (!first) return 0;
    EXPECT_TRUE(std::string_view(*expected_->column_data(0)->child_data[0]->buffers[1]).starts_with(*first));
    return first->size();
  }

  Scratch scratch_{std::make_unique<MemoryDisk>(), UINT64_MAX};
  std::vector<uint32_t> order_ = CountUpTo(kRows);
  std::vector<RowSlice> slices_;
  Batch expected_;
};

TEST_F(HeldRowsTest, ReadFromScratchOnlyWhatMemoryCannotSpare) {
  for (const uint64_t spare : {0 * kMiB, 2 * kMiB, 6 * kMiB}) {
    SpareCopy::SetBound(spare * 5 / 4);
    const HeldRows held = Hold();
    EXPECT_EQ(BytesInMemory(held), spare);
    const uint64_t before = scratch_.effort_bytes();
    EXPECT_TRUE(held.Load()->Equals(*expected_));
    // A prefetch counts as a quarter of its read.
    EXPECT_NEAR(scratch_.effort_bytes() - before, 1.25 * (held.bytes() - spare), kMiB / 4.0);
    EXPECT_EQ(SpareCopy::BytesOfAll(), spare);
  }
  EXPECT_EQ(SpareCopy::BytesOfAll(), 0);
}

TEST_F(HeldRowsTest, ShareTheMemoryEvenlyAsItShrinksAndGrows) {
  SpareCopy::SetBound(20 * kMiB);
  const HeldRows one = Hold();
  const HeldRows other = Hold();
  SpareCopy::SetBound(8 * kMiB);
  EXPECT_EQ(BytesInMemory(one), 4 * kMiB);
  EXPECT_EQ(BytesInMemory(other), 4 * kMiB);
  SpareCopy::SetBound(20 * kMiB);
  Batch loaded = one.Load();
  SpareCopy::SetBound(0);
  EXPECT_EQ(BytesInMemory(one) + BytesInMemory(other), 0);
  EXPECT_TRUE(loaded->Equals(*expected_));
  loaded = nullptr;
  EXPECT_EQ(SpareCopy::BytesOfAll(), 0);
  SpareCopy::SetBound(10 * kMiB);
  EXPECT_EQ(BytesInMemory(one), 6 * kMiB);
  EXPECT_EQ(BytesInMemory(other), 4 * kMiB);
}

TEST_F(HeldRowsTest, StayRightWhileTheirMemoryComesAndGoes) {
  const HeldRows held = Hold();
  std::vector<std::jthread> threads;
  for (const int seed : {1, 2, 3}) {
    threads.emplace_back([&, seed] {
      std::mt19937 random(seed);
      for (int turn = 0; turn < 10; ++turn) {
        SpareCopy::SetBound(random() % 10 * kMiB);
        BytesInMemory(held);
        EXPECT_TRUE(held.Load()->Equals(*expected_));
      }
    });
  }
}

TEST_F(HeldRowsTest, AFailedFillLeavesNoBytesToTrust) {
  SpareCopy::SetBound(8 * kMiB);
  const auto copy = std::make_shared<SpareCopy>(3 * kMiB);
  const auto fail = [](char* /*bytes*/, uint64_t /*first*/, uint64_t /*end*/) { throw std::bad_alloc(); };
  const auto mark = [](char* bytes, uint64_t first, uint64_t /*end*/) { bytes[first] = 'x'; };
  EXPECT_ANY_THROW(copy->Start(fail));
  EXPECT_EQ(copy->Start(mark)->front(), 'x');
}

}  // namespace
}  // namespace nearjoin
