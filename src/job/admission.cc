#include "job/admission.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <format>

#include "base/error.h"
#include "delta/publish.h"
#include "job/ledger.h"
#include "plan/spec.h"
#include "planner/planner.h"
#include "store/url.h"
#include "table/listing.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

using google::protobuf::util::MessageDifferencer;

Plan RequireSameJob(Plan earlier, const JobSpec& spec) {
  if (MessageDifferencer::Equivalent(earlier.spec(), spec)) return earlier;
  throw Error(ErrorKind::kUsage,
              std::format("job id '{}' was used before, with other options", earlier.job_id()),
              "give this job its own --job-id");
}

// Such an output would replace an input file, or spoil the table for its next reader.
void RequireOutsideInputs(const JobSpec& spec) {
  std::vector<std::string> inputs = UrlsOf(spec.queries());
  std::ranges::copy(UrlsOf(spec.base()), std::back_inserter(inputs));
  inputs.push_back(spec.index());
  for (const std::string& input : inputs) {
    if (input.empty()) continue;
    const std::string target = FollowLinks(input);
    if (table::WouldTakeIn(input, spec.out()) ||
        (!target.empty() && table::WouldTakeIn(target, FollowLinks(spec.out())))) {
      throw Error(ErrorKind::kUsage, std::format("--out {} is within the input {}", spec.out(), input),
                  "write the result somewhere else");
    }
  }
}

// A job whose plan is damaged will never run, and must not keep others from running.
std::optional<Plan> ReadPlanIfSound(const Ledger& ledger, const std::string& job_id) {
  try {
    return ledger.ReadPlan(job_id);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) throw;
    return std::nullopt;
  }
}

// Of two jobs, the one with the later time owns the output, and clocks may disagree. An earlier job is
// either still in the queue, or in the version of the output that is pinned after this.
int64_t TimeAfterQueue(const Ledger& ledger, int64_t now_us, Pool& store_pool) {
  const std::vector<std::string> queued = ledger.QueuedJobs();
  std::vector<int64_t> times(queued.size() + 1, now_us);
  store_pool.ParallelFor(queued.size(), [&](size_t job) {
    if (const auto plan = ReadPlanIfSound(ledger, queued[job])) times[job] = plan->submitted_us() + 1;
  });
  return std::ranges::max(times);
}

// It was neither cancelled nor failed, and has scoring or publishing left to do.
bool CanGoOn(const Ledger& ledger, const std::string& job_id) {
  const auto outcome = ledger.ReadOutcome(job_id);
  return !outcome || (outcome->status().state() == JobStatus::COMMITTED && !ledger.ReadEnding(job_id));
}

// Its layout must still fit in memory, and no other job may have written the output since.
std::optional<Plan> FindInterrupted(const Ledger& ledger, const Plan& wanted) {
  for (const std::string& job_id : ledger.QueuedJobs()) {
    auto plan = ReadPlanIfSound(ledger, job_id);
    if (plan && MessageDifferencer::Equivalent(plan->spec(), wanted.spec()) &&
        MessageDifferencer::Equivalent(plan->queries(), wanted.queries()) &&
        MessageDifferencer::Equivalent(plan->base(), wanted.base()) &&
        plan->state_url() == wanted.state_url() && plan->pinned_version() == wanted.pinned_version() &&
        plan->worker_bytes() <= wanted.fleet().memory_bytes() && CanGoOn(ledger, job_id)) {
      return plan;
    }
  }
  return std::nullopt;
}

}  // namespace

Plan Admit(Store& store, const Submission& submission, Pool& store_pool) {
  const JobSpec& spec = submission.spec;
  const Ledger ledger(store, submission.state_url);
  const bool named = !submission.job_id.empty();
  if (named) {
    if (auto earlier = ledger.ReadPlan(submission.job_id)) {
      Plan plan = RequireSameJob(std::move(*earlier), spec);
      // The first submit may have stopped between storing the plan and queueing it.
      if (!ledger.ReadEnding(plan.job_id())) ledger.Enqueue(plan.job_id());
      return plan;
    }
    // A process that died while forgetting this id may have left its end, which would pass for this job's.
    if (spec.single_file() && (ledger.ReadEnding(submission.job_id) || ledger.ReadOutcome(submission.job_id)))
      ledger.Forget(submission.job_id);
  }
  if (submission.machines.empty()) {
    throw Error(ErrorKind::kUnavailable, "the job needs a worker, and the cluster has none",
                "start workers, and check that they can reach the coordinator");
  }

  Plan plan;
  const std::string nonce = std::format("{:016x}", submission.nonce);
  plan.set_job_id(named ? submission.job_id : nonce);
  plan.set_run_id(named ? submission.job_id + "-" + nonce : nonce);
  plan.set_submitted_us(TimeAfterQueue(ledger, submission.submitted_us, store_pool));
  plan.set_state_url(submission.state_url);
  *plan.mutable_spec() = spec;
  if (!spec.single_file()) {
    plan.set_pinned_version(delta::PinOutput(store, spec.out()));
  } else if (!store.List(spec.out()).empty()) {
    throw Error(ErrorKind::kUsage, std::format("{} is a folder that holds other files", spec.out()),
                "an --out that ends in .parquet is written as one file");
  }
  PinInputs(plan, store, store_pool);
  RequireOutsideInputs(spec);
  *plan.mutable_fleet() = ChooseFleet(plan, submission.machines);
  if (!named) {
    if (auto interrupted = FindInterrupted(ledger, plan)) return *interrupted;
  }
  LayOut(plan);

  const std::string folder = PartRoot(plan) + "/" + PartFolder(plan);
  RequirePutIfAbsent(store, folder);
  // From now on the probe tells a clean-up to spare the pinned files, which a refresh keeps. Until now,
  // another build could replace them and a clean-up take them.
  if (plan.has_index() && delta::PinOutput(store, spec.out()) != plan.pinned_version()) {
    store.DeleteFolder(folder);
    return Admit(store, submission, store_pool);
  }
  Plan accepted = ledger.Accept(plan);
  // A clean-up would take the folder of a submit that lost the race for a job that never ends.
  if (accepted.run_id() != plan.run_id()) store.DeleteFolder(folder);
  return RequireSameJob(std::move(accepted), spec);
}

}  // namespace nearjoin
