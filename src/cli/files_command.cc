#include "cli/commands.h"
#include "cli/options.h"
#include "cli/spec_options.h"
#include "delta/log.h"
#include "tools/result_reader.h"

namespace nearjoin {
namespace {

struct FilesSettings {
  std::string out;
  std::optional<int64_t> version;
  OutputPartition partition;
};

// The log keeps a version for longer than a clean-up keeps its files.
void RequireFiles(Store& store, const std::vector<std::string>& files, int64_t version) {
  constexpr size_t kThreads = 16;
  Pool(kThreads).ParallelFor(files.size(), [&](size_t file) {
    if (store.Stat(files[file])) return;
    throw Error(ErrorKind::kInput, std::format("{} of version {} has been deleted", files[file], version),
                "a replaced version can be read only for the retention of `clean` or VACUUM");
  });
}

void ListFiles(FilesSettings& settings, Console& console) {
  const auto store = OpenStore();
  std::vector<std::string> files;
  if (const auto table = delta::ReadTable(*store, settings.out, settings.version)) {
    files = tools::FilesOf(*table, settings.out, settings.partition);
    if (settings.version) RequireFiles(*store, files, table->version);
    console.Record({{"version", table->version}});
  } else if (!store->Stat(settings.out)) {
    throw Error(ErrorKind::kInput, std::format("there is no result at {}", settings.out),
                "name the --out of a job that has committed");
  } else if (settings.version || !settings.partition.key().empty()) {
    throw Error(ErrorKind::kUsage,
                std::format("{} is one file, with no versions or partitions", settings.out));
  } else {
    files = {settings.out};
  }
  console.Record({{"files", files}});
  console.quiet = false;  // The list is no summary.
  for (const std::string& file : files) console.Say("{}", file);
}

}  // namespace

void AddFilesCommand(CLI::App& app, Console& console) {
  const auto files =
      AddCommand(app, "files", "Print the Parquet files of a result, one a line", console, ListFiles);
  files.app.add_option("out,--out", files.settings.out, "The output of a join")
      ->transform(Url())
      ->type_name("PATH")
      ->required();
  files.app.add_option("--version", files.settings.version, "Of this version (default: the latest)")
      ->transform(WholeNumber())
      ->type_name("N");
  AddPartitionChoice(files.app, files.settings.partition);
}

}  // namespace nearjoin
