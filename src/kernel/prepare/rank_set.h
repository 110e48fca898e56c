// The ranks that a query allows under PairTest::kAmong. They lie after all queries' own ranges, in the same
// array: one entry for its sizes, the set's ascending ranges, and two bits for each bucket of
// adjacent ranks. The bits decide for all but a few ranks in a hundred.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "kernel/pair_condition.h"

namespace nearjoin::kernel {

class RankSet {
 public:
  enum Bucket : uint32_t { kHasNone, kHasAll, kHasSome };
  static constexpr uint32_t kWordBuckets = 16;
  static constexpr size_t kEntriesPerRange = 3;

  // Makes ranges[place] stand for `set`, whose ranges ascend, and are equal or apart. No row has a rank above
  // `last_rank`.
  static void Append(std::span<const RankRange> set, uint32_t last_rank, size_t place,
                     std::vector<RankRange>& ranges);

  // From such a range, in its place. It is not empty.
  explicit RankSet(const RankRange& range) : head_(&range + range.first), set_(head_ + 1, range.count) {}

  // A rank's bucket is the rank without so many low bits.
  int shift() const { return static_cast<int>(head_->first); }
  // It has at most a quarter of the ranks.
  bool is_small() const { return head_->count != 0; }
  const uint32_t* buckets() const { return &set_.data()[set_.size()].first; }

  bool Has(uint32_t rank) const {
    const auto after = std::ranges::upper_bound(set_, rank, {}, &RankRange::first);
    return after != set_.begin() && after[-1].Has(rank);
  }

 private:
  const RankRange* head_;
  std::span<const RankRange> set_;
};

}  // namespace nearjoin::kernel
