// Learns lists from a base, for one join or for an index.
#pragma once

#include <string>
#include <vector>

#include "join/engine.h"
#include "plan/approx.pb.h"

namespace nearjoin {

// Rows from all over the base. Which ones depends on the snapshot and the number of lists alone.
class BaseSample {
 public:
  BaseSample(const Plan& plan, uint32_t lists, const Resources& resources);

  // The peak memory of a task that samples and trains.
  static uint64_t BytesToTrain(const Plan& plan, uint32_t lists);

  StoredLists Train() const;
  // See ivf::Resample.
  bool Resample(StoredLists& earlier) const;

 private:
  Matrix vectors() const;
  uint8_t* RowAt(size_t row) const;
  // Takes every `stride`th row of so many evenly spaced runs.
  void Read(const Resources& resources, uint64_t runs, uint64_t stride);

  const Plan& plan_;
  uint32_t lists_;
  Pool& pool_;
  std::shared_ptr<arrow::Buffer> values_;
  size_t rows_ = 0;
  uint32_t most_repeats_ = 1;
};

void WriteLists(Store& store, const std::string& url, const StoredLists& lists);
// Throws kInput if they are missing or damaged.
StoredLists ReadLists(Store& store, const std::string& url);

}  // namespace nearjoin
