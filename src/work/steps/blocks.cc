#include "work/steps/blocks.h"

#include <cmath>
#include <format>

#include "join/exclusions.h"
#include "join/itinerary.h"
#include "join/query_sample.h"
#include "plan/folders.h"
#include "plan/heritage.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

// Of the predicted scoring: the first sweep of APPROX, and a sweep for the carried columns.
constexpr double kFirstProbesShare = 0.85;
constexpr double kFetchingShare = 0.25;

void AddBlocks(Plan& plan) {
  const Layout& layout = plan.layout();
  const uint32_t blocks = BlocksOf(plan);
  // A lone worker scores a range of queries as soon as it is read. The commit waits for the check of the ids.
  const bool streams = plan.fleet().workers() == 1 && !layout.groups_queries() &&
                       !layout.queries_on_scratch() && plan.bounds().reads_beside_blocks();
  // Blocks route and park their tiles while the base is read. An elevator's room is free until its first
  // stop.
  const bool goes_ahead = plan.has_approx() && layout.passes() == 1 &&
                          (layout.has_elevator() || plan.bounds().reads_beside_blocks());
  AddSweep(plan, Step::SCORE, blocks,
           {streams ? StepNumber() : FindStep(plan, Step::CHECK_IDS), FindStep(plan, Step::ROUTE_EXCLUSIONS),
            FindStep(plan, Step::BUNDLE_QUERIES),
            goes_ahead ? FindStep(plan, Step::CALIBRATE) : LastBroadcast(plan)});
  const bool has_last_round =
      plan.has_approx() ? plan.spec().nprobe() == 0 || MayRunShort(plan) : !ListsAreKeys(plan);
  if (has_last_round && layout.passes() > 1) AddSweep(plan, Step::PROBE_FURTHER, blocks);
  const int last_scoring = plan.steps_size() - 1;
  if (!plan.spec().base().columns().empty()) AddSweep(plan, Step::FETCH_COLUMNS, blocks);
  for (int step = last_scoring; step < plan.steps_size(); ++step)
    plan.mutable_steps(step)->set_writes_result(true);
}

// The plan gives each sweep over the passes the time of all the scoring, which they in fact share.
double ShareOfFirstSweep(const Plan& plan) {
  if (!FindStep(plan, Step::PROBE_FURTHER)) return 1;
  // Against an exact query's first stripe, pruning makes the others cost between nothing and as much each.
  const double others = std::cbrt(plan.layout().stripes() * plan.layout().passes() - 1);
  return plan.has_approx() ? kFirstProbesShare : 1 / (1 + others);
}

std::vector<Need> BlockNeeds(const TaskInPlan& task) {
  const Need queries = task.needs.queries().Of(task.step, task.index, task.broadcasts);
  const Role role = RoleOf(task.plan, task.id, task.broadcasts, queries.selection);
  std::vector<Need> needs;
  if (role.share == Role::kNone) return needs;
  if (!role.is_narrowed_already && !ReadsOwnQueries(task.plan, task.step)) needs.push_back(queries);
  if (!role.is_narrowed_already && TakesExclusions(task.plan, task.step))
    needs.push_back(ExcludedPairs(task.plan, Step::ROUTE_EXCLUSIONS, queries.selection,
                                  task.plan.bounds().block_exclusion_bytes()));
  for (const uint32_t from : role.carries) {
    needs.push_back({from, {task.index}, SelectRange(Selection::ROWS)});
    needs.back().deals = task.broadcasts.Deals();
  }
  return needs;
}

// Whether the blocks of a later step go on from this one's products.
bool IsResumed(const Plan& plan, uint32_t step) {
  return step < NewestStep(plan) && StepAt(plan, step + 1).resumes();
}

}  // namespace

StepKind BlockKind(Step::Kind kind, const char* activity) {
  return {.kind = kind, .activity = activity, .needs = BlockNeeds, .is_block = true};
}

// A sweep begins with the stripes that are held already. Their carried columns need no step of their own.
void AddSweep(Plan& plan, Step::Kind kind, uint32_t blocks, std::initializer_list<StepNumber> after) {
  const Layout& layout = plan.layout();
  const StepNumber before = FindLastStep(plan, &Step::has_pass);
  const uint32_t held = before ? StepAt(plan, *before).pass() : 0;
  const uint32_t first =
      kind == Step::SCORE && plan.heritage().has_first_pass() ? plan.heritage().first_pass() : held;
  for (uint32_t turn = kind == Step::FETCH_COLUMNS ? 1 : 0; turn < layout.passes(); ++turn) {
    const bool resumes = turn > 0 || kind == Step::PROBE_FURTHER;
    // Fetching changes no answer, so all such steps take those of the last scoring.
    if (resumes && StepAt(plan, NewestStep(plan)).kind() != Step::FETCH_COLUMNS)
      plan.mutable_steps()->rbegin()->set_keeping(Step::IN_STORE);
    Step& step =
        resumes ? AddStep(plan, kind, blocks, {NewestStep(plan)}) : AddStep(plan, kind, blocks, after);
    step.set_pass((first + turn) % layout.passes());
    step.set_resumes(resumes);
    step.set_tasks_per_worker(layout.blocks_per_worker());
    step.set_task_seconds(layout.tile_seconds() * layout.stripes());
  }
}

Need ExcludedPairs(const Plan& plan, Step::Kind source, Selection selection, uint64_t most_bytes) {
  selection.set_most_bytes(most_bytes);
  Need need = AllOf(plan, source, std::move(selection));
  need.description = "the pairs that --exclude lists for a few queries";
  return need;
}

Role RoleOf(const Work& work, const Task& task, const Broadcasts& broadcasts) {
  const Need queries = work.needs().queries().Of(StepAt(work.plan(), task.step()), task.index(), broadcasts);
  return RoleOf(work.plan(), task, broadcasts, queries.selection);
}

std::string WaypointUrl(const Plan& plan, const Step& step, const Partition& partition, const Rows& queries) {
  uint64_t name = Hash(plan.amendment().cause(), Hash(step.kind(), plan.stripes_name()));
  for (const uint64_t fingerprint : partition.fingerprints()) name = Hash(fingerprint, name);
  for (const uint64_t position : queries.positions()) name = Hash(position, name);
  return WaypointFile(plan, name);
}

void SaveWaypoint(const Work& work, const std::string& url, const Waypoint& waypoint) {
  StoredWaypoint stored;
  for (const auto& [visit, sums] : waypoint.visits) {
    stored.add_visits(visit);
    stored.add_pairs(sums.pairs);
    stored.add_meetings(sums.meetings);
  }
  *stored.mutable_best() = SealCandidates(waypoint.best, Hash(url));
  work.store().PutUnsynced(url, SealBatch(RowsOfBytes(stored.SerializeAsString()), Hash(url)));
}

std::optional<Waypoint> ReadWaypoint(const Work& work, const std::string& url) {
  const Batch bytes = work.ReadStored(url);
  StoredWaypoint stored;
  if (!bytes || !stored.ParseFromString(BytesIn(*bytes))) return std::nullopt;
  Waypoint waypoint{.best = UnsealCandidates(std::move(*stored.mutable_best()), Hash(url))};
  for (int visit = 0; visit < stored.visits_size(); ++visit)
    waypoint.visits[stored.visits(visit)] = {stored.pairs(visit), stored.meetings(visit)};
  return waypoint;
}

void DeleteWaypoints(const Work& work, const std::vector<std::string>& urls) {
  IgnoringErrors([&] {
    for (const std::string& url : urls) work.store().Delete(url);
  });
}

WrittenPart WriteSlice(const Work& work, const Task& task, const Block& block, const ResultSlice& slice,
                       const std::vector<Batch>& carried, uint64_t attempt) {
  const Plan& plan = work.plan();
  const auto schema = ResultSchema(plan);
  return WritePart(work.store(), plan, std::format("{:07}-{:016x}", task.index(), attempt),
                   *ResultRows(plan.spec(), block, slice, carried, *schema), schema,
                   FixedColumns::Of(plan.spec()).base_id, &work.pool());
}

Yield CloseBlock(const Work& work, const Task& task, const Block& block, const Broadcasts& broadcasts) {
  const Plan& plan = work.plan();
  const Step& step = StepAt(plan, task.step());
  Yield yield;
  if (IsResumed(plan, task.step()) && step.keeping() == Step::IN_STORE) {
    const Role role = RoleOf(work, task, broadcasts);
    yield = YieldOf(SavedAnswersOf(block, role));
    SavedAnswers& saved_answers = *yield.receipt.add_carries();
    saved_answers.set_revision(plan.revision());
    saved_answers.set_plan_fingerprint(plan.fingerprint());
    saved_answers.set_step(task.step());
    saved_answers.set_is_whole(role.share == Role::kWhole);
    saved_answers.set_is_further(step.kind() == Step::PROBE_FURTHER);
  } else if (step.kind() == Step::ANSWER_SAMPLE) {
    yield.rows = AnswersOf(plan, block);
  }
  if (step.writes_result() && step.kind() != Step::FETCH_COLUMNS) {
    yield.receipt.set_queries(block.queries.size());
    if (plan.layout().groups_queries()) {
      const Need queries = work.needs().queries().Of(step, task.index(), broadcasts);
      for (const Selection::Range& range : queries.selection.ranges()) {
        KeyRange& keys = *yield.receipt.add_keys();
        keys.set_first(range.first());
        keys.set_last(range.last());
      }
    }
    yield.receipt.set_balance(-SumOfPositions(block.queries.positions()));
    CountMatches(plan.spec(), block, yield.receipt);
    if (broadcasts.probing) ClearDoubts(plan, *broadcasts.probing, block, yield.receipt);
  }
  if (broadcasts.probing && step.kind() != Step::ANSWER_SAMPLE)
    yield.receipt.set_rule(NameOfRule(*broadcasts.probing));
  // Each pass writes the rows of its own stripes, so these cancel out only if all go by the same deals.
  const uint64_t handed_on = step.writes_result() && IsResumed(plan, task.step()) ? broadcasts.Deals() : 0;
  const uint64_t taken_over = step.kind() == Step::FETCH_COLUMNS ? broadcasts.Deals() : 0;
  yield.receipt.set_balance(yield.receipt.balance() + (handed_on - taken_over) * Hash(task.index()));
  return yield;
}

Yield JoinSets(const Work& work, const Task& task, std::vector<Yield> sets, const Broadcasts& broadcasts) {
  Yield all = sets.front();
  for (const Yield& set : std::span(sets).subspan(1)) AddAnswers(all.receipt, set.receipt);
  // Each has the keys of the whole block.
  *all.receipt.mutable_keys() = sets.front().receipt.keys();
  if (all.rows) {
    std::vector<Batch> answers(sets.size());
    std::ranges::transform(sets, answers.begin(), &Yield::rows);
    all = YieldOf(Concatenate(answers), std::move(all.receipt));
  }
  return work.Keep(task, std::move(all), broadcasts);
}

Family BlockSteps() {
  StepKind scoring = BlockKind(Step::SCORE, "scoring");
  scoring.share_of_price = ShareOfFirstSweep;
  StepKind further = BlockKind(Step::PROBE_FURTHER, "scoring further");
  further.share_of_price = [](const Plan& plan) { return 1 - ShareOfFirstSweep(plan); };
  StepKind fetching = BlockKind(Step::FETCH_COLUMNS, "fetching carried columns");
  fetching.share_of_price = [](const Plan& /*plan*/) { return kFetchingShare; };
  return {AddBlocks, {scoring, further, fetching}};
}

}  // namespace nearjoin
