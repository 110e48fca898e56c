// Each of these adds commands to the program. A command runs as the callback of its CLI::App.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/console.h"

namespace nearjoin {

void AddJobCommands(CLI::App& app, Console& console);        // join, dedup, index, wait, cancel
void AddStatusCommand(CLI::App& app, Console& console);      // status
void AddExplainCommand(CLI::App& app, Console& console);     // explain
void AddCleanCommand(CLI::App& app, Console& console);       // clean
void AddFilesCommand(CLI::App& app, Console& console);       // files
void AddCheckCommands(CLI::App& app, Console& console);      // verify, digest, recall, combine
void AddGenerateCommand(CLI::App& app, Console& console);    // generate
void AddClusterCommands(CLI::App& app, Console& console);    // cluster up, cluster down, credentials
void AddS3SettingsCommand(CLI::App& app, Console& console);  // s3-settings, s3-fault
void AddHandOverCommands(CLI::App& app, Console& console);   // s3-put, s3-remove
void AddNodeCommands(CLI::App& app);                         // coordinator, worker

}  // namespace nearjoin
