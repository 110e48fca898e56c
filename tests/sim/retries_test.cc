#include "sim/retries.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

namespace nearjoin::sim {
namespace {

struct Retries : testing::Test {
  Retries() { spdlog::set_level(spdlog::level::off); }
};

TEST_F(Retries, NoSeedBreaksAPromise) {
  constexpr uint64_t kSeeds = 1100;
  Tally tally = RunSeeds(0, kSeeds, 5, [](uint64_t seed) { return RunRetries(seed); });
  ASSERT_THAT(tally.failures, testing::IsEmpty())
      << "To see what happened: build/bin/simulate replay SEED --retries";
  for (const char* situation : {"COMMITTED", "CANCELLED", "FAILED", "SUPERSEDED", "UNKNOWN", "REFUSED",
                                "RETRY", "TOLD_TO_WAIT", "PUBLISHED_AFTER_DAMAGE"}) {
    EXPECT_GE(tally.endings[situation], kSeeds / 50) << "too few seeds reach " << situation;
  }
}

// Each has found a bug. It must draw what it did then, or it tests something else.
struct Story {
  const char* name;
  uint64_t seed;
  std::vector<std::string> mix;
};

struct Pinned : Retries, testing::WithParamInterface<Story> {};

TEST_P(Pinned, BreaksNoPromise) {
  const Verdict verdict = RunRetries(GetParam().seed);
  EXPECT_EQ(verdict.failure, "");
  EXPECT_THAT(verdict.endings, testing::IsSupersetOf(GetParam().mix));
}

const std::string kFile = "/out/file.parquet";
const std::string kTable = "/out/table";

INSTANTIATE_TEST_SUITE_P(
    Retries, Pinned,
    testing::Values(Story{"ATablesPartIsDamagedAfterTheOutcome", 447, {kTable, "damaged part"}},
                    Story{"AFilesPartIsDamagedAfterTheOutcome", 29, {kFile, "damaged part"}},
                    Story{"ARetryFollowsExitCode4", 1259, {kFile, "no workers"}},
                    Story{"ARetryNamesTheFileOtherwise", 1639, {kFile, "links"}},
                    Story{"ARetryNamesTheTableOtherwise", 111, {kTable, "links"}},
                    Story{"ACommandWithoutAnIdFollowsAnInterruptedJob", 119, {kFile, "few ids"}},
                    Story{"CleanRacesAnAcceptance", 1240, {kTable, "racing clean"}},
                    Story{"ARetryFollows101LaterJobs", 398, {kFile, "many jobs"}},
                    Story{"ARetryOutlivesItsRecords", 495, {kTable, "old records"}},
                    Story{"ARetryFindsItsReportGone", 99, {kFile, "no trouble"}},
                    Story{"TwoClustersShareAnIdAndAPath", 2991, {kFile, "one id"}},
                    Story{"AClusterAndACommandShareAnId", 296, {kFile, "one id"}},
                    Story{"AJobGivesUpWhileItsTableIsAway", 894, {kTable, "bare mount"}},
                    Story{"AFileIsDeletedUnderTwins", 662, {kFile, "deletion", "twins"}},
                    Story{"AFileIsDeletedJustAfterItsCommit", 3115, {kFile, "deletion", "no ids"}},
                    Story{"ATableIsDeletedWhileItsEndingIsCopied", 5469, {kTable, "deletion"}},
                    Story{"AllNodesLoseTheShare", 2435, {kTable, "bare cluster"}},
                    Story{"AStandbyCouldNotCommitEither", 270, {kTable, "refused commit"}}),
    [](const auto& story) { return story.param.name; });

}  // namespace
}  // namespace nearjoin::sim
