#include "join/itinerary.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <utility>

#include "base/arithmetic.h"
#include "base/choices.h"
#include "base/hash.h"
#include "ivf/sizing.h"
#include "join/query_sample.h"
#include "kernel/search.h"
#include "partition/assignment.h"
#include "partition/large_keys.h"
#include "partition/quarter.h"
#include "plan/shortcuts.h"
#include "plan/spec.h"
#include "plan/steps.h"
#include "table/snapshot.h"

namespace nearjoin {
namespace {

// Without clusters, each of these first visits brings back nearly k rows, of the 12 k that a query may take.
constexpr uint32_t kWidthAfterHome = 5;
// The whole job waits for the sample, each widening for its slowest holder, and its rows are few.
constexpr double kGrowthOfSample = 4;
// See ForElevators.
constexpr size_t kSpansWithoutFloors = 4;
constexpr double kGrowthOfHolders = 4;
// A small key's list may lie across the end of a stripe.
constexpr size_t kFirstWidthByKey = 2;

// Sends the subset to every stripe of the pass.
Round VisitAll(const Layout& layout, uint32_t pass, QuerySubset subset) {
  // Starting with one of thousands would take dozens of round trips.
  Round round{.widens = true, .first_width = 1 + layout.stripes() / 128};
  const auto shared = std::make_shared<const QuerySubset>(std::move(subset));
  for (uint32_t index = 0; index < layout.stripes(); ++index)
    round.visits.push_back({pass * layout.stripes() + index, shared, /*may_sketch=*/true});
  return round;
}

// A visit that opens after an elevator has passed its stripe costs another stop. And a holder takes one
// stripe at a time, with the latest floors. So a round of so many queries begins with all visits to as many
// holders as the owner has room for, and widens by holders.
Round ForElevators(Round round, const Layout& layout, size_t queries) {
  if (!layout.has_elevator() || !round.widens || round.visits.empty() || queries == 0) return round;
  const size_t of_holder = DivideUp(round.visits.size() * layout.stripes_per_worker(), layout.stripes());
  const size_t holders = DivideUp(kSpansWithoutFloors * layout.span_rows(), queries);
  round.first_width = std::min(round.visits.size(), holders * of_holder);
  round.least_growth = kGrowthOfHolders * static_cast<double>(of_holder);
  return round;
}

// A subset for each stripe of one pass.
class Subsets {
 public:
  Subsets(const Layout& layout, uint32_t pass)
      : first_stripe_(pass * layout.stripes()), subsets_(layout.stripes()) {}

  // Null for a stripe of another pass.
  QuerySubset* At(uint32_t stripe) {
    return stripe - first_stripe_ < subsets_.size() ? &subsets_[stripe - first_stripe_] : nullptr;
  }
  void Add(uint32_t stripe, uint32_t query) {
    if (QuerySubset* subset = At(stripe)) subset->queries.push_back(query);
  }
  void Invert() {
    for (QuerySubset& subset : subsets_) subset.all_but = !subset.all_but;
  }

  // Sends each stripe its own subset, unless that is empty. `all` is the number of queries.
  Round ToRound(size_t all, Visit::Place place = Visit::kAnywhere) && {
    Round round;
    for (uint32_t index = 0; index < subsets_.size(); ++index) {
      QuerySubset& subset = subsets_[index];
      if (subset.queries.size() == (subset.all_but ? all : 0)) continue;
      for (auto* grown : {&subset.queries, &subset.probes.offsets, &subset.probes.values})
        grown->shrink_to_fit();
      round.visits.push_back({.stripe = first_stripe_ + index,
                              .subset = std::make_shared<const QuerySubset>(std::move(subset)),
                              .place = place});
    }
    return round;
  }

 private:
  uint32_t first_stripe_;
  std::vector<QuerySubset> subsets_;
};

enum Stage { kFirst, kUnprobed, kFurther };

void AddProbe(QuerySubset& subset, uint32_t query, uint32_t list) {
  if (subset.queries.empty() || subset.queries.back() != query) {
    subset.queries.push_back(query);
    subset.probes.offsets.push_back(subset.probes.offsets.back());
  }
  subset.probes.values.push_back(list);
  ++subset.probes.offsets.back();
}

// Takes the queries that may probe to the stripes with their lists. If rows spill, each stripe hears of all
// of a query's lists, since a row counts only in the first of its two. `homes` has a stripe for each query,
// or none.
Round VisitLists(const Layout& layout, uint32_t pass, const Deal* deal, const Ragged<uint32_t>& probes,
                 const std::vector<bool>& may_probe, Stage stage, bool spills,
                 std::span<const uint32_t> homes = {}) {
  const auto lists_of = [&](uint32_t query) {
    return may_probe[query] ? probes[query] : std::span<const uint32_t>();
  };
  if (deal == nullptr) {
    if (stage == kFirst && std::ranges::count(may_probe, false) == 0)
      return VisitAll(layout, pass, {.all_but = true, .probes = probes});
    QuerySubset subset;
    for (uint32_t query = 0; query < probes.size(); ++query) {
      for (const uint32_t list : lists_of(query)) AddProbe(subset, query, list);
    }
    return subset.queries.empty() ? Round() : VisitAll(layout, pass, std::move(subset));
  }
  Subsets at_home(layout, pass);
  Subsets others(layout, pass);
  for (uint32_t query = 0; query < probes.size(); ++query) {
    for (const uint32_t list : lists_of(query)) {
      if (list >= Probes::kMet) continue;
      for (const uint32_t stripe : deal->PartsOf(list)) {
        QuerySubset* subset = (!homes.empty() && stripe == homes[query] ? at_home : others).At(stripe);
        if (subset == nullptr) continue;
        if (!spills) {
          AddProbe(*subset, query, list);
        } else if (subset->queries.empty() || subset->queries.back() != query) {
          subset->queries.push_back(query);
          subset->probes.Append(probes[query]);
        }
      }
    }
  }
  Round round = std::move(others).ToRound(probes.size(), homes.empty() ? Visit::kAnywhere : Visit::kAway);
  std::ranges::move(std::move(at_home).ToRound(probes.size(), Visit::kHome).visits,
                    std::back_inserter(round.visits));
  return round;
}

// Puts the lists that a query has met before those that it goes on to, if there are any.
Ragged<uint32_t> AfterThoseMet(const Ragged<uint32_t>& met, const Ragged<uint32_t>& further) {
  Ragged<uint32_t> all;
  for (size_t query = 0; query < further.size(); ++query) {
    for (const uint32_t list : further[query].empty() ? further[query] : met[query])
      all.values.push_back(list | Probes::kMet);
    all.Append(further[query]);
  }
  return all;
}

// Adds a subset that meets every row.
Round WithEverywhere(Round round, const Layout& layout, uint32_t pass, QuerySubset subset) {
  if (subset.queries.empty()) return round;
  const Round everywhere = VisitAll(layout, pass, std::move(subset));
  round.visits.insert(round.visits.end(), everywhere.visits.begin(), everywhere.visits.end());
  round.widens = true;
  round.first_width = everywhere.first_width;
  return round;
}

class Everywhere final : public Itinerary {
 public:
  explicit Everywhere(const Journey& journey)
      : layout_(journey.plan.layout()), pass_(journey.step.pass()), queries_(journey.queries.size()) {}

  uint32_t rounds() const override { return 1; }
  Round RoundAt(uint32_t /*round*/, const Floors& /*floors*/, Pool& /*pool*/) const override {
    return ForElevators(VisitAll(layout_, pass_, {.all_but = true}), layout_, queries_);
  }

 private:
  const Layout& layout_;
  uint32_t pass_;
  size_t queries_;
};

// Each query first visits its home, the stripe that holds its own list. That gives it nearly its final floor
// before it visits all the other stripes. With several passes, each of the two takes a sweep over them all.
class HomeFirst final : public Itinerary {
 public:
  explicit HomeFirst(const Journey& journey)
      : queries_(journey.queries.size()),
        homes_(journey.plan.layout(), journey.step.pass()),
        rounds_(journey.plan.layout().passes() > 1 ? 1 : 2),
        has_been_home_(journey.step.kind() == Step::PROBE_FURTHER) {
    const auto keys = KeysOf(*journey.queries.batch);
    for (uint32_t query = 0; query < keys.size(); ++query)
      homes_.Add(journey.partition->deal()->PartOf(keys[query]), query);
  }

  uint32_t rounds() const override { return rounds_; }

  Round RoundAt(uint32_t round, const Floors& /*floors*/, Pool& /*pool*/) const override {
    const bool goes_elsewhere = round > 0 || has_been_home_;
    Subsets subsets = homes_;
    if (goes_elsewhere) subsets.Invert();
    Round visits = std::move(subsets).ToRound(queries_);
    // On data without clusters the home's floors are no better than any stripe's, so start with few visits.
    visits.widens = goes_elsewhere;
    visits.first_width = kWidthAfterHome;
    for (Visit& visit : visits.visits) visit.may_sketch = goes_elsewhere;
    return visits;
  }

 private:
  size_t queries_;
  Subsets homes_;
  uint32_t rounds_;
  bool has_been_home_;
};

// Under --match-on, only the stripes that hold the list of a query's key can have a row with that key. If
// they are many, it meets more of them in each round, so that its floor bounds what they send back.
class ByKey final : public Itinerary {
 public:
  explicit ByKey(const Journey& journey) {
    const Layout& layout = journey.plan.layout();
    const uint32_t pass = journey.step.pass();
    const auto keys = KeysOf(*journey.queries.batch);
    // Blocks start at different stripes, so that all holders have work.
    const uint64_t start = Hash(journey.queries.positions().front()) % layout.stripes();
    std::vector<Subsets> rounds;
    std::vector<uint32_t> stripes;
    for (uint32_t query = 0; query < keys.size(); ++query) {
      stripes.clear();
      std::ranges::copy_if(journey.partition->deal()->PartsOf(ListOfKey(keys[query])),
                           std::back_inserter(stripes),
                           [&](uint32_t stripe) { return stripe / layout.stripes() == pass; });
      for (size_t round = 0, met = 0; met < stripes.size(); ++round) {
        if (round == rounds.size()) rounds.emplace_back(layout, pass);
        const size_t end = std::max(met + (round == 0 ? kFirstWidthByKey : 1),
                                    static_cast<size_t>(layout.round_growth() * static_cast<double>(met)));
        for (; met < std::min(end, stripes.size()); ++met)
          rounds[round].Add(stripes[(start + met) % stripes.size()], query);
      }
    }
    for (Subsets& subsets : rounds) rounds_.push_back(std::move(subsets).ToRound(keys.size()));
  }

  uint32_t rounds() const override { return rounds_.size(); }
  Round RoundAt(uint32_t round, const Floors& /*floors*/, Pool& /*pool*/) const override {
    return rounds_[round];
  }

 private:
  std::vector<Round> rounds_;
};

// For APPROX. A query probes its first lists, at home and away. A last round probes further wherever the
// answers so far call for it.
class Probed final : public Itinerary {
 public:
  Probed(Journey journey, Pool& pool)
      : plan_(journey.plan),
        layout_(journey.plan.layout()),
        pass_(journey.step.pass()),
        broadcasts_(journey.broadcasts),
        partition_(std::move(journey.partition)),
        queries_(std::move(journey.queries)),
        may_probe_(WhichQueriesProbe(journey.plan, queries_)),
        own_lists_(OwnListsOf(plan_, broadcasts_, queries_, pool)),
        bearings_(std::move(journey.bearings)) {
    auto first = bearings_.first_round();
    first_ = first ? *std::move(first) : FirstLists(plan_, broadcasts_, queries_, own_lists_, pool);
    queries_.batch = queries_.batch->Slice(0, static_cast<int64_t>(first_.lists.size()));
    bearings_ = bearings_.Slice(0, queries_.size());
    if (journey.step.kind() == Step::SCORE) stages_ = {kFirst, kUnprobed};
    const bool has_all_answers = journey.step.kind() == Step::PROBE_FURTHER || layout_.passes() == 1;
    if (has_all_answers && (MayRunShort(plan_) || ivf::MayProbeFurther(broadcasts_.probing->rule())))
      stages_.push_back(kFurther);
  }

  uint32_t rounds() const override { return stages_.size(); }

  Round RoundAt(uint32_t round, const Floors& floors, Pool& pool) const override {
    if (stages_[round] == kUnprobed) return RoundOfUnprobed();
    return stages_[round] == kFurther ? RestOfRound(0, floors, pool) : Route(first_.lists, stages_[round]);
  }

  Round RestOfRound(size_t rest, const Floors& floors, Pool& pool) const override {
    const std::span<const double> merits =
        bearings_.first_floors().empty() ? floors.merits() : bearings_.first_floors();
    auto known = bearings_.further();
    const Ragged<uint32_t> further =
        known ? *std::move(known) : FurtherLists(plan_, broadcasts_, queries_, first_, merits, rest, pool);
    QuerySubset short_ones;
    for (uint32_t query = rest; query < further.size(); ++query) {
      if (IsShort(may_probe_[query], merits[query])) short_ones.queries.push_back(query);
    }
    Round round = Route(broadcasts_.spiller ? AfterThoseMet(first_.lists, further) : further, kFurther);
    NoteShortcut("second round", !further.values.empty());
    if (further.size() < queries_.size()) round.rest = further.size();
    round.rests_on_floors = bearings_.first_floors().empty();
    return WithAllRows(std::move(round), std::move(short_ones));
  }

  size_t TakenOf(size_t /*all*/) const override { return queries_.size(); }
  std::span<const uint32_t> own_lists() const override { return own_lists_; }

 private:
  Round RoundOfUnprobed() const {
    QuerySubset subset;
    for (uint32_t query = 0; query < queries_.size(); ++query) {
      if (!may_probe_[query]) subset.queries.push_back(query);
    }
    return WithAllRows({}, std::move(subset));
  }

  Round WithAllRows(Round round, QuerySubset subset) const {
    for (const uint32_t query : subset.queries) round.dues.everywhere += Hash(queries_.positions()[query]);
    const size_t queries = subset.queries.size();
    return ForElevators(WithEverywhere(std::move(round), layout_, pass_, std::move(subset)), layout_,
                        queries);
  }

  // A block of near queries is at home where its keys lie. Other queries are so with their nearest lists.
  std::vector<uint32_t> Homes(const Deal& deal) const {
    std::vector<uint32_t> homes(queries_.size());
    for (size_t query = 0; query < homes.size(); ++query) {
      const auto lists = first_.lists[query];
      homes[query] =
          deal.PartOf(layout_.groups_queries() ? KeysOf(*queries_.batch)[query]
                                               : uint64_t{lists.empty() ? 0 : lists.front()} << 32);
    }
    return homes;
  }

  Round Route(const Ragged<uint32_t>& probes, Stage stage) const {
    const Deal* deal = partition_->deal();
    Round round = VisitLists(layout_, pass_, deal, probes, may_probe_, stage, broadcasts_.spiller != nullptr,
                             stage == kFirst && deal != nullptr ? Homes(*deal) : std::vector<uint32_t>());
    const StripeRange stripes{pass_ * layout_.stripes(), layout_.stripes()};
    for (size_t query = 0; query < probes.size(); ++query) {
      if (may_probe_[query])
        round.dues.probes += SumOfProbes(queries_.positions()[query], probes[query], deal, stripes);
    }
    return round;
  }

  const Plan& plan_;
  const Layout& layout_;
  uint32_t pass_;
  Broadcasts broadcasts_;
  std::shared_ptr<const Partition> partition_;
  Rows queries_;
  std::vector<bool> may_probe_;
  std::vector<uint32_t> own_lists_;
  Bearings bearings_;
  ivf::FirstRound first_;
  std::vector<Stage> stages_;
};

// The sample's held-out queries meet every row. The others leave out the lists that lie far beyond any
// neighbour, which on clustered data are nearly all.
class Sampled final : public Itinerary {
 public:
  Sampled(const Journey& journey, Pool& pool) {
    const JobSpec& spec = journey.plan.spec();
    const StoredLists& stored = journey.broadcasts.trained->stored();
    const auto keys = KeysOf(*journey.queries.batch);
    std::vector<uint32_t> calibrating;
    for (uint32_t query = 0; query < keys.size(); ++query) {
      if (!IsHeldOut(journey.plan, keys[query])) calibrating.push_back(query);
    }
    const Ragged<uint32_t> probes =
        ivf::Router(journey.broadcasts.packed_lists(), MetricOf(spec), /*spread_weight=*/0)
            .Surround(journey.queries.vectors(), calibrating, RowsToMeet(spec, stored),
                      ExpectedMatches(journey.plan.base()), pool,
                      journey.broadcasts.spiller ? ivf::SpilledBreadthFor(spec.recall()) : 1);
    std::vector<bool> is_surrounded(keys.size());
    QuerySubset others;
    for (uint32_t query = 0; query < keys.size(); ++query) {
      is_surrounded[query] = !probes[query].empty();
      if (!is_surrounded[query]) others.queries.push_back(query);
    }
    const Layout& layout = journey.plan.layout();
    const uint32_t pass = journey.step.pass();
    round_ = WithEverywhere(VisitLists(layout, pass, journey.partition->deal(), probes, is_surrounded, kFirst,
                                       journey.broadcasts.spiller != nullptr),
                            layout, pass, std::move(others));
    round_.least_growth = kGrowthOfSample;
    round_ = ForElevators(std::move(round_), layout, keys.size());
  }

  uint32_t rounds() const override { return 1; }
  Round RoundAt(uint32_t /*round*/, const Floors& /*floors*/, Pool& /*pool*/) const override {
    return round_;
  }

 private:
  Round round_;
};

class Nowhere final : public Itinerary {
 public:
  uint32_t rounds() const override { return 0; }
  Round RoundAt(uint32_t /*round*/, const Floors& /*floors*/, Pool& /*pool*/) const override { return {}; }
};

bool RulesOutRows(const Plan& plan) { return NarrowsIndex(plan) || !AllowsAllPairs(plan.spec()); }

}  // namespace

std::vector<uint32_t> QuerySubset::Members(size_t all) const {
  if (!all_but) return queries;
  std::vector<uint32_t> members;
  members.reserve(all - queries.size());
  std::ranges::set_difference(std::views::iota(0U, static_cast<uint32_t>(all)), queries,
                              std::back_inserter(members));
  return members;
}

std::vector<bool> WhichQueriesProbe(const Plan& plan, const Rows& queries) {
  std::vector<bool> probes = WhichHaveLargeKeys(plan, queries);
  if (probes.empty()) return probes;
  const Matrix vectors = queries.vectors();
  const Metric metric = MetricOf(plan.spec());
  for (size_t query = 0; query < probes.size(); ++query) {
    if (ivf::HasNoDirection(vectors.Slice(query, 1), metric)) probes[query] = false;
  }
  return probes;
}

ivf::FirstRound FirstLists(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries,
                           std::span<const uint32_t> own_lists, Pool& pool) {
  ivf::FirstRound first =
      broadcasts.router->Probe(queries.vectors(), broadcasts.probing->rule(), pool, MostProbes(plan));
  const size_t nearest = first.lists.values.size();
  first.AddOwnLists(own_lists, broadcasts.spiller != nullptr);
  NoteShortcut("own list", first.lists.values.size() > nearest);
  return first;
}

std::vector<uint32_t> OwnListsOf(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries,
                                 Pool& pool) {
  if (!plan.layout().groups_queries()) return OwnLists(plan, queries.vectors(), broadcasts, pool);
  std::vector<uint32_t> lists(queries.size());
  std::ranges::transform(KeysOf(*queries.batch), lists.begin(), ListOfKey);
  return lists;
}

bool MayRunShort(const Plan& plan) { return RulesOutRows(plan) || plan.approx().index().has_drifted(); }

Ragged<uint32_t> FurtherLists(const Plan& plan, const Broadcasts& broadcasts, const Rows& queries,
                              const ivf::FirstRound& first, std::span<const double> first_floors, size_t from,
                              Pool& pool) {
  constexpr double kUnbeatable = std::numeric_limits<double>::infinity();
  std::vector<double> floors(first_floors.begin(), first_floors.end());
  std::fill_n(floors.begin(), from, kUnbeatable);
  const std::vector<bool> may_probe = WhichQueriesProbe(plan, queries);
  for (size_t query = 0; query < floors.size(); ++query) {
    if (!may_probe[query] || IsShort(may_probe[query], floors[query])) floors[query] = kUnbeatable;
  }
  return broadcasts.router->ProbeFurther(queries.vectors(), first, floors, broadcasts.probing->rule(), pool,
                                         MostProbes(plan));
}

std::shared_ptr<const Itinerary> MakeItinerary(Journey journey, Pool& pool) {
  const Step::Kind kind = journey.step.kind();
  const bool probes = journey.broadcasts.router && kind != Step::ANSWER_SAMPLE;
  if (journey.queries.size() == 0 || kind == Step::FETCH_COLUMNS) return std::make_shared<Nowhere>();
  if (probes) return std::make_shared<Probed>(std::move(journey), pool);
  if (kind == Step::ANSWER_SAMPLE && !RulesOutRows(journey.plan) && !UsesQuarter(journey.plan))
    return std::make_shared<Sampled>(journey, pool);
  // The sample's keys are random, so they do not say which list a query is in.
  if (journey.partition->deal() == nullptr || kind == Step::ANSWER_SAMPLE)
    return std::make_shared<Everywhere>(journey);
  if (ListsAreKeys(journey.plan)) return std::make_shared<ByKey>(journey);
  return std::make_shared<HomeFirst>(journey);
}

}  // namespace nearjoin
