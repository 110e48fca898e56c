// How much preparing a shard repays, judged mostly from the sizes alone.
#pragma once

#include <cstddef>
#include <cstdint>

#include "kernel/search.h"
#include "kernel/vectors.h"

namespace nearjoin::kernel {

// A float64 score costs about as much as so many int8 pairs.
inline constexpr uint64_t kPairsPerRescoring = 40;
inline constexpr uint64_t kMostTrialRows = 32768;

// The share of a search's float64 scores that is left, on average, once floors come from other shards.
double ShareScoredWithFloors(const ShardInput& input);

struct Preparation {
  static Preparation For(const ShardInput& input, const Vectors& base, size_t threads);
  // The most rows that may get wide codes.
  static uint64_t MostWideRows(uint32_t dims, uint32_t k);
  // Whether any number of queries could repay a rotation.
  static bool CanRotate(double rows_per_query, uint32_t dims);

  // The same cells, with wide codes.
  Preparation Widened() const {
    return {.hits = hits, .wide = true, .cluster = cluster, .refine = refine, .by_length = by_length};
  }

  uint32_t hits = 0;       // How many a query is likely to have.
  bool sieve = false;      // Keep each row's signs around its list's centroid, and do none of the following.
  bool wide = false;       // Codes of 16 bits: half the speed, but hardly a needless float64 score.
  bool trial = false;      // Let a few searches decide whether to use them after all.
  bool cluster = false;    // Cut long lists into cells by k-means, not by position.
  bool refine = false;     // And do that with more care.
  bool by_length = false;  // Keep rows of very different lengths in different cells.
  bool rotate = false;     // Look for a better basis.
  bool screen = false;     // Rule out panels by a prefix of the dimensions.
};

// Whether few rows seem to have another in their list that passes the expected threshold.
bool AreHitsRare(const ShardInput& input);

}  // namespace nearjoin::kernel
