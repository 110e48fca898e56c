#include "index/freshness.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <arrow/type.h>
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>
#include <format>
#include <map>
#include <set>
#include <utility>

#include "base/shell.h"
#include "index/coverage.h"
#include "index/narrowing.h"
#include "plan/build.h"
#include "table/file/vector_type.h"
#include "table/listing/listing.h"
#include "table/listing/stored_listing.h"
#include "table/listing/table_format.h"
#include "table/opening/table_columns.h"
#include "table/reading/table_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// A longer one has come from a file, and may not fit on a command line.
constexpr size_t kLongestShownFilter = 16 << 10;

std::string NameOf(JobSpec::Metric metric) { return absl::AsciiStrToLower(JobSpec::Metric_Name(metric)); }

// The command that builds `wanted` at `out`, with the plan's base and any further columns that its join
// needs.
std::string CommandFor(const IndexManifest& wanted, const Plan& plan, const std::string& out) {
  const TableSpec& table = wanted.base().spec();
  const TableSpec& base = plan.spec().base();
  std::string command = "nearjoin index --base";
  for (const std::string& url : UrlsOf(base)) command += " " + ForShell(url);
  const bool shows_filter = table.where().size() <= kLongestShownFilter;
  if (!shows_filter)
    command.replace(0, command.find(" --"), "the command `index`, its filter as --base-where @FILE, and");
  // Only Python can name a scan, and it rewords the options as its keywords.
  if (base.has_scan()) command = "nearjoin.index on this base, with";
  const auto add = [&](const char* option, const std::string& value) {
    if (!value.empty()) command += std::format(" {} {}", option, ForShell(value));
  };
  add("--out", out);
  if (wanted.metric() != JobSpec::COSINE) add("--metric", NameOf(wanted.metric()));
  if (base.has_version()) add("--base-version", std::to_string(base.version()));
  if (table.row_ids()) {
    command += " --row-ids";
  } else {
    add("--id-column", table.id_column());
  }
  add("--vector-column", table.vector_column());
  add("--vector-type",
      table::NameOf(base.vector_type() == TableSpec::AS_DECLARED ? table.vector_type() : base.vector_type()));
  if (table.use_dims() > 0) add("--use-dims", std::to_string(table.use_dims()));
  std::vector<std::string> columns(table.columns().begin(), table.columns().end());
  for (const auto& field : WantedAttributes(plan)) {
    if (CanBeCarried(field->name()) && !Carried(wanted.base(), field->name()) &&
        std::ranges::count(columns, field->name()) == 0)
      columns.push_back(field->name());
  }
  add("--base-columns", absl::StrJoin(columns, ","));
  if (shows_filter || base.has_scan()) add("--base-where", table.where());
  if (table.skip_invalid() || base.skip_invalid()) add("--invalid", "skip");
  if (wanted.chosen_lists() > 0) add("--lists", std::to_string(wanted.chosen_lists()));
  if (wanted.chosen_runs() > 0) add("--runs", std::to_string(wanted.chosen_runs()));
  if (wanted.seed() > 0) add("--seed", std::to_string(wanted.seed()));
  return command;
}

[[noreturn]] void Refuse(const Plan& plan, const std::string& problem, const std::string& hint) {
  throw Error(ErrorKind::kInput, std::format("the index {} {}", plan.spec().index(), problem), hint);
}

std::string CommandForNewIndex(const Plan& plan, const std::string& out) {
  IndexManifest wanted;
  wanted.set_metric(plan.spec().metric());
  *wanted.mutable_base() = plan.base();
  return CommandFor(wanted, plan, out);
}

// Empty unless a refresh for this join would change what the index is of.
std::string FindOtherPurpose(const IndexManifest& manifest, const Plan& plan) {
  const Snapshot& indexed = manifest.base();
  const Snapshot& base = plan.base();
  if (manifest.metric() != plan.spec().metric())
    return std::format("is for the metric {}, not {}", NameOf(manifest.metric()),
                       NameOf(plan.spec().metric()));
  if (const std::string& where = indexed.spec().where(); HasOtherFilter(indexed, base)) {
    std::string built = where.empty() ? "was built with no filter" : "was built with the filter " + where;
    const auto further = FurtherTerms(where, base.spec().where());
    if (!further) return built;
    for (const std::string& name : further->columns) {
      if (!CarriesInAnyCase(indexed, name))
        return std::format("{}, and does not carry the column '{}' to filter by", built, name);
    }
  }
  if (base.vector_column() != indexed.vector_column())
    return std::format("is of the vectors in '{}', not '{}'", indexed.vector_column(), base.vector_column());
  if (const auto type = indexed.spec().vector_type(); !table::ReadAlike(type, base.spec().vector_type()))
    return type == TableSpec::AS_DECLARED ? "was built with no --vector-type"
                                          : "was built with --vector-type " + table::NameOf(type);
  if (const uint32_t dims = indexed.spec().use_dims(); dims != base.spec().use_dims())
    return dims == 0 ? "was built with no --use-dims" : std::format("was built with --use-dims {}", dims);
  // The stored lists say how often an id repeats, which holds only for the id column that they were built
  // with.
  const std::string id = AttributeSchema(base)->field(0)->name();
  if (base.has_ids() && (!indexed.has_ids() || AttributeSchema(indexed)->field(0)->name() != id))
    return std::format("was not built with the ids in '{}'", id);
  return "";
}

// A file's change time alone moves with a hard link or a chmod, but also with other content under old times.
enum class ChangeTimes { kCount, kMayDiffer };

// Empty if they have the same files. A narrower filter may leave out any of the index's.
std::string FindChangedFile(const Snapshot& indexed, const Snapshot& base, ChangeTimes times) {
  const FileComparer files(indexed, base);
  std::map<FileKey, int> unmatched = FilesThatGiveRows(indexed);
  for (const auto& [key, number] : FilesThatGiveRows(base)) {
    const DataFile& file = base.files(number);
    const auto match = unmatched.extract(key);
    if (!match) return file.url() + (key.second > 0 ? " is listed more often" : " is not in it");
    DataFile was = indexed.files(match.mapped());
    if (times == ChangeTimes::kMayDiffer) was.set_changed_ms(file.changed_ms());
    if (!files.AreSame(was, file)) return file.url() + " has changed";
  }
  return unmatched.empty() || HasOtherFilter(indexed, base)
             ? ""
             : indexed.files(unmatched.begin()->second).url() + " is no longer in the base";
}

bool ReadsAlike(TableSpec a, TableSpec b) {
  for (TableSpec* spec : {&a, &b}) {
    spec->clear_columns();
    spec->clear_version();
    spec->clear_scan();
  }
  return google::protobuf::util::MessageDifferencer::Equals(a, b);
}

// A filter may have left out some of a declared table's files.
bool ListsSameFiles(Store& store, const Snapshot& indexed, const TableSpec& spec, table::Listing listing,
                    Pool& pool) {
  if (listing.declared.has_value() != indexed.has_table_version()) return false;
  if (listing.declared) {
    if (table::HashOfLog(listing) != indexed.delta_log_hash()) return false;
    if (!spec.where().empty()) {
      std::set<std::string_view> urls;
      for (const DataFile& file : indexed.files()) urls.insert(file.url());
      std::erase_if(listing.files,
                    [&](const table::ListedFile& file) { return !urls.contains(file.object.url); });
    }
    table::PinDeclaredFiles(store, listing, pool);
  }
  return std::ranges::equal(listing.files, indexed.files(), [](const auto& listed, const DataFile& file) {
    return HaveSameBytes(table::Describe(listed), file) && listed.deletion_vector == file.deletion_vector();
  });
}

}  // namespace

arrow::FieldVector WantedAttributes(const Plan& plan) {
  const arrow::FieldVector fields = AttributeSchema(plan.base())->fields();
  return {fields.begin() + (plan.base().has_ids() ? 0 : 1), fields.end() - plan.spec().match_on_size()};
}

bool HasEarlierRules(const Snapshot& snapshot) { return snapshot.rules() != kBuildGeneration; }

void CheckPackedVectors(Store& store, const Snapshot& snapshot, Pool& pool) {
  constexpr uint64_t kFirstRows = 16;
  constexpr uint64_t kMostRows = 1024;
  if (snapshot.spec().vector_type() == TableSpec::AS_DECLARED) return;
  std::vector<const DataFile*> files;
  for (const auto& [key, number] : FilesThatGiveRows(snapshot)) files.push_back(&snapshot.files(number));
  pool.ParallelFor(files.size(), [&](size_t i) {
    uint64_t first = files[i]->first_position();
    const uint64_t end = first + files[i]->rows();
    // A filter may leave the first ones out.
    for (uint64_t count = kFirstRows; first < end;
         first += std::exchange(count, std::min(2 * count, kMostRows))) {
      if (ReadRows(store, snapshot, RangeOf(first, std::min(count, end - first)), 1).size() > 0) return;
    }
  });
}

std::optional<Snapshot> RecallBase(Store& store, const StoredIndex& index, const TableSpec& spec,
                                   const table::Listing& listing, Pool& pool) {
  const Snapshot& indexed = index.manifest.base();
  if (HasEarlierRules(indexed) || indexed.files().empty() || !ReadsAlike(indexed.spec(), spec))
    return std::nullopt;
  arrow::FieldVector fields{AttributeSchema(indexed)->field(0)};
  for (const std::string& name : spec.columns()) fields.push_back(Carried(indexed, name));
  // The manifest gives the memory of all its columns together, which bounds that of any of them only once.
  const bool has_each_once =
      std::set(spec.columns().begin(), spec.columns().end()).size() == fields.size() - 1 &&
      std::ranges::all_of(spec.columns(), [&](const std::string& name) {
        return std::ranges::count(indexed.spec().columns(), name) > 0;
      });
  if (!has_each_once || std::ranges::count(fields, nullptr) > 0 ||
      !ListsSameFiles(store, indexed, spec, listing, pool))
    return std::nullopt;

  Snapshot base = indexed;
  base.clear_facts();
  *base.mutable_spec() = table::WithoutListing(spec);
  base.set_attribute_schema(table::SchemaToBytes(fields));
  if (std::ranges::all_of(fields, [](const auto& field) { return field->type()->byte_width() > 0; })) {
    uint64_t row_bytes = 0;
    for (const auto& field : fields) row_bytes += std::max(field->type()->byte_width(), 8) + 1;
    base.set_attribute_bytes(std::min(indexed.attribute_bytes(), base.rows() * row_bytes));
  }
  return base;
}

void RequireFresh(Store& store, const std::optional<StoredIndex>& index, const Plan& plan, Pool& pool) {
  const std::string& url = plan.spec().index();
  if (!index)
    Refuse(plan, "does not exist, or is not an index", "build it with: " + CommandForNewIndex(plan, url));
  const auto ask_for_another = [&](const std::string& problem) {
    Refuse(plan, problem,
           "other joins may need it as it is, so give --index another, built with: " +
               CommandForNewIndex(plan, url + "-2"));
  };
  const IndexManifest& manifest = index->manifest;
  const auto ask_for_refresh = [&](const std::string& problem) {
    AskForRefresh(store, manifest, plan, problem, pool);
  };
  const Snapshot& indexed = manifest.base();
  const Snapshot& base = plan.base();
  if (const std::string purpose = FindOtherPurpose(manifest, plan); !purpose.empty())
    ask_for_another(purpose);
  if (const std::string change = FindChangedFile(indexed, base, ChangeTimes::kMayDiffer); !change.empty()) {
    const std::string problem = "is of another snapshot of the base: " + change;
    const bool is_earlier = base.spec().has_version() && base.table_version() < indexed.table_version();
    if (is_earlier || UrlsOf(base.spec()) != UrlsOf(indexed.spec())) ask_for_another(problem);
    ask_for_refresh(problem);
  }
  // Some of the files may well have a narrower type than all.
  if (base.dims() > 0 && !HasOtherFilter(indexed, base) && !HaveAlikeVectors(base, indexed))
    ask_for_refresh("has vectors of another length or type than the base");
  if (!MapsColumnsAlike(base, indexed))
    ask_for_refresh("is from before the base's columns were renamed or replaced");
  for (const auto& field : WantedAttributes(plan)) {
    if (Carried(indexed, field->name()) || !CanBeCarried(field->name())) continue;
    const std::string problem = std::format("does not carry the column '{}'", field->name());
    // An index is a Delta table, and cannot have two names that differ only in case.
    const auto is_twin = [&](const std::string& name) { return absl::EqualsIgnoreCase(name, field->name()); };
    if (std::ranges::any_of(AttributeSchema(indexed)->field_names(), is_twin)) ask_for_another(problem);
    ask_for_refresh(problem);
  }
}

bool CountsRowsOf(const Snapshot& indexed, const Snapshot& base) {
  return FindChangedFile(indexed, base, ChangeTimes::kCount).empty() &&
         (HasOtherFilter(indexed, base) ? NarrowingFor(indexed, base).has_value()
                                        : KeepSameRows(indexed, base));
}

bool HoldsRowsOf(const Snapshot& indexed, const Plan& plan) {
  return CountsRowsOf(indexed, plan.base()) &&
         std::ranges::all_of(WantedAttributes(plan), [&](const auto& field) {
           const auto carried = Carried(indexed, field->name());
           return carried && carried->type()->Equals(field->type());
         });
}

void AskForRefresh(Store& store, IndexManifest manifest, const Plan& plan, const std::string& problem,
                   Pool& pool) {
  // The index can no longer carry a column that the base has lost. Only a client can list a scan again.
  if (!plan.spec().base().has_scan()) {
    table::Listing listing = table::ListTable(store, plan.spec().base(), pool);
    const table::TableColumns base =
        table::ChooseColumns(store, plan.spec().base(), listing, /*wants_vectors=*/true);
    auto& carried = *manifest.mutable_base()->mutable_spec()->mutable_columns();
    const auto lost = std::ranges::remove_if(carried, [&](const std::string& name) {
      return !base.Declared(name) && !base.FindInOtherFiles(store, name);
    });
    carried.erase(lost.begin(), lost.end());
  }
  Refuse(plan, problem, "refresh it with: " + CommandFor(manifest, plan, plan.spec().index()));
}

}  // namespace nearjoin
