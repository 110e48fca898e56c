#include "work/work.h"

#include <atomic>
#include <utility>

#include "index/index_planner.h"
#include "join/many_matches.h"
#include "partition/assignment.h"
#include "plan/folders.h"
#include "plan/heritage.h"
#include "work/steps/family.h"

namespace nearjoin {
namespace {

// The page cache costs several times the CPU of large calls to the disk, and repays that where small reads
// share its pages. A lone worker's passes would push each other out of it.
Caching CachingOfChunk(const Plan& plan, const KeyedRows& rows) {
  constexpr uint64_t kBytesWorthARead = kMiB;
  const Layout& layout = plan.layout();
  const uint64_t pieces = uint64_t{layout.passes()} * layout.stripes() * layout.runs_per_stripe();
  const bool is_swept_alone = layout.passes() > 1 && plan.fleet().workers() == 1;
  return is_swept_alone || rows.bytes() >= pieces * kBytesWorthARead ? Caching::kUncached : Caching::kCached;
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

Yield Work::Run(const Task& task, const Broadcasts& broadcasts, const std::vector<Batch>& inputs,
                uint64_t attempt, bool is_at_risk) const {
  const StepKind& kind = KindAt(plan_, task.step());
  Require(kind.run != nullptr, "a task that is not a block");
  const auto way = kind.kind == Step::READ_BASE ? stripes_.MakeWayForRead() : nullptr;
  const auto run_in = [&](ReadingRoom& room) {
    const RunningTask run{{plan_, needs_, task, broadcasts}, *this, inputs, attempt, is_at_risk, room};
    const bool is_known = run.known() && !run.input() && !kind.runs_if_known;
    return Keep(task, is_known ? YieldOf(run.known()) : kind.run(run), broadcasts);
  };
  if (!kind.may_run_alone) return run_in(room_);
  try {
    return large_tasks_.Together([&] { return run_in(room_); });
  } catch (const NoRoom&) {
    ReadingRoom all = ReadingRoom::OfFreeMemory();
    return large_tasks_.Alone([&] { return run_in(all); });
  }
}

Rows Work::RowsOfChunk(uint32_t chunk, ReadingRoom& room, Receipt& receipt) const {
  const RowRange& range = plan_.chunks(static_cast<int>(chunk));
  if (!index_) return ReadAndList(resources_.store, room, plan_, plan_.base(), range, receipt);
  return index_->Read(resources_.store, range, *receipt.mutable_counters());
}

// An index's rows come with their lists.
Batch Work::Listed(const Rows& chunk, const Broadcasts& broadcasts) const {
  if (index_ || !(StripesAreListed(plan_) || plan_.has_index())) return chunk.batch;
  return BaseWithListKeys(plan_, chunk, broadcasts, pool());
}

std::pair<Batch, Receipt> Work::ReadChunk(const Task& task, const Broadcasts& broadcasts) const {
  Receipt receipt;
  *receipt.mutable_task() = task;
  Batch rows = Listed(RowsOfChunk(task.index(), room_, receipt), broadcasts);
  return {std::move(rows), std::move(receipt)};
}

Yield Work::Keep(const Task& task, Yield yield, const Broadcasts& broadcasts) const {
  const Step::Keeping keeping = StepAt(plan_, task.step()).keeping();
  if (keeping == Step::IN_STORE) {
    const std::string url = WorkingFile(plan_, plan_.revision(), task.step(), task.index());
    const uint64_t basis =
        plan_.fingerprint() + (IsBlock(StepAt(plan_, task.step())) ? broadcasts.Deals() : 0);
    const std::string sealed =
        SealBatch(yield.make_product(broadcasts).at(Selection::ROWS).rows(), Hash(url, basis));
    WriteToState(plan_, [&] { resources_.store.PutUnsynced(url, sealed); });
  } else if (keeping == Step::ON_SCRATCH) {
    yield.make_product = [this, in_memory = std::move(yield.make_product),
                          is_swept = KindAt(plan_, task.step()).is_swept](const Broadcasts& later) {
      Product product = in_memory(later);
      for (auto& [table, rows] : product) {
        rows = rows.OnScratch(resources_.scratch, is_swept && table == Selection::ROWS
                                                      ? CachingOfChunk(plan_, rows)
                                                      : Caching::kCached);
      }
      return product;
    };
    const bool awaits_lists = needs_.BroadcastToKeep(task.step()) && !broadcasts.trained;
    if (!awaits_lists) yield.make_product = YieldOf(yield.make_product(broadcasts)).make_product;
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
    for (const SavedAnswers& saved_answers : inherited->carries())
      carries.push_back(
          ReadStored(WorkingFile(plan_, saved_answers.revision(), saved_answers.step(), task.index()),
                     saved_answers.plan_fingerprint() + deals));
    // If one is lost, the task runs after all.
    if (std::ranges::count(carries, nullptr) == 0)
      return KeyedRows(JoinCarries(plan_, *inherited, carries)).Select(selection);
  }
  const Batch rows = ReadStored(WorkingFile(plan_, plan_.revision(), task.step(), task.index()),
                                plan_.fingerprint() + deals);
  return rows ? std::optional(KeyedRows(rows).Select(selection)) : std::nullopt;
}

HeldRows Work::Hold(const std::vector<Batch>& pieces, const Selection& keys,
                    const Broadcasts& broadcasts) const {
  return plan_.layout().values_on_scratch() ? HoldOnScratch(SlicesAmong(pieces, keys), broadcasts)
                                            : HeldRows(SelectAmong(pieces, keys, pool()));
}

HeldRows Work::HoldOnScratch(std::span<const RowSlice> slot, const Broadcasts& broadcasts) const {
  if (plan_.layout().has_elevator()) return {resources_.scratch, slot};
  return {resources_.scratch, slot, OrderOnScratch(plan_, broadcasts, slot)};
}

BuiltStripe Work::BuildStripe(const Partition* final_partition, const Broadcasts& broadcasts, uint32_t stripe,
                              std::vector<HeldRows> slots) const {
  // Of each slot, the first and the last column after the vectors.
  std::vector<Batch> positions(slots.size());
  std::vector<Batch> keys(slots.size());
  pool().ParallelFor(slots.size(), [&](size_t slot) {
    const Batch others = slots[slot].LoadWithoutVectors();
    positions[slot] = KeepColumns(others, 0, 1);
    keys[slot] = KeepColumns(others, others->num_columns() - 1, 1);
  });
  BuiltStripe built;
  for (size_t slot = 0; plan_.layout().exchanges_base() && slot < keys.size(); ++slot)
    built.counts.AddKeys(KeysOf(*keys[slot]));
  keys.clear();
  if (final_partition != nullptr) final_partition->RequireComplete(stripe, built.counts);
  const auto chunks =
      final_partition != nullptr ? final_partition->ChunksOf(stripe) : std::span<const uint32_t>();
  for (size_t slot = 0; TakesEveryRow(plan_) && slot < chunks.size(); ++slot) {
    const RowRange& range = plan_.chunks(static_cast<int>(chunks[slot]));
    const auto rows = ValuesOf<uint64_t>(*positions.at(slot), 0);
    Require(rows.size() == range.count() &&
                std::ranges::all_of(rows, [&](uint64_t row) { return row - range.first() < range.count(); }),
            "a stripe to have the rows of its chunks");
  }
  const uint64_t fingerprint = FingerprintOfStripe(plan_, broadcasts, built.counts, chunks);
  built.stripe = std::make_shared<StripeLog>(plan_, stripe, std::move(slots), std::exchange(positions, {}),
                                             fingerprint, resources_.scratch);
  if (!plan_.layout().has_elevator()) stripes_.CodeForGood(*built.stripe, broadcasts);
  return built;
}

Scored Work::Score(const StripeLog& stripe, const Broadcasts& broadcasts, Step::Kind kind,
                   const TileInput& tile) const {
  std::atomic<uint64_t> from_store = 0;
  std::atomic<uint64_t> from_cache = 0;
  std::optional<Pool> while_wanted;
  Pool& threads = tile.is_wanted != nullptr ? while_wanted.emplace(pool(), *tile.is_wanted) : pool();
  const FetchVectors fetch = [&](std::span<const StoredVector> vectors, char* out) {
    Counters counters;
    index_->Fetch(resources_.store, vectors, out, counters);
    from_store += counters.bytes_read();
    from_cache += counters.bytes_from_cache();
  };
  Scored scored = stripes_.Search(stripe, broadcasts, tile, NeighboursIn(plan_, kind),
                                  [&](const Stripe& piece, const TileInput& input) {
                                    return piece.Score(plan_, kind, input, threads, fetch);
                                  });
  scored.fetched.set_bytes_read(from_store);
  scored.fetched.set_bytes_from_cache(from_cache);
  return scored;
}

}  // namespace nearjoin
