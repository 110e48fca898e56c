#include "cli/options.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/strip.h>
#include <arrow/util/utf8.h>

#include <fstream>
#include <ranges>
#include <sstream>

#include "store/hidden_names.h"
#include "store/url.h"
#include "table/listing/wildcards.h"

namespace nearjoin {
namespace {

constexpr uint32_t kMaxThreads = 4096;
constexpr const char* kEmptyValue = "the value is empty";

void RefuseEmptyValues(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    // A transform goes before the option's own.
    option->transform(
        CLI::Validator([](const std::string& text) { return text.empty() ? kEmptyValue : ""; }, ""));
  }
  for (CLI::App* inner : command.get_subcommands({})) RefuseEmptyValues(*inner);
}

// CLI11 reads [a,b] as a list, and takes such a value as it is only if each character is doubled.
std::string Escaped(std::string_view value) {
  if (!value.starts_with('[') || !value.ends_with(']')) return std::string(value);
  std::string doubled;
  for (const char character : value) doubled.append(2, character);
  return doubled;
}

CLI::Validator Quantity(uint64_t (*parse)(std::string_view)) {
  return {[parse](std::string& text) -> std::string {
            try {
              text = std::to_string(parse(text));
              return {};
            } catch (const Error& error) {
              return error.what();
            }
          },
          ""};
}

// A job's records have no final slash, so this spells out what one asks of a glob. Returns any problem.
std::string KeepToFolders(std::string& url) {
  const auto root = table::GlobRoot(url);
  if (!root || IsFolder(url) || url.ends_with(kStreamLog)) return {};
  if (url.find_first_of("*?", root->size()) != std::string::npos) {
    url += "/*";
    return {};
  }
  // Brackets do not match themselves, so no one spelling serves a folder of that name too.
  if (url.find(']', root->size()) == std::string::npos || (IsS3(url) && !OpenStore()->ListNames(url).empty()))
    return {};
  return std::format(
      "'{0}/' is no folder here; write '{0}/*' for the folders that match, or '{0}' for a folder of that "
      "very name",
      url);
}

}  // namespace

void AddOutputOptions(CLI::App& command, Console& console) {
  command.add_flag("--json", console.json, "Print the result, or the error, as one JSON object")
      ->group("Output");
  command.add_flag("-q,--quiet", console.quiet, "Print no progress and no summary")->group("Output");
  command
      .add_flag_callback(
          "-v,--verbose", [] { SetUpLogging(LogStyle::kTerminal, true); }, "Log each step on standard error")
      ->group("Output");
}

CLI::Validator Url() {
  return {[](std::string& path) -> std::string {
            path = NormalizeUrl(path);
            return {};
          },
          ""};
}

CLI::Validator RecordedUrl() {
  return {[](std::string& path) -> std::string {
            path = NormalizeUrl(path);
            return arrow::util::ValidateUTF8(path) ? ""
                                                   : std::format("the full path '{}' is not UTF-8", path);
          },
          ""};
}

CLI::Validator InputUrl() {
  return {[](std::string& path) {
            for (size_t up = path.find("/.."); up != std::string::npos; up = path.find("/..", up + 1)) {
              const bool is_step = up > 0 && (up + 3 == path.size() || path[up + 3] == '/');
              if (is_step && table::GlobRoot(NormalizeUrl(path.substr(0, up)) + "/"))
                return std::format("'{}' has .. after a wildcard", path);
            }
            const bool wants_folders = path.ends_with('/') || path.ends_with("/.");
            const std::string problem = RecordedUrl()(path);
            return problem.empty() && wants_folders ? KeepToFolders(path) : problem;
          },
          ""};
}

CLI::Validator Condition() {
  return {[](std::string& text) -> std::string {
            if (!text.starts_with('@')) return {};
            const std::string path = text.substr(1);
            std::ostringstream content;
            content << std::ifstream(path).rdbuf();
            text = absl::StripAsciiWhitespace(absl::StripPrefix(content.view(), "\xEF\xBB\xBF"));
            if (text.empty()) return std::format("the file '{}' is empty, or cannot be read", path);
            return arrow::util::ValidateUTF8(text) ? "" : std::format("the file '{}' is not UTF-8", path);
          },
          ""};
}

CLI::Validator ByteSize() { return Quantity(ParseBytes); }
CLI::Validator Count() { return Quantity(ParseCount); }
CLI::Validator Duration() { return Quantity(ParseSeconds); }

CLI::Validator WholeNumber(int64_t least, uint64_t most) {
  return {[least, most](std::string& text) -> std::string {
            absl::int128 number = 0;
            if (!absl::SimpleAtoi(text, &number) || number < least || number > most) {
              return most == UINT64_MAX
                         ? std::format("'{}' is not a whole number of at least {}", text, least)
                         : std::format("'{}' is not a whole number from {} to {}", text, least, most);
            }
            text = absl::StrCat(number);
            return {};
          },
          ""};
}

void ParseArguments(CLI::App& app, std::span<char* const> arguments) {
  RefuseEmptyValues(app);
  std::vector<std::string> reversed;
  for (const std::string_view argument : arguments | std::views::reverse) {
    const size_t value = argument.starts_with("--") ? argument.find('=') + 1 : 0;
    // CLI11 would take the next argument for its value.
    if (value > 0 && value == argument.size())
      throw CLI::ValidationError(std::string(argument.substr(0, value - 1)), kEmptyValue);
    reversed.push_back(std::string(argument.substr(0, value)) + Escaped(argument.substr(value)));
  }
  app.parse(std::move(reversed));
}

void AddThreadsOption(CLI::App& command, MachineSettings& settings, const std::string& whose) {
  command
      .add_option("--threads", settings.threads,
                  std::format("Threads {} (default: one for each core, given 48 MiB each)", whose))
      ->transform(WholeNumber(1, kMaxThreads))
      ->type_name("N")
      ->group("Running");
}

void AddMachineOptions(CLI::App& command, MachineSettings& settings, const std::string& whose) {
  AddThreadsOption(command, settings, whose);
  command
      .add_option(
          "--memory", settings.memory_bytes,
          std::format("Bound on the memory {}, such as 4G (default: 80% of the machine's or container's)",
                      whose))
      ->transform(ByteSize())
      ->type_name("SIZE")
      ->group("Running");
  command
      .add_option("--scratch", settings.scratch.folder,
                  "A folder on a local disk, for what memory cannot hold (default: $TMPDIR, or /var/tmp)")
      ->type_name("DIR")
      ->group("Running");
  command
      .add_option("--scratch-size", settings.scratch.most_bytes,
                  std::format("Bound on the scratch {} (default: 80% of the free space)", whose))
      ->transform(Quantity([](std::string_view text) { return text == "0" ? 0 : ParseBytes(text); }))
      ->type_name("SIZE")
      ->group("Running");
}

void AddCacheOptions(CLI::App& command, CacheOptions& cache, const std::string& whose) {
  CLI::Option* folder =
      command
          .add_option(
              "--cache", cache.folder,
              "A folder on a local disk, where the files of indexes stay for later jobs (default: none)")
          ->type_name("DIR")
          ->group("Running");
  command
      .add_option("--cache-size", cache.most_bytes,
                  std::format("Bound on the cache {} (default: a sixth of the free space)", whose))
      ->transform(Quantity(ParseBytes))
      ->type_name("SIZE")
      ->group("Running")
      ->needs(folder);
}

CLI::Option* AddClusterOptions(CLI::App& command, ClusterSettings& settings) {
  CLI::Option* cluster =
      command
          .add_option(
              "--cluster", settings.cluster,
              "The coordinators as HOST:PORT,..., a cluster.json, or a credentials file with an address")
          ->type_name("ADDRESS")
          ->group("Running");
  AddCredentialsOption(command, settings.credentials);
  command
      .add_option("--patience", settings.patience_seconds,
                  "Give up after this long without a leader (default: 10s to connect, 30s to submit, 5m to "
                  "follow a job) or, without --cluster, with a failing store")
      ->transform(CLI::Validator(
          [](std::string& text) { return CLI::Number(text).empty() ? "" : Duration()(text); }, ""))
      ->check(CLI::PositiveNumber.description(""))
      ->type_name("TIME")
      ->group("Running");
  return cluster;
}

CLI::Option* AddCredentialsOption(CLI::App& command, std::string& file) {
  return command
      .add_option("--credentials", file,
                  std::format("A file from `nearjoin credentials` (default: {})", kCredentialsVariable))

      ->type_name("FILE")
      ->group("Running");
}

void AddServeOption(CLI::App& command, std::vector<std::string>& served) {
  command
      .add_option("--serve", served, "Let jobs reach only what is below these roots; required off loopback")
      ->transform(Url())
      ->type_name("ROOT");
}

}  // namespace nearjoin
