// Gives a search a seeded condition, barred merits or groups, or several of them.
#pragma once

#include <cmath>
#include <random>
#include <vector>

#include "kernel/brute_force.h"

namespace nearjoin::cases {

// The input and the search point into it.
class RandomRules {
 public:
  RandomRules(uint64_t seed, size_t rows, ShardInput& input, Search& search) : random_(seed) {
    const uint64_t kinds = 1 + random_() % 7;
    if ((kinds & 1) != 0) AddBarred(input, search);
    if ((kinds & 2) != 0) AddTest(rows, input, search);
    if ((kinds & 4) != 0) AddGroups(rows, input, search);
  }

 private:
  static constexpr uint32_t kRanks = 1000;

  // Their ends sit exactly on a hit's merit, or one step above it.
  void AddBarred(const ShardInput& input, Search& search) {
    const Hits hits = brute_force::Find(input, {search.queries, 3 * search.k + 100});
    const size_t each = 1 + random_() % 2;
    for (size_t i = 0; i < each * search.queries.rows; ++i) {
      const auto merit = [&, first = hits.offsets[i / each], end = hits.offsets[i / each + 1]] {
        const double exact = hits.merits[first + random_() % (end - first)];
        return random_() % 3 == 0 ? std::nextafter(exact, INFINITY) : exact;
      };
      const double least = merit();
      const double mosts[] = {least, merit(), INFINITY};
      barred_.push_back({least, mosts[random_() % 3]});
    }
    search.condition.barred = {barred_.data(), each};
  }

  // Queries may have anything from no row to all.
  void AddTest(size_t rows, ShardInput& input, Search& search) {
    for (std::vector<uint32_t>& column : ranks_) {
      for (size_t row = 0; row < rows; ++row) column.push_back(random_() % kRanks);
      input.ranks.emplace_back(column);
    }
    uint32_t each = 0;
    test_ = NewTest(2, each);
    for (size_t i = 0; i < each * search.queries.rows; ++i) {
      const uint32_t count = kRanks >> random_() % 11;
      ranges_.push_back({static_cast<uint32_t>(random_() % (kRanks - count + 1)),
                         count == kRanks ? RankRange::kEvery : count});
    }
    search.condition.test = &test_;
    search.condition.ranges = {ranges_.data(), each};
  }

  PairTest NewTest(int depth, uint32_t& ranges) {
    PairTest test{depth == 0 ? PairTest::kRank : static_cast<PairTest::Kind>(random_() % 3)};
    if (test.kind == PairTest::kRank) return {test.kind, {}, static_cast<uint32_t>(random_() % 2), ranges++};
    for (uint64_t parts = 1 + random_() % 3; parts > 0; --parts)
      test.parts.push_back(NewTest(depth - 1, ranges));
    return test;
  }

  // From one group to nearly one for each row. Often all rows near the first query are of one.
  void AddGroups(size_t rows, ShardInput& input, Search& search) {
    const uint64_t groups = 1 + (rows >> random_() % 12);
    for (size_t row = 0; row < rows; ++row) groups_.push_back(random_() % (1 + random_() % groups));
    const Search near{search.queries.Slice(0, 1), static_cast<uint32_t>(rows >> (1 + random_() % 8))};
    for (const uint32_t row : brute_force::Find(input, near).rows) groups_[row] = 0;
    input.group_of_row = groups_;
    search.distinct = true;
  }

  std::mt19937_64 random_;
  std::vector<uint32_t> ranks_[2];
  PairTest test_;
  std::vector<RankRange> ranges_;
  std::vector<MeritRange> barred_;
  std::vector<uint32_t> groups_;
};

}  // namespace nearjoin::cases
