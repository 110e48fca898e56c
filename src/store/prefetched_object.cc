#include "store/prefetched_object.h"

#include <algorithm>
#include <utility>

namespace nearjoin {

void PrefetchedObject::Prefetch(const std::map<uint64_t, uint64_t>& ranges) {
  constexpr uint64_t kMostSkippedBytes = 256 << 10;
  const size_t first = held_.size();
  for (const auto [offset, end] : ranges) {
    if (held_.size() == first || offset > held_.back().end + kMostSkippedBytes)
      held_.push_back({offset, end});
    held_.back().end = std::max(held_.back().end, end);
  }
  const std::span added = std::span(held_).subspan(first);
  uint64_t total = 0;
  for (const Held& range : added) total += range.end - range.offset;
  Excerpts wanted{object_};
  for (char* next = pages_.emplace_back(total).data(); Held& range : added) {
    range.bytes = std::exchange(next, next + (range.end - range.offset));
    wanted.ranges.push_back({range.offset, {range.bytes, next}});
  }
  inner().ReadExcerpts({wanted});
}

void PrefetchedObject::Read(const ObjectInfo& object, uint64_t offset, std::span<char> out) {
  const auto held = std::ranges::find_if(
      held_, [&](const Held& range) { return range.offset <= offset && offset + out.size() <= range.end; });
  if (object.url != object_.url || held == held_.end()) return inner().Read(object, offset, out);
  std::copy_n(held->bytes + (offset - held->offset), out.size(), out.data());
}

}  // namespace nearjoin
