#include "table/file/columns.h"

#include <arrow/array.h>
#include <arrow/compute/cast.h>
#include <arrow/extension_type.h>
#include <arrow/util/string.h>

#include <algorithm>
#include <format>

#include "table/file/file_errors.h"
#include "table/file/vector_sink.h"

namespace nearjoin::table {
namespace {

using arrow::Type;
using arrow::internal::AsciiEqualsCaseInsensitive;

constexpr size_t kMostNamed = 8;

template <typename Predicate>
arrow::FieldVector Select(const arrow::Schema& schema, const Predicate& wanted) {
  arrow::FieldVector found;
  std::ranges::copy_if(schema.fields(), std::back_inserter(found), [&](const auto& f) { return wanted(*f); });
  return found;
}

std::string Names(const arrow::FieldVector& fields) {
  std::string names;
  for (size_t i = 0; i < std::min(fields.size(), kMostNamed); ++i) {
    names += (i > 0 ? ", " : "") + Quote(fields[i]->name());
  }
  return fields.size() > kMostNamed ? std::format("{} and {} more", names, fields.size() - kMostNamed)
                                    : names;
}

TypePtr Simplify(const TypePtr& type, bool keep_dictionaries) {
  arrow::FieldVector children;
  for (const auto& child : type->fields()) {
    children.push_back(arrow::field(child->name(), Simplify(child->type(), keep_dictionaries)));
  }
  switch (type->id()) {
    case Type::DICTIONARY: {
      const auto& dictionary = static_cast<const arrow::DictionaryType&>(*type);
      const TypePtr values = Simplify(dictionary.value_type(), keep_dictionaries);
      return keep_dictionaries ? arrow::dictionary(dictionary.index_type(), values) : values;
    }
    case Type::EXTENSION:
      return Simplify(static_cast<const arrow::ExtensionType&>(*type).storage_type(), keep_dictionaries);
    case Type::STRING_VIEW:
      return arrow::large_utf8();
    case Type::BINARY_VIEW:
      return arrow::large_binary();
    case Type::LIST:
      return arrow::list(children[0]->type());
    case Type::LARGE_LIST:
      return arrow::large_list(children[0]->type());
    case Type::FIXED_SIZE_LIST:
      return arrow::fixed_size_list(children[0]->type(),
                                    static_cast<const arrow::FixedSizeListType&>(*type).list_size());
    case Type::MAP:
      return arrow::map(children[0]->type()->field(0)->type(), children[0]->type()->field(1)->type());
    case Type::STRUCT:
      return arrow::struct_(children);
    default:
      return type;
  }
}

std::optional<Type::type> ElementOf(const arrow::Field& column) {
  TypePtr type = PlainType(column.type());
  if (IsSparkVector(*type)) type = type->fields().back()->type();
  if (!arrow::is_list(type->id())) return std::nullopt;
  const Type::type element = type->field(0)->type()->id();
  return IsVectorElement(element) ? std::optional(element) : std::nullopt;
}

// Lists of wide integers are more often tokens or keys, so they count only where nothing else does.
arrow::FieldVector VectorColumns(const arrow::Schema& schema) {
  const arrow::FieldVector usual = Select(schema, [](const arrow::Field& column) {
    const auto element = ElementOf(column);
    return element && (arrow::is_floating(*element) || arrow::bit_width(*element) == 8);
  });
  return usual.empty() ? Select(schema, [](const auto& column) { return ElementOf(column).has_value(); })
                       : usual;
}

Error WrongType(const arrow::Field& column, const std::string& url, std::string_view expected,
                const std::string& hint) {
  return {ErrorKind::kInput,
          std::format("column {} of {} has type {}, but {}", Quote(column.name()), url,
                      Quote(column.type()->ToString()), expected),
          hint};
}

Error NoColumn(const std::string& name, const std::string& url, const std::string& hint) {
  return {ErrorKind::kInput, std::format("{} has no column {}", url, Quote(name)), hint};
}

}  // namespace

int FindColumn(const arrow::Schema& schema, const std::string& name, const std::string& url) {
  auto found = Select(schema, [&](const arrow::Field& column) { return column.name() == name; });
  if (found.empty()) {
    found =
        Select(schema, [&](const auto& column) { return AsciiEqualsCaseInsensitive(column.name(), name); });
  }
  if (found.size() > 1) {
    throw Error(ErrorKind::kInput,
                std::format("{} has several columns that could be {}: {}", url, Quote(name), Names(found)),
                "name one exactly, or rename the others");
  }
  return found.empty() ? -1 : schema.GetFieldIndex(found[0]->name());
}

TypePtr PlainType(const TypePtr& type) { return Simplify(type, /*keep_dictionaries=*/false); }

std::shared_ptr<arrow::Array> Conform(const arrow::Array& stored, const TypePtr& plain_type) {
  Expect(stored.ValidateFull());
  // In two steps, since Arrow cannot decode a dictionary of views.
  const auto without_views =
      Expect(arrow::compute::Cast(stored, Simplify(stored.type(), /*keep_dictionaries=*/true)));
  return Expect(arrow::compute::Cast(*without_views, plain_type));
}

bool IsSparkVector(const arrow::DataType& type) {
  constexpr std::array kNames{"type", "size", "indices", "values"};
  return type.id() == Type::STRUCT &&
         std::ranges::equal(type.fields(), kNames, {}, [](const auto& field) { return field->name(); }) &&
         type.field(0)->type()->id() == Type::INT8;
}

Type::type VectorElement(const arrow::Field& column, const std::string& url) {
  if (const auto element = ElementOf(column)) return *element;
  throw WrongType(column, url, "a vector is a list of floats or integers",
                  arrow::is_base_binary_like(PlainType(column.type())->id())
                      ? "parse each value into a list of float32 first"
                      : "cast it to a flat list of float32, or name another column with --vector-column");
}

bool CanBeId(const TypePtr& type) {
  const Type::type id = PlainType(type)->id();
  return arrow::is_integer(id) || arrow::is_string(id);
}

TypePtr HeldIdType(const arrow::Field& column, const std::string& url) {
  if (!CanBeId(column.type())) {
    throw WrongType(column, url, "ids are integers or strings",
                    "cast it, name another column with --id-column, or pass --row-ids");
  }
  const Type::type id = PlainType(column.type())->id();
  if (arrow::is_string(id)) return arrow::large_utf8();
  return id == Type::UINT64 ? arrow::uint64() : arrow::int64();
}

std::string ChooseVectorColumn(const arrow::Schema& schema, const TableSpec& spec, const std::string& url) {
  const bool named = !spec.vector_column().empty();
  const std::string name = named ? spec.vector_column() : "vector";
  if (const int column = FindColumn(schema, name, url); column >= 0) return schema.field(column)->name();
  const arrow::FieldVector likely = VectorColumns(schema);
  if (likely.size() == 1 && !named) return likely[0]->name();
  if (!likely.empty()) throw NoColumn(name, url, "pass --vector-column with one of " + Names(likely));
  throw NoColumn(name, url,
                 std::format("put each vector in one column, as a list of floats; none of {} is one",
                             Names(schema.fields())));
}

std::optional<std::string> ChooseIdColumn(const arrow::Schema& schema, const TableSpec& spec,
                                          const std::string& url) {
  if (spec.row_ids()) return std::nullopt;
  const bool named = !spec.id_column().empty();
  const std::string name = named ? spec.id_column() : "id";
  if (const int column = FindColumn(schema, name, url); column >= 0) return schema.field(column)->name();
  if (schema.num_fields() == 1 && !named) return std::nullopt;
  arrow::FieldVector likely =
      Select(schema, [](const arrow::Field& column) { return CanBeId(column.type()); });
  std::ranges::stable_partition(likely, [](const auto& column) {
    const std::string lower = arrow::internal::AsciiToLower(column->name());
    return lower.ends_with("id") || lower.ends_with("key") || lower.find("index") != std::string::npos;
  });
  const std::string by_position = "pass --row-ids to number the rows";
  throw NoColumn(name, url,
                 likely.empty()
                     ? by_position
                     : std::format("pass --id-column with one of {}, or {}", Names(likely), by_position));
}

void RefuseMissingColumn(const arrow::Schema& schema, const std::string& name, const std::string& url) {
  throw NoColumn(name, url, "its columns are " + Names(schema.fields()));
}

}  // namespace nearjoin::table
