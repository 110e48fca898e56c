// Says where the base's rows live. Stripes are numbered through all passes, and each is made of slots.
#pragma once

#include <memory>
#include <span>

#include "exchange/product.h"
#include "partition/findings.h"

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
};

// The deal of a plan for which StripesAreRuns. It has no checksums, and its counts come from the training
// sample.
StoredDeal DealOfRuns(const Plan& plan, const Lists& lists);
// `findings` must include the one that FindingToLoad names. Until they also include that of
// FindingForStripes, it may be null, and RequireComplete must not be called.
std::shared_ptr<const Partition> MakePartition(const Plan& plan, const Findings& findings);

}  // namespace nearjoin
