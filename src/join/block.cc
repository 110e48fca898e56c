#include "join/block.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <utility>

#include "base/arrow_status.h"
#include "base/choices.h"
#include "base/count_up.h"
#include "join/exclusions.h"
#include "join/itinerary.h"
#include "join/score_bounds.h"
#include "plan/heritage.h"
#include "plan/spec.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

// There is room for kProbesPlannedFor probes for each query that the layout plans for, and one more for every
// kMemoryPerProbe bytes of the worker's memory. An elevator's blocks have room for all the expected probes.
// If they are over kBlocksPlannedFor, they share the further ones.
constexpr uint32_t kBlocksPlannedFor = 4;
constexpr size_t kMemoryPerProbe = 1024;
constexpr size_t kProbesPlannedFor = 64;
// A probe that waits is priced at 13 bytes, and takes about 10. A further span costs all elevators' sweeps
// again.
constexpr double kWaitingProbesPerPlanned = 1.25;
constexpr double kNoFloor = -std::numeric_limits<double>::infinity();

// Saved answers have a row for each query, keyed by its number in the whole block. Only the step that
// narrows a block stores its queries, so that later ones write no more than the answers.
constexpr const char* kSavedBest = "best";
constexpr const char* kSavedQueries = "queries";

Batch ColumnsOf(const std::shared_ptr<arrow::Array>& structs) {
  return Unwrap(arrow::RecordBatch::FromStructArray(structs));
}

Batch AnswersToSave(const Block& block) {
  std::vector<uint64_t> numbers(block.best.queries());
  std::iota(numbers.begin(), numbers.end(), 0);
  if (block.members) std::ranges::copy(*block.members, numbers.begin());
  Batch saved_answers = ToBatch({ToArray(std::move(numbers))});
  if (block.best.size() == 0) return saved_answers;
  const auto best = ToLists({block.best.offsets.begin(), block.best.offsets.end()},
                            *Unwrap(block.best.rows->ToStructArray()));
  return Unwrap(saved_answers->AddColumn(0, kSavedBest, best));
}

Batch AllToSave(const Block& block) {
  return Unwrap(block.bearings.AddTo(AnswersToSave(block))
                    ->AddColumn(0, kSavedQueries, Unwrap(block.queries.batch->ToStructArray())));
}

Candidates BestIn(const arrow::RecordBatch& saved_answers) {
  const auto best = saved_answers.GetColumnByName(kSavedBest);
  if (!best || saved_answers.num_rows() == 0) return Candidates::None(saved_answers.num_rows());
  auto [offsets, rows] = FromLists(*best);
  return {std::move(offsets), ColumnsOf(rows)};
}

Bearings BearingsIn(const arrow::RecordBatch& saved_answers) {
  return saved_answers.num_rows() > 0 ? Bearings(saved_answers) : Bearings();
}

Batch WholeToSave(const Block& block) {
  return block.meetings.AddTo(block.bearings.AddTo(AnswersToSave(block)));
}

Block WholeBlock(const Rows& queries, const arrow::RecordBatch& saved_answers) {
  return {.queries = queries,
          .best = BestIn(saved_answers),
          .bearings = BearingsIn(saved_answers),
          .meetings = Meetings(saved_answers)};
}

std::vector<uint32_t> MembersIn(const arrow::RecordBatch& saved_answers) {
  return {KeysOf(saved_answers).begin(), KeysOf(saved_answers).end()};
}

Candidates MergedWith(const Candidates& best, const arrow::RecordBatch& saved_answers, uint32_t k) {
  const PartialCandidates found{MembersIn(saved_answers), BestIn(saved_answers)};
  return Merge(best, {&found, 1}, k);
}

// Floors that the bearings have already stay, since `best` may then have the answers of further probes.
Bearings WithFirstFloors(const Bearings& bearings, const Candidates& best, uint32_t k,
                         std::vector<double> thresholds) {
  const std::span<const double> known = bearings.first_floors();
  if (known.empty()) return bearings.WithFirstFloors(FloorsOf(best, k, thresholds).merits());
  for (size_t query = 0; query < known.size(); ++query) {
    if (known[query] != kNoFloor) thresholds[query] = known[query];
  }
  return bearings.WithFirstFloors(thresholds);
}

// `latest` has the members' answers, and perhaps those of the rest of the block. It has fewer if `all` was
// made again without the inherited probes, and so has every query.
Block NarrowedBlock(const arrow::RecordBatch& all, const Batch& latest, uint32_t k) {
  std::vector<uint32_t> members = MembersIn(all);
  return {{ColumnsOf(all.GetColumnByName(kSavedQueries))},
          latest->num_rows() < all.num_rows()
              ? MergedWith(BestIn(all), *latest, k)
              : BestIn(*(latest->num_rows() == all.num_rows() ? latest : Take(latest, ToArray(members)))),
          BearingsIn(all),
          std::move(members)};
}

// Those that may have a list in reach, or be short of rows.
std::vector<uint32_t> ThoseThatGoFurther(const Plan& plan, const Broadcasts& broadcasts, const Block& block) {
  const auto first = block.bearings.first_round();
  std::vector<uint32_t> queries = CountUpTo(block.queries.size());
  if (!first) return queries;
  const auto floors = block.bearings.first_floors();
  const std::vector<uint32_t> doubtful =
      broadcasts.router->Doubtful(*first, floors, broadcasts.probing->rule());
  const std::vector<bool> may_probe = WhichQueriesProbe(plan, block.queries);
  std::erase_if(queries, [&](uint32_t query) {
    return !IsShort(may_probe[query], floors[query]) && !std::ranges::binary_search(doubtful, query);
  });
  return queries;
}

std::vector<uint32_t> ThoseThatLeaveHome(const Plan& plan, const Broadcasts& broadcasts,
                                         const HomePasses& home, const Block& block) {
  const auto first = block.bearings.first_round();
  std::vector<uint32_t> queries = CountUpTo(block.queries.size());
  const auto is_at_home = [&](uint32_t list) {
    return std::ranges::all_of(broadcasts.base_deal->PartsOf(list),
                               [&](uint32_t stripe) { return home.Has(stripe / plan.layout().stripes()); });
  };
  if (!first) return queries;
  const std::vector<bool> may_probe = WhichQueriesProbe(plan, block.queries);
  std::erase_if(queries, [&](uint32_t query) {
    return may_probe[query] && std::ranges::all_of(first->lists[query], is_at_home);
  });
  return queries;
}

Role::Share ShareIn(const Plan& plan, const Step& step, const Broadcasts& broadcasts,
                    const HomePasses& home) {
  if (plan.layout().passes() <= 1 || step.writes_result() || step.kind() == Step::ANSWER_SAMPLE)
    return Role::kWhole;
  if (step.kind() == Step::PROBE_FURTHER) return broadcasts.router ? Role::kNarrowed : Role::kWhole;
  if (home.Has(step.pass())) return Role::kWhole;
  // Without probes, the first sweep takes each query only to its own list.
  if (!plan.has_approx()) return Role::kNone;
  // With many probes most queries leave home, and their rows would only swell the saved answers.
  const bool few_leave = broadcasts.router && broadcasts.probing->mean_probes() <= kProbesPlannedFor;
  // The first pass routes all queries.
  return few_leave && step.resumes() ? Role::kNarrowed : Role::kWhole;
}

// The passes that hold the queries' own lists, and any between those.
HomePasses HomeOf(const Plan& plan, const Broadcasts& broadcasts, const Selection& queries) {
  const auto& ranges = queries.ranges();
  if (plan.layout().passes() <= 1 || ranges.empty()) return {};
  const auto [first, last] = broadcasts.base_deal->PartsBetween(ranges.begin()->first() >> 32 << 32,
                                                                ranges.rbegin()->last() | UINT32_MAX);
  return {first / plan.layout().stripes(), last / plan.layout().stripes() + 1};
}

}  // namespace

Batch InKeyOrder(const Batch& queries) {
  const auto keys = KeysOf(*queries);
  const auto positions = Rows{queries}.positions();
  std::vector<uint32_t> order = OrderOf(keys);
  // Pieces arrive in any order, so equal keys are settled by position.
  for (auto first = order.begin(); first != order.end();) {
    const auto end =
        std::find_if(first, order.end(), [&](uint32_t row) { return keys[row] != keys[*first]; });
    if (end - first > 1) std::ranges::sort(first, end, {}, [&](uint32_t row) { return positions[row]; });
    first = end;
  }
  return std::ranges::is_sorted(order) ? queries : Take(queries, ToArray(std::move(order)));
}

Role RoleOf(const Plan& plan, const Task& task, const Broadcasts& broadcasts, const Selection& queries) {
  const uint32_t number = task.step();
  // Inherited answers are saved whole, so the step that would make them again is whole too.
  const Receipt* inherited = InheritedAnswers(plan, task.index());
  const auto inherits = [&](uint32_t step) {
    return inherited != nullptr && inherited->task().step() == step;
  };
  Role role{.home = HomeOf(plan, broadcasts, queries)};
  const auto share_in = [&](uint32_t step) {
    return inherits(step) ? Role::kWhole : ShareIn(plan, StepAt(plan, step), broadcasts, role.home);
  };
  const auto kind_of = [&](uint32_t step) { return StepAt(plan, step).kind(); };
  role.share = share_in(number);
  if (role.share == Role::kNarrowed) {
    for (uint32_t step = number - 1; kind_of(step) == kind_of(number) && !inherits(step); --step) {
      if (share_in(step) == Role::kNarrowed) role.carries = {step};
    }
    role.is_narrowed_already = !role.carries.empty();
    if (role.is_narrowed_already && role.carries.front() != number - 1) role.carries.push_back(number - 1);
    if (role.is_narrowed_already) return role;
  }
  // The last whole saved answers, and then the last narrowed ones of each sweep.
  for (uint32_t step = number; StepAt(plan, step).resumes();) {
    if (kind_of(--step) == Step::FETCH_COLUMNS) continue;
    const Role::Share share = share_in(step);
    const bool is_last = role.carries.empty() || kind_of(role.carries.front()) != kind_of(step);
    if (share == Role::kWhole || (share == Role::kNarrowed && is_last))
      role.carries.insert(role.carries.begin(), step);
    if (share == Role::kWhole) break;
  }
  return role;
}

Block OpenBlock(const Plan& plan, const Step& step, const Role& role, const Broadcasts& broadcasts,
                const std::vector<Batch>& inputs, Pool& pool) {
  const uint32_t k = NeighboursSought(plan.spec());
  if (role.is_narrowed_already) return NarrowedBlock(*inputs.front(), inputs.back(), k);
  const size_t size = inputs.front()->num_rows();
  const auto carries = std::span(inputs).last(role.carries.size());
  Block block{{InKeyOrder(inputs.front())}, Candidates::None(size)};
  if (TakesExclusions(plan, step)) block.queries = WithExclusions(block.queries, inputs[1]);
  if (!carries.empty()) block = WholeBlock(block.queries, *carries.front());
  Require(block.best.queries() == size, "a block to keep its queries from pass to pass");

  const auto merge_those_of = [&](Step::Kind sweep) {
    for (size_t saved_answers = 1; saved_answers < carries.size(); ++saved_answers) {
      if (StepAt(plan, role.carries[saved_answers]).kind() != sweep) continue;
      block.best = MergedWith(block.best, *carries[saved_answers], k);
    }
  };
  merge_those_of(Step::SCORE);
  if (broadcasts.router && plan.layout().passes() > 1 && size > 0) {
    if (step.kind() == Step::PROBE_FURTHER) {
      block.bearings = WithFirstFloors(block.bearings, block.best, k, ThresholdsOf(plan, block.queries));
    } else if (step.kind() == Step::SCORE && !step.resumes() &&
               broadcasts.probing->mean_probes() * size <= MostProbes(plan)) {
      const auto first = FirstLists(plan, broadcasts, block.queries,
                                    OwnListsOf(plan, broadcasts, block.queries, pool), pool);
      if (first.lists.size() == size && first.lists.values.size() <= MostProbes(plan))
        block.bearings = block.bearings.WithFirstRound(first);
    }
  }
  merge_those_of(Step::PROBE_FURTHER);
  if (role.share != Role::kNarrowed) return block;
  const Batch narrowed =
      Take(AllToSave(block),
           ToArray(step.kind() == Step::SCORE ? ThoseThatLeaveHome(plan, broadcasts, role.home, block)
                                              : ThoseThatGoFurther(plan, broadcasts, block)));
  block = NarrowedBlock(*narrowed, narrowed, k);
  // The lists are chosen once for all passes, unless only a span of the queries has room for them.
  if (const auto first = block.bearings.first_round();
      first && step.kind() == Step::PROBE_FURTHER && block.queries.size() <= plan.layout().span_rows()) {
    const auto further =
        FurtherLists(plan, broadcasts, block.queries, *first, block.bearings.first_floors(), 0, pool);
    if (further.size() == block.queries.size()) block.bearings = block.bearings.WithFurther(further);
  }
  return block;
}

Block Searched(const Plan& plan, const Step& step, const Broadcasts& broadcasts, const Partition& partition,
               Block block, std::span<const Candidates> best, const MeetingsByStripe& met) {
  partition.RequireWhole();
  block.best = Concatenate(best);
  if (broadcasts.router || step.kind() == Step::ANSWER_SAMPLE || block.queries.size() == 0) return block;
  block.meetings = block.meetings.After(step, met);
  if (step.writes_result()) block.meetings.RequireAll(plan, partition, block.queries);
  return block;
}

Product SavedAnswersOf(const Block& block, const Role& role) {
  const Batch saved_answers = role.share == Role::kWhole ? WholeToSave(block)
                              : role.is_narrowed_already ? AnswersToSave(block)
                                                         : AllToSave(block);
  return {{Selection::ROWS, KeyedRows(saved_answers)}};
}

Batch JoinCarries(const Plan& plan, const Receipt& inherited, const std::vector<Batch>& rows) {
  const uint32_t k = NeighboursSought(plan.spec());
  Block block = WholeBlock({}, *rows.front());
  for (size_t saved_answers = 1; saved_answers < rows.size() && block.best.queries() > 0; ++saved_answers) {
    if (inherited.carries(static_cast<int>(saved_answers)).is_further())
      block.bearings =
          WithFirstFloors(block.bearings, block.best, k, std::vector(block.best.queries(), kNoFloor));
    block.best = MergedWith(block.best, *rows[saved_answers], k);
  }
  return WholeToSave(block);
}

size_t MostProbes(const Plan& plan) {
  const Layout& layout = plan.layout();
  size_t planned = layout.span_rows() * kProbesPlannedFor;
  const size_t further = plan.worker_bytes() / kMemoryPerProbe;
  if (!layout.has_elevator()) return SizeOf("probes", kProbesPlannedFor, planned + further);
  const double expected = ExpectedProbes(plan.spec(), plan.approx().lists(), plan.approx().likely_probes());
  planned = std::max<size_t>(planned, layout.block_rows() * expected);
  planned += further / DivideUp(layout.blocks_per_worker(), kBlocksPlannedFor);
  return SizeOf<size_t>("probes", kProbesPlannedFor, kWaitingProbesPerPlanned * planned);
}

}  // namespace nearjoin
