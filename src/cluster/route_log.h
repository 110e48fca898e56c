// One node's copy of the leader's numbered log of changes to the routes.
//
// New changes are pushed down the relay tree. A worker that finds a gap asks the sender to fill it. One that
// has missed the last push shows that in its heartbeats, and then gets the rest from the leader.
//
// Only the leader makes changes, and each node applies them once and in order. So a worker's routes may be
// old, but are always some that the leader has had. Old ones cost only time.
#pragma once

#include <vector>

#include "cluster/route_table.h"
#include "cluster/timeouts.h"

namespace nearjoin {

class RouteLog {
 public:
  explicit RouteLog(Runtime& runtime, uint64_t name = 0) : runtime_(runtime), name_(name) {}

  const RouteTable& table() const { return table_; }
  uint64_t name() const { return name_; }
  uint32_t size() const { return changes_.size(); }

  void Append(RouteChange change) { table_.Apply(changes_.emplace_back(std::move(change))); }

  void Send(std::span<const Address> workers, uint32_t first) {
    if (first >= size() || workers.empty()) return;
    Message message;
    message.mutable_routes()->set_name(name_);
    message.mutable_routes()->set_first(first);
    message.mutable_routes()->mutable_changes()->Assign(changes_.begin() + first, changes_.end());
    for (const Address& worker : workers) runtime_.Send(worker, message);
  }

  // The table stays as it is until another log's first change comes.
  void Receive(const Address& from, Routes routes) {
    if (routes.asks()) return Send({&from, 1}, routes.name() == name_ ? routes.first() : size());
    const uint32_t known = routes.name() == name_ ? size() : 0;
    if (routes.first() > known) return Ask(from, std::move(routes), known);
    if (std::exchange(name_, routes.name()) != routes.name()) {
      changes_.clear();
      table_.Clear();
    }
    for (auto index = static_cast<int>(known - routes.first()); index < routes.changes_size(); ++index)
      Append(std::move(*routes.mutable_changes(index)));
    Send(table_.ChildrenOf(runtime_.address()), known);
  }

 private:
  void Ask(const Address& sender, Routes routes, uint32_t first) {
    if (runtime_.Now() < ask_at_) return;
    ask_at_ = runtime_.Now() + kBeatSeconds;
    routes.clear_changes();
    routes.set_first(first);
    routes.set_asks(true);
    Message message;
    *message.mutable_routes() = std::move(routes);
    runtime_.Send(sender, std::move(message));
  }

  Runtime& runtime_;
  uint64_t name_;
  std::vector<RouteChange> changes_;
  RouteTable table_;
  double ask_at_ = 0;
};

}  // namespace nearjoin
