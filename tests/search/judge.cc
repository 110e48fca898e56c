#include "search/judge.h"

#include <bit>
#include <format>
#include <stdexcept>

namespace nearjoin::search {
namespace {

using sim::Match;
using Matches = std::span<const Match>;

void Expect(bool holds, const char* what, const Row& query) {
  if (!holds) throw std::runtime_error(std::format("the query at {} should have {}", query.tag, what));
}

void RequireEqual(Matches found, Matches wanted, const char* source) {
  const auto [own, other] = std::ranges::mismatch(found, wanted);
  if (own == found.end() && other == wanted.end()) return;
  throw std::runtime_error(std::format("the result has {} where {} has {}",
                                       own == found.end() ? "no row" : own->ToString(), source,
                                       other == wanted.end() ? "no row" : other->ToString()));
}

// The truth about one query.
struct Truth {
  const Inputs& inputs;
  const Join& join;
  const Row& query;
  const std::vector<brute_force::Scored>& ranking;
  const JobSpec& spec = join.spec;

  bool Allows(const brute_force::Scored& pair) const {
    return std::ranges::all_of(
        join.rules, [&](const auto& rule) { return rule(query, inputs.base[pair.row], pair.score); });
  }

  bool IsFirstOfGroup(const brute_force::Scored& pair, std::set<int64_t>& seen) const {
    const std::optional<int64_t> family = inputs.base[pair.row].family;
    return spec.distinct_on().empty() || !family || seen.insert(*family).second;
  }

  Match Unmatched() const {
    return {.query_id = query.id,
            .query_tag = spec.queries().columns().empty() ? std::nullopt : std::optional(query.tag)};
  }

  Match MatchOf(const brute_force::Scored& pair, int64_t rank) const {
    Match match = Unmatched();
    match.rank = rank;
    match.base_id = inputs.base[pair.row].id;
    match.score_bits = std::bit_cast<uint64_t>(pair.score);
    if (!spec.base().columns().empty()) match.base_tag = pair.row;
    return match;
  }

  std::vector<brute_force::Scored> BestPairs(size_t count) const {
    std::vector<brute_force::Scored> best;
    std::set<int64_t> groups;
    for (auto pair = ranking.begin(); pair != ranking.end() && best.size() < count; ++pair) {
      if (Allows(*pair) && IsFirstOfGroup(*pair, groups)) best.push_back(*pair);
    }
    return best;
  }

  std::vector<Match> Best(size_t count) const {
    std::vector<Match> best;
    for (const brute_force::Scored& pair : BestPairs(count))
      best.push_back(MatchOf(pair, std::ssize(best) + 1));
    return best;
  }

  bool IsExactUnderApprox() const {
    const bool is_zero = std::ranges::all_of(query.vector, [](double value) { return value == 0; });
    return spec.nprobe() >= spec.lists() || (is_zero && !IsDistance(spec)) ||
           (!spec.match_on().empty() && std::ranges::count(inputs.base, query.key, &Row::key) < spec.lists());
  }

  // A copy ranks higher than by brute force if better rows are missed.
  void RequireCopies(Matches found) const {
    for (const brute_force::Scored& pair : BestPairs(spec.k())) {
      if (inputs.base[pair.row].vector != query.vector) continue;
      const auto next = std::ranges::find_if(
          found, [&](const Match& match) { return match == MatchOf(pair, *match.rank); });
      Expect(next != found.end(), "each copy of itself that an exact join gives it", query);
      found = {next + 1, found.end()};
    }
  }

  bool MayMatchCopy() const {
    return std::ranges::any_of(ranking, [&](const auto& pair) {
      return inputs.base[pair.row].vector == query.vector && Allows(pair);
    });
  }

  void RequireTrueMatches(Matches found) const {
    std::set<int64_t> groups;
    auto next = ranking.begin();
    for (int64_t rank = 0; const Match& match : found) {
      ++rank;
      const auto has_score = [&](const auto& pair) {
        return std::bit_cast<uint64_t>(pair.score) == match.score_bits;
      };
      const auto fits = [&](const auto& pair) {
        return has_score(pair) && inputs.base[pair.row].id == match.base_id && MatchOf(pair, rank) == match &&
               Allows(pair);
      };
      const auto pair = std::find_if(next, ranking.end(), fits);
      Expect(pair != ranking.end(), "only true matches, in their order", query);
      next = pair + 1;
      // Rows with one id and one score cannot be told apart.
      if (!spec.distinct_on().empty() &&
          std::none_of(next, std::find_if_not(next, ranking.end(), has_score), fits))
        Expect(IsFirstOfGroup(*pair, groups), "one row of each group", query);
    }
  }
};

void JudgeReportOfDedup(const Result& result) {
  const auto dropped =
      std::ranges::count_if(result.rows, [](const Match& row) { return row.rank.has_value(); });
  if (std::cmp_not_equal(result.report.dropped_rows(), dropped))
    throw std::runtime_error(
        std::format("{} rows are dropped, but the report says {}", dropped, result.report.dropped_rows()));
}

}  // namespace

void Judge(const Inputs& inputs, const Rankings& rankings, const Join& join, const Result& result) {
  const JobSpec& spec = join.spec;
  const bool is_exact = !spec.approx() || result.report.method() == "exact";
  size_t judged = 0;
  uint64_t cut_off = 0;
  for (const Row& query : inputs.queries) {
    const Truth truth{inputs, join, query, rankings[query.tag]};
    if (truth.ranking.empty() || !join.asks(query)) continue;
    Matches found = std::ranges::equal_range(result.rows, query.id, {}, &Match::query_id);
    judged += found.size();
    if (spec.keep_unmatched()) {
      Expect(!found.empty(), "a row", query);
      if (found.size() == 1 && found.front() == truth.Unmatched()) found = {};
    }
    std::vector<Match> best = truth.Best(spec.k() + 1);
    if (best.size() > spec.k()) {
      best.pop_back();
      ++cut_off;
    }
    if (is_exact || truth.IsExactUnderApprox()) {
      RequireEqual(found, best, "brute force");
    } else {
      truth.RequireTrueMatches(found);
      truth.RequireCopies(found);
      Expect(!spec.has_dedup() || !found.empty() || !truth.MayMatchCopy(), "been dropped for its copy",
             query);
      Expect(join.drops_worse_scores ? found.size() <= best.size() : found.size() == best.size(),
             "k rows, or all its matches", query);
    }
  }
  if (judged != result.rows.size()) throw std::runtime_error("the result has rows of no query");
  if (spec.has_dedup()) return JudgeReportOfDedup(result);
  if (is_exact && join.drops_worse_scores && result.report.queries_cut_off() != cut_off)
    throw std::runtime_error(std::format("{} queries are cut off, but the report says {}", cut_off,
                                         result.report.queries_cut_off()));
}

void RequireSame(const Result& one, const Result& other) {
  RequireEqual(one.rows, other.rows, "that of another plan");
  if (one.report.recall().SerializeAsString() != other.report.recall().SerializeAsString() ||
      one.report.method_reason() != other.report.method_reason())
    throw std::runtime_error("another plan reports another recall or reason");
}

}  // namespace nearjoin::search
