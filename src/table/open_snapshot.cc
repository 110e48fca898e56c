// OpenSnapshot: the first file with rows, or a Delta log, names the columns; then all files settle their
// types.
#include <arrow/ipc/writer.h>
#include <arrow/util/utf8.h>

#include <algorithm>
#include <format>

#include "base/arrow_status.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"
#include "table/file_order.h"
#include "table/listing.h"
#include "table/open_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace table {
namespace {

// Cuts and seek points are spaced so that a table has about this many at most.
constexpr uint64_t kMostCuts = 50'000;
constexpr uint64_t kLeastSpacingBytes = 128 << 10;

using FieldPtr = std::shared_ptr<arrow::Field>;

std::string RequireUtf8(const std::string& name, const std::string& url) {
  arrow::util::InitializeUTF8();
  if (arrow::util::ValidateUTF8(name)) return name;
  throw Error(ErrorKind::kInput, std::format("the name {} in {} is not UTF-8", Quote(name), url),
              "rename it");
}

// What a file with rows adds to its table.
struct FileFacts {
  arrow::FieldVector attributes;  // Null where it lacks the column.
  uint64_t attribute_bytes = 0;
  uint64_t decoding_bytes = 0;
  bool is_double = false;
  LengthCounts lengths;
};

class SnapshotOpener {
 public:
  SnapshotOpener(Store& store, const TableSpec& spec, Pool& pool)
      : store_(store), spec_(spec), listing_(ListTable(store, spec, pool)), facts_(listing_.files.size()) {
    *snapshot_.mutable_spec() = spec;
    if (listing_.delta_version) snapshot_.set_delta_version(*listing_.delta_version);
    if (IsDelta()) PinDeltaFiles(store, listing_, pool);
    for (const ListedFile& listed : listing_.files) {
      DataFile& file = *snapshot_.add_files();
      file.set_url(RequireUtf8(listed.object.url, spec.url()));
      file.set_size(listed.object.size);
      file.set_version(listed.object.version);
      file.set_deletion_vector(listed.deletion_vector);
      total_bytes_ += file.size();
    }
    NameColumns();
    if (!snapshot_.has_ids() && !IsDelta()) RequireClearOrder(listing_);
    pool.ParallelFor(facts_.size(),
                     [&](size_t i) { NamingFile(snapshot_.files(i).url(), [&] { SurveyFile(i); }); });
    for (DataFile& file : *snapshot_.mutable_files()) {
      file.set_first_position(snapshot_.rows());
      snapshot_.set_rows(snapshot_.rows() + file.rows());
    }
    SettleVectors();
    SettleAttributes();
  }

  Snapshot Take() { return std::move(snapshot_); }

 private:
  bool IsDelta() const { return listing_.delta_schema != nullptr; }

  // Returns whether the table has rows. An empty file's types are often just a writer's guess.
  bool FindSchema() {
    schema_ = IsDelta() ? listing_.delta_schema : arrow::schema(arrow::FieldVector{});
    schema_url_ = spec_.url();
    if (IsDelta()) return true;
    bool has_rows = false;
    for (DataFile file : snapshot_.files()) {
      NamingFile(file.url(), [&] {
        const auto reader = IdentifyFile(store_, file, spec_.skip_invalid());
        has_rows = reader->rows() > 0;
        schema_ = reader->schema();
        schema_url_ = file.url();
      });
      if (has_rows) break;
    }
    // Some writers keep a partition column in the files too, and with its true type.
    std::erase_if(listing_.partition_columns, [&](const FieldPtr& column) {
      return FindColumn(*schema_, column->name(), schema_url_) >= 0;
    });
    for (const FieldPtr& column : listing_.partition_columns) {
      schema_ = Unwrap(schema_->AddField(schema_->num_fields(), column));
    }
    return has_rows;
  }

  void NameColumns() {
    std::optional<std::string> id;
    if (FindSchema()) {
      snapshot_.set_vector_column(RequireUtf8(ChooseVectorColumn(*schema_, spec_, schema_url_), schema_url_));
      VectorElement(*Declared(snapshot_.vector_column()), schema_url_);
      id = ChooseIdColumn(*schema_, spec_, schema_url_);
      if (id) HeldIdType(*Declared(*id), schema_url_);
    } else if (const FieldPtr column = Declared(spec_.id_column().empty() ? "id" : spec_.id_column());
               column && CanBeId(column->type()) && !spec_.row_ids()) {
      id = column->name();
    }
    snapshot_.set_has_ids(id.has_value());
    if (id) names_.push_back(*id);
    for (const std::string& name : spec_.columns()) {
      const FieldPtr column = Declared(name);
      names_.push_back(column ? column->name() : name);
    }
    for (const FieldPtr& column : listing_.partition_columns) {
      if (std::ranges::count(names_, column->name()) > 0) snapshot_.add_partition_columns(column->name());
    }
  }

  FieldPtr Declared(const std::string& name) const {
    const int column = FindColumn(*schema_, name, schema_url_);
    return column < 0 ? nullptr : schema_->field(column);
  }

  bool IsPartition(const std::string& name) const {
    return std::ranges::count(snapshot_.partition_columns(), name) > 0;
  }

  // In a Delta table, a file from before a column was added holds nulls for it.
  int FindNeeded(const arrow::Schema& schema, const std::string& name, const std::string& url) const {
    const int column = FindColumn(schema, name, url);
    if (column < 0 && !IsDelta()) RefuseMissingColumn(schema, name, url);
    return column;
  }

  void SurveyFile(size_t index) {
    DataFile& file = *snapshot_.mutable_files(index);
    const auto reader = IdentifyFile(store_, file, spec_.skip_invalid());
    if (reader->rows() == 0) return;
    const arrow::Schema& schema = *reader->schema();
    FileFacts& facts = facts_[index];
    SurveyRequest request{.vector_column = FindNeeded(schema, snapshot_.vector_column(), file.url()),
                          .spacing_bytes = std::max(kLeastSpacingBytes, total_bytes_ / kMostCuts)};
    if (request.vector_column >= 0) {
      facts.is_double = NeedsDouble(VectorElement(*schema.field(request.vector_column), file.url()));
    }
    if (!snapshot_.has_ids() && !IsDelta() && ChooseIdColumn(schema, spec_, file.url())) {
      RefuseMissingColumn(*schema_, "id", schema_url_);
    }
    for (const std::string& name : names_) {
      const bool is_id = snapshot_.has_ids() && facts.attributes.empty();
      int column = -1;
      if (IsPartition(name)) {
        const auto& values = listing_.files[index].partition_values;
        if (const auto value = values.find(name); value != values.end() && value->second) {
          (*file.mutable_partition_values())[name] = RequireUtf8(*value->second, file.url());
          facts.attribute_bytes += reader->rows() * value->second->size();
        }
      } else {
        column = is_id ? FindNeeded(schema, name, file.url()) : FindColumn(schema, name, file.url());
      }
      facts.attributes.push_back(column < 0 ? nullptr : schema.field(column));
      if (column >= 0) request.attribute_columns.push_back(column);
      if (column < 0) facts.attribute_bytes += reader->rows() * (sizeof(int64_t) + 1);
      if (column >= 0 && is_id) HeldIdType(*schema.field(column), file.url());
    }

    Survey survey = reader->TakeSurvey(request);
    facts.lengths = std::move(survey.lengths);
    facts.attribute_bytes += survey.attribute_bytes;
    if (survey.decoding_bytes > kUsualDecodingBytes) facts.decoding_bytes = survey.decoding_bytes;
    file.mutable_seek_points()->Assign(survey.seek_points.begin(), survey.seek_points.end());
    const std::vector<uint64_t> deleted = DeletedRows(store_, spec_, file);
    Expect(deleted.empty() || deleted.back() < reader->rows(),
           "its deletion vector names rows that it lacks");
    file.set_rows(reader->rows() - deleted.size());
    for (const uint64_t cut : survey.cuts) {
      file.add_cuts(cut - (std::ranges::lower_bound(deleted, cut) - deleted.begin()));
    }
  }

  // The commonest length is the table's, so that one odd row is the invalid one wherever it stands.
  void SettleVectors() {
    LengthCounts lengths;
    for (const FileFacts& facts : facts_) {
      snapshot_.set_is_double(snapshot_.is_double() || facts.is_double);
      for (const auto& [length, rows] : facts.lengths) lengths[length] += rows;
    }
    uint64_t dims = 0;
    uint64_t most = 0;
    for (const auto& [length, rows] : lengths) {
      if (length > 0 && rows >= most) std::tie(dims, most) = std::pair(length, rows);
    }
    if (dims > kMaxDims) {
      throw Error(
          ErrorKind::kUsage,
          std::format("the vectors of {} have {} dims, and the limit is {}", spec_.url(), dims, kMaxDims),
          "reduce them first, for example with PCA");
    }
    snapshot_.set_dims(dims);
  }

  // A type that holds the values of this attribute in every file.
  FieldPtr SettleAttribute(size_t index) const {
    const std::string& name = names_[index];
    const FieldPtr declared = Declared(name);
    FieldPtr merged = declared ? arrow::field(name, PlainType(declared->type())) : nullptr;
    auto widening = arrow::Field::MergeOptions::Permissive();
    widening.promote_integer_to_decimal = widening.promote_decimal_to_float = false;
    for (size_t file = 0; file < facts_.size() && !IsDelta(); ++file) {
      if (facts_[file].attributes.empty() || !facts_[file].attributes[index]) continue;
      const FieldPtr own = arrow::field(name, PlainType(facts_[file].attributes[index]->type()));
      const auto wider = merged ? merged->MergeWith(own, widening) : own;
      if (!wider.ok()) {
        throw Error(ErrorKind::kInput,
                    std::format("column {} has type {} in {}, but {} in the files before it", Quote(name),
                                Quote(own->type()->ToString()), snapshot_.files(file).url(),
                                Quote(merged->type()->ToString())),
                    "write all files of a table with one type for it");
      }
      merged = *wider;
    }
    if (!merged && snapshot_.files_size() > 0) RefuseMissingColumn(*schema_, name, schema_url_);
    if (index == 0 && snapshot_.has_ids() && IsUuid(*declared->type()) &&
        merged->type()->Equals(PlainType(declared->type()))) {
      return merged->WithType(declared->type());
    }
    // A column of nothing but nulls has no type, and a result needs one.
    return merged && merged->type()->id() != arrow::Type::NA ? merged : arrow::field(name, arrow::utf8());
  }

  void SettleAttributes() {
    arrow::FieldVector fields;
    uint64_t bytes = 0;
    if (!snapshot_.has_ids()) {
      fields.push_back(arrow::field("id", arrow::int64()));
      bytes += snapshot_.rows() * sizeof(int64_t);
    }
    for (size_t i = 0; i < names_.size(); ++i) fields.push_back(SettleAttribute(i));
    for (const FileFacts& facts : facts_) {
      bytes += facts.attribute_bytes;
      snapshot_.set_decoding_bytes(std::max(snapshot_.decoding_bytes(), facts.decoding_bytes));
    }
    snapshot_.set_attribute_bytes(bytes);
    snapshot_.set_attribute_schema(Unwrap(arrow::ipc::SerializeSchema(arrow::Schema(fields)))->ToString());
  }

  Store& store_;
  const TableSpec& spec_;
  Listing listing_;
  uint64_t total_bytes_ = 0;
  std::shared_ptr<arrow::Schema> schema_;
  std::string schema_url_;
  std::vector<std::string> names_;  // Of the id column, if there is one, and the other columns.
  std::vector<FileFacts> facts_;
  Snapshot snapshot_;
};

}  // namespace
}  // namespace table

Snapshot OpenSnapshot(Store& store, const TableSpec& spec, Pool& pool) {
  return table::SnapshotOpener(store, spec, pool).Take();
}

}  // namespace nearjoin
