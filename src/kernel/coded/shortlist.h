// What a search of codes knows about one query. Any thread may call any method.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <span>
#include <vector>

#include "kernel/search.h"

namespace nearjoin::kernel {

// About a pair's value. See "Proof of the bound" in docs/kernel.md.
struct Prospect {
  uint32_t row;
  float guess;  // The value is very likely no lower.
  float upper;
};

class Shortlist {
 public:
  struct Scored {
    uint32_t row;
    double merit;
  };

  static size_t MostSuspects(uint32_t k) { return 256 + 24 * size_t{k}; }

  // The search and the order outlive it.
  Shortlist(const Search& search, uint32_t query, Metric metric, const RowOrder& row_before);

  // No pair whose value is below it is wanted. It may be a guess, until that is given up.
  float floor() const { return floor_.load(std::memory_order_relaxed); }
  // The same as a merit, from scored rows alone.
  double LeastMerit() const;

  // Takes one cell's rows as suspects. If that would make too many, it notes the cell as a crowd instead.
  void Suspect(uint32_t cell, std::span<const Prospect> rows);
  // Removes the `most` suspects with the highest bounds, and returns those that still reach the floor.
  std::vector<uint32_t> TakeSuspects(size_t most);
  // Once no thread suspects any more. Empty if there is none, and otherwise by cell, up to the last.
  const std::vector<bool>& crowds() const { return crowds_; }

  // From now on, the floor is a true one. Returns whether it was too high, so that all rows must come again.
  bool StopGuessing();

  void Add(Scored row);
  // Adds the allowed ones of so many first rows, with a merit of 0.
  void AddZeros(uint32_t rows);
  // Once no other thread has it.
  const std::vector<Scored>& SortedBest();

 private:
  struct Bounded {
    uint32_t row;
    float upper;
  };

  auto Order() const;
  void RaiseFloor(float value);
  float TrueFloor() const;
  void RaiseFloorToMerit(double merit);
  void Prune();
  void Keep(Scored row);

  const Search& search_;
  const uint32_t query_;
  const Metric metric_;
  const RowOrder& row_before_;
  std::atomic<float> floor_;

  mutable std::mutex mutex_;
  double least_merit_;
  bool is_guessing_ = true;
  std::vector<float> guesses_;  // A heap of the k highest.
  std::vector<Bounded> suspects_;
  std::vector<bool> crowds_;
  std::vector<Scored> best_;  // A heap of k, with the worst on top.
};

}  // namespace nearjoin::kernel
