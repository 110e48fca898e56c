#include "index/run_writer.h"

#include <arrow/type.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/arrow_status.h"
#include "base/ragged.h"
#include "index/changes.h"
#include "index/index_format.h"
#include "index/index_planner.h"
#include "index/row_matching.h"
#include "index/source_rows.h"
#include "partition/task_io.h"
#include "table/file/columns.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// A run is written afresh once its removed rows, or those outside its largest file, pass these shares.
constexpr double kMostRemovedShare = 1.0 / 8;
constexpr double kMostScatteredShare = 1.0 / 4;
// Until then its small files are merged into one whenever there would be more.
constexpr size_t kMostSmallFiles = 4;

// For each of an index's attributes, its place among the base's.
std::vector<int> PlacesOfAttributes(const Snapshot& base) {
  const auto attributes = AttributeSchema(base);
  std::vector<int> places;
  // Row ids have a name too, which a carried column may share.
  for (const std::string& name : IndexAttributes(base))
    places.push_back(std::ranges::max(attributes->GetAllFieldIndices(name)));
  return places;
}

// Every batch here has the columns of IndexColumn.
class RunWriter {
 public:
  RunWriter(const Plan& plan, uint32_t run, uint64_t attempt, Store& store, Receipt& receipt)
      : plan_(plan),
        earlier_(plan.index().earlier()),
        run_(run),
        attempt_(attempt),
        store_(store),
        receipt_(receipt),
        source_rows_(plan.base(), plan.index().manifest().first_source_rows()),
        places_(PlacesOfAttributes(plan.base())) {}

  void Add(const Rows& gathered) {
    std::vector<uint32_t> lists(gathered.size());
    std::ranges::transform(KeysOf(*gathered.batch), lists.begin(), ListOfKey);
    std::vector<uint64_t> numbers(gathered.size());
    std::ranges::transform(gathered.positions(), numbers.begin(),
                           [&](uint64_t position) { return source_rows_.At(position); });
    arrow::ArrayVector columns{ToArray(std::move(lists)), ToArray(std::move(numbers)),
                               gathered.batch->column(Rows::kVector)};
    for (const int place : places_) columns.push_back(gathered.batch->column(Rows::kId + place));
    unwritten_.push_back(Sorted(ToBatch(std::move(columns))));
  }

  // Keeps what it can of the earlier index's run, and leaves the rest to be written.
  void Refresh() {
    for (int file = 0; file < earlier_.run_of_file_size(); ++file) {
      if (earlier_.run_of_file(file) == run_) kept_.push_back(&earlier_.table().files(file));
    }
    if (kept_.empty()) return;
    std::ranges::stable_sort(kept_, std::greater(), &DataFile::rows);
    changes_ = ReadChanges(store_, earlier_.changes_urls(static_cast<int>(run_)));
    Batch stored;
    if (plan_.index().drops_files()) {
      stored = Read(kept_);
      FindChanges(*stored);
    }

    double rows = unwritten_.empty() ? 0 : static_cast<double>(unwritten_.front()->num_rows());
    const size_t small_files = kept_.size() - (rows > 0 ? 0 : 1);
    for (const DataFile* file : kept_) rows += static_cast<double>(file->rows());
    if (static_cast<double>(RemovedRows()) > kMostRemovedShare * rows ||
        rows - static_cast<double>(kept_.front()->rows()) > kMostScatteredShare * rows) {
      if (!stored) stored = Read(kept_);
      unwritten_.push_back(WithChangesApplied(stored));
      kept_.clear();
      changes_.clear();
    } else if (small_files > kMostSmallFiles) {
      unwritten_.push_back(Read(std::span(kept_).subspan(1)));
      kept_.resize(1);
    }
  }

  void Finish() {
    for (const DataFile* file : kept_) {
      Part& part = *receipt_.add_parts();
      part.set_path(file->url().substr(earlier_.table().spec().url().size() + 1));
      part.set_size(file->size());
      part.set_rows(file->rows());
      part.set_stats(IndexFileName::Parse(file->url())->Stats());
    }
    if (!changes_.empty()) {
      WriteCompanion(store_, plan_, ChangesFileName{run_, RemovedRows()}.Format(), EncodeChanges(changes_),
                     receipt_);
    }
    if (unwritten_.empty()) return;
    Batch rows = Concatenate(std::exchange(unwritten_, {}));
    if (rows->num_rows() == 0) return;
    rows = Sorted(rows);
    const auto lists = ValuesOf<uint32_t>(*rows, kIndexList);
    const IndexFileName name{run_, lists.front(), lists.back()};
    Part& part = *receipt_.add_parts() =
        WritePart(store_, plan_, name.Format(attempt_), *rows, IndexSchema(plan_.base()));
    part.set_stats(name.Stats());
  }

 private:
  // By list and then source row, so that a file does not depend on the order in which its rows arrived.
  static Batch Sorted(const Batch& rows) {
    const auto lists = ValuesOf<uint32_t>(*rows, kIndexList);
    const auto numbers = ValuesOf<uint64_t>(*rows, kIndexSourceRow);
    const auto key_of = [&](size_t row) { return std::pair(lists[row], numbers[row]); };
    if (std::ranges::is_sorted(std::views::iota(size_t{0}, lists.size()), {}, key_of)) return rows;
    const std::vector<uint32_t> by_number = OrderOf(numbers);
    const auto [lowest, highest] = std::ranges::minmax(lists);
    Pool this_thread;
    Ragged<uint32_t> by_list = GroupByKey(
        by_number.size(), highest - lowest + 1, this_thread,
        [&](size_t rank, const auto& emit) { emit(lists[by_number[rank]] - lowest, by_number[rank]); });
    return Take(rows, ToArray(std::move(by_list.values)));
  }

  // In the types that the same rows have when they are read from the base.
  Batch Read(std::span<const DataFile* const> files) const {
    const auto attributes = AttributeSchema(plan_.base());
    std::vector<Batch> batches;
    for (const DataFile* file : files) {
      arrow::ArrayVector columns =
          ReadStoredRows(store_, earlier_, RangeOf(file->first_position(), file->rows()))->columns();
      for (int column = kIndexAttributes; const int place : places_) {
        const arrow::Field& field = *attributes->field(place);
        columns[column] = Cast(columns[column], place == 0 ? table::HeldIdType(field, plan_.spec().out())
                                                           : table::HeldType(field.type()));
        ++column;
      }
      batches.push_back(ToBatch(std::move(columns)));
      Counters& counters = *receipt_.mutable_counters();
      counters.set_bytes_read(counters.bytes_read() + BytesOf(batches.back()));
    }
    return Concatenate(batches);
  }

  uint64_t RemovedRows() const { return std::ranges::count(changes_ | std::views::values, kRemoved); }

  uint64_t PresentNumberOf(uint64_t source_row) const {
    const auto change = changes_.find(source_row);
    return change == changes_.end() ? source_row : change->second;
  }

  // A stored row whose base file is gone either stands for an equal new row, or is removed.
  void FindChanges(const arrow::RecordBatch& stored) {
    const auto numbers = ValuesOf<uint64_t>(stored, kIndexSourceRow);
    std::vector<uint32_t> vacant;
    for (uint32_t row = 0; row < numbers.size(); ++row) {
      if (source_rows_.PositionOf(PresentNumberOf(numbers[row]))) continue;
      vacant.push_back(row);
      changes_[numbers[row]] = kRemoved;
    }
    if (unwritten_.empty()) return;
    Batch& incoming = unwritten_.front();
    const std::vector<uint32_t> matches = MatchRows(*incoming, stored, vacant);
    const auto new_numbers = ValuesOf<uint64_t>(*incoming, kIndexSourceRow);
    std::vector<uint32_t> unmatched;
    for (uint32_t row = 0; row < matches.size(); ++row) {
      if (matches[row] == kNoMatch) {
        unmatched.push_back(row);
      } else {
        changes_[numbers[matches[row]]] = new_numbers[row];
      }
    }
    incoming = Take(incoming, ToArray(std::move(unmatched)));
  }

  Batch WithChangesApplied(const Batch& stored) const {
    std::vector<uint32_t> live;
    std::vector<uint64_t> numbers;
    for (uint32_t row = 0; const uint64_t number : ValuesOf<uint64_t>(*stored, kIndexSourceRow)) {
      if (const uint64_t present = PresentNumberOf(number); present != kRemoved) {
        live.push_back(row);
        numbers.push_back(present);
      }
      ++row;
    }
    arrow::ArrayVector columns = Take(stored, ToArray(std::move(live)))->columns();
    columns[kIndexSourceRow] = ToArray(std::move(numbers));
    return ToBatch(std::move(columns));
  }

  const Plan& plan_;
  const IndexInput& earlier_;
  uint32_t run_;
  uint64_t attempt_;
  Store& store_;
  Receipt& receipt_;
  SourceRows source_rows_;
  std::vector<int> places_;

  std::vector<const DataFile*> kept_;  // Of the earlier index, the largest first.
  Changes changes_;                    // The changes to the rows in those files.
  std::vector<Batch> unwritten_;       // Any rows from the base come first.
};

}  // namespace

void WriteRun(const Plan& plan, uint32_t run, const Findings& findings, const Batch& gathered,
              uint64_t attempt, Store& store, Receipt& receipt) {
  RunWriter writer(plan, run, attempt, store, receipt);
  if (gathered && gathered->num_rows() > 0) writer.Add({gathered});
  if (KeepsRuns(plan, findings)) writer.Refresh();
  writer.Finish();
}

}  // namespace nearjoin
