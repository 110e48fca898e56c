#include "work/steps/queries.h"

#include <numeric>

#include "exchange/even_bytes.h"
#include "join/exclusions.h"
#include "join/id_check.h"
#include "join/query_sample.h"
#include "partition/assignment.h"
#include "partition/large_keys.h"
#include "partition/stripe_loads.h"
#include "plan/folders.h"
#include "plan/heritage.h"
#include "table/snapshot.h"
#include "work/steps/counting.h"

namespace nearjoin {
namespace {

// Where queries are not grouped by list, each query range is cut into equal blocks. This returns the number
// of each range's first block, followed by the total number of blocks.
std::vector<uint32_t> FirstBlocks(const Plan& plan) {
  std::vector<uint32_t> firsts{0};
  for (const RowRange& range : plan.query_ranges())
    firsts.push_back(firsts.back() + DivideUp(range.count(), plan.layout().block_rows()));
  return firsts;
}

void AddQueries(Plan& plan) {
  const Layout& layout = plan.layout();
  Step& reading =
      AddReading(plan, Step::READ_QUERIES, plan.query_ranges_size(), KeepingOf(layout.queries_on_scratch()));
  // Blocks read streamed queries, and stand in for these tasks unless a step before them needs the products.
  if (layout.streamed() == QUERY_TABLE && !plan.has_approx() && plan.exclusion_ranges().empty())
    reading.set_urgency(Step::UNLESS_REPORTED);
  if (!plan.heritage().answered().empty()) {
    Step& again = AddReading(plan, Step::READ_QUERIES, plan.query_ranges_size(), Step::IN_STORE,
                             FindStep(plan, Step::TRAIN));
    again.set_activity("reading answered queries again");
    again.set_urgency(Step::ON_DEMAND);
  }
}

Batch ThoseWithLargeKeys(const Plan& plan, const Batch& queries) {
  const std::vector<bool> are_large = WhichHaveLargeKeys(plan, {queries});
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < are_large.size(); ++row) {
    if (are_large[row]) rows.push_back(row);
  }
  return Take(queries, ToArray(std::move(rows)));
}

// Or else the others.
Batch ThoseAnswered(const Plan& plan, const Batch& queries, bool are_answered) {
  const auto keys = KeysOf(*queries);
  std::vector<uint32_t> rows = CountUpTo(keys.size());
  std::erase_if(rows, [&](uint32_t row) { return IsAnswered(plan, keys[row]) != are_answered; });
  return Take(queries, ToArray(std::move(rows)));
}

// The stored keys only save time, so their errors are ignored.
Batch ListedQueries(const Work& work, const Rows& queries, uint32_t range, const Broadcasts& broadcasts,
                    bool is_at_risk) {
  const Plan& plan = work.plan();
  const std::string url = WaypointFile(plan, Hash(plan.run_id(), range));
  Batch stored;
  if (is_at_risk) IgnoringErrors([&] { stored = work.ReadStored(url); });
  if (stored && std::cmp_equal(stored->num_rows(), queries.size())) {
    const auto keys = KeysOf(*stored);
    return WithKeys(queries.batch, {keys.begin(), keys.end()});
  }
  Batch listed = WithListKeys(plan, queries, Columns::OfQueries(plan.spec()), broadcasts, work.pool());
  const Batch keys = DropColumns(listed, 0, listed->num_columns() - 1);
  if (is_at_risk) IgnoringErrors([&] { work.store().PutUnsynced(url, SealBatch(keys, Hash(url))); });
  return listed;
}

Batch ByPosition(const Rows& queries) {
  const auto positions = queries.positions();
  return WithKeys(queries.batch, {positions.begin(), positions.end()});
}

Yield ReadQueries(const RunningTask& task) {
  const Plan& plan = task.plan;
  Receipt receipt;
  const Rows queries = ReadAndList(task.work.store(), task.room, plan, plan.queries(),
                                   plan.query_ranges(static_cast<int>(task.index)), receipt);
  receipt.set_queries_read(queries.size());
  const bool wants_answered = task.step.keeping() == Step::IN_STORE;
  if (wants_answered) receipt.Clear();  // The first reading has counted them.
  const auto make_product = [=, &plan, &work = task.work, range = task.index,
                             is_at_risk = task.is_at_risk](const Broadcasts& broadcasts) {
    Product product;
    if (plan.layout().groups_queries()) {
      product = WithCounts(ListedQueries(work, queries, range, broadcasts, is_at_risk));
    } else {
      product.emplace(Selection::ROWS, ByPosition(queries));
    }
    if (plan.layout().id_partitions() > 0) product.emplace(Selection::IDS, HashedIds(queries));
    if (!plan.exclusion_ranges().empty())
      product.emplace(Selection::ADDRESSES, AddressesOf({product.at(Selection::ROWS).rows()}));
    if (plan.has_approx())
      product.emplace(Selection::SAMPLE, ThoseWithLargeKeys(plan, SampleOf(plan, queries)));
    if (!plan.heritage().answered().empty()) {
      KeyedRows& rows = product.at(Selection::ROWS);
      rows = KeyedRows(ThoseAnswered(plan, rows.rows(), wants_answered));
    }
    if (RoutesAhead(plan)) {
      const Batch listed = product.at(Selection::ROWS).rows();
      product.emplace(Selection::LOADS,
                      RouteAhead(plan, broadcasts, listed, MostProbes(plan), work.pool()).ToBatch());
    }
    if (plan.layout().streamed() == QUERY_TABLE) product.erase(Selection::ROWS);
    return product;
  };
  return {std::move(receipt), make_product,
          plan.layout().streamed() == QUERY_TABLE ? ByPosition(queries) : nullptr};
}

// The receipt names the deal. It must be the one whose blocks are inherited.
Yield DealQueries(const RunningTask& task) {
  Batch deal = task.known();
  if (task.input()) {
    const uint32_t blocks = StepAt(task.plan, *FindStep(task.plan, Step::SCORE)).tasks();
    const ListCounts counts = ListCounts::In(task.input());
    deal =
        RowsOfBytes(WithEvenBytes(Deal::Make(counts, blocks, 1), counts, kLargestBlock).SerializeAsString());
  }
  Receipt receipt;
  receipt.set_deal_name(Hash(BytesIn(*deal)));
  const uint64_t earlier = task.plan.heritage().query_deal_name();
  Require(earlier == 0 || earlier == receipt.deal_name(),
          "a revision to cut the queries as the plan that it inherits from");
  if (StoredDeal stored;
      task.broadcasts.early_deal && RoutesAhead(task.plan) && stored.ParseFromString(BytesIn(*deal))) {
    const auto homes = task.needs.queries().HomeStripes(Deal(std::move(stored)), *task.broadcasts.early_deal);
    receipt.mutable_home_stripes()->Assign(homes.begin(), homes.end());
  }
  return YieldOf(deal, std::move(receipt));
}

std::vector<Need> QueriesOfBundle(const TaskInPlan& task) {
  const Deal& deal = *task.broadcasts.query_deal;
  const std::vector<uint32_t> bundles = deal.Bundle(task.step.tasks());
  return {AllOf(task.plan, Step::READ_QUERIES,
                deal.SelectParts([&](uint32_t group) { return bundles[group] == task.index; }))};
}

}  // namespace

void AddQueryDeal(Plan& plan) {
  const Layout& layout = plan.layout();
  if (layout.groups_queries())
    AddDeal(plan, Step::DEAL_QUERIES, *FindStep(plan, Step::READ_QUERIES), RowsToRead(plan.queries()));
  if (layout.query_bundles() > 0 && BlocksOf(plan) > 2 * layout.query_bundles()) {
    Step& bundling = AddStep(plan, Step::BUNDLE_QUERIES, layout.query_bundles(), {LastBroadcast(plan)});
    bundling.set_tasks_per_worker(1);
    KeepProducts(plan, bundling, Step::ON_SCRATCH);
  }
}

uint32_t BlocksOf(const Plan& plan) {
  if (!plan.layout().groups_queries()) return FirstBlocks(plan).back();
  return DivideUp(MostMatches(plan.queries()) + 1, plan.layout().block_rows() + 1);
}

BlockQueries::BlockQueries(const Plan& plan) : plan_(plan), first_blocks_(FirstBlocks(plan)) {
  // Neighbouring blocks want the same holders, so they are leased in a shuffled order.
  if (const auto scoring = FindStep(plan, Step::SCORE); scoring && plan.layout().groups_queries()) {
    group_of_block_ = CountUpTo(StepAt(plan, *scoring).tasks());
    std::ranges::sort(group_of_block_, {}, [](uint32_t group) { return Hash(group); });
  }
}

Need BlockQueries::Of(const Step& step, uint32_t block, const Broadcasts& broadcasts) const {
  const uint32_t reading = *FindStep(plan_, Step::READ_QUERIES);
  if (step.kind() == Step::ANSWER_SAMPLE)
    return AllOf(plan_, reading, SelectShare(Selection::SAMPLE, block, step.tasks(), LastSampleKey(plan_)));
  if (plan_.layout().groups_queries()) {
    Selection keys = broadcasts.query_deal->SelectPart(group_of_block_[block]);
    if (!keys.ranges().empty() && IsAnswered(plan_, keys.ranges(0).first()))
      return AllOf(plan_, FindLastStep(plan_, Step::READ_QUERIES), std::move(keys));
    const auto bundling = FindStep(plan_, Step::BUNDLE_QUERIES);
    if (!bundling) return AllOf(plan_, reading, std::move(keys));
    const uint32_t bundle =
        broadcasts.query_deal->Bundle(StepAt(plan_, *bundling).tasks())[group_of_block_[block]];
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

std::vector<uint32_t> BlockQueries::HomeStripes(const Deal& queries, const Deal& base) const {
  const StoredDeal& runs = queries.stored();
  std::vector<uint32_t> of_groups(runs.parts());
  uint64_t end = uint64_t{1} * runs.rows_of_list_size() << 32;
  for (int run = runs.first_keys_size() - 1; run >= 0; end = runs.first_keys(run--))
    of_groups[runs.part_of_run(run)] = base.PartOf(std::midpoint(runs.first_keys(run), end));
  std::vector<uint32_t> homes = group_of_block_;
  for (uint32_t& home : homes) home = of_groups[home];
  if (const auto bundling = FindStep(plan_, Step::BUNDLE_QUERIES)) {
    const uint64_t bundles = StepAt(plan_, *bundling).tasks();
    for (uint64_t bundle = 0; bundle < bundles; ++bundle)
      homes.push_back(of_groups[runs.part_of_run(
          static_cast<int>((2 * bundle + 1) * runs.part_of_run_size() / (2 * bundles)))]);
  }
  return homes;
}

Family QuerySteps() {
  return {AddQueries,
          {{.kind = Step::READ_QUERIES,
            .activity = "reading the queries",
            .run = ReadQueries,
            .sorts_into_lists = [](const Plan& plan) { return plan.layout().groups_queries(); }},
           {.kind = Step::DEAL_QUERIES,
            .activity = "grouping the queries",
            .needs = CountsFor,
            .run = DealQueries,
            .runs_if_known = true},
           {Step::BUNDLE_QUERIES, "bundling the queries", QueriesOfBundle,
            [](const RunningTask& task) { return YieldOf(task.input()); }}}};
}

}  // namespace nearjoin
