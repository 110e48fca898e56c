// Places the tables so that no worker passes its memory or its scratch, even when a quarter of them are lost.
#pragma once

#include <optional>

#include "planner/memory_budget.h"

namespace nearjoin {

// With so many stripes each, the workers still have equal shares once a quarter of them are lost.
inline constexpr uint32_t kStripesOfLoneCopies = 3;

// The choices from which the rest of a layout follows.
struct Arrangement {
  uint32_t workers = 1;
  uint32_t copies = 1;
  bool exchanges_base = false;
  bool values_on_scratch = false;
  bool has_elevator = false;
  uint32_t stripes = 0;  // If not 0, in place of the usual number.
};

// Everything but the blocks and the predicted times. Empty if it does not fit.
std::optional<Layout> PlaceTables(const MemoryBudget& budget, const Arrangement& arrangement);
// The most memory that they take while all `workers` are up, and the most scratch once a quarter are lost.
uint64_t TableBytes(const MemoryBudget& budget, const Layout& layout, uint32_t workers);
uint64_t ScratchBytes(const MemoryBudget& budget, const Layout& layout, uint32_t workers);

}  // namespace nearjoin
