// The cost of workers that live for seconds, in the simulator's time.
#include <cmath>

#include "cluster/coordinator/small_cluster.h"

namespace nearjoin::sim {
namespace {

class ShortLivesTest : public CoordinatorTest {
 protected:
  double SecondsOfApprox(Job& each, bool replaces_workers, double most_seconds) {
    Table rows{.url = "/in/" + each.id, .files = {{}}};
    for (int row = 0; row < 400; ++row)
      rows.files[0].push_back({.id = row, .vector = {std::cos(row), std::sin(row)}});
    rows.Write(world.store);
    each.spec.set_approx(true);
    each.spec.set_lists(16);
    each.spec.set_nprobe(6);
    each.spec.mutable_tuning()->set_block_rows(4);
    each.spec.mutable_tuning()->set_stripes(kWorkers);
    const double start = world.timeline.now();
    Submit(each, "/out/" + each.id, rows.url);
    const auto has_committed = [&] { return auditor.Published(each.id).has_value(); };
    for (int turn = 0;
         turn < 2 * most_seconds && !world.timeline.RunUntil(world.timeline.now() + 0.5, has_committed);
         ++turn) {
      if (!replaces_workers) continue;
      const Address oldest = std::format("w{}", turn % kWorkers);
      world.Crash(oldest);
      world.Start(oldest);
    }
    return world.timeline.now() - start;
  }

  // As a multiple of the undisturbed time, up to `most`. Each load of a stripe is one computation.
  double Slowdown(double compute_seconds, double most) {
    world.weather.compute_seconds = compute_seconds;
    const double undisturbed = SecondsOfApprox(job, /*replaces_workers=*/false, 600);
    EXPECT_TRUE(auditor.Published(job.id));
    return SecondsOfApprox(later, /*replaces_workers=*/true, most * undisturbed) / undisturbed;
  }
};

// The plan gives each worker all eight stripes.
TEST_F(ShortLivesTest, WorkersDoNotSpendMostOfTheirLivesOnSpareCopies) { EXPECT_LE(Slowdown(0.45, 2), 1.5); }

TEST_F(ShortLivesTest, AJobGoesOnIfThePlannedShareTakesLongerToLoadThanAWorkerLives) {
  EXPECT_LE(Slowdown(0.55, 2), 1.5);
}

// Expected to fail: see the README. A fix makes this test fail until it asks for less time.
TEST_F(ShortLivesTest, KnownIssueAJobHardlyMovesIfEvenASmallShareTakesMostOfALifeToLoad) {
  EXPECT_GT(Slowdown(1, 3), 2.5);
}

// A cluster of its own, whose plan has no spare copies to give up.
class WithoutSpareCopies : public ShortLivesTest {
 public:
  // As a multiple of the undisturbed work.
  double WorkOfShortLives(uint64_t seed) {
    const auto computed = [&] { return world.timeline.now() - world.WaitedSeconds(); };
    world.dice = Dice(seed);
    world.weather.compute_seconds = 0.8;
    for (Job* each : {&job, &later}) each->spec.mutable_tuning()->set_copies(3);
    SecondsOfApprox(job, /*replaces_workers=*/false, 600);
    const double undisturbed = computed();
    SecondsOfApprox(later, /*replaces_workers=*/true, 600);
    EXPECT_TRUE(auditor.Published(job.id) && auditor.Published(later.id));
    return (computed() - undisturbed) / undisturbed;
  }

 private:
  void TestBody() override {}
};

// Expected to fail, likewise. One stream of dice gives 1.2 to 1.5.
TEST(ShortLives, KnownIssueEachLifeSpendsMuchOfItsWorkOnWhatTheLastOneHad) {
  constexpr int kStreams = 8;
  double sum = 0;
  for (int seed = 1; seed <= kStreams; ++seed) sum += WithoutSpareCopies().WorkOfShortLives(seed);
  EXPECT_GT(sum / kStreams, 1.25);
}

}  // namespace
}  // namespace nearjoin::sim
