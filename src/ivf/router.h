// Chooses the lists that each query probes, with the same result on every CPU.
//
// A list's cost for a query is the squared distance to its centroid, plus a weight times its spread. Under
// dot it is minus the product with the query's direction, minus the weight times the spread's root. Its
// priority is how much more it costs than the nearest list, times the root of how many lists cost less.
// Except under dot, that excess is taken as a share of the nearest list's cost.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "ivf/ivf.pb.h"
#include "kernel/metric.h"
#include "kmeans/codebook.h"

namespace nearjoin::ivf {

// Some lists for each query.
struct ListsByQuery {
  std::vector<uint32_t> offsets{0};
  std::vector<uint32_t> lists;

  size_t queries() const { return offsets.size() - 1; }
  std::span<const uint32_t> operator[](size_t query) const {
    return std::span(lists).subspan(offsets[query], offsets[query + 1] - offsets[query]);
  }
  void Append(std::span<const uint32_t> of_next_query) {
    lists.insert(lists.end(), of_next_query.begin(), of_next_query.end());
    offsets.push_back(lists.size());
  }
};

struct Rating {
  uint32_t nearest_list = 0;
  std::vector<double> priorities;
};

class Router {
 public:
  // `lists` outlives the router.
  Router(const Lists& lists, Metric metric, double spread_weight);

  // Nearest first.
  ListsByQuery Probe(const Matrix& queries, const ProbeRule& rule, Pool& pool) const;

  // The priorities of the given lists.
  std::vector<Rating> Rate(const Matrix& queries, const ListsByQuery& lists, Pool& pool) const;

 private:
  class Ranking;
  void ForEachRanking(const Matrix& queries, const std::function<void(const Ranking&)>& visit) const;

  const Lists& lists_;
  Metric metric_;
  kmeans::Codebook codebook_;
  double common_cost_ = 0;  // What the panel's biases leave out.
};

}  // namespace nearjoin::ivf
