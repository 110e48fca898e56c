// Finds how far the first round must go for a sample's queries to reach a recall.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ragged.h"
#include "ivf/ivf.pb.h"

namespace nearjoin::ivf {

// The share of a query's neighbours that lie within the limit.
double RecallOf(std::span<const double> priorities, double limit);

// With fewer queries, a sample could find all its neighbours although the recall falls short.
size_t FewestToVouch(double recall);

// Whether a measurement with this standard error shows that the recall falls short.
bool FallsShort(double measured, double error, double recall);

// A group of queries is brought to the recall on its own once the sample has this many of them.
inline constexpr size_t kFewestInGroup = 16;

// What a sample must show beyond a recall, to allow for chance.
struct Leeway {
  double caution = 1;  // The share of the usual standard errors.
  double most = 1;
  bool tolerates = true;  // Whether the true recall may be a little short.
};

// The lowest limit at which the given queries show, with a margin, that others like them reach the recall.
// `priorities` has, for each query, those of its true neighbours' lists.
double LimitFor(const Ragged<double>& priorities, std::span<const uint32_t> queries, double recall,
                Leeway leeway = {});
// The lowest limit at which the worst tenth of all the queries has this recall, or else the highest priority.
double LimitForWorstTenth(const Ragged<double>& priorities, double recall);
// The mean of that tenth.
double WorstTenthOf(std::vector<double> recalls);

// By list, whether its rows lie far closer together than most lists'.
std::vector<bool> TightLists(const Lists& lists);

// A limit for each nearest list. The queries near tight lists, crowded lists and hot lists each reach the
// recall on their own, as do the rest. `probes` are those under `common_limit`.
std::vector<double> LimitsByList(const Lists& lists, const Ragged<double>& priorities,
                                 const Ragged<uint32_t>& probes, double common_limit, double recall);

}  // namespace nearjoin::ivf
