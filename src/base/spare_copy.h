// A copy of bytes that can be read again, in memory that the process can spare. When that runs short, every
// copy loses its end, so that all keep about the same share. So the most useful bytes should come first.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "base/page_run.h"

namespace nearjoin {

// It must be in a shared_ptr. Any thread may use it.
class SpareCopy : public std::enable_shared_from_this<SpareCopy> {
 public:
  // Its bytes stay while it lasts.
  using View = std::shared_ptr<const std::string_view>;

  // It has none of them at first. The size is not 0.
  explicit SpareCopy(uint64_t size);
  ~SpareCopy();

  // The first bytes, as far as they are here. It may be null.
  View Start();
  // All bytes, once `fill` has written those from `first` on. Null if the process can spare nothing, or
  // another thread is filling them.
  View Whole(const std::function<void(char* bytes, uint64_t first)>& fill);

  // For all copies together. Only those that are being viewed may pass it. It begins at 0.
  static void SetBound(uint64_t bytes);
  static uint64_t BytesOfAll();

 private:
  static void Shed();
  View Pin(uint64_t bytes);
  void CutTo(uint64_t bytes);

  const uint64_t size_;
  std::optional<PageRun> pages_;
  uint64_t held_bytes_ = 0;
  uint64_t valid_bytes_ = 0;  // Fewer while it is being filled.
  uint32_t views_ = 0;
  bool is_filling_ = false;
};

}  // namespace nearjoin
