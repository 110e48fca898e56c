#include "ivf/router.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "ivf/costs.h"

namespace nearjoin::ivf {
namespace {

constexpr size_t kGrain = 256;
constexpr double kDirectionLength = kmeans::kLatticeRadius / 2;
// What the lattice leaves free of 32 bits.
constexpr double kLargestExtraBias = 6e8;
constexpr int32_t kHighestCost = std::numeric_limits<int32_t>::max() - 1;

}  // namespace

// All lists, as one query sees them.
class Router::Ranking {
 public:
  // `unit` gives the excess that counts as 1, from the least cost.
  Ranking(std::span<const int32_t> costs, const auto& unit)
      : costs_(costs), least_(LeastCost(costs)), unit_(unit(least_)) {}

  uint32_t Nearest(std::vector<uint32_t>& scratch) const {
    ListsCostingUpTo(costs_, least_, scratch);
    return scratch.front();
  }

  double PriorityOf(uint32_t list) const { return Priority(list, CountCostsUpTo(costs_, costs_[list] - 1)); }

  void UpToPriority(double limit, std::vector<uint32_t>& lists) const {
    // Lists from this rank on pass only if they cost no more, and those before it cost less.
    const auto most_at = [&](size_t rank) {
      return static_cast<int32_t>(
          std::min<double>(least_ + limit * unit_ / std::sqrt(rank) + 2, kHighestCost));
    };
    size_t reached = 1;
    while (CountCostsUpTo(costs_, most_at(2 * reached)) > 2 * reached) reached *= 2;
    ListsCostingUpTo(costs_, most_at(reached), lists);
    size_t kept = 1;
    while (kept < lists.size() &&
           (costs_[lists[kept]] == costs_[lists[kept - 1]] || Priority(lists[kept], kept) <= limit)) {
      ++kept;
    }
    lists.resize(kept);
  }

  // Fewer only if there are no more.
  void Cheapest(size_t count, std::vector<uint32_t>& lists) const {
    int64_t low = least_;
    int64_t high = kHighestCost;
    while (low < high) {
      const auto middle = static_cast<int32_t>(low + (high - low) / 2);
      const size_t found = CountCostsUpTo(costs_, middle);
      if (found < count) {
        low = middle + 1;
      } else {
        high = middle;
        if (found <= 2 * count) break;
      }
    }
    ListsCostingUpTo(costs_, static_cast<int32_t>(high), lists);
    lists.resize(std::min(count, lists.size()));
  }

  // Extends the cheapest `lists` until their sizes add up to `rows`, or to all lists.
  void Widen(std::span<const uint32_t> sizes, uint64_t rows, std::vector<uint32_t>& lists) const {
    const size_t fewest = lists.size();
    uint64_t held = 0;
    for (size_t kept = 0; kept < sizes.size(); held += sizes[lists[kept++]]) {
      if (kept >= fewest && held >= rows) return lists.resize(kept);
      if (kept == lists.size()) Cheapest(4 * kept, lists);
    }
  }

 private:
  double Priority(uint32_t list, size_t cheaper_lists) const {
    return (static_cast<double>(costs_[list]) - least_) / unit_ * std::sqrt(cheaper_lists);
  }

  std::span<const int32_t> costs_;
  int32_t least_;
  double unit_;
};

Router::Router(const Lists& lists, Metric metric, double spread_weight) : lists_(lists), metric_(metric) {
  const StoredTree& tree = lists.tree();
  codebook_ = kmeans::Codebook(
      {{tree.centres().data(), tree.leaves(), tree.dims(), true}, kmeans::AllRows(tree.leaves())});
  const double scale = codebook_.frame.scale;
  const double tightest = std::ranges::min(lists.spreads());
  const std::span<int32_t> biases = codebook_.panel.biases();
  for (size_t list = 0; list < biases.size(); ++list) {
    const double spread = lists.spreads(list);
    if (metric == Metric::kDot) {
      const double reach =
          spread_weight * (std::sqrt(spread) - std::sqrt(tightest)) * scale * kDirectionLength;
      biases[list] = -static_cast<int32_t>(std::min(reach, kLargestExtraBias));
    } else {
      const double extra = spread_weight * (spread - tightest) * scale * scale / 2;
      biases[list] += static_cast<int32_t>(std::min(extra, kLargestExtraBias));
    }
  }
  common_cost_ = std::min(spread_weight * tightest * scale * scale / 2, kLargestExtraBias);
  // Moving the origin adds the same to all of a query's products.
  if (metric == Metric::kDot) codebook_.frame = {std::vector<double>(tree.dims()), kDirectionLength};
}

void Router::ForEachRanking(const Matrix& queries, const std::function<void(const Ranking&)>& visit) const {
  constexpr size_t kBatch = 8;
  kmeans::Points points(queries.rows, queries.dims);
  kmeans::Place({queries, kmeans::AllRows(queries.rows), metric_ != Metric::kL2}, codebook_.frame, points);
  const size_t width = codebook_.panel.padded_size();
  hwy::AlignedVector<int32_t> costs(kBatch * width);
  for (size_t query = 0; query < queries.rows; ++query) {
    if (query % kBatch == 0) {
      codebook_.panel.Costs(points, query, std::min(kBatch, queries.rows - query), costs.data());
    }
    visit(Ranking({&costs[query % kBatch * width], width}, [&](int32_t least) {
      if (metric_ == Metric::kDot) return 1.0;
      const int halvings = std::min(points.halvings[query], 31);
      return std::max(1.0, least + std::ldexp(points.SquaredLength(query), halvings - 1) +
                               std::ldexp(common_cost_, -halvings));
    }));
  }
}

FirstRound Router::Probe(const Matrix& queries, const ProbeRule& rule, Pool& pool) const {
  std::vector<Ragged<uint32_t>> pieces(DivideUp(queries.rows, kGrain));
  pool.ParallelRanges(queries.rows, kGrain, [&](size_t begin, size_t end) {
    std::vector<uint32_t> lists;
    ForEachRanking(queries.Slice(begin, end - begin), [&](const Ranking& ranking) {
      if (rule.nprobe() > 0) {
        ranking.Cheapest(rule.nprobe(), lists);
      } else {
        ranking.UpToPriority(rule.limits(ranking.Nearest(lists)), lists);
      }
      ranking.Widen(lists_.sampled_rows(), rule.sampled_rows(), lists);
      pieces[begin / kGrain].Append(lists);
    });
  });
  Ragged<uint32_t> probes;
  for (const Ragged<uint32_t>& piece : pieces) {
    for (size_t query = 0; query < piece.size(); ++query) probes.Append(piece[query]);
  }
  return {std::move(probes)};
}

Ragged<uint32_t> Router::ProbeFurther(const Matrix& queries, const FirstRound&, std::span<const double>,
                                      const ProbeRule&, Pool&) const {
  return {std::vector<uint32_t>(queries.rows + 1)};
}

bool MayProbeFurther(const ProbeRule& rule) { return rule.nprobe() == 0; }

std::vector<Rating> Router::Rate(const Matrix& queries, const Ragged<uint32_t>& lists, Pool& pool) const {
  std::vector<Rating> ratings(queries.rows);
  pool.ParallelRanges(queries.rows, kGrain, [&](size_t query, size_t end) {
    std::vector<uint32_t> scratch;
    ForEachRanking(queries.Slice(query, end - query), [&](const Ranking& ranking) {
      ratings[query].nearest_list = ranking.Nearest(scratch);
      for (const uint32_t list : lists[query]) ratings[query].priorities.push_back(ranking.PriorityOf(list));
      ++query;
    });
  });
  return ratings;
}

}  // namespace nearjoin::ivf
