#include "search/joins.h"

#include <format>

#include "plan/spec.h"

namespace nearjoin::search {
namespace {

using Rule = decltype(Join::rules)::value_type;

std::optional<bool> IsFriend(std::optional<int64_t> value, const Row& row) {
  const auto friends = row.Friends();
  if (!friends) return std::nullopt;
  if (friends->empty()) return false;
  if (value && std::ranges::count(*friends, value) > 0) return true;
  return value && std::ranges::all_of(*friends, &std::optional<int64_t>::has_value) ? std::optional(false)
                                                                                    : std::nullopt;
}

struct Draft : Join {
  Dice dice;
  const Inputs& inputs;
  const Rankings& rankings;

  double AnyScore() {
    for (;;) {
      if (const auto& ranking = rankings[dice.Next() % rankings.size()]; !ranking.empty())
        return DrawScore(dice, ranking);
    }
  }

  void AddTerm(const std::string& term, Rule rule) {
    spec.set_where(std::format("{}{}({})", spec.where(), spec.where().empty() ? "" : " AND ", term));
    rules.push_back(std::move(rule));
  }

  void WhereOnColumns() {
    const int width = dice.Pick({1, 30, 300});
    switch (dice.Int(0, 3)) {
      case 0:
        return AddTerm(
            std::format("base.tag BETWEEN query.tag - {0} AND query.tag + {0}", width),
            [=](auto& query, auto& base, double) { return std::abs(base.tag - query.tag) <= width; });
      case 1:
        return AddTerm("base.tag > query.tag * 2",
                       [](auto& query, auto& base, double) { return base.tag > query.tag * 2; });
      case 2:
        return AddTerm("NOT base.family < query.family OR base.key IS NULL",
                       [](auto& query, auto& base, double) {
                         return (base.family && query.family && *base.family >= *query.family) || !base.key;
                       });
      default:
        return AddTerm("base.family != query.family", [](auto& query, auto& base, double) {
          return base.family && query.family && *base.family != *query.family;
        });
    }
  }

  void WhereOnLists() {
    options.emplace("--where on lists");
    const bool is_in = dice.Chance(0.4);
    const char* in = is_in ? "IN" : "NOT IN";
    switch (dice.Int(0, 2)) {
      case 0:
        return AddTerm(std::format("base.tag {} query.inner.friends", in),
                       [=](auto& query, auto& base, double) { return IsFriend(base.tag, query) == is_in; });
      case 1:
        return AddTerm(std::format("base.key {} query.inner.friends", in),
                       [=](auto& query, auto& base, double) { return IsFriend(base.key, query) == is_in; });
      default:
        return AddTerm(std::format("query.key {} base.inner.friends", in),
                       [=](auto& query, auto& base, double) { return IsFriend(query.key, base) == is_in; });
    }
  }

  void CompareScore(const std::string& comparison) {
    const std::optional<double> constant = dice.Chance(0.4) ? std::optional(AnyScore()) : std::nullopt;
    AddTerm(std::format("score {} {}", comparison, constant ? std::format("{}", *constant) : "query.bound"),
            [=](const Row& query, const Row&, double score) {
              const std::optional<double> bound = constant ? constant : query.bound;
              return bound && comparison.find(score < *bound   ? '<'
                                              : score > *bound ? '>'
                                                               : '=') != std::string::npos;
            });
  }

  void BarBetterScores() {
    CompareScore(IsDistance(spec) ? dice.Pick({">", ">=", "<>"}) : dice.Pick({"<", "<=", "<>"}));
  }

  void BarWorseScores() {
    drops_worse_scores = true;
    CompareScore(IsDistance(spec) ? dice.Pick({"<", "<=", "<=", "="}) : dice.Pick({">", ">=", ">=", "="}));
  }

  void Threshold() {
    drops_worse_scores = true;
    const double limit = AnyScore();
    const bool is_distance = IsDistance(spec);
    is_distance ? spec.set_max_distance(limit) : spec.set_min_score(limit);
    rules.emplace_back(
        [=](auto&, auto&, double score) { return is_distance ? score <= limit : score >= limit; });
  }

  void MatchOn() {
    spec.add_match_on("key");
    rules.emplace_back([](auto& query, auto& base, double) { return query.key && query.key == base.key; });
  }

  void DifferOn() {
    spec.add_differ_on("family");
    rules.emplace_back(
        [](auto& query, auto& base, double) { return !query.family || query.family != base.family; });
  }

  void DistinctOn() { spec.add_distinct_on("family"); }

  void ExcludeSelf() {
    // The positions in two tables say nothing about each other.
    if (spec.base().row_ids()) return void(options.erase("--exclude-self"));
    spec.set_exclude_self(true);
    rules.emplace_back([](auto& query, auto& base, double) { return query.id != base.id; });
  }

  // Most of the rows that some queries would get otherwise.
  void Exclude() {
    spec.set_exclude(std::format("/in/seen-{}.parquet", dice.Next()));
    const bool are_strings = options.contains("string ids");
    auto& pairs = exclusions.emplace(spec.exclude(), are_strings, are_strings).pairs;
    const int deepest = dice.Pick({2, 10, 80});
    for (const Row& query : inputs.queries) {
      for (const auto [score, row] : rankings[query.tag] | std::views::take(dice.Int(0, deepest))) {
        if (dice.Chance(0.8)) pairs.emplace_back(query.id, inputs.base[row].id);
      }
    }
    if (dice.Chance(0.5)) dice.Shuffle(pairs);
    rules.emplace_back([seen = std::set(pairs.begin(), pairs.end())](auto& query, auto& base, double) {
      return !seen.contains({query.id, base.id});
    });
  }

  void FilterBase() {
    const int first = dice.Int(1, static_cast<int>(inputs.base.size()) * 2 / 3);
    spec.mutable_base()->set_where(std::format("tag >= {} AND key IS NOT NULL", first));
    rules.emplace_back([=](auto&, auto& base, double) { return base.tag >= first && base.key; });
  }

  void FilterQueries() {
    spec.mutable_queries()->set_where("tag NOT BETWEEN 10 AND 25");
    asks = [](const Row& query) { return query.tag < 10 || query.tag > 25; };
  }

  void Carry() {
    spec.mutable_base()->add_columns("tag");
    if (dice.Chance(0.5)) spec.mutable_queries()->add_columns("tag");
  }

  void KeepUnmatched() { spec.set_keep_unmatched(true); }
  void SmallK() { spec.set_k(dice.Pick({1, 1, 2, 5, 10, 20})); }
  void LargeK() { spec.set_k(dice.Pick({64, 210})); }
  void EveryMatch() {
    options.erase("large k");
    options.emplace("-k all");
    spec.set_k(kEveryMatch);
  }

  // A null comes last, whichever way a column is ordered.
  void Prefer() {
    const auto last = [](auto value, int sign) { return std::pair(!value, sign * value.value_or(0)); };
    const auto add = [&](const char* text, auto key) {
      AddPreferences(text, *spec.mutable_dedup());
      rules.emplace_back([=](auto& query, auto& base, double) {
        return std::pair(key(base), base.id) < std::pair(key(query), query.id);
      });
    };
    switch (dice.Int(0, 2)) {
      case 0:
        return add("tag DESC", [](const Row& row) { return -row.tag; });
      case 1:
        return add("key DESC", [=](const Row& row) { return last(row.key, -1); });
      default:
        return add("key, bound DESC",
                   [=](const Row& row) { return std::pair(last(row.key, 1), last(row.bound, -1)); });
    }
  }

  void FilterTable() {
    spec.mutable_base()->set_where("tag NOT BETWEEN 10 AND 25");
    asks = [](const Row& row) { return row.tag < 10 || row.tag > 25; };
    rules.emplace_back([passes = asks](auto&, auto& base, double) { return passes(base); });
  }

  void OnQuarter() {
    options.emplace("--recall");
    spec.set_approx(true);
    spec.set_recall(dice.Pick({0.5, 0.7, 0.8}));
    spec.set_calibrate_on(JobSpec::QUARTER);
    spec.clear_index();
  }

  void Approximate() {
    spec.set_approx(true);
    if (dice.Chance(0.25)) {
      options.emplace("--nprobe");
      spec.set_nprobe(dice.Pick({1, 2, 5, 1000}));
    } else {
      options.emplace("--recall");
      spec.set_recall(dice.Pick({0.5, 0.7, 0.8, 0.9}));
    }
  }
};

struct Option {
  const char* name;  // Null if it is not counted.
  double chance;
  void (Draft::*add)();
  bool suits_quarter = false;
};

constexpr Option kOptions[] = {{nullptr, 1, &Draft::SmallK, true},
                               {nullptr, 0.55, &Draft::Approximate},
                               {"large k", 0.15, &Draft::LargeK, true},
                               {"--where on columns", 0.25, &Draft::WhereOnColumns},
                               {"--where on better scores", 0.2, &Draft::BarBetterScores},
                               {"--where on worse scores", 0.12, &Draft::BarWorseScores},
                               {"threshold", 0.2, &Draft::Threshold},
                               {"--match-on", 0.15, &Draft::MatchOn},
                               {"--differ-on", 0.2, &Draft::DifferOn},
                               {"--distinct-on", 0.2, &Draft::DistinctOn},
                               {"--exclude-self", 0.2, &Draft::ExcludeSelf, true},
                               {"--exclude", 0.2, &Draft::Exclude},
                               {"--base-where", 0.2, &Draft::FilterBase, true},
                               {"--query-where", 0.2, &Draft::FilterQueries, true},
                               {"--base-columns", 0.4, &Draft::Carry, true},
                               {"--keep-unmatched", 0.3, &Draft::KeepUnmatched, true}};

constexpr Option kOptionsOfDedup[] = {
    {nullptr, 1, &Draft::Threshold},         {nullptr, 0.55, &Draft::Approximate},
    {"--prefer", 0.7, &Draft::Prefer},       {"--match-on", 0.2, &Draft::MatchOn},
    {"--differ-on", 0.35, &Draft::DifferOn}, {"--base-where", 0.2, &Draft::FilterTable},
    {"--base-columns", 0.3, &Draft::Carry}};

}  // namespace

Join DrawDedup(Dice dice, const Inputs& inputs, const Rankings& rankings) {
  Draft draft{{inputs.spec, inputs.options}, dice, inputs, rankings};
  for (const Option& option : kOptionsOfDedup) {
    if (!draft.dice.Chance(option.chance)) continue;
    if (option.name != nullptr) draft.options.emplace(option.name);
    (draft.*option.add)();
  }
  if (!draft.spec.has_dedup())
    draft.rules.emplace_back([](auto& query, auto& base, double) { return base.id < query.id; });
  draft.spec = AsDedup(draft.spec);
  for (const std::string& option : std::exchange(draft.options, {"dedup"}))
    draft.options.insert("dedup " + option);
  return draft;
}

double DrawScore(Dice& dice, const std::vector<brute_force::Scored>& ranking) {
  return ranking[static_cast<size_t>(dice.LogReal(1, 200) - 1) % ranking.size()].score;
}

std::vector<Join> DrawJoins(Dice& dice, const Inputs& inputs, const Rankings& rankings, size_t count) {
  std::vector<Join> joins;
  uint64_t seeds[std::size(kOptions)] = {};
  const auto draw = [&](bool only_those_for_quarter) {
    Draft draft{{inputs.spec, inputs.options}, dice, inputs, rankings};
    for (const uint64_t* seed = seeds; const auto& [name, chance, add, suits_quarter] : kOptions) {
      draft.dice = Dice(*seed++);
      if (!draft.dice.Chance(chance) || (only_those_for_quarter && !suits_quarter)) continue;
      if (name != nullptr) draft.options.emplace(name);
      (draft.*add)();
    }
    if (!draft.spec.where().empty() && draft.dice.Chance(0.4)) draft.WhereOnLists();
    if (draft.drops_worse_scores && draft.dice.Chance(0.3)) draft.EveryMatch();
    return draft;
  };
  while (joins.size() < count) {
    const double redrawn_share = joins.empty() ? 1 : dice.Pick({0.2, 1.0, 1.0});
    for (uint64_t& seed : seeds) {
      if (dice.Chance(redrawn_share)) seed = dice.Next();
    }
    joins.push_back(draw(/*only_those_for_quarter=*/false));
  }
  // By chance alone, few joins are plain enough for a quarter.
  Draft plain = draw(/*only_those_for_quarter=*/true);
  plain.OnQuarter();
  if (plain.dice.Chance(0.6)) joins.push_back(plain);
  return joins;
}

}  // namespace nearjoin::search
