// A copy of bytes that can be read again, in memory that the process can spare. When that runs short, every
// copy loses its end, so that all keep about the same share. So the most useful bytes should come first.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>

#include "base/page_range.h"

namespace nearjoin {

// It must be in a shared_ptr. Any thread may use it.
class SpareCopy : public std::enable_shared_from_this<SpareCopy> {
 public:
  // Its bytes stay while it lasts.
  using View = std::shared_ptr<const std::string_view>;
  // Writes those of the bytes that lie from `first` to `end`.
  using Fill = std::function<void(char* bytes, uint64_t first, uint64_t end)>;

  // It has none of them at first. The size is not 0.
  explicit SpareCopy(uint64_t size);
  ~SpareCopy();

  // The first bytes, as far as they are here, or null. If it has less than its share, it fills that first.
  View Start(const Fill& fill);

  // For all copies together. Only those that are being viewed may pass it. It begins at 0.
  static void SetBound(uint64_t bytes);
  static uint64_t BytesOfAll();

 private:
  static void Shed();
  View Pin(uint64_t bytes);
  View GrowTo(uint64_t bytes, const Fill& fill, std::unique_lock<std::recursive_mutex> lock);
  void CutTo(uint64_t bytes);

  const uint64_t size_;
  std::optional<PageRange> pages_;
  uint64_t held_bytes_ = 0;
  uint64_t valid_bytes_ = 0;  // Fewer while it is being filled.
  uint32_t views_ = 0;
  bool is_filling_ = false;
};

}  // namespace nearjoin
