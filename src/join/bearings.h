// What APPROX has worked out for each query of a block, and keeps from pass to pass so that it is done once.
// Bearings are immutable, and cheap to copy.
#pragma once

#include <array>
#include <optional>
#include <span>

#include "exchange/batches.h"
#include "ivf/router.h"

namespace nearjoin {

class Bearings {
 public:
  Bearings() = default;
  // Finds its columns among any others.
  explicit Bearings(const arrow::RecordBatch& carry);

  Bearings WithFirstRound(const ivf::FirstRound& first) const;
  Bearings WithFirstFloors(std::span<const double> floors) const;
  Bearings WithFurther(const Ragged<uint32_t>& lists) const;

  // Empty if the queries must be routed again.
  std::optional<ivf::FirstRound> first_round() const;
  // The floors as they were when the first probes had answered in every pass. Empty until then.
  std::span<const double> first_floors() const;
  // The lists of the last round, if they are known.
  std::optional<Ragged<uint32_t>> further() const;

  Bearings Slice(size_t first, size_t count) const;
  Batch AddTo(Batch carry) const;

 private:
  // Each may be null.
  enum Column { kLists, kOutlooks, kFirstFloors, kFurther, kColumns };
  static constexpr std::array<const char*, kColumns> kNames{"lists", "outlooks", "first_floors", "further"};

  std::array<std::shared_ptr<arrow::Array>, kColumns> columns_;
};

}  // namespace nearjoin
