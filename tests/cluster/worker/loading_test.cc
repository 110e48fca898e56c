#include "base/count_up.h"
#include "cluster/worker/delivery.h"
#include "cluster/worker/trio.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LoadingTest : public Trio {
 protected:
  LoadingTest() : Trio(/*block_rows=*/4, /*stripes=*/2) { holders = {"a"}; }

  // Runs the steps up to that one, and lets "a" do all that it then can.
  void RunThrough(Step::Kind last, std::optional<TaskId> but = {}) {
    for (; next_step_ <= *FindStep(plan, last); ++next_step_) {
      for (TaskId task{next_step_, 0}; task.index < StepAt(plan, next_step_).tasks(); ++task.index) {
        if (task != but) Make(task);
      }
    }
    Order("owner");
    Order("a");
    Exchange();
  }

  void Exchange(const std::function<void(Letter&)>& meddle = [](Letter& /*letter*/) {}) {
    for (int tick = 0; tick < 10; ++tick, Wait(0.1)) {
      for (; !mail.empty(); DeliverAll()) {
        for (Letter& letter : mail) {
          meddle(letter);
          const Question::Products& asked = letter.message.peer().question().products();
          if (asked.step() == reading)
            fetched[letter.from].insert(asked.tasks().begin(), asked.tasks().end());
        }
      }
    }
  }

  // Loads the stripes, and then those of a revision. Returns how many chunks "a" fetched for that.
  size_t FetchedAfter(const std::function<void(Plan&)>& change) {
    RunThrough(Step::DEAL_BASE);
    change(plan);
    Revise();
    next_step_ = 0;
    fetched.clear();
    RunThrough(Step::DEAL_BASE);
    Order("owner", {Block(0)});
    Exchange();
    EXPECT_EQ(NextHeartbeatOf("owner").finished_size(), 1);
    EXPECT_THAT(NextHeartbeatOf("a").ready_stripes(), ElementsAre(0, 1));
    return fetched["a"].size();
  }

  void AddCopyOfA() {
    holders = {"a", "b"};
    sources = {"a"};
    for (const char* worker : {"owner", "a", "b"}) Order(worker);
  }

  const uint32_t reading = *FindStep(plan, Step::READ_BASE);
  std::map<Address, std::multiset<uint32_t>> fetched;  // The chunks that each holder has asked for.

 private:
  uint32_t next_step_ = 0;
};

TEST_F(LoadingTest, EachChunkIsAskedForOnceForAllStripes) {
  RunThrough(Step::DEAL_BASE);
  EXPECT_THAT(fetched["a"], testing::ElementsAreArray(CountUpTo(plan.chunks_size())));
  EXPECT_THAT(NextHeartbeatOf("a").ready_stripes(), ElementsAre(0, 1));
}

TEST_F(LoadingTest, AChunkThatIsLateHoldsUpNoOther) {
  ASSERT_GT(plan.chunks_size(), 3);
  RunThrough(Step::DEAL_EARLY, TaskId{reading, 1});
  EXPECT_EQ(fetched["a"].size(), plan.chunks_size() - 1);
  Make({reading, 1});
  RunThrough(Step::DEAL_BASE);
  EXPECT_THAT(NextHeartbeatOf("a").ready_stripes(), ElementsAre(0, 1));
}

TEST_F(LoadingTest, AStripeIsNotReadyBeforeItIsCheckedAgainstTheFinalDeal) {
  RunThrough(Step::DEAL_EARLY);
  EXPECT_EQ(fetched["a"].size(), plan.chunks_size());
  EXPECT_THAT(NextHeartbeatOf("a").ready_stripes(), IsEmpty());
}

TEST_F(LoadingTest, ALaterHolderCopiesItsPeerAndSparesTheReaders) {
  RunThrough(Step::DEAL_BASE);
  AddCopyOfA();
  Exchange();
  EXPECT_THAT(fetched["b"], IsEmpty());
  EXPECT_THAT(NextHeartbeatOf("b").ready_stripes(), ElementsAre(0, 1));
}

TEST_F(LoadingTest, SlotsOfTwoEditionsAreNeverMixed) {
  RunThrough(Step::DEAL_BASE);
  AddCopyOfA();
  Exchange([edition = 0](Letter& letter) mutable {
    if (letter.message.peer().answer().slots() > 0)
      letter.message.mutable_peer()->mutable_answer()->set_edition(++edition);
  });
  EXPECT_GE(fetched["b"].size(), plan.chunks_size());
  EXPECT_THAT(NextHeartbeatOf("b").ready_stripes(), ElementsAre(0, 1));
}

TEST_F(LoadingTest, KeptStripesOfTheSameDealAreUsed) {
  EXPECT_EQ(FetchedAfter([](Plan& /*next*/) {}), 0);
}

TEST_F(LoadingTest, KeptStripesOfAnotherDealAreLoadedAgainWhateverTheirName) {
  EXPECT_EQ(FetchedAfter([](Plan& next) { next.mutable_layout()->set_runs_per_stripe(1); }),
            plan.chunks_size());
}

TEST_F(LoadingTest, KeptStripesOfOtherListsAreLoadedAgainWhateverTheirName) {
  EXPECT_EQ(FetchedAfter([](Plan& next) { next.mutable_layout()->set_arranging_lists(3); }),
            plan.chunks_size());
}

TEST_F(LoadingTest, ALinkThatStallsCarriesEachChunkOnce) {
  holders = {};
  RunThrough(Step::DEAL_BASE);
  holders = {"a"};
  Order("owner");
  Order("a");
  const auto asks_for_rows = [&](const Letter& letter) {
    return letter.message.peer().question().products().step() == reading;
  };
  for (int tick = 0; std::ranges::none_of(mail, asks_for_rows); Wait(0.1)) {
    ASSERT_LT(++tick, 100);
    DeliverAll();
  }
  answers_pings = false;
  Wait(10);
  answers_pings = true;
  Exchange();
  EXPECT_THAT(NextHeartbeatOf("a").ready_stripes(), ElementsAre(0, 1));
  EXPECT_EQ(fetched["a"].size(), plan.chunks_size());
}

TEST_F(LoadingTest, ABuildWaitsAMomentForATileThatIsOnItsWay) {
  RunThrough(Step::DEAL_BASE);
  AddCopyOfA();
  std::vector<Letter> held;
  while (!mail.empty()) {
    for (Letter& letter : std::exchange(mail, {}))
      letter.message.peer().question().slot().stripe() == 1 ? held.push_back(letter) : Deliver(letter);
  }
  const auto offer = [&](uint32_t stripe) {
    Message message;
    message.mutable_peer()->set_plan_id(plan.run_id());
    AddKey(*message.mutable_peer()->mutable_offer(), Block(0), stripe, stripe);
    Deliver({"owner", "b", message});
  };
  offer(0);
  Take("claim from b to owner");
  for (mail = held; !mail.empty();) DeliverAll();
  offer(1);
  EXPECT_THAT(Mail(), IsEmpty());
  Wait(0.2);
  EXPECT_THAT(Mail(), ElementsAre("claim from b to owner"));
}

}  // namespace
}  // namespace nearjoin
