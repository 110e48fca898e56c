#include "join/running_answers.h"

#include <algorithm>
#include <utility>

#include "base/choices.h"
#include "join/many_matches.h"
#include "join/score_bounds.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

constexpr uint64_t kAnswersPerRecent = 16;

Candidates ThoseAbove(const Candidates& all, const Floors& floors) {
  if (all.size() == 0 || floors.merits().empty()) return all;
  Require(std::cmp_equal(floors.merits_size(), all.queries()), "a floor for each query");
  const auto merits = ValuesOf<double>(*all.rows, Candidates::kMerit);
  const auto positions = ValuesOf<uint64_t>(*all.rows, Rows::kPosition);
  const Ids ids(*all.rows->column(Rows::kId));
  Candidates above = Candidates::None(all.queries());
  std::vector<uint32_t> rows;
  for (int query = 0; query < floors.merits_size(); ++query) {
    const double floor = floors.merits(query);
    for (uint32_t row = all.offsets[query]; row < all.offsets[query + 1] && merits[row] >= floor; ++row) {
      if (merits[row] > floor || !LosesTie(floors, query, ids, row, positions[row])) rows.push_back(row);
    }
    above.offsets[query + 1] = rows.size();
  }
  above.rows = Take(all.rows, ToArray(std::move(rows)));
  return above;
}

}  // namespace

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
  kept.block = block;
  kept.queries = of_tile;
  kept.thresholds = std::move(thresholds);
  kept.answers = kept.recent = {Candidates::None(queries.size())};
}

RunningAnswers::Kept& RunningAnswers::At(uint32_t block) const {
  const std::lock_guard lock(mutex_);
  return blocks_.at(block);
}

Answers RunningAnswers::AnswersOf(uint32_t block) {
  Kept& kept = At(block);
  const std::lock_guard lock(kept.mutex);
  return AllOf(kept);
}

void RunningAnswers::Search(uint32_t block, const StripeLog& stripe,
                            const std::function<Candidates(const TileInput&)>& score,
                            const std::function<void(const Answers&)>& take) const {
  Kept& kept = At(block);
  const auto known = [&kept](size_t first, size_t count) {
    const std::lock_guard lock(kept.mutex);
    return kept.answers.best.Slice(first, count);
  };
  const size_t queries = kept.queries.size();
  const uint64_t room = plan_.bounds().answer_bytes() / plan_.layout().reads_per_worker() / 2;
  std::vector<Candidates> spans;
  uint64_t bytes = 0;
  for (size_t first = 0, count = plan_.layout().span_rows(); first < queries;) {
    count = std::min(count, queries - first);
    const TileInput tile{
        .queries = {kept.queries.batch->Slice(static_cast<int64_t>(first), static_cast<int64_t>(count))},
        .floors = FloorsOf(known(first, count), NeighboursSought(plan_.spec()),
                           std::span(kept.thresholds).subspan(first, count))};
    if (AreCrowded(plan_, count, spans.emplace_back(score(tile)))) {
      spans.pop_back();
      count /= 2;
      continue;
    }
    first += count;
    bytes += Answers{spans.back()}.bytes();
    if (bytes == 0 || (bytes <= room && first < queries)) continue;
    spans.push_back(Candidates::None(queries - first));
    Answers found{Concatenate(std::exchange(spans, {Candidates::None(first)}))};
    bytes = 0;
    if (!plan_.spec().base().columns().empty()) {
      const Positions positions = PositionsOf(found.best);
      found.carried = stripe.CarriedColumns(std::vector(positions.begin(), positions.end()));
    }
    take(found);
  }
}

void RunningAnswers::Add(uint32_t block, uint32_t task, const Answers& found) {
  Kept& kept = At(block);
  const std::lock_guard lock(kept.mutex);
  kept.tasks.insert(task);
  Replace(kept, kept.answers, Merge(kept.recent, {&found, 1}, NeighboursSought(plan_.spec())));
  const bool waits = Pays("recent answers", kAnswersPerRecent * kept.recent.bytes() < kept.answers.bytes());
  NoteShortcut("recent answers", waits);
  if (!waits) AllOf(kept);
}

const Answers& RunningAnswers::AllOf(Kept& kept) {
  if (kept.recent.best.size() > 0)
    Replace(kept, Merge(kept.answers, {&kept.recent, 1}, NeighboursSought(plan_.spec())),
            {Candidates::None(kept.queries.size())});
  return kept.answers;
}

void RunningAnswers::Replace(Kept& kept, Answers answers, Answers recent) {
  kept.answers = std::move(answers);
  kept.recent = std::move(recent);
  const uint64_t bytes = kept.answers.bytes() + kept.recent.bytes();
  bytes_ += bytes - kept.bytes.exchange(bytes);
}

void RunningAnswers::DepositAll(Kept& kept) {
  if (kept.bytes == 0) return;
  Deposit deposit = depositor_.Cut(kept.block, AllOf(kept));
  deposit.mutable_tasks()->Assign(kept.tasks.begin(), kept.tasks.end());
  kept.deposits.push_back(std::move(deposit));
  kept.tasks.clear();
  const Answers none{Candidates::None(kept.queries.size())};
  Replace(kept, none, none);
}

void RunningAnswers::MakeRoom() {
  while (bytes_ + depositor_.waiting_bytes() > plan_.bounds().answer_bytes()) {
    if (depositor_.StoreOne()) continue;
    std::unique_lock all(mutex_);
    Kept& largest =
        *std::ranges::max_element(blocks_, {}, [](const Kept& kept) { return kept.bytes.load(); });
    all.unlock();
    const std::lock_guard lock(largest.mutex);
    // A deposit takes the floors along, and a merge may make it needless.
    AllOf(largest);
    if (bytes_ > plan_.bounds().answer_bytes()) DepositAll(largest);
  }
}

void RunningAnswers::NoteMet(uint32_t task) {
  const std::lock_guard lock(mutex_);
  met_.insert(task);
}

ReaderAnswers RunningAnswers::Above(uint32_t block, const Floors& floors, uint64_t most_bytes,
                                    uint64_t identity) {
  // The tasks are taken first, so that the answers cover at least those.
  std::unique_lock all(mutex_);
  const std::vector<uint32_t> met(met_.begin(), met_.end());
  all.unlock();
  Kept& kept = At(block);
  std::unique_lock lock(kept.mutex);
  const Answers& known = AllOf(kept);
  Answers above = known.Only(ThoseAbove(known.best, floors));
  if (above.bytes() > most_bytes) {
    above = {Candidates::None(kept.queries.size())};
    DepositAll(kept);
  }
  ReaderAnswers sealed = SealAnswers(above, identity);
  sealed.mutable_deposits()->Assign(kept.deposits.begin(), kept.deposits.end());
  lock.unlock();
  while (!sealed.deposits().empty() && depositor_.StoreOne()) {
  }
  sealed.mutable_tasks()->Assign(met.begin(), met.end());
  return sealed;
}

}  // namespace nearjoin
