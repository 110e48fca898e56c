// How long to put up with silence: a few times the longest silence that has lately ended in an answer. So
// what is dead is soon given up, and what is only slow is waited for.
#pragma once

#include <algorithm>
#include <cmath>

namespace nearjoin {

class Patience {
 public:
  explicit Patience(double half_life_seconds) : half_life_seconds_(half_life_seconds) {}

  void NoteAnswerAfter(double seconds, double now) {
    constexpr double kMargin = 3;
    seconds_ = Seconds(kMargin * seconds, now);
    noted_at_ = now;
  }
  double Seconds(double least, double now) const {
    return std::max(least, seconds_ * std::exp2((noted_at_ - now) / half_life_seconds_));
  }

 private:
  double half_life_seconds_;
  double seconds_ = 0;
  double noted_at_ = 0;
};

}  // namespace nearjoin
