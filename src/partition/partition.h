// Says where the base's rows live. Stripes are numbered through all passes, and each is made of slots.
#pragma once

#include <memory>
#include <span>
#include <variant>

#include "exchange/product.h"
#include "partition/findings.h"

namespace nearjoin {

// A slot is a chunk that is read from the store, or rows that are gathered from the workers that read them.
struct ChunkNumber {
  uint32_t chunk = 0;
};
using SlotSource = std::variant<ChunkNumber, Need>;

class Partition {
 public:
  virtual ~Partition() = default;

  // At least one.
  virtual std::vector<SlotSource> SlotsOf(uint32_t stripe) const = 0;
  // Throws unless the slots' rows are those that the stripe should have, each once.
  virtual void RequireComplete(uint32_t stripe, std::span<const Batch> slots) const = 0;

  // Null if every stripe has a share of every list.
  virtual const Deal* deal() const = 0;
};

// For a plan whose StripesAreRuns. It has no checksums, and its counts are those of a sample.
StoredDeal DealOfRuns(const Plan& plan, const Lists& lists);
// Deals the base's lists to stripes. Without `counts`, it only has the sample's, and so tells only the cuts.
StoredDeal DealLists(const Layout& layout, const Findings& findings, const ListCounts* counts);

// `findings` reach FindingToLoad. Only SlotsOf may be called unless they reach FindingForStripes.
// The plan outlives the partition.
std::shared_ptr<const Partition> MakePartition(const Plan& plan, const Findings& findings);

}  // namespace nearjoin
