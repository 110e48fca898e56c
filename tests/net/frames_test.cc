#include "net/frames.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <cstring>
#include <random>

#include "support/errors.h"

namespace nearjoin {
namespace {

class Frames : public testing::Test {
 protected:
  // Carries one record across, in pieces of random sizes. False if there was none.
  bool Carry(size_t max_frame_bytes = SIZE_MAX) {
    FrameWriter::Record scratch;
    std::string_view bytes = writer.Next(scratch);
    if (bytes.empty()) return false;
    while (!bytes.empty()) {
      const std::span<char> room = reader.Room();
      const size_t count = bytes.copy(room.data(), 1 + random() % room.size());
      bytes.remove_prefix(count);
      if (auto frame = reader.Advance(count, max_frame_bytes))
        received[LaneOf(*frame)].push_back(std::move(*frame));
    }
    return true;
  }

  void CarryAll(size_t max_frame_bytes = SIZE_MAX) {
    while (Carry(max_frame_bytes)) {
    }
  }

  Frame RandomFrame() {
    Frame frame(1 + random() % 3);
    for (std::string& part : frame) {
      constexpr std::array<size_t, 6> kEdges = {0, 0, 0, (16 << 10) - 24, (112 << 10) - 24, (224 << 10) - 32};
      part.resize(kEdges[random() % kEdges.size()] + random() % 32);
      std::ranges::generate(part, [&] { return static_cast<char>(random()); });
    }
    return frame;
  }

  std::minstd_rand random{1};
  Backlog backlog{};
  FrameWriter writer{backlog};
  FrameReader reader;
  std::array<std::vector<Frame>, 2> received;
};

TEST_F(Frames, ArriveWholeAndInTheOrderOfTheirLane) {
  std::array<std::vector<Frame>, 2> sent;
  for (int i = 0; i < 500; ++i) {
    const Frame frame = RandomFrame();
    sent[LaneOf(frame)].push_back(frame);
    writer.Push(frame);
    for (size_t records = random() % 16; records > 0; --records) Carry();
  }
  CarryAll();
  EXPECT_TRUE(received == sent);
  EXPECT_TRUE(backlog[kSmallLane] == 0 && backlog[kLargeLane] == 0);
}

TEST_F(Frames, ASmallOneWaitsForOneSliceOfALargeOne) {
  writer.Push({std::string(8 << 20, 'x')});
  Carry();
  writer.Push({"urgent"});
  for (int record = 0; record < 7; ++record) Carry();
  EXPECT_THAT(received[kSmallLane], testing::ElementsAre(Frame{"urgent"}));
}

TEST_F(Frames, DroppingSparesTheOneUnderWay) {
  const Frame frame = {std::string(300'000, 'a'), "b"};
  for (size_t records = 1; records < 18; ++records) {
    writer.Push(frame);
    writer.Push({std::string(100'000, 'c')});
    for (size_t record = 0; record < records; ++record) Carry();
    writer.DropWaiting(kLargeLane);
    EXPECT_EQ(backlog[kLargeLane], FrameBytes(frame));
    CarryAll();
    EXPECT_TRUE(received[kLargeLane] == std::vector(records, frame));
  }
}

TEST_F(Frames, APartsLengthHasOver32Bits) {
  const SliceHeader header{.low_bytes = 5, .high_bytes = 1};
  std::memcpy(reader.Room().data(), &header, sizeof header);
  EXPECT_THAT([&] { reader.Advance(sizeof header, 1 << 20); }, Fails(ErrorKind::kUsage, "of 42949673"));
}

TEST_F(Frames, EmptyPartsCountTowardsTheLimit) {
  writer.Push(Frame(100'000));
  EXPECT_THAT([&] { CarryAll(1 << 20); }, Fails(ErrorKind::kUsage, "too large"));
}

}  // namespace
}  // namespace nearjoin
