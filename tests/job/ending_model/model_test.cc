#include "job/ending_model/model.h"

#include <gmock/gmock.h>

#include <atomic>
#include <cstdlib>
#include <format>
#include <thread>
#include <vector>

#include "base/pool.h"

namespace nearjoin::ending::model {
namespace {

constexpr uint32_t kRestoreBoth = kRestoreState | kRestoreOutput;
constexpr uint32_t kBadStore = kClean | kLateWrites | kAway | kFullDisk;
constexpr uint32_t kTwinCommands = kTwins | kTwoLeaders;
constexpr uint32_t kDroppedOnS3 = kClean | kS3 | kDeletion;

// Searches each of these worlds for each kind of output, and returns the moves that were made.
uint32_t ExpectAllToHold(const std::vector<uint32_t>& worlds) {
  constexpr std::array kKinds{Kind::kTable, Kind::kFile, Kind::kIceberg};
  std::atomic<uint32_t> moves = 0;
  Pool(std::min(4U, std::thread::hardware_concurrency()))
      .ParallelFor(worlds.size() * kKinds.size(), [&](size_t index) {
        const World world{kKinds[index % kKinds.size()], worlds[index / kKinds.size()]};
        const Finding finding = Search(world);
        moves |= finding.moves;
        EXPECT_EQ(finding.broken, Promise::kAllHold) << std::format(
            "kind {}, features {:#x}:\n{}", static_cast<int>(world.kind), world.features, finding.steps);
      });
  return moves;
}

TEST(EndingModel, NoOrderOfCallsBreaksAPromise) {
  const uint32_t moves = ExpectAllToHold({
      kRival | kClean | kTwoLeaders,
      kRival | kClean | kLateWrites,
      kRival | kClean | kPartitions | kShortFooter,
      kRival | kClean | kUpgrade,
      kRival | kDroppedOnS3,
      kRival | kAway | kDeletion,
      kRival | kRestoreOutput,
      kTwoLeaders | kRetry | kClean,
      kTwoLeaders | kClean | kLateWrites | kDamage,
      kTwoLeaders | kClean | kAway,
      kTwoLeaders | kClean | kRestoreBoth,
      kTwoLeaders | kDroppedOnS3 | kLateWrites,
      kRetry | kClean | kRestoreState,
      kBadStore | kDeletion | kRestoreState,
      kBadStore | kRestoreOutput,
      kBadStore | kRestoreBoth,
      kBadStore | kUpgrade,
      kDroppedOnS3 | kLateWrites | kRestoreState,
      kTwinCommands | kClean | kDeletion,
      kTwinCommands | kAway | kLostParts,
      kRival | kEmptyJob | kTwoLeaders | kLostParts,
      kRival | kEmptyJob | kLateWrites,
  });
  EXPECT_EQ(moves, (2U << static_cast<int>(Move::kUnknown)) - 1) << "some move is never made";
}

TEST(EndingModel, NorDoesAnyInLargerWorlds) {
  std::vector<uint32_t> worlds{kRival | kClean | kRestoreState};
  if (std::getenv("NEARJOIN_LARGE_MODEL") != nullptr) {
    worlds.insert(worlds.end(), {
                                    kRival | kClean | kRestoreOutput,
                                    kRival | kClean | kRestoreBoth,
                                    kRival | kClean | kAway | kDeletion,
                                    kRival | kClean | kTwoLeaders | kLateWrites,
                                    kRival | kClean | kTwoLeaders | kShortFooter | kFullDisk,
                                    kRival | kClean | kTwoLeaders | kRetry | kPartitions,
                                    kRival | kDroppedOnS3 | kLateWrites,
                                    kRival | kEmptyJob | kClean | kLateWrites,
                                    kTwinCommands | kClean | kDeletion | kLateWrites,
                                    kTwoLeaders | kBadStore | kRetry,
                                    kTwoLeaders | kBadStore | kDamage,
                                    kTwoLeaders | kBadStore | kRestoreState,
                                    kTwoLeaders | kBadStore | kRestoreBoth,
                                });
  }
  ExpectAllToHold(worlds);
}

// The rules, but for what they are told.
World Misreading(Kind kind, uint32_t features, const std::function<void(Reading&)>& slip) {
  return {kind, features, [slip](Reading read) { return slip(read), NextMove(read); }};
}

World Misjudging(Kind kind, uint32_t features, const std::function<void(Evidence&)>& slip) {
  return {kind, features, NextMove, [slip](Evidence seen) { return slip(seen), ProofsFor(seen); }};
}

World Replacing(Move right, Move wrong, uint32_t features) {
  return {Kind::kTable, features,
          [=](const Reading& read) { return NextMove(read) == right ? wrong : NextMove(read); }};
}

Promise BrokenBy(const World& world) { return Search(world).broken; }

TEST(EndingModel, FindsARunThatIsPublishedTwiceOrNever) {
  const auto overlook_it = [](Reading& read) {
    if (read.history == Past::kThisRun) read.history = Past::kNothing;
  };
  EXPECT_EQ(BrokenBy(Misreading(Kind::kFile, 0, overlook_it)), Promise::kCommittedIsInHistoryOnce);
  EXPECT_EQ(BrokenBy(Replacing(Move::kPublish, Move::kEndCommitted, 0)), Promise::kCommittedIsInHistoryOnce);
}

TEST(EndingModel, FindsAFalseCancel) {
  const auto trust_anyone = [](Reading& read) { read.is_witness = true; };
  EXPECT_EQ(BrokenBy(Misreading(Kind::kTable, kRestoreState | kAway, trust_anyone)),
            Promise::kOthersChangeNoRow);
  EXPECT_EQ(BrokenBy(Replacing(Move::kVoid, Move::kEndVoided, kTwoLeaders)), Promise::kOthersChangeNoRow);
  const auto assume_marker = [](Reading& read) { read.has_marker = true; };
  EXPECT_EQ(BrokenBy(Misreading(Kind::kTable, kRestoreState | kAway, assume_marker)),
            Promise::kOthersChangeNoRow);
  EXPECT_EQ(BrokenBy({Kind::kFile, kClean | kLateWrites | kRestoreState | kMarkerSentTwice}),
            Promise::kOthersChangeNoRow);
}

TEST(EndingModel, FindsAnEarlierJobThatReplacesALaterOne) {
  const auto overlook_it = [](Reading& read) {
    if (read.history == Past::kLaterTurn) read.history = Past::kNothing;
  };
  EXPECT_EQ(BrokenBy(Misreading(Kind::kTable, kRival, overlook_it)), Promise::kNoLaterJobIsReplaced);
  EXPECT_EQ(BrokenBy({Kind::kTable, kRival | kClean | kTurnsBeforeMarkers}), Promise::kNoLaterJobIsReplaced);
}

TEST(EndingModel, FindsACleanThatTakesWhatIsNeeded) {
  const auto take_unpublished = [](Evidence& seen) {
    if (seen.history == Past::kNothing) seen.history = Past::kLaterTurn;
  };
  const auto assume_ending = [](Evidence& seen) { seen.ending = Told::kUncommitted; };
  EXPECT_EQ(BrokenBy(Misjudging(Kind::kTable, kClean, take_unpublished)), Promise::kNeededFilesStay);
  EXPECT_NE(BrokenBy(Misjudging(Kind::kFile, kClean, assume_ending)), Promise::kAllHold);
}

TEST(EndingModel, FindsATryThatNeverEnds) {
  EXPECT_EQ(BrokenBy(Replacing(Move::kVoid, Move::kCheckParts, 0)), Promise::kNothingHangs);
}

TEST(EndingModel, FindsANeedlessUnknown) {
  EXPECT_EQ(BrokenBy(Replacing(Move::kWriteAbort, Move::kUnknown, kDamage)),
            Promise::kUnknownOnlyWithoutProof);
  EXPECT_EQ(BrokenBy(Replacing(Move::kEndSuperseded, Move::kUnknown, kRival)),
            Promise::kUnknownOnlyWithoutProof);
}

TEST(EndingModel, FindsTwinsThatHearTwoEndings) {
  const auto assume_records = [](Reading& read) { read.has_records = true; };
  const auto read_once = [](Reading& read) { read.lacked_marker = true; };
  for (const Kind kind : {Kind::kTable, Kind::kFile}) {
    EXPECT_EQ(BrokenBy(Misreading(kind, kTwinCommands | kDeletion, assume_records)),
              Promise::kOthersChangeNoRow);
    EXPECT_EQ(BrokenBy(Misreading(kind, kTwinCommands | kClean, read_once)),
              Promise::kUnknownOnlyWithoutProof);
  }
}

TEST(EndingModel, FindsAFileJobThatCannotWithdrawOrDoesSoTooSoon) {
  const auto never = [](Reading& read) { read.is_spent = false; };
  EXPECT_EQ(BrokenBy(Misreading(Kind::kFile, kRival | kEmptyJob, never)), Promise::kUnknownOnlyWithoutProof);
  const auto at_once = [](Reading& read) { read.is_spent |= read.parts == Parts::kUnfit; };
  EXPECT_EQ(BrokenBy(Misreading(Kind::kFile, kLostParts | kLateWrites, at_once)),
            Promise::kOthersChangeNoRow);
  const auto drop_it = [](Evidence& seen) { seen.keeps_proof = false; };
  EXPECT_EQ(BrokenBy(Misjudging(Kind::kFile, kClean | kRestoreState, drop_it)),
            Promise::kUnknownOnlyWithoutProof);
}

TEST(EndingModel, FindsPartsThatAreNotReadBack) {
  const auto trust_them = [](Reading& read) { read.parts = Parts::kFit; };
  EXPECT_EQ(BrokenBy(Misreading(Kind::kTable, kLostParts, trust_them)), Promise::kNeededFilesStay);
}

TEST(EndingModel, FindsATryThatDoesNotHoldItsFolder) {
  const Finding finding = Search({Kind::kTable, kAway | kNoHold});
  EXPECT_NE(finding.broken, Promise::kAllHold);
  EXPECT_THAT(finding.steps, testing::HasSubstr("folder 1"));
}

}  // namespace
}  // namespace nearjoin::ending::model
