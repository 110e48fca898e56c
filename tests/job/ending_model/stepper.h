// Takes a state one step on, and checks the promises. actors.cc has who calls what, stores.cc what those
// calls, backups and restores do, and promises.cc the checks.
#pragma once

#include <string>

#include "job/ending_model/choices.h"
#include "job/ending_model/model.h"
#include "job/ending_model/state.h"

namespace nearjoin::ending::model {

class Stepper {
 public:
  // With `story`, it tells there what it does.
  Stepper(const World& world, const State& state, Choices& choices, std::string* story = nullptr)
      : world_(world), state_(state), choices_(choices), story_(story) {}

  // From the empty state to a first one.
  void Begin();
  void Step();
  // Checks that each job can be ended from this state, which that uses up.
  void CheckProgress();

  const State& state() const { return state_; }
  Promise broken() const { return broken_; }
  uint32_t moves() const { return moves_; }

 private:
  // actors.cc
  void Lead(Leader& leader, int job);
  void BeginTry(Try& now, int job);
  void Decide(Leader& leader, Parts parts);
  void ReadVerdict(Try& now);
  Parts CheckParts(const Try& now);
  void CommitOffer(Try& now);
  void Meddle();
  void Clean();
  void BeginCleaning();
  void Judge();
  void Write(Try& now);
  void ChooseFolder(Try& now);

  // stores.cc
  const Folder& Seen(const Try& now) const;
  Past PastOf(const Folder& folder, int run) const;
  // What an actor can read of that.
  Past ShownPastOf(const Folder& folder, int run) const;
  bool AreRivals(int one, int other) const { return JobOf(one) == JobOf(other) || !state_.are_apart; }
  bool IsCurrent(const History& history, int run) const;
  bool IsTooEmpty(const Folder& folder, int run) const;
  void Land(const Try& write);
  void PutVerdict(Files& files, const Try& write);
  void LoseRecords();
  void Publish(Folder& folder, int run);
  bool WaitsForBackup(const Try& write) const;
  void BackUp();
  void Restore();

  // promises.cc
  void Require(Promise promise, bool holds);
  void Tell(int run, Answer answer);
  bool MayStillCommit(int folder, int run) const;
  void ForgetLostAnswers();
  void CheckState();
  void RunAlone(int job);

  bool Has(uint32_t features) const { return (world_.features & features) != 0; }
  // Whether this fault strikes now.
  bool Strikes(uint32_t feature) { return !is_healthy_ && Has(feature) && choices_.Maybe(); }
  void Say(const char* what);
  void Say(const char* who, const Try& now);

  const World& world_;
  State state_;
  Choices& choices_;
  std::string* story_;
  bool is_healthy_ = false;
  bool is_unfit_ = false;  // The result of a leader that runs alone.
  Promise broken_ = Promise::kAllHold;
  uint32_t moves_ = 0;
};

}  // namespace nearjoin::ending::model
