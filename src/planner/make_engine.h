#pragma once

#include <memory>

#include "join/engine.h"

namespace nearjoin {

// The engine for the plan's kind of job.
std::shared_ptr<const Engine> MakeEngine(Plan plan, const Resources& resources);

}  // namespace nearjoin
