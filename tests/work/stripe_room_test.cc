#include "work/stripe_room.h"

#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <thread>

#include "support/brute_force.h"
#include "support/memory_disk.h"
#include "support/memory_store.h"
#include "work/work.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

// Every stripe has the whole table, in four slots.
class StripeRoomTest : public testing::Test {
 protected:
  static constexpr uint32_t kRows = 200;
  static constexpr uint32_t kSlotRows = 50;
  static constexpr int kDims = 3;
  static constexpr uint32_t kK = 7;

  StripeRoomTest() {
    std::mt19937 random(1);
    std::vector<double> values;
    for (int64_t row = 0; row < kRows; ++row) {
      ids_.push_back(row * 7 % kRows);
      // Many rows tie.
      for (int dim = 0; dim < kDims; ++dim) values.push_back(random() % 4);
      vectors_.emplace_back(values.end() - kDims, values.end());
    }
    const auto vectors = PlainColumn(arrow::fixed_size_list(arrow::float64(), kDims), kRows,
                                     arrow::Buffer::FromVector(values));
    rows_ = ToBatch({arrow::MakeArray(vectors), ToArray(AllPositions()), ToArray(ids_)});
  }

  static std::vector<uint64_t> AllPositions() {
    std::vector<uint64_t> positions(kRows);
    std::iota(positions.begin(), positions.end(), 0);
    return positions;
  }

  void Begin(uint64_t piece_rows, uint64_t coded_rows) {
    Plan plan;
    plan.mutable_spec()->set_k(kK);
    plan.mutable_spec()->set_metric(JobSpec::L2);
    plan.mutable_bounds()->set_span_id_bytes(UINT64_MAX);
    Layout& layout = *plan.mutable_layout();
    layout.set_copies(1);
    layout.set_values_on_scratch(true);
    layout.set_has_elevator(true);
    layout.set_piece_rows(piece_rows);
    layout.set_coded_rows(coded_rows);
    layout.set_chunk_rows(kRows / kCodedRowsPerReadRow);
    layout.set_most_stripe_rows(kRows);
    layout.set_most_stripe_bytes(kRows * 1000);
    work_.emplace(plan, Resources{store_, pool_, scratch_, nullptr});
  }

  std::shared_ptr<const StripeLog> Fill() {
    std::vector<HeldRows> slots;
    for (uint32_t first = 0; first < kRows; first += kSlotRows)
      slots.push_back(work_->HoldOnScratch(AsSlices(rows_->Slice(first, kSlotRows)), {}));
    return work_->BuildStripe(nullptr, {}, 0, std::move(slots)).stripe;
  }

  std::vector<uint64_t> Search(const StripeLog& stripe) const {
    const TileInput tile{
        .queries = {rows_},
        .floors = FloorsOf(Candidates::None(kRows), kK, std::vector<double>(kRows, -INFINITY))};
    const Scored scored = work_->Score(stripe, {}, Step::SCORE, tile);
    EXPECT_EQ(scored.pairs, kRows * kRows);
    const auto positions = ValuesOf<uint64_t>(*scored.candidates.rows, Rows::kPosition);
    return {positions.begin(), positions.end()};
  }

  std::vector<uint64_t> BruteForce() const {
    std::vector<uint64_t> best;
    for (const auto& query : vectors_) {
      std::vector<uint64_t> order = AllPositions();
      std::ranges::sort(order, {}, [&](uint64_t row) {
        return std::pair(brute_force::Score(Metric::kL2, query, vectors_[row]), ids_[row]);
      });
      best.insert(best.end(), order.begin(), order.begin() + kK);
    }
    return best;
  }

  static std::vector<bool> WhichAreCoded(std::span<const std::shared_ptr<const StripeLog>> stripes) {
    std::vector<bool> coded;
    for (const auto& stripe : stripes) coded.push_back(stripe->is_coded());
    return coded;
  }

  MemoryStore store_;
  Pool pool_;
  Scratch scratch_{std::make_unique<MemoryDisk>(), UINT64_MAX};
  std::vector<std::vector<double>> vectors_;
  std::vector<int64_t> ids_;
  std::optional<Work> work_;
  Batch rows_;
};

TEST_F(StripeRoomTest, AStripeIsCodedAtItsFirstStopAndThenSearchedWithoutTheDisk) {
  Begin(kRows, kRows);
  const auto stripe = Fill();
  EXPECT_FALSE(stripe->is_coded());
  work_->OpenStripe(*stripe, {});
  EXPECT_TRUE(stripe->is_coded());
  const uint64_t effort = scratch_.effort_bytes();
  work_->OpenStripe(*stripe, {});
  EXPECT_THAT(Search(*stripe), ElementsAreArray(BruteForce()));
  EXPECT_EQ(scratch_.effort_bytes(), effort);
}

TEST_F(StripeRoomTest, AnyRoomGivesTheSameRowsAndKeepsItsBound) {
  for (const uint64_t piece_rows : {1, 100, 150, 200}) {
    for (const uint64_t coded_rows : {1, 150, 200, 400}) {
      SCOPED_TRACE(testing::Message() << piece_rows << " " << coded_rows);
      Begin(piece_rows, coded_rows);
      const std::array stripes{Fill(), Fill()};
      for (const int next : {0, 1, 1, 0}) {
        if (next == 1) work_->OpenStripe(*stripes[next], {});
        EXPECT_THAT(Search(*stripes[next]), ElementsAreArray(BruteForce()));
        uint64_t coded = 0;
        for (const auto& stripe : stripes) {
          for (const auto& piece : stripe->pieces()) {
            EXPECT_LE(piece->weight(), std::max<uint64_t>(piece_rows, kSlotRows));
            coded += piece->codes() ? piece->weight() : 0;
          }
        }
        EXPECT_LE(coded, std::max<uint64_t>({coded_rows, piece_rows, kSlotRows}));
      }
    }
  }
}

TEST_F(StripeRoomTest, SweepsKeepTheSameCodesAlsoInTheNextJob) {
  Begin(kRows, 3 * kRows);
  const std::array stripes{Fill(), Fill(), Fill(), Fill()};
  for (const auto& stripe : stripes) work_->OpenStripe(*stripe, {});
  EXPECT_THAT(WhichAreCoded(stripes), ElementsAre(true, true, false, true));

  Begin(kRows, 3 * kRows);
  for (const auto& stripe : stripes) work_->AdoptStripe(*stripe);
  work_->OpenStripe(*stripes[2], {});
  EXPECT_THAT(WhichAreCoded(stripes), ElementsAre(true, true, true, false));

  Begin(kRows, 2 * kRows);
  for (const auto& stripe : stripes) work_->AdoptStripe(*stripe);
  EXPECT_THAT(WhichAreCoded(stripes), ElementsAre(true, false, true, false));
}

TEST_F(StripeRoomTest, CodesMakeWayOnlyWhileAChunkIsRead) {
  Begin(kRows, 3 * kRows);
  StripeRoom room(work_->plan(), pool_);
  const std::array stripes{Fill(), Fill(), Fill()};
  for (const auto& stripe : stripes) room.Open(*stripe, {});
  auto read = room.MakeWayForRead();
  EXPECT_THAT(WhichAreCoded(stripes), ElementsAre(true, false, true));
  room.Open(*stripes[1], {});
  EXPECT_THAT(WhichAreCoded(stripes), ElementsAre(true, true, false));
  read.reset();
  room.Open(*stripes[2], {});
  EXPECT_THAT(WhichAreCoded(stripes), ElementsAre(true, true, true));
}

TEST_F(StripeRoomTest, ThreadsThatPushEachOtherOutAllFinish) {
  Begin(100, 200);
  const std::array stripes{Fill(), Fill(), Fill()};
  const std::vector<uint64_t> expected = BruteForce();
  std::vector<std::jthread> threads;
  threads.reserve(stripes.size());
  for (const auto& stripe : stripes) {
    threads.emplace_back([&] {
      for (int turn = 0; turn < 10; ++turn) {
        if (turn % 2 == 0) work_->OpenStripe(*stripe, {});
        EXPECT_EQ(Search(*stripe), expected);
      }
    });
  }
}

}  // namespace
}  // namespace nearjoin
