#include "sim/reference.h"

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "cluster/nodes.h"
#include "planner/planner.h"
#include "sim/edited_plan.h"
#include "sim/oracle.h"
#include "sim/user.h"

namespace nearjoin::sim {
namespace {

constexpr uint32_t kAllLists = 1000;

struct Undisturbed {
  Auditor::Answer rows;
  std::optional<Probing> probing;  // Unless it ran exactly.
};

// A join that is `given` a way to probe inherits that, in place of what its sample would choose.
Undisturbed RunAlone(const Job& wanted, const std::optional<Probing>& given = {},
                     double longest_seconds = kUndisturbedSeconds) {
  std::deque jobs{wanted};
  if (!wanted.spec.index().empty()) jobs.push_front(IndexJobFor(wanted, "index"));
  const bool refreshes = jobs.front().spec.kind() == JobSpec::INDEX && wanted.earlier_base;
  if (refreshes) jobs.push_front(FirstBuildFor(jobs.front(), "first-build"));
  World world(0, nullptr);
  Auditor auditor(world);
  wanted.queries.Write(world.store);
  jobs.front().base.Write(world.store);
  world.Add({"c", [](Runtime& runtime) { return MakeCoordinator(runtime, {kStateUrl}); }}, 0);
  world.Add({"w", [](Runtime& runtime) { return MakeWorker(runtime, {{"c"}, 1, kWorkerBytes}); }}, 0);
  Undisturbed run;
  world.send_watchers.emplace_back([&](const Machine& /*from*/, const Message& message) {
    for (const FinishedTask& finished : message.heartbeat().finished()) {
      if (finished.receipt().probing().has_rule()) run.probing = finished.receipt().probing();
    }
  });
  for (Job& job : jobs) {
    // What a refresh keeps depends on the index's runs.
    const uint32_t branches = job.spec.tuning().branches();
    if (!refreshes || job.spec.kind() == JobSpec::JOIN) job.spec.clear_tuning();
    job.spec.mutable_tuning()->set_branches(branches);
    job.spec.clear_single_file();
    job.spec.set_allow_empty(true);
    if (refreshes && &job == &jobs[1]) job.base.WriteChanges(world.store, jobs.front().base);
    auditor.ExpectAnything(job);
    if (job.hides_rows && &job != &jobs.front()) {
      auditor.NoteSubmit(job.id);
      AcceptWithDeletionVectors(world, job, 1);
    }
    if (given && job.spec.kind() == JobSpec::JOIN) {
      auditor.NoteSubmit(job.id);
      AcceptEdited(world, job, 1, [&](Plan& plan) {
        *plan.mutable_heritage()->mutable_calibration()->mutable_probing() = *given;
        plan.clear_steps();
        LayOut(plan);
      });
    }
    const auto make_user = [&](Runtime& runtime) {
      return std::make_unique<User>(runtime, auditor, job, std::vector<Address>{"c"}, User::Habits());
    };
    world.Add({job.id, make_user}, 0.1);
    Require(world.timeline.RunUntil(longest_seconds, [&] { return auditor.Unfinished().empty(); }),
            "an undisturbed job to end");
    run.rows = auditor.Published(job.id);
    if (!run.rows) break;
  }
  world.CrashAll();
  Require(world.failure().empty(), "an undisturbed job to pass, but " + world.failure());
  return run;
}

// Such a condition is a threshold of each query's own.
bool DropsWorseScores(const JobSpec& spec) {
  return spec.where().starts_with(spec.metric() == JobSpec::L2 ? "score <" : "score >");
}

Job WithProbes(Job job, uint32_t probes) {
  job.spec.clear_recall();
  job.spec.set_nprobe(probes);
  return job;
}

// A threshold takes no probe of the first round away. So the join must find as many of these as are within
// its threshold. With none at all, a query that falls short would probe further.
// Under --nprobe rows may lie in other lists, and lists rank in another order, so the job's own rule is kept.
std::vector<Match> FoundWithLooseThreshold(Job job, Probing probing) {
  JobSpec& spec = job.spec;
  if (spec.has_max_distance()) spec.set_max_distance(1000);
  if (spec.has_min_score()) spec.set_min_score(spec.metric() == JobSpec::DOT ? -1000 : -1);
  if (DropsWorseScores(spec)) spec.set_where(spec.metric() == JobSpec::L2 ? "score < 1000" : "score > -1000");
  ProbeRule first_round;
  first_round.set_nprobe(probing.rule().limits().empty() ? std::max(spec.nprobe(), 1U) : 0);
  first_round.set_spread_weight(probing.rule().spread_weight());
  *first_round.mutable_limits() = probing.rule().limits();
  first_round.set_sampled_rows(probing.rule().sampled_rows());
  *probing.mutable_rule() = first_round;
  return RunAlone(job, probing).rows.value();
}

// Base rows may share an id, so only a row whose group is certain counts.
void RequireDistinctGroups(const Job& job, const std::vector<Match>& rows) {
  const std::vector<Row> base = ValidRows(job.base, job.spec.base()).value();
  std::map<Id, std::set<std::optional<int64_t>>> groups;
  for (const Row& row : base) groups[row.id].insert(row.key);
  std::set<std::pair<Id, int64_t>> seen;
  for (const Match& match : rows) {
    if (!match.base_id || groups[*match.base_id].size() != 1) continue;
    const auto group = *groups[*match.base_id].begin();
    Require(!group || seen.emplace(match.query_id, *group).second, "one row of each group");
  }
}

// Each query has as many rows as it would in an exact join, or fewer under a threshold. They are true
// matches, in the true order.
void RequireSoundJoin(const Job& job, const std::vector<Match>& rows, const std::optional<Probing>& probing) {
  JobSpec unlimited = job.spec;
  unlimited.set_k(job.base.Rows().size() + 1);
  // A group's row need not be its best.
  unlimited.clear_distinct_on();
  std::map<Id, std::vector<Match>> truth, found;
  const auto all = Solve(unlimited, job.queries, job.base);
  Require(all.has_value(), "a job on bad input to fail");
  for (const Match& match : *all) truth[match.query_id].push_back(match);
  for (const Match& match : rows) found[match.query_id].push_back(match);

  if (!job.spec.distinct_on().empty()) RequireDistinctGroups(job, rows);
  const bool has_threshold =
      job.spec.has_min_score() || job.spec.has_max_distance() || DropsWorseScores(job.spec);
  std::map<Id, size_t> counts;
  const auto exact = Solve(job.spec, job.queries, job.base);
  for (const Match& match : *exact) ++counts[match.query_id];
  std::map<Id, size_t> fewest = counts;
  if (has_threshold)
    Require(RunUndisturbed(WithProbes(job, kAllLists)) == exact, "the exact rows from a probe of every list");
  if (has_threshold && probing) {
    fewest.clear();
    for (const Match& loose : FoundWithLooseThreshold(job, *probing)) {
      if (!loose.rank || !truth.contains(loose.query_id)) continue;
      fewest[loose.query_id] +=
          std::ranges::count(truth[loose.query_id], loose.score_bits, &Match::score_bits) > 0 ? 1 : 0;
    }
  }
  for (const auto& [query, matches] : truth) {
    const std::vector<Match>& got = found[query];
    Require(fewest[query] <= got.size() && got.size() <= counts[query],
            std::format("{} to {} rows for a query of {}, not {}", fewest[query], counts[query], job.id,
                        got.size()));
    if (has_threshold && got.size() == 1 && !got.front().rank) continue;
    auto next = matches.begin();
    for (int64_t rank = 0; const Match& match : got) {
      next = std::find_if(next, matches.end(), [&](Match other) {
        if (other.rank) other.rank = rank + 1;
        return other == match;
      });
      Require(next++ != matches.end(), "a true match in the true order, not " + match.ToString());
      ++rank;
    }
  }
  Require(found.size() == truth.size(), "rows only for queries that have them");
}

}  // namespace

Auditor::Answer RunUndisturbed(const Job& wanted, double longest_seconds) {
  return RunAlone(wanted, {}, longest_seconds).rows;
}

Auditor::Answer RightAnswer(const Job& job) {
  const bool is_index = job.spec.kind() == JobSpec::INDEX;
  if (!is_index && !job.spec.approx()) return Solve(job.spec, job.queries, job.base);
  const auto [answer, probing] = RunAlone(job);
  if (is_index) {
    const auto valid = ValidRows(job.base, job.spec.base());
    Require(answer.has_value() == valid.has_value(), "an index exactly if the rows are valid");
    Require(!answer || answer->size() == valid->size(), "an index of all valid rows");
  } else if (answer) {
    RequireSoundJoin(job, *answer, probing);
  } else {
    Require(!Solve(job.spec, job.queries, job.base), "a job on sound input to commit");
  }
  return answer;
}

}  // namespace nearjoin::sim
