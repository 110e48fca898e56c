#include "cluster/coordinator/part_checks.h"

#include <format>

#include "base/checksum.h"
#include "cluster/coordinator/small_job.h"
#include "job/stored_parts.h"
#include "partition/task_io.h"
#include "plan/folders.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Optional;
using testing::Property;
using testing::SizeIs;

// There are four lots, and the leader is about to read the first.
class PartChecksTest : public FourWorkers {
 protected:
  static constexpr uint32_t kTasks = 4 * kPartsReadAtOnce;

  PartChecksTest() {
    store.Put(JobMarkerUrl(plan), "");
    for (uint32_t task = 0; task < kTasks; ++task) {
      WrittenPart written{.crc = Crc32("rows")};
      written.part.set_path(PathOf(task));
      written.part.set_size(4);
      written.AddTo(receipts->at(task));
      receipts->at(task).mutable_task()->set_index(task);
      store.Put("/out/" + PathOf(task), "rows");
    }
    checks = std::make_unique<PartChecks>(
        runtime, plan, receipts, [this](PartChecks::Found tasks) { found = std::move(tasks); },
        [](const Error& error) { ADD_FAILURE() << error.what(); });
    runtime.RunNextWork();
    runtime.TakeSent();
  }

  std::string PathOf(uint32_t task) const { return std::format("{}/{}.pq", PartFolder(plan), task); }

  std::vector<ScriptedRuntime::Sent> Share(const std::vector<Address>& workers, uint32_t most_calls = 100) {
    checks->Share(workers, most_calls);
    return runtime.TakeSent();
  }

  void Answer(const ScriptedRuntime::Sent& question, bool is_sound) {
    OpinionAnswer answer;
    answer.set_number(question.message.opinion_question().number());
    if (is_sound) answer.set_found("");
    checks->Hear(question.to, answer);
    runtime.Advance(0);
  }

  const std::shared_ptr<std::vector<Receipt>> receipts = std::make_shared<std::vector<Receipt>>(kTasks);
  PartChecks::Found found;
  std::unique_ptr<PartChecks> checks;
};

TEST_F(PartChecksTest, WorkersRelieveTheLeader) {
  for (const auto& question : Share({"a", "b", "c", "d"})) Answer(question, true);
  EXPECT_FALSE(found);
  runtime.RunNextWork();
  runtime.Advance(0);
  EXPECT_THAT(found, Optional(IsEmpty()));
  EXPECT_EQ(runtime.pending_work(), 0);
}

TEST_F(PartChecksTest, WorkersBeginAtOnceButOnlyTheLeadersListingEndsTheChecks) {
  store.Delete("/out/" + PathOf(kTasks - 1));
  ScriptedRuntime leader{"leader", store};
  PartChecks fresh(
      leader, plan, receipts, [this](PartChecks::Found tasks) { found = std::move(tasks); },
      [](const Error& error) { ADD_FAILURE() << error.what(); });
  fresh.Share({"a", "b", "c", "d"}, 100);
  const auto asked = leader.TakeSent();
  EXPECT_THAT(asked, SizeIs(3));
  for (const auto& question : asked) {
    OpinionAnswer answer;
    answer.set_number(question.message.opinion_question().number());
    answer.set_found("");
    fresh.Hear(question.to, answer);
  }
  leader.Advance(0);
  EXPECT_FALSE(found);
  leader.Settle();
  EXPECT_THAT(found, Optional(ElementsAre(Property(&Task::index, kTasks - 1))));
}

TEST_F(PartChecksTest, OnlyTheLeaderFindsDamageAndItWaitsForNobody) {
  store.Put("/out/" + PathOf(kTasks - 1), "rowz");
  Answer(Share({"a", "b", "c"}).at(0), false);
  runtime.Settle();
  EXPECT_THAT(found, Optional(ElementsAre(Property(&Task::index, kTasks - 1))));
}

TEST_F(PartChecksTest, OthersGetTheLotsOfSilentAndDoubtingWorkers) {
  Answer(Share({"a", "b", "c"}).at(0), false);
  EXPECT_THAT(Share({"a", "b", "c"}), IsEmpty());
  const auto second_try = Share({"d"}).at(0);
  runtime.Advance(1);
  Answer(second_try, true);
  EXPECT_THAT(Share({"d"}), IsEmpty());
  runtime.Advance(2 * kLateTaskSeconds);
  EXPECT_THAT(Share({"a", "b", "c", "d"}), ElementsAre(testing::Field(&ScriptedRuntime::Sent::to, "d")));
}

TEST_F(PartChecksTest, TheBoundOnStoreCallsHolds) {
  const auto asked = Share({"a", "b", "c"}, kPartsReadAtOnce);
  ASSERT_THAT(asked, SizeIs(1));
  Answer(asked[0], true);
  EXPECT_THAT(Share({"a", "b", "c"}, kPartsReadAtOnce), SizeIs(1));
}

class UnreadablePartsTest : public PartChecksTest {
 protected:
  struct Share : MemoryStore {
    std::function<bool(const std::string&)> fails;
    void Reach(const std::string& url) const {
      if (fails(url)) throw Error(ErrorKind::kUnavailable, "Input/output error");
    }
    std::optional<std::string> Get(const std::string& url) override {
      Reach(url);
      return MemoryStore::Get(url);
    }
    void Read(const ObjectInfo& file, uint64_t offset, std::span<char> out) override {
      Reach(file.url);
      MemoryStore::Read(file, offset, out);
    }
  };

  void CheckFor(int seconds) {
    for (const ObjectInfo& file : store.List("/out")) share.Put(file.url, store.Get(file.url).value());
    ScriptedRuntime leader{"leader", share};
    PartChecks on_share(
        leader, plan, receipts, [this](PartChecks::Found tasks) { found = std::move(tasks); },
        [](const Error&) {});
    for (int second = 0; second < seconds; ++second) {
      leader.Settle();
      leader.Advance(1);
    }
  }

  Share share;
};

TEST_F(UnreadablePartsTest, AFailedReadIsRepeatedAlone) {
  share.fails = [reads = 0](const auto&) mutable { return ++reads % 3 == 0; };
  CheckFor(1);
  EXPECT_THAT(found, Optional(IsEmpty()));
}

TEST_F(UnreadablePartsTest, OneThatLongFailsBesideSoundFilesIsDamaged) {
  share.fails = [&](const auto& url) { return url.ends_with(PathOf(9)); };
  CheckFor(20);
  EXPECT_FALSE(found);
  CheckFor(60);
  EXPECT_THAT(found, Optional(ElementsAre(Property(&Task::index, 9))));
}

TEST_F(UnreadablePartsTest, AnOutageDamagesNone) {
  share.fails = [](const auto&) { return true; };
  CheckFor(200);
  EXPECT_FALSE(found);
}

}  // namespace
}  // namespace nearjoin
