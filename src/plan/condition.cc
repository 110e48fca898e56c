#include "plan/condition.h"

#include <algorithm>
#include <format>
#include <utility>

#include "base/shared_by_key.h"
#include "plan/spec.h"
#include "table/file/vector_type.h"
#include "table/opening/joined_tables.h"
#include "table/opening/spellings.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

int PairedKeys(const JobSpec& spec) { return spec.differ_on_size() + spec.match_on_size(); }

// A column that has no value has no type either, and so can be compared with any.
std::vector<table::TypePtr> TypesOf(const Snapshot& table, size_t count, int later) {
  const auto schema = AttributeSchema(table);
  std::vector<table::TypePtr> types;
  for (const auto& field : std::span(schema->fields()).last(count + later).first(count))
    types.push_back(IsUntyped(table, *field) ? arrow::null() : field->type());
  return types;
}

// They are ordered as a condition would order them.
void SettlePreferredFolders(const JobSpec& spec, Snapshot& queries, Snapshot& base) {
  for (int later = spec.dedup().prefer_size(); const Dedup::Preference& preference : spec.dedup().prefer()) {
    try {
      SettleConditionFolders(queries, base, *table::ParsePairFilter("base.c < query.c"),
                             PairedKeys(spec) + --later);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kUsage) throw;
      throw Error(ErrorKind::kUsage,
                  std::format("--prefer cannot order the folders of column '{}', since some stand for values "
                              "and some are words, or two spell one value",
                              preference.column()),
                  "spell the folders alike, or filter the odd ones out");
    }
  }
}

}  // namespace

void SettleKeyColumns(const JobSpec& spec, Snapshot& queries, Snapshot& base) {
  if (queries.has_bits_are_signed() && base.has_bits_are_signed() &&
      queries.bits_are_signed() != base.bits_are_signed())
    table::RefuseMixedBits("the queries and the base");
  SettlePartitionKeys(queries, base, PairedKeys(spec));
  const int first_key = AttributeSchema(base)->num_fields() - static_cast<int>(BaseKeyColumns(spec).size());
  for (int key = 0; key < spec.distinct_on_size(); ++key) SettleGroupKey(base, first_key + key);
  SettlePreferredFolders(spec, queries, base);
  if (spec.where().empty()) return;
  const auto parsed = table::ParsePairFilter(spec.where());
  table::RequireFieldsAt(parsed->quoted_dots[table::Term::kQuery], queries);
  table::RequireFieldsAt(parsed->quoted_dots[table::Term::kBase], base);
  SettleConditionFolders(queries, base, *parsed, PairedKeys(spec));
}

std::shared_ptr<const table::PairFilter> ConditionOf(const JobSpec& spec, const Snapshot& queries,
                                                     const Snapshot& base) {
  if (spec.where().empty()) return nullptr;
  const auto parsed = table::ParsePairFilter(spec.where());
  const std::array types{TypesOf(queries, parsed->columns[table::Term::kQuery].size(), PairedKeys(spec)),
                         TypesOf(base, parsed->columns[table::Term::kBase].size(), PairedKeys(spec))};
  return SharedByKey<table::PairFilter>(
      table::KeyOfBound(table::KeyOfBound(spec.where(), types[0]), types[1]),
      [&] { return std::make_shared<table::PairFilter>(parsed, types); });
}

}  // namespace nearjoin
