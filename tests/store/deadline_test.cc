#include "store/deadline.h"

#include <gmock/gmock.h>

#include <cmath>
#include <future>
#include <thread>

#include "base/patience.h"
#include "store/store.h"
#include "store/temporary_folder.h"

namespace nearjoin {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class DeadlineTest : public testing::Test {
 protected:
  ~DeadlineTest() override { SetDeadlines(Deadlines::kNone); }

  std::promise<void> wake;
  std::shared_future<void> woken = wake.get_future();
};

TEST_F(DeadlineTest, ACallThatWasGivenUpCannotTouchItsCallersMemory) {
  SetDeadlines(Deadlines::kOnAll, 0.5);
  const auto may_touch = std::make_shared<std::packaged_task<void()>>([woken = woken] {
    woken.wait();
    std::ignore = deadline::HoldCaller();
  });
  auto answer = may_touch->get_future();
  EXPECT_THAT([&] { WithDeadline("s3://late/file", [may_touch] { (*may_touch)(); }); },
              ThrowsMessage<Error>(HasSubstr("about s3://late/file")));
  wake.set_value();
  EXPECT_THAT([&] { answer.get(); }, ThrowsMessage<Error>(HasSubstr("given up")));
}

TEST_F(DeadlineTest, AStoreThatIsAlwaysLateIsWaitedForInTheEnd) {
  SetDeadlines(Deadlines::kOnAll, 0.05);
  const uint64_t late_before = deadline::LateAnswers();
  const auto calls = std::make_shared<std::atomic<uint64_t>>();
  const auto answers = [&] {
    try {
      return WithDeadline("s3://slow/file", [calls] {
        ++*calls;
        return std::this_thread::sleep_for(std::chrono::milliseconds(200)), true;
      });
    } catch (const Error&) {
      return false;
    }
  };
  int tries = 1;
  while (!answers()) ASSERT_LT(++tries, 16);
  // The whole process learns from a late answer, so none may be left for the next test.
  while (deadline::LateAnswers() - late_before + 1 < *calls) std::this_thread::yield();
}

TEST_F(DeadlineTest, AnOutageThatHasEndedCountsOnlyAsOneDeadline) {
  constexpr double kDeadline = 0.05;
  SetDeadlines(Deadlines::kOnAll, kDeadline);
  // A call that is given up before its thread has started is never made.
  for (const auto has_begun = std::make_shared<std::atomic<bool>>(); !*has_begun;) {
    const auto hang = [has_begun, woken = woken] {
      *has_begun = true;
      woken.wait();
    };
    EXPECT_THROW(WithDeadline("s3://away/file", hang), Error);
    std::this_thread::sleep_for(std::chrono::seconds(2));
  }
  wake.set_value();
  while (deadline::LongestSilence() < 1) std::this_thread::yield();
  // A busy machine may make this call slow, and then it counts too.
  const double began = deadline::Now();
  WithDeadline("s3://away/file", [] {}, /*least_seconds=*/600);
  EXPECT_LE(deadline::LongestSilence(), std::max(1.1 * kDeadline, deadline::Now() - began));
}

TEST(Patience, GrowsForOneKindOfSlowCallAmongQuickOnes) {
  constexpr double kSlowSeconds = 100;
  Patience patience(kStorePatienceHalfLifeSeconds);
  double now = 0;
  for (int round = 0; round < 3; ++round) {
    const double waited = patience.Seconds(kStoreDeadlineSeconds, now);
    patience.NoteLateAnswer(kSlowSeconds, waited, now += kSlowSeconds);
    patience.NoteTimelyAnswer();
  }
  EXPECT_GT(patience.Seconds(kStoreDeadlineSeconds, now), kSlowSeconds);
}

TEST_F(DeadlineTest, ABucketThatSwallowsCallsTakesFewThreadsAndHoldsUpNoOther) {
  SetDeadlines(Deadlines::kOnAll, 0.05);
  const auto swallowed = std::make_shared<std::atomic<int>>();
  const double began = deadline::Now();
  for (int call = 0; call < 1000; ++call) {
    EXPECT_THROW(
        WithDeadline(std::format("s3://silent/{}", call), [=, woken = woken] { ++*swallowed, woken.wait(); }),
        Error);
  }
  // After 16 calls, the n-th waits n twentieths of a deadline.
  EXPECT_LE(*swallowed, 1 + std::sqrt(16 * 16 + 40 * (deadline::Now() - began) / 0.05));
  SetDeadlines(Deadlines::kOnAll);
  EXPECT_EQ(WithDeadline("s3://sound/file", [] { return 7; }), 7);
  wake.set_value();
}

TEST_F(DeadlineTest, FilesKeepTheirBytes) {
  SetDeadlines(Deadlines::kOnAll, 600);
  const TemporaryFolder folder;
  const std::string url = folder.path() + "/file";
  std::string bytes(3'000'001, '\0');
  for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<char>(at % 251);
  const auto store = OpenStore({folder.path()});
  const auto upload = store->StartUpload(url);
  upload->Append(bytes);
  upload->Finish();
  EXPECT_TRUE(store->Get(url) == bytes);
  std::string middle(2'500'000, '\0');
  store->Read(store->Stat(url).value(), 4097, middle);
  EXPECT_TRUE(middle == bytes.substr(4097, middle.size()));
  EXPECT_THROW(store->Read(store->Stat(url).value(), 600'000, middle), Error);
}

}  // namespace
}  // namespace nearjoin
