// Options that several commands share, each declared once.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cli/console.h"
#include "node/client.h"
#include "node/cluster_access.h"
#include "node/host.h"
#include "node/machine.h"

namespace nearjoin {

// A command whose options fill a `Settings`, with --json, --quiet and --verbose.
template <typename Settings>
struct Subcommand {
  CLI::App& app;
  Settings& settings;
};

void AddOutputOptions(CLI::App& command, Console& console);

template <typename Settings>
Subcommand<Settings> AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                                Console& console, void (*run)(Settings&, Console&)) {
  const auto settings = std::make_shared<Settings>();
  CLI::App& command = *parent.add_subcommand(name, description);
  AddOutputOptions(command, console);
  command.callback([settings, run, &console] { run(*settings, console); });
  return {command, *settings};
}

// A path or an s3:// URL, which arrives in the form that the store takes.
CLI::Validator Url();
// The same for a path that goes into records and messages, which hold only UTF-8.
CLI::Validator RecordedUrl();
// The same for an input. A glob that ends in a slash matches only folders.
CLI::Validator InputUrl();
// A filter, or @ and the file that holds it, since the system bounds one argument at 128 KiB.
CLI::Validator Condition();
// Numbers with a unit, as cli/text.h reads them.
CLI::Validator ByteSize();
CLI::Validator Count();
CLI::Validator Duration();
// Every option that takes a whole number is transformed by one of these. CLI11 would read 010 as octal.
CLI::Validator WholeNumber(int64_t least = 0, uint64_t most = UINT64_MAX);
inline CLI::Validator AtLeastOne() { return WholeNumber(1); }

// Parses the command line, after the program's name. Each value reaches its option as it was typed, and an
// empty one is refused: an unset shell variable must not choose a default.
void ParseArguments(CLI::App& app, std::span<char* const> arguments);

struct MachineSettings {
  uint32_t threads = 0;       // It is 0 if not given.
  uint64_t memory_bytes = 0;  // It is 0 if not given.
  ScratchOptions scratch;
};
void AddThreadsOption(CLI::App& command, MachineSettings& settings, const std::string& whose);
// Also --memory, --scratch and --scratch-size.
void AddMachineOptions(CLI::App& command, MachineSettings& settings, const std::string& whose);
void AddCacheOptions(CLI::App& command, CacheOptions& cache, const std::string& whose);

struct ClusterSettings {
  std::string cluster;
  std::string credentials;
  std::optional<double> patience_seconds;
};
CLI::Option* AddClusterOptions(CLI::App& command, ClusterSettings& settings);
CLI::Option* AddCredentialsOption(CLI::App& command, std::string& file);
void AddServeOption(CLI::App& command, std::vector<std::string>& served);

}  // namespace nearjoin
