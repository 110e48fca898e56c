#include "net/frames.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "base/huge_pages.h"

namespace nearjoin {
namespace {

static_assert(std::endian::native == std::endian::little, "headers travel as they lie in memory");

// With its header, a full slice is a whole number of records.
constexpr size_t kSliceBytes = 7 * sizeof(FrameWriter::Record) - sizeof(SliceHeader);

}  // namespace

size_t FrameBytes(const Frame& frame) {
  size_t bytes = 0;
  for (const std::string& part : frame) bytes += sizeof(std::string) + part.size();
  return bytes;
}

void FrameWriter::Push(Frame frame) {
  Require(!frame.empty(), "a frame to have a part");
  const Lane lane = LaneOf(frame);
  backlog_[lane] += FrameBytes(frame);
  lanes_[lane].frames.push_back(std::move(frame));
}

std::string_view FrameWriter::Next(Record& scratch) {
  if (slice_left_ >= scratch.size()) return Take(scratch.size());
  size_t filled = 0;
  while (scratch.size() - filled > sizeof(SliceHeader)) {
    if (slice_left_ == 0) {
      if (!HasMore()) break;
      const SliceHeader header = BeginSlice();
      std::memcpy(&scratch[filled], &header, sizeof header);
      filled += sizeof header;
    }
    filled += Take(scratch.size() - filled).copy(&scratch[filled], scratch.size());
  }
  return {scratch.data(), filled};
}

bool FrameWriter::HasMore() {
  if (slice_left_ == 0) FinishPart();
  return !empty();
}

SliceHeader FrameWriter::BeginSlice() {
  const Lane lane = lanes_[kSmallLane].frames.empty() ? kLargeLane : kSmallLane;
  const Queue& queue = lanes_[lane];
  const Frame& frame = queue.frames.front();
  slicing_ = lane;
  const size_t part_bytes = frame[queue.part].size();
  slice_left_ = std::min(kSliceBytes, part_bytes - queue.offset);
  return {.low_bytes = static_cast<uint32_t>(part_bytes),
          .lane = lane,
          .is_last_part = queue.part + 1 == frame.size(),
          .high_bytes = static_cast<uint16_t>(part_bytes >> 32)};
}

std::string_view FrameWriter::Take(size_t limit) {
  Queue& queue = lanes_[*slicing_];
  const std::string_view part = queue.frames.front()[queue.part];
  const std::string_view bytes = part.substr(queue.offset, std::min(limit, slice_left_));
  queue.offset += bytes.size();
  slice_left_ -= bytes.size();
  return bytes;
}

// Moves on if the last slice ended a part. Until now, the caller may have been reading that part.
void FrameWriter::FinishPart() {
  if (!slicing_) return;
  const Lane lane = *std::exchange(slicing_, std::nullopt);
  Queue& queue = lanes_[lane];
  const Frame& frame = queue.frames.front();
  if (queue.offset < frame[queue.part].size()) return;
  queue.offset = 0;
  if (++queue.part < frame.size()) return;
  queue.part = 0;
  backlog_[lane] -= FrameBytes(frame);
  queue.frames.pop_front();
}

void FrameWriter::DropWaiting(Lane lane) {
  Queue& queue = lanes_[lane];
  const bool has_begun = slicing_ == lane || queue.part > 0 || queue.offset > 0;
  for (; queue.frames.size() > (has_begun ? 1 : 0); queue.frames.pop_back())
    backlog_[lane] -= FrameBytes(queue.frames.back());
}

void FrameWriter::Clear() {
  slicing_.reset();
  slice_left_ = 0;
  for (const Lane lane : {kSmallLane, kLargeLane}) {
    lanes_[lane].part = lanes_[lane].offset = 0;
    DropWaiting(lane);
  }
}

std::span<char> FrameReader::Room() {
  if (slice_left_ == 0)
    return std::span(reinterpret_cast<char*>(&header_), sizeof header_).subspan(header_done_);
  return std::span(lanes_[header_.lane].frame.back()).last(slice_left_);
}

std::optional<Frame> FrameReader::Advance(size_t count, size_t max_frame_bytes) {
  if (slice_left_ > 0) {
    slice_left_ -= count;
  } else {
    header_done_ += count;
    if (header_done_ < sizeof header_) return std::nullopt;
    header_done_ = 0;
    BeginSlice(max_frame_bytes);
  }
  Assembly& assembly = lanes_[header_.lane];
  if (slice_left_ > 0 || assembly.part_left > 0 || header_.is_last_part == 0) return std::nullopt;
  return std::exchange(assembly, {}).frame;
}

void FrameReader::BeginSlice(size_t max_frame_bytes) {
  if (header_.lane >= lanes_.size()) throw Error(ErrorKind::kUsage, "a message is malformed");
  Assembly& assembly = lanes_[header_.lane];
  if (assembly.part_left == 0) {
    assembly.frame_bytes += sizeof(std::string) + header_.part_bytes();
    if (assembly.frame_bytes > max_frame_bytes)
      throw Error(ErrorKind::kUsage, std::format("a message of {} bytes is too large", assembly.frame_bytes));
    assembly.part_left = header_.part_bytes();
    std::string& part = assembly.frame.emplace_back();
    part.reserve(header_.part_bytes());
    // Fresh pages cost a large message more than decrypting it does, and huge ones are far cheaper.
    AdviseHugePages(part.data(), header_.part_bytes());
  }
  slice_left_ = std::min(kSliceBytes, assembly.part_left);
  assembly.part_left -= slice_left_;
  // Growing by one slice zeroes only bytes that are about to be written, and brings them into the cache.
  assembly.frame.back().append(slice_left_, '\0');
}

}  // namespace nearjoin
