#include "table/file/types.h"

#include <arrow/array.h>
#include <arrow/extension/uuid.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <array>
#include <functional>

#include "base/arrow_kernels.h"
#include "table/file/file_errors.h"

namespace nearjoin::table {
namespace {

using arrow::Type;

// Arrow parses the descriptions of these types by recursion, however deep they are. Once it does not know
// them, it gives their storage, and leaves the description in the column's metadata.
const arrow::Status kExtensionsForgotten = arrow::UnregisterExtensionType(kTensorExtension) &
                                           arrow::UnregisterExtensionType("arrow.variable_shape_tensor") &
                                           arrow::UnregisterExtensionType("arrow.opaque");

// deltalake stores UUIDs as plain bytes, and still calls them UUIDs.
class UuidOrBytes : public arrow::extension::UuidType {
 public:
  arrow::Result<TypePtr> Deserialize(TypePtr storage, const std::string& description) const override {
    return UuidType::Deserialize(storage, description).ValueOr(storage);
  }
};

const bool kUuidsReplaced = arrow::UnregisterExtensionType("arrow.uuid").ok() &&
                            arrow::RegisterExtensionType(std::make_shared<UuidOrBytes>()).ok();

// Applies `change` to every type within `type`, from the inside out. Extensions give way to their storage.
TypePtr Rewrite(const TypePtr& type, const std::function<TypePtr(const TypePtr&)>& change) {
  if (type->id() == Type::EXTENSION) {
    return Rewrite(static_cast<const arrow::ExtensionType&>(*type).storage_type(), change);
  }
  if (type->id() == Type::DICTIONARY) {
    const auto& dictionary = static_cast<const arrow::DictionaryType&>(*type);
    return change(arrow::dictionary(dictionary.index_type(), Rewrite(dictionary.value_type(), change)));
  }
  arrow::DataTypeVector children;
  for (const auto& child : type->fields()) children.push_back(Rewrite(child->type(), change));
  return change(WithChildren(type, children));
}

TypePtr Decoded(const TypePtr& type) {
  return type->id() == Type::DICTIONARY ? static_cast<const arrow::DictionaryType&>(*type).value_type()
                                        : type;
}

// A map has no wide form, but its offsets count entries and not bytes.
TypePtr Widened(const TypePtr& type) {
  if (type->id() == Type::STRING || type->id() == Type::STRING_VIEW) return arrow::large_utf8();
  if (type->id() == Type::BINARY || type->id() == Type::BINARY_VIEW) return arrow::large_binary();
  return type->id() == Type::LIST ? arrow::large_list(type->field(0)->type()) : type;
}

int DepthOf(const arrow::DataType& type) {
  int depth = 0;
  for (const auto& child : type.fields()) depth = std::max(depth, 1 + DepthOf(*child->type()));
  return depth;
}

bool HoldsPeriods(const arrow::Field& column) {
  return ExtensionOf(column) == "pandas.period" ||
         std::ranges::any_of(column.type()->fields(), [](const auto& child) { return HoldsPeriods(*child); });
}

// A dictionary is widened before any other cast, since Arrow cannot decode one of views, or a narrow one past
// 2 GiB.
std::shared_ptr<arrow::Array> CheckedAndWide(const arrow::Array& stored) {
  Expect(stored.ValidateFull());
  return Expect(CastValues(stored, Rewrite(stored.type(), Widened)));
}

}  // namespace

TypePtr WithChildren(const TypePtr& type, const arrow::DataTypeVector& children) {
  switch (type->id()) {
    case Type::LIST:
    case Type::LIST_VIEW:
      return arrow::list(children[0]);
    case Type::LARGE_LIST:
    case Type::LARGE_LIST_VIEW:
      return arrow::large_list(children[0]);
    case Type::FIXED_SIZE_LIST:
      return arrow::fixed_size_list(children[0],
                                    static_cast<const arrow::FixedSizeListType&>(*type).list_size());
    case Type::MAP:
      return arrow::map(children[0]->field(0)->type(), children[0]->field(1)->type());
    case Type::STRUCT: {
      arrow::FieldVector fields;
      for (const auto& field : type->fields()) {
        fields.push_back(arrow::field(field->name(), children[fields.size()]));
      }
      return arrow::struct_(fields);
    }
    default:
      return type;
  }
}

TypePtr PlainType(const TypePtr& type) {
  return Rewrite(type, [](const TypePtr& part) {
    return arrow::is_binary_view_like(part->id()) ? Widened(part) : Decoded(part);
  });
}

TypePtr HeldType(const TypePtr& type) { return Rewrite(PlainType(type), Widened); }

TypePtr WithoutFixedLists(const TypePtr& type) {
  if (type->num_fields() == 0) return type;
  return Rewrite(type, [](const TypePtr& part) {
    return part->id() == Type::FIXED_SIZE_LIST ? arrow::list(part->field(0)->type()) : part;
  });
}

std::shared_ptr<arrow::Array> Conform(const arrow::Array& stored, const TypePtr& type) {
  return Expect(CastValues(*CheckedAndWide(stored), type));
}

std::shared_ptr<arrow::Array> ConformToTable(const arrow::Array& stored, const arrow::Field& column) {
  auto cast = CastValues(*CheckedAndWide(stored), column.type());
  // Arrow's safe cast allows that.
  if (cast.ok() && stored.type_id() == Type::TIMESTAMP && arrow::is_date(column.type()->id()) &&
      !Conform(**cast, stored.type())->Equals(stored))
    cast = arrow::Status::Invalid("a time of day would be lost");
  if (!cast.status().IsInvalid()) return Expect(std::move(cast));
  throw Unusable(std::format("column {} has type {} here and {} in the table as a whole, which does not hold "
                             "all its values: {}",
                             Quote(column.name()), Quote(stored.type()->ToString()),
                             Quote(column.type()->ToString()), Quote(cast.status().message())),
                 "write all files of a table with one type for it");
}

std::string ExtensionOf(const arrow::Field& column) {
  return column.metadata() ? column.metadata()->Get(kExtensionKey).ValueOr("") : "";
}

void RequireUsable(const arrow::Field& column) {
  if (HoldsPeriods(column)) {
    throw Unusable(
        std::format("column {} holds pandas periods, which are stored as bare numbers", Quote(column.name())),
        "convert them with .dt.to_timestamp() or .astype(str)");
  }
  constexpr int kMostDepth = 60;
  constexpr int kMostScale = arrow::Decimal128Type::kMaxPrecision;
  const TypePtr plain = Rewrite(PlainType(column.type()), [&](const TypePtr& part) {
    if (!arrow::is_decimal(part->id())) return part;
    const auto& decimal = static_cast<const arrow::DecimalType&>(*part);
    if (decimal.scale() >= -kMostScale && decimal.scale() <= std::max(kMostScale, decimal.precision()))
      return part;
    throw Unusable(std::format("column {} has decimals of scale {}", Quote(column.name()), decimal.scale()),
                   "the file may be damaged; write it again, with a scale of -38 to 38");
  });
  if (DepthOf(*plain) <= kMostDepth) return;
  throw Unusable(std::format("column {} is nested more than {} deep", Quote(column.name()), kMostDepth),
                 "leave the column out, and join it to the result by id afterwards");
}

bool IsSparkVector(const arrow::DataType& type) {
  constexpr std::array kNames{"type", "size", "indices", "values"};
  return type.id() == Type::STRUCT &&
         std::ranges::equal(type.fields(), kNames, {}, [](const auto& field) { return field->name(); }) &&
         type.field(0)->type()->id() == Type::INT8 && type.field(1)->type()->id() == Type::INT32 &&
         HeldType(type.field(2)->type())->Equals(arrow::large_list(arrow::int32()));
}

bool IsUuid(const arrow::DataType& type) { return type.Equals(arrow::extension::uuid()); }

}  // namespace nearjoin::table
