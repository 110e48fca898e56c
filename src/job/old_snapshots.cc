#include "job/old_snapshots.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <mutex>
#include <set>
#include <string>

#include "base/letter_case.h"
#include "delta/replay.h"
#include "job/opening.h"
#include "plan/build.h"
#include "planner/old_plans.h"
#include "table/listing/file_order.h"
#include "table/reading/open_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// What the plan holds of one table.
struct Pinned {
  TableSpec spec;
  std::set<std::string> files;
  bool ids_are_positions = false;
  const Snapshot* snapshot = nullptr;  // If the plan itself has one.
};

Pinned PinnedBy(const Snapshot& snapshot) {
  Pinned pinned{.spec = snapshot.spec(), .ids_are_positions = !snapshot.has_ids()};
  if (snapshot.has_table_version()) pinned.spec.set_version(snapshot.table_version());
  for (const DataFile& file : snapshot.files()) pinned.files.insert(file.url());
  return pinned;
}

std::vector<Pinned> PinnedBy(const Plan& plan) {
  std::vector<Pinned> tables;
  if (plan.has_opening()) {
    for (const Input& input : AcceptedInputs(plan).tables) {
      if (input.recalled) tables.push_back(PinnedBy(*input.recalled));
      // A Delta table's files are those of its log, and this generation will open them.
      if (input.table.listing.declared || input.recalled) continue;
      Pinned& pinned = tables.emplace_back(input.table.spec);
      for (const table::ListedFile& file : input.table.listing.files) pinned.files.insert(file.object.url);
    }
    return tables;
  }
  for (const Snapshot* snapshot : {&plan.queries(), &plan.base(), &plan.exclusions()}) {
    if (!snapshot->spec().url().empty()) tables.emplace_back(PinnedBy(*snapshot)).snapshot = snapshot;
  }
  return tables;
}

bool IsTrue(const Pinned& pinned, const table::Listing& listing) {
  if (listing.declared) return table::TwinColumns(*listing.declared->schema).empty();
  if (pinned.ids_are_positions) table::RequireClearOrder(listing);
  std::set<std::string> files;
  for (const table::ListedFile& file : listing.files) {
    // Other new files may have come since the job was accepted, but these were taken for checksums.
    if (absl::StrContains(file.object.url, ".crc/") && !pinned.files.contains(file.object.url)) return false;
    files.insert(file.object.url);
  }
  // It may hold half of a stream's batch.
  return listing.has_stream ? files == pinned.files : std::ranges::includes(files, pinned.files);
}

// For a Delta table whose log has lost that version. Twins are confused only where two spellings meet.
bool SpellsColumnsAlike(Store& store, const Snapshot& table, Pool& store_pool) {
  if (!table.has_table_version() || !table.mapped_schema().empty() || !table.partition_columns().empty())
    return false;
  const TableSpec& spec = table.spec();
  std::set<std::string> names{spec.id_column().empty() ? "id" : spec.id_column(),
                              spec.vector_column().empty() ? "vector" : spec.vector_column(),
                              table.vector_column()};
  names.insert(spec.columns().begin(), spec.columns().end());
  for (const std::string& name : AttributeSchema(table)->field_names()) names.insert(name);
  std::mutex mutex;
  store_pool.ParallelFor(table.files_size(), [&](size_t file) {
    const auto found =
        table::OpenFile(store, table.files(static_cast<int>(file)), false)->schema()->field_names();
    const std::lock_guard lock(mutex);
    names.insert(found.begin(), found.end());
  });
  std::set<std::string> folded;
  for (const std::string& name : names) folded.insert(WithoutCase(name));
  return folded.size() == names.size();
}

bool IsTrue(Store& store, const Pinned& pinned, Pool& store_pool) {
  try {
    return IsTrue(pinned, table::ListTable(store, pinned.spec, store_pool, pinned.files));
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable || pinned.snapshot == nullptr || !pinned.spec.has_version())
      throw;
    const auto entries = delta::ListEntries(store, pinned.spec.url());
    if (entries.empty() || entries.contains(0) || !SpellsColumnsAlike(store, *pinned.snapshot, store_pool))
      throw;
    return true;
  }
}

}  // namespace

std::optional<Error> ObjectionToInputs(Store& store, const Plan& plan, Pool& store_pool) {
  if (const std::string objection = ObjectionToSnapshots(plan); !objection.empty())
    return OldJobError(objection);
  if (plan.format_version() >= kFirstWithTrueSnapshots) return std::nullopt;
  const auto is_seen = [&](const std::string& url) { return table::FindsAnythingAt(store, url); };
  for (const Pinned& pinned : PinnedBy(plan)) {
    try {
      // This node may lack the mount. If the table is gone, the workers say so.
      if (!std::ranges::all_of(UrlsOf(pinned.spec), is_seen) || IsTrue(store, pinned, store_pool)) continue;
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) throw;
      return OldJobError(std::string("and this one refuses its input: ") + error.what());
    }
    return OldJobError("which found other files or columns in " + pinned.spec.url() + " than this one does");
  }
  return std::nullopt;
}

}  // namespace nearjoin
