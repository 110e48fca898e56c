// Deletes the saved answers that a job no longer needs, so that they do not grow with its passes.
//
// A block goes on from a few files: its last whole answers, and some narrowed ones (see Role). These stay:
// - Those that it would go on from under the next leader, who has only the saved receipts.
// - Those that it goes on from while it does earlier steps again.
// - Those from which each of these was made, so that one lost file costs one task.
// A step that writes parts may have to write them again, so a block never gets past the first such step here.
//
// A step waits until the deletions for the last step but one have been tried, unless progress cannot be
// saved or deleting is slow.
//
// No answer depends on this: a file that is deleted too soon is made again.
#pragma once

#include <functional>
#include <map>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/task_board.h"
#include "cluster/scope.h"

namespace nearjoin {

class SpentAnswers {
 public:
  using Receipts = std::ranges::subrange<google::protobuf::RepeatedPtrField<Receipt>::const_iterator>;
  struct Hooks {
    // Nothing is deleted meanwhile, since a revision inherits the receipts with which its planning began.
    std::function<bool()> is_being_planned;
    std::function<void()> on_caught_up;  // A step that was held up may go on.
  };

  // The plan and the board outlive it. The board's receipts so far are saved ones.
  SpentAnswers(Runtime& runtime, const Plan& plan, const TaskBoard& board, Hooks hooks);

  bool SavesAnswers(uint32_t step) const;
  bool HoldsUp(uint32_t step) const;

  // Of each attempt that the board accepts.
  void NoteFinished(const Receipt& receipt);
  // A record of this plan's progress is in the store, so no leader goes back to an earlier plan. The steps
  // before `steps` had finished when it was made.
  void NoteSaved(Receipts receipts, uint32_t steps);
  void NoteUnsaved() { cannot_save_ = true; }
  // False if that is about saved answers, and the worker runs no task that is still due and may take them.
  bool IsHeeded(const Want& want, const Heartbeat& heartbeat) const;

 private:
  enum class Saved : uint8_t { kNothing, kNarrowed, kWhole };
  struct Turn {
    Saved saved = Saved::kNothing;  // By the latest attempt.
    bool has_saved_receipt = false;
  };
  struct File {
    uint32_t revision = 0;
    TaskId task;
  };
  struct Needed {
    uint32_t from = 0;  // This step's file and all later ones.
    std::set<uint32_t> earlier;
    bool Has(uint32_t step) const { return step >= from || earlier.contains(step); }
  };

  static std::vector<File> ListFiles(Store& store, const std::map<uint32_t, std::string>& folders);
  bool HandsOn(uint32_t step) const;
  void Note(const Receipt& receipt);
  void MarkSaved(const Receipt& receipt);
  // The steps whose files this task, or a later one of its block, may take.
  std::set<uint32_t> SourcesOf(TaskId task) const;
  // Among the files of the steps that go on from `first`.
  Needed NeededAfter(TaskId first) const;
  std::vector<std::string> SpentAmong(const std::vector<File>& files) const;
  Detached Sweep();

  Runtime& runtime_;
  const Plan& plan_;
  const TaskBoard& board_;
  const Hooks hooks_;
  std::vector<std::vector<Turn>> turns_;     // By step and block. Empty unless the step hands on its answers.
  std::vector<uint32_t> first_steps_;        // Of each step: the one with which its blocks began.
  std::map<uint32_t, std::string> folders_;  // By revision: those that may have files to delete.
  uint32_t sweeps_ = 0;
  uint32_t saved_steps_ = 0;
  uint32_t swept_steps_ = 0;
  bool is_plan_saved_ = false;
  bool cannot_save_ = false;
  bool deletes_slowly_ = false;  // The sweep that is under way is late, or else the last one was.
  bool has_warned_ = false;
  bool is_due_soon_ = false;
  bool is_due_ = false;
  bool is_sweeping_ = false;
  Scope scope_;
};

}  // namespace nearjoin
