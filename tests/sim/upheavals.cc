#include "sim/upheavals.h"

#include <absl/strings/match.h>

#include "plan/folders.h"
#include "plan/records.h"
#include "sim/cast.h"

namespace nearjoin::sim {
namespace {

bool IsDecisive(const std::string& url) {
  return url.ends_with(".parquet") || url.ends_with(kJobMarkerName) ||
         std::ranges::any_of(std::array{"/plan.json", "/outcome", "verdict", "/_delta_log/", "/ending"},
                             [&](const char* part) { return absl::StrContains(url, part); });
}

}  // namespace

Upheavals::Upheavals(World& world, Dice& dice, OutputJudge& auditor, Stage stage)
    : world_(world), dice_(dice), auditor_(auditor), stage_(std::move(stage)), output_(&NewFolder()) {
  world_.mounts = {{kStateUrl, &NewFolder()}, {kOutputsUrl, output_}};
}

WatchedStore& Upheavals::NewFolder() {
  WatchedStore& folder = world_.folders.emplace_back();
  folder.watchers.emplace_back([this, &folder](const std::string& url, WatchedStore::Change change) {
    try {
      auditor_.OnChange(folder, url, change);
    } catch (const std::exception& exception) {
      world_.Fail(std::format("a reader fails after a change to {}: {}", url, exception.what()));
    }
    for (const auto& ambush : ambushes_) {
      const bool counts = ambush->part.empty() ? IsDecisive(url) : absl::StrContains(url, ambush->part);
      if (counts && --ambush->writes_left == 0 && ambush->step)
        world_.timeline.After(0, std::exchange(ambush->step, nullptr));
    }
  });
  return folder;
}

void Upheavals::Soon(double seconds, Step step) {
  const int writes = dice_.Chance(0.7) ? static_cast<int>(dice_.LogReal(1, 16)) : 0;
  LieInWait({writes, std::move(step)}, writes > 0 ? seconds : dice_.LogReal(seconds / 1000, seconds));
}

void Upheavals::After(const std::string& part, double seconds, Step step) {
  LieInWait({dice_.Pick({1, 1, 2}), std::move(step), part}, seconds);
}

void Upheavals::LieInWait(Ambush ambush, double seconds) {
  world_.timeline.After(seconds,
                        [waiting = ambushes_.emplace_back(std::make_shared<Ambush>(std::move(ambush)))] {
                          if (waiting->step) std::exchange(waiting->step, nullptr)();
                        });
}

void Upheavals::Blow(const std::string& what) {
  world_.timeline.Trace("upheaval: {}", what);
  stage_.on_blow();
}

void Upheavals::Begin(Upheaval upheaval) {
  using enum Upheaval;
  ++under_way_;
  Soon(10, [this, upheaval] {
    if (upheaval == kBareMount) return Flap(AnyMachines(), NewFolder(), dice_.Pick({1, 1, 3, 10}));
    if (upheaval == kBareCluster) return Flap(stage_.cluster, NewFolder(), dice_.Pick({1, 1, 1, 3}));
    if (upheaval == kMove) return MoveAway();
    if (upheaval != kDeletion) return BackUp(upheaval != kRestoreOutput, upheaval != kRestoreState);
    auditor_.NoteDeleted();
    // A folder that is moved away for good still takes the writes of those who hold it.
    const bool is_only_moved = dice_.Chance(0.3);
    WatchedStore& old = *output_;
    ReplaceOutput(NewFolder());
    old.is_deleted = !is_only_moved;
    Blow(is_only_moved ? "the output is moved for good" : "the output is deleted");
    --under_way_;
  });
}

void Upheavals::ReplaceOutput(WatchedStore& folder) {
  std::exchange(output_, &folder)->is_deleted = true;
  if (moves_ == 0) world_.mounts[kOutputsUrl] = output_;
}

void Upheavals::BackUp(bool restores_state, bool restores_output) {
  world_.timeline.Trace("upheaval: a backup begins");
  // The manual lets no `clean` run meanwhile.
  if (stage_.has_janitor) world_.Crash(kJanitor);
  WatchedStore* state = &NewFolder();
  WatchedStore* source = output_;
  WatchedStore* output = &NewFolder();
  const std::string& out = stage_.out;
  std::vector<Copy> todo{{world_.mounts.at(kStateUrl), state, kStateUrl}};
  if (out.ends_with(".parquet")) {
    todo.push_back({source, output, out});
    if (dice_.Chance(0.7)) todo.push_back({source, output, kOutputsUrl, {out}});
  } else {
    for (const char* name : {"/_nearjoin", "/_data", "/_delta_log"})
      todo.push_back({source, output, out + name});
    todo.push_back({source, output, out, {out + "/_nearjoin", out + "/_delta_log"}});
  }
  std::ranges::reverse(todo);
  CopyAll(std::move(todo), dice_.Chance(0.3) ? 0 : dice_.LogReal(1e-4, 0.03), [=, this] {
    world_.timeline.Trace("upheaval: the backup is complete");
    if (stage_.has_janitor) world_.Start(kJanitor);
    const Step restore = [=, this] {
      Restore(restores_state ? state : nullptr, source, restores_output ? output : nullptr);
    };
    dice_.Chance(0.5) ? Soon(15, restore) : world_.timeline.After(dice_.Real(1, 15), restore);
  });
}

void Upheavals::CopyAll(std::vector<Copy> todo, double file_seconds, const Step& done) {
  if (todo.empty()) return done();
  const Copy next = std::move(todo.back());
  todo.pop_back();
  if (const auto file = next.from->Stat(next.url)) {
    next.to->now_ms = file->modified_ms;
    next.to->MemoryStore::Put(next.url, next.from->Get(next.url).value());
  }
  std::vector<std::string> names = next.from->ListNames(next.url);
  dice_.Shuffle(names);
  for (const std::string& name : names) {
    const std::string url = next.url + "/" + name;
    if (std::ranges::count(next.skipped, url) == 0) todo.push_back({next.from, next.to, url});
  }
  world_.timeline.After(file_seconds, [=, this] { CopyAll(todo, file_seconds, done); });
}

void Upheavals::Restore(WatchedStore* state, const WatchedStore* source, WatchedStore* output) {
  std::vector<Address> stopped = stage_.cluster;
  if (stage_.has_janitor) stopped.emplace_back(kJanitor);
  for (const Address& node : stopped) world_.Crash(node);
  // Late writes go to the folders that are replaced, so none outlives the restore.
  if (state != nullptr) std::exchange(world_.mounts[kStateUrl], state)->is_deleted = true;
  if (output != nullptr) {
    for (const auto& nodes : stage_.commands) {
      for (const Address& node : nodes) world_.Crash(node);
    }
    ReplaceOutput(*output);
  }
  world_.timeline.Trace("upheaval: restored:{}{}", state ? " state" : "", output ? " output" : "");
  // The nodes may start before the output has its name, or its share is mounted.
  if (dice_.Chance(0.4)) {
    ++under_way_;
    MoveAway();
  }
  // Answers that were on their way belong to the time before.
  world_.DropMessages();
  stage_.on_restore(state != nullptr, source, output);
  world_.timeline.After(dice_.LogReal(0.1, 3), [this, stopped] {
    for (const Address& node : stopped) world_.Start(node);
    stage_.rerun_commands();
    Blow("the nodes start");
    --under_way_;
  });
}

void Upheavals::MoveAway() {
  auditor_.NoteHidden();
  if (moves_++ == 0) world_.mounts[kOutputsUrl] = &NewFolder();
  Blow("the output is moved away");
  world_.timeline.After(dice_.Chance(0.5) ? dice_.LogReal(0.005, 5) : dice_.Real(5, 40),
                        [this] { MoveBack(); });
}

// Whatever has been made in its place is deleted.
void Upheavals::MoveBack() {
  if (--moves_ == 0) std::exchange(world_.mounts[kOutputsUrl], output_)->is_deleted = true;
  auditor_.NoteShown();
  Blow("the output is moved back");
  --under_way_;
}

std::vector<Address> Upheavals::AnyMachines() {
  if (!stage_.commands.empty() && dice_.Chance(0.5)) return dice_.Pick(stage_.commands);
  Leadership lead;
  const bool has_leader =
      ReadRecord(*world_.mounts.at(kStateUrl), std::string(kStateUrl) + "/leader.json", lead);
  std::vector<Address> machines{has_leader && dice_.Chance(0.8) ? lead.address()
                                                                : dice_.Pick(stage_.cluster)};
  if (stage_.has_janitor && dice_.Chance(0.5)) machines.emplace_back(kJanitor);
  return machines;
}

void Upheavals::Flap(const std::vector<Address>& machines, WatchedStore& bare, int times) {
  if (times == 0) return void(--under_way_);
  auditor_.NoteHidden();
  for (const Address& machine : machines) world_.at(machine).mounts[kOutputsUrl] = &bare;
  Blow(machines.front() + " has a bare mount point");
  const Step mount = [=, this, &bare] {
    for (const Address& machine : machines) world_.at(machine).mounts.erase(kOutputsUrl);
    auditor_.NoteShown();
    Blow(machines.front() + " has its share");
    Soon(0.5, [=, this, &bare] { Flap(machines, bare, times - 1); });
  };
  times > 1 ? Soon(0.5, mount) : world_.timeline.After(dice_.LogReal(0.005, 40), mount);
}

}  // namespace nearjoin::sim
