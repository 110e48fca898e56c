// The groups of rows of which a distinct search gives a query one row each.
#pragma once

#include <cstdint>
#include <span>

#include "base/pool.h"
#include "kernel/prepare/packing.h"

namespace nearjoin::kernel {

class RowGroups {
 public:
  struct Member {
    uint32_t group;
    // For the first of its group among equal rows: the next copy that is the first of another, or kNoCopy.
    uint32_t next_of_other;
  };

  RowGroups() = default;
  RowGroups(std::span<const uint32_t> group_of_row, const PackedBase& packed, Pool& pool);

  uint32_t count() const { return count_; }
  const Member& operator[](uint32_t row) const { return members_[row]; }

 private:
  uint32_t count_ = 0;
  Array<Member> members_;
};

}  // namespace nearjoin::kernel
