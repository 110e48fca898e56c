// Refuses a job while its lists of files grow, before they take the process past its --memory.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

namespace nearjoin {

// Any thread may add to it.
class ListingRoom {
 public:
  ListingRoom() = default;
  ~ListingRoom();
  ListingRoom(const ListingRoom&) = delete;

  // Call it for each entry of a list, and each copy of one. Throws kUsage.
  void Add(std::string_view name);

 private:
  std::atomic<uint64_t> bytes_ = 0;
};

[[noreturn]] void RefuseLists(uint64_t needed_bytes, uint64_t room_bytes, bool may_need_more);

}  // namespace nearjoin
