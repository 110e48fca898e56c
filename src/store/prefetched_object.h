// A store that reads some ranges of one object at once, and then serves reads within them from memory.
#pragma once

#include <deque>
#include <map>

#include "base/page_range.h"
#include "store/store_wrapper.h"

namespace nearjoin {

class PrefetchedObject final : public StoreWrapper {
 public:
  PrefetchedObject(Store& store, ObjectInfo object) : StoreWrapper(&store), object_(std::move(object)) {}

  // The ranges' ends, by their offsets. Near ones are read together.
  void Prefetch(const std::map<uint64_t, uint64_t>& ranges);
  void Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) override;

 private:
  struct Held {
    uint64_t offset;
    uint64_t end;
    char* bytes = nullptr;
  };

  ObjectInfo object_;
  std::vector<Held> held_;
  std::deque<PageRange> pages_;
};

}  // namespace nearjoin
