#include "cluster/coordinator/queued_job.h"

#include "job/opening.h"
#include "job/start.h"

namespace nearjoin {

void QueuedJob::Adopt(std::shared_ptr<const Plan> next) {
  plan = std::move(next);
  figures = QueuedStatusOf(*plan);
  if (!plan->steps().empty())
    planned_work = plan->has_opening() ? GuessedWork(*plan) : figures.seconds_left() * PlannedCrew(*plan);
}

uint32_t PlannedCrew(const Plan& plan) {
  return plan.layout().most_workers() > 0 ? plan.layout().most_workers() : plan.fleet().workers();
}

}  // namespace nearjoin
