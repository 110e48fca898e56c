#include "cluster/coordinator/work_left.h"

#include <algorithm>
#include <cmath>

namespace nearjoin {
namespace {

// In each round, work moves one holder further along a chain of shared stripes.
constexpr int kEveningRounds = 24;

}  // namespace

double WorkLeft::EndAmong(std::vector<Capacity> capacities) {
  std::ranges::sort(capacities);
  double end = INFINITY;
  double work = 1;
  double pace = 0;
  for (const auto& [start, seconds] : capacities) {
    if (start < end) end = (work += start / seconds) / (pace += 1 / seconds);
  }
  return end;
}

void WorkLeft::Add(const Address& worker, uint32_t stripe, double seconds) {
  shares_[stripe].push_back({&ends_[worker], seconds});
}

void WorkLeft::EvenOut() {
  std::vector<uint32_t> shared;
  for (uint32_t stripe = 0; stripe < shares_.size(); ++stripe)
    shares_[stripe].size() > 1 ? shared.push_back(stripe) : EvenOut(stripe);
  for (int round = 0; round < kEveningRounds; ++round) {
    for (const uint32_t stripe : shared) EvenOut(stripe);
  }
}

void WorkLeft::EvenOut(uint32_t stripe) {
  const double end = EndOf(stripe);
  for (Share& share : shares_[stripe]) {
    *share.end -= share.seconds;
    share.seconds = std::max(0.0, end - *share.end);
    *share.end += share.seconds;
  }
}

std::vector<WorkLeft::Capacity> WorkLeft::CapacitiesFor(uint32_t stripe) const {
  std::vector<Capacity> capacities;
  for (const Share& share : shares_[stripe])
    capacities.emplace_back(*share.end - share.seconds, share.seconds_for_all);
  return capacities;
}

double WorkLeft::SecondsOf(uint32_t stripe) const {
  return shares_[stripe].empty()
             ? INFINITY
             : std::ranges::min(shares_[stripe], {}, &Share::seconds_for_all).seconds_for_all;
}

double WorkLeft::EndOf(uint32_t stripe) const {
  return shares_[stripe].empty() ? 0 : EndAmong(CapacitiesFor(stripe));
}

double WorkLeft::GainOfCopy(uint32_t stripe, double start) const {
  std::vector<Capacity> capacities = CapacitiesFor(stripe);
  if (capacities.empty()) return 0;
  // Once the further holder has all the work, the others end as they would without it.
  const double least = std::ranges::min(capacities).first;
  capacities.emplace_back(start, SecondsOf(stripe));
  return EndOf(stripe) - std::max(least, EndAmong(std::move(capacities)));
}

}  // namespace nearjoin
