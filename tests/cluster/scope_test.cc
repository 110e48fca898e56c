#include "cluster/scope.h"

#include <gmock/gmock.h>

#include "cluster/scripted_runtime.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

using testing::ElementsAre;

struct ScopeTest : testing::Test {
  MemoryStore store;
  ScriptedRuntime runtime{"node", store};
  std::optional<Scope> scope{std::in_place, runtime};
  std::vector<std::string> heard;

  Future<std::string> Read() {
    co_return co_await scope->Try([] { return std::string("read"); });
  }

  // `held` shows whether the coroutine still exists.
  Detached ReadAndTell([[maybe_unused]] std::shared_ptr<int> held) {
    try {
      heard.push_back(co_await Read());
    } catch (const Error& error) {
      heard.emplace_back(error.what());
    }
  }

  void Persist() {
    scope->Persist(
        0, [] { return std::string("done"); }, [this](const std::string& result) { heard.push_back(result); },
        [this](const Error& error) { heard.emplace_back(error.what()); });
  }
};

TEST_F(ScopeTest, WorkIsTriedAgainAfterAPassingFault) {
  Persist();
  runtime.FailNextWork({ErrorKind::kUnavailable, "the store is down"});
  EXPECT_EQ(runtime.pending_work(), 0);
  runtime.Advance(60);
  runtime.Settle();
  EXPECT_THAT(heard, ElementsAre("the store is down", "done"));
}

TEST_F(ScopeTest, ACoroutineGetsWhatItsWorkReturnsOrThrows) {
  ReadAndTell({});
  ReadAndTell({});
  runtime.FailNextWork({ErrorKind::kInput, "no such file"});
  runtime.Settle();
  EXPECT_THAT(heard, ElementsAre("no such file", "read"));
}

TEST_F(ScopeTest, CoroutinesAreDestroyedUnresumedOnceTheScopeIsGone) {
  const auto held = std::make_shared<int>();
  ReadAndTell(held);
  EXPECT_EQ(held.use_count(), 2);
  scope.reset();
  runtime.Settle();
  EXPECT_EQ(held.use_count(), 1);
  EXPECT_THAT(heard, testing::IsEmpty());
}

TEST_F(ScopeTest, NothingCallsBackOnceTheScopeIsGone) {
  Persist();
  scope->After(1, [this] { heard.emplace_back("timer"); });
  scope->After(3, [this] { heard.emplace_back("late timer"); });
  runtime.Advance(2);
  scope.reset();
  runtime.Advance(2);
  runtime.Settle();
  EXPECT_THAT(heard, ElementsAre("timer"));
}

}  // namespace
}  // namespace nearjoin
