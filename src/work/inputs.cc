#include "work/inputs.h"

#include <arrow/type.h>

#include <format>
#include <utility>

#include "base/listing_room.h"
#include "base/reading_room.h"
#include "index/freshness.h"
#include "join/exclusions.h"
#include "join/result.h"
#include "partition/match_keys.h"
#include "plan/build.h"
#include "plan/condition.h"
#include "plan/spec.h"
#include "table/file/columns.h"
#include "table/file/order.h"
#include "table/file/vector_type.h"
#include "table/filter/comparisons.h"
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
    table::RequireOrder(*AttributeSchema(plan.base())->field(1 + plan.spec().base().columns_size() + key),
                        plan.base().spec().url());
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

// The side's columns that --prefer or --where puts in order.
std::vector<std::string> OrderedColumnsOf(const JobSpec& spec, table::Term::Side side) {
  std::vector<std::string> names;
  for (const Dedup::Preference& preference : spec.dedup().prefer()) names.push_back(preference.column());
  if (spec.where().empty()) return names;
  const auto parsed = table::ParsePairFilter(spec.where());
  for (const size_t place : table::OrderedColumns(parsed->filter.condition)) {
    if (const table::Term& term = parsed->terms[place]; term.side == side)
      names.push_back(parsed->columns[side][term.column]);
  }
  return names;
}

Snapshot& MutableSnapshotOf(Plan& plan, const Input& input) {
  if (input.side == "query") return *plan.mutable_queries();
  return input.side == "base" ? *plan.mutable_base() : *plan.mutable_exclusions();
}

void OpenEach(Plan& plan, const Inputs& inputs, Pool& store_pool,
              const std::function<Snapshot(const Input&)>& open) {
  std::vector<Snapshot> snapshots(inputs.tables.size());
  store_pool.ParallelFor(snapshots.size(), [&](size_t number) {
    const Input& input = inputs.tables[number];
    NamingSide(input, [&] { snapshots[number] = input.recalled ? *input.recalled : open(input); });
    if (!input.recalled) snapshots[number].set_rules(kBuildGeneration);
  });
  for (size_t number = 0; number < snapshots.size(); ++number) {
    Snapshot& pinned = MutableSnapshotOf(plan, inputs.tables[number]);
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
  inputs[0].table.ordered = OrderedColumnsOf(spec, table::Term::kQuery);
  inputs[1].table.ordered = OrderedColumnsOf(spec, table::Term::kBase);
  if (!spec.exclude().empty())
    inputs.push_back({.side = "exclude",
                      .table = {.spec = ExclusionsSpec(spec), .wants_vectors = false},
                      .is_joined = false});
  return inputs;
}

const Snapshot& SnapshotOf(const Plan& plan, const Input& input) {
  if (input.side == "query") return plan.queries();
  return input.side == "base" ? plan.base() : plan.exclusions();
}

void NamingSide(const Input& input, const std::function<void()>& open) {
  input.is_joined ? NamingSide(input.table.spec, input.side, open) : open();
}

Inputs ListInputs(Store& store, const JobSpec& spec, Pool& store_pool) {
  Inputs inputs{InputsOf(spec)};
  std::vector<TableSpec> specs;
  specs.reserve(inputs.tables.size());
  for (const Input& input : inputs.tables) specs.push_back(input.table.spec);
  std::vector<table::Listing> listings;
  const std::function<void()> calls[] = {
      [&] { listings = table::ListTables(store, specs, store_pool); },
      [&] {
        if (spec.kind() == JobSpec::JOIN && !spec.has_dedup() && !spec.index().empty())
          inputs.index = FindIndex(store, spec.index());
      }};
  store_pool.ParallelFor(std::size(calls), [&](size_t call) { calls[call](); });
  store_pool.ParallelFor(inputs.tables.size(), [&](size_t number) {
    Input& input = inputs.tables[number];
    // A fresh index knows the base's files, so their footers need not be read.
    if (input.side == "base" && inputs.index && BaseKeyColumns(spec).empty())
      input.recalled = RecallBase(store, *inputs.index, spec.base(), listings[number], store_pool);
    if (input.recalled) return;
    input.table.listing = std::move(listings[number]);
    NamingSide(input, [&] { table::LearnColumns(store, input.table.spec, input.table.listing); });
  });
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
    if (input.side == "base" && inputs.index && HasEarlierRules(inputs.index->manifest.base()))
      CheckPackedVectors(store, snapshot, store_pool);
    return snapshot;
  });
}

void PreviewInputs(Plan& plan, const Inputs& inputs, Store& store, Pool& store_pool) {
  OpenEach(plan, inputs, store_pool,
           [&](const Input& input) { return table::Preview(store, input.table, store_pool); });
}

}  // namespace nearjoin
