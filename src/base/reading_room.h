// Counts the memory that reading a file takes, before it is taken. Only decoding tells how large some rows
// are, so no plan can know.
#pragma once

#include <arrow/type_fwd.h>

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <string>

#include "base/arithmetic.h"
#include "base/error.h"

namespace nearjoin {

inline constexpr uint64_t kProcessBytes = 72 * kMiB;  // Code, libraries and thread stacks.

// Memory for several reads at once. They share `shared_bytes`. When those run out, one read at a time goes
// on, up to `most_bytes` of its own, and the others wait for it.
class ReadingRoom {
 public:
  ReadingRoom(uint64_t shared_bytes, uint64_t most_bytes)
      : shared_bytes_(shared_bytes), most_bytes_(most_bytes) {}

  // For one read beside which no other runs. It may take whatever the process has free.
  static ReadingRoom OfFreeMemory() { return {0, kWhatIsFree}; }
  uint64_t most_bytes() const { return most_bytes_; }
  bool is_of_free_memory() const { return most_bytes_ == kWhatIsFree; }

  // For the looks at a table that come before its job's plan. All in the process share it.
  static ReadingRoom& ForPlanning();
  // Call it before any other thread starts.
  static void SizeForPlanning(uint64_t memory_bytes);

 private:
  friend class Reading;

  static constexpr uint64_t kWhatIsFree = UINT64_MAX - 1;

  uint64_t shared_bytes_;
  uint64_t most_bytes_;
  std::mutex mutex_;
  std::condition_variable freed_;
  uint64_t taken_bytes_ = 0;  // Without those of the read that has the turn.
  bool is_turn_taken_ = false;
};

class NoRoom : public Error {
 public:
  using Error::Error;
};

// While it lasts, its thread's counted memory comes out of the room, except for the first `planned_bytes`.
// The thread must wait for no other read meanwhile.
class Reading {
 public:
  // NoRoom names the subject.
  Reading(ReadingRoom& room, std::string subject, uint64_t planned_bytes = 0);
  ~Reading();
  Reading(const Reading&) = delete;

  // Replaces the thread's reading, and returns it. A fiber must take its own along.
  static Reading* Exchange(Reading* other);

 private:
  friend class CountedBytes;
  friend class CountingPool;

  // These act on the thread's reading, if it has one. Take may wait, or throw NoRoom.
  static void Take(uint64_t bytes);
  static void Give(uint64_t bytes);
  void Hold(uint64_t bytes);

  ReadingRoom& room_;
  std::string subject_;
  uint64_t planned_bytes_;
  uint64_t held_bytes_ = 0;
  bool has_turn_ = false;
};

// Arrow's default pool, counted. Its buffers may outlive the reading.
arrow::MemoryPool* CountedPool();

// Counts memory that comes from elsewhere.
class CountedBytes {
 public:
  explicit CountedBytes(uint64_t bytes) : bytes_(bytes) { Reading::Take(bytes); }
  ~CountedBytes() { Reading::Give(bytes_); }
  CountedBytes(const CountedBytes&) = delete;

 private:
  uint64_t bytes_;
};

}  // namespace nearjoin
