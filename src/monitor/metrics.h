#pragma once

#include <string>

#include "cluster/client.pb.h"

namespace nearjoin {

// In Prometheus' text format. docs/operations.md lists them.
std::string FormatMetrics(const ClusterStatus& status);

}  // namespace nearjoin
