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

}  // namespace nearjoin
