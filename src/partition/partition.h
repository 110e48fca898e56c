// Says where the base's rows live. Stripes are numbered through all passes, and each is made of slots.
#pragma once

#include <memory>
#include <span>

#include "exchange/product.h"
#include "partition/broadcasts.h"

namespace nearjoin {

class Partition {
 public:
  virtual ~Partition() = default;

  // The chunks that are the stripe's slots. There are none if StripesAreGathered, and otherwise at least one.
  virtual std::span<const uint32_t> ChunksOf(uint32_t stripe) const = 0;
  // Throws if these, which are empty without a deal, are not the counts of the stripe's rows.
  virtual void RequireComplete(uint32_t stripe, const ListCounts& found) const = 0;

  // Says which stripes hold which lists. It is null if stripes are made of chunks, where any stripe may hold
  // any list.
  virtual const Deal* deal() const = 0;

  // What FingerprintOfStripe must be for each.
  const std::vector<uint64_t>& fingerprints() const { return fingerprints_; }
  // Returns the sum of those. Throws unless it is the fingerprint of the whole base.
  uint64_t RequireWhole() const;

 protected:
  // `rows` is how many the whole has, before any filter that holders apply.
  void Describe(const Plan& plan, std::vector<uint64_t> fingerprints, uint64_t whole, uint64_t rows);

 private:
  std::vector<uint64_t> fingerprints_;
  uint64_t whole_ = 0;
  bool has_all_rows_ = false;
};

// Tells a stripe by what it holds: its lists, and either the keys of its rows if it is gathered, or else its
// chunks. The fingerprints of all stripes add up to that of the base.
uint64_t FingerprintOfStripe(const Plan& plan, const Broadcasts& broadcasts, const ListCounts& counts,
                             std::span<const uint32_t> chunks);
// Whether the stripes have a row for each position of the base.
bool TakesEveryRow(const Plan& plan);

// The deal of a plan for which StripesAreRuns. It has no checksums, and its counts come from the training
// sample.
StoredDeal DealOfRuns(const Plan& plan, const Lists& lists);
// `broadcasts` must include the one that BroadcastToLoad names. Until they also include that of
// BroadcastForStripes, it may be null, and it serves for no check.
std::shared_ptr<const Partition> MakePartition(const Plan& plan, const Broadcasts& broadcasts);

}  // namespace nearjoin
