// The machines, the network between them and the store that they share.
#pragma once

#include <functional>
#include <limits>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/runtime.h"
#include "sim/dice.h"
#include "sim/link.h"
#include "sim/links.h"
#include "sim/timeline.h"
#include "support/memory_store.h"

namespace nearjoin::sim {

class Process;
class WatchedStore;

// The folders that are stores of their own, by path.
using Mounts = std::map<std::string, WatchedStore*>;

// What a right wall clock shows when a run begins.
inline constexpr double kEpochSeconds = 1.7e9;
inline constexpr uint64_t kWorkerBytes = uint64_t{4} << 30;
inline constexpr double kUnlimited = std::numeric_limits<double>::infinity();

// How long things take, and how often they go wrong. Chances are for each message or store call.
struct Weather {
  double message_seconds = 0.0005;
  double store_seconds = 0.005;
  // Of an average piece of work on the compute lane, since tables are tiny. 0: as long as the planner
  // predicts.
  double compute_seconds = 0;
  double most_compute_seconds = kUnlimited;  // For the average within one plan.

  double link_bytes_per_second = kUnlimited;  // Of each machine, in each direction.
  double store_bytes_per_second = kUnlimited;
  bool throttles_writes = false;       // Each is answered with "slow down".
  double store_requests = kUnlimited;  // In flight. Any more are answered with "slow down".
  // One object in so many, by its name, lies on a shard that is slower than the rest.
  uint32_t shards = 1;
  double slow_shard_bytes_per_second = kUnlimited;

  bool reorders = false;  // Otherwise each connection keeps its messages in order.
  double loss = 0;
  double repeat = 0;
  double delay = 0;        // By seconds, so that others overtake it.
  double packet_loss = 0;  // TCP sends it again after a pause that doubles, and the connection waits.
  double store_error = 0;
  double store_stall = 0;
  double store_hang = 0;     // For longer than the first deadline.
  double out_of_memory = 0;  // For each piece of spawned work.

  // What a message costs the core of its sender, and again that of its receiver.
  double message_core_seconds = 0;
  double byte_core_seconds = 0;
};

// Tiny tables stand for large ones. Each function turns a tiny size into the one that links and the store
// carry.
struct RealSizes {
  std::function<double(const PeerMessage&, double)> of_payloads;    // Unset: as they are.
  std::function<double(const std::string& url, double)> of_object;  // The same.
};

// What is wrong with a bad machine.
struct Defects {
  std::string unmounted;  // Below this folder it sees its own disk, which starts empty.
  std::string read_only;
  std::string down;                      // Calls below this folder meet a passing fault.
  bool caches_attributes = false;        // A stat is answered even there.
  bool still_reads = false;              // So is all but a write.
  std::string busy;                      // Requests below this folder get status 503.
  double busy_share = 1;                 // Or only so many of them.
  std::string hung;                      // Calls below this folder wait for as long as it is named here.
  bool hangs_for_good = false;           // They wait even then, as when a share is mounted anew.
  std::optional<Error> refusal;          // Of every store call.
  std::optional<Error> compute_error;    // Of all work on the compute lane.
  std::function<void(Message&)> tamper;  // With each message that it sends to another machine.
  // Before each call to the store.
  std::function<void(Process&, const std::string& url)> on_store = [](auto&&...) {};
  // With each call to its scratch, and the bytes that were read. A write has none.
  std::function<void(Process&, std::span<char> read)> on_scratch = [](auto&&...) {};
};

struct Machine {
  // As under a quota, it gets less CPU time.
  void Throttle(double factor) {
    speed /= factor;
    cpu_share /= factor;
  }

  Address address;
  std::function<std::unique_ptr<Node>(Runtime&)> make_node;
  std::string host;  // Machines that name the same are one process, whose messages meet no weather.
  uint32_t threads = 1;
  uint64_t memory_bytes = kWorkerBytes;
  double speed = 1;
  double cpu_share = 1;
  double clock_rate = 1;
  double clock_skew = 0;  // Of the wall clock, in seconds.
  int store_cuts = 0;
  Defects defects;
  Mounts mounts;  // They hide the world's.

  Process* process = nullptr;  // Null while it is down.
  double started_at = 0;
  std::unique_ptr<Link> uplink;
  std::unique_ptr<Link> downlink;
  std::unique_ptr<WatchedStore> own_disk;

  double busy_seconds = 0;  // Of the compute lane.
  uint64_t messages = 0;    // Sent and received.
  // Messages take the core before any computing. Peer messages wait for all others, as in the transport.
  double message_core_seconds = 0;
  double core_free_at = 0;
  double free_of_control_at = 0;
};

// Tells of each object that a write or a delete has changed.
class WatchedStore : public MemoryStore {
 public:
  enum class Change { kCreated, kReplaced, kDeleted };
  std::vector<std::function<void(const std::string& url, Change)>> watchers;
  const Machine* writer = nullptr;  // Of the change that they are told of, if a machine made it.
  bool is_deleted =
      false;  // Machines find it empty, and cannot write there. It keeps its files for the judge.

  void Put(const std::string& url, std::string_view bytes) override;
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override;
  void Delete(const std::string& url) override;

 private:
  void Tell(const std::string& url, Change change);
};

class World {
 public:
  // Nothing gets through from the one set to the other.
  struct Cut {
    std::set<Address> from;
    std::set<Address> to;
  };

  // A killed process's connections are closed. Those of a machine that loses power only fall silent.
  enum class Death { kKilled, kSilent };

  World(uint64_t seed, std::ostream* trace);
  ~World();

  // Without a time, it waits to be started.
  void Add(Machine machine, std::optional<double> start_seconds);
  Machine& at(const Address& address) { return machines_.at(address); }
  // Each does nothing where it does not apply.
  void Start(const Address& address);
  void Crash(const Address& address, Death death = Death::kKilled);
  void CrashAll();
  // Like a real host that stops, it first gives the messages that it has sent this long to leave.
  void Exit(const Address& address, double seconds = 1);

  void Send(Machine& from, const Address& to, Message message);
  // Seconds since any part of a message went from the one to the present process of the other.
  double SilentFor(const Address& from, const Machine& to);

  // Those that are on their way never arrive.
  void DropMessages() { ++drops_; }

  // Lets time pass until the run has failed or is `done`. Returns false if `seconds` run out first.
  bool Await(double seconds, const std::function<bool()>& done);
  // The time so far, less what all machines have computed.
  double WaitedSeconds() const;

  // Keeps the first reason for which the run fails.
  void Fail(const std::string& reason);
  const std::string& failure() const { return failure_; }

  Timeline timeline;
  Dice dice;
  const Machine* acting = nullptr;       // Its node's code is running just now.
  double epoch_seconds = kEpochSeconds;  // To raise it skips time on all wall clocks, the store's too.
  Weather weather;
  std::list<Cut> cuts;
  double damage = 0;  // The chance that a message between peers has a wrong byte.
  RealSizes real_sizes;

  WatchedStore store;
  WatchedStore nowhere;             // It stays empty.
  std::list<WatchedStore> folders;  // That can be mounted.
  Mounts mounts;
  Links links;
  std::string read_only;  // A folder that takes no machine's writes.
  Link store_link{timeline, weather.store_bytes_per_second};
  Link slow_shard{timeline, weather.slow_shard_bytes_per_second};
  double slow_shard_bytes = 0;  // That it was asked for.
  int store_requests = 0;       // In flight.
  uint64_t slow_downs = 0;
  // Real sizes, counted only where there is a limit.
  double store_bytes = 0;
  double shipped_bytes = 0;

  std::vector<std::function<void(const Machine& from, const Message&)>> send_watchers;
  std::function<void(const Machine& to, const Message&)> on_delivery = [](auto&&...) {};
  // Called when a machine meets one of its defects.
  std::function<void(const Machine&)> on_defect = [](auto&&...) {};
  // Called when a read-only folder turns a write down.
  std::function<void(const Machine&, const std::string& url, const Error&)> on_read_only = [](auto&&...) {};
  // Called just before and just after each write takes effect, for faults aimed at those moments.
  std::function<void(const Address&, const std::string& url)> around_write = [](auto&&...) {};

 private:
  // One direction between two machines. Its messages take the links one after another.
  struct Connection {
    struct Queued {
      Message message;
      const Process* sender;
    };
    Machine& from;
    Machine& to;
    std::list<Queued> queue;  // The first is on the links.
    double last_arrival = 0;  // Of the messages that have left the links.
    double stalled_until = 0;
    double heard_at = 0;
    const Process* heard_from = nullptr;
    const Process* heard_by = nullptr;
  };

  bool IsCut(const Address& from, const Address& to) const;
  double RealBytes(Message& message) const;
  // Returns how long it is until the machine has dealt with one more message.
  double Charge(Machine& machine, Message& message);
  void TransmitNext(Connection& connection);
  void Propagate(Connection& connection, Message message);
  void SavedAnswers(Connection& connection, Message message, double seconds);

  std::map<Address, Machine> machines_;
  std::map<std::pair<const Machine*, const Machine*>, Connection> connections_;
  std::vector<std::unique_ptr<Process>> processes_;  // The dead too, since events point to them.
  std::set<const Process*> killed_;
  uint64_t drops_ = 0;
  std::string failure_;
};

}  // namespace nearjoin::sim
