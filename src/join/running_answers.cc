#include "join/running_answers.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <utility>

#include "base/count_up.h"
#include "exchange/product.h"
#include "join/many_matches.h"
#include "join/score_bounds.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

absl::flat_hash_set<uint64_t> PositionsOf(const Candidates& best) {
  const auto positions = ValuesOf<uint64_t>(*best.rows, Rows::kPosition);
  return {positions.begin(), positions.end()};
}

// Of the `carried` rows, it keeps only those of the best.
Answers WithCarried(Candidates best, std::vector<Batch> carried) {
  std::erase(carried, nullptr);
  if (best.size() == 0 || carried.empty()) return {std::move(best)};
  absl::flat_hash_set<uint64_t> wanted = PositionsOf(best);
  const Batch all = Concatenate(carried);
  std::vector<uint32_t> rows = CountUpTo(all->num_rows());
  std::erase_if(rows, [&](uint32_t row) { return wanted.erase(ValuesOf<uint64_t>(*all, 0)[row]) == 0; });
  return {std::move(best), Take(all, ToArray(std::move(rows)))};
}

Candidates ThoseAbove(const Candidates& all, const Floors& floors) {
  if (all.size() == 0 || floors.merits().empty()) return all;
  Require(std::cmp_equal(floors.merits_size(), all.queries()), "a floor for each query");
  const auto merits = ValuesOf<double>(*all.rows, Candidates::kMerit);
  const Ids ids(*all.rows->column(Rows::kId));
  Candidates above = Candidates::None(all.queries());
  std::vector<uint32_t> rows;
  for (int query = 0; query < floors.merits_size(); ++query) {
    const double floor = floors.merits(query);
    for (uint32_t row = all.offsets[query]; row < all.offsets[query + 1] && merits[row] >= floor; ++row) {
      if (merits[row] > floor || ids.Key(row) <= floors.id_keys(query)) rows.push_back(row);
    }
    above.offsets[query + 1] = rows.size();
  }
  above.rows = Take(all.rows, ToArray(std::move(rows)));
  return above;
}

}  // namespace

Answers Merge(const Answers& known, std::span<const Answers> found, uint32_t k) {
  std::vector<PartialCandidates> partial;
  std::vector<Batch> carried{known.carried};
  for (const Answers& more : found) {
    partial.push_back({CountUpTo(known.best.queries()), more.best});
    carried.push_back(more.carried);
  }
  return WithCarried(Merge(known.best, partial, k), std::move(carried));
}

ReaderAnswers SealAnswers(const Answers& answers, uint64_t identity) {
  ReaderAnswers sealed;
  *sealed.mutable_best() = SealCandidates(answers.best, identity);
  if (answers.carried) sealed.set_carried(SealBatch(answers.carried, identity));
  return sealed;
}

Answers UnsealAnswers(ReaderAnswers sealed, uint64_t identity) {
  return {UnsealCandidates(std::move(*sealed.mutable_best()), identity),
          sealed.carried().empty() ? nullptr : UnsealBatch(std::move(*sealed.mutable_carried()), identity)};
}

uint32_t RunningAnswers::blocks() const {
  const std::lock_guard lock(mutex_);
  return blocks_.size();
}

void RunningAnswers::Take(uint32_t block, const Rows& queries) {
  std::vector<double> thresholds = ThresholdsOf(plan_, queries);
  const Rows of_tile = QueriesOfTile(plan_.spec(), queries);
  const std::lock_guard lock(mutex_);
  if (block != blocks_.size()) return;
  Kept& kept = blocks_.emplace_back();
  kept.queries = of_tile;
  kept.thresholds = std::move(thresholds);
  kept.answers = {Candidates::None(queries.size())};
}

RunningAnswers::Kept& RunningAnswers::At(uint32_t block) const {
  const std::lock_guard lock(mutex_);
  return blocks_.at(block);
}

Answers RunningAnswers::AnswersOf(uint32_t block) const {
  Kept& kept = At(block);
  const std::lock_guard lock(kept.mutex);
  return kept.answers;
}

Answers RunningAnswers::Search(uint32_t block, const StripeLog& stripe,
                               const std::function<Candidates(const TileInput&)>& score) const {
  const Kept& kept = At(block);
  std::vector<Candidates> spans;
  uint64_t bytes = 0;
  for (size_t first = 0, count = plan_.layout().span_rows(); first < kept.queries.size();) {
    count = std::min(count, kept.queries.size() - first);
    const TileInput tile{
        .queries = {kept.queries.batch->Slice(static_cast<int64_t>(first), static_cast<int64_t>(count))},
        .floors = FloorsOf(AnswersOf(block).best.Slice(first, count), NeighboursSought(plan_.spec()),
                           std::span(kept.thresholds).subspan(first, count))};
    if (Candidates found = score(tile); AreCrowded(plan_, count, found)) {
      count /= 2;
    } else {
      RequireRoom(bytes += found.size() > 0 ? BytesToCopy(found.rows) : 0);
      spans.push_back(std::move(found));
      first += count;
    }
  }
  Answers found{Concatenate(spans)};
  if (found.best.size() > 0 && !plan_.spec().base().columns().empty()) {
    const auto positions = PositionsOf(found.best);
    found.carried = stripe.CarriedColumns(std::vector(positions.begin(), positions.end()));
  }
  return found;
}

void RunningAnswers::Add(uint32_t block, const Answers& found) {
  if (found.best.size() == 0) return;
  Kept& kept = At(block);
  const std::lock_guard lock(kept.mutex);
  kept.answers = Merge(kept.answers, {&found, 1}, NeighboursSought(plan_.spec()));
  const auto& [best, carried] = kept.answers;
  const uint64_t bytes = BytesToCopy(best.rows) + (carried ? BytesToCopy(carried) : 0);
  RequireRoom(bytes_ += bytes - std::exchange(kept.bytes, bytes));
}

void RunningAnswers::RequireRoom(uint64_t bytes) const {
  if (bytes <= plan_.bounds().answer_bytes()) return;
  throw Error(ErrorKind::kUsage, DoesNotFit("the queries' answers", plan_.bounds().answer_bytes()).what(),
              "raise --memory, split the queries, or give --passes 1 and enough scratch for the base");
}

void RunningAnswers::NoteMet(uint32_t task) {
  const std::lock_guard lock(mutex_);
  met_.insert(task);
}

ReaderAnswers RunningAnswers::Above(uint32_t block, const Floors& floors, uint64_t identity) const {
  // The tasks are taken first, so that the answers cover at least those.
  std::unique_lock lock(mutex_);
  const std::vector<uint32_t> met(met_.begin(), met_.end());
  lock.unlock();
  const Answers all = AnswersOf(block);
  ReaderAnswers sealed = SealAnswers(WithCarried(ThoseAbove(all.best, floors), {all.carried}), identity);
  sealed.mutable_tasks()->Assign(met.begin(), met.end());
  return sealed;
}

}  // namespace nearjoin
