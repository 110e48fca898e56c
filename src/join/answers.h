// The best rows of some queries together with their carried columns, as the readers of a streamed base have
// them.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <span>

#include "join/candidates.h"

namespace nearjoin {

struct Answers {
  Candidates best;
  Batch carried;  // As Stripe::CarriedColumns, for each of those rows once. Null if there are none.

  uint64_t bytes() const;
  // Those of `some` of the best.
  Answers Only(Candidates some) const;
};

using Positions = absl::flat_hash_set<uint64_t>;
Positions PositionsOf(const Candidates& best);
// Returns the `carried` rows that are wanted, each once, and wants them no more.
Batch TakeWanted(const Batch& carried, Positions& wanted);

// The best k of all.
Answers Merge(const Answers& known, std::span<const Answers> found, uint32_t k);

ReaderAnswers SealAnswers(const Answers& answers, uint64_t identity);
Answers UnsealAnswers(ReaderAnswers sealed, uint64_t identity);

}  // namespace nearjoin
