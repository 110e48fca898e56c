#include "join/iceberg_columns.h"

#include <absl/strings/match.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <format>
#include <set>

#include "delta/columns.h"
#include "delta/schema.h"
#include "plan/spec.h"
#include "table/file/types.h"
#include "table/reading/table_file.h"

namespace nearjoin {
namespace {

using FieldPointer = std::shared_ptr<arrow::Field>;

// In the metadata of a column with durations, which Iceberg holds as bare numbers.
constexpr const char* kUnitsKey = "nearjoin.units";

// Iceberg has all of Delta's storable types but the small integers.
FieldPointer WithNewIds(const FieldPointer& storable, int32_t& last_id) {
  const auto id = arrow::key_value_metadata({"PARQUET:field_id"}, {std::to_string(++last_id)});
  auto type = storable->type();
  arrow::FieldVector inner = (type->id() == arrow::Type::MAP ? type->field(0)->type() : type)->fields();
  for (auto& field : inner) field = WithNewIds(field, last_id);
  if (type->id() == arrow::Type::MAP) type = std::make_shared<arrow::MapType>(inner[0], inner[1]);
  if (type->id() == arrow::Type::LIST) type = arrow::list(inner[0]);
  if (type->id() == arrow::Type::STRUCT) type = arrow::struct_(inner);
  if (type->id() == arrow::Type::INT8 || type->id() == arrow::Type::INT16) type = arrow::int32();
  return storable->WithType(type)->WithMetadata(id);
}

// Whether it takes every value of its storable form.
bool IsPlain(const arrow::DataType& type) {
  if (type.id() == arrow::Type::MAP) {
    const auto& map = static_cast<const arrow::MapType&>(type);
    return map.item_field()->nullable() && IsPlain(*map.key_type()) && IsPlain(*map.item_type());
  }
  return type.id() != arrow::Type::TIME64 && type.id() != arrow::Type::FIXED_SIZE_BINARY &&
         type.id() != arrow::Type::EXTENSION && std::ranges::all_of(type.fields(), [](const auto& field) {
           return field->nullable() && IsPlain(*field->type());
         });
}

FieldPointer Storable(const FieldPointer& column) {
  return delta::StorableSchema(arrow::Schema({column}))->field(0);
}

bool CanHold(const FieldPointer& stored, const FieldPointer& column) {
  const bool is_uuid = stored->type()->id() == arrow::Type::EXTENSION;
  if (column->type()->id() == arrow::Type::NA || column->type()->Equals(stored->type()) ||
      (is_uuid && column->type()->Equals(arrow::fixed_size_binary(16))) ||
      (table::IsUuid(*column->type()) && stored->type()->Equals(arrow::fixed_size_binary(16))))
    return true;
  const auto type = Storable(stored)->type();
  int32_t any_id = 0;
  return IsPlain(*stored->type()) &&
         (delta::CanHold(*type, column) || WithNewIds(Storable(column), any_id)->type()->Equals(type));
}

bool MayBeNull(const std::string& column, const JobSpec& spec) {
  if (spec.has_dedup()) return column != "id" && column != "keep";
  if (column == "rank" || column == "base_id" || column == "score") return spec.keep_unmatched();
  return column != "query_id";
}

std::string NotedUnits(const arrow::Field& field) {
  return field.metadata() ? field.metadata()->Get(kUnitsKey).ValueOr("") : "";
}

FieldPointer WithUnits(const FieldPointer& field, const std::string& units) {
  if (units == NotedUnits(*field)) return field;
  return field->WithMergedMetadata(arrow::key_value_metadata({kUnitsKey}, {units}));
}

// Iceberg knows each field, at any depth, by its path with dots.
void ClaimNames(const std::string& name, const arrow::DataType& type, std::set<std::string>& taken) {
  if (!taken.insert(name).second) {
    throw Error(ErrorKind::kUsage, std::format("Iceberg would have two fields named '{}'", name),
                "rename the column or field that has a dot in its name");
  }
  for (const auto& inner : (type.id() == arrow::Type::MAP ? *type.field(0)->type() : type).fields())
    ClaimNames(name + "." + (type.id() == arrow::Type::LIST ? "element" : inner->name()), *inner->type(),
               taken);
}

}  // namespace

std::shared_ptr<arrow::Schema> FitToIceberg(const arrow::Schema& columns, const JobSpec& spec) {
  const auto misfit = [&](const arrow::Field& stored, const std::string& cause, const char* hint) {
    return Error(ErrorKind::kUsage,
                 std::format("column '{}' of {} {}", stored.name(), spec.iceberg().name(), cause), hint);
  };
  arrow::FieldVector unfilled = table::SchemaFromBytes(spec.iceberg().columns())->fields();
  RequireLikePartitions(spec, arrow::Schema(unfilled).field_names());
  int32_t last_id = spec.iceberg().last_field_id();
  arrow::FieldVector fitted;
  std::set<std::string> names;
  for (const FieldPointer& stored : unfilled) ClaimNames(stored->name(), *stored->type(), names);
  delta::Units units_of = delta::UnitsOf(columns);
  for (const FieldPointer& column : columns.fields()) {
    const std::string& units = units_of[column->name()];
    const auto found = std::ranges::find_if(
        unfilled, [&](const auto& field) { return absl::EqualsIgnoreCase(field->name(), column->name()); });
    if (found == unfilled.end()) {
      fitted.push_back(column->type()->id() == arrow::Type::NA
                           ? column
                           : WithUnits(WithNewIds(Storable(column), last_id), units));
      ClaimNames(column->name(), *fitted.back()->type(), names);
      continue;
    }
    const FieldPointer stored = std::move(*found);
    unfilled.erase(found);
    if (!CanHold(stored, column)) {
      throw misfit(*stored,
                   std::format("has type {}, which cannot hold the result's {}", stored->type()->ToString(),
                               column->type()->ToString()),
                   "cast the column in the input, or drop it from the table");
    }
    if (!stored->nullable() && MayBeNull(column->name(), spec))
      throw misfit(*stored, "is required, and the result may have nulls there", "make it optional");
    const std::string noted = NotedUnits(*stored);
    if (spec.has_partition() && !units.empty() && !noted.empty() && units != noted) {
      throw misfit(*stored, std::format("holds {}, and the result has {}", noted, units),
                   "cast the column in the input, or drop it from the table");
    }
    fitted.push_back(WithUnits(stored->WithName(column->name()), units));
  }
  for (const FieldPointer& stored : unfilled) {
    if (spec.has_partition() && stored->name() == spec.partition().key()) {
      fitted.push_back(stored);
    } else if (!stored->nullable()) {
      throw misfit(*stored, "is required, and the result lacks it", "carry it, or make it optional");
    }
  }
  if (spec.has_partition() && std::cmp_equal(fitted.size(), columns.num_fields())) {
    throw Error(ErrorKind::kUsage,
                std::format("the partition's key '{}' is a column of the result", spec.partition().key()),
                "partition the table by a column of its own");
  }
  return arrow::schema(fitted);
}

}  // namespace nearjoin
