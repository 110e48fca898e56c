// The machines, the network between them and the store that they share.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "cluster/runtime.h"
#include "sim/dice.h"
#include "sim/timeline.h"
#include "support/memory_store.h"

namespace nearjoin::sim {

class Process;

// What a right wall clock shows when a run begins.
inline constexpr double kEpochSeconds = 1.7e9;

// How long things take, and how often they go wrong. Chances are for each message or store call.
struct Weather {
  double message_seconds = 0.0005;
  double store_seconds = 0.005;
  double compute_seconds = 0;  // Added to each piece of work on the compute lane, since tables are tiny.

  double loss = 0;
  double repeat = 0;
  double delay = 0;  // By seconds, so that others overtake it.
  double store_error = 0;
  double store_stall = 0;
  double out_of_memory = 0;  // For each piece of spawned work.
};

struct Machine {
  Address address;
  std::function<std::unique_ptr<Node>(Runtime&)> make_node;
  uint32_t threads = 1;
  double speed = 1;
  double clock_rate = 1;
  double clock_skew = 0;  // Of the wall clock, in seconds.
  int store_cuts = 0;
  Process* process = nullptr;  // Null while it is down.

  double busy_seconds = 0;  // Of the compute lane.
  uint64_t messages = 0;    // Sent and received.
};

// Tells of each object that a write or a delete has changed.
class WatchedStore : public MemoryStore {
 public:
  enum class Change { kCreated, kReplaced, kDeleted };
  std::function<void(const std::string&, Change)> on_change = [](const std::string&, Change) {};

  void Put(const std::string& url, std::string_view bytes) override;
  bool PutIfAbsent(const std::string& url, std::string_view bytes) override;
  void Delete(const std::string& url) override;
};

class World {
 public:
  // Nothing gets through from the one set to the other.
  struct Cut {
    std::set<Address> from;
    std::set<Address> to;
  };

  World(uint64_t seed, std::ostream* trace);
  ~World();

  void Add(Machine machine, double start_seconds);
  Machine& at(const Address& address) { return machines_.at(address); }
  // Each does nothing where it does not apply.
  void Start(const Address& address);
  void Crash(const Address& address);
  void CrashAll();

  void Send(Machine& from, const Address& to, Message message);

  // Keeps the first reason for which the run fails.
  void Fail(const std::string& reason);
  const std::string& failure() const { return failure_; }

  Timeline timeline;
  Dice dice;
  Weather weather;
  std::list<Cut> cuts;
  WatchedStore store;
  // Called just before and just after each write takes effect, for faults aimed at those moments.
  std::function<void(const Address&, const std::string& url)> around_write = [](auto&&...) {};

 private:
  void Carry(const Address& from, Machine& to, Message message, double seconds);

  std::map<Address, Machine> machines_;
  std::vector<std::unique_ptr<Process>> processes_;  // The dead too, since events point to them.
  std::string failure_;
};

}  // namespace nearjoin::sim
