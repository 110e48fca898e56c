// Finds how far the first round must go for a sample's queries to reach a recall.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ragged.h"
#include "ivf/ivf.pb.h"

namespace nearjoin::ivf {

// The lowest limit at which the given queries show, with a margin, that others like them reach the recall.
// `priorities` has, for each query, those of its true neighbours' lists.
double LimitFor(const Ragged<double>& priorities, std::span<const uint32_t> queries, double recall);

// A limit for each nearest list. The queries near tight lists, crowded lists and hot lists each reach the
// recall on their own, as do the rest. `probes` are those under `common_limit`.
std::vector<double> LimitsByList(const Lists& lists, const Ragged<double>& priorities,
                                 const Ragged<uint32_t>& probes, double common_limit, double recall);

}  // namespace nearjoin::ivf
