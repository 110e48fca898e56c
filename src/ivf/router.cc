#include "ivf/router.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <iterator>
#include <limits>
#include <numeric>
#include <queue>

#include "base/choices.h"
#include "base/count_up.h"
#include "ivf/far_reach.h"
#include "kernel/score.h"
#include "kmeans/tree.h"

namespace nearjoin::ivf {
namespace {

constexpr size_t kGrain = 256;
constexpr double kDirectionLength = kmeans::kLatticeRadius / 2;
// What the lattice leaves free of 32 bits.
constexpr double kLargestExtraBias = 6e8;
constexpr size_t kListsForPromise = 8;
constexpr size_t kFewestListsForCircles = 8192;

template <typename T>
double Product(const T* query, const auto* other, uint32_t dims) {
  return Merits<Metric::kDot>(query, 0, std::array{other}, dims)[0];
}

}  // namespace

void FirstRound::AddOwnLists(std::span<const uint32_t> own_lists, bool spills) {
  Ragged<uint32_t> more;
  more.values.reserve(lists.values.size() + lists.size());
  for (size_t query = 0; query < lists.size(); ++query) {
    more.Append(lists[query]);
    const auto place = std::ranges::find(lists[query], own_lists[query]) - lists[query].begin();
    if (place == std::ssize(lists[query])) {
      more.values.push_back(own_lists[query]);
      ++more.offsets.back();
    }
    const auto first = more.values.begin() + more.offsets[query];
    if (spills) std::rotate(first, first + place, first + place + 1);
  }
  lists = std::move(more);
}

// All lists, as one query sees them.
struct Router::View {
  uint32_t query;
  Ranking& ranking;
  double unit;           // The excess that counts as 1 in a priority, on the lattice.
  double cost_step;      // What 1 on the lattice costs in the vectors' own units.
  double step;           // How far apart the points lie that the query is rounded to, in those units too.
  double of_origin = 0;  // Under dot, the product of the query's direction with the lattice's origin.

  double PriorityOf(uint32_t list, size_t cheaper_lists) const {
    return ranking.ExcessOf(list) / unit * std::sqrt(cheaper_lists);
  }
  double ExcessOf(uint32_t list) const { return ranking.ExcessOf(list) * cost_step; }
};

Router::Router(PackedLists packed, Metric metric, double spread_weight)
    : lists_(packed.lists),
      metric_(metric),
      spread_weight_(spread_weight),
      centroids_(CentroidsOf(lists_.tree())),
      codebook_(packed.seeker != nullptr ? packed.seeker->leaves()
                                         : kmeans::Codebook({centroids_, CountUpTo(centroids_.rows)})),
      query_frame_(codebook_.frame),
      mean_spread_(std::accumulate(lists_.spreads().begin(), lists_.spreads().end(), 0.0) /
                   lists_.spreads_size()) {
  const double scale = codebook_.frame.scale;
  const double tightest = std::ranges::min(lists_.spreads());
  const std::span<int32_t> biases = codebook_.panel.biases();
  for (size_t list = 0; list < biases.size(); ++list) {
    const double spread = lists_.spreads(list);
    if (metric == Metric::kDot) {
      const double bonus =
          spread_weight * (std::sqrt(spread) - std::sqrt(tightest)) * scale * kDirectionLength;
      biases[list] = -static_cast<int32_t>(std::min(bonus, kLargestExtraBias));
      if (codebook_.panel.StretchOf(list) > 1) halved_lists_.push_back(list);
    } else {
      const double stretch = codebook_.panel.StretchOf(list);
      const double extra = spread_weight * (spread - tightest) * scale * scale / 2 / stretch / stretch;
      biases[list] += static_cast<int32_t>(std::min(extra, kLargestExtraBias));
    }
  }
  common_cost_ = std::min(spread_weight * tightest * scale * scale / 2, kLargestExtraBias);
  // Under dot, a long centroid can be the best wherever it lies, so there is no shortcut.
  if (metric != Metric::kDot) {
    packed.seeker != nullptr ? rough_.emplace(codebook_.panel, packed.seeker->rough_leaves())
                             : rough_.emplace(codebook_.panel);
    if (!lists_.tree().nodes().empty() && PaysInMethod("circles", centroids_.rows >= kFewestListsForCircles))
      circles_.emplace(lists_.tree(), codebook_);
    return;
  }
  // Moving the origin adds the same to all of a query's products.
  query_frame_ = {std::vector<double>(centroids_.dims), kDirectionLength};
  // The products with the longest centroids would leave no bits for the others.
  codebook_.panel.DropStretches();
}

Ragged<uint32_t> Router::ChooseFor(const Matrix& queries, std::span<const uint32_t> rows, Pool& pool,
                                   Weighing weighing, const Chooser& choose, size_t room) const {
  NoteShortcut("circles", circles_ && weighing == kNearZones);
  const double scale = codebook_.frame.scale;
  Ragged<uint32_t> chosen{std::vector<uint32_t>(queries.rows + 1)};
  std::vector<std::vector<uint32_t>> pieces(DivideUp(rows.size(), kGrain));
  std::vector<size_t> shown(pieces.size());
  std::atomic<size_t> probes = 0;
  pool.ParallelRanges(rows.size(), kGrain, [&](size_t begin, size_t end) {
    if (begin > 0 && probes > room) return;
    std::vector<uint32_t> lists;
    std::vector<double> direction(queries.dims);
    size_t count = 0;
    const auto show = [&](size_t index, const kmeans::Points& points, size_t i, Ranking& ranking) {
      if (lists.size() > room / pool.width() && probes + lists.size() > room) return;
      View view{rows[begin + index], ranking, 1, 1 / scale / kDirectionLength, 1 / scale};
      if (metric_ != Metric::kDot) {
        const int halvings = codebook_.panel.HalvingsOfCosts(points.halvings[i]);
        view.unit = std::max(1.0, codebook_.panel.DistanceOf(ranking.least_cost(), points, i) +
                                      std::ldexp(common_cost_, -halvings));
        view.cost_step = std::ldexp(1 / scale, halvings + 1) / scale;
        view.step = std::ldexp(1 / scale, points.halvings[i]);
      } else {
        kmeans::Widen({queries, std::span(&view.query, 1), true}, direction);
        view.of_origin = Product(direction.data(), codebook_.frame.origin.data(), queries.dims);
      }
      const size_t before = lists.size();
      choose(view, lists);
      chosen.offsets[view.query + 1] = lists.size() - before;
      ++count;
    };
    RankLists(codebook_.panel, {queries, rows.subspan(begin, end - begin), metric_ != Metric::kL2},
              query_frame_, show,
              {rough_ && weighing != kAllListsFinely ? &*rough_ : nullptr,
               circles_ && weighing == kNearZones ? &*circles_ : nullptr});
    probes += lists.size();
    shown[begin / kGrain] = count;
    pieces[begin / kGrain] = std::move(lists);
  });
  for (size_t piece = 0; piece < pieces.size(); ++piece) {
    const size_t end = piece * kGrain + shown[piece];
    if (shown[piece] == kGrain || end == rows.size()) continue;
    chosen.offsets.resize(rows[end] + 1);
    pieces.resize(piece + 1);
  }
  std::partial_sum(chosen.offsets.begin(), chosen.offsets.end(), chosen.offsets.begin());
  chosen.values.reserve(chosen.offsets.back());
  for (const auto& piece : pieces) chosen.values.insert(chosen.values.end(), piece.begin(), piece.end());
  return chosen;
}

// The first round of a rule with `nprobe`, by the centroids in float64. The lattice only rules out those that
// are too far down its ranking for rounding to explain it.
std::vector<uint32_t> Router::NearestLists(const Matrix& queries, const View& view,
                                           const ProbeRule& rule) const {
  const uint32_t dims = queries.dims;
  const bool is_dot = metric_ == Metric::kDot;
  std::vector<double> query(dims);
  kmeans::Widen({queries, std::span(&view.query, 1), metric_ != Metric::kL2}, query);

  std::priority_queue<std::pair<double, uint32_t>> nearest;  // By distance, or by minus the product.
  uint64_t rows = 0;
  const auto suffice = [&](size_t lists, uint64_t their_rows) {
    return lists >= rule.nprobe() && their_rows >= rule.sampled_rows();
  };
  const auto measure = [&](uint32_t list) {
    const double farness = centroids_.Slice(list, 1).Visit([&](const auto* centroid) {
      return is_dot ? -Product(query.data(), centroid, dims)
                    : -Merits<Metric::kL2>(query.data(), 0, std::array{centroid}, dims)[0];
    });
    nearest.emplace(farness, list);
    rows += lists_.sampled_rows(list);
    for (; suffice(nearest.size() - 1, rows - lists_.sampled_rows(nearest.top().second)); nearest.pop())
      rows -= lists_.sampled_rows(nearest.top().second);
  };

  // Rounding moves each value by half a step. A centroid's own step is at most two of the query's, and more
  // only in proportion to its distance. The costs are cut to whole numbers too.
  const double blur = std::sqrt(dims) / 2;
  const auto least_farness = [&](uint32_t list) {
    const double first = is_dot ? view.ranking.least_cost() : view.unit;
    const double cost = (first + view.ranking.ExcessOf(list) - 3) * view.cost_step;
    if (is_dot) return cost - view.of_origin - 3 * blur * view.step;
    return std::sqrt(std::max(cost, 0.0)) * (1 - 2 * blur / kmeans::kLatticeRadius) - 3 * blur * view.step;
  };
  for (const uint32_t list : halved_lists_) measure(list);
  for (size_t rank = 0; rank < view.ranking.size(); ++rank) {
    const uint32_t list = view.ranking[rank];
    if (codebook_.panel.StretchesAll() && suffice(nearest.size(), rows) &&
        least_farness(list) > nearest.top().first)
      break;
    if (!std::ranges::binary_search(halved_lists_, list)) measure(list);
  }
  std::vector<uint32_t> lists(nearest.size());
  for (; !nearest.empty(); nearest.pop()) lists[nearest.size() - 1] = nearest.top().second;
  return lists;
}

size_t Router::CountHolding(const View& view, uint64_t sampled_rows) const {
  size_t count = 0;
  for (uint64_t rows = 0; rows < sampled_rows && count < view.ranking.size(); ++count) {
    rows += lists_.sampled_rows(view.ranking[count]);
  }
  return count;
}

size_t Router::CountFirstProbes(const View& view, const ProbeRule& rule) const {
  Ranking& ranking = view.ranking;
  size_t count = 1;
  const double limit = rule.limits(ranking[0]);
  while (count < ranking.size() &&
         (view.PriorityOf(ranking[count], count) <= limit ||
          ranking.ExcessOf(ranking[count]) == ranking.ExcessOf(ranking[count - 1]))) {
    ++count;
  }
  return std::max(count, CountHolding(view, rule.sampled_rows()));
}

// A row's offset from its centroid is taken to point anywhere.
Prospect Router::ProspectOf(const View& view, uint32_t list) const {
  const double rows = lists_.sampled_rows(list);
  const double spread = lists_.spreads(list);
  if (metric_ == Metric::kDot) {
    const double cost =
        view.ranking.least_cost() + view.ranking.ExcessOf(list) - codebook_.panel.biases()[list];
    return {rows, cost * view.cost_step - view.of_origin, spread / centroids_.dims};
  }
  const double square =
      std::max(0.0, view.unit * view.cost_step + view.ExcessOf(list) - spread_weight_ * spread);
  const double variance =
      spread > 0 ? (square + spread / 2) / (square + spread) * spread / centroids_.dims : 0;
  return {rows, std::sqrt(square + spread - variance), variance};
}

bool Router::IsStray(const Outlook& outlook, double floor, const ProbeRule& rule) const {
  return rule.has_strays() && outlook.Promise(floor, metric_) > rule.strays().promise();
}

std::vector<uint32_t> Router::ListsOfStray(const View& view, size_t probed, const Haul& haul,
                                           double missed_share) const {
  constexpr size_t kGroup = kmeans::Panel::kGroup;
  Ranking& ranking = view.ranking;
  // It looks past its circle for as long as twice the ranks promise clearly more.
  size_t seen = ranking.circle();
  for (size_t rank = probed; seen < ranking.size();) {
    double promised = 0;
    for (const size_t end = std::min(ranking.size(), 2 * rank + kGroup); rank < end; ++rank)
      promised += ProspectOf(view, ranking[rank]).RowsWithin(haul.farness);
    seen = std::max(seen, rank);
    if (4 * promised <= missed_share * haul.rows) break;
  }
  std::vector<bool> is_probed(ranking.size());
  for (size_t rank = 0; rank < probed; ++rank) is_probed[ranking[rank]] = true;
  std::vector<uint32_t> others;
  std::vector<Prospect> prospects;
  for (uint32_t i = 0; i < seen; ++i) {
    const uint32_t list = seen < ranking.size() ? ranking[i] : i;
    if (is_probed[list]) continue;
    others.push_back(list);
    prospects.push_back(ProspectOf(view, list));
  }
  std::vector<uint32_t> lists = PromisingLists(prospects, haul, missed_share);
  for (uint32_t& list : lists) list = others[list];
  return lists;
}

Outlook Router::OutlookOf(const Matrix& query, const View& view, size_t probed) const {
  Ranking& ranking = view.ranking;
  const uint32_t dims = query.dims;
  Outlook outlook{std::numeric_limits<double>::infinity()};
  if (probed == ranking.size() || HasNoDirection(query, metric_)) return outlook;
  outlook.next_excess = view.ExcessOf(ranking[probed]);
  std::array<Prospect, kListsForPromise> prospects;
  const size_t count = std::min(prospects.size(), ranking.size() - probed);
  for (size_t i = 0; i < count; ++i) prospects[i] = ProspectOf(view, ranking[probed + i]);
  outlook.beyond = MostPromising(std::span(prospects).first(count));
  outlook.beyond.rows *= static_cast<double>(probed);
  if (metric_ != Metric::kDot) {
    outlook.centre =
        std::sqrt(std::max(0.0, view.unit * view.cost_step - spread_weight_ * lists_.spreads(ranking[0])));
    outlook.spacing = ranking.Spacing(centroids_);
    return outlook;
  }
  query.Visit([&](const auto* values) {
    outlook.centre = centroids_.Slice(ranking[probed], 1).Visit([&](const auto* next) {
      return Product(values, next, dims);
    });
    outlook.length = Norm(values, dims);
  });
  // A list that was trained on one long row shows no spread, and would end the search. So each counts as
  // having one more row, of the mean spread.
  const double rows = lists_.sampled_rows(ranking[probed]);
  outlook.spacing = std::sqrt((rows * lists_.spreads(ranking[probed]) + mean_spread_) / (rows + 1));
  return outlook;
}

FirstRound Router::Probe(const Matrix& queries, const ProbeRule& rule, Pool& pool, size_t room) const {
  FirstRound first{.outlooks = std::vector<Outlook>(MayProbeFurther(rule) ? queries.rows : 0)};
  first.lists = ChooseFor(
      queries, CountUpTo(queries.rows), pool, rule.nprobe() > 0 ? kAllListsFinely : kNearZones,
      [&](const View& view, auto& lists) {
        // A calibrated rule makes up for what the lattice gets wrong, and a fixed number of lists cannot.
        if (rule.nprobe() > 0) {
          std::ranges::copy(NearestLists(queries, view, rule), std::back_inserter(lists));
          return;
        }
        const Matrix query = queries.Slice(view.query, 1);
        const size_t count = HasNoDirection(query, metric_)
                                 ? std::max<size_t>(1, CountHolding(view, rule.sampled_rows()))
                                 : CountFirstProbes(view, rule);
        for (size_t rank = 0; rank < count; ++rank) lists.push_back(view.ranking[rank]);
        if (MayProbeFurther(rule)) first.outlooks[view.query] = OutlookOf(query, view, count);
      },
      room);
  if (MayProbeFurther(rule)) first.outlooks.resize(first.lists.size());
  return first;
}

std::vector<uint32_t> Router::Doubtful(const FirstRound& first, std::span<const double> floors,
                                       const ProbeRule& rule) const {
  std::vector<uint32_t> doubtful;
  for (uint32_t query = 0; query < first.outlooks.size(); ++query) {
    const double next_reach = first.outlooks[query].NextReach(floors[query], metric_);
    if (next_reach <= ReachUnder(rule, next_reach) || IsStray(first.outlooks[query], floors[query], rule))
      doubtful.push_back(query);
  }
  return doubtful;
}

Ragged<uint32_t> Router::ProbeFurther(const Matrix& queries, const FirstRound& first,
                                      std::span<const double> floors, const ProbeRule& rule, Pool& pool,
                                      size_t room) const {
  return ChooseFor(
      queries, Doubtful(first, floors, rule), pool, kNearZones,
      [&](const View& view, auto& lists) {
        const Outlook& outlook = first.outlooks[view.query];
        const double floor = floors[view.query];
        const double reach = ReachUnder(rule, outlook.NextReach(floor, metric_));
        // The first round had the first ranks, and perhaps the own list from further down.
        std::vector met(first.lists[view.query].begin(), first.lists[view.query].end());
        std::ranges::sort(met);
        const auto is_met = [&](uint32_t list) { return std::ranges::binary_search(met, list); };
        const size_t probed = met.size() - (is_met(view.ranking[met.size() - 1]) ? 0 : 1);
        size_t rank = probed;
        for (; rank < view.ranking.size(); ++rank) {
          if (!(outlook.ReachOf(view.ExcessOf(view.ranking[rank]), floor, metric_) <= reach)) break;
          if (!is_met(view.ranking[rank])) lists.push_back(view.ranking[rank]);
        }
        if (!IsStray(outlook, floor, rule)) return;
        const Haul haul{probed, rule.strays().sampled_rows(), outlook.FarnessOf(floor, metric_)};
        std::ranges::remove_copy_if(ListsOfStray(view, rank, haul, rule.strays().missed_share()),
                                    std::back_inserter(lists), is_met);
      },
      room);
}

// The neighbours lie nearer than the average row of lists that hold many times k. A list whose excess is the
// square of that distance has its border about half as far away, where a neighbour moves an eighth of its
// distance in any one direction if the data fills 64 dimensions. In few dimensions it is far nearer instead.
Ragged<uint32_t> Router::Surround(const Matrix& queries, std::span<const uint32_t> rows, uint64_t k,
                                  uint64_t base_rows, Pool& pool, double breadth) const {
  constexpr uint64_t kManyTimes = 16;
  const uint64_t sampled =
      std::accumulate(lists_.sampled_rows().begin(), lists_.sampled_rows().end(), uint64_t{0});
  const uint64_t sampled_rows = std::max(k, kManyTimes * k * sampled / std::max<uint64_t>(base_rows, 1));
  // Rows that descent has misplaced are seldom further down the ranking.
  const size_t fewest = std::max<size_t>(64, centroids_.rows / 32);
  const auto most = static_cast<size_t>(kMostSurrounding * static_cast<double>(centroids_.rows));
  if (metric_ == Metric::kDot || fewest > most) rows = {};
  return ChooseFor(queries, rows, pool, kAllLists, [&](const View& view, auto& lists) {
    Ranking& ranking = view.ranking;
    double highest = view.ExcessOf(ranking[fewest - 1]);
    for (size_t rank = CountHolding(view, sampled_rows); rank-- > 0;) {
      const uint32_t list = ranking[rank];
      highest = std::max(highest,
                         breadth * (view.unit * view.cost_step + view.ExcessOf(list) + lists_.spreads(list)));
    }
    const size_t before = lists.size();
    lists.push_back(ranking[0]);
    for (uint32_t list = 0; list < ranking.size(); ++list) {
      if (view.ExcessOf(list) > highest || list == lists[before]) continue;
      if (lists.size() - before == most) return lists.resize(before);
      lists.push_back(list);
    }
  });
}

Ragged<Rating> Router::Rate(const Matrix& queries, const Ragged<uint32_t>& lists, Pool& pool) const {
  Ragged<Rating> ratings{lists.offsets, std::vector<Rating>(lists.values.size())};
  ChooseFor(queries, CountUpTo(queries.rows), pool, kNearZones, [&](const View& view, auto& /*lists*/) {
    Rating* rating = ratings.values.data() + ratings.offsets[view.query];
    for (const uint32_t list : lists[view.query]) {
      *rating++ = {view.PriorityOf(list, view.ranking.CountCheaperThan(list)), view.ExcessOf(list)};
    }
  });
  return ratings;
}

}  // namespace nearjoin::ivf
