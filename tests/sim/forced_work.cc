#include "sim/forced_work.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "sim/mishaps.h"

namespace nearjoin::sim {
namespace {

constexpr double kTileSeconds = 150;
constexpr double kLinkSeconds = 50;  // On average. Some workers send twice as much, and all wait for them.
constexpr double kPieceBytes = 700;  // Besides its rows.

double Survivors(size_t workers) { return static_cast<double>(DivideUp(3 * workers, 4)); }

// For a forced number of copies, the planner picks up to three stripes a worker.
double StripesOf(const Tuning& tuning, size_t workers) {
  const size_t picked = tuning.copies() > 0 ? DivideUp(3 * workers, tuning.copies()) : 1;
  return static_cast<double>((tuning.stripes() > 0 ? tuning.stripes() : picked) *
                             std::max(tuning.passes(), 1U));
}

}  // namespace

void KeepTilesFeasible(Weather& weather, const std::deque<Job>& jobs, size_t workers) {
  double tiles = 0;
  for (const Job& job : jobs) {
    const Tuning& tuning = job.spec.tuning();
    const uint64_t blocks =
        tuning.block_rows() > 0 ? DivideUp(job.queries.Rows().size(), tuning.block_rows()) : 1;
    // An approximate join may visit a stripe twice.
    tiles += static_cast<double>(blocks) * StripesOf(tuning, workers) * (job.spec.approx() ? 2 : 1);
  }
  weather.most_compute_seconds = kTileSeconds * kSlowestSpeed * Survivors(workers) / std::max(tiles, 1.0);
  weather.compute_seconds = std::min(weather.compute_seconds, weather.most_compute_seconds);
}

void KeepTransfersFeasible(Weather& weather, const std::deque<Job>& jobs, size_t workers) {
  double shipped = 0;
  for (const Job& job : jobs) {
    const Tuning& tuning = job.spec.tuning();
    const std::vector<Row> base = job.base.Rows();
    if (base.empty()) continue;
    const auto rows = static_cast<double>(base.size());
    const double row_bytes =
        24 + static_cast<double>(base.front().vector.size()) * (job.base.is_double ? 8 : 4);
    // Each round of passes loads every copy of every stripe, with about two pieces from each reader.
    const double rounds = tuning.passes() <= 1 ? 1 : job.spec.approx() ? 4 : 2;
    shipped +=
        rounds * std::max(tuning.copies(), 1U) *
        (StripesOf(tuning, workers) * 2 * static_cast<double>(workers) * kPieceBytes + rows * row_bytes);
  }
  weather.link_bytes_per_second =
      std::max(weather.link_bytes_per_second, kSlowLinkFactor * shipped / Survivors(workers) / kLinkSeconds);
}

}  // namespace nearjoin::sim
