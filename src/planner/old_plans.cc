#include "planner/old_plans.h"

#include <absl/strings/match.h>
#include <arrow/type_traits.h>
#include <arrow/util/uri.h>

#include <algorithm>

#include "table/filter/comparisons.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Such values could rule out a whole file, which leaves no trace in a plan.
bool MayHaveLostFiles(const table::Condition& filter) {
  return std::ranges::any_of(filter.parts, MayHaveLostFiles) ||
         std::ranges::any_of(filter.operands, [](const table::Operand& value) {
           return value.kind == table::Operand::kNumber || table::BytesOfDigest(value.text);
         });
}

bool MayHaveLostRows(const Snapshot& table) {
  if (table.spec().where().empty()) return false;
  const table::ParsedFilter filter = table::ParseFilter(table.spec().where());
  if (table.filters_rows() && (!table.pruned().empty() || MayHaveLostFiles(filter.condition))) return true;
  const auto is_folder = [&](const std::string& column) {
    return table.files().empty() ||
           absl::StrContainsIgnoreCase(arrow::util::UriUnescape(table.files(0).url()), "/" + column + "=");
  };
  return !table.has_table_version() && std::ranges::any_of(filter.columns, is_folder);
}

bool MayMixTextAndBytes(const Snapshot& table) {
  return std::ranges::any_of(table.widened_columns(), [&](const std::string& name) {
    return std::ranges::any_of(AttributeSchema(table)->GetAllFieldsByName(name),
                               [](const auto& column) { return arrow::is_binary(column->type()->id()); });
  });
}

bool HasKeyOfTextAndBytes(const Plan& plan) {
  const auto is_text = [](const Snapshot& table, int from_end) {
    const auto schema = AttributeSchema(table);
    return from_end <= schema->num_fields() &&
           arrow::is_string(schema->field(schema->num_fields() - from_end)->type()->id());
  };
  for (int key = 1; key <= plan.spec().match_on_size() + plan.spec().differ_on_size(); ++key) {
    if (is_text(plan.queries(), key) != is_text(plan.base(), key)) return true;
  }
  return false;
}

}  // namespace

std::string ObjectionToSnapshots(const Plan& plan) {
  if (plan.format_version() >= kFirstWithTrueComparisons) return "";
  const bool has_keys = !plan.spec().match_on().empty() || !plan.spec().differ_on().empty();
  for (const Snapshot* table : {&plan.queries(), &plan.base()}) {
    if (MayMixTextAndBytes(*table)) return "which could take text for bytes";
    if (MayHaveLostRows(*table)) return "whose filters could skip the wrong rows";
    if ((has_keys || !plan.spec().where().empty() || !plan.spec().distinct_on().empty()) &&
        !table->partition_columns().empty() && !table->has_table_version())
      return "which could give the wrong type or value to folders";
  }
  if (has_keys && HasKeyOfTextAndBytes(plan)) return "which matched text with bytes";
  if (plan.format_version() >= kFirstWithTrueSnapshots) return "";
  for (const TableSpec* table : {&plan.spec().queries(), &plan.spec().base()}) {
    if (!table->where().empty()) return "whose filters could choose the wrong files or rows";
    if (table->skip_invalid()) return "whose --invalid skip could take the valid rows for the invalid ones";
  }
  if (has_keys && (!plan.queries().partition_columns().empty() || !plan.base().partition_columns().empty()))
    return "which could give the wrong type to keys that are partitions";
  return "";
}

Error OldJobError(const std::string& objection) {
  return {ErrorKind::kInput, "the job was accepted by an earlier nearjoin, " + objection,
          "submit it again, with a new --job-id"};
}

}  // namespace nearjoin
