#include "join/candidates.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <tuple>
#include <utility>

#include "partition/ids.h"
#include "support/errors.h"
#include "table/rows.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;

using Row = std::tuple<double, int64_t, uint64_t>;  // Minus the merit, the id and the position.
using Lists = std::vector<std::vector<Row>>;

Candidates ToCandidates(const Lists& lists) {
  std::vector<uint32_t> offsets{0};
  std::vector<double> merits;
  std::vector<int64_t> ids;
  std::vector<uint64_t> positions;
  for (const auto& list : lists) {
    for (const auto& [cost, id, position] : list) {
      merits.push_back(-cost);
      ids.push_back(id);
      positions.push_back(position);
    }
    offsets.push_back(merits.size());
  }
  return {offsets, ToBatch({ToArray(merits), ToArray(positions), ToArray(ids)})};
}

Lists ToLists(const Candidates& candidates) {
  Lists lists(candidates.queries());
  for (size_t query = 0; query < lists.size(); ++query) {
    for (uint32_t row = candidates.offsets[query]; row < candidates.offsets[query + 1]; ++row) {
      lists[query].emplace_back(-ValuesOf<double>(*candidates.rows, Candidates::kMerit)[row],
                                ValuesOf<int64_t>(*candidates.rows, Rows::kId)[row],
                                ValuesOf<uint64_t>(*candidates.rows, Rows::kPosition)[row]);
    }
  }
  return lists;
}

Candidates WithTrueMerits(const Lists& capped, std::vector<double> merits) {
  Candidates candidates = ToCandidates(capped);
  candidates.rows = *candidates.rows->AddColumn(3, Candidates::kUncapped, ToArray(std::move(merits)));
  return candidates;
}

TEST(Merge, KeepsARowOnceIfItComesAgainWithoutItsCap) {
  const Candidates known = WithTrueMerits({{{-5, 1, 1}, {-3, 2, 2}, {-2, 3, 3}}}, {5, 7, 6});
  const std::vector<PartialCandidates> found{{{0}, WithTrueMerits({{{-7, 2, 2}, {-1, 4, 4}}}, {7, 1})}};
  const Candidates merged = Merge(known, found, 4);
  EXPECT_EQ(ToLists(merged), (Lists{{{-7, 2, 2}, {-5, 1, 1}, {-2, 3, 3}, {-1, 4, 4}}}));
  EXPECT_EQ(ToLists(Uncapped(merged)), (Lists{{{-7, 2, 2}, {-6, 3, 3}, {-5, 1, 1}, {-1, 4, 4}}}));
}

TEST(Merge, IsTheBestKOfTheUnionWhateverRepeats) {
  std::mt19937 random(0);
  for (int trial = 0; trial < 300; ++trial) {
    const size_t k = 1 + random() % 6;
    std::vector<Row> base;
    while (base.size() < 12) base.emplace_back(random() % 3, static_cast<int>(random() % 4) - 2, base.size());
    std::ranges::sort(base);

    Candidates known = Candidates::None(3);
    std::vector<PartialCandidates> found;
    Lists wanted(known.queries());
    for (size_t left = 1 + random() % 5; left > 0; --left) {
      std::vector<uint32_t> queries;
      Lists lists;
      for (uint32_t query = 0; query < wanted.size(); ++query) {
        if (random() % 3 == 0) continue;
        queries.push_back(query);
        std::ranges::sample(base, std::back_inserter(lists.emplace_back()), random() % (k + 1), random);
        wanted[query].insert(wanted[query].end(), lists.back().begin(), lists.back().end());
      }
      found.insert(found.end(), 1 + random() % 2, {queries, ToCandidates(lists)});
      if (random() % 3 == 0) known = Merge(known, std::exchange(found, {}), k);
    }
    for (auto& list : wanted) {
      std::ranges::sort(list);
      list.erase(std::ranges::unique(list).begin(), list.end());
      list.resize(std::min(list.size(), k));
    }
    ASSERT_EQ(ToLists(Merge(known, found, k)), wanted) << trial;
  }
}

TEST(Floors, ComeOnlyFromFullLists) {
  const Floors floors = FloorsOf(ToCandidates({{{1, 5, 0}, {2, -7, 1}}, {{1, 5, 0}}, {{1, 5, 0}, {2, 7, 2}}}),
                                 2, std::vector(3, -9.0));
  EXPECT_THAT(floors.merits(), ElementsAre(-2, -9, -2));
  EXPECT_LT(floors.id_keys(0), floors.id_keys(2));
  EXPECT_LT(floors.id_keys(2), floors.id_keys(1));
}

TEST(Floors, PartTiesOfOneIdByPosition) {
  const Floors floors =
      FloorsOf(ToCandidates({{{1, 5, 0}, {1, 5, 300}}, {{0, 5, 0}, {1, 5, 300}}}), 2, std::vector(2, -9.0));
  const auto loses = [&](int query, int64_t id, uint64_t position) {
    return LosesTie(floors, query, Ids(*ToArray(std::vector{id})), 0, position);
  };
  EXPECT_FALSE(loses(0, 4, 900));
  EXPECT_FALSE(loses(0, 5, 255));
  EXPECT_FALSE(loses(0, 5, 300));
  EXPECT_TRUE(loses(0, 5, 512));
  EXPECT_TRUE(loses(0, 6, 1));
  EXPECT_FALSE(loses(1, 5, 1));
}

TEST(SealedCandidates, OpenOnlyUndamagedAndForTheirOwnJob) {
  const Lists lists{{{1, 5, 0}}, {}};
  SealedCandidates sealed = SealCandidates(ToCandidates(lists), 1);
  EXPECT_EQ(ToLists(UnsealCandidates(sealed, 1)), lists);
  EXPECT_THAT([&] { UnsealCandidates(sealed, 2); }, Fails(ErrorKind::kInput, "checksum"));
  sealed.mutable_rows()->at(20) ^= 1;
  EXPECT_THAT([&] { UnsealCandidates(sealed, 1); }, Fails(ErrorKind::kInput, "checksum"));
}

TEST(SealedCandidates, KeepTheirTrueMeritsUnderTheSeal) {
  Candidates candidates = ToCandidates({{{1, 5, 0}, {2, 6, 1}}});
  candidates.rows = *candidates.rows->AddColumn(3, Candidates::kUncapped, ToArray<double>({-1, 0.3}));
  SealedCandidates sealed = SealCandidates(candidates, 1);
  EXPECT_TRUE(UnsealCandidates(sealed, 1).rows->Equals(*candidates.rows));
  sealed.set_uncapping(0, 1);
  EXPECT_THAT([&] { UnsealCandidates(sealed, 1); }, Fails(ErrorKind::kInput, "checksum"));
}

}  // namespace
}  // namespace nearjoin
