// The memory of a job's lists of files.
#pragma once

#include <cstdint>

#include "work/inputs.h"

namespace nearjoin {

// Of one copy.
uint64_t BytesOfFiles(const Snapshot& table);

// For the process that gathers what is known of all the files, makes the plan and stores it.
uint64_t BytesToPlan(const Inputs& inputs);

}  // namespace nearjoin
