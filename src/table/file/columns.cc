#include "table/file/columns.h"

#include <arrow/array.h>
#include <arrow/scalar.h>
#include <arrow/util/key_value_metadata.h>
#include <arrow/util/string.h>

#include <algorithm>
#include <format>
#include <nlohmann/json.hpp>
#include <regex>

#include "table/file/file_errors.h"
#include "table/file/pandas_note.h"
#include "table/file/vector_sink.h"
#include "table/file/vector_type.h"

namespace nearjoin::table {
namespace {

using arrow::Type;

constexpr size_t kMostNameBytes = 256;  // std::regex recurses on long text.
constexpr const char* kNameTheType =
    "pass --vector-type with one of bfloat16, float16, float32, int8, int16 or bits";

template <typename Predicate>
arrow::FieldVector Select(const arrow::Schema& schema, const Predicate& wanted) {
  arrow::FieldVector found;
  std::ranges::copy_if(schema.fields(), std::back_inserter(found), [&](const auto& f) { return wanted(*f); });
  return found;
}

// What a column's vectors are made of, and whether they have shape (1, d).
struct VectorType {
  Type::type element;
  bool is_nested;
};

std::optional<VectorType> VectorTypeOf(const arrow::Field& column) {
  TypePtr type = PlainType(column.type());
  const bool is_spark = IsSparkVector(*type);
  if (is_spark) type = type->fields().back()->type();
  if (!arrow::is_list(type->id())) return std::nullopt;
  type = type->field(0)->type();
  const bool is_nested = !is_spark && arrow::is_list(type->id());
  if (is_nested) type = type->field(0)->type();
  return IsVectorElement(ElementOf(*type)) ? std::optional(VectorType{type->id(), is_nested}) : std::nullopt;
}

bool HoldsFloatList(const arrow::DataType& type) {
  if (arrow::is_list(type.id()) && arrow::is_floating(type.field(0)->type()->id())) return true;
  return std::ranges::any_of(type.fields(), [](const auto& child) { return HoldsFloatList(*child->type()); });
}

bool NameMatches(const arrow::Field& column, const std::regex& pattern) {
  return std::regex_search(arrow::internal::AsciiToLower(column.name()).substr(0, kMostNameBytes), pattern);
}

// The other columns that the user may have meant, in whatever form they are.
arrow::FieldVector RivalsOf(const arrow::Field& chosen, const arrow::Schema& schema) {
  static const std::regex kMentionsVectors("embed|(^|[^a-z])emb|vec|feature");
  static const std::regex kNamesVectors("(embed|embedding|(^|[^a-z])emb|vec|vector)s?$");
  const bool is_likely = NameMatches(chosen, kMentionsVectors);
  const bool is_integers = !HoldsFloatList(*PlainType(chosen.type()));
  return Select(schema, [&](const arrow::Field& column) {
    const TypePtr type = PlainType(column.type());
    if (&column == &chosen || arrow::is_primitive(type->id())) return false;
    if (NameMatches(column, kNamesVectors) || (is_integers && HoldsFloatList(*type))) return true;
    return !is_likely && (NameMatches(column, kMentionsVectors) || HoldsFloatList(*type) ||
                          (is_integers && VectorTypeOf(column)));
  });
}

bool IsNamedAsSomethingElse(const arrow::Field& column) {
  static const std::regex kOtherLists("(^|[^a-z])(b?box(es)?|masks?|ids|tokens|labels|coord(inate)?s)$");
  return NameMatches(column, kOtherLists);
}

bool IsIdColumn(const arrow::Field& column, const TableSpec& spec) {
  return arrow::internal::AsciiEqualsCaseInsensitive(column.name(),
                                                     spec.id_column().empty() ? "id" : spec.id_column());
}

// Nested lists, wide integers and masks are more often shapes, tokens or keys, so they count only where
// nothing else does.
arrow::FieldVector VectorColumns(const arrow::Schema& schema, const TableSpec& spec) {
  const auto rank = [&](const arrow::Field& column) {
    if (IsBinary(column))
      return spec.vector_type() != TableSpec::AS_DECLARED && !IsIdColumn(column, spec) ? 3 : 0;
    const auto type = VectorTypeOf(column);
    if (!type) return 0;
    const int narrow =
        spec.vector_type() == TableSpec::BFLOAT16 || spec.vector_type() == TableSpec::INT16 ? 16 : 8;
    const bool is_integers = arrow::is_integer(type->element);
    if (is_integers && arrow::bit_width(type->element) > narrow) return 1;
    return type->is_nested || (is_integers && IsNamedAsSomethingElse(column)) ? 2 : 3;
  };
  int best = 1;
  for (const auto& column : schema.fields()) best = std::max(best, rank(*column));
  return Select(schema, [&](const arrow::Field& column) { return rank(column) == best; });
}

Error WrongType(const arrow::Field& column, const std::string& url, std::string_view expected,
                const std::string& hint) {
  return {ErrorKind::kInput,
          std::format("column {} of {} has type {}, but {}", Quote(column.name()), url,
                      Quote(column.type()->ToString()), expected),
          hint};
}

// Arrow stores a tensor as one flat list, whatever its shape.
bool HoldsMatrices(const arrow::Field& column) {
  if (ExtensionOf(column) == kTensorExtension) {
    const auto description =
        nlohmann::json::parse(column.metadata()->Get("ARROW:extension:metadata").ValueOr(""), nullptr, false);
    return description.contains("shape") &&
           std::ranges::count_if(description["shape"], [](const auto& size) { return size != 1; }) > 1;
  }
  return arrow::is_list(column.type()->id()) && HoldsMatrices(*column.type()->field(0));
}

// Whether they are one column or field in all, at any depth.
bool HasOneLeaf(const arrow::FieldVector& fields) {
  if (fields.size() != 1) return false;
  const TypePtr type = PlainType(fields[0]->type());
  return type->id() != Type::STRUCT || IsSparkVector(*type) || HasOneLeaf(type->fields());
}

Error NoColumn(const std::string& name, const std::string& url, const std::string& hint) {
  return {ErrorKind::kInput, std::format("{} has no column {}", url, Quote(name)), hint};
}

// Does nothing unless the name begins with that of a column, and a dot.
void RefuseMissingField(const arrow::Schema& schema, const std::string& name, const std::string& url) {
  const ColumnTree tree(schema);
  const ColumnTree::Reach reach = tree.Approach(name, url);
  if (reach.column < 0 || reach.is_whole) return;
  const FieldPtr outer = tree.Flat(reach.column);
  if (const arrow::FieldVector fields = tree.FlatFieldsOf(reach.column); !fields.empty())
    throw NoColumn(name, url, std::format("the fields of {} are {}", Quote(outer->name()), Names(fields)));
  throw NoColumn(name, url,
                 std::format("{} has type {}, and only a struct has fields; the choices are {}",
                             Quote(outer->name()), Quote(outer->type()->ToString()), Names(tree.AllFlat())));
}

}  // namespace

bool HoldsOnlyNulls(const arrow::Field& column) {
  TypePtr type = PlainType(column.type());
  if (arrow::is_list(type->id())) type = type->field(0)->type();
  return type->id() == Type::NA;
}

void RequireVectors(const arrow::Field& column, TableSpec::VectorType type, const std::string& url) {
  if (HoldsOnlyNulls(column)) return;
  if (HoldsMatrices(column)) {
    throw WrongType(column, url, "that shape holds several vectors in a row",
                    "give each vector a row of its own, or pool or flatten them into one");
  }
  const auto lists = VectorTypeOf(column);
  if (lists ? ReadsListsOf(type, lists->element) : IsBinary(column) && type != TableSpec::AS_DECLARED) return;
  if (IsBinary(column)) throw WrongType(column, url, "bytes do not say what they hold", kNameTheType);
  if (lists && lists->element == Type::FIXED_SIZE_BINARY) {
    throw WrongType(column, url, "such 2-byte values have no type of their own",
                    "pass --vector-type bfloat16 if that is what they are");
  }
  if (lists) {
    throw WrongType(
        column, url, std::format("--vector-type {} does not read such lists", NameOf(type)),
        "it is for binary columns; bfloat16 also reads lists of 16-bit integers, and bits lists of bytes");
  }
  const ColumnTree tree(arrow::Schema({column.Copy()}));
  if (const auto fields = VectorColumns(arrow::Schema(tree.AllFlat()), {}); !fields.empty())
    throw WrongType(column, url, "a vector is a list", "pass --vector-column with one of " + Names(fields));
  throw WrongType(column, url, "a vector is a list of floats, or of integers other than uint32 and uint64",
                  arrow::is_base_binary_like(PlainType(column.type())->id())
                      ? "parse each value into a list of float32 first"
                      : "cast it to a flat list of float32, or name another column with --vector-column");
}

Type::type VectorElement(const arrow::Field& column) {
  const auto lists = VectorTypeOf(column);
  if (!lists) return Type::UINT8;
  return lists->element == Type::FIXED_SIZE_BINARY ? Type::UINT16 : lists->element;
}

bool CanBeId(const TypePtr& type) {
  const TypePtr plain = PlainType(type);
  if (!arrow::is_decimal(plain->id())) {
    return arrow::is_integer(plain->id()) || arrow::is_base_binary_like(plain->id()) ||
           plain->id() == Type::FIXED_SIZE_BINARY;
  }
  return static_cast<const arrow::DecimalType&>(*plain).precision() <= arrow::Decimal128Type::kMaxPrecision;
}

TypePtr HeldIdType(const arrow::Field& column, const std::string& url) {
  if (!CanBeId(column.type())) {
    throw WrongType(column, url,
                    "ids are integers or strings, or else UUIDs, bytes or decimals of up to 38 digits",
                    "cast it, name another column with --id-column, or pass --row-ids");
  }
  const TypePtr plain = PlainType(column.type());
  if (arrow::is_integer(plain->id())) return plain->id() == Type::UINT64 ? arrow::uint64() : arrow::int64();
  if (arrow::is_decimal(plain->id())) {
    return arrow::decimal128(arrow::Decimal128Type::kMaxPrecision,
                             static_cast<const arrow::DecimalType&>(*plain).scale());
  }
  return arrow::is_string(plain->id()) ? arrow::large_utf8() : arrow::large_binary();
}

std::string IdText(const arrow::Array& ids, int64_t row) {
  if (ids.type_id() != Type::LARGE_BINARY) return Expect(ids.GetScalar(row))->ToString();
  return arrow::internal::AsciiToLower(
      arrow::HexEncode(static_cast<const arrow::LargeBinaryArray&>(ids).GetView(row)));
}

bool AreComparableIds(const arrow::Field& a, const arrow::Field& b) {
  const auto kind = [](const arrow::Field& column) {
    const TypePtr held = HeldIdType(column, "a table");
    return arrow::is_integer(held->id()) ? arrow::decimal128(arrow::Decimal128Type::kMaxPrecision, 0) : held;
  };
  return kind(a)->Equals(kind(b));
}

std::string ChooseVectorColumn(const arrow::Schema& schema, const TableSpec& spec, const std::string& url) {
  const bool named = !spec.vector_column().empty();
  const std::string name = named ? spec.vector_column() : "vector";
  if (const FieldPtr column = FindFlat(schema, name, url)) return column->name();
  RefuseMissingField(schema, name, url);
  arrow::FieldVector likely = VectorColumns(schema, spec);
  if (likely.size() == 1 && !named) {
    arrow::FieldVector choices = RivalsOf(*likely[0], schema);
    if (choices.empty() && !IsNamedAsSomethingElse(*likely[0])) return likely[0]->name();
    choices.push_back(likely[0]);
    throw NoColumn(name, url, "pass --vector-column with one of " + Names(choices));
  }
  // A field is only ever suggested.
  if (likely.empty()) likely = VectorColumns(arrow::Schema(ColumnTree(schema).AllFlat()), spec);
  if (!likely.empty()) throw NoColumn(name, url, "pass --vector-column with one of " + Names(likely));
  if (const auto binary =
          Select(schema, [&](const auto& column) { return IsBinary(column) && !IsIdColumn(column, spec); });
      !binary.empty()) {
    throw NoColumn(name, url, std::format("if one of {} has the vectors, {}", Names(binary), kNameTheType));
  }
  throw NoColumn(name, url,
                 std::format("put each vector in one column, as a list of floats; none of {} is one",
                             Names(schema.fields())));
}

std::optional<std::string> ChooseIdColumn(const arrow::Schema& schema, const TableSpec& spec,
                                          const std::string& url) {
  if (spec.row_ids()) return std::nullopt;
  const bool named = !spec.id_column().empty();
  const std::string name = named ? spec.id_column() : "id";
  if (const FieldPtr column = FindFlat(schema, name, url)) return column->name();
  RefuseMissingField(schema, name, url);
  if (!named && HasOneLeaf(schema.fields())) {
    const std::optional<RangeIndex> lost = NamedRangeIndex(schema);
    if (!lost || lost->name == schema.field(0)->name()) return std::nullopt;
    throw Error(ErrorKind::kInput,
                std::format("{} has lost its pandas index {}, which was only a note on more or fewer rows",
                            url, Quote(lost->name)),
                "write the frame after reset_index(), or pass --row-ids to number the rows");
  }
  arrow::FieldVector likely = Select(arrow::Schema(ColumnTree(schema).AllFlat()),
                                     [](const arrow::Field& column) { return CanBeId(column.type()); });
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
  RefuseMissingField(schema, name, url);
  throw NoColumn(name, url, "its columns are " + Names(schema.fields()));
}

}  // namespace nearjoin::table
