#include "index/index_input.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <arrow/compute/cast.h>

#include <algorithm>
#include <format>
#include <map>

#include "base/arrow_status.h"
#include "exchange/keys.h"
#include "table/file/columns.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

std::string NameOf(JobSpec::Metric metric) { return absl::AsciiStrToLower(JobSpec::Metric_Name(metric)); }

// The base's columns that a join takes from the index: its id, if any, and those that it carries.
arrow::FieldVector WantedAttributes(const Plan& plan) {
  const arrow::FieldVector fields = AttributeSchema(plan.base())->fields();
  return {fields.begin() + (plan.base().has_ids() ? 0 : 1),
          fields.begin() + 1 + plan.spec().base().columns_size()};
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
  if (!base.columns().empty()) options += " --base-columns " + absl::StrJoin(base.columns(), ",");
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
  // The lists' bound on repeated ids holds only for the ids that they saw.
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

std::shared_ptr<arrow::Array> Cast(const std::shared_ptr<arrow::Array>& values,
                                   const std::shared_ptr<arrow::DataType>& type) {
  return Unwrap(arrow::compute::Cast(*values, type));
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
  IndexInput input;
  *input.mutable_table() = OpenIndexTable(store, plan.spec().index(), index.version, attributes, store_pool);
  input.set_lists_url(index.lists_url);
  *input.mutable_first_source_rows() = index.manifest.first_source_rows();
  const uint64_t rows = input.table().rows();
  const uint64_t base_rows = RowsToRead(plan.base());
  const bool may_lack_rows = index.manifest.base().spec().skip_invalid() || plan.base().filters_rows();
  if (rows > base_rows || (rows < base_rows && !may_lack_rows)) {
    Refuse(plan, std::format("has {} rows, but its base has {}", rows, base_rows));
  }
  return input;
}

IndexReader::IndexReader(const Plan& plan) : plan_(plan) {
  for (int number = 0; number < plan.base().files_size(); ++number) {
    const DataFile& file = plan.base().files(number);
    if (file.rows() == 0) continue;
    sources_.push_back({plan.approx().index().first_source_rows(number), file.first_position(), file.rows()});
  }
  std::ranges::sort(sources_, {}, &Source::first_source_row);
}

std::vector<uint64_t> IndexReader::PositionsOf(std::span<const uint64_t> source_rows) const {
  std::vector<uint64_t> positions;
  positions.reserve(source_rows.size());
  auto source = sources_.begin();
  const auto holds = [&](uint64_t row) { return row - source->first_source_row < source->rows; };
  for (const uint64_t row : source_rows) {
    if (!holds(row)) {
      source =
          std::ranges::upper_bound(sources_.begin() + 1, sources_.end(), row, {}, &Source::first_source_row) -
          1;
      if (!holds(row)) Refuse(plan_, "holds a row that is not from its base");
    }
    positions.push_back(source->first_position + (row - source->first_source_row));
  }
  return positions;
}

Rows IndexReader::Read(Store& store, const RowRange& range) const {
  std::vector<InvalidRow> none;
  const Batch stored = ReadRows(store, plan_.approx().index().table(), range, none).batch;
  int next = Rows::kOthers;
  const auto source_rows =
      std::static_pointer_cast<arrow::UInt64Array>(Cast(stored->column(next++), arrow::uint64()));
  const auto lists =
      std::static_pointer_cast<arrow::UInt32Array>(Cast(stored->column(next++), arrow::uint32()));
  std::vector<uint64_t> places = PositionsOf({source_rows->raw_values(), range.count()});
  std::vector<uint64_t> keys(places.size());
  for (size_t row = 0; row < keys.size(); ++row) keys[row] = ListKey(lists->raw_values()[row], places[row]);
  const auto positions = ToArray(std::move(places));

  arrow::ArrayVector columns{stored->column(Rows::kVector), positions};
  if (!plan_.base().has_ids()) columns.push_back(Unwrap(positions->View(arrow::int64())));
  for (const auto& field : WantedAttributes(plan_)) {
    const bool is_id = columns.size() == Rows::kId;
    columns.push_back(Cast(stored->column(next++), is_id ? table::HeldIdType(*field, plan_.spec().index())
                                                         : table::HeldType(field->type())));
  }
  return {WithKeys(ToBatch(std::move(columns)), std::move(keys))};
}

}  // namespace nearjoin
