#include "job/empty_input.h"

#include <algorithm>
#include <atomic>
#include <format>

#include "base/arithmetic.h"
#include "base/reading_room.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

constexpr uint64_t kRangeBytes = 4 * kMiB;
constexpr size_t kReadsAtOnce = 16;

bool HasRow(Store& store, const Snapshot& table, Pool& pool) {
  if (!table.filters_rows() && !table.spec().skip_invalid()) return RowsToRead(table) > 0;
  const uint64_t row_bytes =
      (table.dims() + 1) * sizeof(double) + table.attribute_bytes() / (table.rows() + 1);
  const std::vector<RowRange> ranges = CutRanges(table, 1 + kRangeBytes / row_bytes);
  std::atomic<bool> is_found = false;
  std::atomic<size_t> next = 0;
  pool.ParallelFor(std::min(kReadsAtOnce, ranges.size()), [&](size_t /*reader*/) {
    for (size_t range = 0; !is_found && (range = next++) < ranges.size();) {
      const Reading reading(ReadingRoom::ForPlanning(), table.spec().url());
      if (ReadRows(store, table, ranges[range]).size() > 0) is_found = true;
    }
  });
  return is_found;
}

}  // namespace

bool MayLackBaseRows(const Plan& plan, const Report& report) {
  const bool has_match = report.result_rows() > (plan.spec().keep_unmatched() ? report.queries() : 0);
  return !plan.has_index() && report.queries() > 0 && !has_match && report.counters().pairs() == 0;
}

std::optional<std::string> FindEmptyInput(Store& store, const Plan& plan, const Report& report,
                                          Pool& store_pool) {
  if (plan.has_index()) return report.result_rows() == 0 ? std::optional("base") : std::nullopt;
  if (report.queries() == 0) return plan.spec().has_dedup() ? "table" : "queries";
  // The leader may lack the inputs' mount, so it reads the base only if the workers scored nothing.
  if (!MayLackBaseRows(plan, report) || HasRow(store, plan.base(), store_pool)) return std::nullopt;
  return "base";
}

Error EmptyInputError(const Plan& plan, const Report& report) {
  const JobSpec& spec = plan.spec();
  const TableSpec& table = report.empty_input() == "base" ? spec.base() : spec.queries();
  const std::string partition =
      spec.has_partition() ? std::format("{}={} of ", spec.partition().key(), spec.partition().value()) : "";
  return {ErrorKind::kInput,
          std::format("--{} {} has no {}rows{}, so the job left the rows in {}{} as they were",
                      report.empty_input(), table.url(), table.skip_invalid() ? "valid " : "",
                      table.where().empty() ? "" : " where " + table.where(), partition,
                      spec.has_iceberg() ? spec.iceberg().name() : spec.out()),
          "check the input and its filter; to replace the rows all the same, give --allow-empty"};
}

}  // namespace nearjoin
