// How long something has taken lately. Judging lateness by this, rather than by a prediction, keeps a slow
// store or network from looking like a straggler.
#pragma once

#include <cmath>
#include <optional>

namespace nearjoin {

class Latency {
 public:
  void Add(double seconds) {
    constexpr double kWeight = 1.0 / 8;
    deviation_ = mean_ ? deviation_ + 2 * kWeight * (std::abs(seconds - *mean_) - deviation_) : seconds / 2;
    mean_ = mean_.value_or(seconds) + kWeight * (seconds - mean_.value_or(seconds));
  }

  // Both return `guess` until there is a measurement.
  double Usual(double guess) const { return mean_.value_or(guess); }
  double Late(double guess) const { return mean_ ? 2 * *mean_ + 4 * deviation_ : guess; }

 private:
  std::optional<double> mean_;
  double deviation_ = 0;
};

}  // namespace nearjoin
