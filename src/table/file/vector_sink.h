// Where every file format puts its vectors: widens them into their final place, and finds the invalid rows.
#pragma once

#include <arrow/type.h>
#include <arrow/type_traits.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "table/file/file_bytes.h"
#include "table/snapshot.pb.h"

namespace nearjoin::table {

inline constexpr const char* kNullVector = "the vector is null";
inline constexpr const char* kNullValue = "the vector has a null value";

// Values of two bare bytes, as NumPy and Lance store bfloat16, are read like integers.
arrow::Type::type ElementOf(const arrow::DataType& type);
// Whether vectors may be made of this type, and whether float32 cannot hold it.
bool IsVectorElement(arrow::Type::type element);
bool NeedsDouble(arrow::Type::type element);

// Rows are numbered as in their file.
class VectorSink {
 public:
  // `out` has room for rows [first, first + count).
  VectorSink(char* out, uint64_t first, uint64_t count, const Snapshot& table);

  uint64_t first() const { return first_; }
  uint64_t end() const { return first_ + count_; }
  // How many stored values are written for each row. A byte of bits is one value, and eight dims.
  uint32_t length() const { return length_; }
  // Whether a row may have more, which are then neither written nor checked.
  bool takes_prefix() const { return takes_prefix_; }
  bool Takes(uint64_t length) const {
    return length > 0 && (takes_prefix_ ? length >= length_ : length == length_);
  }

  // Stores `count` values from index `value` = row * length + place on. They need not be aligned.
  void Write(uint64_t value, arrow::Type::type element, const uint8_t* values, uint64_t count);
  // The same for values that lie at `offset` in a file, with no copy between if their type is the final one.
  void WriteFromFile(uint64_t value, arrow::Type::type element, const FileBytes& file, uint64_t offset,
                     uint64_t count);
  // Writes or rejects a row that is stored as one binary value.
  void WriteBinary(uint64_t row, std::optional<std::string_view> bytes);
  uint64_t binary_bytes() const;  // Of those, as many as are used.

  // A row that is not rejected must be written whole. The first cause given for a row stays.
  void Reject(uint64_t row, const std::string& cause);
  void RejectLength(uint64_t row, uint64_t length);
  // For a reader that stops at a rejected row, as it will fail the job, and leaves others unwritten.
  void Abandon() { suspect_ = false; }

  // Whether every row is sure to be valid. If not, CauseOf says why one is invalid, once all are written.
  bool IsClean() const { return !suspect_ && cause_of_row_.empty(); }
  std::optional<std::string> CauseOf(uint64_t row) const;
  // A row of another length may lie outside the range whose reading it upset.
  const std::optional<std::pair<uint64_t, std::string>>& rejected_outside() const { return outside_; }

 private:
  char* Place(uint64_t value, uint64_t count) const;
  void Screen(const char* values, uint64_t count);
  template <typename From>
  void WriteNumbers(uint64_t value, const uint8_t* values, uint64_t count);
  void WriteBits(uint64_t value, const uint8_t* values, uint64_t width, uint64_t count);

  char* out_;
  uint64_t first_;
  uint64_t count_;
  uint32_t dims_;
  bool is_double_;
  TableSpec::VectorType type_;
  uint32_t length_;
  bool takes_prefix_;
  bool suspect_ = false;  // Some value is extreme enough that rows must be checked one by one.
  // Any number of rows may be invalid, so they share their causes.
  std::set<std::string> causes_;
  std::vector<const std::string*> cause_of_row_;  // Empty until one is rejected.
  std::optional<std::pair<uint64_t, std::string>> outside_;
};

}  // namespace nearjoin::table
