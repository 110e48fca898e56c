#include "tools/pin.h"

#include <algorithm>
#include <array>
#include <format>
#include <mutex>

#include "base/arithmetic.h"
#include "base/hash.h"
#include "exchange/batches.h"
#include "plan/condition.h"
#include "plan/spec.h"
#include "store/rereading_store.h"
#include "table/listing/stored_listing.h"
#include "table/opening/joined_tables.h"
#include "table/opening/table_columns.h"
#include "tools/recorded_inputs.h"
#include "tools/result_reader.h"
#include "tools/table_scan.h"
#include "work/inputs.h"

namespace nearjoin::tools {
namespace {

constexpr size_t kSampledFiles = 16;
constexpr uint64_t kRereadBytes = 16 * kMiB;

PinnedInput PinInput(Store& store, const TableSpec& spec, const table::Listing& listing,
                     const std::string& side, uint32_t parts, Pool& pool) {
  PinnedInput input;
  *input.mutable_spec() = spec;
  *input.mutable_listing() = table::ToStored(listing);
  if (parts > 1 && spec.skip_invalid())
    NamingSide(spec, side,
               [&] { input.set_dims(table::OpenListed(store, ListedShare(input, {}), pool).dims()); });
  return input;
}

Snapshot OpenShare(Store& store, const JobSpec& job, const PinnedInput& input, Share share,
                   const std::string& side, Pool& pool) {
  const bool is_query = side == "query";
  const std::vector<std::string> keys = is_query ? QueryKeyColumns(job) : BaseKeyColumns(job);
  table::ListedTable table = ListedShare(input, share);
  table.ordered = InputsOf(job)[is_query ? 0 : 1].table.ordered;
  table.spec.mutable_columns()->Add(keys.begin(), keys.end());
  Snapshot snapshot;
  NamingSide(table.spec, side, [&] { snapshot = table::OpenListed(store, table, pool); });
  if (input.has_dims()) snapshot.set_dims(input.dims());
  if (input.has_settled()) {
    snapshot.set_attribute_schema(input.settled().attribute_schema());
    *snapshot.mutable_untyped_columns() = input.settled().untyped_columns();
  }
  return snapshot;
}

bool HasIds(Store& store, const PinnedInput& input, const std::string& side) {
  table::ListedTable table = ListedShare(input, {});
  bool has_ids = false;
  NamingSide(table.spec, side, [&] {
    has_ids = table::ChooseColumns(store, table.spec, table.listing, table.wants_vectors).has_ids;
  });
  return has_ids;
}

void SettleOnWholeTables(Store& store, const JobSpec& job, Pinned& pinned, Pool& pool) {
  Snapshot queries = OpenQueries(store, job, pinned, {}, pool);
  Snapshot base = OpenShare(store, job, pinned.base(), {}, "base", pool);
  SettleKeyColumns(job, queries, base);
  for (Snapshot* table : {&queries, &base}) {
    table->clear_files();
    table->clear_pruned();
  }
  *pinned.mutable_queries()->mutable_settled() = std::move(queries);
  *pinned.mutable_base()->mutable_settled() = std::move(base);
}

// Under a filter, the sample is drawn from the queries that pass it.
void ChooseSample(Store& store, uint64_t wanted, uint64_t seed, Pinned& pinned, Pool& pool) {
  const Snapshot& table = pinned.sampled_table();
  const bool is_filtered = !table.spec().where().empty();
  std::vector<uint64_t> passing;
  if (is_filtered) {
    std::mutex mutex;
    ForEachRange(store, table, pool, [&](const Rows& rows) {
      const std::lock_guard lock(mutex);
      std::ranges::copy(rows.positions(), std::back_inserter(passing));
    });
    std::ranges::sort(passing);
  }
  const uint64_t queries = is_filtered ? passing.size() : table.rows();
  const uint64_t size = std::min(wanted, queries);
  pinned.clear_sample_positions();
  for (uint64_t i = 0; i < size; ++i) {
    const uint64_t first = i * queries / size;
    const uint64_t chosen = first + Hash(i, seed) % ((i + 1) * queries / size - first);
    pinned.add_sample_positions(is_filtered ? passing[chosen] : chosen);
  }
}

// The positions ascend.
void ReadScatteredRows(Store& store, const Snapshot& table, std::span<const uint64_t> positions,
                       const std::function<void(size_t, const Rows&)>& visit) {
  RereadingStore rereading(store, kRereadBytes);
  const uint64_t row_bytes = RowBytes(table);
  // Where it takes many bytes to reach a row, as in a giant page, rows within as many share one read.
  uint64_t reach = 0;
  for (size_t next = 0; next < positions.size();) {
    const size_t end = std::ranges::upper_bound(positions, positions[next] + reach) - positions.begin();
    const uint64_t count = positions[end - 1] + 1 - positions[next];
    const uint64_t fetched_before = rereading.fetched_bytes();
    const Rows rows = ReadRows(rereading, table, RangeOf(positions[next], count));
    const uint64_t fetched_rows = (rereading.fetched_bytes() - fetched_before) / row_bytes;
    reach = std::clamp(fetched_rows, count, count + kRangeBytes / row_bytes) - count;
    for (const auto valid = rows.positions(); next < end; ++next) {
      const auto row = std::ranges::equal_range(valid, positions[next]);
      visit(next,
            {Take(rows.batch, ToArray(std::vector<uint64_t>(row.size(), row.begin() - valid.begin())))});
    }
  }
}

}  // namespace

Pinned Pin(Store& store, const JobSpec& job, uint64_t sample_size, uint32_t parts, Pool& pool) {
  Pinned pinned;
  *pinned.mutable_result() = PinResult(store, job.out(), job.partition());
  const RecordedInputs recorded(store, job);
  const std::array specs{recorded.AsJoined("queries", job.queries()), recorded.AsJoined("base", job.base())};
  const std::vector<table::Listing> listings = table::ListTables(store, specs, pool);
  *pinned.mutable_base() = PinInput(store, specs[1], listings[1], "base", parts, pool);
  *pinned.mutable_queries() = PinInput(store, specs[0], listings[0], "query", parts, pool);
  if (!job.exclude().empty())
    *pinned.mutable_exclusions() = recorded.AsJoined("exclude", ExclusionsSpec(job));
  if (parts > 1 && !(QueryKeyColumns(job).empty() && BaseKeyColumns(job).empty()))
    SettleOnWholeTables(store, job, pinned, pool);

  // For parts it is drawn from a few files spread over the table, or from more if those have too few queries.
  uint32_t stride = parts == 1 ? 1 : pinned.queries().listing().files_size() / kSampledFiles;
  if (stride > 1 && !HasIds(store, pinned.queries(), "query")) {
    if (!HasIds(store, pinned.base(), "base")) table::RefuseSharesOfPositions(job.base());
    stride = 1;  // Positions count through all files.
  }
  do {
    stride = std::max(stride, 1U);
    *pinned.mutable_sampled_table() =
        OpenQueries(store, job, pinned, {static_cast<uint32_t>(job.seed() % stride), stride}, pool);
    ChooseSample(store, sample_size, job.seed(), pinned, pool);
  } while (std::cmp_less(pinned.sample_positions_size(), sample_size) && (stride /= 2) > 0);
  return pinned;
}

table::ListedTable ListedShare(const PinnedInput& input, Share share) {
  return {ShareOf(input.spec(), share), table::FromStored(input.listing())};
}

Snapshot OpenQueries(Store& store, const JobSpec& job, const Pinned& pinned, Share share, Pool& pool) {
  return OpenShare(store, job, pinned.queries(), share, "query", pool);
}

OpenedTables OpenTables(Store& store, const JobSpec& job, const Pinned& pinned, Share share, Pool& pool) {
  OpenedTables tables{pinned.sampled_table(), OpenShare(store, job, pinned.base(), share, "base", pool)};
  auto& [queries, base] = tables;
  if (!pinned.base().has_settled()) SettleKeyColumns(job, queries, base);
  if (queries.dims() != base.dims() && queries.dims() > 0 && base.dims() > 0) {
    throw Error(ErrorKind::kInput,
                std::format("the queries have {} dims, and the base has {}", queries.dims(), base.dims()),
                "give the options of the join, such as --use-dims");
  }
  return tables;
}

void ForEachSampleRow(Store& store, const Pinned& pinned, const Snapshot& queries, Pool& pool,
                      const std::function<void(size_t, const Rows&)>& visit) {
  const size_t size = pinned.sample_positions_size();
  if (!pinned.sample_rows().empty())
    return pool.ParallelFor(
        size, [&](size_t place) { visit(place, {UnsealBatch(pinned.sample_rows(place), place)}); });
  // Each thread has its own stretch of the table, and so its own files and servers.
  pool.ParallelRanges(size, 1 + size / pool.width(), [&](size_t begin, size_t end) {
    ReadScatteredRows(store, queries, {pinned.sample_positions().data() + begin, end - begin},
                      [&](size_t i, const Rows& row) { visit(begin + i, row); });
  });
}

void KeepSampleRows(Store& store, Pinned& pinned, const Snapshot& queries, Pool& pool) {
  std::vector<std::string> rows(pinned.sample_positions_size());
  ForEachSampleRow(store, pinned, queries, pool,
                   [&](size_t place, const Rows& row) { rows[place] = SealBatch(row.batch, place); });
  pinned.mutable_sample_rows()->Assign(rows.begin(), rows.end());
}

}  // namespace nearjoin::tools
