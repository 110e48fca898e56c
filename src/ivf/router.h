// Chooses the lists that each query probes, in two rounds, with the same result on every CPU. A query's
// lists never depend on the other queries of a call.
//
// A list's cost for a query is the squared distance to its centroid, plus a weight times its spread. Under
// dot it is minus the product with the query's direction, minus the weight times the spread's root. Its
// excess is how much more it costs than the nearest list. Both rounds take lists in the order of their costs.
//
// The first round goes by priority: the excess times the root of how many lists cost less. Except under dot,
// the excess is taken as a share of the nearest list's cost. The second round goes by reach; see Outlook.
//
// A rule with `nprobe` has one round, and needs a weight of 0.
//
// The list that holds a query's copies may come anywhere in that order, so AddOwnLists puts it in the first
// round.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/pool.h"
#include "base/ragged.h"
#include "ivf/ivf.pb.h"
#include "ivf/outlook.h"
#include "ivf/ranking.h"
#include "kernel/metric.h"
#include "kmeans/shortlister.h"

namespace nearjoin::ivf {

// What Router::Probe chose, by query.
struct FirstRound {
  // Gives each query its own list, unless it has that. A spilled row counts in the list that is probed first,
  // so then the own list leads.
  void AddOwnLists(std::span<const uint32_t> own_lists, bool spills);

  Ragged<uint32_t> lists;  // Nearest first, but for the own list.
  std::vector<Outlook> outlooks;
};

// False if Router::ProbeFurther returns no list under this rule.
inline bool MayProbeFurther(const ProbeRule& rule) { return rule.reach() > 0; }

// Every row is as near to such a query as any other.
inline bool HasNoDirection(const Matrix& query, Metric metric) {
  return metric != Metric::kL2 && query.IsZero();
}

inline constexpr double kMostSurrounding = 0.25;

// How one query sees one list.
struct Rating {
  double priority = 0;
  double excess = 0;
};

// Lists, and perhaps the seeker of their tree. Routers then share its packed centroids.
struct PackedLists {
  PackedLists(const Lists& lists, const kmeans::Shortlister* seeker = nullptr)
      : lists(lists), seeker(seeker) {}

  const Lists& lists;
  const kmeans::Shortlister* seeker;
};

class Router {
 public:
  // The lists outlive the router.
  Router(PackedLists packed, Metric metric, double spread_weight);

  const Lists& lists() const { return lists_; }
  bool has_circles() const { return circles_.has_value(); }

  // Both rounds may stop once they have over `room` probes. They then answer only the first queries: at least
  // one that has a list.
  FirstRound Probe(const Matrix& queries, const ProbeRule& rule, Pool& pool, size_t room = SIZE_MAX) const;

  // The queries for which ProbeFurther may have a list.
  std::vector<uint32_t> Doubtful(const FirstRound& first, std::span<const double> floors,
                                 const ProbeRule& rule) const;

  // The lists to search once all of the first round's have answered, none of them again. A query's floor is
  // its k-th merit so far. If it has fewer than k, that is the job's threshold, or minus infinity.
  Ragged<uint32_t> ProbeFurther(const Matrix& queries, const FirstRound& first,
                                std::span<const double> floors, const ProbeRule& rule, Pool& pool,
                                size_t room = SIZE_MAX) const;

  // For the queries in `rows`, which rise: every list that could well hold one of its best k among
  // `base_rows`, the nearest first. A query gets none if that would be over kMostSurrounding of the lists,
  // and so does every query under dot. With less `breadth`, it leaves out a few neighbours.
  Ragged<uint32_t> Surround(const Matrix& queries, std::span<const uint32_t> rows, uint64_t k,
                            uint64_t base_rows, Pool& pool, double breadth = 1) const;

  // A rating for each of the lists given for each query.
  Ragged<Rating> Rate(const Matrix& queries, const Ragged<uint32_t>& lists, Pool& pool) const;

 private:
  struct View;
  enum Weighing { kAllListsFinely, kAllLists, kNearZones };
  // Appends to `lists` those that the query in view is to probe.
  using Chooser = std::function<void(const View& view, std::vector<uint32_t>& lists)>;

  // Shows `choose` the queries in `rows`, which rise. The others get no list.
  Ragged<uint32_t> ChooseFor(const Matrix& queries, std::span<const uint32_t> rows, Pool& pool,
                             Weighing weighing, const Chooser& choose, size_t room = SIZE_MAX) const;
  std::vector<uint32_t> NearestLists(const Matrix& queries, const View& view, const ProbeRule& rule) const;
  size_t CountHolding(const View& view, uint64_t sampled_rows) const;
  size_t CountFirstProbes(const View& view, const ProbeRule& rule) const;
  Outlook OutlookOf(const Matrix& query, const View& view, size_t probed) const;
  Prospect ProspectOf(const View& view, uint32_t list) const;
  std::vector<uint32_t> ListsOfStray(const View& view, size_t probed, const Haul& haul,
                                     double missed_share) const;
  bool IsStray(const Outlook& outlook, double floor, const ProbeRule& rule) const;

  const Lists& lists_;
  Metric metric_;
  double spread_weight_;
  Matrix centroids_;
  kmeans::Codebook codebook_;
  std::optional<kmeans::RoughPanel> rough_;
  std::optional<Circles> circles_;
  kmeans::Frame query_frame_;
  std::vector<uint32_t> halved_lists_;  // Under dot, those that are ranked as if they lay inside the frame.
  double mean_spread_;
  double common_cost_ = 0;  // What the panel's biases leave out.
};

}  // namespace nearjoin::ivf
