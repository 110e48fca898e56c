// How long to put up with silence: a few times the longest silence that has lately ended in an answer. So
// what is dead is soon given up, and what is only slow is waited for.
#pragma once

#include <algorithm>
#include <cmath>

namespace nearjoin {

class Patience {
 public:
  explicit Patience(double half_life_seconds) : half_life_seconds_(half_life_seconds) {}

  void NoteAnswerAfter(double seconds, double now) { NoteLateAnswer(seconds, seconds, now); }
  // It was given up after `waited`. The rest may have been an outage, and counts only until an answer is
  // timely.
  void NoteLateAnswer(double seconds, double waited, double now) {
    seconds_ = std::max(seconds, LongestSilence(now));
    waited_ = std::max(waited, waited_ * Fading(now));
    noted_at_ = now;
  }
  void NoteTimelyAnswer() { seconds_ = waited_; }

  double LongestSilence(double now) const { return seconds_ * Fading(now); }
  double Seconds(double least, double now) const {
    constexpr double kMargin = 3;
    return std::max(least, kMargin * LongestSilence(now));
  }

 private:
  double Fading(double now) const { return std::exp2((noted_at_ - now) / half_life_seconds_); }

  double half_life_seconds_;
  double seconds_ = 0;
  double waited_ = 0;
  double noted_at_ = 0;
};

}  // namespace nearjoin
