#include "partition/task_io.h"

#include <format>

#include "base/arithmetic.h"
#include "base/arrow_status.h"
#include "base/hash.h"
#include "exchange/product.h"
#include "plan/folders.h"
#include "plan/records.h"
#include "plan/status.h"
#include "table/parquet_writer.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Reads are sized by the table's average row, and later steps copy them.
void RequireRoom(const Plan& plan, const Snapshot& table, const RowRange& range, const Rows& rows) {
  if (!plan.bounds().has_surplus_read_bytes() || rows.size() == 0) return;
  const uint64_t usual = DivideUp(table.attribute_bytes(), table.rows()) * range.count();
  const uint64_t most = 2 * usual + plan.bounds().surplus_read_bytes();
  if (BytesToCopy(DropColumns(rows.batch, 0, Rows::kId)) <= most) return;
  throw Error(ErrorKind::kUsage,
              DoesNotFit(std::format("the long ids or columns of adjacent rows in {}",
                                     FileAt(table, range.first()).url()),
                         most)
                  .what(),
              "raise --memory, or spread the long values over the table");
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

Rows ReadAndList(Store& store, const Plan& plan, const Snapshot& table, const RowRange& range,
                 Receipt& receipt) {
  std::vector<InvalidRow> skipped;
  Rows rows = ReadRows(store, table, range, skipped);
  receipt.mutable_counters()->set_bytes_read(receipt.counters().bytes_read() + BytesOf(rows.batch));
  if (plan.has_index() || &table == &plan.queries()) receipt.set_balance(SumOfPositions(rows.positions()));
  RequireRoom(plan, table, range, rows);
  if (skipped.empty()) return rows;
  std::string lines;
  for (const InvalidRow& row : skipped) {
    lines += ToJson(row) + "\n";
    if (receipt.skipped_size() < kSkippedRowsShown) *receipt.add_skipped() = row;
  }
  receipt.set_skipped_rows(receipt.skipped_rows() + skipped.size());
  const char* side = &table == &plan.queries() ? "queries" : "base";
  const std::string url = std::format("{}/{}-{:012}.jsonl", SkippedFolder(plan), side, range.first());
  WriteToState(plan, [&] { store.Put(url, lines); });
  return rows;
}

Part WritePart(Store& store, const Plan& plan, const std::string& name, const arrow::RecordBatch& rows,
               const std::shared_ptr<arrow::Schema>& schema, const std::string& recurring, Pool* pool) {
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
  store.PutIfAbsent(PartRoot(plan) + "/" + part.path(), bytes);
  return part;
}

}  // namespace nearjoin
