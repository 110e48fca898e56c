#include "cli/commands.h"
#include "cli/options.h"
#include "delta/log.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

struct FilesSettings {
  std::string out;
  std::optional<int64_t> version;
  std::optional<std::string> partition;
};

std::vector<std::string> FilesOf(const delta::Table& table, const FilesSettings& settings) {
  const OutputPartition wanted = settings.partition ? ParsePartition(*settings.partition) : OutputPartition();
  if (settings.partition && std::ranges::count(table.partition_columns, wanted.key()) == 0)
    throw Error(ErrorKind::kUsage, std::format("{} is not partitioned by {}", settings.out, wanted.key()));
  std::vector<std::string> files;
  for (const delta::File& file : table.files) {
    if (settings.partition && file.partition_values.at(wanted.key()) != wanted.value()) continue;
    if (file.deleted_rows > 0) {
      throw Error(ErrorKind::kInput,
                  std::format("{} still holds rows that were deleted from the table", file.url),
                  "read the table with a Delta reader, or compact it first");
    }
    files.push_back(file.url);
  }
  return files;
}

void ListFiles(FilesSettings& settings, Console& console) {
  const auto store = OpenStore();
  std::vector<std::string> files;
  if (const auto table = delta::ReadTable(*store, settings.out, settings.version)) {
    files = FilesOf(*table, settings);
    console.Record({{"version", table->version}});
  } else if (!store->Stat(settings.out)) {
    throw Error(ErrorKind::kInput, std::format("there is no result at {}", settings.out),
                "name the --out of a job that has committed");
  } else if (settings.version || settings.partition) {
    throw Error(ErrorKind::kUsage,
                std::format("{} is one file, with no versions or partitions", settings.out));
  } else {
    files = {settings.out};
  }
  console.Record({{"files", files}});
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
      ->type_name("N");
  files.app.add_option("--partition", files.settings.partition, "Only those of this partition")
      ->type_name("KEY=VALUE");
}

}  // namespace nearjoin
