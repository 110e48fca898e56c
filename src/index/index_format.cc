#include "index/index_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arrow/type.h>

#include <algorithm>
#include <format>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

#include "base/checksum.h"
#include "base/error.h"
#include "base/hash.h"
#include "delta/deletion_vector.h"
#include "delta/layout.h"
#include "delta/schema.h"
#include "index/row_sums.h"
#include "partition/task_io.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "table/file/types.h"
#include "table/listing/listing.h"
#include "table/listing/table_format.h"
#include "table/reading/table_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr uint64_t kListsSeal = 1;
// What nearjoin last left in the table.
constexpr const char* kRowsProperty = "nearjoin.rows";
constexpr const char* kFilesProperty = "nearjoin.files";
// The names of the companions that hold moves, with commas between them.
constexpr const char* kMovesProperty = "nearjoin.moves";

std::string NameIn(const std::string& path) { return path.substr(path.rfind('/') + 1); }

std::vector<std::string> WordsOfName(const std::string& path) {
  return absl::StrSplit(NameIn(path), absl::ByAnyChar("-."));
}

// Summed over a table's files and moves. A path is left out, so that an index can be moved.
uint64_t MarkOf(const std::string& path, uint64_t live_rows = 0, const std::string& deletion_vector = "") {
  const std::string hidden = deletion_vector.empty() ? "" : delta::DeletionVectorFileName(deletion_vector);
  return Hash(NameIn(path) + "/" + hidden, live_rows);
}

std::vector<std::string> NamesOfMoves(const delta::Table& table) {
  const auto names = table.properties.find(kMovesProperty);
  if (names == table.properties.end()) return {};
  return absl::StrSplit(names->second, ',', absl::SkipEmpty());
}

// From the log and the files' names alone.
Snapshot OpenByNames(Store& store, const StoredIndex& index, const std::vector<std::string>& attributes,
                     Pool& pool) {
  arrow::FieldVector columns{arrow::field(kSourceRowColumn, arrow::int64()),
                             arrow::field(kCentroidColumn, arrow::int32())};
  const auto schema = IndexSchema(index.manifest.base());
  for (const std::string& name : attributes)
    columns.push_back(arrow::field(name, table::PlainType(schema->GetFieldByName(name)->type())));
  table::Listing listing{.declared = table::Declaration{.version = index.table.version}};
  for (const delta::File& file : index.table.files)
    listing.files.push_back(
        {.object = {.url = file.url, .size = file.size}, .deletion_vector = file.deletion_vector});
  table::PinDeclaredFiles(store, listing, pool);

  Snapshot table = BlankIndexTable(index.url, columns, &index.manifest.base());
  table.set_table_version(index.table.version);
  for (size_t number = 0; number < listing.files.size(); ++number) {
    DataFile file = table::Describe(listing.files[number]);
    // No job writes such a name twice, so a backup's hard link need not count as a change.
    file.clear_changed_ms();
    const IndexFileName name = IndexFileName::Parse(file.url()).value();
    file.set_rows(name.rows - index.table.files[number].deleted_rows);
    // Which rows are hidden is not known here, so such a file's cuts only lie near the ends of its row
    // groups.
    for (uint64_t cut = name.rows_per_group; cut < name.rows; cut += name.rows_per_group)
      file.add_cuts(cut * file.rows() / name.rows);
    AppendFile(table, std::move(file));
  }
  return table;
}

Snapshot OpenByFooters(Store& store, const StoredIndex& index, Pool& pool) {
  TableSpec spec;
  spec.set_url(index.url);
  spec.set_version(index.table.version);
  spec.set_id_column(kSourceRowColumn);
  return OpenSnapshotWithoutVectors(store, spec, pool);
}

// Of the lists or the manifest. Another attempt's would differ both in its content and in its checksum.
bool IsDamagedCopy(const std::string& name, std::string_view stored, std::string_view own) {
  const size_t border = name == kListsFile ? own.size() - sizeof(uint64_t) : own.find(',');
  return stored.starts_with(own.substr(0, border)) != stored.ends_with(own.substr(border));
}

}  // namespace

bool CanBeCarried(const std::string& name) {
  const std::set<std::string> own{kCentroidColumn, kSourceRowColumn, kIndexVectorColumn,
                                  kHighColumn,     kLowColumn,       kCodeColumn};
  return !own.contains(absl::AsciiStrToLower(name));
}

std::shared_ptr<arrow::Schema> IndexSchema(const Snapshot& base) {
  arrow::FieldVector fields{
      arrow::field(kCentroidColumn, arrow::int32()), arrow::field(kSourceRowColumn, arrow::int64()),
      arrow::field(kIndexVectorColumn, arrow::list(base.is_double() ? arrow::float64() : arrow::float32()))};
  const auto attributes = AttributeSchema(base);
  for (const int place : PlacesOfAttributes(base)) {
    const std::string& name = attributes->field(place)->name();
    if (!CanBeCarried(name)) {
      throw Error(ErrorKind::kUsage,
                  std::format("an index has a column '{}' of its own, so it cannot carry one", name),
                  "rename that column in the base, or leave it out");
    }
    fields.push_back(arrow::field(name, attributes->field(place)->type()));
  }
  for (const char* name : {kHighColumn, kLowColumn}) fields.push_back(arrow::field(name, arrow::int64()));
  if (HasCodes(base)) fields.push_back(arrow::field(kCodeColumn, arrow::binary()));
  return delta::StorableSchema(*arrow::schema(std::move(fields)));
}

std::vector<int> PlacesOfAttributes(const Snapshot& base) {
  const auto attributes = AttributeSchema(base);
  std::set<std::string> names;
  std::vector<int> places;
  for (int place = base.has_ids() ? 0 : 1; place < attributes->num_fields(); ++place) {
    if (names.insert(attributes->field(place)->name()).second) places.push_back(place);
  }
  return places;
}

std::shared_ptr<arrow::Field> Carried(const Snapshot& table, const std::string& name) {
  const auto attributes = AttributeSchema(table);
  for (const int place : PlacesOfAttributes(table)) {
    if (attributes->field(place)->name() == name) return attributes->field(place);
  }
  return nullptr;
}

std::string IndexFileName::Format(uint64_t unique) const {
  return std::format("lists-{:06}-{:06}-run-{}-rows-{}-by-{}-bytes-{}-{:016x}", first_list, last_list, run,
                     rows, rows_per_group, bytes, unique);
}

std::optional<IndexFileName> IndexFileName::Parse(const std::string& path) {
  const std::vector<std::string> words = WordsOfName(path);
  IndexFileName name;
  if (words.size() == 13 && words[0] == "lists" && absl::SimpleAtoi(words[1], &name.first_list) &&
      absl::SimpleAtoi(words[2], &name.last_list) && absl::SimpleAtoi(words[4], &name.run) &&
      absl::SimpleAtoi(words[6], &name.rows) && absl::SimpleAtoi(words[8], &name.rows_per_group) &&
      absl::SimpleAtoi(words[10], &name.bytes)) {
    return name;
  }
  return std::nullopt;
}

std::string MovesFileName::Format() const { return std::format("_moves-run-{}-{:016x}.parquet", run, hash); }

std::optional<MovesFileName> MovesFileName::Parse(const std::string& path) {
  const std::vector<std::string> words = WordsOfName(path);
  MovesFileName name;
  if (words.size() == 5 && words[0] == "_moves" && absl::SimpleAtoi(words[2], &name.run) &&
      absl::SimpleHexAtoi(words[3], &name.hash))
    return name;
  return std::nullopt;
}

std::string IndexFileName::Stats() const {
  nlohmann::json stats;
  stats["minValues"][kCentroidColumn] = first_list;
  stats["maxValues"][kCentroidColumn] = last_list;
  stats["nullCount"][kCentroidColumn] = 0;
  return stats.dump();
}

std::map<std::string, std::string> IndexProperties(const Outcome& outcome) {
  uint64_t marks = 0;
  std::vector<std::string> moves;
  for (const Part& part : outcome.parts()) {
    if (!part.is_companion()) marks += MarkOf(part.path(), part.rows(), part.deletion_vector());
    if (MovesFileName::Parse(part.path())) marks += MarkOf(moves.emplace_back(NameIn(part.path())));
  }
  return {{kRowsProperty, std::to_string(outcome.status().report().result_rows())},
          {kFilesProperty, std::to_string(marks)},
          {kMovesProperty, absl::StrJoin(moves, ",")}};
}

bool HasEarlierFormat(const StoredIndex& index) {
  return index.manifest.format_version() < kFirstUsableIndexVersion;
}

bool IsIntact(const StoredIndex& index) {
  uint64_t rows = 0;
  uint64_t marks = 0;
  for (const delta::File& file : index.table.files) {
    const auto name = IndexFileName::Parse(file.url);
    if (!name || std::cmp_greater_equal(name->run, index.manifest.run_keys_size())) return false;
    rows += name->rows - file.deleted_rows;
    marks += MarkOf(file.url, name->rows - file.deleted_rows, file.deletion_vector);
  }
  for (const std::string& name : NamesOfMoves(index.table)) marks += MarkOf(name);
  const auto left = index.table.properties.find(kFilesProperty);
  return left != index.table.properties.end() && left->second == std::to_string(marks) &&
         HasRowsOfEachFile(index.manifest) && rows == TotalOf(index.manifest).rows();
}

std::optional<StoredIndex> FindIndex(Store& store, const std::string& url, std::optional<int64_t> version) {
  auto table = delta::ReadTable(store, url, version);
  if (!table || !table->properties.contains(delta::kCompanionsProperty)) return std::nullopt;
  const std::string folder = NormalizeUrl(url + "/" + table->properties.at(delta::kCompanionsProperty));
  StoredIndex index{.url = url, .table = std::move(*table), .companions = folder};
  // A RESTORE can bring back a version whose companions have been cleaned up.
  if (!ReadRecord(store, folder + "/" + kManifestFile, index.manifest)) return std::nullopt;
  if (index.manifest.first_source_rows_size() != index.manifest.base().files_size()) {
    throw Error(ErrorKind::kInput, std::format("the index's {}/{} is damaged", folder, kManifestFile),
                "build the index again, in a new folder");
  }
  return index;
}

std::string SealLists(const StoredLists& lists) { return Seal(lists.SerializeAsString(), kListsSeal); }

StoredLists ReadLists(Store& store, const std::string& url) {
  std::string sealed = store.Get(url).value_or("");
  try {
    StoredLists lists;
    Require(lists.ParseFromString(Unseal(std::move(sealed), kListsSeal)), "lists");
    return lists;
  } catch (const Error&) {
    throw Error(ErrorKind::kInput, std::format("the lists in {} are missing or damaged", url), kRebuildHint);
  }
}

IndexInput OpenIndex(Store& store, const StoredIndex& index, const std::vector<std::string>& attributes,
                     Pool& pool) {
  IndexInput input;
  input.set_gives_rows(IsIntact(index));
  *input.mutable_table() =
      input.gives_rows() ? OpenByNames(store, index, attributes, pool) : OpenByFooters(store, index, pool);
  input.set_lists(index.manifest.lists());
  input.set_has_drifted(index.manifest.has_drift());
  input.set_lists_url(index.companions + "/" + kListsFile);
  if (!input.gives_rows()) return input;

  *input.mutable_run_keys() = index.manifest.run_keys();
  for (const DataFile& file : input.table().files()) {
    const IndexFileName name = IndexFileName::Parse(file.url()).value();
    input.add_run_of_file(name.run);
    input.add_bytes_of_file(__uint128_t{name.bytes} * file.rows() / std::max<uint64_t>(name.rows, 1));
  }
  std::vector<std::string> moves(input.run_keys_size());
  for (const std::string& name : NamesOfMoves(index.table))
    moves.at(MovesFileName::Parse(name).value().run) = index.companions + "/" + name;
  input.mutable_moves_urls()->Assign(moves.begin(), moves.end());
  return input;
}

bool HasOtherRows(const StoredIndex& index, const IndexInput& opened) {
  const auto rows = index.table.properties.find(kRowsProperty);
  return rows != index.table.properties.end() && rows->second != std::to_string(opened.table().rows());
}

bool MayLackInvalidRows(const Snapshot& indexed, const IndexInput& opened) {
  return indexed.spec().skip_invalid() && opened.table().rows() < RowsToRead(indexed);
}

Batch ReadStoredRows(Store& store, const Snapshot& table, const RowRange& range) {
  const arrow::ArrayVector read = ReadRows(store, table, range).batch->columns();
  arrow::ArrayVector columns{Cast(read[Rows::kOthers + 1], arrow::uint32()),
                             Cast(read[Rows::kOthers], arrow::uint64()), read[Rows::kVector]};
  columns.insert(columns.end(), read.begin() + Rows::kOthers + 2, read.end());
  return ToBatch(std::move(columns));
}

Snapshot BlankIndexTable(const std::string& url, const arrow::FieldVector& columns, const Snapshot* base) {
  Snapshot table;
  table.mutable_spec()->set_url(url);
  arrow::FieldVector attributes{arrow::field("id", arrow::int64())};
  attributes.insert(attributes.end(), columns.begin(), columns.end());
  table.set_attribute_schema(table::SchemaToBytes(attributes));
  if (base == nullptr) return table;
  table.set_vector_column(kIndexVectorColumn);
  table.set_dims(base->dims());
  table.set_is_double(base->is_double());
  return table;
}

void AppendFile(Snapshot& table, DataFile file) {
  file.set_first_position(table.rows());
  table.set_rows(table.rows() + file.rows());
  *table.add_files() = std::move(file);
}

bool WriteCompanion(Store& store, const Plan& plan, const std::string& name, const std::string& bytes,
                    Receipt& receipt) {
  WrittenPart written{.crc = Crc32(bytes)};
  written.part.set_path(std::format("{}/{}", CompanionFolder(plan), name));
  written.part.set_size(bytes.size());
  written.part.set_is_companion(true);
  const std::string url = PartRoot(plan) + "/" + written.part.path();
  const auto first = store.PutIfAbsent(url, bytes) ? std::nullopt : store.Get(url);
  const bool differs = first && *first != bytes;
  const bool stays =
      differs && (name == kListsFile || name == kManifestFile) && !IsDamagedCopy(name, *first, bytes);
  if (stays) {
    written.part.set_size(first->size());
    written.crc = Crc32(*first);
  } else if (differs) {
    store.Put(url, bytes);
  }
  written.AddTo(receipt);
  return !stays;
}

}  // namespace nearjoin
