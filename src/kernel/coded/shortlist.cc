#include "kernel/coded/shortlist.h"

#include <algorithm>
#include <cmath>

namespace nearjoin::kernel {
namespace {

// Keeps the first k in that order. True once it has so many.
template <typename T>
bool KeepFirst(std::vector<T>& heap, size_t k, const T& item, const auto& before) {
  if (heap.size() == k) {
    if (!before(item, heap.front())) return true;
    std::ranges::pop_heap(heap, before);
    heap.pop_back();
  }
  heap.push_back(item);
  std::ranges::push_heap(heap, before);
  return heap.size() == k;
}

}  // namespace

Shortlist::Shortlist(const Search& search, uint32_t query, Metric metric, const RowOrder& row_before)
    : search_(search),
      query_(query),
      metric_(metric),
      row_before_(row_before),
      floor_(-INFINITY),
      least_merit_(-INFINITY) {
  if (!search.floors.empty()) RaiseFloorToMerit(search.floors[query]);
}

auto Shortlist::Order() const {
  return [this](const Scored& a, const Scored& b) {
    return a.merit != b.merit ? a.merit > b.merit : row_before_(a.row, b.row);
  };
}

void Shortlist::RaiseFloor(float value) {
  if (value > floor()) floor_.store(value, std::memory_order_relaxed);
}

float Shortlist::TrueFloor() const {
  const double value = LevelOf(metric_, least_merit_) - (metric_ == Metric::kCosine ? 1 : 0);
  return std::nextafter(static_cast<float>(value), -INFINITY);
}

void Shortlist::RaiseFloorToMerit(double merit) {
  least_merit_ = merit;
  RaiseFloor(TrueFloor());
}

bool Shortlist::StopGuessing() {
  const std::scoped_lock lock(mutex_);
  is_guessing_ = false;
  if (floor_.exchange(TrueFloor()) <= TrueFloor()) return false;
  crowds_.clear();
  best_.clear();
  return true;
}

double Shortlist::LeastMerit() const {
  const std::scoped_lock lock(mutex_);
  return least_merit_;
}

void Shortlist::Prune() {
  std::erase_if(suspects_, [floor = floor()](const Bounded& item) { return item.upper < floor; });
}

void Shortlist::Suspect(uint32_t cell, std::span<const Prospect> rows) {
  const auto is_allowed = [&](const Prospect& pair) {
    return !search_.excluded || !search_.excluded(query_, pair.row);
  };
  const std::scoped_lock lock(mutex_);
  for (const Prospect& pair : rows) {
    if (is_guessing_ && pair.guess > floor() && is_allowed(pair) &&
        KeepFirst(guesses_, search_.k, pair.guess, std::greater()))
      RaiseFloor(guesses_.front());
  }
  const auto reaches = [floor = floor()](const Prospect& pair) { return pair.upper >= floor; };
  const size_t count = std::ranges::count_if(rows, reaches);
  if (suspects_.size() + count > suspects_.capacity()) {
    Prune();
    if (suspects_.size() + count > MostSuspects(search_.k)) {
      crowds_.resize(std::max<size_t>(crowds_.size(), cell + 1));
      crowds_[cell] = true;
      return;
    }
    suspects_.reserve(std::min(MostSuspects(search_.k), 2 * (suspects_.size() + count)));
  }
  for (const Prospect& pair : rows) {
    if (reaches(pair) && is_allowed(pair)) suspects_.push_back({pair.row, pair.upper});
  }
}

std::vector<uint32_t> Shortlist::TakeSuspects(size_t most) {
  const std::scoped_lock lock(mutex_);
  Prune();
  const auto first = suspects_.end() - static_cast<ptrdiff_t>(std::min(most, suspects_.size()));
  std::ranges::nth_element(suspects_, first, {}, &Bounded::upper);
  std::vector<uint32_t> rows(suspects_.end() - first);
  std::ranges::transform(first, suspects_.end(), rows.begin(), &Bounded::row);
  suspects_ = std::vector(suspects_.begin(), first);
  return rows;
}

void Shortlist::Add(Scored row) {
  const std::scoped_lock lock(mutex_);
  Keep(row);
}

void Shortlist::AddZeros(uint32_t rows) {
  const std::scoped_lock lock(mutex_);
  for (uint32_t row = 0; row < rows && least_merit_ <= 0; ++row) {
    if (!search_.excluded || !search_.excluded(query_, row)) Keep({row, 0});
  }
}

void Shortlist::Keep(Scored row) {
  if (row.merit >= least_merit_ && KeepFirst(best_, search_.k, row, Order()))
    RaiseFloorToMerit(best_.front().merit);
}

const std::vector<Shortlist::Scored>& Shortlist::SortedBest() {
  std::ranges::sort(best_, Order());
  return best_;
}

}  // namespace nearjoin::kernel
