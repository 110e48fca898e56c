#include "partition/base_deal.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nearjoin {
namespace {

using testing::ElementsAre;

ListCounts CountsOf(const std::vector<uint64_t>& rows) { return {rows, std::vector<uint32_t>(rows.size())}; }

class BaseDeal : public testing::Test {
 protected:
  BaseDeal() {
    Layout& layout = *plan_.mutable_layout();
    layout.set_stripes(2);
    layout.set_passes(1);
    layout.set_runs_per_stripe(1);
    layout.set_most_stripe_rows(500);
    auto trained = std::make_shared<TrainedLists>();
    trained->mutable_stored()->mutable_lists()->mutable_sampled_rows()->resize(4, 100);
    broadcasts_.trained = trained;
  }

  bool FitsAfterEvenStart(const ListCounts& tallies) {
    return StripesFit(plan_.layout(), Deal(DealEarly(plan_, broadcasts_, CountsOf({20, 20, 20, 20}))),
                      tallies);
  }

  Plan plan_;
  Broadcasts broadcasts_;
};

TEST_F(BaseDeal, SmallStripesAreDealtFromMoreOfTheFirstReads) {
  plan_.mutable_layout()->set_stripes(768);
  const auto early_chunks = [&](int chunks, uint64_t chunk_rows) {
    plan_.clear_chunks();
    while (plan_.chunks_size() < chunks) plan_.add_chunks()->set_count(chunk_rows);
    return EarlyChunks(plan_);
  };
  EXPECT_EQ(early_chunks(200, 20'000), 154);
  EXPECT_EQ(early_chunks(200, 1000), 200);
  EXPECT_EQ(early_chunks(800, 1000), 256);
  EXPECT_EQ(early_chunks(800, 80'000), 100);
  EXPECT_EQ(early_chunks(23'000, 80'000), 512);
  EXPECT_EQ(early_chunks(23'000, 8000), 768);
}

TEST_F(BaseDeal, TheSameChunksAreDealtAlikeHoweverLargeTheyMightHaveBeen) {
  plan_.mutable_layout()->set_stripes(24);
  while (plan_.chunks_size() < 20) plan_.add_chunks()->set_count(20'000);
  for (const uint64_t most_rows : {20'000, 25'000, 39'000}) {
    plan_.mutable_layout()->set_chunk_rows(most_rows);
    EXPECT_EQ(EarlyChunks(plan_), 5);
  }
}

TEST_F(BaseDeal, EarlyCutsStandWhileEveryStripeFits) {
  EXPECT_TRUE(FitsAfterEvenStart(CountsOf({500, 200})));
  EXPECT_TRUE(FitsAfterEvenStart({.rows = {300, 300}, .bytes = {9000, 7000}}));
}

TEST_F(BaseDeal, AStripeWithTooManyRowsOrBytesIsCutAgain) {
  EXPECT_FALSE(FitsAfterEvenStart(CountsOf({501, 200})));
  EXPECT_FALSE(FitsAfterEvenStart({.rows = {300, 300}, .bytes = {9100, 7000}}));
  EXPECT_THAT(Deal(DealByCounts(plan_.layout(), CountsOf({400, 200, 100, 100}))).RowsOfParts(),
              ElementsAre(400, 400));
}

TEST_F(BaseDeal, AListThatTheFirstChunksLackStillHasAStripe) {
  plan_.mutable_layout()->set_stripes(1);
  const Deal deal(DealEarly(plan_, broadcasts_, CountsOf({40, 0, 40})));
  for (const uint32_t list : {1, 3}) EXPECT_THAT(deal.PartsOf(list), ElementsAre(0));
}

TEST_F(BaseDeal, FirstChunksThatAreUnlikeTheSampleAreNotTrusted) {
  EXPECT_EQ(DealEarly(plan_, broadcasts_, CountsOf({30, 10, 20, 20})).parts(), 2);
  EXPECT_EQ(DealEarly(plan_, broadcasts_, CountsOf({80})).parts(), 0);
}

TEST_F(BaseDeal, AFewRowsThatOnlyTheSampleHasAreNoReasonForDistrust) {
  plan_.mutable_layout()->set_stripes(50);
  EXPECT_EQ(DealEarly(plan_, broadcasts_, CountsOf({3100, 3100, 3100, 730})).parts(), 50);
}

TEST_F(BaseDeal, TheSampleGivesEveryListAStripeAndTheStripesHaveRoomForItsErrors) {
  auto trained = std::make_shared<TrainedLists>();
  for (const uint32_t rows : {299, 0, 99, 99, 98})
    trained->mutable_stored()->mutable_lists()->add_sampled_rows(rows);
  plan_.mutable_layout()->set_deals_by_sample(true);
  const Deal deal(DealBySample(plan_, trained->stored().lists()));
  EXPECT_THAT(deal.RowsOfParts(), ElementsAre(300, 300));
  EXPECT_THAT(deal.PartsOf(1), testing::SizeIs(1));
  EXPECT_TRUE(StripesFit(plan_.layout(), deal, {.rows = {490, 170}, .bytes = {4900, 1700}}));
  EXPECT_FALSE(StripesFit(plan_.layout(), deal, {.rows = {330, 330}, .bytes = {5000, 1600}}));
}

}  // namespace
}  // namespace nearjoin
