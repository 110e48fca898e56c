#include "cluster/coordinator/route_book.h"

#include <utility>

namespace nearjoin {
namespace {

constexpr size_t kLargeFleet = 16;

}  // namespace

void RouteBook::Publish(const std::set<Address>& crew, TaskBoard& board, Placement& placement) {
  if (runtime_.Now() < due_at_) return;
  if (crew.size() >= kLargeFleet) due_at_ = runtime_.Now() + kTickSeconds;
  const RouteTable& table = log_.table();
  const uint32_t first = log_.size();
  RouteChange change;
  const auto append = [&] {
    if (change.ByteSizeLong() > 0) log_.Append(std::exchange(change, {}));
  };
  if (has_crew_changed_) {
    for (const Address& worker : table.workers()) {
      if (!crew.contains(worker)) change.add_left(table.NumberOf(worker));
    }
    for (const Address& worker : crew) {
      if (!table.TakesPart(worker)) change.add_joined(worker);
    }
    has_crew_changed_ = false;
  }
  placement.ClearRoutes(change);
  append();

  placement.AddRoutes(table, change);
  for (const TaskId task : board.TakeMoved()) {
    const Address* keeper = board.KeeperOf(task);
    if (keeper == nullptr && table.KeeperOf(task.step, task.index) == nullptr) continue;
    if (change.keepers().empty() || change.keepers().rbegin()->step() != task.step)
      change.add_keepers()->set_step(task.step);
    RouteChange::Keepers& keepers = *change.mutable_keepers()->rbegin();
    keepers.add_tasks(task.index);
    keepers.add_workers(keeper != nullptr ? static_cast<int32_t>(table.NumberOf(*keeper)) : -1);
  }
  append();
  log_.Send(table.Roots(), first);
  std::erase_if(orphans_, [&](const Address& worker) { return !crew.contains(worker); });
  log_.Send(std::vector(orphans_.begin(), orphans_.end()), first);
}

void RouteBook::Mend(const Address& worker, const Heartbeat& heartbeat, double patience) {
  const double now = runtime_.Now();
  orphans_.erase(worker);
  if (!heartbeat.unreachable().empty()) {
    const std::vector<Address> ancestors = log_.table().AncestorsOf(worker);
    if (!ancestors.empty() && std::ranges::count(heartbeat.unreachable(), ancestors.front()) > 0)
      orphans_.insert(worker);
  }
  const uint32_t known = heartbeat.routes_name() == log_.name() ? heartbeat.route_changes() : 0;
  if (known >= log_.size()) return void(laggards_.erase(worker));
  auto& [had, since] = laggards_.try_emplace(worker, known, now).first->second;
  if (std::exchange(had, known) != known) since = now;
  if (now - since < patience) return;
  since = now;
  log_.Send({&worker, 1}, known);
}

}  // namespace nearjoin
