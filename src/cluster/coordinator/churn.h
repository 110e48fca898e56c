// Tells whether a job's workers are replaced so often that a block is likely to lose its owner.
//
// Losses alone are no sign of that, since a fleet cannot shrink for long.
#pragma once

#include <algorithm>

#include "plan/plan.pb.h"

namespace nearjoin {

class Churn {
 public:
  explicit Churn(const Plan& plan)
      : workers_(std::max(plan.fleet().workers(), 4U)),
        recent_blocks_(2 * workers_ * std::max(plan.layout().blocks_per_worker(), 1U)) {}

  void NoteLost() { ++unreplaced_; }
  void NoteJoined() {
    if (unreplaced_ == 0) return;
    --unreplaced_;
    replaced_share_ = std::min(replaced_share_ + 1 / workers_, 1.0);
    is_high_ |= replaced_share_ > kHighShare;
  }
  void NoteFinishedBlock() {
    replaced_share_ -= replaced_share_ / recent_blocks_;
    is_high_ &= replaced_share_ > kHighShare / 2;
  }
  bool is_high() const { return is_high_; }

 private:
  static constexpr double kHighShare = 0.27;  // Every plan reckons with one loss of a quarter.

  double workers_;
  double recent_blocks_;
  uint32_t unreplaced_ = 0;
  double replaced_share_ = 0;  // Of the workers, during the recent blocks.
  bool is_high_ = false;
};

}  // namespace nearjoin
