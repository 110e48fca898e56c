// Counts what each job's workers really do, beside what its plan foresees. Repeating work is always safe, so
// no check of rows can tell a fleet that wastes its time.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/task_id.h"
#include "sim/thread_chooser.h"
#include "sim/world.h"

namespace nearjoin::sim {

template <typename Number>
struct Amounts {
  Number stops = 0;   // Of elevators.
  Number copies = 0;  // Of stripes, that workers begin to load.
  Number reads = 0;   // Of the base's chunks, that readers begin.
};

struct Effort {
  // Empty unless it has done more than so many times what was planned, for each life of its mean worker.
  std::string ExcessOver(const Amounts<double>& multiples) const;
  std::string ToString() const;

  Amounts<uint64_t> done;
  Amounts<uint64_t> planned;  // The most of any of its plans, and at least one for each worker.
  uint64_t dropped_codes = 0;
  uint64_t full_inboxes = 0;  // Tile batches that found no room.
  uint64_t declined_tiles = 0;
  uint64_t relief_copies = 0;       // Begun while another worker had that stripe ready.
  uint64_t stripes_read_again = 0;  // Begun after the last such worker had lost it.
  uint64_t chunks_read_again = 0;
  // The longest that the open block with the lowest number got no answer from another worker.
  double standstill_seconds = 0;
  std::set<const Machine*> workers;
  std::set<uint64_t> lives;  // Of those.
};

class EffortMeter final : ThreadChooser {
 public:
  explicit EffortMeter(World& world);

  // By run.
  const std::map<std::string, Effort>& efforts() const { return efforts_; }

 private:
  struct Run {
    uint32_t PassOf(uint32_t stripe) const { return stripe / std::max(plan.layout().stripes(), 1U); }

    Effort* effort;
    Plan plan;
    std::set<TaskId> begun;  // Reads and blocks.
    std::set<TaskId> open_blocks;
    uint32_t pass = 0;               // Of the latest copy.
    std::set<uint32_t> were_ready;   // Since that pass began.
    std::optional<double> moved_at;  // The oldest block. It is unset until any block has had an answer.
  };
  // As of its latest heartbeat.
  struct Worker {
    uint64_t incarnation = 0;
    uint64_t sequence = 0;
    Run* run = nullptr;
    uint64_t stripes_name = 0;
    std::set<uint32_t> stripes;
    std::set<uint32_t> ready;
    std::set<TaskId> tasks;
  };

  void Note(std::string_view shortcut) override;
  void OnMessage(const Machine& from, const Message& message);
  void ReadPlan(const Orders& orders);
  Run* Find(const std::string& plan_id);
  void OnHeartbeat(const Machine& machine, const Heartbeat& heartbeat);
  void CountCopy(Run& run, uint32_t stripe);
  void CountTask(Run& run, TaskId task);
  // The block has had an answer, or has ended.
  void NoteMove(Run& run, TaskId block);

  World& world_;
  std::map<std::string, Effort> efforts_;
  std::map<std::string, Run> runs_;  // By plan.
  std::map<const Machine*, Worker> workers_;
};

}  // namespace nearjoin::sim
