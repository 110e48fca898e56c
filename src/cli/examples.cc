#include "cli/examples.h"

#include <array>
#include <format>
#include <string>
#include <string_view>

namespace nearjoin {
namespace {

// Each is shown by the command that it starts with.
constexpr std::array kExamples = std::to_array<std::string_view>({
    "join --queries orders --base items --out nearest.parquet -k 20",
    "join --queries items --base items --out copies.parquet --exclude-self --min-score 0.98",
    "join --queries orders --base items --out nearest --approx --recall 0.95 --index items-index",
    "dedup --table items --out kept.parquet --min-score 0.95 --prefer \"price DESC\" --approx",
    "index --base items --out items-index",
    "wait night-0412 --cluster demo/cluster.json",
    "cancel night-0412 --cluster demo/cluster.json",
    "status --cluster demo/cluster.json",
    "explain --queries orders --base items -k 20",
    "explain --query-rows 4M --base-rows 50M --dims 64 --workers 10 --threads 8 --memory 32G",
    "files nearest --partition day=2027-01-05",
    "clean --out nearest --retention 3d --delete",
    "verify --queries orders --base items --out nearest.parquet -k 20",
    "digest nearest",
    "digest nearest --queries orders -k 20 --part 7/800",
    "recall nearest --exact some-nearest",
    "combine part-0.json part-1.json",
    "generate --out shop --base-rows 1M --query-rows 50k --dims 64",
    "cluster up --workers 4 --dir demo",
    "cluster down --dir demo",
    "credentials --out secrets --address head1:7700,head2:7700",
    "coordinator --credentials node.json --listen 0.0.0.0:7700 --serve s3://vectors --state "
    "s3://vectors/state",
    "worker --cluster node.json --listen 0.0.0.0:7710 --serve s3://vectors",
});

void AddExamplesBelow(CLI::App& parent, const std::string& parent_words) {
  for (CLI::App* command : parent.get_subcommands(nullptr)) {
    const std::string words = parent_words + command->get_name() + " ";
    std::string footer = command->get_footer();
    footer += footer.empty() ? "Examples:" : "\n\nExamples:";
    for (const std::string_view example : kExamples) {
      if (example.starts_with(words)) footer += std::format("\n  nearjoin {}", example);
    }
    command->footer(footer);
    AddExamplesBelow(*command, words);
  }
}

}  // namespace

void AddExamples(CLI::App& app) {
  app.get_formatter()->enable_footer_formatting(false);  // A wrapped command could not be pasted.
  app.footer("Each command's --help has examples.");
  AddExamplesBelow(app, "");
}

}  // namespace nearjoin
