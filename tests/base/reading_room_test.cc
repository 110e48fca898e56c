#include "base/reading_room.h"

#include <arrow/buffer.h>
#include <gmock/gmock.h>

#include <atomic>
#include <thread>

#include "base/arrow_status.h"
#include "base/pool.h"

namespace nearjoin {
namespace {

TEST(ReadingRoom, RefusesWithBothFiguresAndThenGoesOn) {
  ReadingRoom room(0, 3 * kMiB);
  const Reading reading(room, "the file", kMiB);
  auto held = Unwrap(arrow::AllocateBuffer(3 * kMiB, CountedPool()));
  EXPECT_THAT(
      [] { const CountedBytes more(2 * kMiB); },
      testing::ThrowsMessage<NoRoom>(testing::HasSubstr("5 MiB or more to read the file, and has 4 MiB")));
  held.reset();
  EXPECT_NO_THROW(const CountedBytes all(4 * kMiB));
}

TEST(ReadingRoom, OnlyOneReadAtATimeGoesBeyondWhatIsShared) {
  constexpr uint64_t kShared = 10;
  constexpr uint64_t kMost = 24;
  ReadingRoom room(kShared, kMost);
  std::atomic<uint64_t> held = 0;
  Pool pool(8);
  pool.ParallelFor(2000, [&](size_t read) {
    const Reading reading(room, "the file");
    const uint64_t bytes = 1 + read % (kMost / 2);
    const CountedBytes first(bytes);
    held += bytes;
    std::this_thread::yield();
    const CountedBytes second(bytes);
    EXPECT_LE(held += bytes, kShared + kMost);
    std::this_thread::yield();
    held -= 2 * bytes;
  });
}

}  // namespace
}  // namespace nearjoin
