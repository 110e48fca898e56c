// A large cluster at work. Tables are tiny, but they take the time and the bandwidth of real ones.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "plan/plan.pb.h"
#include "sim/effort.h"
#include "sim/world.h"

namespace nearjoin::sim {

struct Scale {
  uint32_t workers = 1000;  // Of one core and 4 GiB.
  uint64_t queries = 4'000'000;
  uint64_t base_rows = 50'000'000;
  uint32_t dims = 64;
  bool probes = false;         // The join is APPROX, and a fifth of its queries fall in a few large clusters.
  bool is_text = false;        // See TextJobOn.
  uint32_t most_chunks = 0;    // If set, the chunks are so few and larger, which is far quicker to simulate.
  bool sweeps_sample = false;  // It is answered on the stripes, whose codes do not fit.
  Tuning tuning;
  bool sorted = false;  // The base, by cluster.
  // Otherwise each block asks one reader for its queries and not all, which is far quicker to simulate.
  bool may_group_queries = true;
  bool has_equal_workers = false;  // Otherwise their speeds differ up to fourfold.
  uint32_t spare_blocks = 0;       // See Bounds.
  uint64_t seed = 0;
  double link_bytes_per_second = kUnlimited;
  double store_bytes_per_second = kUnlimited;
  double store_requests = kUnlimited;  // In flight.
  // See Weather.
  uint32_t shards = 1;
  double slow_shard_bytes_per_second = kUnlimited;
  double message_core_seconds = 0;
  double byte_core_seconds = 0;
  double blow_seconds = 0;  // If set, blows fall so long after the submit.
  double longest_seconds = 3600;
};

// The full job on text-like data, as each worker meets it: 11 stripes and the codes of one, blocks that visit
// most stripes and come in two waves, and an inbox for a part of their tiles. Its rows and times are those of
// a tenth of that job.
Scale TextJobOn(Scale scale);

enum class Blow {
  kNone,
  kKillQuarter,
  kSilenceQuarter,
  kStopQuarter,
  kRestartWorkers,
  kKillLeader,
  kPauseWorker,
  kStutteringWorker,  // It is paused for half of each second.
  kPausesInTurn,      // One worker after another, for 6 s in every 13.
  kSlowWorker,
  kThrottleWorker,  // To a third of its CPU time, which is too much for it to sit out.
  kThrottleQuarter,
  kSlowStore,
  kCutStore,    // Of one worker.
  kBreakLinks,  // Of three workers, each to half of its peers.
  kSplitRacks   // One quarter of the workers and another cannot reach each other.
};

struct Figures {
  std::string failure;
  Layout layout;
  double seconds = 0;        // From submit to commit.
  double ideal_seconds = 0;  // To score each tile once, at the sum of the workers' speeds.
  double scoring_seconds = 0;
  double busy_share = 0;      // Of the workers' time, from submit to commit.
  double shuffled_per_k = 0;  // Candidates for each query.
  double leader_messages_per_second = 0;
  double leader_busy_share = 0;  // Of its core, with messages.
  uint64_t takeovers = 0;
  double shipped_bytes = 0;  // Between machines, at their real sizes.
  double store_bytes = 0;
  double slow_shard_bytes = 0;
  uint64_t slow_downs = 0;
  uint64_t blocks_redone = 0;  // The counters include reads that were redone.
  uint64_t blocks_lost = 0;    // Of those, the ones whose owners had gone, and were not just late.
  uint64_t tiles_lost = 0;     // Likewise, with their holders.
  int sat_out = 0;
  // See SlowHolders.
  uint64_t copies_for_slow_holders = 0;
  uint64_t tiles_from_slow_holders = 0;
  Counters counters;
  Effort effort;
  std::vector<Phase> timeline;
  std::map<std::string, uint64_t> messages;  // By their kinds.
};

// The blow falls at `share` of the ideal time. The result is checked against brute force, or against one
// undisturbed worker's if the queries probe.
Figures RunAtScale(const Scale& scale, Blow blow = Blow::kNone, double share = 0);

// With a tenth of the store's speed. It fails if that takes over ten times as long, or makes more work
// than slow holders cause.
Figures RunWithSlowStore(Scale scale, bool has_equal_workers = true);
// Empty if the leader stayed, lost just that quarter, and had no other worker sit out.
std::string CheckLostQuarter(const Scale& scale, const Figures& figures);
// Empty if the undisturbed text job kept its bounds on stops, copies, reads and standstills.
std::string CheckTextJob(const Figures& calm);
// Empty if workers that were asked to stop left no scoring to be done again.
std::string CheckGracefulStop(const Figures& stopped);

}  // namespace nearjoin::sim
