#include "work/inputs.h"

#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <format>
#include <utility>

#include "base/listing_room.h"
#include "base/reading_room.h"
#include "index/freshness.h"
#include "join/exclusions.h"
#include "join/precedence.h"
#include "join/result.h"
#include "partition/match_keys.h"
#include "plan/build.h"
#include "plan/condition.h"
#include "plan/spec.h"
#include "table/file/columns.h"
#include "table/file/vector_type.h"
#include "table/opening/filter_sample.h"
#include "table/opening/joined_tables.h"
#include "table/opening/table_columns.h"
#include "table/snapshot.h"
#include "work/file_lists.h"

namespace nearjoin {
namespace {

int KeyCount(const JobSpec& spec) { return spec.differ_on_size() + spec.match_on_size(); }

void RequireJoinable(const Plan& plan) {
  ResultSchema(plan);
  if (const auto condition = ConditionOf(plan.spec(), plan.queries(), plan.base())) condition->Whole();
  for (int key = 0; key < plan.spec().distinct_on_size(); ++key)
    RequireGroupKey(*AttributeSchema(plan.base())->field(1 + plan.spec().base().columns_size() + key));
  for (int key = 0; key < plan.spec().dedup().prefer_size(); ++key)
    RequireOrder(*AttributeSchema(plan.base())->field(1 + plan.spec().base().columns_size() + key));
  if (plan.queries().rows() == 0 || plan.base().rows() == 0) return;
  if (plan.queries().dims() != plan.base().dims() && plan.queries().dims() > 0 && plan.base().dims() > 0) {
    throw Error(ErrorKind::kInput,
                std::format("the queries in {} have {} dimensions, and the base in {} has {}",
                            plan.queries().spec().url(), plan.queries().dims(), plan.base().spec().url(),
                            plan.base().dims()),
                std::format("both tables need vectors from the same model; if one has only their first dims, "
                            "pass --use-dims {}",
                            std::min(plan.queries().dims(), plan.base().dims())));
  }
  const auto queries = AttributeSchema(plan.queries());
  const auto base = AttributeSchema(plan.base());
  for (int from_end = KeyCount(plan.spec()); from_end > 0; --from_end) {
    const arrow::Field& query_key = *queries->field(queries->num_fields() - from_end);
    const arrow::Field& base_key = *base->field(base->num_fields() - from_end);
    // A column of nothing but nulls fits any key.
    RequireComparableKeys(from_end > plan.spec().match_on_size() ? "--differ-on" : "--match-on",
                          IsUntyped(plan.queries(), query_key) ? base_key : query_key,
                          IsUntyped(plan.base(), base_key) ? query_key : base_key);
  }
  const auto& query_id = *queries->field(0)->type();
  const auto& base_id = *base->field(0)->type();
  if (plan.spec().exclude_self() && !table::AreComparableIds(*queries->field(0), *base->field(0))) {
    throw Error(ErrorKind::kUsage,
                std::format("--exclude-self compares ids, but the queries' are {} and the base's {}",
                            query_id.ToString(), base_id.ToString()));
  }
  RequireComparableExclusions(plan.exclusions(), plan.queries(), plan.base());
}

// A dictionary is read as its values, which would lose the order that it declares. Python decodes one
// in its copy of a table, and marks the column.
void RefuseOrderedCategories(const Dedup& dedup, const table::Listing& listing) {
  for (const Dedup::Preference& preference : dedup.prefer()) {
    const auto field =
        listing.first_file ? listing.first_file->schema->GetFieldByName(preference.column()) : nullptr;
    const auto* type = field ? dynamic_cast<const arrow::DictionaryType*>(field->type().get()) : nullptr;
    const bool was_ordered = field && field->metadata() && field->metadata()->Contains("nearjoinOrdered");
    if (!was_ordered && (type == nullptr || !type->ordered())) continue;
    throw Error(ErrorKind::kUsage,
                std::format("--prefer column '{}' has categories in an order of its own", field->name()),
                "store their codes in a column, or the values as a plain one, and prefer by that");
  }
}

Snapshot& SnapshotOf(Plan& plan, const Input& input) {
  if (input.side == "query") return *plan.mutable_queries();
  return input.side == "base" ? *plan.mutable_base() : *plan.mutable_exclusions();
}

void OpenEach(Plan& plan, const Inputs& inputs, Pool& store_pool,
              const std::function<Snapshot(const Input&)>& open) {
  std::vector<Snapshot> snapshots(inputs.tables.size());
  store_pool.ParallelFor(snapshots.size(), [&](size_t number) {
    const Input& input = inputs.tables[number];
    NamingSide(input, [&] { snapshots[number] = input.recalled ? *input.recalled : open(input); });
  });
  for (size_t number = 0; number < snapshots.size(); ++number) {
    Snapshot& pinned = SnapshotOf(plan, inputs.tables[number]);
    // A job that was accepted with them goes on.
    if (snapshots[number].reads_16_bit_integers() && !pinned.reads_16_bit_integers())
      table::RefuseUntyped16Bits(snapshots[number].spec().url());
    pinned = std::move(snapshots[number]);
  }
  if (plan.spec().kind() == JobSpec::INDEX) return;
  SettleKeyColumns(plan.spec(), *plan.mutable_queries(), *plan.mutable_base());
  RequireJoinable(plan);
}

std::optional<uint64_t> CountedMatches(const Input& input) {
  if (!input.surveyed) return std::nullopt;
  uint64_t matches = 0;
  for (const FileFacts& facts : input.surveyed->files()) matches += facts.matches();
  return matches;
}

void RequireRoomForLists(const Inputs& inputs) {
  const uint64_t needed = BytesToPlan(inputs);
  const uint64_t room = ReadingRoom::ForPlanning().most_bytes();
  if (needed > room) RefuseLists(needed, room, /*may_need_more=*/false);
}

}  // namespace

std::vector<Input> InputsOf(const JobSpec& spec) {
  if (spec.kind() == JobSpec::INDEX)
    return {{.side = "base",
             .table = {.spec = spec.base(), .facts_generation = kBuildGeneration},
             .is_joined = false}};
  const auto with_keys = [](TableSpec table, const std::vector<std::string>& keys) {
    table.mutable_columns()->Add(keys.begin(), keys.end());
    return table;
  };
  std::vector<Input> inputs{{"query", {with_keys(spec.queries(), QueryKeyColumns(spec))}, !spec.has_dedup()},
                            {"base", {with_keys(spec.base(), BaseKeyColumns(spec))}, !spec.has_dedup()}};
  if (!spec.exclude().empty())
    inputs.push_back({.side = "exclude",
                      .table = {.spec = ExclusionsSpec(spec), .wants_vectors = false},
                      .is_joined = false});
  return inputs;
}

void NamingSide(const Input& input, const std::function<void()>& open) {
  input.is_joined ? NamingSide(input.table.spec, input.side, open) : open();
}

Inputs ListInputs(Store& store, const JobSpec& spec, Pool& store_pool) {
  Inputs inputs{InputsOf(spec)};
  store_pool.ParallelFor(spec.has_dedup() ? 1 : inputs.tables.size(), [&](size_t number) {
    Input& input = inputs.tables[number];
    if (input.side == "base" && input.is_joined && !spec.index().empty()) {
      inputs.index = FindIndex(store, spec.index());
      // A fresh index knows the base's files, so their footers need not be read.
      if (inputs.index && BaseKeyColumns(spec).empty())
        input.recalled = RecallBase(store, *inputs.index, spec.base(), store_pool);
    }
    if (input.recalled) return;
    input.table.listing = table::ListTable(store, input.table.spec, store_pool);
    NamingSide(input, [&] { table::LearnColumns(store, input.table.spec, input.table.listing); });
  });
  RefuseOrderedCategories(spec.dedup(), inputs.tables.front().table.listing);
  // One listing gives both sides one snapshot, however the table changes meanwhile.
  if (spec.has_dedup()) inputs.tables.back().table.listing = inputs.tables.front().table.listing;
  return inputs;
}

void FindEarlierIndex(Inputs& inputs, const Plan& plan, Store& store, Pool& store_pool) {
  if (plan.spec().kind() != JobSpec::INDEX || plan.pinned_version() < 0) return;
  inputs.index = FindIndex(store, plan.spec().out(), plan.pinned_version());
  if (Input& base = inputs.tables.front(); inputs.index && !base.surveyed && !plan.spec().compact()) {
    RequireRoomForLists(inputs);
    table::RecallFacts(store, inputs.index->manifest.base(), base.table, store_pool);
  }
}

void OpenInputs(Plan& plan, const Inputs& inputs, Store& store, Pool& store_pool) {
  RequireRoomForLists(inputs);
  OpenEach(plan, inputs, store_pool, [&](const Input& input) {
    Snapshot snapshot =
        table::OpenListed(store, input.table, store_pool, input.surveyed ? &*input.surveyed : nullptr);
    if (input.side == "query") table::BoundMatches(store, snapshot, store_pool, CountedMatches(input));
    return snapshot;
  });
}

void PreviewInputs(Plan& plan, const Inputs& inputs, Store& store, Pool& store_pool) {
  OpenEach(plan, inputs, store_pool,
           [&](const Input& input) { return table::Preview(store, input.table, store_pool); });
}

}  // namespace nearjoin
