#include "work/work.h"

#include <atomic>
#include <format>
#include <numeric>
#include <utility>

#include "exchange/even_bytes.h"
#include "index/index_planner.h"
#include "index/index_writer.h"
#include "index/row_matching.h"
#include "index/row_sums.h"
#include "index/run_writer.h"
#include "ivf/lists.h"
#include "join/exclusions.h"
#include "join/id_check.h"
#include "join/query_sample.h"
#include "partition/assignment.h"
#include "partition/base_deal.h"
#include "partition/base_sample.h"
#include "partition/large_keys.h"
#include "partition/training.h"
#include "partition/training_steps.h"
#include "plan/folders.h"
#include "plan/heritage.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

Yield YieldOf(Product product, Receipt receipt = {}) {
  return {std::move(receipt),
          [product = std::move(product)](const Findings& /*findings*/) { return product; }};
}

Yield YieldOf(const Batch& rows, Receipt receipt = {}) {
  return YieldOf(Product{{Selection::ROWS, KeyedRows(rows)}}, std::move(receipt));
}

void IgnoringErrors(const std::function<void()>& calls) {
  try {
    calls();
  } catch (const Error&) {
    return;
  }
}

Product WithCounts(const Batch& listed) {
  const ListCounts counts = ListCounts::OfRows(listed);
  return {{Selection::ROWS, KeyedRows(listed)}, {Selection::COUNTS, KeyedRows(counts.ToBatch())}};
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

ListCounts CountsIn(const Batch& counts) {
  ListCounts sums;
  sums.AddBatch(*counts);
  return sums;
}

Receipt ReceiptOf(const Probing& probing) {
  Receipt receipt;
  *receipt.mutable_probing() = probing;
  *receipt.mutable_recall() = probing.recall();
  return receipt;
}

void SetLoads(const std::vector<float>& loads, Receipt& receipt) {
  receipt.mutable_stripe_loads()->Assign(loads.begin(), loads.end());
}

}  // namespace

Work::Work(Plan plan, const Resources& resources)
    : plan_(std::move(plan)),
      resources_(resources),
      identity_(Hash(plan_.run_id())),
      needs_(plan_),
      room_(plan_.has_index() ? RoomForBuildReads(plan_) : RoomForReads(plan_)) {
  if (IndexOf(plan_) != nullptr) index_.emplace(plan_, resources.cache);
  if (plan_.has_index() && !plan_.has_opening()) built_files_.emplace(plan_, resources.cache);
}

Yield Work::Run(const Task& task, const Findings& findings, const std::vector<Batch>& inputs,
                uint64_t attempt, bool is_at_risk) const {
  const Step::Kind kind = StepAt(plan_, task.step()).kind();
  const auto run_in = [&](ReadingRoom& room) {
    return Keep(task, Named(kind, Perform(task, findings, inputs, attempt, is_at_risk, room)), findings);
  };
  if (!plan_.has_index() || (kind != Step::READ_BASE && kind != Step::DIGEST_BASE && kind != Step::WRITE_RUN))
    return run_in(room_);
  // A build holds no stripe, so a chunk or a run of long rows can have the memory of the other tasks too.
  try {
    return build_reads_.Together([&] { return run_in(room_); });
  } catch (const NoRoom&) {
    ReadingRoom all = ReadingRoom::OfFreeMemory();
    return build_reads_.Alone([&] { return run_in(all); });
  }
}

Yield Work::Perform(const Task& task, const Findings& findings, const std::vector<Batch>& inputs,
                    uint64_t attempt, bool is_at_risk, ReadingRoom& room) const {
  const Step& step = StepAt(plan_, task.step());
  const Batch input = inputs.empty() ? nullptr : inputs.front();
  // A finding that this worker already has is returned as it is. The deal of the base is an exception: it may
  // be from an earlier job, and its loads must be predicted for this job's queries.
  if (const auto known = findings.rows.find(step.kind());
      known != findings.rows.end() && !input && step.kind() != Step::DEAL_BASE && !plan_.has_index())
    return YieldOf(known->second, step.kind() == Step::CALIBRATE ? ReceiptOf(*findings.probing) : Receipt());
  if (step.kind() != Step::SAMPLE_BASE && task.step() < FindStep(plan_, Step::TRAIN)) {
    const auto read_earlier = [this] {
      return ReadLists(resources_.store, plan_.index().earlier_lists_url());
    };
    return YieldOf(RunBranchStep(plan_, task, inputs, read_earlier, pool()));
  }
  Receipt receipt;
  switch (step.kind()) {
    case Step::SAMPLE_BASE:
      return YieldOf(SampleProduct(plan_, ReadBaseSample(resources_.store, plan_, task.index())));
    case Step::TRAIN:
      return LearnLists(inputs);
    case Step::COPY_LISTS:
      CopyLists(plan_, findings.trained->stored(), resources_.store, receipt);
      break;
    case Step::READ_QUERIES:
      return ReadQueries(step, task.index(), is_at_risk);
    case Step::BUNDLE_QUERIES:
      return YieldOf(input);
    case Step::ADD_COUNTS:
      return YieldOf(Product{{Selection::COUNTS, KeyedRows(input ? input : ListCounts().ToBatch())}});
    case Step::TALLY_BASE:
      return YieldOf(BytesProduct(SealBatch(input ? input : ListCounts().ToBatch(), /*identity=*/0)));
    case Step::DEAL_QUERIES: {
      const uint32_t blocks = StepAt(plan_, *FindStep(plan_, Step::SCORE)).tasks();
      const ListCounts counts = CountsIn(input);
      const StoredDeal deal = WithEvenBytes(Deal::Make(counts, blocks, 1), counts, kLargestBlock);
      return YieldOf(BytesProduct(deal.SerializeAsString()));
    }
    case Step::CHECK_IDS:
      RequireUniqueIds(resources_.store, plan_.queries(), *input);
      break;
    case Step::READ_EXCLUSIONS:
      return ReadExclusions(task.index());
    case Step::ROUTE_EXCLUSIONS:
      return YieldOf(RouteExclusions(plan_, *inputs[0], *inputs[1]));
    case Step::READ_BASE:
      // A refresh that keeps the earlier index's runs does not read the files that they already cover.
      if (plan_.has_index() && !IndexNeedsChunk(plan_, findings, task.index())) return YieldOf(Product());
      return ReadBase(task.index(), inputs, room);
    case Step::DIGEST_BASE:
      return DigestBase(task.index(), room);
    case Step::DIGEST_RUN: {
      const Batch digests =
          DigestsOfRun(plan_, task.index(), *built_files_, resources_.store, *receipt.mutable_counters());
      return YieldOf(Product{{Selection::DIGESTS, KeyedRows(digests)}}, std::move(receipt));
    }
    case Step::MATCH_ROWS: {
      const Verdicts verdicts = MatchDigests(plan_, input, inputs.size() > 1 ? inputs[1] : nullptr);
      return YieldOf(Product{{Selection::NEW_ROWS, KeyedRows(verdicts.new_rows)},
                             {Selection::MOVED_ROWS, KeyedRows(verdicts.moved_rows)}});
    }
    case Step::DEAL_EARLY:
    case Step::DEAL_BASE:
      return DealBase(step.kind(), findings, inputs);
    case Step::CALIBRATE:
      return ChooseProbes(findings, input);
    case Step::WRITE_RUN:
      WriteRun(plan_, task.index(), findings, inputs, attempt, *built_files_, resources_.store, receipt,
               room.is_of_free_memory());
      break;
    default:
      Require(false, "a task that is not a block");
  }
  return {std::move(receipt)};
}

Yield Work::LearnLists(std::span<const Batch> inputs) const {
  Receipt receipt;
  TrainedLists trained;
  if (plan_.index().keeps_lists()) {
    *trained.mutable_stored() = ReadLists(resources_.store, plan_.index().earlier_lists_url());
    trained.set_kept(true);
  } else if (plan_.has_index()) {
    trained = WriteCompanions(plan_, inputs, resources_, receipt);
  } else if (const IndexInput* index = IndexWithLists(plan_)) {
    *trained.mutable_stored() = ReadLists(resources_.store, index->lists_url());
  } else {
    trained = Train(plan_, inputs, std::nullopt, pool());
  }
  return YieldOf(BytesProduct(trained.SerializeAsString()), std::move(receipt));
}

// The stored keys only save time, so their errors are ignored.
Batch Work::ListedQueries(const Rows& queries, uint32_t range, const Findings& findings,
                          bool is_at_risk) const {
  const std::string url = WaypointFile(plan_, Hash(plan_.run_id(), range));
  Batch stored;
  if (is_at_risk) IgnoringErrors([&] { stored = ReadStored(url); });
  if (stored && std::cmp_equal(stored->num_rows(), queries.size())) {
    const auto keys = KeysOf(*stored);
    return WithKeys(queries.batch, {keys.begin(), keys.end()});
  }
  Batch listed = WithListKeys(plan_, queries, Columns::OfQueries(plan_.spec()), findings,
                              plan_.has_approx() ? Precision::kRough : Precision::kBest, pool());
  const Batch keys = DropColumns(listed, 0, listed->num_columns() - 1);
  if (is_at_risk) IgnoringErrors([&] { resources_.store.PutUnsynced(url, SealBatch(keys, Hash(url))); });
  return listed;
}

Yield Work::ReadQueries(const Step& step, uint32_t range, bool is_at_risk) const {
  Receipt receipt;
  const Rows queries = ReadAndList(resources_.store, room_, plan_, plan_.queries(),
                                   plan_.query_ranges(static_cast<int>(range)), receipt);
  receipt.set_queries_read(queries.size());
  const bool wants_answered = step.keeping() == Step::IN_STORE;
  if (wants_answered) receipt.Clear();  // The first reading has counted them.
  return {std::move(receipt), [=, this](const Findings& findings) {
            Product product;
            if (plan_.layout().groups_queries()) {
              product = WithCounts(ListedQueries(queries, range, findings, is_at_risk));
            } else {
              const auto positions = queries.positions();
              product.emplace(Selection::ROWS, WithKeys(queries.batch, {positions.begin(), positions.end()}));
            }
            if (plan_.layout().id_partitions() > 0) product.emplace(Selection::IDS, HashedIds(queries));
            if (!plan_.exclusion_ranges().empty())
              product.emplace(Selection::ADDRESSES, AddressesOf({product.at(Selection::ROWS).rows()}));
            if (plan_.has_approx())
              product.emplace(Selection::SAMPLE, ThoseWithLargeKeys(plan_, SampleOf(plan_, queries)));
            if (!plan_.heritage().answered().empty()) {
              KeyedRows& rows = product.at(Selection::ROWS);
              rows = KeyedRows(ThoseAnswered(plan_, rows.rows(), wants_answered));
            }
            return product;
          }};
}

Yield Work::ReadExclusions(uint32_t range) const {
  const Rows pairs =
      ReadRows(resources_.store, plan_.exclusions(), plan_.exclusion_ranges(static_cast<int>(range)));
  Yield yield = YieldOf(ExclusionsByQueryId(pairs));
  yield.receipt.mutable_counters()->set_bytes_read(BytesOf(pairs.batch));
  return yield;
}

Rows Work::RowsOfChunk(uint32_t chunk, ReadingRoom& room, Receipt& receipt) const {
  const RowRange& range = plan_.chunks(static_cast<int>(chunk));
  if (!index_) return ReadAndList(resources_.store, room, plan_, plan_.base(), range, receipt);
  return index_->Read(resources_.store, range, *receipt.mutable_counters());
}

// An index's rows come with their lists.
Batch Work::Listed(const Rows& chunk, const Findings& findings) const {
  if (index_ || !(StripesAreListed(plan_) || plan_.has_index())) return chunk.batch;
  return BaseWithListKeys(plan_, chunk, findings, pool());
}

std::pair<Batch, Receipt> Work::ReadChunk(const Task& task, const Findings& findings) const {
  Receipt receipt;
  *receipt.mutable_task() = task;
  Batch rows = Listed(RowsOfChunk(task.index(), room_, receipt), findings);
  return {std::move(rows), std::move(receipt)};
}

Yield Work::DigestBase(uint32_t chunk, ReadingRoom& room) const {
  if (!IsNewChunk(plan_, chunk)) return YieldOf(Product());
  Receipt receipt;
  const Rows rows = RowsOfChunk(chunk, room, receipt);
  Product product{{Selection::DIGESTS, KeyedRows(DigestsOfChunk(plan_, chunk, rows))}};
  product.emplace(Selection::ROWS, WithKeys(rows.batch, std::vector<uint64_t>(rows.size())));
  return YieldOf(std::move(product), std::move(receipt));
}

Yield Work::ReadBase(uint32_t chunk, const std::vector<Batch>& inputs, ReadingRoom& room) const {
  Receipt receipt;
  Rows rows;
  if (inputs.size() > 1) {
    rows = {DropColumns(inputs[1], inputs[1]->num_columns() - 1, 1)};
  } else {
    rows = RowsOfChunk(chunk, room, receipt);
  }
  // DigestBase has counted them.
  if (MatchPartitions(plan_) > 0 && IsNewChunk(plan_, chunk)) {
    receipt.clear_balance();
    receipt.clear_skipped();
    receipt.clear_skipped_rows();
  }
  const Batch sums = plan_.has_index() ? SumsByFile(plan_, rows.positions()) : nullptr;
  if (!inputs.empty()) rows = NewRows(rows, *inputs.front());
  return {std::move(receipt), [this, rows, sums](const Findings& findings) {
            const Batch listed = Listed(rows, findings);
            Product product = WithCounts(listed);
            if (sums) product.emplace(Selection::FILE_SUMS, sums);
            if (plan_.index().keeps_lists())
              product.emplace(Selection::SAMPLE, SampleOfNewRows(plan_, listed));
            return product;
          }};
}

Yield Work::DealBase(Step::Kind kind, const Findings& findings, std::span<const Batch> inputs) const {
  Receipt receipt;
  if (plan_.has_index()) {
    const StoredDeal runs = CutRuns(plan_, findings, inputs, resources_, receipt);
    return YieldOf(BytesProduct(runs.SerializeAsString()), std::move(receipt));
  }
  const Batch counts = inputs.empty() ? nullptr : inputs.front();
  const ListCounts sums = counts ? CountsIn(counts) : ListCounts();
  const StoredDeal deal = StripesAreRuns(plan_)      ? DealOfRuns(plan_, findings.lists())
                          : kind == Step::DEAL_EARLY ? DealEarly(plan_, findings, sums)
                          : counts                   ? DealFinally(plan_, findings, sums)
                                                     : findings.base_deal->stored();
  // In a plain exact join every query visits every stripe, so the loads are equal.
  const bool is_uneven = plan_.has_approx() || !plan_.spec().match_on().empty();
  const bool is_weighed =
      counts && findings.early_deal && findings.early_deal->NameOfCuts() == Deal(deal).NameOfCuts();
  if (deal.parts() > 0 && is_uneven && !is_weighed && plan_.fleet().workers() > 1) {
    const auto probes =
        plan_.has_approx() ? ivf::RelativeProbes(findings.lists(), pool()) : std::vector<double>();
    SetLoads(LoadsByCounts(Deal(deal), *findings.query_deal, probes), receipt);
    if (plan_.has_approx()) *receipt.mutable_stripe_order() = deal.part_of_run();
  }
  return YieldOf(BytesProduct(deal.SerializeAsString()), std::move(receipt));
}

Yield Work::ChooseProbes(const Findings& findings, const Batch& answers) const {
  if (const Receipt& known = plan_.heritage().calibration(); known.has_probing())
    return YieldOf(BytesProduct(known.probing().SerializeAsString()), known);
  Recall recall;
  Probing probing = Calibrate(plan_, findings.trained->stored(), answers, pool(), recall);
  *probing.mutable_recall() = recall;
  Receipt receipt = ReceiptOf(probing);
  if (probing.has_rule() && findings.base_deal && plan_.fleet().workers() > 1) {
    const ivf::Router router(findings.lists(), MetricOf(plan_.spec()), probing.rule().spread_weight());
    const auto probes_from = [&, sample = Rows{answers}.vectors()](size_t query) {
      if (query == sample.rows) return Ragged<uint32_t>();
      return router.Probe(sample.Slice(query, sample.rows - query), probing.rule(), pool(), MostProbes(plan_))
          .lists;
    };
    SetLoads(LoadsByProbes(*findings.base_deal, *findings.query_deal, probes_from), receipt);
  }
  return YieldOf(BytesProduct(probing.SerializeAsString()), std::move(receipt));
}

Yield Work::Named(Step::Kind kind, Yield yield) const {
  if (kind != Step::DEAL_QUERIES) return yield;
  const uint64_t name = Hash(BytesIn(*yield.make_product({}).at(Selection::ROWS).rows()));
  const uint64_t earlier = plan_.heritage().query_deal_name();
  Require(earlier == 0 || earlier == name, "a revision to cut the queries as the plan that it inherits from");
  yield.receipt.set_deal_name(name);
  return yield;
}

Yield Work::Keep(const Task& task, Yield yield, const Findings& findings) const {
  const Step::Keeping keeping = StepAt(plan_, task.step()).keeping();
  if (keeping == Step::IN_STORE) {
    const std::string url = WorkingFile(plan_, plan_.revision(), task.step(), task.index());
    const uint64_t basis =
        plan_.fingerprint() + (StepAt(plan_, task.step()).has_pass() ? findings.Deals() : 0);
    const std::string sealed =
        SealBatch(yield.make_product(findings).at(Selection::ROWS).rows(), Hash(url, basis));
    WriteToState(plan_, [&] { resources_.store.PutUnsynced(url, sealed); });
  } else if (keeping == Step::ON_SCRATCH) {
    Product product = yield.make_product(findings);
    // In a sweep, each pass would push the others out of the page cache. On a cluster, many small reads share
    // its pages.
    const bool is_swept = StepAt(plan_, task.step()).kind() == Step::READ_BASE &&
                          plan_.layout().passes() > 1 && plan_.fleet().workers() == 1;
    for (auto& [table, rows] : product)
      rows = rows.OnScratch(resources_.scratch,
                            is_swept && table == Selection::ROWS ? Caching::kUncached : Caching::kCached);
    return YieldOf(std::move(product), std::move(yield.receipt));
  }
  if (!StaysOnItsWorker(StepAt(plan_, task.step()))) yield.make_product = nullptr;
  return yield;
}

Batch Work::ReadStored(const std::string& url, uint64_t basis) const {
  auto sealed = resources_.store.Get(url);
  try {
    if (sealed) return UnsealBatch(std::move(*sealed), Hash(url, basis));
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput) throw;
  }
  return nullptr;
}

std::optional<Batch> Work::SelectStored(const Task& task, const Selection& selection, uint64_t deals) const {
  if (const Receipt* inherited = InheritedAnswers(plan_, task.index());
      inherited != nullptr && inherited->task().step() == task.step()) {
    std::vector<Batch> carries;
    for (const Carry& carry : inherited->carries())
      carries.push_back(ReadStored(WorkingFile(plan_, carry.revision(), carry.step(), task.index()),
                                   carry.plan_fingerprint() + deals));
    // If one is lost, the task runs after all.
    if (std::ranges::count(carries, nullptr) == 0)
      return KeyedRows(JoinCarries(plan_, *inherited, carries)).Select(selection);
  }
  const Batch rows = ReadStored(WorkingFile(plan_, plan_.revision(), task.step(), task.index()),
                                plan_.fingerprint() + deals);
  return rows ? std::optional(KeyedRows(rows).Select(selection)) : std::nullopt;
}

HeldRows Work::Hold(const std::vector<Batch>& pieces, const Selection& keys, const Findings& findings) const {
  return plan_.layout().values_on_scratch() ? HoldOnScratch(SlicesAmong(pieces, keys), findings)
                                            : HeldRows(SelectAmong(pieces, keys, pool()));
}

HeldRows Work::HoldOnScratch(std::span<const RowSlice> slot, const Findings& findings) const {
  return {resources_.scratch, slot, OrderOnScratch(plan_, findings, slot)};
}

BuiltStripe Work::BuildStripe(const Partition* final_partition, const Findings& findings, uint32_t stripe,
                              std::vector<HeldRows> slots) const {
  std::vector<Batch> loaded(slots.size());
  pool().ParallelFor(slots.size(), [&](size_t slot) { loaded[slot] = slots[slot].Load(); });
  BuiltStripe built;
  for (size_t slot = 0; plan_.layout().exchanges_base() && slot < loaded.size(); ++slot)
    built.counts.AddKeys(KeysOf(*loaded[slot]));
  if (final_partition != nullptr) final_partition->RequireComplete(stripe, built.counts);
  const auto chunks =
      final_partition != nullptr ? final_partition->ChunksOf(stripe) : std::span<const uint32_t>();
  for (size_t slot = 0; TakesEveryRow(plan_) && slot < chunks.size(); ++slot) {
    const RowRange& range = plan_.chunks(static_cast<int>(chunks[slot]));
    const Rows rows{loaded.at(slot)};
    Require(rows.size() == range.count() &&
                std::ranges::all_of(rows.positions(),
                                    [&](uint64_t row) { return row - range.first() < range.count(); }),
            "a stripe to have the rows of its chunks");
  }
  const uint64_t fingerprint = FingerprintOfStripe(plan_, findings, built.counts, chunks);
  built.stripe = std::make_shared<Stripe>(plan_, stripe, std::move(slots),
                                          WithSpares(plan_, findings, std::move(loaded)), findings, spaces_,
                                          pool(), fingerprint);
  return built;
}

Scored Work::Score(const Stripe& stripe, Step::Kind kind, const TileInput& tile) const {
  std::atomic<uint64_t> from_store = 0;
  std::atomic<uint64_t> from_cache = 0;
  std::optional<Pool> while_wanted;
  Pool& threads = tile.is_wanted != nullptr ? while_wanted.emplace(pool(), *tile.is_wanted) : pool();
  Scored scored =
      stripe.Score(plan_, kind, tile, threads, [&](std::span<const StoredVector> vectors, char* out) {
        Counters counters;
        index_->Fetch(resources_.store, vectors, out, counters);
        from_store += counters.bytes_read();
        from_cache += counters.bytes_from_cache();
      });
  scored.fetched.set_bytes_read(from_store);
  scored.fetched.set_bytes_from_cache(from_cache);
  return scored;
}

std::string Work::WaypointUrl(const Step& step, const Partition& partition, const Rows& queries) const {
  uint64_t name = Hash(step.kind(), plan_.stripes_name());
  for (const uint64_t fingerprint : partition.fingerprints()) name = Hash(fingerprint, name);
  for (const uint64_t position : queries.positions()) name = Hash(position, name);
  return WaypointFile(plan_, name);
}

void Work::SaveWaypoint(const std::string& url, const Waypoint& waypoint) const {
  StoredWaypoint stored;
  for (const auto& [visit, sums] : waypoint.visits) {
    stored.add_visits(visit);
    stored.add_pairs(sums.pairs);
    stored.add_meetings(sums.meetings);
  }
  *stored.mutable_best() = SealCandidates(waypoint.best, Hash(url));
  resources_.store.PutUnsynced(url, SealBatch(RowsOfBytes(stored.SerializeAsString()), Hash(url)));
}

std::optional<Waypoint> Work::ReadWaypoint(const std::string& url) const {
  const Batch bytes = ReadStored(url);
  StoredWaypoint stored;
  if (!bytes || !stored.ParseFromString(BytesIn(*bytes))) return std::nullopt;
  Waypoint waypoint{.best = UnsealCandidates(std::move(*stored.mutable_best()), Hash(url))};
  for (int visit = 0; visit < stored.visits_size(); ++visit)
    waypoint.visits[stored.visits(visit)] = {stored.pairs(visit), stored.meetings(visit)};
  return waypoint;
}

void Work::DeleteWaypoints(const std::vector<std::string>& urls) const {
  IgnoringErrors([&] {
    for (const std::string& url : urls) resources_.store.Delete(url);
  });
}

WrittenPart Work::WriteSlice(const Task& task, const Block& block, const ResultSlice& slice,
                             const std::vector<Batch>& carried, uint64_t attempt) const {
  const auto schema = ResultSchema(plan_);
  return WritePart(resources_.store, plan_, std::format("{:07}-{:016x}", task.index(), attempt),
                   *ResultRows(plan_.spec(), block, slice, carried, *schema), schema, kBaseIdColumn, &pool());
}

Yield Work::CloseBlock(const Task& task, const Block& block, const Findings& findings) const {
  const Step& step = StepAt(plan_, task.step());
  Yield yield;
  if (std::cmp_less(task.step() + 1, plan_.steps_size()) && StepAt(plan_, task.step() + 1).resumes()) {
    const Role role = needs_.RoleOf(task, findings);
    yield = YieldOf(CarryOf(block, role));
    Carry& carry = *yield.receipt.add_carries();
    carry.set_revision(plan_.revision());
    carry.set_plan_fingerprint(plan_.fingerprint());
    carry.set_step(task.step());
    carry.set_is_whole(role.share == Role::kWhole);
    carry.set_is_further(step.kind() == Step::PROBE_FURTHER);
  } else if (step.kind() == Step::ANSWER_SAMPLE) {
    yield = YieldOf(AnswersOf(plan_, block));
  }
  if (step.writes_result() && step.kind() != Step::FETCH_COLUMNS) {
    yield.receipt.set_queries(block.queries.size());
    if (plan_.layout().groups_queries()) {
      const Need queries = needs_.QueriesOf(step, task.index(), findings);
      for (const Selection::Range& range : queries.selection.ranges()) {
        KeyRange& keys = *yield.receipt.add_keys();
        keys.set_first(range.first());
        keys.set_last(range.last());
      }
    }
    yield.receipt.set_balance(-SumOfPositions(block.queries.positions()));
    yield.receipt.set_queries_cut_off(QueriesCutOff(plan_.spec(), block));
    if (findings.probing) ClearDoubts(plan_, *findings.probing, block, yield.receipt);
  }
  // Each pass writes the rows of its own stripes, so these cancel out only if all go by the same deals.
  const uint64_t handed_on = step.writes_result() && yield.make_product ? findings.Deals() : 0;
  const uint64_t taken_over = step.kind() == Step::FETCH_COLUMNS ? findings.Deals() : 0;
  yield.receipt.set_balance(yield.receipt.balance() + (handed_on - taken_over) * Hash(task.index()));
  return Keep(task, std::move(yield), findings);
}

}  // namespace nearjoin
