#include "base/small_heap.h"

#include <gtest/gtest.h>

#include <array>
#include <cstring>
#include <random>
#include <set>
#include <thread>

#include "base/arithmetic.h"
#include "base/free_memory.h"

namespace nearjoin {
namespace {

TEST(SmallHeap, GivesNothingUntilItIsOpenAndNothingLarge) {
  SmallHeap heap;
  EXPECT_EQ(heap.Allocate(1), nullptr);
  heap.Open(16 * kMiB, 1);
  EXPECT_EQ(heap.Allocate(SmallHeap::kLargestBytes + 1), nullptr);
  EXPECT_FALSE(heap.Has(nullptr));
  EXPECT_FALSE(heap.Has(&heap));
}

TEST(SmallHeap, ObjectsOfEverySizeAreAlignedAndApart) {
  SmallHeap heap;
  heap.Open(256 * kMiB, 1);
  std::set<std::pair<uintptr_t, size_t>> objects;
  for (size_t bytes = 0; bytes <= SmallHeap::kLargestBytes; ++bytes) {
    void* object = heap.Allocate(bytes);
    ASSERT_TRUE(heap.Has(object));
    const auto address = reinterpret_cast<uintptr_t>(object);
    ASSERT_EQ(
        address % (bytes > 0 && bytes % SmallHeap::kWidestAlignment == 0 ? SmallHeap::kWidestAlignment : 16),
        0)
        << bytes;
    objects.emplace(address, std::max<size_t>(bytes, 1));
  }
  for (uintptr_t end = 0; const auto& [address, bytes] : objects)
    ASSERT_LE(std::exchange(end, address + bytes), address);
}

TEST(SmallHeap, WhatOneSizeFreesServesAnotherOrGoesBackToTheSystem) {
  constexpr uint64_t kBytes = 64 * kMiB;
  SmallHeap heap;
  heap.Open(kBytes, 1);
  for (const size_t bytes : {4096, 1024, 8192}) {
    std::vector<void*> objects;
    while (void* object = heap.Allocate(bytes)) objects.push_back(std::memset(object, 1, bytes));
    EXPECT_GE(objects.size() * bytes, kBytes - kMiB);
    const uint64_t full = ResidentBytes();
    for (void* object : objects) heap.Free(object);
    EXPECT_LE(ResidentBytes(), full - kBytes / 8 * 7);
  }
}

TEST(SmallHeap, ThreadsFreeEachOthersObjectsAndLoseNone) {
  constexpr uint64_t kBytes = 16 * kMiB;
  SmallHeap heap;
  heap.Open(kBytes, 1);
  // An object has its size, and then that many of its low byte.
  const auto check_and_free = [&](char* object) {
    if (object == nullptr) return;
    size_t bytes = 0;
    std::memcpy(&bytes, object, sizeof bytes);
    EXPECT_EQ(std::count(object + sizeof bytes, object + bytes, static_cast<char>(bytes)),
              bytes - sizeof bytes);
    heap.Free(object);
  };
  std::array<std::atomic<char*>, 512> places{};
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (int seed = 0; seed < 4; ++seed) {
    threads.emplace_back([&, seed] {
      std::mt19937 random(seed);
      for (int turn = 0; turn < 200'000; ++turn) {
        const size_t bytes = sizeof bytes + random() % 300;
        auto* object = static_cast<char*>(heap.Allocate(bytes));
        if (object != nullptr)
          std::memcpy(std::memset(object, static_cast<char>(bytes), bytes), &bytes, sizeof bytes);
        check_and_free(places[random() % places.size()].exchange(object));
      }
    });
  }
  threads.clear();
  for (char* object : places) check_and_free(object);
  uint64_t taken = 0;
  while (heap.Allocate(4096) != nullptr) taken += 4096;
  // Each size that was used keeps a slab.
  EXPECT_GE(taken, kBytes - kMiB);
}

}  // namespace
}  // namespace nearjoin
