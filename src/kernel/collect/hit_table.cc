#include "kernel/collect/hit_table.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/error.h"
#include "base/huge_pages.h"

namespace nearjoin::kernel {
namespace {

template <typename T>
void Enlarge(std::vector<T>& values, size_t size) {
  values.reserve(size);
  AdviseHugePages(values.data(), size * sizeof(T));
  values.resize(size);
}

}  // namespace

HitTable::HitTable(size_t queries, uint32_t k, Pool& pool)
    : k_(k), hits_{std::vector<uint32_t>(queries + 1)} {
  Require(queries * k <= UINT32_MAX, "fewer than 2^32 hits in one search");
  pool.ParallelFor(2, [&](size_t column) {
    if (column == 0) Enlarge(hits_.merits, queries * k);
    if (column == 1) Enlarge(hits_.rows, queries * k);
  });
}

uint64_t HitTable::BytesFor(uint64_t queries, uint32_t k) {
  return queries * (k * (sizeof(double) + sizeof(uint32_t)) + sizeof(uint32_t));
}

Hits HitTable::Finish(uint64_t pairs) && {
  uint32_t total = 0;
  for (size_t query = 0; query + 1 < hits_.offsets.size(); ++query) {
    const HitRoom found = room().From(query);
    if (total < query * k_) {
      std::copy_n(found.merits, *found.counts, &hits_.merits[total]);
      std::copy_n(found.rows, *found.counts, &hits_.rows[total]);
    }
    hits_.offsets[query + 1] = total += *found.counts;
  }
  hits_.merits.resize(total);
  hits_.rows.resize(total);
  // With good floors, most of the room stays empty.
  if (total < hits_.rows.capacity() / 4) {
    hits_.merits.shrink_to_fit();
    hits_.rows.shrink_to_fit();
  }
  hits_.pairs = pairs;
  return std::move(hits_);
}

}  // namespace nearjoin::kernel
