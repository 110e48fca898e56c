// A large buffer, straight from the kernel and in huge pages.
//
// Fresh pages cost about as much as reading into them, and more on a virtual machine. So the pages of a freed
// buffer wait a moment for the next one.
#pragma once

#include <chrono>
#include <cstdint>

namespace nearjoin {

class PageRange {
 public:
  // The bytes are not initialised. Throws std::bad_alloc.
  explicit PageRange(uint64_t bytes);
  ~PageRange();
  PageRange(const PageRange&) = delete;
  PageRange& operator=(const PageRange&) = delete;

  char* data() const { return data_; }
  // Gives back the pages from this one on. Their bytes may be written again.
  void DiscardFrom(uint64_t offset);

  // Gives back the pages that have waited for so long. Until the first call, none wait.
  static void ReleaseIdle(std::chrono::milliseconds patience);

 private:
  char* data_;
  uint64_t bytes_;
};

}  // namespace nearjoin
