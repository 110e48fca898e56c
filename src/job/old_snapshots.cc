#include "job/old_snapshots.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <set>
#include <string>

#include "job/opening.h"
#include "plan/build.h"
#include "planner/doubts.h"
#include "table/listing/file_order.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// What the plan holds of one table.
struct Pinned {
  TableSpec spec;
  std::set<std::string> files;
  bool ids_are_positions = false;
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
    if (!snapshot->spec().url().empty()) tables.push_back(PinnedBy(*snapshot));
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
  // Of a stream that has gone on since, it may hold half a batch.
  return listing.has_stream ? files == pinned.files : std::ranges::includes(files, pinned.files);
}

}  // namespace

std::optional<Error> DoubtAboutInputs(Store& store, const Plan& plan, Pool& store_pool) {
  if (const std::string doubt = DoubtAboutSnapshots(plan); !doubt.empty()) return DoubtedJobError(doubt);
  if (plan.format_version() >= kFirstWithTrueSnapshots) return std::nullopt;
  const auto is_seen = [&](const std::string& url) { return table::FindsAnythingAt(store, url); };
  for (const Pinned& pinned : PinnedBy(plan)) {
    try {
      // This node may lack the mount. If the table is gone, the workers say so.
      if (!std::ranges::all_of(UrlsOf(pinned.spec), is_seen) ||
          IsTrue(pinned, table::ListTable(store, pinned.spec, store_pool)))
        continue;
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kUnavailable) throw;
      return DoubtedJobError(std::string("and this one refuses its input: ") + error.what());
    }
    return DoubtedJobError("which found other files or columns in " + pinned.spec.url() +
                           " than this one does");
  }
  return std::nullopt;
}

}  // namespace nearjoin
