#include "join/result.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <set>

#include "base/arrow_status.h"

namespace nearjoin {
namespace {

constexpr uint32_t kK = 4;
constexpr uint32_t kStripesInPass = 2;
constexpr uint64_t kPartBytes = 5000;

// Queries have from no candidate to one more than k, among a few base rows, of which one is wider than a
// part.
Block RandomBlock(std::mt19937_64& random, uint32_t passes) {
  const size_t queries = random() % 60;
  std::vector<uint32_t> offsets{0}, stripes;
  std::vector<uint64_t> positions, bytes;
  for (size_t query = 0; query < queries; ++query) {
    for (uint64_t left = random() % (kK + 2); left > 0; --left) {
      positions.push_back(random() % 20);
      stripes.push_back(positions.back() % (uint64_t{passes} * kStripesInPass));
      bytes.push_back(positions.back() == 0 ? 2 * kPartBytes : 50 * positions.back());
    }
    offsets.push_back(positions.size());
  }
  Batch rows =
      ToBatch({ToArray(std::vector<double>(positions.size())), ToArray(positions), ToArray(positions)});
  rows = Unwrap(rows->AddColumn(rows->num_columns(), Candidates::kStripe, ToArray(stripes)));
  rows = Unwrap(rows->AddColumn(rows->num_columns(), Candidates::kCarriedBytes, ToArray(bytes)));
  const auto numbers = ToArray(std::vector<uint64_t>(queries));
  return {{ToBatch({numbers, numbers, numbers})}, {offsets, rows}};
}

void CheckSlice(const Block& block, const Step& step, const ResultSlice& slice) {
  uint64_t bytes = 0;
  std::map<uint32_t, std::set<uint64_t>> needed;
  for (const uint32_t candidate : slice.candidates) {
    if (candidate == ResultSlice::kUnmatched) continue;
    bytes += block.best.Column<uint64_t>(Candidates::kCarriedBytes)[candidate];
    needed[block.best.Column<uint32_t>(Candidates::kStripe)[candidate]].insert(
        ValuesOf<uint64_t>(*block.best.rows, Rows::kPosition)[candidate]);
  }
  EXPECT_TRUE(bytes <= kPartBytes || slice.candidates.size() == 1);
  EXPECT_EQ(slice.positions_by_stripe.size(), needed.size());
  for (const auto& [stripe, positions] : slice.positions_by_stripe) {
    EXPECT_EQ(stripe / kStripesInPass, step.pass());
    EXPECT_TRUE(std::ranges::is_permutation(positions, needed[stripe]));
  }
}

TEST(CutSlice, GivesEachRowOnceInBoundedSlices) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint32_t passes = 1 + random() % 3;
    Plan plan;
    plan.mutable_spec()->set_k(kK);
    plan.mutable_spec()->set_keep_unmatched(random() % 2 == 0);
    plan.mutable_layout()->set_stripes(kStripesInPass);
    plan.mutable_layout()->set_part_bytes(kPartBytes);
    const Block block = RandomBlock(random, passes);

    std::multiset<std::pair<uint32_t, uint32_t>> expected, written;
    for (uint32_t query = 0; query < block.best.queries(); ++query) {
      const uint32_t first = block.best.offsets[query];
      const uint32_t end = std::min(first + kK, block.best.offsets[query + 1]);
      for (uint32_t candidate = first; candidate < end; ++candidate) expected.emplace(query, candidate);
      if (first == end && plan.spec().keep_unmatched()) expected.emplace(query, ResultSlice::kUnmatched);
    }
    for (uint32_t pass = 0; pass < passes; ++pass) {
      Step step;
      step.set_pass(pass);
      step.set_kind(pass + 1 == passes ? Step::SCORE : Step::FETCH_COLUMNS);
      for (ResultSlice::Cursor from; from.query < block.best.queries();) {
        const ResultSlice slice = CutSlice(plan, step, block, from);
        ASSERT_TRUE(!slice.queries.empty() || slice.next.query == block.best.queries());
        CheckSlice(block, step, slice);
        for (size_t row = 0; row < slice.queries.size(); ++row)
          written.emplace(slice.queries[row], slice.candidates[row]);
        from = slice.next;
      }
    }
    EXPECT_EQ(written, expected);
  }
}

}  // namespace
}  // namespace nearjoin
