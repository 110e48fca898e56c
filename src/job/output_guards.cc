#include "job/output_guards.h"

#include <algorithm>
#include <format>
#include <set>

#include "job/input_paths.h"
#include "plan/folders.h"
#include "store/url.h"
#include "table/listing/listing.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

void Refuse(const JobSpec& spec, const std::string& input) {
  throw Error(ErrorKind::kUsage, std::format("--out {} is within the input {}", spec.out(), input),
              "write the result somewhere else");
}

void AddFoldersOf(const std::string& url, std::set<std::string>& folders) {
  for (size_t end = url.rfind('/'); end != 0 && end != std::string::npos; end = url.rfind('/', end - 1)) {
    if (!folders.insert(url.substr(0, end)).second) return;
  }
}

}  // namespace

void RequireOutsideState(const Plan& plan) {
  if (SpellThrough(plan.state_url(), plan.spec().out()))
    throw Error(ErrorKind::kUsage, "a cluster's output must be outside its --state");
}

void RequireOutsideInputs(Store& store, const Plan& plan, const Inputs& inputs, Pool& store_pool) {
  const JobSpec& spec = plan.spec();
  // Iceberg tables may share a location. Only the client, which has their UUIDs, can tell two apart.
  JobSpec by_place = spec;
  if (spec.has_iceberg()) {
    if (spec.queries().has_scan()) by_place.clear_queries();
    if (spec.base().has_scan()) by_place.clear_base();
    if (spec.has_exclude_scan()) by_place.clear_exclude();
  }
  const std::vector<std::string> paths = InputPaths(by_place);

  // Any folder or file of an input may be a link that leads to the output.
  std::set<std::string> ways(paths.begin(), paths.end());
  std::set<std::string> folders;
  std::vector<std::string> files;
  for (const std::string& path : paths) AddFoldersOf(path, folders);
  for (const Input& input : inputs.tables) {
    for (const table::ListedFile& file : input.table.listing.files) files.push_back(file.object.url);
    if (!input.recalled) continue;
    for (const DataFile& file : input.recalled->files()) files.push_back(file.url());
  }
  for (const std::string& file : files) AddFoldersOf(file, folders);
  for (const Input& input : inputs.tables) {
    if (input.table.listing.declared) continue;
    for (const std::string& path : UrlsOf(input.table.spec))
      std::ranges::copy(table::FoldersWithoutFiles(store, path, folders), std::inserter(ways, ways.end()));
  }
  ways.merge(folders);

  std::set<std::string> spellings{spec.out()};
  for (const std::string& way : ways) spellings.insert(SpellThrough(way, spec.out()).value_or(spec.out()));
  // A glob may match a table's files, though not its folder.
  if (!spec.single_file()) {
    for (const std::string& table : std::vector(spellings.begin(), spellings.end()))
      spellings.insert(table::AnyPartOf(table, PartFolder(plan)));
  }
  for (const std::string& path : paths) {
    if (std::ranges::any_of(spellings, std::bind_front(table::WouldTakeIn, path))) Refuse(spec, path);
  }
  if (!spec.single_file()) return;
  const std::string out = FollowLinks(spec.out());
  store_pool.ParallelFor(files.size(), [&](size_t file) {
    if (!out.empty() && FollowLinks(files[file]) == out) Refuse(spec, files[file]);
  });
}

}  // namespace nearjoin
