// What people and mounts do to the output and the records as a whole, while jobs run.
#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <string>
#include <vector>

#include "sim/judge.h"

namespace nearjoin::sim {

enum class Upheaval : uint8_t {
  kRestoreState,
  kRestoreOutput,
  kRestoreBoth,
  kMove,
  kDeletion,
  kBareMount,
  kBareCluster
};

class Upheavals {
 public:
  using Step = std::function<void()>;
  struct Stage {
    std::string out;
    std::vector<Address> cluster;
    std::vector<std::vector<Address>> commands;  // The nodes of each job without a cluster.
    bool has_janitor = false;
    // Called after each blow, so that clients can race what follows.
    Step on_blow;
    // It must start those commands again that should go on.
    Step rerun_commands;
    // Once the copies are in place. `copy` is that of the output `source`, and null if that is not restored.
    std::function<void(bool of_state, const WatchedStore* source, WatchedStore* copy)> on_restore;
  };

  // Mounts the state and the output.
  Upheavals(World& world, Dice& dice, OutputJudge& auditor, Stage stage);

  void Begin(Upheaval upheaval);
  // Then every machine finds the same output, for good.
  bool are_over() const { return under_way_ == 0; }
  // Takes the step just after one of the next writes that decide a job's fate, or else within `seconds`.
  void Soon(double seconds, Step step);
  // The same for one of the next writes with `part` in its URL.
  void After(const std::string& part, double seconds, Step step);

 private:
  struct Copy {
    WatchedStore* from;
    WatchedStore* to;
    std::string url;  // Of a file or a folder.
    std::vector<std::string> skipped;
  };
  struct Ambush {
    int writes_left;
    Step step;
    std::string part;
  };

  WatchedStore& NewFolder();
  void LieInWait(Ambush ambush, double seconds);
  void Blow(const std::string& what);
  void BackUp(bool restores_state, bool restores_output);
  // The last comes first. Like `cp`, it lists each folder as it gets there, and skips what has vanished.
  void CopyAll(std::vector<Copy> todo, double file_seconds, const Step& done);
  // Either copy may be null.
  void Restore(WatchedStore* state, const WatchedStore* source, WatchedStore* output);
  void ReplaceOutput(WatchedStore& folder);
  void MoveAway();
  void MoveBack();
  void Flap(const std::vector<Address>& machines, WatchedStore& bare, int times);
  std::vector<Address> AnyMachines();

  World& world_;
  Dice& dice_;
  OutputJudge& auditor_;
  Stage stage_;
  WatchedStore* output_;  // Wherever it is.
  int moves_ = 0;         // That are not yet undone.
  int under_way_ = 0;
  std::list<std::shared_ptr<Ambush>> ambushes_;
};

}  // namespace nearjoin::sim
