#include "table/reading/column_mapping.h"

#include <arrow/array.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/letter_case.h"
#include "delta/log.h"
#include "table/file/columns.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

constexpr const char* kStoredIdKey = "PARQUET:field_id";
// From Iceberg's name mapping: a JSON list of the names that a field has in files without ids.
constexpr const char* kMappedNamesKey = "nearjoin.names";

std::optional<std::string> Note(const arrow::Field& field, const char* key) {
  if (!field.metadata() || !field.metadata()->Contains(key)) return std::nullopt;
  return *field.metadata()->Get(key);
}

std::optional<std::string> DeclaredId(const arrow::Field& declared) {
  const auto of_delta = Note(declared, delta::kFieldIdKey);
  return of_delta ? of_delta : Note(declared, kStoredIdKey);
}

bool HasId(const std::shared_ptr<arrow::Field>& stored) { return Note(*stored, kStoredIdKey).has_value(); }

bool NeedsId(const std::shared_ptr<arrow::Field>& declared) {
  return DeclaredId(*declared) && !Note(*declared, kMappedNamesKey);
}

bool IsMappedName(const std::string& name, const arrow::Field& declared) {
  const std::vector<std::string> names =
      nlohmann::json::parse(Note(declared, kMappedNamesKey).value_or("[]"));
  return std::ranges::count(names, name) > 0;
}

// The fields within Spark's own types, such as its vectors, are not mapped.
bool IsSameField(const arrow::Field& stored, const arrow::FieldVector& all_stored,
                 const arrow::Field& declared, bool by_field_id) {
  if (const auto id = DeclaredId(declared); id && by_field_id) {
    const auto stored_id = Note(stored, kStoredIdKey);
    return stored_id ? id == stored_id : IsMappedName(stored.name(), declared);
  }
  const std::string name =
      by_field_id ? declared.name() : Note(declared, delta::kPhysicalNameKey).value_or(declared.name());
  if (stored.name() == name) return true;
  return AreAlikeButForCase(stored.name(), name) &&
         std::ranges::none_of(all_stored, [&](const auto& field) { return field->name() == name; });
}

arrow::FieldVector Renamed(const arrow::FieldVector& stored, const arrow::FieldVector& declared,
                           bool by_field_id);

TypePtr Renamed(const TypePtr& stored, const arrow::DataType& declared, bool by_field_id) {
  if (stored->id() == arrow::Type::STRUCT)
    return arrow::struct_(Renamed(stored->fields(), declared.fields(), by_field_id));
  if (stored->num_fields() != 1 || declared.num_fields() != 1) return stored;
  const TypePtr& item = stored->field(0)->type();
  const TypePtr& declared_item = declared.field(0)->type();
  if (stored->id() != arrow::Type::MAP)
    return WithChildren(stored, {Renamed(item, *declared_item, by_field_id)});
  if (declared.id() != arrow::Type::MAP) return stored;
  return arrow::map(Renamed(item->field(0)->type(), *declared_item->field(0)->type(), by_field_id),
                    Renamed(item->field(1)->type(), *declared_item->field(1)->type(), by_field_id));
}

arrow::FieldVector Renamed(const arrow::FieldVector& stored, const arrow::FieldVector& declared,
                           bool by_field_id) {
  Expect(!by_field_id || std::ranges::none_of(declared, NeedsId) || std::ranges::any_of(stored, HasId),
         "its table finds columns by their field ids, and it has none");
  arrow::FieldVector fields;
  for (const auto& field : stored) {
    const auto match = std::ranges::find_if(
        declared, [&](const auto& one) { return IsSameField(*field, stored, *one, by_field_id); });
    fields.push_back(
        match == declared.end()
            ? field->WithName(std::format("\n{}", fields.size()))
            : arrow::field((*match)->name(), Renamed(field->type(), *(*match)->type(), by_field_id)));
  }
  return fields;
}

class MappedFile : public FileReader {
 public:
  MappedFile(std::unique_ptr<FileReader> file, arrow::FieldVector fields)
      : file_(std::move(file)), schema_(arrow::schema(std::move(fields))) {}

  const std::shared_ptr<arrow::Schema>& schema() const override { return schema_; }
  uint64_t rows() const override { return file_->rows(); }
  Survey TakeSurvey(const SurveyRequest& request) override { return file_->TakeSurvey(request); }
  std::vector<ValueBounds> BoundsOf(int column) const override { return file_->BoundsOf(column); }
  uint64_t RowsTogether(uint64_t first) const override { return file_->RowsTogether(first); }
  void KeepPages(bool is_on) override { file_->KeepPages(is_on); }
  void ReadVectors(int column, VectorSink& sink) override { file_->ReadVectors(column, sink); }
  Lengths ReadLengths(int column, uint64_t first, uint64_t count) override {
    return file_->ReadLengths(column, first, count);
  }
  std::optional<std::vector<bool>> ReadValidity(int column, uint64_t first, uint64_t count) override {
    return file_->ReadValidity(column, first, count);
  }

  arrow::ArrayVector ReadColumn(int column, uint64_t first, uint64_t count) override {
    arrow::ArrayVector pieces = file_->ReadColumn(column, first, count);
    for (auto& piece : pieces) piece = arrow::MakeArray(WithNamesOf(*field(column)->type(), *piece->data()));
    return pieces;
  }

 private:
  // A reader may give wider types than its schema's, so only the names are taken from `named`.
  static std::shared_ptr<arrow::ArrayData> WithNamesOf(const arrow::DataType& named,
                                                       const arrow::ArrayData& stored) {
    auto data = stored.Copy();
    if (stored.child_data.empty() || named.num_fields() != stored.type->num_fields()) return data;
    arrow::FieldVector fields;
    arrow::DataTypeVector types;
    for (int i = 0; i < named.num_fields(); ++i) {
      data->child_data[i] = WithNamesOf(*named.field(i)->type(), *stored.child_data[i]);
      types.push_back(data->child_data[i]->type);
      fields.push_back(named.field(i)->WithType(types.back()));
    }
    data->type =
        named.id() == arrow::Type::STRUCT ? arrow::struct_(fields) : WithChildren(stored.type, types);
    return data;
  }

  std::unique_ptr<FileReader> file_;
  std::shared_ptr<arrow::Schema> schema_;
};

}  // namespace

std::unique_ptr<FileReader> WithTableNames(std::unique_ptr<FileReader> file, const arrow::Schema& columns,
                                           bool by_field_id) {
  arrow::FieldVector fields = Renamed(file->schema()->fields(), columns.fields(), by_field_id);
  return std::make_unique<MappedFile>(std::move(file), std::move(fields));
}

}  // namespace nearjoin::table
