#include <chrono>

#include "cli/commands.h"
#include "cli/connect.h"
#include "cli/options.h"
#include "cli/spec_options.h"
#include "tools/generate.h"

namespace nearjoin {
namespace {

struct GenerateSettings {
  GenerateOptions data;
  MachineSettings machine;
};

void RunGenerate(GenerateSettings& settings, Console& console) {
  const GenerateOptions& data = settings.data;
  const auto start = std::chrono::steady_clock::now();
  Pool pool(ClaimMachine(settings.machine).threads);
  Generate(*OpenStore(), data, pool);
  const double seconds = std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
  console.Record({{"out", data.folder},
                  {"base_rows", data.base_rows},
                  {"queries", data.query_rows},
                  {"dims", data.dims},
                  {"seconds", seconds}});
  const std::string share = data.share.is_whole() ? "" : std::format("part {} of ", data.share.part);
  console.Say("Wrote {}{} base rows and {} queries of {} dims to {} in {}.", share,
              FormatCount(data.base_rows), FormatCount(data.query_rows), data.dims, data.folder,
              FormatSeconds(seconds));
}

void AddGenerateOptions(CLI::App& command, GenerateOptions& data) {
  command.add_option("--out", data.folder, "The folder that gets base/ and queries/")
      ->transform(Url())
      ->type_name("PATH")
      ->required();
  const auto add = [&](const char* name, auto& field, const char* help) {
    return command.add_option(name, field, help)->type_name("N")->capture_default_str();
  };
  add("--base-rows", data.base_rows, "Such as 50M")->transform(Count());
  add("--query-rows", data.query_rows, "Such as 320k")->transform(Count());
  add("--dims", data.dims, "Of the float32 vectors")->transform(AtLeastOne());
  add("--clusters", data.clusters, "Fewer give a small table the density of a large one")->transform(Count());
  add("--seed", data.seed, "The same seed gives the same rows")->transform(WholeNumber());
  add("--rows-per-file", data.rows_per_file, "The most rows in one file")
      ->transform(Count())
      ->check(AtLeastOne());
  AddShareOptions(command, data.share);
  command.add_flag("--text-like", data.text_like, "Make the vectors as hard to search as text embeddings");
  command.add_flag("--no-skew{false}", data.skew, "Make all clusters equally likely, and none tight");
  command.add_flag("--sorted", data.sorted, "Write each table in order of cluster");
}

}  // namespace

void AddGenerateCommand(CLI::App& app, Console& console) {
  const auto generate =
      AddCommand(app, "generate", "Write clustered, skewed vectors to try a join on", console, RunGenerate);
  AddGenerateOptions(generate.app, generate.settings.data);
  AddThreadsOption(generate.app, generate.settings.machine, "to use");
}

}  // namespace nearjoin
