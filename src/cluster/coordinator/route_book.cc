#include "cluster/coordinator/route_book.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/hash.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr double kRoutesSentPerSecond = 1500;
// While stripes fill from a base that is still being read, its new chunks are announced at leisure.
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
  return std::exchange(routes_, std::move(routes)).version() != routes_.version();
}

}  // namespace nearjoin
