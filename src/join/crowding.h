// A plan goes by averages, so some queries may together pass one of its Bounds: with their matches, the ids
// of their neighbours, or their excluded pairs. They are then crowded, and whoever sees that throws.
//
// Their block is done again in smaller sets. A block whose answers wait between passes cannot be, and neither
// can one that a streamed base meets. The job then begins again with smaller blocks.
#pragma once

#include <optional>

#include "exchange/product.h"
#include "join/candidates.h"
#include "plan/plan.pb.h"

namespace nearjoin {

inline bool IsCrowdedError(const Error& error) { return error.hint() == kCrowdedHint; }

// Neither remedy could make so many queries fewer, so they may have all the free memory. A block of one row
// on average may have a few.
inline bool AreFewest(const Plan& plan, size_t queries) {
  return queries <= 1 || (plan.layout().passes() > 1 && plan.layout().block_rows() == 1);
}

// The share of a set's room that its answers take.
double FullnessOf(const Plan& plan, const Candidates& best);

// For a task of the step that has such an error, and cannot try fewer queries. Empty if it would not help.
std::optional<Amendment> SmallerBlocks(const Plan& plan, const Step& step, const Error& error);

// Cuts a block into sets of consecutive queries, by how the earlier ones fared. The first try has them all.
class QuerySets {
 public:
  QuerySets(const Plan& plan, int64_t queries) : plan_(plan), left_(queries), count_(queries) {}

  bool is_whole() const { return is_whole_; }
  // The next set was crowded although its queries AreFewest. No bound of a block holds for it.
  bool is_lone() const { return is_lone_; }
  bool may_shrink() const { return AreFewest(plan_, count_) ? !is_lone_ : plan_.layout().passes() == 1; }
  bool are_done() const { return left_ == 0; }

  // `queries` has all of the block's, InKeyOrder.
  Batch NextOf(const Batch& queries) const { return queries->Slice(queries->num_rows() - left_, count_); }
  // Leaves of the block's selection of excluded pairs those of the next set.
  void Narrow(const arrow::RecordBatch& next, Selection& pairs) const;

  void Shrink();
  void Advance(double fullness);

 private:
  const Plan& plan_;
  int64_t left_;
  int64_t count_;
  bool is_whole_ = true;
  bool is_lone_ = false;
};

}  // namespace nearjoin
