#include "index/index_input.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <format>
#include <map>
#include <set>

#include "base/arrow_status.h"
#include "exchange/keys.h"
#include "index/changes.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/file/columns.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

std::string NameOf(JobSpec::Metric metric) { return absl::AsciiStrToLower(JobSpec::Metric_Name(metric)); }

// The base's columns that a join takes from the index: its id, if any, those that it carries,
// and those of --differ-on.
arrow::FieldVector WantedAttributes(const Plan& plan) {
  const arrow::FieldVector fields = AttributeSchema(plan.base())->fields();
  return {fields.begin() + (plan.base().has_ids() ? 0 : 1),
          fields.begin() + 1 + plan.spec().base().columns_size() + plan.spec().differ_on_size()};
}

std::string ForShell(const std::string& text) {
  return "'" + absl::StrReplaceAll(text, {{"'", "'\\''"}}) + "'";
}

[[noreturn]] void Refuse(const Plan& plan, const std::string& problem) {
  const JobSpec& spec = plan.spec();
  std::string options;
  if (spec.metric() != JobSpec::COSINE) options += " --metric " + NameOf(spec.metric());
  const TableSpec& base = spec.base();
  if (base.has_version()) options += std::format(" --base-version {}", base.version());
  if (base.row_ids()) options += " --row-ids";
  if (!base.id_column().empty()) options += " --id-column " + base.id_column();
  if (!base.vector_column().empty()) options += " --vector-column " + base.vector_column();
  std::vector<std::string> columns(base.columns().begin(), base.columns().end());
  for (const std::string& key : BaseKeyColumns(spec)) {
    if (std::ranges::count(columns, key) == 0) columns.push_back(key);
  }
  if (!columns.empty()) options += " --base-columns " + absl::StrJoin(columns, ",");
  if (!base.where().empty()) options += " --base-where " + ForShell(base.where());
  if (base.skip_invalid()) options += " --invalid skip";
  throw Error(ErrorKind::kInput, std::format("the index {} {}", spec.index(), problem),
              std::format("build or refresh it with: nearjoin index --base {} --out {}{}",
                          absl::StrJoin(UrlsOf(base), " "), spec.index(), options));
}

void RequireSameFiles(const Plan& plan, const Snapshot& indexed) {
  std::map<std::string, const DataFile*> unmatched;
  for (const DataFile& file : indexed.files()) unmatched[file.url()] = &file;
  const auto refuse = [&](const std::string& url, const char* change) {
    Refuse(plan, std::format("is of another snapshot of the base: {} {}", url, change));
  };
  for (const DataFile& file : plan.base().files()) {
    const auto match = unmatched.extract(file.url());
    if (!match) refuse(file.url(), "is not in it");
    if (!IsSameFile(file, *match.mapped())) refuse(file.url(), "has changed");
  }
  if (!unmatched.empty()) refuse(unmatched.begin()->first, "is no longer in the base");
}

void RequireSameColumns(const Plan& plan, const Snapshot& indexed) {
  const Snapshot& base = plan.base();
  if (base.vector_column() != indexed.vector_column()) {
    Refuse(plan,
           std::format("is of the vectors in '{}', not '{}'", indexed.vector_column(), base.vector_column()));
  }
  if (!MapsColumnsAlike(base, indexed))
    Refuse(plan, "is from before the base's columns were renamed or replaced");
  const auto held = AttributeSchema(indexed);
  // The stored lists say how often an id repeats, which holds only for the id column that they were built
  // with.
  if (base.has_ids() &&
      (!indexed.has_ids() || held->field(0)->name() != AttributeSchema(base)->field(0)->name())) {
    Refuse(plan, std::format("was not built with the ids in '{}'", AttributeSchema(base)->field(0)->name()));
  }
  for (const auto& field : WantedAttributes(plan)) {
    const auto matches = [&](const auto& other) { return other->name() == field->name(); };
    if (std::none_of(held->fields().begin() + (indexed.has_ids() ? 0 : 1), held->fields().end(), matches)) {
      Refuse(plan, std::format("does not carry the column '{}'", field->name()));
    }
  }
}

// Reads the changes of every run that may hold a row of these lists.
Changes ChangesOfLists(Store& store, const IndexInput& index, std::span<const uint32_t> lists) {
  const auto run_of = [&keys = index.run_keys()](uint64_t key) {
    return static_cast<int>(std::ranges::upper_bound(keys, key) - keys.begin()) - 1;
  };
  std::set<int> runs;
  for (const uint64_t list : std::set(lists.begin(), lists.end())) {
    for (int run = std::max(run_of(list << 32), 0); run <= run_of(list << 32 | UINT32_MAX); ++run)
      runs.insert(run);
  }
  Changes changes;
  for (const int run : runs) changes.merge(ReadChanges(store, index.changes_urls(run)));
  return changes;
}

}  // namespace

StoredIndex RequireFreshIndex(Store& store, const Plan& plan) {
  auto index = FindIndex(store, plan.spec().index());
  if (!index) Refuse(plan, "does not exist, or is not an index");
  const IndexManifest& manifest = index->manifest;
  if (manifest.metric() != plan.spec().metric()) {
    Refuse(plan, std::format("is for the metric {}, not {}", NameOf(manifest.metric()),
                             NameOf(plan.spec().metric())));
  }
  if (const std::string& where = manifest.base().spec().where(); where != plan.base().spec().where()) {
    Refuse(plan, where.empty() ? "was built with no filter" : "was built with the filter " + where);
  }
  RequireSameFiles(plan, manifest.base());
  RequireSameColumns(plan, manifest.base());
  return std::move(*index);
}

IndexInput OpenIndexInput(Store& store, const Plan& plan, const StoredIndex& index, Pool& store_pool) {
  std::vector<std::string> attributes;
  for (const auto& field : WantedAttributes(plan)) attributes.push_back(field->name());
  IndexInput input = OpenIndex(store, index, attributes, store_pool);
  const uint64_t rows = RowsToRead(plan.base());
  input.set_may_lack_invalid_rows(input.live_rows() < rows && index.manifest.base().spec().skip_invalid());
  if (input.live_rows() > rows ||
      (input.live_rows() < rows && !input.may_lack_invalid_rows() && !plan.base().filters_rows())) {
    Refuse(plan, std::format("has {} rows, but its base has {}", input.live_rows(), rows));
  }
  return input;
}

IndexReader::IndexReader(const Plan& plan)
    : plan_(plan), index_(*IndexOf(plan)), source_rows_(plan.base(), index_.first_source_rows()) {}

Rows IndexReader::Read(Store& store, const RowRange& range) const {
  const Batch stored = ReadStoredRows(store, index_, range);
  const auto source_rows = ValuesOf<uint64_t>(*stored, kIndexSourceRow);
  const auto lists = ValuesOf<uint32_t>(*stored, kIndexList);
  std::optional<Changes> changes;
  std::vector<uint32_t> live;
  std::vector<uint64_t> places;
  std::vector<uint64_t> keys;
  for (uint32_t row = 0; row < source_rows.size(); ++row) {
    auto position = source_rows_.PositionOf(source_rows[row]);
    if (!position) {
      if (!changes) changes = ChangesOfLists(store, index_, lists);
      if (const auto change = changes->find(source_rows[row]); change != changes->end()) {
        if (change->second == kRemoved) continue;
        position = source_rows_.PositionOf(change->second);
      }
      if (!position) {
        throw Error(ErrorKind::kInput,
                    std::format("the index {} holds a row that is not from its base", plan_.spec().index()),
                    "run `nearjoin index` again, with --compact");
      }
    }
    live.push_back(row);
    places.push_back(*position);
    keys.push_back(ListKey(lists[row], *position));
  }
  const Batch rows = live.size() == source_rows.size() ? stored : Take(stored, ToArray(std::move(live)));
  const auto positions = ToArray(std::move(places));

  // Delta has fewer types than Arrow, so each stored column is cast back to the type that the base gives.
  arrow::ArrayVector columns{rows->column(kIndexVector), positions};
  if (!plan_.base().has_ids()) columns.push_back(Unwrap(positions->View(arrow::int64())));
  for (int next = kIndexAttributes; const auto& field : WantedAttributes(plan_)) {
    const bool is_id = columns.size() == Rows::kId;
    columns.push_back(Cast(rows->column(next++), is_id ? table::HeldIdType(*field, plan_.spec().index())
                                                       : table::HeldType(field->type())));
  }
  return {WithKeys(ToBatch(std::move(columns)), std::move(keys))};
}

}  // namespace nearjoin
