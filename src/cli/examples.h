#pragma once

#include <CLI/CLI.hpp>

namespace nearjoin {

// Ends the help of every command with examples.
void AddExamples(CLI::App& app);

}  // namespace nearjoin
