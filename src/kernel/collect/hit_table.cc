#include "kernel/collect/hit_table.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

#include "base/choices.h"
#include "base/error.h"
#include "base/huge_pages.h"

namespace nearjoin::kernel {

Filling FillingFor(uint32_t k, std::span<const double> floors) {
  constexpr uint32_t kLargeK = 200;
  const bool sparse =
      Pays("sparse hits", k >= kLargeK) && !floors.empty() && std::isfinite(std::ranges::min(floors));
  return sparse ? Filling::kSparse : Filling::kDense;
}

HitTable::HitTable(size_t queries, uint32_t k, Filling filling, bool capped, Pool& pool)
    : hits_{std::vector<uint32_t>(queries + 1)} {
  Require(queries * k <= UINT32_MAX, "fewer than 2^32 hits in one search");
  if (capped) uncapped_ = Array<double>(queries * k, filling);
  if (filling == Filling::kSparse) {
    sparse_merits_ = Array<double>(queries * k, filling);
    sparse_rows_ = Array<uint32_t>(queries * k, filling);
    room_ = {k, filling, sparse_merits_.data(), sparse_rows_.data(), &hits_.offsets[1], uncapped_.data()};
    return;
  }
  pool.ParallelFor(2, [&](size_t column) {
    if (column == 0) ResizeInHugePages(hits_.merits, queries * k);
    if (column == 1) ResizeInHugePages(hits_.rows, queries * k);
  });
  room_ = {k, filling, hits_.merits.data(), hits_.rows.data(), &hits_.offsets[1], uncapped_.data()};
}

uint64_t HitTable::BytesFor(uint64_t queries, uint32_t k, bool capped) {
  return queries * (k * ((capped ? 3 : 1) * sizeof(double) + sizeof(uint32_t)) + sizeof(uint32_t));
}

Hits HitTable::Finish(uint64_t pairs) && {
  std::partial_sum(hits_.offsets.begin(), hits_.offsets.end(), hits_.offsets.begin());
  const uint32_t total = hits_.offsets.back();
  if (room_.filling == Filling::kSparse) {
    ResizeInHugePages(hits_.merits, total);
    ResizeInHugePages(hits_.rows, total);
  }
  if (room_.uncapped != nullptr) ResizeInHugePages(hits_.uncapped, total);
  for (size_t query = 0; query + 1 < hits_.offsets.size(); ++query) {
    const HitRoom found = room_.From(query);
    const uint32_t first = hits_.offsets[query];
    if (found.uncapped != nullptr)
      std::copy_n(found.uncapped, hits_.offsets[query + 1] - first, hits_.uncapped.data() + first);
    if (found.rows == hits_.rows.data() + first) continue;
    std::copy_n(found.merits, hits_.offsets[query + 1] - first, hits_.merits.data() + first);
    std::copy_n(found.rows, hits_.offsets[query + 1] - first, hits_.rows.data() + first);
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
