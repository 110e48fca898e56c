// Vectors of the shapes that decide which shortcuts can run, and that strain their bounds.
#pragma once

#include <cmath>
#include <vector>

#include "sim/dice.h"

namespace nearjoin::search {

class VectorSource {
 public:
  VectorSource(sim::Dice& dice, int dims, bool is_double)
      : centres_(dice.Pick({1, 6, 40}), std::vector<double>(dims)),
        noise_(dice.Pick({1e-6, 0.05, 0.5, 0.5, 1.0, 3.0})),
        decays_(dice.Chance(0.5)),
        is_whole_(dice.Chance(0.15)),
        kept_share_(dice.Chance(0.25) ? 3.0 / dims : 1),
        offset_(dice.Chance(0.1) ? dice.Pick({3.0, 1e4}) : 0),
        longest_(dice.Pick({1.0, 1.0, 3.0, 1e3})),
        zero_share_(dice.Pick({0.0, 0.01, 0.2})),
        sentinel_share_(dice.Chance(0.15) ? dice.Pick({0.01, 0.3}) : 0) {
    if (dice.Chance(0.2)) {
      const double most = is_double ? 1e130 : 1e30;
      scale_ = dice.Chance(0.3) ? 1e-12 / most : dice.LogReal(1 / most, most);
      if (dice.Chance(0.5)) longest_ = dice.LogReal(1, most / scale_);
    }
    for (auto& centre : centres_) {
      for (double& value : centre) value = Bell(dice);
    }
  }

  std::vector<double> Draw(sim::Dice& dice) const {
    std::vector<double> vector = dice.Pick(centres_);
    const double length = dice.Chance(zero_share_) ? 0 : scale_ * dice.LogReal(1, longest_);
    for (size_t dim = 0; double& value : vector) {
      value += noise_ * Bell(dice);
      if (decays_) value /= 1 + static_cast<double>(dim++ * 5 % vector.size()) / 2;
      if (is_whole_) value = std::round(value);
      value = kept_share_ >= 1 || dice.Chance(kept_share_) ? length * (value + offset_) : 0;
    }
    if (dice.Chance(sentinel_share_)) vector[dice.Next() % vector.size()] = -9999;
    return vector;
  }

 private:
  static double Bell(sim::Dice& dice) { return dice.Real(0, 2.5) + dice.Real(-2.5, 0); }

  std::vector<std::vector<double>> centres_;
  double noise_;
  bool decays_;  // The spectrum does.
  bool is_whole_;
  double kept_share_;  // Of the values. The others are 0.
  double offset_;
  double scale_ = 1;
  double longest_;
  double zero_share_;
  double sentinel_share_;
};

}  // namespace nearjoin::search
