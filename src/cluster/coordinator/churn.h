// Tells whether a job's workers are replaced so often that a block is likely to lose its owner.
//
// Only a loss that cost blocks counts, and only once it is replaced, since a fleet cannot shrink for long.
// The count fades with time, and with each block that ends.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "cluster/timeouts.h"
#include "plan/plan.pb.h"

namespace nearjoin {

class Churn {
 public:
  explicit Churn(const Plan& plan)
      : workers_(std::max(plan.fleet().workers(), 4U)),
        recent_blocks_(2 * workers_ * std::max(plan.layout().blocks_per_worker(), 1U)) {}

  void NoteLostBlocks() { ++unreplaced_; }
  void NoteJoined() {
    if (unreplaced_ == 0) return;
    --unreplaced_;
    replaced_share_ = std::min(replaced_share_ + 1 / workers_, 1.0);
    is_high_ |= replaced_share_ > kHighShare;
  }
  void NoteFinishedBlock() { Fade(1 - 1 / recent_blocks_); }
  void Tick(double now) { Fade(std::exp2((std::exchange(ticked_at_, now) - now) / kChurnHalfLifeSeconds)); }
  bool is_high() const { return is_high_; }

 private:
  static constexpr double kHighShare = 0.27;  // Every plan reckons with one loss of a quarter.
  static constexpr double kChurnHalfLifeSeconds = 3 * kHalfLifeSeconds;

  void Fade(double kept) {
    replaced_share_ *= kept;
    is_high_ &= replaced_share_ > kHighShare / 2;
  }

  double workers_;
  double recent_blocks_;
  uint32_t unreplaced_ = 0;
  double replaced_share_ = 0;  // Of the workers, during the recent blocks.
  double ticked_at_ = -INFINITY;
  bool is_high_ = false;
};

}  // namespace nearjoin
