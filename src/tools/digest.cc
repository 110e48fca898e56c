#include "tools/digest.h"

#include <arrow/array.h>
#include <arrow/compute/cast.h>

#include <bit>
#include <mutex>
#include <numeric>
#include <span>
#include <vector>

#include "base/arrow_status.h"
#include "base/hash.h"
#include "tools/result_reader.h"

namespace nearjoin::tools {
namespace {

// A Delta table and a single file store some ids in different types, so each kind is hashed in one type.
void MixIn(const arrow::Array& column, std::span<uint64_t> hashes) {
  const auto mix = [&]<typename Type>(const Type& /*type*/, const auto& hash) {
    const auto cast = Unwrap(arrow::compute::Cast(column, arrow::TypeTraits<Type>::type_singleton(),
                                                  arrow::compute::CastOptions::Unsafe()));
    const auto& values = static_cast<const arrow::TypeTraits<Type>::ArrayType&>(*cast);
    for (size_t row = 0; row < hashes.size(); ++row) hashes[row] = hash(values.GetView(row), hashes[row]);
  };
  const auto hash_bits = [](auto value, uint64_t seed) { return Hash(std::bit_cast<uint64_t>(value), seed); };
  if (arrow::is_floating(*column.type())) {
    mix(arrow::DoubleType(), hash_bits);
  } else if (arrow::is_integer(*column.type()) || arrow::is_decimal(*column.type())) {
    mix(arrow::Int64Type(), hash_bits);
  } else {
    mix(arrow::LargeBinaryType(), [](std::string_view value, uint64_t seed) { return Hash(value, seed); });
  }
}

}  // namespace

Digest DigestResult(Store& store, const std::string& url, const OutputPartition& partition, Pool& pool) {
  const ResultReader result(store, url, partition);
  for (const char* name : {"query_id", "rank", "base_id", "score"}) {
    if (result.schema().GetFieldByName(name) == nullptr) {
      throw Error(ErrorKind::kInput, std::format("{} has no column {}", url, name),
                  "give the --out of a finished join");
    }
  }
  Digest digest;
  std::mutex mutex;
  result.ForEachBatch(pool, [&](const arrow::RecordBatch& batch) {
    std::vector<uint64_t> hashes(batch.num_rows());
    for (const char* name : {"query_id", "rank", "base_id"}) MixIn(*batch.GetColumnByName(name), hashes);
    const uint64_t without_scores = std::reduce(hashes.begin(), hashes.end());
    MixIn(*batch.GetColumnByName("score"), hashes);
    const std::lock_guard lock(mutex);
    digest.rows += hashes.size();
    digest.without_scores += without_scores;
    digest.with_scores += std::reduce(hashes.begin(), hashes.end());
  });
  return digest;
}

}  // namespace nearjoin::tools
