// Frames, and how they are cut into a stream of bytes and put together again.
//
// The stream is a run of slices, each a header and a piece of one frame. Small and large frames have a lane
// each, and a small frame goes out between two slices of a large one. Within a lane, frames keep their order.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace nearjoin {

// One or more parts. Each arrives as a string of its own, so that nobody has to copy it out.
using Frame = std::vector<std::string>;

// A node's frames may have any size, since they travel in slices.
inline constexpr size_t kMaxClientFrameBytes = size_t{16} << 20;
inline constexpr size_t kMaxSmallFrameBytes = size_t{8} << 10;

// The memory that it takes, which is what every limit counts.
size_t FrameBytes(const Frame& frame);

enum Lane : uint8_t { kSmallLane, kLargeLane };
// A frame of several parts counts as large, so a sender can keep a small frame behind the large ones before
// it.
inline Lane LaneOf(const Frame& frame) {
  return frame.size() == 1 && FrameBytes(frame) <= kMaxSmallFrameBytes ? kSmallLane : kLargeLane;
}

// For each lane, the bytes that wait in all the writers that share it.
using Backlog = std::array<std::atomic<size_t>, 2>;

struct SliceHeader {
  // Of the whole part. The slice has as much of the rest as fits.
  size_t part_bytes() const { return size_t{high_bytes} << 32 | low_bytes; }

  uint32_t low_bytes = 0;
  uint8_t lane = kSmallLane;
  uint8_t is_last_part = 0;
  uint16_t high_bytes = 0;
};

class FrameWriter {
 public:
  // The most that TLS takes at once.
  using Record = std::array<char, size_t{16} << 10>;

  explicit FrameWriter(Backlog& backlog) : backlog_(backlog) {}

  void Push(Frame frame);
  bool empty() const { return lanes_[kSmallLane].frames.empty() && lanes_[kLargeLane].frames.empty(); }

  // The stream's next bytes, valid until the next call, or none. Short pieces are gathered in `scratch`.
  std::string_view Next(Record& scratch);
  // Whether Next has more. It ends the life of those bytes too.
  bool HasMore();

  // Drops the lane's frames, apart from one that is under way.
  void DropWaiting(Lane lane);
  // Drops everything, and so breaks the stream.
  void Clear();

 private:
  struct Queue {
    std::deque<Frame> frames;
    size_t part = 0;  // With `offset`, how far the first frame has gone.
    size_t offset = 0;
  };

  SliceHeader BeginSlice();
  std::string_view Take(size_t limit);
  void FinishPart();

  Backlog& backlog_;
  std::array<Queue, 2> lanes_;
  std::optional<Lane> slicing_;  // The lane of the slice that is being written.
  size_t slice_left_ = 0;
};

class FrameReader {
 public:
  // Where the stream's next bytes belong. Never empty.
  std::span<char> Room();
  // Takes note of `count` bytes in that room, and returns the frame that they complete, if any.
  // Throws kUsage for a malformed frame, or one of more than `max_frame_bytes`.
  std::optional<Frame> Advance(size_t count, size_t max_frame_bytes);

 private:
  struct Assembly {
    Frame frame;
    size_t frame_bytes = 0;
    size_t part_left = 0;
  };

  void BeginSlice(size_t max_frame_bytes);

  std::array<Assembly, 2> lanes_;
  SliceHeader header_;
  size_t header_done_ = 0;
  size_t slice_left_ = 0;
};

}  // namespace nearjoin
