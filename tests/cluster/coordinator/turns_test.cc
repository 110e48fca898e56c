// Whose turn it is, when several jobs cannot write their rows.
#include <deque>

#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

class TurnsTest : public CoordinatorTest {
 protected:
  TurnsTest() {
    world.weather.compute_seconds = 1;
    for (const Address& worker : workers) world.at(worker).defects.on_store = Refusal();
  }
  ~TurnsTest() override { world.CrashAll(); }  // The nodes point to the members.

  std::function<void(Process&, const std::string&)> Refusal() {
    return [this](Process& /*process*/, const std::string& url) {
      if (url.ends_with(".pq") && full.contains(url.substr(0, url.find('/', 1))))
        throw Error(ErrorKind::kUnavailable, "the disk is full");
    };
  }

  void SubmitToFullOutputs(int count) {
    for (int number = 0; number < count; ++number) {
      failing.push_back({.id = std::format("failing{}", number)});
      Submit(failing.back(), *full.insert("/" + failing.back().id).first);
      world.timeline.RunFor(1);
    }
  }

  std::deque<Job> failing;
  std::set<std::string> full;
};

TEST_F(TurnsTest, ASoundJobWaitsForOneTurnOfEachFailingJobAhead) {
  constexpr int kAhead = 8;
  SubmitToFullOutputs(kAhead);
  Submit();
  // The manual gives each 50 s without progress, and its work takes a few more.
  EXPECT_TRUE(CommitsWithin(kAhead * 60));
}

TEST_F(TurnsTest, AJobWhoseOutputIsMendedGetsItsTurnAmongFailingOnes) {
  SubmitToFullOutputs(4);
  world.timeline.RunFor(300);
  full.erase("/failing2");
  EXPECT_TRUE(world.timeline.RunUntil(world.timeline.now() + 600,
                                      [&] { return auditor.Published("failing2").has_value(); }));
}

TEST_F(TurnsTest, AJobWhoseCallsNeitherEndNorFailLetsOthersPassEachTime) {
  for (const Address& worker : workers) {
    if (worker != "w0") world.Crash(worker);
  }
  world.timeline.RunFor(5);
  bool is_silent = true;
  world.around_write = [&](const Address& writer, const std::string& url) {
    while (is_silent && url.starts_with("/out/") && url.ends_with(".pq")) world.at(writer).process->Sleep(1);
  };
  // On S3, a silent object meets no deadline while its bucket answers.
  for (const Address& worker : workers) {
    world.at(worker).defects.tamper = [](Message& message) {
      if (!message.has_heartbeat()) return;
      message.mutable_heartbeat()->clear_trouble();
      message.mutable_heartbeat()->clear_trouble_seconds();
    };
  }
  Submit();
  for (int number = 0; number < 3; ++number) {
    world.timeline.RunFor(10);
    failing.push_back({.id = std::format("sound{}", number)});
    Submit(failing.back(), "/" + failing.back().id);
    EXPECT_TRUE(world.timeline.RunUntil(world.timeline.now() + 60,
                                        [&] { return auditor.Published(failing.back().id).has_value(); }));
  }
  is_silent = false;
  EXPECT_TRUE(CommitsWithin(30));
  world.CrashAll();  // They point to `is_silent`.
}

}  // namespace
}  // namespace nearjoin::sim
