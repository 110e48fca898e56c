#include "cluster/coordinator/route_book.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/hash.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr double kRoutesSentPerSecond = 1500;
// New holders mean sending every worker's address to every worker, which takes a small leader most of a
// second among 1,000.
constexpr double kAddressesSentPerSecond = 400'000;
// While stripes fill from a base that is still being read, newly read chunks are announced at most this
// often.
constexpr double kShortestRefillSeconds = 0.3;
constexpr double kRefillPatience = 3;

}  // namespace

bool RouteBook::Update(const std::set<Address>& crew, const TaskBoard& board,
                       const std::optional<Placement>& placement, double now) {
  const std::pair versions(board.version(), placement ? placement->version() : 0);
  const bool is_filling =
      plan_.layout().deals_early() && !board.IsFinished(*FindStep(plan_, Step::READ_BASE));
  if ((!is_stale_ && versions == versions_ && !(is_filling && now >= refill_at_)) || now < due_at_)
    return false;
  is_stale_ = false;
  versions_ = versions;
  due_at_ = now + static_cast<double>(crew.size()) / kRoutesSentPerSecond;
  refill_at_ = now + std::max(kShortestRefillSeconds, kRefillPatience * (due_at_ - now));

  Routes routes;
  std::map<std::string_view, int> number_of;
  for (const Address& worker : crew) {
    number_of[worker] = routes.workers_size();
    routes.add_workers(worker);
  }
  if (placement) placement->FillRoutes(routes);
  routes.set_holders_version(Hash(routes.SerializeAsString()));
  for (uint32_t step = 0; std::cmp_less(step, plan_.steps_size()); ++step) {
    const bool is_wanted =
        board.IsFinished(step) || (is_filling && StepAt(plan_, step).kind() == Step::READ_BASE);
    if (!KeepsInMemory(StepAt(plan_, step)) || !is_wanted) continue;
    while (std::cmp_less_equal(routes.steps_size(), step)) routes.add_steps();
    for (uint32_t index = 0; index < StepAt(plan_, step).tasks(); ++index) {
      const Address* keeper = board.KeeperOf({step, index});
      routes.mutable_steps()->rbegin()->add_worker_of_task(keeper != nullptr ? number_of.at(*keeper) : -1);
    }
  }
  routes.set_version(Hash(routes.SerializeAsString()));
  const Routes old = std::exchange(routes_, std::move(routes));
  if (old.holders_version() != routes_.holders_version()) {
    const auto workers = static_cast<double>(crew.size());
    due_at_ = std::max(due_at_, now + workers * workers / kAddressesSentPerSecond);
    return true;
  }
  for (int step = 0; step < routes_.steps_size(); ++step) {
    const auto& before = (step < old.steps_size() ? old.steps(step) : Routes::Keepers::default_instance());
    // Holders gather the base without tasks.
    const bool is_awaited = !before.worker_of_task().empty() || plan_.steps(step).kind() == Step::READ_BASE;
    if (is_awaited && !std::ranges::equal(before.worker_of_task(), routes_.steps(step).worker_of_task()))
      return true;
  }
  return false;
}

void RouteBook::FillOrders(const Heartbeat& heartbeat, Orders& orders) const {
  if (heartbeat.routes_version() == routes_.version()) return;
  Routes& routes = *orders.mutable_routes();
  if (heartbeat.holders_version() != routes_.holders_version()) {
    routes = routes_;
    return;
  }
  routes.set_version(routes_.version());
  routes.set_holders_version(routes_.holders_version());
  *routes.mutable_steps() = routes_.steps();
}

}  // namespace nearjoin
