#include "delta/columns.h"

#include <absl/strings/match.h>
#include <arrow/extension_type.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>

#include <algorithm>

#include "delta/actions.h"
#include "delta/schema.h"

namespace nearjoin::delta {
namespace {

// In the metadata of a column that no file has yet.
constexpr const char* kUnwrittenKey = "nearjoin.unwritten";
// In that of a column whose lists have had no item yet, so that text stands in for their type.
constexpr const char* kUntypedItemsKey = "nearjoin.untypedItems";
// In that of a column with durations.
constexpr const char* kUnitsKey = "nearjoin.units";

Json FieldsOf(const std::string& schema) {
  return schema.empty() ? Json::array() : ParseJson(schema).at("fields");
}
std::string SchemaOf(const Json& fields) { return Json{{"type", "struct"}, {"fields", fields}}.dump(); }

Json::iterator Find(Json& fields, const std::string& name) {
  return std::find_if(fields.begin(), fields.end(), [&](const Json& field) {
    return absl::EqualsIgnoreCase(field.at("name").get<std::string>(), name);
  });
}

std::shared_ptr<arrow::Field> Storable(const std::shared_ptr<arrow::Field>& column) {
  return StorableSchema(arrow::Schema({column}))->field(0);
}
Json ToJson(const std::shared_ptr<arrow::Field>& column) {
  return FieldsOf(FormatSchema(arrow::Schema({Storable(column)}))).at(0);
}
std::shared_ptr<arrow::Field> ToField(const Json& field) {
  return ParseSchema(SchemaOf(Json::array({field})))->field(0);
}

Json MetadataOf(const Json& field) { return field.value("metadata", Json::object()); }
bool IsUnwritten(const Json& field) { return MetadataOf(field).contains(kUnwrittenKey); }
bool IsNull(const arrow::Field& column) { return column.type()->id() == arrow::Type::NA; }

// Delta's own notes on a column, such as an invariant, bind every writer.
bool IsRule(const std::string& key) { return key.starts_with("delta."); }

std::string UnitsIn(const arrow::DataType& type) {
  if (type.id() == arrow::Type::DURATION) return type.ToString();
  if (type.id() == arrow::Type::DICTIONARY)
    return UnitsIn(*static_cast<const arrow::DictionaryType&>(type).value_type());
  if (type.id() == arrow::Type::EXTENSION)
    return UnitsIn(*static_cast<const arrow::ExtensionType&>(type).storage_type());
  std::string units;
  for (const auto& field : type.fields()) {
    if (const std::string inner = UnitsIn(*field->type()); !inner.empty())
      units += (units.empty() ? "" : ", ") + inner;
  }
  return units;
}

// The keys under which an array or a map has its inner types.
constexpr const char* kInnerTypes[] = {"elementType", "keyType", "valueType"};

// The first rule on a field, or within a type. Empty if there is none.
std::string RuleIn(const Json& node) {
  if (!node.is_object()) return "";
  for (const char* key : {"nullable", "containsNull", "valueContainsNull"}) {
    if (!node.value(key, true)) return "NOT NULL";
  }
  for (const Json metadata = MetadataOf(node); const auto& note : metadata.items()) {
    if (IsRule(note.key())) return note.key();
  }
  Json inner = node.value("fields", Json::array());
  inner.push_back(node.at("type"));
  for (const char* key : kInnerTypes) inner.push_back(node.value(key, Json()));
  for (const Json& each : inner) {
    if (std::string rule = RuleIn(each); !rule.empty()) return rule;
  }
  return "";
}

// Gives each field within `type` the comment and the like of its namesake within `earlier`.
void CopyNotes(const Json& earlier, Json& type) {
  if (!earlier.is_object() || !type.is_object()) return;
  for (const char* key : kInnerTypes) {
    if (earlier.contains(key) && type.contains(key)) CopyNotes(earlier[key], type[key]);
  }
  if (!earlier.contains("fields") || !type.contains("fields")) return;
  Json namesakes = earlier["fields"];
  for (Json& field : type["fields"]) {
    const auto same = Find(namesakes, field.at("name"));
    if (same == namesakes.end()) continue;
    field["metadata"] = MetadataOf(*same);
    CopyNotes(same->at("type"), field["type"]);
  }
}

void NoteUnits(Json& field, const std::string& units, const std::string& url) {
  const std::string name = field.at("name");
  if (const std::string stored = MetadataOf(field).value(kUnitsKey, units); stored != units)
    throw MisfitError(name + ": " + units, name + ": " + stored, url);
  field["metadata"][kUnitsKey] = units;
}

// Numbers that only their values can show to fit. Few decimals are exactly a float, so those two do not mix.
bool MayHold(const arrow::DataType& stored, const arrow::DataType& own) {
  if (own.id() == arrow::Type::DICTIONARY)
    return MayHold(stored, *static_cast<const arrow::DictionaryType&>(own).value_type());
  if (stored.id() == arrow::Type::LIST && arrow::is_list(own.id()))
    return MayHold(*stored.field(0)->type(), *own.field(0)->type());
  const auto is_exact = [](const arrow::DataType& type) {
    return arrow::is_integer(type) || arrow::is_decimal(type);
  };
  return (arrow::is_numeric(stored) && arrow::is_numeric(own)) || (is_exact(stored) && is_exact(own));
}

bool HasAsManyListLevels(const arrow::DataType& own, const arrow::DataType& stored) {
  return stored.id() == arrow::Type::STRING ||
         (stored.id() == arrow::Type::LIST && own.id() == arrow::Type::LIST &&
          HasAsManyListLevels(*own.field(0)->type(), *stored.field(0)->type()));
}

bool MayTakeType(const Json& field, const arrow::DataType& type) {
  if (IsUnwritten(field)) return true;
  const auto stored = ToField(field)->type();
  return MetadataOf(field).contains(kUntypedItemsKey) && stored->id() == arrow::Type::LIST &&
         HasAsManyListLevels(type, *stored);
}

// `source` is the column as a partition's input had it.
void NoteWritten(Json& field, const arrow::Field& source) {
  if (IsListOfNulls(*source.type())) {
    if (IsUnwritten(field)) field["metadata"][kUntypedItemsKey] = true;
  } else if (!IsNull(source) && MetadataOf(field).contains(kUntypedItemsKey)) {
    field["metadata"].erase(kUntypedItemsKey);
  }
  if (IsUnwritten(field)) field["metadata"].erase(kUnwrittenKey);
}

}  // namespace

bool IsListOfNulls(const arrow::DataType& type) {
  if (!arrow::is_list_like(type.id()) && !arrow::is_list_view(type.id())) return false;
  return type.field(0)->type()->id() == arrow::Type::NA || IsListOfNulls(*type.field(0)->type());
}

bool CanHold(const arrow::DataType& stored, const std::shared_ptr<arrow::Field>& column) {
  if (IsNull(*column)) return true;
  const auto own = Storable(column)->type();
  if (own->Equals(stored)) return true;
  if (own->id() == arrow::Type::FLOAT) return stored.id() == arrow::Type::DOUBLE;
  if (own->id() == arrow::Type::LIST) {
    return stored.id() == arrow::Type::LIST && column->type()->num_fields() == 1 &&
           CanHold(*stored.field(0)->type(), column->type()->field(0));
  }
  const auto scale_of = [](const arrow::DataType& type) {
    if (arrow::is_decimal(type)) return static_cast<const arrow::DecimalType&>(type).scale();
    return arrow::is_integer(type) ? 0 : -1;
  };
  return UnitsIn(*column->type()).empty() && scale_of(*own) >= 0 && scale_of(*own) <= scale_of(stored);
}

std::shared_ptr<arrow::Schema> FitColumns(const arrow::Schema& columns, const std::string& table_schema) {
  Json table = FieldsOf(table_schema);
  arrow::FieldVector fitted;
  for (const auto& column : columns.fields()) {
    fitted.push_back(IsNull(*column) ? column : Storable(column));
    const auto stored = Find(table, column->name());
    if (stored == table.end()) continue;
    const auto field = ToField(*stored);
    const bool takes_type = !IsUnwritten(*stored) &&
                            (CanHold(*field->type(), column) || MayHold(*field->type(), *column->type()));
    fitted.back() = takes_type ? field : fitted.back()->WithName(field->name());
  }
  return arrow::schema(fitted);
}

Names WrittenColumns(const std::string& table_schema) {
  Names names;
  for (const Json& field : FieldsOf(table_schema)) {
    if (!IsUnwritten(field)) names.insert(field.at("name").get<std::string>());
  }
  return names;
}

Units UnitsOf(const arrow::Schema& columns) {
  Units units;
  for (const auto& column : columns.fields()) {
    if (std::string own = UnitsIn(*column->type()); !own.empty()) units[column->name()] = std::move(own);
  }
  return units;
}

void RequireNoRules(const std::string& table_schema, const std::string& url) {
  for (const Json& field : FieldsOf(table_schema)) {
    const std::string rule = RuleIn(field);
    if (rule.empty()) continue;
    throw Error(ErrorKind::kUsage,
                std::format("column '{}' of {} uses {}, under which nearjoin cannot write",
                            field.at("name").get<std::string>(), url, rule),
                "remove it from the table, or choose another output");
  }
}

std::string AddColumns(const std::string& table_schema, const arrow::Schema& columns, const Joining& joining,
                       const std::string& url) {
  Json table = FieldsOf(table_schema);
  for (size_t i = 0; i < columns.fields().size(); ++i) {
    const auto& column = columns.fields()[i];
    auto stored = Find(table, column->name());
    if (stored == table.end()) {
      stored = table.insert(stored, ToJson(column));
      (*stored)["metadata"][kUnwrittenKey] = true;
    } else if (joining.has_files && !IsNull(*column) && !ToField(*stored)->Equals(column)) {
      if (!MayTakeType(*stored, *column->type()) || stored->at("name") != column->name()) {
        throw MisfitError(column->ToString(), ToField(*stored)->ToString(), url);
      }
      (*stored)["type"] = ToJson(column).at("type");
    }
    if (joining.has_files && !IsNull(*column))
      NoteWritten(*stored, i < joining.source_columns.size() ? *joining.source_columns[i] : *column);
  }
  for (const auto& [name, units] : joining.units) {
    const auto stored = Find(table, name);
    if (joining.has_files && stored != table.end() && !IsUnwritten(*stored)) NoteUnits(*stored, units, url);
  }
  // Another tool's spelling stays, so that an unchanged schema is no change of the table.
  return table == FieldsOf(table_schema) ? table_schema : SchemaOf(table);
}

Error MisfitError(const std::string& own, const std::string& stored, const std::string& url) {
  return {ErrorKind::kUsage,
          std::format("the result has the column '{}', and the partitions in {} have '{}'", own, url, stored),
          "cast the column in the input, or name a new folder as --out"};
}

std::string ReplaceColumns(const std::string& table_schema, const arrow::Schema& columns) {
  Json schema = ParseJson(FormatSchema(columns));
  CopyNotes({{"fields", FieldsOf(table_schema)}}, schema);
  return schema.dump();
}

}  // namespace nearjoin::delta
