#include "index/stored_run.h"

#include <algorithm>
#include <utility>

#include "index/moves.h"
#include "table/file/columns.h"
#include "table/reading/deleted_rows.h"
#include "table/snapshot.h"

namespace nearjoin {

StoredRun::StoredRun(const Plan& plan, uint32_t run, const IndexFiles& index_files, Store& store,
                     Counters& counters)
    : plan_(plan), run_(run), index_files_(index_files), store_(store), counters_(counters) {
  const IndexInput& index = plan.index().earlier();
  std::vector<DataFile> files;
  for (int number = 0; number < index.run_of_file_size(); ++number) {
    if (index.run_of_file(number) != run) continue;
    DataFile& file = files.emplace_back(index.table().files(number));
    file.set_rows(IndexFileName::Parse(file.url()).value().rows);
    file.clear_cuts();
  }
  std::ranges::stable_sort(files, std::greater(), &DataFile::rows);
  const arrow::FieldVector columns = AttributeSchema(index.table())->fields();
  table_ = BlankIndexTable(plan.spec().out(), {columns.begin() + 1, columns.end()}, &plan.base());
  for (DataFile& file : files) {
    deletion_vectors_.push_back(std::exchange(*file.mutable_deletion_vector(), ""));
    AppendFile(table_, std::move(file));
  }
}

Batch StoredRun::ReadDigests() const { return ReadNumbers({kSourceRowColumn, kHighColumn, kLowColumn}); }

Batch StoredRun::ReadSourceRows() const { return ReadNumbers({kSourceRowColumn}); }

std::vector<uint64_t> StoredRun::PresentSourceRows(std::span<const uint64_t> stored) const {
  if (stored.empty()) return {};
  std::vector<uint64_t> present;
  index_files_.Read(store_, [&](Store& store) {
    const Moves moves = ReadMoves(store, plan_.index().earlier().moves_urls(static_cast<int>(run_)));
    // Moves are stored in the order of the rows.
    present.assign(stored.begin(), stored.end());
    for (size_t move = 0; uint64_t& number : present) {
      if (move < moves.from.size() && moves.from[move] == number) number = moves.to[move++];
    }
    for (size_t number = 0; DataFile file : files()) {
      file.set_deletion_vector(deletion_vectors_[number++]);
      for (const uint64_t row : table::DeletedRows(store, table_, file).List())
        present.at(file.first_position() + row) = kRemoved;
    }
  });
  return present;
}

Batch StoredRun::ReadRowsFrom(uint64_t first) const {
  const auto read = [&](Store& store) {
    return ReadStoredRows(store, table_, RangeOf(first, table_.rows() - first));
  };
  arrow::ArrayVector columns = index_files_.ReadRows(store_, counters_, read)->columns();
  const auto attributes = AttributeSchema(plan_.base());
  for (int column = kIndexAttributes; const int place : PlacesOfAttributes(plan_.base())) {
    const arrow::Field& field = *attributes->field(place);
    columns[column] = Cast(columns[column], place == 0 ? table::HeldIdType(field, plan_.spec().out())
                                                       : table::HeldType(field.type()));
    ++column;
  }
  return ToBatch(std::move(columns));
}

Batch StoredRun::ReadNumbers(const std::vector<std::string>& columns) const {
  arrow::FieldVector fields;
  for (const std::string& name : columns) fields.push_back(arrow::field(name, arrow::int64()));
  Snapshot numbers = BlankIndexTable(plan_.spec().out(), fields, nullptr);
  for (const DataFile& file : files()) AppendFile(numbers, file);
  return index_files_.ReadRows(store_, counters_, [&](Store& store) {
    return DropColumns(ReadRows(store, numbers, RangeOf(0, numbers.rows())).batch, 0, Rows::kOthers);
  });
}

}  // namespace nearjoin
