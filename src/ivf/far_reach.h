// The second round's reach comes from geometry, which misjudges some groups of queries. Where a sample shows
// one, the queries whose answers are most in doubt get a longer reach.
#pragma once

#include <vector>

#include "base/ragged.h"
#include "ivf/ivf.pb.h"

namespace nearjoin::ivf {

// The share of the queries that may go on to the second round for no other reason than that it is cheap.
inline constexpr double kDoubtedShare = 0.04;

// What the second round could do for each query of a sample.
struct SecondRound {
  std::vector<double> next_reaches;  // See Outlook::NextReach.
  Ragged<double> needed;             // The least reach that finds each match; 0 if the first round does.
};

double ReachUnder(const ProbeRule& rule, double next_reach);

// Brings the most doubtful queries to the recall on their own. Where rows `spill`, a whole margin of error
// for so few would double the probes, so they get no more than they fell short.
void ServeTheDoubtful(const SecondRound& sample, double recall, bool spill, ProbeRule& rule);

// Does the same for the queries that miss most of their matches, if there are more than a few. Under dot, a
// long row can beat the floor from any list, so they need not look doubtful at all.
void ServeTheAbandoned(const SecondRound& sample, double recall, ProbeRule& rule);

}  // namespace nearjoin::ivf
