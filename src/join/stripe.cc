#include "join/stripe.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <utility>

#include "base/arrow_status.h"
#include "base/choices.h"
#include "base/count_up.h"
#include "exchange/keys.h"
#include "join/block.h"
#include "join/id_room.h"
#include "join/many_matches.h"
#include "join/precedence.h"
#include "join/query_sample.h"
#include "join/ranked_condition.h"
#include "join/row_filter.h"
#include "join/score_bounds.h"
#include "join/sketch.h"
#include "kernel/prepare/preparation.h"
#include "kernel/promise.h"
#include "kernel/search_slices.h"
#include "kernel/workers.h"
#include "partition/assignment.h"
#include "plan/shortcuts.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr size_t kFewestSortedBytes = 32 << 10;  // Fewer are read together anyway.
constexpr size_t kLayerBytes = 128 << 10;        // Of one list, that lie together.

enum LabelColumn { kPositionLabel, kIdLabel, kLabelColumns };

Batch OfAll(const std::vector<Batch>& slots, ColumnRange columns, Pool& pool) {
  std::vector<Batch> pieces;
  pieces.reserve(slots.size());
  for (const Batch& slot : slots) pieces.push_back(columns.Of(slot));
  return Concatenate(pieces, pool);
}

template <typename T>
std::vector<T> OfEachKey(const std::vector<Batch>& slots, T (&of_key)(uint64_t), Pool& pool) {
  std::vector<size_t> firsts{0};
  for (const Batch& slot : slots) firsts.push_back(firsts.back() + slot->num_rows());
  std::vector<T> values;
  ResizeInHugePages(values, firsts.back());
  pool.ParallelFor(slots.size(), [&](size_t slot) {
    std::ranges::transform(KeysOf(*slots[slot]), values.data() + firsts[slot], of_key);
  });
  return values;
}

template <typename T, typename Item>
std::shared_ptr<arrow::Array> ArrayOf(const std::vector<Item>& items, const auto& value_of) {
  std::vector<T> values(items.size());
  std::ranges::transform(items, values.begin(), value_of);
  return ToArray(std::move(values));
}

// The kernel compares floors by merit alone, so it keeps rows that tie with the floor but have a higher id.
// If they were not dropped here, every stripe would return k copies of a common row.
void DropTiesThatLose(Hits& hits, const Floors& floors, const Ids& ids, std::span<const uint64_t> positions) {
  uint32_t kept = 0;
  uint32_t hit = 0;
  for (int query = 0; query < floors.merits_size(); ++query) {
    for (; hit < hits.offsets[query + 1]; ++hit) {
      const uint32_t row = hits.rows[hit];
      if (hits.merits[hit] == floors.merits(query) && LosesTie(floors, query, ids, row, positions[row]))
        continue;
      hits.rows[kept] = row;
      if (!hits.uncapped.empty()) hits.uncapped[kept] = hits.uncapped[hit];
      hits.merits[kept++] = hits.merits[hit];
    }
    hits.offsets[query + 1] = kept;
  }
  hits.rows.resize(kept);
  hits.merits.resize(kept);
  if (!hits.uncapped.empty()) hits.uncapped.resize(kept);
}

// Of queries that each met the same rows. One with no direction scores none of them.
uint64_t PairsWithDirection(uint64_t pairs, const Matrix& queries, Metric metric) {
  const auto has_direction = [&](uint32_t query) {
    return !ivf::HasNoDirection(queries.Slice(query, 1), metric);
  };
  return pairs == 0 ? 0
                    : pairs / queries.rows * std::ranges::count_if(CountUpTo(queries.rows), has_direction);
}

}  // namespace

std::vector<uint32_t> OrderOnScratch(const Plan& plan, const Broadcasts& broadcasts,
                                     std::span<const RowSlice> slot) {
  std::vector<Matrix> pieces;
  std::vector<uint64_t> keys;
  for (const auto& [batch, first, count] : slot) {
    if (count == 0) continue;
    pieces.push_back(Rows{batch}.vectors().Slice(first, count));
    if (StripesAreListed(plan))
      std::ranges::copy(KeysOf(*batch).subspan(first, count), std::back_inserter(keys));
  }
  const kernel::Vectors vectors(pieces);
  if (keys.empty()) return CountUpTo(vectors.rows());
  std::vector<uint32_t> by_list = OrderOf(keys);
  if (!broadcasts.trained) return by_list;
  const Matrix centroids = CentroidsOf(broadcasts.lists().tree());
  std::multimap<double, std::span<const uint32_t>> layers;  // By how far out in its list each lies.
  for (auto first = by_list.begin(), end = first; first != by_list.end(); first = end) {
    const uint32_t list = ListOfKey(keys[*first]);
    end = std::find_if(first, by_list.end(), [&](uint32_t row) { return ListOfKey(keys[row]) != list; });
    const size_t bytes = (end - first) * vectors.row_bytes();
    if (list < centroids.rows && bytes >= kFewestSortedBytes)
      kernel::SortByPromise(MetricOf(plan.spec()), centroids.Slice(list, 1), vectors, {first, end});
    for (size_t layer = 0, all = DivideUp(bytes, kLayerBytes); layer < all; ++layer)
      layers.emplace((layer + 0.5) / all, kernel::PartOf({first, end}, layer, all));
  }
  std::vector<uint32_t> order;
  order.reserve(keys.size());
  for (const auto& [depth, rows] : layers) order.insert(order.end(), rows.begin(), rows.end());
  return order;
}

Stripe::Stripe(const Plan& plan, uint32_t number, std::vector<HeldRows> slots,
               const std::vector<Batch>& loaded, const Broadcasts& broadcasts, kernel::CommonSpaces& spaces,
               Pool& pool)
    : number_(number),
      columns_(Columns::OfBase(plan.spec())),
      slots_(std::move(slots)),
      labels_(OfAll(loaded, {Rows::kPosition, kLabelColumns}, pool)),
      ids_(*labels_->column(kIdLabel)) {
  if (labels_->num_rows() == 0) return;
  ShardInput input{.metric = MetricOf(plan.spec()),
                   .expected_k = PlannedNeighbours(plan),
                   .expected_queries = RowsToRead(plan.queries()) / plan.layout().copies() + 1,
                   .prune = !plan.spec().tuning().no_prune()};
  if (std::isfinite(ThresholdOf(plan.spec()))) input.expected_threshold = ThresholdOf(plan.spec());
  if (!plan.has_approx() && plan.spec().match_on().empty())
    input.expected_shards = std::max<uint64_t>(1, ExpectedMatches(plan.base()) / labels_->num_rows());
  std::vector<size_t> slot_of_piece;
  for (size_t slot = 0; slot < loaded.size(); ++slot) {
    if (loaded[slot]->num_rows() == 0) continue;
    input.pieces.push_back(Rows{loaded[slot]}.vectors());
    slot_of_piece.push_back(slot % slots_.size());
  }
  if (MaySketch(plan)) input.common_spaces = &spaces;
  if (input.metric == Metric::kDot && MaySketch(plan)) longest_row_ = LongestRow(input.pieces);
  if (slots_.front().on_scratch() != nullptr) {
    input.lend = [this, slot_of_piece](uint32_t piece) { return Lend(slot_of_piece[piece]); };
    input.fetch = [this, row_bytes = input.pieces.front().row_bytes()](std::span<const uint32_t> rows,
                                                                       char* out) {
      std::vector<ScratchFile::StartedRead> reads;
      ForEachSlot(slots_, rows, [&](const HeldRows& slot, const std::vector<uint32_t>& picks) {
        reads.push_back(slot.on_scratch()->StartOnVectors(picks, out));
        out += picks.size() * row_bytes;
      });
      for (const auto& read : reads) read.Finish();
    };
  }
  input.row_before = [this, positions = positions()](uint32_t a, uint32_t b) {
    const auto by_id = ids_.Compare(a, ids_, b);
    return by_id != 0 ? by_id < 0 : positions[a] < positions[b];
  };
  for (int column = columns_.differ_keys.first; column < columns_.differ_keys.end(); ++column)
    differ_keys_.emplace_back(loaded, ColumnRange{column, 1}, pool);
  if (columns_.carried.count > 0) WeighCarriedColumns(loaded, pool);
  if (plan.layout().holds_codes()) {
    Require(Supports(Shortcut::kCodes, plan.spec()), "options that codes support");
    lists_of_codes_ = broadcasts.trained;
    input.centroids = CentroidsOf(broadcasts.lists().tree());
    input.list_of_row = list_of_row_ = OfEachKey(loaded, ListOfKey, pool);
    const Snapshot& index = IndexOf(plan)->table();
    coded_shard_ = std::make_unique<CodedShard>(std::move(input),
                                                Matrix{.dims = index.dims(), .is_double = index.is_double()});
    return;
  }
  // An exact join's lists only place its rows. The kernel prunes better with cells of its own.
  if (plan.has_approx()) {
    list_of_row_ = OfEachKey(loaded, ListOfKey, pool);
    input.lists = ListsOf(plan);
    input.list_of_row = list_of_row_;
    input.expected_share =
        ExpectedProbes(plan.spec(), input.lists, plan.approx().likely_probes()) / input.lists;
  }
  sieves_ = plan.has_approx() && Sieves(plan, broadcasts.lists());
  if (sieves_) input.centroids = CentroidsOf(broadcasts.lists().tree());
  // Under such a threshold, a prefix rules out nearly every row even of the nearest lists.
  if (plan.has_approx() && !sieves_ && plan.spec().nprobe() == 0 &&
      (HasTightThreshold(plan, broadcasts.lists()) || kernel::AreHitsRare(input)))
    input.expected_share = 1;
  if (broadcasts.spiller) input.twins = twins_ = OfEachKey(loaded, TwinOfKey, pool);
  if (columns_.match_keys.count > 0) {
    key_lists_.emplace(plan, loaded, list_of_row_, pool);
    input.expected_share *= key_lists_->ShareOfOwnKey();
    input.lists = key_lists_->size();
    input.list_of_row = key_lists_->of_rows();
  }
  if (auto tests = ConditionTests::Of(plan)) {
    const Batch rows = columns_.of_condition.count > 0 ? OfAll(loaded, columns_.of_condition, pool) : labels_;
    condition_ = std::make_shared<RankedCondition>(std::move(tests), *rows);
    input.ranks = condition_->ranks();
    input.rank_lists = condition_->rank_lists();
  }
  if (plan.spec().has_dedup()) {
    precedence_ = std::make_shared<Precedence>(plan.spec(), loaded, labels_->column(kIdLabel), differ_keys_,
                                               input, pool);
  }
  if (columns_.group_keys.count > 0)
    input.group_of_row = groups_.emplace(loaded, columns_.group_keys, pool).of_rows();
  shard_ = std::make_unique<Shard>(input, pool);
}

std::span<const uint64_t> Stripe::positions() const { return ValuesOf<uint64_t>(*labels_, kPositionLabel); }

void Stripe::Borrow(const std::shared_ptr<const LoadedVectors>& values) const {
  const std::lock_guard lock(mutex_);
  values_ = values;
}

SpareCopy::View Stripe::Lend(size_t slot) const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const LoadedVectors> values = values_.lock();
  lock.unlock();
  NoteShortcut("elevator", values != nullptr);
  return values ? SpareCopy::View(values, &values->Of(slot)) : slots_[slot].FirstVectors();
}

void Stripe::WeighCarriedColumns(const std::vector<Batch>& loaded, Pool& pool) {
  std::vector<std::vector<uint64_t>> bytes(loaded.size());
  pool.ParallelFor(loaded.size(),
                   [&](size_t slot) { bytes[slot] = BytesOfEachRow(*columns_.carried.Of(loaded[slot])); });
  carried_bytes_.reserve(labels_->num_rows());
  for (const auto& of_slot : bytes)
    carried_bytes_.insert(carried_bytes_.end(), of_slot.begin(), of_slot.end());
}

Scored Stripe::Score(const Plan& plan, Step::Kind kind, const TileInput& tile, Pool& pool,
                     const FetchVectors& fetch) const {
  return FindMatches(plan, kind, tile, [&](const TileInput& some, uint32_t k) {
    // Each thread would take memory for all of such a k.
    Pool this_thread;
    return ScoreBest(plan, kind, some, k, k > kMaxK + 1 ? this_thread : pool, fetch);
  });
}

Scored Stripe::ScoreBest(const Plan& plan, Step::Kind kind, const TileInput& tile, uint32_t k, Pool& pool,
                         const FetchVectors& fetch) const {
  const JobSpec& spec = plan.spec();
  const Rows& queries = tile.queries;
  if (labels_->num_rows() == 0) return {Candidates::None(queries.size())};
  Require(std::cmp_equal(tile.floors.merits_size(), queries.size()), "a floor for each query");

  Search search{.queries = queries.vectors(),
                .k = k,
                .floors = {tile.floors.merits().data(), queries.size()},
                .distinct = groups_.has_value(),
                .memo = tile.memo};
  if (tile.probes.size() > 0) search.probes = {tile.probes.offsets, tile.probes.values};
  if (tile.floors.has_margin() && tile.probes.size() > 0) search.margin = tile.floors.margin();
  search.own_lists = tile.floors.own_lists();
  const RowFilter filter(spec, queries, ids_, differ_keys_);
  if (filter.may_exclude()) {
    search.excluded = [&filter](uint32_t query, uint32_t row) { return filter.Excludes(query, row); };
    search.prefetch_exclusions = std::bind_front(&RowFilter::Prefetch, &filter);
  }
  if (kind == Step::ANSWER_SAMPLE) KeepToQuarter(plan, queries, positions(), search);
  if (!tile.errors.empty()) return Doubt(plan, tile, search, pool);
  Hits hits = coded_shard_ ? coded_shard_->Find(search, fetch, pool) : Find(plan, queries, search, pool);
  DropTiesThatLose(hits, tile.floors, ids_, positions());
  uint64_t id_bytes = groups_ ? groups_->BytesOf(hits.rows) : 0;
  if (const auto* strings = dynamic_cast<const arrow::LargeBinaryArray*>(labels_->column(kIdLabel).get())) {
    for (const uint32_t row : hits.rows) id_bytes += strings->value_length(row);
  }
  // Arrow takes them into a buffer that it grows by copying.
  const RoomForIds room(plan, queries.size(), id_bytes, 2 * id_bytes);
  const uint64_t pairs = plan.has_approx() && !key_lists_ && tile.probes.size() == 0
                             ? PairsWithDirection(hits.pairs, search.queries, MetricOf(spec))
                             : hits.pairs;
  return {ToCandidates(std::move(hits), search.queries, kind, pool), pairs};
}

Scored Stripe::Doubt(const Plan& plan, const TileInput& tile, Search search, Pool& pool) const {
  const JobSpec& spec = plan.spec();
  Require(Supports(Shortcut::kSketches, spec) && !search.margin && shard_, "a search that sketches support");
  NoteShortcut("sketches");
  std::vector<double> floors(tile.errors.size());
  for (size_t query = 0; query < floors.size(); ++query)
    floors[query] = LoweredFloor(MetricOf(spec), search.floors[query], tile.errors[query], longest_row_);
  search.floors = floors;
  search.k = 1;
  search.distinct = false;
  search.stops_at_first = true;
  const Hits hits = Find(plan, tile.queries, search, pool);
  Scored scored{Candidates::None(0)};
  for (uint32_t query = 0; query < floors.size(); ++query) {
    if (hits.offsets[query + 1] > hits.offsets[query]) scored.doubted.push_back(query);
  }
  scored.pairs = hits.pairs / floors.size() * (floors.size() - scored.doubted.size());
  return scored;
}

// A long condition or a large key takes much memory for each query, so then they go some at a time.
Hits Stripe::Find(const Plan& plan, const Rows& queries, const Search& search, Pool& pool) const {
  size_t step = queries.size();
  if (condition_)
    step =
        condition_->tests().QueriesAtOnce(step, *Columns::OfTile(plan.spec()).of_condition.Of(queries.batch));
  const auto keys = key_lists_ ? key_lists_->KeysOf(plan.spec(), queries) : std::vector<uint32_t>();
  Hits hits{{0}};
  for (size_t first = 0; first < queries.size(); first = hits.offsets.size() - 1) {
    Search some = kernel::SliceOf(search, first, std::min(step, queries.size() - first));
    Ragged<uint32_t> by_key;
    if (key_lists_) {
      by_key = key_lists_->ProbesOf(
          std::span(keys).subspan(first, some.queries.rows), some.probes,
          SizeOf("probes of keys at once", queries.size(), std::max(MostProbes(plan), queries.size())));
      some = kernel::SliceOf(search, first, by_key.size());
      some.probes = {by_key.offsets, by_key.values};
    }
    const Batch batch = queries.batch->Slice(first, some.queries.rows);
    kernel::Append(hits, condition_    ? FindWhere(plan.spec(), batch, some, pool)
                         : precedence_ ? precedence_->FindEarlier(plan.spec(), *shard_, batch, some, pool)
                                       : shard_->Find(some, pool));
  }
  return hits;
}

Hits Stripe::FindWhere(const JobSpec& spec, const Batch& queries, Search search, Pool& pool) const {
  const ConditionTests& tests = condition_->tests();
  const auto values =
      tests.filter->ValuesOf(table::Term::kQuery, *Columns::OfTile(spec).of_condition.Of(queries));
  const std::vector<RankRange> ranges = condition_->RangesOf(values);
  const ScoreBounds bounds(spec, tests, values);
  search.condition = {
      tests.ranges > 0 ? &tests.test : nullptr, {ranges.data(), tests.ranges}, bounds.barred()};
  if (search.stops_at_first) search.condition.barred = {};
  search.floors_are_thresholds = std::ranges::equal(search.floors, bounds.thresholds);
  return shard_->Find(search, pool);
}

Candidates Stripe::ToCandidates(Hits hits, const Matrix& queries, Step::Kind kind, Pool& pool) const {
  std::vector<std::pair<const char*, std::shared_ptr<arrow::Array>>> further;
  if (kind == Step::ANSWER_SAMPLE) {
    further.emplace_back(Candidates::kList,
                         ArrayOf<uint32_t>(hits.rows, [&](uint32_t row) { return list_of_row_[row]; }));
    if (!twins_.empty())
      further.emplace_back(Candidates::kTwinList,
                           ArrayOf<uint32_t>(hits.rows, [&](uint32_t row) { return twins_[row].list; }));
    if (sieves_) {
      const std::vector<Guess> guesses =
          shard_->GuessesAt(queries, precedence_ ? precedence_->AsMet(hits) : hits, pool);
      further.emplace_back(Candidates::kEstimate, ArrayOf<double>(guesses, &Guess::estimate));
      further.emplace_back(Candidates::kDeviation, ArrayOf<double>(guesses, &Guess::deviation));
    }
  } else if (sieves_) {
    further.emplace_back(Candidates::kUncapped,
                         ToArray(hits.uncapped.empty() ? hits.merits : std::move(hits.uncapped)));
  }
  if (kind != Step::ANSWER_SAMPLE && columns_.carried.count > 0) {
    further.emplace_back(Candidates::kStripe, ToArray(std::vector(hits.rows.size(), number_)));
    further.emplace_back(Candidates::kCarriedBytes,
                         ArrayOf<uint64_t>(hits.rows, [&](uint32_t row) { return carried_bytes_[row]; }));
  }
  if (groups_) further.emplace_back(Candidates::kGroup, groups_->KeysOf(hits.rows));
  const Batch labels = Take(labels_, ToArray(std::move(hits.rows)));
  Batch rows =
      ToBatch({ToArray(std::move(hits.merits)), labels->column(kPositionLabel), labels->column(kIdLabel)});
  for (const auto& [name, values] : further)
    rows = Unwrap(rows->AddColumn(rows->num_columns(), name, values));
  return {std::move(hits.offsets), std::move(rows)};
}

}  // namespace nearjoin
