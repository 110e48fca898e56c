// The options that say what a job is. They fill a JobSpec as they are parsed.
#pragma once

#include <CLI/CLI.hpp>

#include "plan/job.pb.h"
#include "tools/share.h"

namespace nearjoin {

// None makes the tables or the output required, since not every command needs them.
void AddJoinOptions(CLI::App& command, JobSpec& spec);
void AddDedupOptions(CLI::App& command, JobSpec& spec);
void AddIndexOptions(CLI::App& command, JobSpec& spec);
// Lets a command that has a join's options take a deduplication's instead.
void AddDedupInPlaceOfJoin(CLI::App& command, JobSpec& spec);
// Once the options are parsed, turns those of a deduplication into its join. Throws kUsage.
void SettleDedup(JobSpec& spec);

// For commands that read a result. The partition keeps an empty key unless one is chosen.
void AddPartitionChoice(CLI::App& command, OutputPartition& partition);

// --parts and --part, for work that several machines share.
void AddShareOptions(CLI::App& command, Share& share);

}  // namespace nearjoin
