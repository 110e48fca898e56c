#include <algorithm>
#include <chrono>

#include "cli/commands.h"
#include "cli/options.h"
#include "job/clean.h"

namespace nearjoin {
namespace {

constexpr size_t kFilesShown = 10;
constexpr size_t kCallsAtOnce = 16;
constexpr uint64_t kMaxRetentionSeconds = uint64_t{1} << 40;

struct CleanSettings {
  std::string out;
  std::string state_url;
  uint64_t retention_seconds = ParseSeconds("7d");
  bool really_delete = false;
};

delta::Cleaning FindAndDelete(Store& store, const CleanSettings& settings) {
  if (!settings.state_url.empty() && store.ListNames(settings.state_url).empty()) {
    throw Error(ErrorKind::kInput, std::format("there are no job records in {}", settings.state_url),
                "give --state the folder that the coordinators have, and mount it on this machine");
  }
  const int64_t now_ms = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  const auto retention_ms =
      static_cast<int64_t>(std::min(settings.retention_seconds, kMaxRetentionSeconds) * 1000);
  Pool store_pool(kCallsAtOnce);
  return Clean(store, {settings.out, settings.state_url, retention_ms, now_ms, !settings.really_delete},
               store_pool);
}

void RunClean(CleanSettings& settings, Console& console) {
  if (settings.out.empty() && settings.state_url.empty()) {
    throw Error(ErrorKind::kUsage, "there is nothing to clean", "give --out, --state or both");
  }
  const delta::Cleaning cleaning = FindAndDelete(*OpenStore(), settings);
  uint64_t bytes = 0;
  std::vector<std::string> files;
  for (const ObjectInfo& file : cleaning.deleted) {
    bytes += file.size;
    files.push_back(file.url);
    if (files.size() <= kFilesShown) console.Say("{}", file.url);
  }
  if (files.size() > kFilesShown) console.Say("... and {} more", FormatCount(files.size() - kFilesShown));
  console.Record({{"deleted", settings.really_delete},
                  {"files", files},
                  {"bytes", bytes},
                  {"unfinished_jobs", cleaning.unfinished_jobs}});
  for (const std::string& job : cleaning.unfinished_jobs) {
    console.Say("Kept the files of job {}, which may still be running{}.", job,
                settings.state_url.empty() ? "; if it was a cluster's, give --state" : "");
  }
  console.Say("{} {} files, {}.{}", settings.really_delete ? "Deleted" : "Would delete",
              FormatCount(files.size()), FormatBytes(bytes),
              settings.really_delete || files.empty() ? "" : " Add --delete to do so.");
}

}  // namespace

void AddCleanCommand(CLI::App& app, Console& console) {
  const auto clean = AddCommand(app, "clean", "List, or delete, old versions' files and old jobs' records",
                                console, RunClean);
  clean.app.add_option("--out", clean.settings.out, "The output of joins, or an index")
      ->transform(Url())
      ->type_name("PATH");
  clean.app.add_option("--state", clean.settings.state_url, "The job records of the cluster that writes it")
      ->transform(Url())
      ->type_name("URL");
  clean.app
      .add_option("--retention", clean.settings.retention_seconds,
                  "How long replaced versions stay readable, and interrupted joins resumable (default: 7d)")
      ->transform(Duration())
      ->type_name("TIME");
  clean.app.add_flag("--delete", clean.settings.really_delete,
                     "Delete the files; without this, only list them");
}

}  // namespace nearjoin
