#include "base/choices.h"
#include "cluster/worker/trio.h"
#include "work/step_kind.h"

namespace nearjoin {
namespace {

using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// A block's queries probe all lists, which lie in three stripes. Its tile batch has several pieces, and each
// fills a segment.
class ParkingTest : public Trio, Chooser {
 protected:
  static constexpr uint64_t kQueries = 256;

  ParkingTest() : Trio(kQueries, /*stripes=*/3, Probing()) {
    holders = {"a"};
    plan.mutable_layout()->set_inbox_bytes(1 << 20);
  }
  ~ParkingTest() override { installed = nullptr; }

  // Up to the block's first message. If `deal` is given, "owner" makes that broadcast but is not told to
  // adopt it.
  void Begin(std::optional<TaskId> deal = {}) {
    Revise();
    for (uint32_t step = 0; step < Block(0).step; ++step) {
      if (deal && step == deal->step) continue;
      for (uint32_t index = 0; index < StepAt(plan, step).tasks(); ++index) {
        Make({step, index});
        for (int tick = 0; IsBlock(StepAt(plan, step)) && tick < 10; ++tick, Wait(0.1)) LoadStripe();
      }
    }
    Order("owner");
    if (deal) Make(*deal);
    for (int tick = 0; tick < 10; ++tick, Wait(0.1)) LoadStripe();
    mail.clear();
    installed = this;
    Order("owner", deal ? std::vector{*deal, Block(0)} : std::vector{Block(0)});
  }

  // Delivers all letters but those whose words begin so, which it returns.
  std::vector<Letter> DeliverAllBut(std::string_view words) {
    std::vector<Letter> kept;
    while (!mail.empty()) {
      const std::string next = Mail().front();
      Letter letter = Take(next);
      if (letter.message.peer().has_question())
        pieces += letter.message.peer().question().has_to_park() ? 1 : 0;
      seen.push_back(next);
      next.starts_with(words) ? kept.push_back(std::move(letter)) : Deliver(std::move(letter));
    }
    return kept;
  }

  Receipt ReceiptWithin(double seconds, std::string_view lost = "nothing") {
    for (int looks = 0; looks * 0.2 < seconds; ++looks) {
      DeliverAllBut(lost);
      if (const auto& finished = NextHeartbeatOf("owner").finished(); !finished.empty()) {
        EXPECT_EQ(finished[0].receipt().parts().at(0).rows(), finished[0].receipt().queries());
        return finished[0].receipt();
      }
    }
    ADD_FAILURE() << "the block has not ended";
    return {};
  }

  std::vector<std::string> seen;
  std::vector<std::string> shortcuts;
  int pieces = 0;

 private:
  static JobSpec Probing() {
    JobSpec spec;
    spec.set_approx(true);
    spec.set_lists(8);
    spec.set_nprobe(8);
    return spec;
  }

  bool Choose(std::string_view /*name*/, Scope /*scope*/, bool usual) override { return usual; }
  uint64_t Size(std::string_view name, uint64_t /*least*/, uint64_t usual) override {
    return name == "piece" || name == "segment" ? 2048 : usual;
  }
  void Note(std::string_view shortcut) override { shortcuts.emplace_back(shortcut); }
};

TEST_F(ParkingTest, AllTilesGoAheadAtOnceAndTheVisitorsWaitForTheirFloors) {
  Begin();
  const std::vector<Letter> home = DeliverAllBut("result");
  EXPECT_GT(pieces, 1);
  ASSERT_EQ(home.size(), 1);
  EXPECT_EQ(home[0].message.peer().result().tiles_size(), 1);

  const int ahead = pieces;
  Deliver(home[0]);
  EXPECT_THAT(Mail(), ElementsAre("floors from owner to a"));
  EXPECT_EQ(ReceiptWithin(0.2).counters().tiles(), 3);
  EXPECT_EQ(pieces, ahead);
  EXPECT_THAT(seen, Each(Not(testing::AnyOf(HasSubstr("offer"), HasSubstr("tile_batch")))));
}

TEST_F(ParkingTest, QueriesComeBackFromScratch) {
  plan.mutable_layout()->set_inbox_on_scratch(true);
  Begin();
  const uint64_t before = ScratchOf("a").held_bytes();
  Deliver(DeliverAllBut("result").at(0));
  EXPECT_GT(ScratchOf("a").held_bytes(), before);
  EXPECT_EQ(ReceiptWithin(0.2).counters().tiles(), 3);
  EXPECT_EQ(ScratchOf("a").held_bytes(), before);
}

TEST_F(ParkingTest, TilesWhoseSegmentsHaveGivenWayAreSentAgain) {
  plan.mutable_layout()->set_inbox_on_scratch(true);
  Begin();
  const Letter home = DeliverAllBut("result").at(0);
  while (ScratchOf("a").DiscardSpare()) continue;
  Deliver(home);
  EXPECT_EQ(ReceiptWithin(1).counters().tiles(), 3);
  EXPECT_THAT(shortcuts, Contains("discarded segment"));
  EXPECT_THAT(seen, Contains("tile_batch from owner to a"));
}

TEST_F(ParkingTest, AnIdleHolderGoesOnWithoutFloors) {
  Begin();
  const std::vector<Letter> home = DeliverAllBut("result");
  Wait(3);
  EXPECT_THAT(Mail(), Contains("result from a to owner").Times(2));
  Deliver(home.at(0));
  EXPECT_EQ(ReceiptWithin(0.2, "offer").counters().tiles_redone(), 0);
}

TEST_F(ParkingTest, ATileWhoseAnswerIsLostIsSentAgain) {
  Begin();
  Deliver(DeliverAllBut("result").at(0));
  ASSERT_EQ(DeliverAllBut("result").size(), 2);
  EXPECT_EQ(ReceiptWithin(3).counters().tiles_redone(), 2);
}

TEST_F(ParkingTest, ALostOrDamagedPieceIsSentAgain) {
  Begin();
  ++mail.at(0).message.mutable_peer()->mutable_question()->mutable_to_park()->mutable_queries()->front();
  DeliverAll();
  DeliverAll();
  Take("question from owner to a");
  EXPECT_EQ(ReceiptWithin(4).counters().tiles(), 3);
  EXPECT_THAT(seen, Not(Contains("tile_batch from owner to a")));
}

TEST_F(ParkingTest, WhatAFullInboxDeclinesGoesAsOrdinaryTiles) {
  plan.mutable_layout()->set_inbox_bytes(100);
  Begin();
  EXPECT_EQ(ReceiptWithin(1).counters().tiles(), 3);
  EXPECT_EQ(pieces, 1);
  EXPECT_THAT(seen, Contains("tile_batch from owner to a"));
}

TEST_F(ParkingTest, ABlockSendsNothingAheadForWhichTheInboxesHaveNoRoom) {
  plan.mutable_layout()->set_inbox_on_scratch(true);
  plan.mutable_layout()->set_inbox_bytes(100);
  Begin();
  EXPECT_EQ(ReceiptWithin(1).counters().tiles(), 3);
  EXPECT_EQ(pieces, 0);
}

TEST_F(ParkingTest, AnIdleCopyTakesOverFromAHolderThatDoesNotAnswer) {
  holders = {"a", "b"};
  Begin();
  const std::string slow = mail.at(0).to;
  const std::string results = "result from " + slow;
  DeliverAllBut(results);
  EXPECT_EQ(ReceiptWithin(2, results).counters().tiles(), 3);
}

TEST_F(ParkingTest, TheTilesOfALostHolderAreParkedAtAnother) {
  holders = {"a", "b"};
  Begin();
  const std::string lost = mail.at(0).to;
  DeliverAllBut("result");
  std::erase(holders, lost);
  Order("owner", {Block(0)});
  EXPECT_EQ(ReceiptWithin(0.6).counters().tiles(), 3);
  EXPECT_THAT(seen, Each(Not(HasSubstr("tile_batch"))));
}

TEST_F(ParkingTest, ATileThatWasClaimedUnderTheEarlyDealDoesNotCountOnceItsBlockIsRerouted) {
  holders = {"a", "b"};
  // The rule comes before the final deal, and no stripe fits the early one.
  plan.mutable_approx()->add_quarter()->set_count(plan.base().rows());
  Layout& layout = *plan.mutable_layout();
  layout.set_answers_at_readers(true);
  layout.set_deals_by_sample(true);
  layout.set_most_stripe_rows(1);
  plan.clear_steps();
  ListSteps(plan);
  Begin(TaskId{*FindStep(plan, Step::DEAL_BASE), 0});
  for (int tick = 0; tick < 10; ++tick, Wait(0.1)) DeliverAllBut("result");
  ASSERT_THAT(shortcuts, Contains("taking over"));

  Order("owner", {Block(0)});
  ASSERT_THAT(shortcuts, Contains("rerouted blocks"));
  EXPECT_GT(ReceiptWithin(10).queries(), 0);
  EXPECT_EQ(NextHeartbeatOf("owner").failure().message(), "");
}

TEST_F(ParkingTest, ABlockThatIsTakenAwayFreesItsRoom) {
  plan.mutable_layout()->set_inbox_on_scratch(true);
  Begin();
  const uint64_t before = ScratchOf("a").held_bytes();
  DeliverAllBut("result");
  Order("owner");
  DeliverAll();
  EXPECT_EQ(ScratchOf("a").held_bytes(), before);
}

TEST_F(ParkingTest, ABlockWithAProbeThatWasNotAnsweredWritesNothing) {
  Begin();
  auto& subsets = *mail.at(0)
                       .message.mutable_peer()
                       ->mutable_question()
                       ->mutable_to_park()
                       ->mutable_contents()
                       ->mutable_packed()
                       ->mutable_subsets();
  subsets[0].mutable_probe_lists()->RemoveLast();
  --*subsets[0].mutable_probe_offsets()->rbegin();
  DeliverAllBut("nothing");
  const Heartbeat& heartbeat = NextHeartbeatOf("owner");
  EXPECT_THAT(heartbeat.finished(), IsEmpty());
  EXPECT_THAT(heartbeat.failure().message(), HasSubstr("each probe"));
  for (const ObjectInfo& file : store.List("/out")) EXPECT_THAT(file.url, Not(testing::EndsWith(".pq")));
}

}  // namespace
}  // namespace nearjoin
