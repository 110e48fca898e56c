// All that the model of a job's ending knows: the stores, the tries under way, and what clients were told.
//
// Job A has two leaders. Each may draft a run, and one of runs 0 and 1 gets the id. Job B is run 2, and
// belongs to another cluster. Folder 0 is the output. Folder 1 is whatever else its path may show: a bare
// mount point, or the folder that is made after a move or a deletion.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <type_traits>

#include "job/ending_rules.h"

namespace nearjoin::ending::model {

inline constexpr uint8_t kRuns = 3;
inline constexpr uint8_t kNoRun = kRuns;
inline int JobOf(int run) { return run / 2; }

// kUnchanged is cancelled, failed or superseded.
enum class Answer : uint8_t { kNone, kCommitted, kOffered, kUnchanged };

struct Files {
  bool marker = false;
  Word verdict = Word::kNone;  // The last.
  bool parts = false;
  // Only for a file.
  uint8_t verdicts = 0;
  uint8_t replaces = 0;  // The version that the last names.
};

// A log, a footer or a catalog.
struct History {
  bool Has(int run) const { return place[run] > 0; }
  uint8_t version() const {
    return std::ranges::count_if(place, [](uint8_t each) { return each > 0; }) +
           std::ranges::count(voided, true);
  }

  std::array<uint8_t, kRuns> place{};  // Among the commits, from 1.
  std::array<bool, kRuns> voided{};
};

struct Folder {
  std::array<Files, kRuns> of;
  History history;
};

// Those of both clusters.
struct Records {
  std::array<uint8_t, 2> plan{kNoRun, kNoRun};  // The run that has each job's id.
  std::array<Word, kRuns> outcome{};
  std::array<Answer, kRuns> ending{};
  bool are_gone = false;  // A's. Its twins still know their run.
};

struct Run {
  uint8_t turn = 0;
  // Only the checks read the rest.
  bool is_drafted = false;
  uint8_t home = 0;          // The folder that got its marker.
  uint8_t follows = kNoRun;  // The run that was accepted before its command began.
  Answer told = Answer::kNone;
  bool told_by_witness = false;
  bool damaged_abort = false;  // Its outcome said so, and nobody can read it as anything else.
  bool has_abort = false;      // It got that verdict.
  bool is_expired = false;     // `clean` has judged it, and keeps no proof.
};

// Each is one call to a store.
enum class Call : uint8_t {
  kNone,
  kListMarkers,
  kReadTurns,
  kReadHistory,
  kReadVerdict,
  kReadMarker,
  kCheckParts,
  kReadCatalog,
  // The writes.
  kPutPlan,
  kPutOutcome,
  kPutEnding,
  kPutMarker,
  kPutVerdict,
  kPublish,
  kVoid,
  kDeleteMarker,
  kDeleteVerdict,
  kDeleteParts,
};

// What an actor does next, and what it remembers.
struct Try {
  Call call = Call::kNone;
  uint8_t run = 0;
  uint8_t folder = 0;
  uint8_t number = 0;  // The latest turn that a draft has seen, or else the version that was read.
  Word outcome = Word::kNone;
  Past history = Past::kNothing;
  Word verdict = Word::kNone;
  uint8_t verdicts = 0;  // How many were read.
  bool is_spent = false;
  bool lacked_marker = false;
  Answer ending = Answer::kNone;
  bool is_by_witness = false;  // That ending.
  bool was_refused = false;    // Its verdict.
  bool deletes_verdict = false;
  bool deletes_parts = false;

  auto operator<=>(const Try&) const = default;
};

struct Leader {
  Try now;
  bool is_witness = true;

  auto operator<=>(const Leader&) const = default;
};

struct State {
  std::array<Folder, 2> folders;
  Records records;
  std::array<Run, kRuns> runs;
  std::array<Leader, 3> leaders;  // The last is B's.
  Try cleaner;
  Try late;                 // A write on its way.
  bool is_deleted = false;  // Folder 0.
  bool are_apart = false;   // The jobs write different partitions.
  uint8_t backup_steps = 0;
  bool is_restored = false;
  Records saved_records;
  Folder saved_folder;
};
static_assert(std::has_unique_object_representations_v<State>, "states are compared by their bytes");

}  // namespace nearjoin::ending::model
