#include "index/narrowing.h"

#include <absl/strings/match.h>
#include <arrow/type.h>

#include <algorithm>

#include "index/coverage.h"
#include "index/index_format.h"
#include "table/reading/table_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

using table::Condition;
using table::Operand;

void ListTerms(const Condition& condition, std::vector<Condition>& terms) {
  if (condition.kind != Condition::kAnd) return terms.push_back(condition);
  for (const Condition& part : condition.parts) ListTerms(part, terms);
}

std::vector<Condition> TermsOf(const std::string& filter) {
  std::vector<Condition> terms;
  if (!filter.empty()) ListTerms(table::ParseFilter(filter).condition, terms);
  return terms;
}

bool AreAlike(const Condition& a, const Condition& b) {
  const auto spelling = [](const Operand& operand) { return std::tie(operand.kind, operand.text); };
  return a.kind == b.kind && a.comparison == b.comparison && std::ranges::equal(a.parts, b.parts, AreAlike) &&
         std::ranges::equal(a.operands, b.operands, {}, spelling, spelling);
}

}  // namespace

std::optional<table::ParsedFilter> FurtherTerms(const std::string& own, const std::string& wanted) {
  const std::vector<Condition> all = TermsOf(wanted);
  Condition further{.parts = all};
  for (const Condition& term : TermsOf(own)) {
    const auto is_it = [&](const Condition& other) { return AreAlike(term, other); };
    if (std::ranges::none_of(all, is_it)) return std::nullopt;
    std::erase_if(further.parts, is_it);
  }
  return table::FilterOf(std::move(further));
}

bool CarriesInAnyCase(const Snapshot& indexed, const std::string& name) {
  const auto attributes = AttributeSchema(indexed);
  return std::ranges::any_of(PlacesOfAttributes(indexed), [&](int place) {
    return absl::EqualsIgnoreCase(attributes->field(place)->name(), name);
  });
}

std::optional<Narrowing> NarrowingFor(const Snapshot& indexed, const Snapshot& base) {
  if (!HaveAlikeVectors(indexed, base)) return std::nullopt;
  // What a filter means depends on the types in which it sees its columns.
  const auto declared = [](const Snapshot& table) {
    return table.filters_rows() ? table::SchemaFromBytes(table.filter_schema())
                                : arrow::schema(arrow::FieldVector{});
  };
  const auto now = declared(base);
  for (const auto then = declared(indexed); const auto& column : then->fields()) {
    const auto namesake = now->GetFieldByName(column->name());
    if (!namesake || !namesake->Equals(column)) return std::nullopt;
  }
  if (indexed.filters_rows() && !base.filters_rows()) return std::nullopt;

  // A filter on partitions alone has done its work by choosing the files.
  const std::vector<std::string> names =
      base.filters_rows() ? FurtherTerms(indexed.spec().where(), base.spec().where()).value().columns
                          : std::vector<std::string>();
  arrow::FieldVector columns;
  for (const std::string& name : names) {
    const auto carried = Carried(indexed, name);
    if (!carried || std::ranges::count(indexed.widened_columns(), name) > 0 ||
        std::ranges::count(indexed.untyped_columns(), name) > 0)
      return std::nullopt;
    columns.push_back(arrow::field(name, table::HeldType(carried->type())));
    const auto seen = now->GetFieldByName(name);
    if (seen && !table::HeldType(seen->type())->Equals(columns.back()->type())) return std::nullopt;
  }
  Narrowing narrowing;
  narrowing.set_own_filter(indexed.spec().where());
  narrowing.set_schema(table::SchemaToBytes(columns));
  return narrowing;
}

NarrowingTest::NarrowingTest(const Narrowing& narrowing, const std::string& wanted) {
  for (const auto schema = table::SchemaFromBytes(narrowing.schema()); const auto& column : schema->fields())
    types_.push_back(column->type());
  if (!types_.empty()) filter_.emplace(FurtherTerms(narrowing.own_filter(), wanted).value(), types_);
}

std::shared_ptr<arrow::BooleanArray> NarrowingTest::Evaluate(const arrow::RecordBatch& stored) const {
  if (!filter_) return nullptr;
  arrow::ArrayVector columns;
  for (int next = stored.num_columns() - static_cast<int>(types_.size()); const auto& type : types_)
    columns.push_back(Cast(stored.column(next++), type));
  return filter_->Evaluate(columns, stored.num_rows());
}

}  // namespace nearjoin
