// A join in many passes keeps few of its saved answers, and still goes on from them after a fault.
#include <regex>

#include "cluster/coordinator/small_cluster.h"
#include "planner/planner.h"

namespace nearjoin::sim {
namespace {

using testing::IsEmpty;

constexpr uint32_t kPasses = 16;

enum class Join { kExact, kCarrying, kProbing };

class SpentAnswersTest : public CoordinatorTest, public testing::WithParamInterface<Join> {
 protected:
  SpentAnswersTest() {
    Table rows{.url = "/in/many", .files = {{}}};
    for (int row = 0; row < 320; ++row)
      rows.files[0].push_back({.id = row, .vector = {std::cos(row / 51.0), std::sin(row / 51.0)}});
    rows.Write(world.store);
    Tuning& tuning = *job.spec.mutable_tuning();
    tuning.set_passes(kPasses);
    tuning.set_stripes(2);
    tuning.set_block_rows(160);
    if (GetParam() == Join::kCarrying) job.spec.mutable_base()->add_columns("tag");
    if (GetParam() == Join::kProbing) {
      job.spec.set_approx(true);
      job.spec.set_lists(64);
      job.spec.set_nprobe(24);
    }
    world.weather.compute_seconds = 0.01;
    world.store.watchers.emplace_back(std::bind_front(&SpentAnswersTest::OnChange, this));
    world.send_watchers.emplace_back([this](const Machine& /*from*/, const Message& message) {
      for (const Want& want : message.heartbeat().wants()) {
        if (written.contains(want.step()) && !want.tasks().empty())
          missed.emplace(want.step(), want.tasks(0));
      }
    });
    Submit(job, "/out", rows.url);
  }

  void OnChange(const std::string& url, WatchedStore::Change change) {
    static const std::regex kName(R"(/step-(\d+)-task-(\d+)$)");
    std::smatch name;
    if (!std::regex_search(url, name, kName)) return;
    std::set<std::string>& of_block = files[std::stoi(name[2])];
    if (change == WatchedStore::Change::kDeleted) return void(of_block.erase(url));
    written.insert(std::stoi(name[1]));
    of_block.insert(latest = url);
    latest_block = std::stoi(name[2]);
    most_files = std::max(most_files, of_block.size());
  }

  void RunUntilLate() {
    const size_t steps = GetParam() == Join::kProbing ? kPasses - 4 : kPasses + 8;
    ASSERT_TRUE(
        world.timeline.RunUntil(world.timeline.now() + 3000, [&] { return written.size() >= steps; }));
  }

  // With the one that is being written, and one whose receipt is not saved yet.
  size_t Bound() const { return (GetParam() == Join::kProbing ? 9 : 2) + 2; }

  std::map<int, std::set<std::string>> files;  // By block.
  std::set<uint32_t> written;                  // Steps.
  std::set<std::pair<uint32_t, uint32_t>> missed;
  std::string latest;
  int latest_block = 0;
  size_t most_files = 0;
};

TEST_P(SpentAnswersTest, ABlockKeepsFewFiles) {
  RunUntilLate();
  ASSERT_TRUE(CommitsWithin(3000));
  EXPECT_LE(most_files, Bound());
  EXPECT_THAT(missed, IsEmpty());
}

TEST_P(SpentAnswersTest, TheNextLeaderMissesNone) {
  RunUntilLate();
  world.Crash("first");
  ASSERT_TRUE(CommitsWithin(3000));
  EXPECT_LE(most_files, Bound());
  EXPECT_THAT(missed, IsEmpty());
}

TEST_P(SpentAnswersTest, ALostFileIsMadeAgainFromThoseThatAreLeft) {
  RunUntilLate();
  world.store.Delete(std::string(latest));
  ASSERT_TRUE(CommitsWithin(3000));
  EXPECT_EQ(missed.size(), 1);
}

TEST_P(SpentAnswersTest, ABlockThatBeginsAgainKeepsFewFilesToo) {
  RunUntilLate();
  for (const std::string& url : std::set(files.at(latest_block))) world.store.Delete(url);
  ASSERT_TRUE(CommitsWithin(6000));
  EXPECT_THAT(missed, testing::Not(IsEmpty()));
  EXPECT_LE(most_files, 2 * Bound());
}

using RevisedAnswersTest = SpentAnswersTest;

TEST_P(RevisedAnswersTest, ARevisionMissesNoneAndLeavesNoneBehind) {
  RunUntilLate();
  const std::string first_folder = latest.substr(0, latest.rfind('/'));
  world.Crash("first");
  const Ledger ledger(world.store, kStateUrl);
  const Plan request = ledger.ReadPlan(job.id).value();
  const Plan plan = ledger.ReadRevised(request).value_or(request);
  const std::vector<nearjoin::Machine> machines(kWorkers, {1, plan.fleet().memory_bytes(), 0});
  Pool pool;
  std::optional<Plan> revision;
  ListRevisions(plan, ledger.ReadProgress(plan, pool), machines, [&](Plan next) {
    if (!revision && !next.heritage().begun().empty()) revision = std::move(next);
  });
  ASSERT_TRUE(revision);
  ledger.SaveProgress(job.id, ledger.StoreRevision(*revision).run_id(), 1, {}, {Lease().epoch()});

  const auto is_left_behind = [&] { return world.store.List(first_folder).empty(); };
  EXPECT_TRUE(world.timeline.RunUntil(world.timeline.now() + 6000, is_left_behind));
  EXPECT_FALSE(auditor.Published(job.id));
  ASSERT_TRUE(CommitsWithin(6000));
  EXPECT_THAT(missed, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Joins, RevisedAnswersTest, testing::Values(Join::kExact, Join::kCarrying));
INSTANTIATE_TEST_SUITE_P(Joins, SpentAnswersTest,
                         testing::Values(Join::kExact, Join::kCarrying, Join::kProbing));

}  // namespace
}  // namespace nearjoin::sim
