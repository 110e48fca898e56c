// Encodes a deletion vector, by which a version of a table hides rows of a file that it keeps.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "delta/row_set.h"
#include "store/store.h"

namespace nearjoin::delta {

// A table property. A writer may add deletion vectors only while it is "true".
inline constexpr const char* kDeletionVectorsProperty = "delta.enableDeletionVectors";
// The protocol fixes how the file's name begins.
inline constexpr const char* kDeletionVectorPrefix = "deletion_vector_";

// One file with the vectors of any number of data files.
class DeletionVectorFile {
 public:
  // It is to be stored in `folder`, which is relative to the table, and `unique` names it.
  DeletionVectorFile(std::string folder, uint64_t unique);

  // `rows` are numbers within one data file. Returns the vector's descriptor for the log, as JSON.
  std::string Add(std::span<const uint64_t> rows);

  std::string name() const;
  const std::string& bytes() const { return bytes_; }  // Empty until it has a vector.

 private:
  std::string folder_;
  std::string uuid_digits_;
  std::string bytes_;
};

// The rows that a descriptor in the log removes.
RowSet ReadVector(Store& store, const std::string& table_url, const std::string& descriptor);

// The rows of a vector in a file, where `size` includes its length and checksum. Iceberg stores its
// vectors in the same way. Throws std::domain_error if it is damaged, or has another number of rows.
RowSet ReadFramedVector(Store& store, const std::string& url, uint64_t offset, uint64_t size, uint64_t rows);

// The name of the file that a descriptor points to. Empty if the vector is within the log.
std::string DeletionVectorFileName(const std::string& descriptor);

}  // namespace nearjoin::delta
