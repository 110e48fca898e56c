// OpenSnapshot: the filter drops partitions, the footers of the other files are read, and those files settle
// the columns' types.
#include "table/opening/open_snapshot.h"

#include <algorithm>
#include <bit>
#include <format>
#include <functional>
#include <unordered_map>

#include "base/count_up.h"
#include "base/hash.h"
#include "base/letter_case.h"
#include "base/reading_room.h"
#include "store/url.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/file/order.h"
#include "table/file/vector_type.h"
#include "table/filter/comparisons.h"
#include "table/listing/file_order.h"
#include "table/listing/managed_folders.h"
#include "table/listing/partition_filter.h"
#include "table/listing/stored_listing.h"
#include "table/listing/table_format.h"
#include "table/opening/dims.h"
#include "table/opening/filter_sample.h"
#include "table/opening/folder_namesakes.h"
#include "table/opening/spellings.h"
#include "table/opening/stretches.h"
#include "table/opening/table_columns.h"
#include "table/packed_files.h"
#include "table/reading/file_filter.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace table {
namespace {

// Cuts and seek points are spaced so that a table has about this many at most.
constexpr uint64_t kMostCuts = 50'000;
constexpr uint64_t kLeastSpacingBytes = 128 << 10;
// Each footer on S3 is a small request that mostly waits, so a large table gets more threads than the caller
// has.
constexpr size_t kFooterThreads = 128;
constexpr size_t kFilesWorthThreads = 4 * kFooterThreads;

constexpr uint64_t kFewFiles = 8;
constexpr size_t kPreviewedFiles = 4;

class SnapshotOpener {
 public:
  SnapshotOpener(Store& store, const ListedTable& table, Pool& pool)
      : store_(store),
        spec_(table.spec),
        pool_(pool),
        listing_(table.listing),
        columns_(ChooseColumns(store, spec_, listing_, table.wants_vectors)),
        has_files_(!listing_.files.empty()),
        ordered_(table.ordered),
        may_pass_(listing_.files.size(), true) {
    *snapshot_.mutable_spec() = WithoutListing(spec_);
    snapshot_.set_vector_column(columns_.vector);
    snapshot_.set_has_ids(columns_.has_ids);
    if (!columns_.has_ids && !IsDeclared()) RequireClearOrder(listing_);
    // In this order, since all folders have a say in the types that the filter sees.
    if (!spec_.where().empty()) FilterByPartition(table.listing.files);
    if (spec_.shares() > 1) KeepShare();
    if (listing_.declared) {
      snapshot_.set_table_format(listing_.declared->format);
      snapshot_.set_table_version(listing_.declared->version);
      snapshot_.set_delta_log_hash(HashOfLog(table.listing));
      DeclareColumns(*listing_.declared);
    }
    for (const FieldPtr& column : listing_.partition_columns) {
      if (std::ranges::count(columns_.attributes, column->name()) > 0)
        snapshot_.add_partition_columns(column->name());
    }
    if (!IsDeclared()) spellings_ = Spellings(spec_, columns_, filter_columns_);
    wanted_bytes_ = WantedBytes();
    spacing_bytes_ = std::max(kLeastSpacingBytes, wanted_bytes_ / kMostCuts);
    // Matches and lengths are counted by reading each file, which many workers must share.
    if (table.facts_generation > 0 && !snapshot_.filters_rows() && !SkipsByLength())
      way_of_reading_ = HashOfWayOfReading(table.facts_generation);
  }

  std::unordered_map<std::string, FileFacts> Recall(const Snapshot& earlier) {
    SurveyedFiles kept;
    if (!way_of_reading_ || !earlier.has_facts() || !Unpack(earlier.facts(), kept) ||
        kept.files_size() != earlier.files_size())
      return {};
    std::unordered_map<uint64_t, int> numbers;
    for (int number = 0; number < kept.files_size(); ++number)
      numbers[kept.files(number).identity()] = number;
    PinDeclaredFiles(store_, listing_, pool_);
    std::unordered_map<std::string, FileFacts> by_url;
    for (size_t index = 0; index < listing_.files.size(); ++index) {
      const auto found = numbers.find(IdentityOf(index));
      if (found == numbers.end()) continue;
      const DataFile& file = earlier.files(found->second);
      *(by_url[file.url()] = kept.files(found->second)).mutable_file() = file;
    }
    return by_url;
  }

  Snapshot OpenColumns() {
    SurveyFiles(CountUpTo(listing_.files.size()));
    CheckShareOfRuledOut(0, 1);
    SettleColumns();
    return std::move(snapshot_);
  }

  Snapshot Open(const SurveyedFiles* surveyed) {
    if (surveyed == nullptr) {
      SurveyFiles(CountUpTo(listing_.files.size()));
      CheckShareOfRuledOut(0, 1);
    } else {
      Require(std::cmp_equal(surveyed->files_size(), listing_.files.size()), "a survey of each file");
      facts_.resize(listing_.files.size());
      for (const FileFacts& facts : surveyed->files()) facts_.at(facts.number()) = facts;
    }
    if (way_of_reading_) KeepFacts();
    SettleColumns();
    SettleVectors(surveyed != nullptr ? Counting::kDone : Counting::kToDo);
    return std::move(snapshot_);
  }

  SurveyedFiles SurveyShare(uint32_t share, uint32_t shares) {
    std::vector<uint32_t> numbers;
    for (uint32_t number = share; number < listing_.files.size(); number += shares) numbers.push_back(number);
    SurveyFiles(numbers);
    CheckShareOfRuledOut(share, shares);
    SurveyedFiles surveyed;
    for (FileFacts& facts : facts_) {
      if ((snapshot_.filters_rows() || SkipsByLength()) && facts.is_wanted()) {
        Snapshot alone = snapshot_;
        *alone.add_files() = facts.file();
        alone.set_rows(facts.file().rows());
        *alone.mutable_pruned() = facts.ruled_out();
        if (snapshot_.filters_rows()) facts.set_matches(CountAllMatches(store_, alone, pool_));
        if (SkipsByLength()) {
          const LengthCounts lengths = CountAllLengths(store_, alone, pool_);
          facts.mutable_counted_lengths()->insert(lengths.begin(), lengths.end());
        }
      }
      *surveyed.add_files() = std::move(facts);
    }
    return surveyed;
  }

  Snapshot Preview() {
    const uint64_t all_bytes = WantedBytes();
    std::vector<uint32_t> wanted = CountUpTo(listing_.files.size());
    std::erase_if(wanted, [&](uint32_t number) { return !may_pass_[number]; });
    std::vector<uint32_t> numbers(std::min(wanted.size(), kPreviewedFiles));
    for (size_t i = 0; i < numbers.size(); ++i)
      numbers[i] = wanted[i * (wanted.size() - 1) / std::max<size_t>(numbers.size() - 1, 1)];
    SurveyFiles(numbers);
    SettleColumns();
    if (!snapshot_.filters_rows()) SettleVectors(Counting::kNone);
    const double scale = static_cast<double>(all_bytes) / std::max<double>(WantedBytes(), 1);
    snapshot_.set_rows(snapshot_.rows() * scale);
    snapshot_.set_attribute_bytes(snapshot_.attribute_bytes() * scale);
    return std::move(snapshot_);
  }

 private:
  // Of matches and lengths: SurveyShare has done it, and a preview needs none.
  enum class Counting { kToDo, kDone, kNone };

  bool IsDeclared() const { return listing_.declared.has_value(); }
  bool CountsDims() const { return !columns_.vector.empty() && spec_.use_dims() == 0; }
  // The dims then decide which rows the job leaves out, so no sample may choose them.
  bool SkipsByLength() const { return spec_.skip_invalid() && CountsDims(); }

  uint64_t HashOfWayOfReading(uint32_t generation) const {
    Snapshot way = snapshot_;
    way.clear_table_version();
    way.clear_delta_log_hash();
    way.mutable_spec()->clear_version();
    way.mutable_spec()->clear_scan();
    way.mutable_spec()->mutable_columns()->Add(columns_.attributes.begin(), columns_.attributes.end());
    // A table that keeps growing would otherwise have ever more cuts.
    uint64_t hash = Hash(std::format("{} {} {}", generation, IsDeclared(), std::bit_width(spacing_bytes_)));
    for (const FieldPtr& column : listing_.partition_columns) hash = Hash(column->name(), hash);
    return Hash(way.SerializeAsString(), hash);
  }

  uint64_t IdentityOf(size_t index) const {
    const ListedFile& file = listing_.files[index];
    uint64_t hash =
        Hash(Describe(file).SerializeAsString(), Hash(may_pass_[index] ? 1 : 0, *way_of_reading_));
    for (const auto& [column, value] : file.partition_values)
      hash = value ? Hash(*value, Hash(column, hash)) : hash;
    return hash;
  }

  bool IsInSnapshot(const FileFacts& facts) const { return !columns_.has_ids || facts.is_wanted(); }

  void KeepFacts() {
    SurveyedFiles kept;
    for (FileFacts facts : facts_) {
      facts.clear_number();
      facts.clear_file();
      if (IsInSnapshot(facts)) *kept.add_files() = std::move(facts);
    }
    *snapshot_.mutable_facts() = Pack(kept);
  }

  void KeepShare() {
    if (!columns_.has_ids) RefuseSharesOfPositions(spec_);
    std::vector<ListedFile> files;
    for (size_t i = spec_.share(); i < listing_.files.size(); i += spec_.shares())
      files.push_back(std::move(listing_.files[i]));
    listing_.files = std::move(files);
    may_pass_.resize(listing_.files.size());
  }

  // Where rows have ids of their own, positions only serve to order them, so files that the filter rules out
  // are dropped.
  void FilterByPartition(std::span<const ListedFile> all_files) {
    const auto filter = SharedFilter(spec_.where());
    filter_columns_ = filter->columns;
    for (const size_t place : OrderedColumns(filter->condition)) ordered_.push_back(filter_columns_[place]);
    PartitionVerdict verdict = FilterPartitions(*filter, listing_, spec_.url());
    if (!IsDeclared()) filtered_folders_ = arrow::Schema(verdict.columns).field_names();
    std::vector<ListedFile> files;
    may_pass_.clear();
    for (size_t i = 0; i < listing_.files.size(); ++i) {
      if (columns_.has_ids && !verdict.may_pass[i]) {
        if (!filtered_folders_.empty()) ruled_out_.push_back(&all_files[i]);
        continue;
      }
      files.push_back(std::move(listing_.files[i]));
      may_pass_.push_back(verdict.may_pass[i]);
    }
    listing_.files = std::move(files);
    if (verdict.is_final) return;

    declared_for_filter_ = std::move(verdict.columns);
    for (const std::string& name : filter_columns_) {
      const FieldPtr column = columns_.Declared(name);
      if (!column || arrow::Schema(declared_for_filter_).GetFieldByName(column->name())) continue;
      const auto is_in_path = [&](const ListedFile& file) {
        return file.partition_values.contains(column->name());
      };
      if (IsDeclared() || std::ranges::any_of(listing_.files, is_in_path)) {
        declared_for_filter_.push_back(arrow::field(column->name(), PlainType(column->type())));
      }
    }
    snapshot_.set_filters_rows(true);
    snapshot_.set_filter_schema(SchemaToBytes(declared_for_filter_));
  }

  void DeclareColumns(const Declaration& declared) {
    std::vector<std::string> names = columns_.attributes;
    if (!columns_.vector.empty()) names.push_back(columns_.vector);
    names.insert(names.end(), filter_columns_.begin(), filter_columns_.end());
    const ColumnTree tree(*declared.schema);
    arrow::FieldVector read;
    for (const std::string& name : names) {
      const int column = tree.Find(name, columns_.schema_url);
      if (column < 0) continue;
      if (const auto what = WhatIsUnreadable(declared.format, *tree.Flat(column))) {
        throw Error(ErrorKind::kInput,
                    std::format("column {} of {} holds {}, which nearjoin cannot read", Quote(name),
                                spec_.url(), *what),
                    "leave the column out, and join it to the result by id afterwards");
      }
      const std::vector<int> places = tree.PlacesOf(column);
      if (std::ranges::count(read, tree.Flat(places[0])) == 0) read.push_back(tree.Flat(places[0]));
      if (places.size() > 1) *snapshot_.add_fields() = tree.PathOf(column);
    }
    for (const std::string& name : TwinColumns(*declared.schema)) snapshot_.add_twin_columns(name);
    if (declared.column_mapping == delta::ColumnMapping::kNone) return;
    snapshot_.set_mapped_schema(SchemaToBytes(read));
    snapshot_.set_maps_by_field_id(declared.column_mapping == delta::ColumnMapping::kId);
  }

  uint64_t WantedBytes() const {
    uint64_t bytes = 0;
    for (size_t i = 0; i < may_pass_.size(); ++i) bytes += may_pass_[i] ? listing_.files[i].object.size : 0;
    return bytes;
  }

  bool AreWorthThreads(size_t files) const {
    return IsS3(spec_.url()) && files >= kFilesWorthThreads && pool_.width() > 1;
  }

  // Drops the other files from the listing.
  void SurveyFiles(std::span<const uint32_t> numbers) {
    const bool are_all = numbers.size() == listing_.files.size();
    const std::vector<bool> may_pass = std::exchange(may_pass_, {});
    for (auto files = std::exchange(listing_.files, {}); const uint32_t number : numbers) {
      listing_.files.push_back(std::move(files[number]));
      may_pass_.push_back(may_pass[number]);
    }
    const bool is_crowded = AreWorthThreads(numbers.size());
    Pool footer_threads(is_crowded ? kFooterThreads : 0);
    Pool& pool = is_crowded ? footer_threads : pool_;
    PinDeclaredFiles(store_, listing_, pool, /*may_list_folders=*/are_all);
    facts_.resize(numbers.size());
    pool.ParallelFor(facts_.size(), [&](size_t i) {
      const bool is_known = !listing_.files[i].facts.empty();
      Require(facts_[i].ParseFromString(listing_.files[i].facts), "a file's facts");
      facts_[i].set_number(numbers[i]);
      if (is_known) return;
      if (way_of_reading_) facts_[i].set_identity(IdentityOf(i));
      facts_[i].set_is_wanted(may_pass_[i]);
      *facts_[i].mutable_file() = Describe(listing_.files[i]);
      NamingFile(listing_.files[i].object.url, [&] { OpenFile(i); });
    });
  }

  void SettleColumns() {
    RequireFilterColumns();
    SettleAttributes();
    spellings_.RequireClear(columns_, listing_, facts_);
    for (const FieldPath& path : spellings_.Fields(store_, columns_, facts_)) *snapshot_.add_fields() = path;
    if (!spec_.where().empty()) RequireFieldsAt(SharedFilter(spec_.where())->quoted_dots, snapshot_);
    NumberRows();
  }

  void OpenFile(size_t index) {
    FileFacts& facts = facts_[index];
    DataFile& file = *facts.mutable_file();
    const Reading reading(ReadingRoom::ForPlanning(), file.url());
    const TableFile opened = TableFile::Identify(store_, snapshot_, file);
    if (!IsDeclared()) RequireUnmarkedFooter(file, *opened.reader().schema());
    file.set_rows(opened.reader().rows() - opened.deleted().size());
    RequireFilteredFoldersFit(listing_.files[index], opened);
    if (opened.reader().rows() == 0 || !facts.is_wanted()) return;
    spellings_.Note(opened.reader().columns(), facts);
    // A table format's types say what its files' values mean.
    for (const std::string& name : ordered_) {
      if (!IsDeclared()) RequireOrder(opened.reader(), name, file.url());
    }
    for (const std::string& name : columns_.attributes) NotePartitionValue(index, opened, name);
    if (snapshot_.filters_rows()) {
      for (const FieldPtr& column : declared_for_filter_) NotePartitionValue(index, opened, column->name());
      for (const std::string& name : filter_columns_) facts.add_has_filter_column(opened.Find(name) >= 0);
      for (const RowRange& part : FileFilter(snapshot_, opened).PartsRuledOut())
        *facts.add_ruled_out() = part;
      facts.set_is_wanted(facts.ruled_out().empty() || facts.ruled_out(0).count() < file.rows());
    }
    if (!facts.is_wanted()) return;
    SurveyFile(opened, file, facts);
    if (snapshot_.filters_rows()) file.set_filter_step_rows(FileFilter(snapshot_, opened).StepRows());
  }

  bool IsId(const std::string& name) const { return columns_.has_ids && name == columns_.attributes[0]; }

  void RequireFilteredFoldersFit(const ListedFile& listed, const TableFile& opened) const {
    for (const std::string& name : filtered_folders_) {
      if (std::ranges::any_of(ordered_, std::bind_front(AreAlikeButForCase, name)))
        RequireOrder(opened.reader(), name, listed.object.url);
      const auto value = listed.partition_values.find(name);
      if (value != listed.partition_values.end() && !IsId(name))
        RequireFolderFitsRows(opened, name, value->second);
    }
  }

  // Any one of them may have another column of its folder's name.
  void CheckShareOfRuledOut(uint32_t share, uint32_t shares) const {
    const size_t files = (ruled_out_.size() + shares - 1 - share) / shares;
    Pool footer_threads(AreWorthThreads(files) ? kFooterThreads : 0);
    Pool& pool = AreWorthThreads(files) ? footer_threads : pool_;
    pool.ParallelFor(files, [&](size_t i) { CheckRuledOut(*ruled_out_[share + i * shares]); });
  }

  // The job does not need this file, so it may be damaged, denied or half written.
  void CheckRuledOut(const ListedFile& listed) const {
    try {
      DataFile file = Describe(listed);
      NamingFile(file.url(), [&] {
        const Reading reading(ReadingRoom::ForPlanning(), file.url());
        RequireFilteredFoldersFit(listed, TableFile::Identify(store_, snapshot_, file));
      });
    } catch (const UnclearColumn&) {
      throw;
    } catch (const NoOrder&) {
      throw;
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) throw;
    }
  }

  // A file that lacks a column which others hold takes its value from its folder, or its manifest, too.
  void NotePartitionValue(size_t index, const TableFile& opened, const std::string& name) {
    const auto& values = listing_.files[index].partition_values;
    const auto value = values.find(name);
    if (value == values.end()) return;
    if (!IsDeclared() && !IsId(name))
      value->second ? RequireFolderFitsRows(opened, name, value->second) : RequireOnlyGaps(opened, name);
    if (!value->second) return;
    const auto is_it = [&](const FieldPtr& column) { return column->name() == name; };
    const bool has_only_partitions = IsDeclared() && snapshot_.table_format() == DELTA;
    if (std::ranges::none_of(listing_.partition_columns, is_it) &&
        (has_only_partitions || opened.Find(name) >= 0))
      return;
    DataFile& file = *facts_[index].mutable_file();
    (*file.mutable_partition_values())[name] = RequireUtf8(*value->second, file.url());
  }

  // In a declared table, a file from before a column was added holds nulls for it.
  int FindNeeded(const TableFile& opened, const std::string& name) const {
    const int column = opened.Find(name);
    if (column >= 0 || IsDeclared()) return column;
    // A struct of nothing but nulls may have no type.
    const int outer = opened.reader().columns().Approach(name, opened.file().url()).column;
    if (outer < 0 || opened.reader().field(outer)->type()->id() != arrow::Type::NA)
      RefuseMissingColumn(*opened.reader().schema(), name, opened.file().url());
    return column;
  }

  void SurveyFile(const TableFile& opened, DataFile& file, FileFacts& facts) const {
    const FileReader& reader = opened.reader();
    uint64_t rows = reader.rows();
    const bool has_vectors = !columns_.vector.empty() && FindNeeded(opened, columns_.vector) >= 0;
    SurveyRequest request{.vector_column = has_vectors ? opened.FindVectors(columns_.vector) : -1,
                          .spacing_bytes = spacing_bytes_,
                          .is_one_of_few = file.size() * kFewFiles >= wanted_bytes_};
    if (request.vector_column >= 0) {
      RequireVectors(*reader.field(request.vector_column), spec_.vector_type(), file.url());
      const arrow::Type::type element = VectorElement(*reader.field(request.vector_column));
      facts.set_is_double(NeedsDouble(element));
      const bool is_packed = IsBinary(*reader.field(request.vector_column));
      facts.set_is_short(
          AreShort(is_packed ? PackedElement(spec_.vector_type()) : element, spec_.vector_type()));
      if (spec_.vector_type() == TableSpec::BITS) facts.set_bits_are_signed(element == arrow::Type::INT8);
      facts.set_reads_16_bit_integers(AreUntyped16Bits(element, spec_.vector_type()));
    }
    if (!columns_.has_ids && !IsDeclared() && ChooseIdColumn(*reader.schema(), spec_, file.url())) {
      RefuseMissingColumn(*columns_.schema, "id", columns_.schema_url);
    }
    for (const RowRange& part : facts.ruled_out()) {
      const uint64_t first = opened.StoredRow(part.first());
      request.unread.push_back(RangeOf(first, opened.StoredRow(part.first() + part.count()) - first));
      rows -= part.count();
    }
    uint64_t attribute_bytes = 0;
    for (const std::string& name : columns_.attributes) {
      const bool is_id = columns_.has_ids && facts.attributes().empty();
      int column = -1;
      if (const auto value = file.partition_values().find(name); value != file.partition_values().end()) {
        attribute_bytes += rows * value->second.size();
      } else if (std::ranges::count(snapshot_.partition_columns(), name) == 0) {
        column = is_id || columns_.vector.empty() ? FindNeeded(opened, name) : opened.Find(name);
      }
      facts.add_attributes(
          column < 0 ? "" : SchemaToBytes({arrow::field(name, PlainType(reader.field(column)->type()))}));
      if (column >= 0) request.attribute_columns.push_back(column);
      if (is_id) request.id_column = column;
      if (column < 0) attribute_bytes += rows * (sizeof(int64_t) + 1);
      if (column >= 0 && is_id && !columns_.vector.empty()) HeldIdType(*reader.field(column), file.url());
    }
    for (const std::string& name : filter_columns_) {
      if (const int column = snapshot_.filters_rows() ? opened.Find(name) : -1; column >= 0)
        request.filter_columns.push_back(column);
    }

    const Survey survey = opened.reader().TakeSurvey(request);
    for (const auto& [length, count] : survey.lengths)
      (*facts.mutable_lengths())[DimsOf(length, *reader.field(request.vector_column), spec_.vector_type())] +=
          count;
    facts.set_attribute_bytes(attribute_bytes + survey.attribute_bytes);
    facts.set_id_bytes(survey.id_bytes);
    if (survey.decoding_bytes > kUsualDecodingBytes) facts.set_decoding_bytes(survey.decoding_bytes);
    if (survey.column_page_bytes > kUsualDecodingBytes) facts.set_column_page_bytes(survey.column_page_bytes);
    file.mutable_seek_points()->Assign(survey.seek_points.begin(), survey.seek_points.end());
    file.set_footer(survey.footer);
    for (const uint64_t cut : survey.cuts) file.add_cuts(opened.LiveRowsBefore(cut));
  }

  // A column that only some files lack is null there. One that all lack is misspelt.
  void RequireFilterColumns() const {
    for (size_t i = 0; i < filter_columns_.size() && !columns_.vector.empty(); ++i) {
      const auto has_it = [&](const FileFacts& facts) {
        return !facts.has_filter_column().empty() && facts.has_filter_column(i);
      };
      if (columns_.Declared(filter_columns_[i]) || (!IsDeclared() && std::ranges::any_of(facts_, has_it)) ||
          columns_.FindInOtherFiles(store_, filter_columns_[i]))
        continue;
      try {
        RefuseMissingColumn(*columns_.schema, filter_columns_[i], spec_.url());
      } catch (const Error& error) {
        throw Error(error.kind(), std::format("{}, which the filter names", error.what()),
                    error.hint() + "; text goes in single quotes");
      }
    }
  }

  // A type that holds the values of this attribute in every file.
  FieldPtr SettleAttribute(size_t index) {
    const std::string& name = columns_.attributes[index];
    const FieldPtr declared = columns_.Declared(name);
    FieldPtr merged = declared ? arrow::field(name, PlainType(declared->type())) : nullptr;
    auto widening = arrow::Field::MergeOptions::Permissive();
    widening.promote_integer_to_decimal = widening.promote_decimal_to_float = false;
    for (size_t file = 0; file < facts_.size() && !IsDeclared(); ++file) {
      if (facts_[file].attributes().empty() || facts_[file].attributes(index).empty()) continue;
      const FieldPtr own = SchemaFromBytes(facts_[file].attributes(index))->field(0);
      const auto wider = merged ? merged->MergeWith(own, widening) : own;
      // A text may spell the other files' bytes in hexadecimal.
      const auto becomes_bytes = [&](const FieldPtr& column) {
        return column && arrow::is_string(column->type()->id()) && !arrow::is_string((*wider)->type()->id());
      };
      if (!wider.ok() || becomes_bytes(merged) || becomes_bytes(own)) {
        throw Error(ErrorKind::kInput,
                    std::format("column {} has type {} in {}, but {} in the files before it", Quote(name),
                                Quote(own->type()->ToString()), facts_[file].file().url(),
                                Quote(merged->type()->ToString())),
                    "write all files of a table with one type for it");
      }
      if (merged && !merged->type()->Equals(own->type()) &&
          std::ranges::count(snapshot_.widened_columns(), name) == 0)
        snapshot_.add_widened_columns(name);
      merged = *wider;
    }
    if (const FieldPtr other = merged ? nullptr : columns_.FindInOtherFiles(store_, name))
      merged = arrow::field(name, PlainType(other->type()));
    if (!merged && has_files_) RefuseMissingColumn(*columns_.schema, name, columns_.schema_url);
    if (index == 0 && columns_.has_ids && IsUuid(*declared->type()) &&
        merged->type()->Equals(PlainType(declared->type()))) {
      return merged->WithType(declared->type());
    }
    if (merged && merged->type()->id() != arrow::Type::NA) return merged;
    // A column of nothing but nulls has no type, and a result needs one.
    snapshot_.add_untyped_columns(name);
    return arrow::field(name, arrow::utf8());
  }

  void SettleAttributes() {
    arrow::FieldVector fields;
    if (!columns_.has_ids) fields.push_back(arrow::field("id", arrow::int64()));
    for (size_t i = 0; i < columns_.attributes.size(); ++i) fields.push_back(SettleAttribute(i));
    snapshot_.set_attribute_schema(SchemaToBytes(fields));
  }

  void NumberRows() {
    std::vector<RowRange> pruned;
    uint64_t bytes = 0;
    uint64_t id_bytes = 0;
    for (FileFacts& facts : facts_) {
      if (!IsInSnapshot(facts)) continue;
      DataFile& file = *snapshot_.add_files() = std::move(*facts.mutable_file());
      matches_of_file_.push_back(facts.matches());
      file.set_first_position(snapshot_.rows());
      snapshot_.set_rows(snapshot_.rows() + file.rows());
      if (!facts.is_wanted()) AppendRange(pruned, file.first_position(), file.rows());
      for (const RowRange& part : facts.ruled_out()) {
        if (facts.is_wanted()) AppendRange(pruned, file.first_position() + part.first(), part.count());
      }
      bytes += facts.attribute_bytes();
      id_bytes += facts.id_bytes();
      snapshot_.set_decoding_bytes(std::max(snapshot_.decoding_bytes(), facts.decoding_bytes()));
      snapshot_.set_column_page_bytes(std::max(snapshot_.column_page_bytes(), facts.column_page_bytes()));
    }
    snapshot_.mutable_pruned()->Assign(pruned.begin(), pruned.end());
    // Rows that are ruled out count like the others, so that the mean is that of a row that is read.
    if (const uint64_t read = RowsToRead(snapshot_); read > 0) {
      bytes = __uint128_t{bytes} * snapshot_.rows() / read;
      snapshot_.set_mean_id_bytes(id_bytes / read);
    }
    snapshot_.set_attribute_bytes(bytes + (columns_.has_ids ? 0 : snapshot_.rows() * sizeof(int64_t)));
  }

  void SettleSignOfBits() {
    for (const FileFacts& facts : facts_) {
      if (!facts.has_bits_are_signed()) continue;
      if (snapshot_.has_bits_are_signed() && snapshot_.bits_are_signed() != facts.bits_are_signed())
        RefuseMixedBits("the files of " + spec_.url());
      snapshot_.set_bits_are_signed(facts.bits_are_signed());
    }
  }

  void SettleVectors(Counting counting) {
    LengthCounts hints;
    LengthCounts lengths;
    const auto is_long = [](const FileFacts& facts) {
      return facts.is_wanted() && facts.file().rows() > 0 && !facts.is_short();
    };
    snapshot_.set_is_short(std::ranges::any_of(facts_, &FileFacts::is_short) &&
                           std::ranges::none_of(facts_, is_long));
    for (const FileFacts& facts : facts_) {
      snapshot_.set_is_double(snapshot_.is_double() || facts.is_double());
      for (const auto& [length, rows] : facts.lengths()) hints[length] += rows;
      for (const auto& [length, rows] : facts.counted_lengths()) lengths[length] += rows;
    }
    FilterSample sample;
    if (snapshot_.filters_rows()) {
      sample = SampleFilter(store_, snapshot_,
                            counting == Counting::kDone ? matches_of_file_ : std::span<uint64_t>(), pool_);
      snapshot_.set_expected_matches(sample.expected_matches);
      snapshot_.set_counted_matches(sample.is_counted);
    }
    if (SkipsByLength() && counting != Counting::kNone) {
      if (counting == Counting::kToDo) lengths = CountEnoughLengths(store_, snapshot_, pool_);
    } else if (CountsDims()) {
      lengths = SampleLengths(store_, snapshot_, hints,
                              snapshot_.filters_rows() ? sample.matching : SomeStretches(snapshot_), pool_);
    }
    const uint64_t dims =
        spec_.use_dims() > 0 ? spec_.use_dims() : CommonestLength(lengths.empty() ? hints : lengths);
    if (dims > kMaxDims) {
      throw Error(
          ErrorKind::kUsage,
          std::format("the vectors of {} have {} dims, and the limit is {}", spec_.url(), dims, kMaxDims),
          "reduce them first, for example with PCA, or take their first dims with --use-dims");
    }
    snapshot_.set_dims(dims);
    SettleSignOfBits();
    if (columns_.vector.empty()) return;
    snapshot_.set_reads_16_bit_integers(
        AreUntyped16Bits(VectorElement(*columns_.Declared(columns_.vector)), spec_.vector_type()) ||
        std::ranges::any_of(facts_, &FileFacts::reads_16_bit_integers));
  }

  Store& store_;
  const TableSpec& spec_;
  Pool& pool_;
  Listing listing_;
  TableColumns columns_;
  bool has_files_;
  std::vector<std::string> ordered_;  // The columns that must have an order.
  std::vector<std::string> filter_columns_;
  std::vector<std::string> filtered_folders_;  // Those of them for which the filter goes by folders.
  std::vector<const ListedFile*> ruled_out_;   // By those folders, in the caller's listing.
  Spellings spellings_;
  arrow::FieldVector declared_for_filter_;
  uint64_t wanted_bytes_ = 0;  // Of the whole table.
  uint64_t spacing_bytes_ = 0;
  std::optional<uint64_t> way_of_reading_;  // Set if facts are kept.
  std::vector<bool> may_pass_;              // By listed file, as far as its partition tells.
  std::vector<FileFacts> facts_;
  std::vector<uint64_t> matches_of_file_;  // Of the snapshot.
  Snapshot snapshot_;
};

}  // namespace

void RefuseSharesOfPositions(const TableSpec& spec) {
  throw Error(ErrorKind::kUsage,
              std::format("{} cannot be read in parts, as its ids are positions", spec.url()),
              "leave out --part");
}

void RecallFacts(Store& store, const Snapshot& earlier, ListedTable& table, Pool& pool) {
  const auto by_url = SnapshotOpener(store, table, pool).Recall(earlier);
  // Two entries for one file may differ in their partitions or deleted rows.
  std::unordered_map<std::string_view, int> entries;
  for (const ListedFile& file : table.listing.files) ++entries[file.object.url];
  for (ListedFile& file : table.listing.files) {
    const auto found = by_url.find(file.object.url);
    if (found != by_url.end() && entries[file.object.url] == 1)
      file.facts = found->second.SerializeAsString();
  }
}

Snapshot OpenListed(Store& store, const ListedTable& table, Pool& pool, const SurveyedFiles* surveyed) {
  return SnapshotOpener(store, table, pool).Open(surveyed);
}

Snapshot OpenColumns(Store& store, const ListedTable& table, Pool& pool) {
  return SnapshotOpener(store, table, pool).OpenColumns();
}

SurveyedFiles SurveyShare(Store& store, const ListedTable& table, uint32_t share, uint32_t shares,
                          Pool& pool) {
  return SnapshotOpener(store, table, pool).SurveyShare(share, shares);
}

Snapshot Preview(Store& store, const ListedTable& table, Pool& pool) {
  return SnapshotOpener(store, table, pool).Preview();
}

}  // namespace table

Snapshot OpenSnapshot(Store& store, const TableSpec& spec, Pool& pool) {
  return table::OpenListed(store, {spec, table::ListTable(store, spec, pool)}, pool);
}

Snapshot OpenSnapshotWithoutVectors(Store& store, const TableSpec& spec, Pool& pool) {
  return table::OpenListed(store, {spec, table::ListTable(store, spec, pool), /*wants_vectors=*/false}, pool);
}

}  // namespace nearjoin
