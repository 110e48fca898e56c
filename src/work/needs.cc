#include "work/needs.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/count_up.h"
#include "index/index_planner.h"
#include "join/exclusions.h"
#include "join/query_sample.h"
#include "partition/base_deal.h"
#include "partition/training_steps.h"
#include "plan/heritage.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

Need AnswersIn(uint32_t step, std::vector<uint32_t> blocks, const Findings& findings) {
  return {.step = step,
          .tasks = std::move(blocks),
          .selection = SelectRange(Selection::ROWS),
          .deals = findings.Deals()};
}

}  // namespace

std::vector<uint32_t> FirstBlocks(const Plan& plan) {
  std::vector<uint32_t> firsts{0};
  for (const RowRange& range : plan.query_ranges())
    firsts.push_back(firsts.back() + DivideUp(range.count(), plan.layout().block_rows()));
  return firsts;
}

Needs::Needs(const Plan& plan) : plan_(plan), first_blocks_(FirstBlocks(plan)) {
  for (const Step& step : plan.steps()) {
    std::optional<uint32_t> last;
    for (const uint32_t earlier : step.after())
      last = std::max(last,
                      StepAt(plan, earlier).keeping() == Step::FINDING ? earlier : last_findings_[earlier]);
    last_findings_.push_back(last);
  }
  // Neighbouring blocks want the same holders, so they are leased in a shuffled order.
  if (const auto scoring = FindStep(plan, Step::SCORE); scoring && plan.layout().groups_queries()) {
    group_of_block_ = CountUpTo(StepAt(plan, *scoring).tasks());
    std::ranges::sort(group_of_block_, {}, [](uint32_t group) { return Hash(group); });
  }
}

std::optional<uint32_t> Needs::FindingToKeep(uint32_t step) const {
  const Step::Kind kind = StepAt(plan_, step).kind();
  const bool is_sorted_into_lists =
      kind == Step::READ_BASE || (kind == Step::READ_QUERIES && plan_.layout().groups_queries());
  return is_sorted_into_lists ? FindStep(plan_, Step::TRAIN) : std::nullopt;
}

Need Needs::AllOf(uint32_t step, Selection selection) const {
  return {step, CountUpTo(StepAt(plan_, step).tasks()), std::move(selection)};
}

Need Needs::Exclusions(Step::Kind source, Selection selection, uint64_t most_bytes) const {
  selection.set_most_bytes(most_bytes);
  Need need = AllOf(*FindStep(plan_, source), std::move(selection));
  need.description = "the pairs that --exclude lists for a few queries";
  return need;
}

Need Needs::QueriesOf(const Step& step, uint32_t block, const Findings& findings) const {
  const uint32_t reading = *FindStep(plan_, Step::READ_QUERIES);
  if (step.kind() == Step::ANSWER_SAMPLE)
    return AllOf(reading, SelectShare(Selection::SAMPLE, block, step.tasks(), LastSampleKey(plan_)));
  if (plan_.layout().groups_queries()) {
    Selection keys = findings.query_deal->SelectPart(group_of_block_[block]);
    if (!keys.ranges().empty() && IsAnswered(plan_, keys.ranges(0).first()))
      return AllOf(reading + 1, std::move(keys));
    const auto bundling = FindStep(plan_, Step::BUNDLE_QUERIES);
    if (!bundling) return AllOf(reading, std::move(keys));
    const uint32_t bundle =
        findings.query_deal->Bundle(StepAt(plan_, *bundling).tasks())[group_of_block_[block]];
    return {*bundling, {bundle}, std::move(keys)};
  }
  const auto number =
      static_cast<uint32_t>(std::ranges::upper_bound(first_blocks_, block) - first_blocks_.begin() - 1);
  const RowRange& range = plan_.query_ranges(static_cast<int>(number));
  const auto first_of = [&](uint64_t other) {
    return range.first() + range.count() * (other - first_blocks_[number]) /
                               (first_blocks_[number + 1] - first_blocks_[number]);
  };
  return {reading, {number}, SelectRange(Selection::ROWS, first_of(block), first_of(block + 1) - 1)};
}

Role Needs::RoleOf(const Task& task, const Findings& findings) const {
  const Need queries = QueriesOf(StepAt(plan_, task.step()), task.index(), findings);
  return nearjoin::RoleOf(plan_, task, findings, queries.selection);
}

std::vector<Need> Needs::OfBlock(const Task& task, const Findings& findings) const {
  const Step& step = StepAt(plan_, task.step());
  const Need queries = QueriesOf(step, task.index(), findings);
  const Role role = nearjoin::RoleOf(plan_, task, findings, queries.selection);
  std::vector<Need> needs;
  if (role.share == Role::kNone) return needs;
  if (!role.is_narrowed_already) needs.push_back(queries);
  if (!role.is_narrowed_already && TakesExclusions(plan_, step))
    needs.push_back(
        Exclusions(Step::ROUTE_EXCLUSIONS, queries.selection, plan_.bounds().block_exclusion_bytes()));
  for (const uint32_t from : role.carries) needs.push_back(AnswersIn(from, {task.index()}, findings));
  return needs;
}

std::vector<Need> Needs::BaseRows(const Findings& findings, Selection selection) const {
  Need need = AllOf(*FindStep(plan_, Step::READ_BASE), std::move(selection));
  if (plan_.has_index())
    std::erase_if(need.tasks, [&](uint32_t chunk) { return !IndexNeedsChunk(plan_, findings, chunk); });
  return need.tasks.empty() ? std::vector<Need>() : std::vector{std::move(need)};
}

std::vector<Need> Needs::CountsFor(const Task& task, const Findings& findings) const {
  const Step& step = StepAt(plan_, task.step());
  const uint32_t source = step.has_overlaps() ? step.overlaps() : step.after(0);
  Selection share =
      SelectShare(Selection::COUNTS, task.index(), step.tasks(), (uint64_t{ListsOf(plan_)} << 32) - 1);
  if (task.index() + 1 == step.tasks()) share.mutable_ranges(0)->set_last(UINT64_MAX);
  if (step.has_overlaps()) return {{source, CountUpTo(EarlyChunks(plan_)), std::move(share)}};
  if (StepAt(plan_, source).kind() == Step::READ_BASE) return BaseRows(findings, std::move(share));
  return {AllOf(source, std::move(share))};
}

std::vector<Need> Needs::Of(const Task& task, const Findings& findings) const {
  const Step& step = StepAt(plan_, task.step());
  if (step.has_pass()) return OfBlock(task, findings);
  // A worker that already has the step's finding, perhaps from an earlier job, needs no input to return it
  // again.
  if (findings.rows.contains(step.kind()) && !plan_.has_index()) return {};
  if (task.step() <= FindStep(plan_, Step::TRAIN)) return TrainingNeeds(plan_, task);
  const auto from = [&](Step::Kind kind, Selection selection) {
    const auto source = FindStep(plan_, kind);
    return source && StepAt(plan_, *source).tasks() > 0 ? std::vector{AllOf(*source, std::move(selection))}
                                                        : std::vector<Need>();
  };
  const auto verdicts = [&](Selection::Table table) {
    return AllOf(*FindStep(plan_, Step::MATCH_ROWS), SelectRange(table, task.index(), task.index()));
  };
  switch (step.kind()) {
    case Step::LAY_OUT:
      return from(Step::SURVEY_FILES, SelectRange(Selection::ROWS));
    case Step::ADD_COUNTS:
    case Step::DEAL_QUERIES:
    case Step::DEAL_EARLY:
      return CountsFor(task, findings);
    case Step::BUNDLE_QUERIES: {
      const std::vector<uint32_t> bundles = findings.query_deal->Bundle(step.tasks());
      return from(Step::READ_QUERIES, findings.query_deal->SelectParts(
                                          [&](uint32_t group) { return bundles[group] == task.index(); }));
    }
    case Step::CHECK_IDS:
      return from(Step::READ_QUERIES, SelectShare(Selection::IDS, task.index(), step.tasks()));
    case Step::ROUTE_EXCLUSIONS:
      return {AllOf(*FindStep(plan_, Step::READ_QUERIES),
                    SelectShare(Selection::ADDRESSES, task.index(), step.tasks())),
              Exclusions(Step::READ_EXCLUSIONS, SelectShare(Selection::ROWS, task.index(), step.tasks()),
                         plan_.bounds().partition_exclusion_bytes())};
    case Step::DEAL_BASE: {
      if (StripesAreRuns(plan_)) return {};
      std::vector<Need> needs = CountsFor(task, findings);
      if (plan_.has_index())
        std::ranges::move(BaseRows(findings, SelectRange(Selection::FILE_SUMS)), std::back_inserter(needs));
      if (plan_.index().keeps_lists())
        std::ranges::move(BaseRows(findings, SelectRange(Selection::SAMPLE)), std::back_inserter(needs));
      return needs;
    }
    case Step::TALLY_BASE: {
      const Selection& pieces = findings.base_deal->SelectPieces();
      return pieces.ranges().empty() ? std::vector<Need>() : BaseRows(findings, pieces);
    }
    case Step::MATCH_ROWS: {
      const Selection partition = SelectRange(Selection::DIGESTS, task.index(), task.index());
      std::vector needs{AllOf(*FindStep(plan_, Step::DIGEST_RUN), partition),
                        AllOf(*FindStep(plan_, Step::DIGEST_BASE), partition)};
      std::erase_if(needs[1].tasks, [&](uint32_t chunk) { return !IsNewChunk(plan_, chunk); });
      if (needs[1].tasks.empty()) needs.pop_back();
      return needs;
    }
    case Step::READ_BASE: {
      if (!MatchesRows(plan_, findings) || !IsNewChunk(plan_, task.index())) return {};
      return {verdicts(Selection::NEW_ROWS),
              {*FindStep(plan_, Step::DIGEST_BASE), {task.index()}, SelectRange(Selection::ROWS)}};
    }
    case Step::WRITE_RUN: {
      const Selection keys = findings.base_deal->SelectPart(task.index());
      std::vector<Need> needs = BaseRows(findings, keys);
      if (task.index() >= RunsOf(plan_)) return keys.ranges().empty() ? std::vector<Need>() : needs;
      if (MatchesRows(plan_, findings)) needs.insert(needs.begin(), verdicts(Selection::MOVED_ROWS));
      return needs;
    }
    case Step::CALIBRATE:
      if (plan_.heritage().has_calibration()) return {};
      return {AnswersIn(task.step() - 1, CountUpTo(StepAt(plan_, task.step() - 1).tasks()), findings)};
    default:
      return {};
  }
}

}  // namespace nearjoin
