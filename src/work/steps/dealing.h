// Predicts the work of the stripes, so that hot ones get their copies before they are late.
#pragma once

#include "work/steps/family.h"

namespace nearjoin {

// Routes the queries of a sample by the rule. See LoadsByProbes.
std::vector<float> LoadsOfSample(const TaskRun& task, const Deal& base, const Batch& sample,
                                 const ProbeRule& rule);

}  // namespace nearjoin
