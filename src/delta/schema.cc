#include "delta/schema.h"

#include <arrow/extension/opaque.h>
#include <arrow/extension_type.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>
#include <arrow/util/string.h>

#include <algorithm>
#include <regex>
#include <set>

#include "delta/actions.h"
#include "delta/log.h"

namespace nearjoin::delta {
namespace {

using arrow::Type;
using TypePointer = std::shared_ptr<arrow::DataType>;

TypePointer Timestamp(bool has_zone) {
  return arrow::timestamp(arrow::TimeUnit::MICRO, has_zone ? "UTC" : "");
}
TypePointer List(const TypePointer& element) { return arrow::list(arrow::field("element", element)); }

const std::map<std::string, TypePointer>& Primitives() {
  static const std::map<std::string, TypePointer> kPrimitives = {
      {"boolean", arrow::boolean()}, {"byte", arrow::int8()},        {"short", arrow::int16()},
      {"integer", arrow::int32()},   {"long", arrow::int64()},       {"float", arrow::float32()},
      {"double", arrow::float64()},  {"string", arrow::utf8()},      {"binary", arrow::binary()},
      {"date", arrow::date32()},     {"timestamp", Timestamp(true)}, {"timestamp_ntz", Timestamp(false)},
      {"void", arrow::null()}};
  return kPrimitives;
}

std::optional<std::string> PrimitiveName(const arrow::DataType& type) {
  for (const auto& [name, primitive] : Primitives()) {
    if (type.Equals(*primitive)) return name;
  }
  return std::nullopt;
}

bool FitsDecimal(int precision, int scale) {
  return precision >= 1 && precision <= arrow::Decimal128Type::kMaxPrecision && scale >= 0 &&
         scale <= precision;
}

arrow::FieldVector StorableFields(const arrow::FieldVector& fields, const std::string& prefix);

TypePointer StorableType(const TypePointer& type, const std::string& column) {
  switch (type->id()) {
    case Type::UINT8:
      return arrow::int16();
    case Type::UINT16:
      return arrow::int32();
    case Type::UINT32:
    case Type::DURATION:
      return arrow::int64();
    case Type::UINT64:
      return arrow::decimal128(20, 0);
    case Type::HALF_FLOAT:
      return arrow::float32();
    case Type::NA:
    case Type::LARGE_STRING:
    case Type::STRING_VIEW:
    case Type::TIME32:
    case Type::TIME64:
      return arrow::utf8();
    case Type::LARGE_BINARY:
    case Type::BINARY_VIEW:
    case Type::FIXED_SIZE_BINARY:
      return arrow::binary();
    case Type::DATE64:
      return arrow::date32();
    case Type::TIMESTAMP:
      return Timestamp(!static_cast<const arrow::TimestampType&>(*type).timezone().empty());
    case Type::DECIMAL32:
    case Type::DECIMAL64:
    case Type::DECIMAL128:
    case Type::DECIMAL256: {
      const auto& decimal = static_cast<const arrow::DecimalType&>(*type);
      if (!FitsDecimal(decimal.precision(), decimal.scale())) break;
      return arrow::decimal128(decimal.precision(), decimal.scale());
    }
    case Type::LIST:
    case Type::LARGE_LIST:
    case Type::LIST_VIEW:
    case Type::LARGE_LIST_VIEW:
    case Type::FIXED_SIZE_LIST:
      return List(StorableType(type->field(0)->type(), column));
    case Type::MAP: {
      const auto& map = static_cast<const arrow::MapType&>(*type);
      return arrow::map(StorableType(map.key_type(), column), StorableType(map.item_type(), column));
    }
    case Type::STRUCT:
      if (type->num_fields() == 0) break;
      return arrow::struct_(StorableFields(type->fields(), column + "."));
    case Type::DICTIONARY:
      return StorableType(static_cast<const arrow::DictionaryType&>(*type).value_type(), column);
    case Type::EXTENSION:
      return StorableType(static_cast<const arrow::ExtensionType&>(*type).storage_type(), column);
    default:
      if (PrimitiveName(*type)) return type;
  }
  throw Error(ErrorKind::kUsage,
              std::format("column '{}' has type {}, which an Iceberg or Delta table cannot hold", column,
                          type->ToString()),
              "leave the column out, or cast it in the input");
}

// All are nullable: a column that is not would bind every other writer of the table to check it.
arrow::FieldVector StorableFields(const arrow::FieldVector& fields, const std::string& prefix) {
  arrow::FieldVector storable;
  std::set<std::string> seen;
  for (const auto& field : fields) {
    const std::string column = prefix + field->name();
    if (!seen.insert(arrow::internal::AsciiToLower(column)).second) {
      throw Error(ErrorKind::kUsage, std::format("the output would have two columns named '{}'", column),
                  "Delta ignores letter case in names: leave one out, or rename it in the input");
    }
    storable.push_back(arrow::field(field->name(), StorableType(field->type(), column)));
  }
  return storable;
}

Json FormatType(const arrow::DataType& type) {
  switch (type.id()) {
    case Type::DECIMAL128: {
      const auto& decimal = static_cast<const arrow::DecimalType&>(type);
      return std::format("decimal({},{})", decimal.precision(), decimal.scale());
    }
    case Type::LIST:
      return {{"type", "array"}, {"elementType", FormatType(*type.field(0)->type())}, {"containsNull", true}};
    case Type::MAP: {
      const auto& map = static_cast<const arrow::MapType&>(type);
      return {{"type", "map"},
              {"keyType", FormatType(*map.key_type())},
              {"valueType", FormatType(*map.item_type())},
              {"valueContainsNull", true}};
    }
    case Type::STRUCT: {
      Json fields = Json::array();
      for (const auto& field : type.fields()) {
        fields.push_back({{"name", field->name()},
                          {"type", FormatType(*field->type())},
                          {"nullable", true},
                          {"metadata", Json::object()}});
      }
      return {{"type", "struct"}, {"fields", fields}};
    }
    default: {
      const auto name = PrimitiveName(type);
      Require(name.has_value(), "a storable type");
      return *name;
    }
  }
}

TypePointer ParsePrimitive(const std::string& name) {
  if (const auto primitive = Primitives().find(name); primitive != Primitives().end())
    return primitive->second;
  static const std::regex kDecimal(R"(decimal\( ?(\d\d?) ?, ?(\d\d?) ?\))");
  if (std::smatch match; std::regex_match(name, match, kDecimal)) {
    const int precision = std::stoi(match[1]);
    const int scale = std::stoi(match[2]);
    if (FitsDecimal(precision, scale)) return arrow::decimal128(precision, scale);
  }
  return arrow::extension::opaque(arrow::null(), name, "Delta");
}

std::shared_ptr<arrow::KeyValueMetadata> ParseMapping(const Json& field) {
  auto notes = std::make_shared<arrow::KeyValueMetadata>();
  const Json metadata = field.value("metadata", Json());
  if (metadata.contains(kPhysicalNameKey)) notes->Append(kPhysicalNameKey, metadata.at(kPhysicalNameKey));
  if (metadata.contains(kFieldIdKey)) notes->Append(kFieldIdKey, metadata.at(kFieldIdKey).dump());
  return notes->size() > 0 ? notes : nullptr;
}

TypePointer ParseType(const Json& type) {
  if (type.is_string()) return ParsePrimitive(type);
  const std::string kind = type.at("type");
  if (kind == "array") return List(ParseType(type.at("elementType")));
  if (kind == "map") return arrow::map(ParseType(type.at("keyType")), ParseType(type.at("valueType")));
  if (kind == "udt") return ParseType(type.at("sqlType"));  // Spark's own types, such as its ML vectors.
  if (kind != "struct") return ParsePrimitive(kind);
  arrow::FieldVector fields;
  for (const Json& field : type.at("fields")) {
    fields.push_back(arrow::field(field.at("name"), ParseType(field.at("type")), ParseMapping(field)));
  }
  return arrow::struct_(fields);
}

}  // namespace

std::shared_ptr<arrow::Schema> StorableSchema(const arrow::Schema& schema) {
  return arrow::schema(StorableFields(schema.fields(), ""));
}

std::string FormatSchema(const arrow::Schema& schema) {
  return FormatType(arrow::StructType(schema.fields())).dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::shared_ptr<arrow::Schema> ParseSchema(const std::string& text) {
  const TypePointer type = ParseType(ParseJson(text));
  if (type->id() != Type::STRUCT) throw std::domain_error("its schema is not a struct");
  return arrow::schema(type->fields());
}

std::optional<std::string> UnreadableType(const arrow::DataType& type) {
  if (type.id() == Type::EXTENSION) {
    return std::string(static_cast<const arrow::extension::OpaqueType&>(type).type_name());
  }
  for (const auto& field : type.fields()) {
    if (auto name = UnreadableType(*field->type())) return name;
  }
  return std::nullopt;
}

bool HasZonelessTimestamp(const arrow::FieldVector& fields) {
  return std::ranges::any_of(fields, [](const auto& field) {
    return field->type()->Equals(Timestamp(false)) || HasZonelessTimestamp(field->type()->fields());
  });
}

}  // namespace nearjoin::delta
