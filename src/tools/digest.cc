#include "tools/digest.h"

#include <absl/container/flat_hash_map.h>
#include <arrow/array.h>

#include <cstring>
#include <format>
#include <mutex>
#include <numeric>
#include <span>
#include <vector>

#include "base/arrow_kernels.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "plan/spec.h"
#include "table/snapshot.h"
#include "tools/labels.h"
#include "tools/recorded_inputs.h"
#include "tools/table_scan.h"

namespace nearjoin::tools {
namespace {

// A decimal that an integer could hold counts as that integer, since Delta stores the widest ones so.
uint64_t BitsOfDecimal(const arrow::Array& decimals, int64_t row) {
  const Id id = Id::At(decimals, row).Reduced();
  const bool is_integer = id.scale == 0 && id.number >= INT64_MIN && id.number <= UINT64_MAX;
  return is_integer ? static_cast<uint64_t>(id.number) : id.Fingerprint();
}

// A Delta table and a single file store some ids in different types, so each kind is hashed in one type.
void MixIn(const arrow::Array& column, std::span<uint64_t> hashes) {
  // `value_at` gives bytes or 64 bits. What lies under a null is arbitrary.
  const auto mix = [&](const std::shared_ptr<arrow::DataType>& type, const auto& value_at) {
    const auto cast = Unwrap(CastValues(column, type, arrow::compute::CastOptions::Unsafe()));
    for (size_t row = 0; row < hashes.size(); ++row)
      hashes[row] = cast->IsNull(row) ? ~hashes[row] : Hash(value_at(*cast, row), hashes[row]);
  };
  const auto bits_at = [](const arrow::Array& values, int64_t row) {
    uint64_t bits = 0;
    std::memcpy(&bits, values.data()->GetValues<int64_t>(1) + row, sizeof bits);
    return bits;
  };
  if (arrow::is_floating(*column.type())) {
    mix(arrow::float64(), bits_at);
  } else if (arrow::is_integer(*column.type()) || column.type_id() == arrow::Type::BOOL) {
    mix(arrow::int64(), bits_at);
  } else if (arrow::is_decimal(*column.type())) {
    const int32_t scale = static_cast<const arrow::DecimalType&>(*column.type()).scale();
    mix(arrow::decimal128(arrow::Decimal128Type::kMaxPrecision, scale), BitsOfDecimal);
  } else {
    mix(arrow::large_binary(), [](const arrow::Array& values, int64_t row) {
      return static_cast<const arrow::LargeBinaryArray&>(values).GetView(row);
    });
  }
}

uint64_t Sum(std::span<const uint64_t> hashes) { return std::reduce(hashes.begin(), hashes.end()); }

std::vector<std::string> FixedColumnsOf(const ResultReader& result) {
  return (IsOfDedup(result) ? FixedColumns::OfDedup() : FixedColumns()).names();
}

// Calls `visit` with a hash for each pair of ids. A null base id makes no pair. Of a deduplication's pairs,
// only the dropped row counts.
void ForEachPair(const ResultReader& result, Pool& pool,
                 const std::function<void(std::span<const uint64_t>)>& visit) {
  const std::vector<std::string> columns = FixedColumnsOf(result);
  result.ForEachBatch({columns[0], columns[2]}, pool, [&](const arrow::RecordBatch& batch) {
    std::vector<uint64_t> hashes(batch.num_rows());
    const auto base_ids = batch.column(1);
    MixIn(*batch.column(0), hashes);
    if (!IsOfDedup(result)) MixIn(*base_ids, hashes);
    size_t pairs = 0;
    for (size_t row = 0; row < hashes.size(); ++row) {
      if (base_ids->IsValid(row)) hashes[pairs++] = hashes[row];
    }
    visit(std::span(hashes).first(pairs));
  });
}

}  // namespace

bool IsOfDedup(const ResultReader& result) {
  return result.schema().GetFieldIndex(FixedColumns().verdict) < 0 &&
         result.schema().GetFieldIndex(FixedColumns::OfDedup().verdict) >= 0;
}

void Digest::Add(const Digest& more) {
  for (const auto sum : {&Digest::rows, &Digest::of_ranks, &Digest::without_scores, &Digest::with_scores})
    Increase(this->*sum, more.*sum);
}

Digest DigestBatch(const arrow::RecordBatch& batch) {
  std::vector<uint64_t> hashes(batch.num_rows());
  const auto sum_with = [&](int column) {
    MixIn(*batch.column(column), hashes);
    return Sum(hashes);
  };
  sum_with(0);
  return {hashes.size(), sum_with(1), sum_with(2), sum_with(3)};
}

Digest DigestResult(const ResultReader& result, Pool& pool) {
  Digest digest;
  result.ForEachBatch(FixedColumnsOf(result), pool,
                      [&](const arrow::RecordBatch& batch) { digest.Add(DigestBatch(batch)); });
  return digest;
}

Digest DigestOfFullResult(Store& store, const JobSpec& job, Share share, Pool& pool) {
  const TableSpec spec = RecordedInputs(store, job).AsJoined("queries", job.queries());
  return DigestOfFullResult(store, {ShareOf(spec, share), table::ListTable(store, spec, pool)}, job.k(),
                            pool);
}

Digest DigestOfFullResult(Store& store, table::ListedTable queries, uint32_t k, Pool& pool) {
  if (queries.spec.id_column().empty()) queries.spec.set_id_column("id");
  queries.spec.clear_columns();
  queries.wants_vectors = false;
  Digest digest;
  ForEachRange(store, table::OpenListed(store, queries, pool), pool,
               [&](const Rows& rows) { digest.Add(DigestOfFullResult(rows, k)); });
  return digest;
}

Digest DigestOfFullResult(const Rows& queries, uint32_t k) {
  std::vector<uint64_t> hashes(queries.size());
  MixIn(*queries.batch->column(Rows::kId), hashes);
  Digest digest{.rows = queries.size() * k};
  for (const uint64_t of_id : hashes) {
    for (uint64_t rank = 1; rank <= k; ++rank) digest.of_ranks += Hash(rank, of_id);
  }
  return digest;
}

std::string DescribeWrongRanks(uint64_t rows, uint64_t full_rows) {
  return std::format("the result's {} rows are not the {} that give each query the ranks from 1 to k", rows,
                     full_rows);
}

Overlap CountOverlap(const ResultReader& result, const ResultReader& exact, Pool& pool) {
  Overlap overlap;
  absl::flat_hash_map<uint64_t, int64_t> unfound;  // Base ids may repeat, and so may pairs.
  std::mutex mutex;
  ForEachPair(exact, pool, [&](std::span<const uint64_t> pairs) {
    const std::lock_guard lock(mutex);
    for (const uint64_t pair : pairs) ++unfound[pair];
    overlap.exact_rows += pairs.size();
  });
  ForEachPair(result, pool, [&](std::span<const uint64_t> pairs) {
    for (const uint64_t pair : pairs) {
      const auto found = unfound.find(pair);
      if (found != unfound.end() && std::atomic_ref(found->second)-- > 0) Increase(overlap.found_rows);
    }
  });
  return overlap;
}

}  // namespace nearjoin::tools
