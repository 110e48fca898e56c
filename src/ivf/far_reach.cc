#include "ivf/far_reach.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "base/count_up.h"
#include "ivf/limits.h"

namespace nearjoin::ivf {
namespace {

// More queries count as doubtful while they miss over this many times what the recall lets go.
constexpr double kManyMisses = 3;
// A query is abandoned if its recall is this far below the job's. With few matches, that is mere chance.
constexpr double kAbandonedShortfall = 0.45;
constexpr size_t kFewestMatchesToTell = 5;
// Ordinary data has fewer abandoned queries than this many, and than this share of what the recall lets go.
constexpr double kFewAbandoned = 4;
constexpr double kUsualAbandonedShare = 0.1;

double MeanRecall(const SecondRound& sample, std::span<const uint32_t> queries, const ProbeRule& rule) {
  double sum = 0;
  for (const uint32_t query : queries)
    sum += RecallOf(sample.needed[query], ReachUnder(rule, sample.next_reaches[query]));
  return sum / static_cast<double>(queries.size());
}

// The most doubtful come first. Those that no further list can help are left out.
std::vector<uint32_t> ByDoubt(const SecondRound& sample) {
  std::vector<uint32_t> queries = CountUpTo(sample.needed.size());
  std::erase_if(queries, [&](uint32_t query) { return std::isinf(sample.next_reaches[query]); });
  std::ranges::stable_sort(queries, {}, [&](uint32_t query) { return sample.next_reaches[query]; });
  return queries;
}

// The group is in the order of ByDoubt.
void Serve(const SecondRound& sample, std::span<const uint32_t> group, double recall, ProbeRule& rule,
           double most_margin = 1) {
  rule.set_doubt(std::max(rule.doubt(), sample.next_reaches[group.back()]));
  rule.set_far_reach(
      std::max(rule.far_reach(), LimitFor(sample.needed, group, recall, {.most = most_margin})));
}

}  // namespace

double ReachUnder(const ProbeRule& rule, double next_reach) {
  return next_reach <= rule.doubt() ? std::max(rule.reach(), rule.far_reach()) : rule.reach();
}

void ServeTheDoubtful(const SecondRound& sample, double recall, bool spill, ProbeRule& rule) {
  const std::vector<uint32_t> all = ByDoubt(sample);
  const std::span<const uint32_t> queries = all;
  const size_t step = std::max(kFewestInGroup, static_cast<size_t>(kDoubtedShare * sample.needed.size()));
  if (queries.size() < step) return;
  size_t count = step;
  while (count + step <= queries.size() &&
         1 - MeanRecall(sample, queries.subspan(count, step), rule) > kManyMisses * (1 - recall)) {
    count += step;
  }
  // A small group would hide among the others.
  for (; count >= kFewestInGroup / 2; count /= 2) {
    const double shortfall = recall - MeanRecall(sample, queries.first(count), rule);
    // The most doubtful queries of ordinary data miss about twice what the recall lets go, and a margin for
    // them would be dear. So only what a group misses beyond that earns one.
    const double most_margin = spill ? shortfall : 2 * std::max(0.0, shortfall - (1 - recall));
    if (shortfall > 0) Serve(sample, queries.first(count), recall, rule, most_margin);
  }
}

void ServeTheAbandoned(const SecondRound& sample, double recall, ProbeRule& rule) {
  std::vector<uint32_t> abandoned = ByDoubt(sample);
  std::erase_if(abandoned, [&](uint32_t query) {
    return sample.needed[query].size() < kFewestMatchesToTell ||
           MeanRecall(sample, {&query, 1}, rule) > recall - kAbandonedShortfall;
  });
  const double usual = kUsualAbandonedShare * (1 - recall) * static_cast<double>(sample.needed.size());
  if (static_cast<double>(abandoned.size()) >= std::max(kFewAbandoned, usual))
    Serve(sample, abandoned, recall, rule);
}

}  // namespace nearjoin::ivf
