// The real world for the nodes of one process: a loop, threads, the store and perhaps a network.
// Messages between its own nodes are moved in memory.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "cluster/runtime.h"
#include "node/machine.h"
#include "node/network.h"

namespace nearjoin {

struct HostOptions {
  uint32_t threads = 0;  // 0 for a host that only sends and receives.
  ScratchOptions scratch;
  CacheOptions cache;
  std::vector<std::string> served;
  std::vector<std::string> held;  // As in OpenStoreHolding, for a job without a cluster.
  std::optional<TransportOptions> network;
  // Spawned work runs at a lower priority, so that the loop and the network get their turn on busy cores.
  bool work_gives_way = false;
};

// Thrown out of the loop by Ctrl-C.
struct Interrupted {};

// Only the thread that runs the loop may use a host.
class Host {
 public:
  using NodeFactory = std::function<std::unique_ptr<Node>(Runtime&)>;

  explicit Host(const HostOptions& options);
  // Waits for running work.
  ~Host();

  // Where other processes reach this one. Their messages go to the node that has this address.
  const Address& address() const { return network_->address(); }

  // Makes a node and starts it.
  void Add(const Address& address, const NodeFactory& make);
  void OnConnectionLoss(Transport::LossHandler handler) { on_loss_ = std::move(handler); }
  void InterruptOnCtrlC();

  // Runs the loop until `done`. An exception from a node comes out here.
  void RunUntil(const std::function<bool()>& done);
  // From now on, SIGTERM tells every node to drain.
  void DrainOnSigterm(std::chrono::milliseconds time_to_drain);
  // Runs the loop until they all have, their time is up, or a second SIGTERM comes.
  void RunUntilDrained();

 private:
  class NodeRuntime;
  struct CtrlC;
  struct Draining;

  void Deliver(const Address& from, const Address& to, Message message);

  Pool freeing_pool_;  // It outlives every scratch file.
  // In this order, so that the threads end before the nodes that their work points into.
  Scratch scratch_;
  std::unique_ptr<Cache> cache_;
  asio::io_context loop_{1};
  std::unique_ptr<Store> store_;
  std::unique_ptr<Network> network_;
  Transport::LossHandler on_loss_;
  std::unique_ptr<CtrlC> ctrl_c_;
  std::unique_ptr<Draining> draining_;
  std::unordered_map<Address, std::unique_ptr<NodeRuntime>> runtimes_;
  Pool compute_pool_;
  Pool store_pool_;
  Pool lease_pool_;
};

}  // namespace nearjoin
