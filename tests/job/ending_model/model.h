// Tries every order of the calls by which jobs are accepted, ended and cleaned up, in a small world.
//
// The product's own rules make each decision. Nothing orders the actors, and each may pause or give up
// between any two calls. A may be cancelled or fail at any time, and its result may stop fitting the table.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "job/ending_rules.h"

namespace nearjoin::ending::model {

// What may happen in a world. Each multiplies its states.
enum Feature : uint32_t {
  kTwoLeaders = 1 << 0,
  kRetry = 1 << 1,       // Both draft a run.
  kRival = 1 << 2,       // Job B.
  kPartitions = 1 << 3,  // It may write another one.
  kClean = 1 << 4,       // With no retention. It stands for a leader's tidying and Python's sweep too.
  kLateWrites = 1 << 5,  // One at a time may land after its call has failed, or twice.
  kAway = 1 << 6,        // Any try may find a bare or moved folder, or get no answer.
  kDeletion = 1 << 7,
  kS3 = 1 << 8,  // No folder can be held.
  kRestoreState = 1 << 9,
  kRestoreOutput = 1 << 10,
  kUpgrade = 1 << 11,      // A release without verdicts has left A queued, at any point.
  kDamage = 1 << 12,       // To A's outcome.
  kFullDisk = 1 << 13,     // It may refuse any verdict.
  kShortFooter = 1 << 14,  // A file names only the job that wrote it.
  // A has no cluster. Its leaders are twin commands, and its records go with the output, or once a file has
  // it.
  kTwins = 1 << 15,
  kEmptyJob = 1 << 16,   // A may not replace any rows.
  kLostParts = 1 << 17,  // A's, while no try is under way.
  // These are mistakes outside the rules, for tests of the model.
  kNoHold = 1 << 18,
  kTurnsBeforeMarkers = 1 << 19,
  kMarkerSentTwice = 1 << 20,
};

struct World {
  Kind kind = Kind::kTable;
  uint32_t features = 0;
  std::function<Move(const Reading&)> next_move = NextMove;
  std::function<Proofs(const Evidence&)> proofs_for = ProofsFor;
};

enum class Promise : uint8_t {
  kAllHold,
  kCommittedIsInHistoryOnce,
  kOthersChangeNoRow,  // Nor does any answer change.
  kNoLaterJobIsReplaced,
  kNeededFilesStay,
  kNothingHangs,
  kUnknownOnlyWithoutProof,
};

struct Finding {
  Promise broken = Promise::kAllHold;
  std::string steps;  // The fewest that break it.
  uint64_t states = 0;
  uint32_t moves = 0;  // A bit for each Move that was made.
};

Finding Search(const World& world);

}  // namespace nearjoin::ending::model
