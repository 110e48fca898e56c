// Seeded randomness that is the same with every standard library.
#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/hash.h"

namespace nearjoin::sim {

class Dice {
 public:
  explicit Dice(uint64_t seed) : seed_(Hash(seed)) {}

  uint64_t Next() { return Hash(++rolls_, seed_); }
  // Dice for what was added after tests had pinned their seeds. Their rolls leave these as they are.
  std::optional<Dice> Aside() const {
    return is_pinned_ ? std::nullopt : std::optional(Dice(Hash(rolls_, ~seed_)));
  }
  void Pin() { is_pinned_ = true; }
  // Both ends are included.
  int Int(int low, int high) { return low + static_cast<int>(Next() % (high - low + 1)); }
  double Real(double low, double high) { return low + (high - low) * std::ldexp(Next() >> 11, -53); }
  // As likely in each decade.
  double LogReal(double low, double high) { return low * std::pow(high / low, Real(0, 1)); }
  bool Chance(double probability) { return probability > 0 && Real(0, 1) < probability; }

  template <typename T>
  T Pick(std::initializer_list<T> options) {
    return options.begin()[Next() % options.size()];
  }
  template <typename T>
  T Pick(const std::vector<T>& options) {
    return options[Next() % options.size()];
  }
  template <typename T>
  void Shuffle(std::vector<T>& values) {
    for (size_t left = values.size(); left > 1; --left) std::swap(values[left - 1], values[Next() % left]);
  }
  // Changes one of the bytes, which must not be empty.
  std::string Damage(std::string bytes) {
    char& victim = bytes[Next() % bytes.size()];
    victim = static_cast<char>(victim ^ Int(1, 255));
    return bytes;
  }

 private:
  uint64_t seed_;
  uint64_t rolls_ = 0;
  bool is_pinned_ = false;
};

}  // namespace nearjoin::sim
