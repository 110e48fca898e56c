// Joins with seeded options. Each option comes with its meaning, in plain code.
#pragma once

#include <functional>
#include <map>

#include "search/ranking.h"

namespace nearjoin::search {

struct Join {
  JobSpec spec;
  Names options;
  std::optional<sim::Exclusions> exclusions;
  std::function<bool(const Row& query)> asks = [](const Row&) { return true; };
  // A neighbour meets them all.
  std::vector<std::function<bool(const Row& query, const Row& base, double score)>> rules;
  bool drops_worse_scores = false;
};

// A score that a query has with one of its nearer rows.
double DrawScore(Dice& dice, const std::vector<brute_force::Scored>& ranking);

// Each differs from the one before in a few options or in many, so that some can use its stripes.
std::vector<Join> DrawJoins(Dice& dice, const Inputs& inputs, const Rankings& rankings, size_t count);

// Of inputs whose base is their queries. Its options have names of their own.
Join DrawDedup(Dice dice, const Inputs& inputs, const Rankings& rankings);

}  // namespace nearjoin::search
