#include "tools/brute_force.h"

#include <algorithm>
#include <cmath>

#include "plan/spec.h"

namespace nearjoin::tools {
namespace {

constexpr size_t kBlockRows = 96;  // Each tile of queries meets this many while it is in the cache.

}  // namespace

double WorstScore(const JobSpec& job) {
  if (IsDistance(job.metric())) return job.has_max_distance() ? job.max_distance() : INFINITY;
  return job.has_min_score() ? job.min_score() : -INFINITY;
}

void AddToBest(Match match, const Before& before, size_t k, std::vector<Match>& best) {
  const auto rival =
      match.group == kNullKey ? best.end() : std::ranges::find(best, match.group, &Match::group);
  if (rival != best.end()) {
    if (before(*rival, match)) return;
    best.erase(rival);
  }
  const auto place = std::ranges::upper_bound(best, match, before);
  best.insert(place, std::move(match));
  if (best.size() > k) best.pop_back();
}

SampledQuery QueryAt(const Rows& rows, const RowKeys& keys, size_t row) {
  SampledQuery query{Id::At(*rows.batch->column(Rows::kId), row), keys.match[row],
                     Widened(rows.vectors().Slice(row, 1))};
  for (const auto& column : keys.differ) query.differ_keys.push_back(column[row]);
  return query;
}

bool MayMatch(const JobSpec& job, const SampledQuery& query, const BaseRows& base, size_t row) {
  if (query.key == kNullKey || query.key != base.keys.match[row]) return false;
  for (size_t column = 0; column < base.keys.differ.size(); ++column) {
    const uint64_t own = query.differ_keys[column];
    if (own != kNullKey && own == base.keys.differ[column][row]) return false;
  }
  const Id id = Id::At(*base.rows.batch->column(Rows::kId), row);
  return !query.excluded.contains(id) && (!job.exclude_self() || query.id != id);
}

BruteForce::BruteForce(const JobSpec& job, const PlainCondition& condition,
                       const std::vector<SampledQuery>& queries, size_t dims)
    : job_(job),
      queries_(queries),
      condition_(condition),
      before_{IsDistance(job.metric())},
      screen_(job.metric(), queries.size(), dims) {
  for (size_t query = 0; query < queries.size(); ++query) {
    screen_.Set(query, queries[query].vector);
    best_.emplace_back();
  }
  // An invalid query matches nothing, so any other's columns can stand in for its own.
  const auto valid =
      std::ranges::find_if(queries, [](const SampledQuery& query) { return query.of_condition != nullptr; });
  if (valid == queries.end()) return;
  std::vector<Batch> rows;
  rows.reserve(queries.size());
  for (const SampledQuery& query : queries)
    rows.push_back((query.of_condition ? query : *valid).of_condition);
  of_condition_ = Concatenate(rows);
}

std::optional<double> BruteForce::Score(size_t query, const BaseRows& base, size_t row) const {
  if (!MayMatch(job_, queries_[query], base, row)) return std::nullopt;
  const double score =
      PlainScore(job_.metric(), queries_[query].vector, Widened(base.rows.vectors().Slice(row, 1)));
  if (!condition_.Passes(of_condition_, base.keys.of_condition, {{query}, {row}, {score}})[0])
    return std::nullopt;
  return score;
}

std::optional<Match> BruteForce::Offer(size_t query, Match match) {
  const std::lock_guard lock(best_[query].mutex);
  auto& matches = best_[query].matches;
  if (job_.k() == kEveryMatch && job_.distinct_on().empty()) {
    matches.push_back(std::move(match));
    return std::nullopt;
  }
  AddToBest(std::move(match), before_, job_.k(), matches);
  return matches.size() == job_.k() ? std::optional(*matches.rbegin()) : std::nullopt;
}

const std::vector<Match>& BruteForce::Neighbours(size_t query) {
  std::ranges::sort(best_[query].matches, before_);
  return best_[query].matches;
}

void BruteForce::Add(const BaseRows& base) {
  const Matrix vectors = base.rows.vectors();
  const auto ids = base.rows.batch->column(Rows::kId);
  // What each query's k-th match was when this thread last looked.
  std::vector<std::optional<Match>> last(queries_.size());
  std::vector<double> worst(queries_.size(), WorstScore(job_));
  for (size_t query = 0; query < worst.size(); ++query) {
    const auto& wanted = queries_[query].worst_wanted;
    if (wanted && before_.IsBetter(*wanted, worst[query])) worst[query] = *wanted;
  }
  ScoredPairs pairs;
  const auto consider = [&](size_t query, size_t row, std::span<const double> vector) {
    if (!MayMatch(job_, queries_[query], base, row)) return;
    const double score = PlainScore(job_.metric(), queries_[query].vector, vector);
    if (!before_.IsBetter(worst[query], score)) pairs.Add(query, row, score);
  };
  const auto offer = [&](size_t query, size_t row, double score) {
    Match match{score, Id::At(*ids, row), base.rows.positions()[row]};
    if (last[query] && !before_(match, *last[query])) return;
    match.carried = ValuesAt(base.carried, row);
    if (!base.keys.groups.empty()) match.group = base.keys.groups[row];
    last[query] = Offer(query, std::move(match));
    if (last[query]) worst[query] = last[query]->score;
  };

  for (size_t first = 0; first < vectors.rows; first += kBlockRows) {
    const size_t rows = std::min(kBlockRows, vectors.rows - first);
    const std::vector<double> block = Widened(vectors.Slice(first, rows));
    screen_.ForEachCandidate(block, worst, [&](size_t query, size_t row) {
      consider(query, first + row, std::span(block).subspan(row * vectors.dims, vectors.dims));
    });
    const std::vector<bool> passes = condition_.Passes(of_condition_, base.keys.of_condition, pairs);
    for (size_t i = 0; i < pairs.size(); ++i) {
      if (passes[i]) offer(pairs.queries[i], pairs.rows[i], pairs.scores[i]);
    }
    pairs = {};
  }
}

}  // namespace nearjoin::tools
