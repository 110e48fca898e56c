#include "job/old_snapshots.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <set>
#include <string>

#include "base/letter_case.h"
#include "delta/replay.h"
#include "index/freshness.h"
#include "job/opening.h"
#include "plan/build.h"
#include "planner/old_plans.h"
#include "table/reading/open_file.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// What the plan holds of one table.
struct Pinned {
  table::ListedTable table;
  std::set<std::string> files = {};
  std::optional<Snapshot> snapshot = {};  // Unless this generation is yet to open the files.
};

// Those with earlier rules.
std::vector<Pinned> PinnedBy(const Plan& plan) {
  std::vector<Pinned> tables;
  std::vector<Input> inputs = plan.has_opening() ? AcceptedInputs(plan).tables : InputsOf(plan.spec());
  for (Input& input : inputs) {
    const Snapshot& stored = input.recalled ? *input.recalled : SnapshotOf(plan, input);
    // Only a client can list a scan, and it declares the files, as a log does.
    if (input.table.spec.has_scan()) continue;
    if (plan.format_version() == kBuildGeneration && !HasEarlierRules(stored)) continue;
    Pinned pinned{std::move(input.table)};
    if (plan.has_opening() && !input.recalled) {
      if (pinned.table.listing.declared) continue;
      for (const table::ListedFile& file : pinned.table.listing.files) pinned.files.insert(file.object.url);
    } else {
      pinned.snapshot = stored;
      if (stored.has_table_version()) pinned.table.spec.set_version(stored.table_version());
      for (const DataFile& file : stored.files()) pinned.files.insert(file.url());
    }
    if (!pinned.files.empty()) tables.push_back(std::move(pinned));
  }
  return tables;
}

// Other files may have come since the job was accepted. The earliest generations could miss some that had
// not: the rest of a stream's batch, and those that they took for checksums. They also confused twin columns.
bool ListsAlike(Store& store, const Plan& plan, const Pinned& pinned, const table::Listing& listing,
                Pool& store_pool) {
  const bool is_earliest = plan.format_version() < kFirstWithTrueSnapshots;
  if (listing.declared) return !is_earliest || table::TwinColumns(*listing.declared->schema).empty();
  std::set<std::string> unlisted = pinned.files;
  for (const table::ListedFile& file : listing.files) {
    if (unlisted.erase(file.object.url) == 0 && is_earliest &&
        (listing.has_stream || absl::StrContains(file.object.url, ".crc/")))
      return false;
  }
  if (pinned.snapshot) return unlisted.empty();
  // No row has been read yet, and the workers say so if they need a file that is gone.
  const std::vector<std::string> urls(unlisted.begin(), unlisted.end());
  std::atomic<bool> are_gone = true;
  store_pool.ParallelFor(urls.size(), [&](size_t i) {
    if (store.Stat(urls[i])) are_gone = false;
  });
  return are_gone;
}

bool OpensAlike(Store& store, Pinned& pinned, table::Listing listing, Pool& store_pool) {
  if (!pinned.snapshot) return true;
  const Snapshot& stored = *pinned.snapshot;
  if (!listing.declared)
    std::erase_if(listing.files, [&](const auto& file) { return !pinned.files.contains(file.object.url); });
  if (listing.files.empty()) return true;
  pinned.table.listing = std::move(listing);
  const Snapshot now = table::OpenColumns(store, pinned.table, store_pool);
  CheckPackedVectors(store, stored, store_pool);
  return now.has_ids() == stored.has_ids() && now.vector_column() == stored.vector_column();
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

bool IsTrue(Store& store, const Plan& plan, Pinned& pinned, Pool& store_pool) {
  const TableSpec& spec = pinned.table.spec;
  table::Listing listing;
  try {
    listing = table::ListTable(store, spec, store_pool, pinned.files);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kUnavailable || !pinned.snapshot || !spec.has_version()) throw;
    const auto entries = delta::ListEntries(store, spec.url());
    if (entries.empty() || entries.contains(0)) throw;
    if (plan.format_version() < kFirstWithTrueSnapshots &&
        !SpellsColumnsAlike(store, *pinned.snapshot, store_pool))
      throw;
    CheckPackedVectors(store, *pinned.snapshot, store_pool);
    return true;
  }
  return ListsAlike(store, plan, pinned, listing, store_pool) &&
         OpensAlike(store, pinned, std::move(listing), store_pool);
}

}  // namespace

std::optional<Error> ObjectionToInputs(Store& store, const Plan& plan, Pool& store_pool) {
  if (const std::string objection = ObjectionToSnapshots(plan); !objection.empty())
    return OldJobError(objection);
  const auto is_seen = [&](const std::string& url) { return table::FindsAnythingAt(store, url); };
  for (Pinned& pinned : PinnedBy(plan)) {
    const TableSpec& spec = pinned.table.spec;
    try {
      // This node may lack the mount. If the table is gone, the workers say so.
      if (!std::ranges::all_of(UrlsOf(spec), is_seen) || IsTrue(store, plan, pinned, store_pool)) continue;
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) throw;
      return OldJobError(std::string("and this one refuses its input: ") + error.what());
    }
    return OldJobError("which found other files or columns in " + spec.url() + " than this one does");
  }
  return std::nullopt;
}

}  // namespace nearjoin
