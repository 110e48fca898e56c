// Scores as docs/kernel.md defines them, written apart from the kernel so that each checks the other.
#pragma once

#include <span>
#include <vector>

#include "base/matrix.h"
#include "plan/job.pb.h"

namespace nearjoin::tools {

std::vector<double> Widened(const Matrix& rows);

inline bool IsDistance(JobSpec::Metric metric) { return metric == JobSpec::L2 || metric == JobSpec::HAMMING; }

double PlainScore(JobSpec::Metric metric, std::span<const double> query, std::span<const double> row);

}  // namespace nearjoin::tools
