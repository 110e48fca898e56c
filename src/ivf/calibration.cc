#include "ivf/calibration.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>

#include "base/choices.h"
#include "base/count_up.h"
#include "ivf/clusters.h"
#include "ivf/far_reach.h"
#include "ivf/limits.h"

namespace nearjoin::ivf {
namespace {

constexpr std::array kSpreadWeights{0.0, 0.25, 0.5};
constexpr size_t kQueriesToChooseWeight = 768;
// Embeddings fill fewer dimensions than they have, but seldom fewer than this.
constexpr double kFewestFilledDims = 64;
// The second round may add one list, and this share of the first round's, for an ordinary query.
constexpr double kOrdinaryAddedShare = 0.05;
constexpr double kCutFactor = 0.85;
constexpr int kMostCuts = 8;
// Of the neighbours that the recall lets go, the sieve may lose this share. Probing is to lose the rest.
constexpr double kSievedShare = 0.15;
constexpr double kWidestMargin = 6;
// Where rows spill, the most doubtful queries of ordinary data miss so much more than the recall lets go.
constexpr double kSpilledGroupShare = 0.25;
// Of the queries that are within this much of the recall anyway, this share may count as strays.
constexpr double kSmallShortfall = 0.1;
constexpr double kFalseStrays = 0.02;
constexpr double kLeastPromise = 2;  // In what the recall lets go.
constexpr size_t kPieceBytes = 4 * kMiB;
constexpr double kNever = std::numeric_limits<double>::infinity();

// At most `most` of the queries that have a match, evenly spaced.
std::vector<uint32_t> MatchedQueries(const Truth& truth, size_t most = SIZE_MAX) {
  const size_t stride = truth.CountMatched() / most + 1;
  std::vector<uint32_t> queries;
  for (uint32_t query = 0, seen = 0; query < truth.lists.size(); ++query) {
    if (!truth.lists[query].empty() && seen++ % stride == 0) queries.push_back(query);
  }
  return queries;
}

// Some queries of a truth.
class Matches {
 public:
  Matches(const Truth& truth, Metric metric, std::vector<uint32_t> queries)
      : all_(truth.queries), metric_(metric) {
    // Near queries are quicker to route together.
    std::ranges::stable_sort(queries, {}, [&](uint32_t query) {
      return truth.lists[query].empty() ? 0 : truth.lists[query].front();
    });
    for (const uint32_t query : queries) Add(truth, query);
    numbers = std::move(queries);
  }

  uint32_t dims() const { return all_.dims; }

  // Calls visit(first, vectors). Vectors may be long, so only a few are copied at a time.
  template <typename Visit>
  void ForEachPiece(const Visit& visit) const {
    const size_t step = DivideUp(kPieceBytes, std::max<size_t>(all_.row_bytes(), 1));
    std::vector<std::byte> values(std::min(step, rows_.size()) * all_.row_bytes());
    for (size_t first = 0; first < rows_.size(); first += step) {
      const size_t count = std::min(step, rows_.size() - first);
      for (size_t i = 0; i < count; ++i)
        std::memcpy(&values[i * all_.row_bytes()], all_.Slice(rows_[first + i], 1).data, all_.row_bytes());
      visit(first, Matrix{values.data(), count, all_.dims, all_.is_double});
    }
  }

  bool IsSievedOut(size_t match, const ProbeRule& rule) const {
    return rule.has_margin() && !margins.empty() && margins[match] > rule.margin();
  }

  // Of the nearer of each match's lists. No priority finds one that the sieve loses.
  Ragged<Rating> Rate(const Router& router, const ProbeRule& rule, Pool& pool) const {
    Ragged<Rating> ratings = Rate(router, lists, pool);
    const Ragged<Rating> of_twins = twin_lists.size() > 0 ? Rate(router, twin_lists, pool) : ratings;
    for (size_t match = 0; Rating& rating : ratings.values) {
      rating = std::ranges::min(rating, of_twins.values[match], {}, &Rating::excess);
      if (IsSievedOut(match++, rule)) rating = {kNever, kNever};
    }
    return ratings;
  }

  std::vector<uint32_t> numbers;  // In the truth.
  Ragged<uint32_t> lists;
  Ragged<uint32_t> twin_lists;
  std::vector<double> margins;  // The least with which each match's cap reaches the floor.
  // These are the final floors. The first round ends with the same, or with slightly lower ones.
  std::vector<double> floors;
  std::vector<uint32_t> own_lists;

 private:
  Ragged<Rating> Rate(const Router& router, const Ragged<uint32_t>& rated, Pool& pool) const {
    Ragged<Rating> ratings{rated.offsets};
    ForEachPiece([&](size_t first, const Matrix& queries) {
      Ragged<uint32_t> some;
      for (size_t i = 0; i < queries.rows; ++i) some.Append(rated[first + i]);
      const std::vector<Rating> more = router.Rate(queries, some, pool).values;
      ratings.values.insert(ratings.values.end(), more.begin(), more.end());
    });
    return ratings;
  }

  void Add(const Truth& truth, size_t query) {
    rows_.push_back(truth.rows.empty() ? query : truth.rows[query]);
    lists.Append(truth.lists[query]);
    floors.push_back(truth.floors[query]);
    if (!truth.own_lists.empty()) own_lists.push_back(truth.own_lists[rows_.back()]);
    if (truth.twin_lists.size() > 0) twin_lists.Append(truth.twin_lists[query]);
    if (truth.guesses.size() == 0) return;
    for (const Guess& guess : truth.guesses[query]) {
      const double lack = LevelOf(metric_, floors.back()) - guess.estimate;
      margins.push_back(lack > 0 ? lack / guess.deviation : 0);
    }
  }

  Matrix all_;
  Metric metric_;
  std::vector<uint32_t> rows_;
};

double SampledRows(const Lists& lists) {
  return std::accumulate(lists.sampled_rows().begin(), lists.sampled_rows().end(), 0.0);
}

double MeanOf(std::span<const double> values) {
  return std::accumulate(values.begin(), values.end(), 0.0) / std::max<double>(values.size(), 1);
}

// Both rounds of a rule, tried on a sample. Queries may probe most lists, so they go a few at a time.
class Trial {
 public:
  Trial(const Router& router, const Matches& sample, const ProbeRule& rule, Pool& pool)
      : first_probes(sample.lists.size()),
        further_probes(sample.lists.size()),
        lists_(router.lists()),
        sample_(sample),
        is_met_(sample.lists.values.size()) {
    const size_t queries = sample.lists.size();
    sample.ForEachPiece([&](size_t first, const Matrix& piece) {
      for (size_t done = 0; done < piece.rows;)
        done += TrySome(router, piece.Slice(done, piece.rows - done), first + done, rule, pool);
    });
    for (size_t query = 0; query < queries; ++query) {
      if (sample.lists[query].empty()) continue;
      double found = 0;
      for (size_t i = sample.lists.offsets[query]; i < sample.lists.offsets[query + 1]; ++i)
        found += is_met_[i] && !sample.IsSievedOut(i, rule);
      recalls.push_back(found / static_cast<double>(sample.lists[query].size()));
    }
    share /= std::max(1.0, SampledRows(lists_) * static_cast<double>(queries));
  }

  Ragged<uint32_t> nearest;  // The first round's lists, or each query's first hundreds.
  std::vector<Outlook> outlooks;
  std::vector<double> first_probes;
  std::vector<double> further_probes;
  std::vector<double> recalls;  // Of the queries that have a match.
  double share = 0;             // Of the base that a query meets.

 private:
  static constexpr size_t kRoom = 1 << 18;  // In probes.

  // `vectors` are those of the queries from `start` on. Returns how many of them it has tried.
  size_t TrySome(const Router& router, const Matrix& vectors, size_t start, const ProbeRule& rule,
                 Pool& pool) {
    FirstRound first = router.Probe(vectors, rule, pool, kRoom);
    if (!sample_.own_lists.empty())
      first.AddOwnLists(std::span(sample_.own_lists).subspan(start), sample_.twin_lists.size() > 0);
    const size_t count = first.lists.size();
    const size_t most_nearest = DivideUp(4 * kRoom, sample_.lists.size());
    outlooks.insert(outlooks.end(), first.outlooks.begin(), first.outlooks.end());
    for (size_t i = 0; i < count; ++i) {
      first_probes[start + i] = Meet(start + i, first.lists[i]);
      nearest.Append(first.lists[i].first(std::min(first.lists[i].size(), most_nearest)));
    }
    std::vector<double> floors(&sample_.floors[start], &sample_.floors[start] + count);
    for (size_t i = 0; i < count;) {
      const Ragged<uint32_t> further =
          router.ProbeFurther(vectors.Slice(0, count), first, floors, rule, pool, kRoom);
      for (; i < further.size(); floors[i++] = kNever)
        further_probes[start + i] = Meet(start + i, further[i]);
    }
    return count;
  }

  // Returns how many they are.
  double Meet(size_t query, std::span<const uint32_t> probes) {
    for (const uint32_t list : probes) share += lists_.sampled_rows(list);
    for (size_t i = sample_.lists.offsets[query]; i < sample_.lists.offsets[query + 1]; ++i) {
      if (std::ranges::count(probes, sample_.lists.values[i]) > 0 ||
          (sample_.twin_lists.size() > 0 && std::ranges::count(probes, sample_.twin_lists.values[i]) > 0))
        is_met_[i] = true;
    }
    return static_cast<double>(probes.size());
  }

  const Lists& lists_;
  const Matches& sample_;
  std::vector<bool> is_met_;  // By match.
};

Ragged<double> PrioritiesOf(const Ragged<Rating>& ratings) {
  Ragged<double> priorities{ratings.offsets, std::vector<double>(ratings.values.size())};
  std::ranges::transform(ratings.values, priorities.values.begin(), &Rating::priority);
  return priorities;
}

// `rule` with the weight that reaches the recall most cheaply in one round, and one limit for all queries.
ProbeRule WithBestWeight(PackedLists packed, Metric metric, const Matches& sample, double recall,
                         const ProbeRule& rule, Pool& pool) {
  ProbeRule best;
  double least_share = kNever;
  // One at a time, since the plan has memory for one router.
  for (const double weight : kSpreadWeights) {
    const Router router(packed, metric, weight);
    const Ragged<double> priorities = PrioritiesOf(sample.Rate(router, rule, pool));
    ProbeRule tried = rule;
    tried.set_spread_weight(weight);
    tried.mutable_limits()->resize(packed.lists.spreads_size(),
                                   LimitFor(priorities, CountUpTo(priorities.size()), recall));
    const double share = Trial(router, sample, tried, pool).share;
    if (share >= least_share) continue;
    least_share = share;
    best = std::move(tried);
  }
  return best;
}

// How many standard deviations of a neighbour's offset the second round covers: 1.4 for a recall of 0.95.
double DeviationsFor(double recall) {
  // Rounded, because the last bits of a logarithm may differ between CPUs.
  return std::max(1.0, std::round(-30 * std::log(1 - recall))) / 64;
}

// Where rows spill, the misses crowd on fewer queries. So the lowest limits rise until fewer are left, or
// until the worst tenth has what it usually has without spilling.
void KeepWorstTenth(Ragged<double> priorities, const Ragged<uint32_t>& probes, double recall,
                    std::vector<double>& limits) {
  for (size_t query = 0; query < priorities.size(); ++query) {
    const double limit = limits[probes[query].front()];
    std::ranges::replace_if(priorities.Mutable(query), [&](double priority) { return priority <= limit; }, 0);
  }
  const double misses = (recall > 0.98 ? 0.55 : 0.66) * (1 - recall);
  // 0.82 for a recall of 0.95.
  const double usual_tenth = 1 - 1.7 * std::sqrt((1 - recall) * std::sqrt(1 - recall));
  const double lowest = std::min(LimitFor(priorities, CountUpTo(priorities.size()), 1 - misses),
                                 LimitForWorstTenth(priorities, usual_tenth));
  for (double& limit : limits) limit = std::max(limit, lowest);
}

// It is never below the deviations that would keep the recall for a query whose neighbours all tie.
float MarginFor(std::vector<double> margins, double recall) {
  if (!PaysInMethod("margin", true)) return 0;
  const auto kept = margins.end() - 1 - static_cast<size_t>(kSievedShare * (1 - recall) * margins.size());
  std::ranges::nth_element(margins, kept);
  return std::min(std::max(*kept, DeviationsFor(recall)), kWidestMargin);
}

// A sample cannot vouch for a group of queries that it has few or none of, so the reach comes from geometry.
// Data that fills fewer dimensions than it has needs a longer one, and gets it while few queries are
// affected.
double ReachFor(const Matches& sample, const Trial& first, Metric metric, double recall) {
  std::vector<double> reaches(first.outlooks.size());
  for (size_t query = 0; query < reaches.size(); ++query)
    reaches[query] = first.outlooks[query].NextReach(sample.floors[query], metric);
  std::ranges::sort(reaches);
  const double dims = sample.dims();
  return std::clamp(reaches[static_cast<size_t>(kDoubtedShare * reaches.size())],
                    DeviationsFor(recall) / std::sqrt(dims),
                    DeviationsFor(recall) / std::sqrt(std::min(dims, kFewestFilledDims)));
}

// Whether the second round does much for ordinary queries, which are all but the tenth that go furthest.
bool BurdensOrdinaryQueries(Trial trial) {
  std::vector<double>& counts = trial.further_probes;
  std::ranges::sort(counts);
  counts.resize(counts.size() - counts.size() / 10);
  return MeanOf(counts) > 1 + kOrdinaryAddedShare * MeanOf(trial.first_probes);
}

SecondRound SecondRoundOf(const Matches& sample, const Trial& first, const Ragged<Rating>& ratings,
                          Metric metric) {
  SecondRound second{.needed = {ratings.offsets, std::vector<double>(ratings.values.size())}};
  for (size_t query = 0; query < ratings.size(); ++query) {
    const Outlook& outlook = first.outlooks[query];
    second.next_reaches.push_back(outlook.NextReach(sample.floors[query], metric));
    for (size_t i = ratings.offsets[query]; i < ratings.offsets[query + 1]; ++i) {
      const double excess = ratings.values[i].excess;
      // No reach finds what the sieve loses.
      if (excess >= outlook.next_excess && excess < kNever)
        second.needed.values[i] = outlook.ReachOf(excess, sample.floors[query], metric);
    }
  }
  return second;
}

// Prospects may be far too bright, as in few dimensions, or where the job allows few rows. So a stray must
// show more promise than nearly all the queries that have their recall without it.
StrayRule StrayRuleFor(const Lists& lists, Metric metric, const Matches& sample, double sought_share,
                       double recall, const Trial& trial) {
  StrayRule rule;
  rule.set_sampled_rows(sought_share * SampledRows(lists));
  rule.set_missed_share(1 - recall);
  std::vector<double> promises{0};
  for (size_t query = 0; query < trial.recalls.size(); ++query) {
    if (trial.recalls[query] >= recall - kSmallShortfall)
      promises.push_back(trial.outlooks[query].Promise(sample.floors[query], metric));
  }
  std::ranges::sort(promises, std::greater());
  rule.set_promise(std::max(promises[static_cast<size_t>(kFalseStrays * promises.size())],
                            kLeastPromise * (1 - recall) * rule.sampled_rows()));
  return rule;
}

}  // namespace

size_t Truth::CountMatched() const {
  return std::ranges::count_if(CountUpTo(lists.size()),
                               [&](uint32_t query) { return !lists[query].empty(); });
}

ProbeRule Calibrate(PackedLists packed, Metric metric, const Truth& truth, double recall, ProbeRule rule,
                    Pool& pool) {
  const Lists& lists = packed.lists;
  const bool spill = truth.twin_lists.size() > 0;
  // What probing must reach for a group, beside the sieve's losses.
  const double probed_recall = recall + (spill                      ? -kSpilledGroupShare
                                         : truth.guesses.size() > 0 ? kSievedShare
                                                                    : 0) *
                                            (1 - recall);
  const Matches sample(truth, metric, MatchedQueries(truth));
  if (!sample.margins.empty()) rule.set_margin(MarginFor(sample.margins, recall));
  rule = WithBestWeight(packed, metric,
                        Matches(truth, metric, MatchedQueries(truth, kQueriesToChooseWeight + 1)), recall,
                        rule, pool);
  const Router router(packed, metric, rule.spread_weight());
  rule.set_reach(std::numeric_limits<double>::min());  // Any reach makes the first round note its outlooks.
  const Trial first(router, sample, rule, pool);
  rule.set_reach(ReachFor(sample, first, metric, recall));
  // In few dimensions, geometry asks far more for ordinary queries than the sample shows them to need.
  for (int cuts = 0; cuts < kMostCuts && BurdensOrdinaryQueries(Trial(router, sample, rule, pool)); ++cuts) {
    rule.set_reach(kCutFactor * rule.reach());
  }

  // Queries that go on to the second round are left to it. The others must reach the recall in the first.
  const Ragged<Rating> ratings = sample.Rate(router, rule, pool);
  Ragged<double> priorities = PrioritiesOf(ratings);
  for (size_t query = 0; query < ratings.size(); ++query) {
    const Outlook& outlook = first.outlooks[query];
    for (size_t i = ratings.offsets[query]; i < ratings.offsets[query + 1]; ++i) {
      const double excess = std::max(ratings.values[i].excess, outlook.next_excess);
      if (outlook.ReachOf(excess, sample.floors[query], metric) <= rule.reach()) priorities.values[i] = 0;
    }
  }
  std::vector<double> limits = LimitsByList(lists, priorities, first.nearest, rule.limits(0), recall);
  if (spill) KeepWorstTenth(priorities, first.nearest, recall, limits);
  rule.mutable_limits()->Assign(limits.begin(), limits.end());

  const SecondRound second = SecondRoundOf(sample, Trial(router, sample, rule, pool), ratings, metric);
  ServeTheDoubtful(second, probed_recall, spill, rule);
  if (metric == Metric::kDot) ServeTheAbandoned(second, probed_recall, rule);
  for (size_t query = 0; query < ratings.size(); ++query) {
    for (size_t i = ratings.offsets[query]; i < ratings.offsets[query + 1]; ++i) {
      const double needed = second.needed.values[i];
      if (needed > 0 && needed <= ReachUnder(rule, second.next_reaches[query])) priorities.values[i] = 0;
    }
  }

  // This comes after the reach: it favours the very lists of the sample's queries, and would hide a scattered
  // group's misses.
  RaiseLimitsForClusters(lists, priorities,
                         truth.is_of_part ? WithLikelyHomes(sample.lists, first.nearest) : sample.lists,
                         first.nearest, recall, limits);
  if (truth.is_of_part) RaiseLimitsForCheck(priorities, first.nearest, recall, limits);
  rule.mutable_limits()->Assign(limits.begin(), limits.end());
  *rule.mutable_strays() =
      StrayRuleFor(lists, metric, sample, truth.sought_share, recall, Trial(router, sample, rule, pool));
  return rule;
}

Quality Evaluate(PackedLists packed, Metric metric, const Truth& truth, const ProbeRule& rule, Pool& pool) {
  const Matches sample(truth, metric, CountUpTo(truth.lists.size()));
  const Router router(packed, metric, rule.spread_weight());
  Trial trial(router, sample, rule, pool);
  std::vector<double>& recalls = trial.recalls;
  recalls.insert(recalls.end(), truth.exact_queries, 1);
  Quality quality{.queries = recalls.size(),
                  .mean_probes = MeanOf(trial.first_probes) + MeanOf(trial.further_probes),
                  .share = trial.share};
  if (recalls.empty()) return quality;
  for (size_t query = 0, matched = 0; query < sample.lists.size(); ++query) {
    if (sample.lists[query].empty()) continue;
    if (const double recall = recalls[matched++]; recall < 1)
      quality.shortfalls.emplace_back(sample.numbers[query], recall);
  }
  std::ranges::sort(quality.shortfalls);
  std::ranges::sort(recalls);
  quality.mean_recall = MeanOf(recalls);
  quality.worst_tenth_recall = WorstTenthOf(recalls);
  double squares = 0;
  for (const double recall : recalls)
    squares += (recall - quality.mean_recall) * (recall - quality.mean_recall);
  quality.standard_error = std::sqrt(squares) / recalls.size();
  return quality;
}

}  // namespace nearjoin::ivf
