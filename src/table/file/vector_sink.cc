#include "table/file/vector_sink.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <format>
#include <optional>

#include "base/arithmetic.h"
#include "base/short_floats.h"
#include "table/file/vector_type.h"

namespace nearjoin::table {
namespace {

using arrow::Type;

constexpr double kSmallestScale = 1e-150;
constexpr double kLargestScale = 1e150;
constexpr uint64_t kBlockValues = 2048;  // Screened while they are still in the first-level cache.

// The highest bit comes first, as numpy.packbits has it.
constexpr auto kBitsOfByte = [] {
  std::array<std::array<float, 8>, 256> table{};
  for (size_t byte = 0; byte < table.size(); ++byte) {
    for (size_t bit = 0; bit < 8; ++bit) table[byte][bit] = static_cast<float>((byte >> (7 - bit)) & 1);
  }
  return table;
}();

// Calls `visit` with a value of the element's C++ type; false if vectors cannot be made of it.
template <typename Visit>
bool VisitElement(Type::type element, const Visit& visit) {
  switch (element) {
      // clang-format off
    case Type::HALF_FLOAT: visit(Half{}); return true;
    case Type::FLOAT: visit(float{}); return true;
    case Type::DOUBLE: visit(double{}); return true;
    case Type::INT8: visit(int8_t{}); return true;
    case Type::UINT8: visit(uint8_t{}); return true;
    case Type::INT16: visit(int16_t{}); return true;
    case Type::UINT16: visit(uint16_t{}); return true;
    case Type::INT32: visit(int32_t{}); return true;
    case Type::INT64: visit(int64_t{}); return true;
    default: return false;
      // clang-format on
  }
}

template <typename From, typename To>
void Widen(const uint8_t* __restrict from, uint64_t count, To* __restrict to) {
  for (uint64_t i = 0; i < count; ++i) to[i] = static_cast<To>(LoadUnaligned<From>(from + i * sizeof(From)));
}

bool AnyExtreme(const float* values, uint64_t count) {
  uint32_t carries = 0;  // An exponent of all ones carries into the sign bit.
  for (uint64_t i = 0; i < count; ++i)
    carries |= (std::bit_cast<uint32_t>(values[i]) & 0x7F800000) + 0x800000;
  return (carries >> 31) != 0;
}

bool AnyExtreme(const double* values, uint64_t count) {
  uint64_t signs = 0;  // Magnitudes order as their bits do, with NaN last.
  for (uint64_t i = 0; i < count; ++i) {
    const auto magnitude = std::bit_cast<uint64_t>(std::abs(values[i]));
    signs |= std::bit_cast<uint64_t>(kLargestScale) - magnitude;
    signs |= (magnitude - std::bit_cast<uint64_t>(kSmallestScale)) & (0 - magnitude);
  }
  return (signs >> 63) != 0;
}

template <typename T>
std::optional<std::string> FindFault(const T* vector, uint32_t dims) {
  double largest = 0;
  for (uint32_t dim = 0; dim < dims; ++dim) {
    if (std::isnan(vector[dim])) return std::format("value {} of the vector is NaN", dim);
    if (std::isinf(vector[dim])) return std::format("value {} of the vector is infinite", dim);
    largest = std::max<double>(largest, std::abs(vector[dim]));
  }
  if (largest == 0 || (largest >= kSmallestScale && largest <= kLargestScale)) return std::nullopt;
  return std::format("the vector's largest value, {}, is outside {}..{}", largest, kSmallestScale,
                     kLargestScale);
}

std::string WrongLength(uint64_t length, std::string_view unit, uint64_t wanted, bool is_prefix) {
  if (length == 0) return "the vector is empty";
  if (wanted == 0 && unit == "bytes")
    return std::format("the vector has {} bytes, which are no whole number of values", length);
  return std::format("the vector has {} {}, where {} {}", length, unit,
                     is_prefix ? "--use-dims needs" : "others have", wanted);
}

}  // namespace

Type::type ElementOf(const arrow::DataType& type) {
  return type.id() == Type::FIXED_SIZE_BINARY && type.byte_width() == 2 ? Type::UINT16 : type.id();
}

bool IsVectorElement(Type::type element) {
  return VisitElement(element, [](auto) {});
}

bool NeedsDouble(Type::type element) {
  return element == Type::DOUBLE || element == Type::INT32 || element == Type::INT64;
}

VectorSink::VectorSink(char* out, uint64_t first, uint64_t count, const Snapshot& table)
    : out_(out),
      first_(first),
      count_(count),
      dims_(table.dims()),
      is_double_(table.is_double()),
      type_(table.spec().vector_type()),
      length_(type_ == TableSpec::BITS ? DivideUp(dims_, 8) : dims_),
      takes_prefix_(table.spec().use_dims() > 0) {}

char* VectorSink::Place(uint64_t value, uint64_t count) const {
  Require(value >= first_ * dims_ && value + count <= end() * dims_, "values within the range being read");
  return out_ + (value - first_ * dims_) * (is_double_ ? sizeof(double) : sizeof(float));
}

void VectorSink::Screen(const char* values, uint64_t count) {
  suspect_ |= is_double_ ? AnyExtreme(reinterpret_cast<const double*>(values), count)
                         : AnyExtreme(reinterpret_cast<const float*>(values), count);
}

template <typename From>
void VectorSink::WriteNumbers(uint64_t value, const uint8_t* values, uint64_t count) {
  for (uint64_t done = 0; done < count; done += kBlockValues) {
    const uint64_t block = std::min(kBlockValues, count - done);
    char* place = Place(value + done, block);
    if (is_double_) {
      Widen<From>(values + done * sizeof(From), block, reinterpret_cast<double*>(place));
    } else {
      Widen<From>(values + done * sizeof(From), block, reinterpret_cast<float*>(place));
    }
    Screen(place, block);
  }
}

// Parquet stores each byte of a list in a wider integer, as the first of its `width` bytes.
void VectorSink::WriteBits(uint64_t value, const uint8_t* values, uint64_t width, uint64_t count) {
  for (const uint64_t end = value + count; value < end;) {
    const uint64_t place = value % length_;
    const uint64_t bytes = std::min(end - value, length_ - place);
    const uint64_t bits = std::min(8 * bytes, dims_ - 8 * place);
    auto* out = reinterpret_cast<float*>(Place(value / length_ * dims_ + 8 * place, bits));
    for (uint64_t i = 0; i < bits / 8; ++i)
      std::memcpy(out + 8 * i, &kBitsOfByte[values[i * width]], 8 * sizeof(float));
    std::copy_n(kBitsOfByte[values[(bytes - 1) * width]].begin(), bits % 8, out + bits / 8 * 8);
    value += bytes;
    values += bytes * width;
  }
}

void VectorSink::Write(uint64_t value, Type::type element, const uint8_t* values, uint64_t count) {
  VisitElement(element, [&]<typename From>(From) {
    if constexpr (std::is_integral_v<From>) {
      if (type_ == TableSpec::BITS) return WriteBits(value, values, sizeof(From), count);
      if (type_ == TableSpec::BFLOAT16) return WriteNumbers<BrainFloat<From>>(value, values, count);
    }
    WriteNumbers<From>(value, values, count);
  });
}

uint64_t VectorSink::binary_bytes() const {
  return uint64_t{length_} * arrow::bit_width(PackedElement(type_)) / 8;
}

void VectorSink::WriteBinary(uint64_t row, std::optional<std::string_view> bytes) {
  if (!bytes) return Reject(row, kNullVector);
  RequireBareValues(*bytes);
  const uint64_t used = binary_bytes();
  if (bytes->empty() || (takes_prefix_ ? bytes->size() < used : bytes->size() != used))
    return Reject(row, WrongLength(bytes->size(), "bytes", used, takes_prefix_));
  Write(row * length_, PackedElement(type_), reinterpret_cast<const uint8_t*>(bytes->data()), length_);
}

void VectorSink::WriteFromFile(uint64_t value, Type::type element, const FileBytes& file, uint64_t offset,
                               uint64_t count) {
  const uint64_t width = arrow::bit_width(element) / 8;
  const uint64_t step = file.best_read_bytes() / width;
  for (uint64_t done = 0; done < count; done += step) {
    const uint64_t block = std::min(step, count - done);
    if (element == (is_double_ ? Type::DOUBLE : Type::FLOAT)) {
      char* place = Place(value + done, block);
      file.ReadInto(offset + done * width, {place, block * width});
      Screen(place, block);
    } else {
      Write(value + done, element, file.Read(offset + done * width, block * width)->data(), block);
    }
  }
}

void VectorSink::RejectLength(uint64_t row, uint64_t length) {
  Reject(row, WrongLength(length, type_ == TableSpec::BITS ? "bytes" : "values", length_, takes_prefix_));
}

void VectorSink::Reject(uint64_t row, const std::string& cause) {
  if (row < first_ || row >= end()) {
    if (!outside_) outside_.emplace(row, cause);
    return;
  }
  cause_of_row_.resize(count_);
  if (cause_of_row_[row - first_] == nullptr) cause_of_row_[row - first_] = &*causes_.insert(cause).first;
}

std::optional<std::string> VectorSink::CauseOf(uint64_t row) const {
  if (!cause_of_row_.empty() && cause_of_row_[row - first_] != nullptr) return *cause_of_row_[row - first_];
  if (!suspect_) return std::nullopt;
  const char* vector = Place(row * dims_, dims_);
  return is_double_ ? FindFault(reinterpret_cast<const double*>(vector), dims_)
                    : FindFault(reinterpret_cast<const float*>(vector), dims_);
}

}  // namespace nearjoin::table
