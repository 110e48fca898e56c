// Holds a result to brute force.
#pragma once

#include "search/joins.h"

namespace nearjoin::search {

struct Result {
  Report report;
  std::vector<sim::Match> rows;  // Sorted.
};

// Both throw if something is wrong.
void Judge(const Inputs& inputs, const Rankings& rankings, const Join& join, const Result& result);
void RequireSame(const Result& one, const Result& other);

}  // namespace nearjoin::search
