// All that a node may ask of the world, so that the simulator can stand in for it.
//
// A node is single-threaded: its messages, timers and completions run one at a time, on its loop.
// Only the loop calls these methods. The runtime stops calling back before the node is destroyed.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/pool.h"
#include "cluster/messages.pb.h"
#include "store/scratch.h"
#include "store/store.h"

namespace nearjoin {

class Cache;

// Where messages for a node go: host:port, or a name that the runtime gave to a client's connection.
using Address = std::string;

class Runtime {
 public:
  enum class Lane {
    kCompute,  // The threads of pool(), for work that never waits.
    kStore,    // Other threads, for work that may wait for the store.
    kLease,    // More such threads, which only the election uses, so that no job can hold it up.
  };

  virtual ~Runtime() = default;

  virtual const Address& address() const = 0;
  virtual double Now() = 0;          // Seconds, on a steady clock.
  virtual int64_t WallMicros() = 0;  // Since 1970. Nodes may disagree.
  virtual uint64_t Random() = 0;
  // The CPU time of the process so far, in core-seconds.
  struct CpuSeconds {
    double computing = 0;
    double network = 0;
    double busy_threads = 0;  // Of the compute lane, just now.
  };
  virtual CpuSeconds Cpu() { return {}; }

  // Never blocks or calls back at once, also to the node's own address. Delivery is not promised.
  // Peer messages to one address usually keep their order; other kinds may overtake them.
  virtual void Send(const Address& to, Message message) = 0;
  // Seconds since any bytes came from `peer`, even part of a message, less this process's own pauses.
  // Infinity if none ever did, or the connection has closed since.
  virtual double SilentFor(const Address& /*peer*/) { return std::numeric_limits<double>::infinity(); }
  virtual void After(double seconds, std::function<void()> callback) = 0;
  // Runs `work` off the loop, then `done` on it, with the error that `work` threw, if any.
  // `cost` is a rough number of core-seconds, which is how long the work takes in the simulator.
  virtual void Spawn(Lane lane, double cost, std::function<void()> work,
                     std::function<void(const std::optional<Error>&)> done) = 0;

  // For spawned work, on any thread.
  virtual Store& store() = 0;
  virtual Scratch& scratch() = 0;
  virtual Cache* cache() { return nullptr; }
  virtual Pool& pool() = 0;        // The compute lane.
  virtual Pool& store_pool() = 0;  // For many store calls at once.
};

inline Message Pong() {
  Message message;
  message.mutable_pong();
  return message;
}

class Node {
 public:
  virtual ~Node() = default;
  virtual void Start() = 0;
  virtual void Receive(const Address& from, Message message) = 0;
  // The process has been asked to stop. The node hands over its work, and then calls `done`.
  // NOLINTNEXTLINE(performance-unnecessary-value-param): a node that has work keeps the callback.
  virtual void Drain(std::function<void()> done) { done(); }
};

}  // namespace nearjoin
