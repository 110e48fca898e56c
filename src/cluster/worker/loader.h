// Brings one stripe into memory, and hands its chunks to the other holders.
//
// Holders that start together each read a share from the store and fetch the rest from each other.
// A later holder fetches all of it. The store is the last resort for a chunk whose peers stay silent.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/worker/site.h"

namespace nearjoin {

class Loader {
 public:
  Loader(Site& site, const Holding& holding, std::function<void()> on_ready);

  // Null until it is ready.
  const std::shared_ptr<const Stripe>& stripe() const { return stripe_; }

  void OnFetch(const Address& from, uint32_t slot);
  void OnChunk(const Address& from, Chunk chunk);
  void Tick();

 private:
  struct Slot {
    std::vector<Address> peers;  // Left to try, the current one last. None: read the store.
    bool started = false;
    double started_at = 0;
    double asked_at = 0;
    double heard_at = 0;
    bool decoding = false;
    std::optional<Rows> rows;
    std::set<Address> waiting;  // Peers that asked before it was here.
    std::map<Address, double> sent_at;
  };

  void StartMore();
  void Read(uint32_t slot);
  void Ask(uint32_t slot);
  void Arrive(uint32_t slot, Rows rows);
  void Serve(const Address& to, uint32_t slot);
  void ServeMore();
  ChunkKey KeyOf(uint32_t slot) const;

  Site& site_;
  uint32_t number_;
  std::function<void()> on_ready_;
  std::vector<Slot> slots_;
  size_t missing_;
  size_t reading_ = 0;
  bool reads_fail_ = false;
  std::set<uint32_t> fetching_;
  std::set<std::pair<uint32_t, Address>> to_serve_;
  bool serving_ = false;
  std::shared_ptr<const Stripe> stripe_;
  Scope scope_;
};

}  // namespace nearjoin
