#include "kernel/prepare/rank_set.h"

#include <bit>

namespace nearjoin::kernel {

void RankSet::Append(std::span<const RankRange> set, uint32_t last_rank, size_t place,
                     std::vector<RankRange>& ranges) {
  ranges[place] = {static_cast<uint32_t>(ranges.size() - place), static_cast<uint32_t>(set.size())};
  if (set.empty()) return;
  std::vector<uint32_t> words(2 * (kEntriesPerRange - 1) * set.size());
  const uint32_t shift = std::bit_width(last_rank / (words.size() * kWordBuckets));
  uint64_t covered = 0;
  for (const RankRange range : set) {
    covered += range.count;
    for (uint64_t bucket = range.first >> shift; bucket <= (range.first + range.count - 1) >> shift;
         ++bucket) {
      const bool has_all = range.Has(bucket << shift) && range.Has(((bucket + 1) << shift) - 1);
      words[bucket / kWordBuckets] |= (has_all ? kHasAll : kHasSome) << bucket % kWordBuckets * 2;
    }
  }
  ranges.push_back({shift, covered <= last_rank / 4 ? 1U : 0U});
  ranges.insert(ranges.end(), set.begin(), set.end());
  for (size_t word = 0; word < words.size(); word += 2) ranges.push_back({words[word], words[word + 1]});
}

}  // namespace nearjoin::kernel
