#include "table/file/vector_type.h"

#include <absl/strings/ascii.h>
#include <arrow/type_traits.h>

#include "base/error.h"
#include "table/file/types.h"

namespace nearjoin::table {

using arrow::Type;

std::string NameOf(TableSpec::VectorType type) {
  return type == TableSpec::AS_DECLARED ? "" : absl::AsciiStrToLower(TableSpec::VectorType_Name(type));
}

bool IsBinary(const arrow::Field& column) {
  const Type::type plain = PlainType(column.type())->id();
  return arrow::is_binary(plain) || plain == Type::FIXED_SIZE_BINARY;
}

Type::type PackedElement(TableSpec::VectorType type) {
  switch (type) {
      // clang-format off
    case TableSpec::BFLOAT16: return Type::UINT16;
    case TableSpec::FLOAT16: return Type::HALF_FLOAT;
    case TableSpec::FLOAT32: return Type::FLOAT;
    case TableSpec::INT8: return Type::INT8;
    default: return Type::UINT8;
      // clang-format on
  }
}

bool ReadsListsOf(TableSpec::VectorType type, Type::type element) {
  if (element == Type::FIXED_SIZE_BINARY) return type == TableSpec::BFLOAT16;
  if (type == TableSpec::BITS) return arrow::bit_width(element) == 8;
  return type == TableSpec::AS_DECLARED || arrow::is_floating(element) || element == PackedElement(type) ||
         (type == TableSpec::BFLOAT16 && element == Type::INT16);
}

void RefuseMixedBits(const std::string& holders) {
  throw Error(
      ErrorKind::kInput, holders + " have their bits partly in signed bytes, and partly in unsigned ones",
      "turn the signed ones into uint8: add 128 if their encoder subtracted it, and else keep their bits");
}

uint64_t DimsOf(uint64_t length, const arrow::Field& column, TableSpec::VectorType type) {
  if (type == TableSpec::BITS) return 8 * length;
  const uint64_t width = IsBinary(column) ? arrow::bit_width(PackedElement(type)) / 8 : 1;
  return length % width == 0 ? length / width : 0;
}

}  // namespace nearjoin::table
