#include "table/file/vector_type.h"

#include <absl/strings/ascii.h>
#include <arrow/type_traits.h>

#include <format>

#include "base/error.h"
#include "table/file/file_errors.h"
#include "table/file/pickles.h"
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
    case TableSpec::INT16: return Type::INT16;
    default: return Type::UINT8;
      // clang-format on
  }
}

bool AreShort(Type::type element, TableSpec::VectorType type) {
  if (type == TableSpec::BFLOAT16) return element == Type::UINT16 || element == Type::INT16;
  return element == Type::HALF_FLOAT || element == Type::INT8 || element == Type::UINT8;
}

bool ReadAlike(TableSpec::VectorType a, TableSpec::VectorType b) {
  const auto keeps_numbers = [](auto type) {
    return type == TableSpec::AS_DECLARED || type == TableSpec::INT16;
  };
  return a == b || (keeps_numbers(a) && keeps_numbers(b));
}

bool ReadsListsOf(TableSpec::VectorType type, Type::type element) {
  if (element == Type::FIXED_SIZE_BINARY) return type == TableSpec::BFLOAT16;
  if (type == TableSpec::BITS) return arrow::bit_width(element) == 8;
  return ReadAlike(type, TableSpec::AS_DECLARED) || arrow::is_floating(element) ||
         element == PackedElement(type) || (type == TableSpec::BFLOAT16 && element == Type::INT16);
}

void RefuseMixedBits(const std::string& holders) {
  throw Error(
      ErrorKind::kInput, holders + " have their bits partly in signed bytes, and partly in unsigned ones",
      "turn the signed ones into uint8: add 128 if their encoder subtracted it, and else keep their bits");
}

bool AreUntyped16Bits(Type::type element, TableSpec::VectorType type) {
  return type == TableSpec::AS_DECLARED && (element == Type::INT16 || element == Type::UINT16);
}

void RefuseUntyped16Bits(const std::string& url) {
  throw Error(
      ErrorKind::kInput,
      std::format("the vectors of {} are 16-bit integers, which may be numbers or the bits of bfloat16", url),
      "pass --vector-type bfloat16, or --vector-type int16 for numbers");
}

void RequireBareValues(std::string_view cell) {
  struct Wrapping {
    std::string_view start;
    std::string_view word;
    const char* name;
  };
  // These are told by their heads, whatever follows. joblib and PyTorch put raw values in or after a pickle.
  static constexpr Wrapping kWrappings[] = {{"\x93NUMPY", "descr", "a .npy file"},
                                            {"\x80", "numpy.", "a pickled NumPy array"},
                                            {"cnumpy", "multiarray", "a pickled NumPy array"},
                                            {"\x80\4\x95", "]\x94(", "a pickled list"},
                                            {"\x80\5\x95", "]\x94(", "a pickled list"},
                                            {"\x80",
                                             "\x8a\nl\xfc\x9c"
                                             "F\xf9 j\xa8P\x19",
                                             "a PyTorch file"},
                                            {"PK\3\4", ".npy", "a .npz file"},
                                            {"PK\3\4", "data.pkl", "a PyTorch file"}};
  const auto refuse = [](const char* name) {
    return Unusable(std::format("a vector is stored as {}, whose header is no part of it", name),
                    "store each vector as a list, or as the bare values that NumPy's tobytes() gives");
  };
  constexpr size_t kHeadBytes = 64;
  for (const auto& [start, word, name] : kWrappings) {
    if (cell.starts_with(start) && cell.substr(0, kHeadBytes).find(word) != std::string_view::npos)
      throw refuse(name);
  }
  if (IsPickle(cell)) throw refuse("a pickled list, a pickled NumPy array or another pickle");
}

uint64_t DimsOf(uint64_t length, const arrow::Field& column, TableSpec::VectorType type) {
  if (type == TableSpec::BITS) return 8 * length;
  const uint64_t width = IsBinary(column) ? arrow::bit_width(PackedElement(type)) / 8 : 1;
  return length % width == 0 ? length / width : 0;
}

}  // namespace nearjoin::table
