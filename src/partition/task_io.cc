#include "partition/task_io.h"

#include <format>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/checksum.h"
#include "base/hash.h"
#include "delta/layout.h"
#include "exchange/product.h"
#include "plan/file_room.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "plan/status.h"
#include "store/url.h"
#include "table/file/file_reader.h"
#include "table/parquet/parquet_writer.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr uint64_t kMostListBytes = 2 * kMiB;  // In one file of skipped rows.
// The bytes that a column reads ahead from S3, and those that replace them.
constexpr uint64_t kReadAheadBytes = 32 * kMiB;

std::string DescribeRows(const Snapshot& table, const RowRange& range) {
  return std::format("the long ids or columns of adjacent rows in {}", FileAt(table, range.first()).url());
}

uint64_t UsualAttributeBytes(const Snapshot& table, const RowRange& range) {
  return DivideUp(table.attribute_bytes(), table.rows()) * range.count();
}

// What the plan gives a read of usual rows. Each is held as it is stored or decoded, and as it is kept.
uint64_t PlannedBytes(const Snapshot& table, const RowRange& range) {
  const Matrix vectors{.dims = table.dims(), .is_double = table.is_double()};
  return 2 * (range.count() * vectors.row_bytes() + 2 * UsualAttributeBytes(table, range)) +
         table::kUsualDecodingBytes + table.decoding_bytes() +
         (IsS3(FileAt(table, range.first()).url()) ? kReadAheadBytes : 0);
}

// Reads are sized by the table's average row, and later steps copy them.
void RequireRoom(const Plan& plan, const Snapshot& table, const RowRange& range, const Rows& rows) {
  if (!plan.bounds().has_surplus_read_bytes() || rows.size() == 0) return;
  const uint64_t most = 2 * UsualAttributeBytes(table, range) + plan.bounds().surplus_read_bytes();
  if (BytesToCopy(DropColumns(rows.batch, 0, Rows::kId)) <= most) return;
  throw Error(ErrorKind::kUsage, DoesNotFit(DescribeRows(table, range), most).what(),
              "raise --memory, or spread the long values over the table");
}

bool HasLostItsPlan(Store& store, const Plan& plan) {
  const auto stored = store.Get(JobFile(plan.state_url(), plan.job_id(), kPlanName));
  return !stored || stored->find(JobRunOf(plan)) == std::string::npos;
}

// If a table is deleted under a job, its later parts could not be told from those of a table that is being
// restored. The marker alone also goes after a commit, but then the table has the job's records, or a log.
void NoteLostMarker(Store& store, const Plan& plan) {
  const JobSpec& spec = plan.spec();
  if (spec.single_file() || spec.has_iceberg() || store.Stat(JobMarkerUrl(plan))) return;
  const bool is_local = plan.state_url() == LocalStateUrl(spec);
  const bool is_lost = is_local
                           ? HasLostItsPlan(store, plan)
                           : store.ListNames(std::format("{}/{}", spec.out(), delta::kLogFolder)).empty();
  if (!is_lost) return;
  store.Put(std::format("{}/{}/{}", PartRoot(plan), CompanionFolder(plan), delta::kOrphanMarker),
            is_local ? "" : plan.state_url());
}

}  // namespace

void WriteToState(const Plan& plan, const std::function<void()>& write) {
  try {
    write();
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kInput || plan.state_url() == LocalStateUrl(plan.spec())) throw;
    throw Error(ErrorKind::kUnavailable, error.what(), error.hint());
  }
}

uint64_t SumOfPositions(std::span<const uint64_t> positions) {
  uint64_t sum = 0;
  for (const uint64_t position : positions) sum += Hash(position);
  return sum;
}

ReadingRoom RoomForReads(const Plan& plan) {
  if (!plan.bounds().has_surplus_read_bytes())
    return {0, plan.fleet().memory_bytes() - std::min(plan.fleet().memory_bytes(), kProcessBytes)};
  // Each read may hold its surplus twice. One may use the second halves of all the others.
  const uint64_t reads = std::max(plan.layout().reads_per_worker(), 1U);
  return {(reads - 1) * plan.bounds().surplus_read_bytes(), (reads + 1) * plan.bounds().surplus_read_bytes()};
}

Rows ReadAndList(Store& store, ReadingRoom& room, const Plan& plan, const Snapshot& table,
                 const RowRange& range, Receipt& receipt) {
  std::string lines;
  uint64_t skipped = 0;
  uint64_t stored = 0;
  const auto store_lines = [&] {
    // The numbers are those of the range's own positions, so the files are in the order of the rows.
    const std::string url =
        std::format("{}/{}-{:012}.jsonl", SkippedFolder(plan), &table == &plan.queries() ? "queries" : "base",
                    range.first() + stored);
    WriteToState(plan, [&] { store.Put(url, lines); });
    lines.clear();
    stored = skipped;
  };
  const Reading reading(room, DescribeRows(table, range), PlannedBytes(table, range));
  Rows rows = ReadRows(store, table, range, SIZE_MAX, [&](const InvalidRow& row) {
    if (plan.spec().has_dedup() && &table != &plan.queries()) return;  // They are the same rows.
    lines += ToJson(row) + "\n";
    ++skipped;
    if (receipt.skipped_size() < kSkippedRowsShown) *receipt.add_skipped() = row;
    if (lines.size() >= kMostListBytes) store_lines();
  });
  receipt.mutable_counters()->set_bytes_read(receipt.counters().bytes_read() + BytesOf(rows.batch));
  if (plan.has_index() || &table == &plan.queries()) receipt.set_balance(SumOfPositions(rows.positions()));
  RequireRoom(plan, table, range, rows);
  receipt.set_skipped_rows(receipt.skipped_rows() + skipped);
  if (!lines.empty()) store_lines();
  return rows;
}

void WrittenPart::AddTo(Receipt& receipt) const { (*receipt.add_parts() = part).set_crc32(crc); }

WrittenPart WritePart(Store& store, const Plan& plan, const std::string& name, const arrow::RecordBatch& rows,
                      const std::shared_ptr<arrow::Schema>& schema, const std::string& recurring,
                      Pool* pool) {
  // A column that has no type yet is in no file, so that a later partition can give it one.
  std::vector<int> typed;
  arrow::FieldVector fields;
  for (int column = 0; column < schema->num_fields(); ++column) {
    if (schema->field(column)->type()->id() == arrow::Type::NA) continue;
    typed.push_back(column);
    fields.push_back(schema->field(column));
  }
  const std::string bytes = EncodeParquet(*Unwrap(rows.SelectColumns(typed)),
                                          arrow::schema(fields, schema->metadata()), recurring, pool);
  Part part;
  part.set_path(std::format("{}/{}.pq", PartFolder(plan), name));
  part.set_size(bytes.size());
  part.set_rows(rows.num_rows());
  NoteLostMarker(store, plan);
  try {
    store.PutIfAbsent(PartRoot(plan) + "/" + part.path(), bytes);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable) RequireDiskForFile(store, plan, part);
    throw;
  }
  NoteLostMarker(store, plan);  // It may have gone during the write.
  return {std::move(part), Crc32(bytes)};
}

}  // namespace nearjoin
