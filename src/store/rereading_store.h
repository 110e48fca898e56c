// For one thread that reads scattered rows of a file in turn: what it has lately read of the file, such as
// the footer and the headers of pages, costs no second request.
#pragma once

#include <list>

#include "store/store_wrapper.h"

namespace nearjoin {

class RereadingStore final : public StoreWrapper {
 public:
  RereadingStore(Store& store, uint64_t most_bytes) : StoreWrapper(&store), most_bytes_(most_bytes) {}

  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override;
  uint64_t fetched_bytes() const { return fetched_bytes_; }

 private:
  struct Piece {
    ObjectInfo object;
    uint64_t offset;
    std::string bytes;
  };

  uint64_t most_bytes_;
  std::list<Piece> pieces_;  // The last used first.
  uint64_t bytes_ = 0;
  uint64_t fetched_bytes_ = 0;
};

}  // namespace nearjoin
