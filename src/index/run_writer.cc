#include "index/run_writer.h"

#include <algorithm>
#include <format>
#include <ranges>
#include <utility>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/free_memory.h"
#include "base/hash.h"
#include "base/ragged.h"
#include "delta/deletion_vector.h"
#include "index/codes.h"
#include "index/folding.h"
#include "index/index_planner.h"
#include "index/moves.h"
#include "index/row_digests.h"
#include "index/row_matching.h"
#include "index/source_rows.h"
#include "index/stored_run.h"
#include "partition/task_io.h"
#include "plan/folders.h"
#include "plan/spec.h"
#include "table/parquet/parquet_writer.h"

namespace nearjoin {
namespace {

// By list and then source row, so that a file does not depend on the order in which its rows arrived.
Batch Sorted(const Batch& rows) {
  const auto lists = ValuesOf<uint32_t>(*rows, kIndexList);
  const std::vector<uint32_t> by_number = OrderOf(ValuesOf<uint64_t>(*rows, kIndexSourceRow));
  const auto [lowest, highest] = std::ranges::minmax(lists);
  Pool this_thread;
  Ragged<uint32_t> by_list = GroupByKey(
      by_number.size(), highest - lowest + 1, this_thread,
      [&](size_t rank, const auto& emit) { emit(lists[by_number[rank]] - lowest, by_number[rank]); });
  return Take(rows, ToArray(std::move(by_list.values)));
}

Batch WithDigests(const Batch& rows) {
  arrow::ArrayVector columns = rows->columns();
  RowDigests digests = DigestRows(Rows{KeepColumns(rows, kIndexVector, 1)}.vectors(),
                                  std::span(columns).subspan(kIndexAttributes));
  for (std::vector<uint64_t>* half : {&digests.high, &digests.low})
    columns.push_back(Unwrap(ToArray(std::move(*half))->View(arrow::int64())));
  return ToBatch(std::move(columns));
}

// The plan has no room for the copies that Parquet's writer makes of a page, which holds at least one value.
void RequireRoom(const Plan& plan, const std::vector<Batch>& batches, bool is_alone) {
  constexpr uint64_t kCopiesOfPage = 3;  // Encoded, with its levels, and compressed.
  constexpr uint64_t kUsualPageBytes = kMiB;
  uint64_t bytes = 0;
  uint64_t longest = 0;
  for (const Batch& rows : batches) {
    bytes += BytesToCopy(rows);
    for (const uint64_t row : BytesOfEachRow(*rows)) longest = std::max(longest, row);
  }
  const uint64_t spare = plan.fleet().memory_bytes() / 8 / std::max(plan.layout().blocks_per_worker(), 1U);
  if (longest <= kUsualPageBytes || kCopiesOfPage * longest <= spare) return;
  // The rows are sorted, and then encoded.
  const uint64_t needed = 2 * bytes + kCopiesOfPage * longest;
  const uint64_t lacking = is_alone ? MemoryClaim(needed).lacking_bytes().value_or(0) : needed;
  if (lacking == 0) return;
  throw NoRoom(
      ErrorKind::kUsage,
      std::format("the job does not fit: it needs {} MiB to write a row of {} MiB with its neighbours, and "
                  "has {} MiB for that",
                  DivideUp(needed, kMiB), longest / kMiB, (needed - std::min(needed, lacking)) / kMiB),
      "raise --memory, or leave that column out of --base-columns");
}

// Every batch of rows here has the columns of IndexColumn.
class RunWriter {
 public:
  RunWriter(const Plan& plan, uint32_t run, uint64_t attempt, const IndexFiles& files, Store& store,
            Receipt& receipt)
      : plan_(plan),
        run_(run),
        attempt_(attempt),
        files_(files),
        store_(store),
        receipt_(receipt),
        source_rows_(plan.base(), plan.index().manifest().first_source_rows()),
        vectors_(CompanionFolder(plan), Hash(run, attempt)) {}

  void Add(const Rows& gathered) {
    Account(gathered.positions());
    std::vector<uint32_t> lists(gathered.size());
    std::ranges::transform(KeysOf(*gathered.batch), lists.begin(), ListOfKey);
    std::vector<uint64_t> numbers(gathered.size());
    std::ranges::transform(gathered.positions(), numbers.begin(),
                           [&](uint64_t position) { return source_rows_.At(position); });
    arrow::ArrayVector columns{ToArray(std::move(lists)), ToArray(std::move(numbers)),
                               gathered.batch->column(Rows::kVector)};
    for (const int place : PlacesOfAttributes(plan_.base()))
      columns.push_back(gathered.batch->column(Rows::kId + place));
    unwritten_.push_back(ToBatch(std::move(columns)));
  }

  // Keeps what it can of the earlier index's run, and leaves the rest to be written.
  void Refresh(const Batch& moved_rows) {
    const StoredRun run(plan_, run_, files_, store_, *receipt_.mutable_counters());
    if (run.files().empty()) return;
    const Batch source_rows = run.ReadSourceRows();
    const auto stored = ValuesOf<uint64_t>(*source_rows, 0);
    std::vector<uint64_t> present = run.PresentSourceRows(stored);
    // A stored row whose base file is gone is removed, unless it is found to have moved.
    for (uint64_t& number : present) {
      if (!source_rows_.PositionOf(number)) number = kRemoved;
    }
    if (moved_rows) ApplyVerdicts(*moved_rows, present);

    uint64_t kept_rows = 0;
    for (const DataFile& file : run.files() | std::views::take(CountKept(run, present))) {
      Keep(file, std::span(present).subspan(kept_rows, file.rows()));
      kept_rows += file.rows();
    }
    if (!vectors_.bytes().empty()) WriteBeside(vectors_.name(), vectors_.bytes());
    WriteMoves(stored.first(kept_rows), present);
    if (kept_rows < present.size())
      Rewrite(run.ReadRowsFrom(kept_rows), std::span(present).subspan(kept_rows));
  }

  void Finish(const Matrix& centroids, bool is_alone) {
    if (unwritten_.empty()) return;
    RequireRoom(plan_, unwritten_, is_alone);
    Batch rows = Concatenate(std::exchange(unwritten_, {}));
    if (rows->num_rows() == 0) return;
    rows = WithDigests(Sorted(rows));
    const auto lists = ValuesOf<uint32_t>(*rows, kIndexList);
    CountAsHeld(ValuesOf<uint64_t>(*rows, kIndexSourceRow));
    const uint64_t bytes = BytesToCopy(rows);
    auto schema = IndexSchema(plan_.base());
    if (HasCodes(plan_.base())) {
      schema = Unwrap(schema->SetField(rows->num_columns(), SetApart(*schema->fields().back())));
      const Matrix vectors = Rows{KeepColumns(rows, kIndexVector, 1)}.vectors();
      rows = Unwrap(rows->AddColumn(rows->num_columns(), kCodeColumn,
                                    CodeColumn(MetricOf(plan_.spec()), vectors, lists, centroids)));
    }
    const IndexFileName name{run_, lists.front(), lists.back(), lists.size(), RowsPerGroup(*rows), bytes};
    WrittenPart written;
    files_.Write(store_, [&](Store& store) {
      written = WritePart(store, plan_, name.Format(attempt_), *rows, schema);
    });
    written.part.set_stats(name.Stats());
    written.AddTo(receipt_);
  }

 private:
  void Account(std::span<const uint64_t> positions) {
    receipt_.set_balance(receipt_.balance() - SumOfPositions(positions));
  }

  void CountAsHeld(std::span<const uint64_t> source_rows) {
    receipt_.set_index_balance(receipt_.index_balance() - SumOfPositions(source_rows));
  }

  void ApplyVerdicts(const arrow::RecordBatch& moved_rows, std::vector<uint64_t>& present) {
    const auto rows = ValuesOf<uint32_t>(moved_rows, kVerdictRow);
    const auto positions = ValuesOf<uint64_t>(moved_rows, kVerdictPosition);
    Account(positions);
    for (size_t verdict = 0; verdict < rows.size(); ++verdict)
      present.at(rows[verdict]) = source_rows_.At(positions[verdict]);
  }

  size_t CountKept(const StoredRun& run, const std::vector<uint64_t>& present) const {
    std::vector<uint64_t> rows(run.files().size());
    std::ranges::transform(run.files(), rows.begin(), &DataFile::rows);
    const uint64_t removed_rows = std::ranges::count(present, kRemoved);
    const uint64_t new_rows = unwritten_.empty() ? 0 : unwritten_[0]->num_rows();
    return FilesToKeep(plan_.index(), {run_, rows, removed_rows, new_rows});
  }

  // A deletion vector lasts as long as its job's companions, so each refresh writes it again.
  void Keep(const DataFile& file, std::span<const uint64_t> present) {
    std::vector<uint64_t> removed;
    for (uint64_t row = 0; row < present.size(); ++row) {
      if (present[row] == kRemoved) {
        removed.push_back(row);
      } else {
        CountAsHeld(present.subspan(row, 1));
      }
    }
    if (removed.size() == present.size()) return;
    Part part;
    part.set_path(file.url().substr(plan_.spec().out().size() + 1));
    part.set_size(file.size());
    part.set_rows(present.size() - removed.size());
    part.set_stats(IndexFileName::Parse(file.url()).value().Stats());
    if (!removed.empty()) part.set_deletion_vector(vectors_.Add(removed));
    *receipt_.add_parts() = std::move(part);
  }

  void WriteMoves(std::span<const uint64_t> stored, std::span<const uint64_t> present) {
    Moves moves;
    for (size_t row = 0; row < stored.size(); ++row) {
      if (present[row] == stored[row] || present[row] == kRemoved) continue;
      moves.from.push_back(stored[row]);
      moves.to.push_back(present[row]);
    }
    if (moves.from.empty()) return;
    const std::string bytes = EncodeMoves(std::move(moves));
    WriteBeside(MovesFileName{run_, Hash(bytes)}.Format(), bytes);
  }

  void WriteBeside(const std::string& name, const std::string& bytes) {
    WriteCompanion(store_, plan_, name, bytes, receipt_);
    files_.KeepCompanion(store_, PartRoot(plan_) + "/" + receipt_.parts().rbegin()->path(), bytes);
  }

  void Rewrite(const Batch& stored, std::span<const uint64_t> present) {
    std::vector<uint32_t> live;
    std::vector<uint64_t> numbers;
    for (uint32_t row = 0; row < present.size(); ++row) {
      if (present[row] == kRemoved) continue;
      live.push_back(row);
      numbers.push_back(present[row]);
    }
    arrow::ArrayVector columns = Take(stored, ToArray(std::move(live)))->columns();
    columns[kIndexSourceRow] = ToArray(std::move(numbers));
    unwritten_.push_back(ToBatch(std::move(columns)));
  }

  const Plan& plan_;
  uint32_t run_;
  uint64_t attempt_;
  const IndexFiles& files_;
  Store& store_;
  Receipt& receipt_;
  SourceRows source_rows_;
  delta::DeletionVectorFile vectors_;
  std::vector<Batch> unwritten_;  // Any rows from the base come first.
};

// A spare task's keys follow those of its run's own task.
uint32_t RunOfSpare(const Plan& plan, const StoredDeal& deal, uint32_t task) {
  auto part = std::ranges::find(deal.part_of_run(), task);
  while (*part >= RunsOf(plan)) --part;
  return *part;
}

}  // namespace

void WriteRun(const Plan& plan, uint32_t task, const Broadcasts& broadcasts, std::span<const Batch> inputs,
              uint64_t attempt, const IndexFiles& files, Store& store, Receipt& receipt, bool is_alone) {
  if (task >= RunsOf(plan) && inputs.empty()) return;
  const bool is_spare = task >= RunsOf(plan) && KeepsRuns(plan, broadcasts);
  const Batch moved_rows = !is_spare && MatchesRows(plan, broadcasts) ? inputs.front() : nullptr;
  RunWriter writer(plan, is_spare ? RunOfSpare(plan, broadcasts.base_deal->stored(), task) : task, attempt,
                   files, store, receipt);
  for (const Batch& gathered : inputs.subspan(moved_rows ? 1 : 0)) {
    if (gathered->num_rows() > 0) writer.Add({gathered});
  }
  if (!is_spare && KeepsRuns(plan, broadcasts)) writer.Refresh(moved_rows);
  writer.Finish(CentroidsOf(broadcasts.lists().tree()), is_alone);
}

}  // namespace nearjoin
