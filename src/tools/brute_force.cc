#include "tools/brute_force.h"

#include <cmath>

#include "base/arithmetic.h"

namespace nearjoin::tools {
namespace {

constexpr size_t kBlockRows = 64;  // Each tile of queries meets this many while it is in the cache.

}  // namespace

double WorstScore(const JobSpec& job) {
  if (job.metric() == JobSpec::L2) return job.has_max_distance() ? job.max_distance() : INFINITY;
  return job.has_min_score() ? job.min_score() : -INFINITY;
}

BruteForce::BruteForce(const JobSpec& job, const std::vector<SampledQuery>& queries, size_t dims)
    : job_(job),
      queries_(queries),
      before_{job.metric() == JobSpec::L2},
      tiles_(DivideUp(queries.size(), QueryTile::kQueries), QueryTile(job.metric(), dims)) {
  for (size_t query = 0; query < queries.size(); ++query) {
    tiles_[query / QueryTile::kQueries].Set(query % QueryTile::kQueries, queries[query].vector);
    best_.emplace_back(before_);
  }
}

bool BruteForce::MayMatch(size_t query, const BaseRows& base, size_t row) const {
  if (queries_[query].key == kNullKey || queries_[query].key != base.keys.match[row]) return false;
  for (size_t column = 0; column < base.keys.differ.size(); ++column) {
    const uint64_t own = queries_[query].differ_keys[column];
    if (own != kNullKey && own == base.keys.differ[column][row]) return false;
  }
  const Id id = Id::At(*base.rows.batch->column(Rows::kId), row);
  return !queries_[query].excluded.contains(id) && (!job_.exclude_self() || queries_[query].id != id);
}

std::optional<double> BruteForce::Score(size_t query, const BaseRows& base, size_t row) const {
  if (!MayMatch(query, base, row)) return std::nullopt;
  const std::vector<double> vector = Widened(base.rows.vectors().Slice(row, 1));
  return tiles_[query / QueryTile::kQueries].Scores(vector, SquaresOf(vector))[query % QueryTile::kQueries];
}

std::optional<Match> BruteForce::Offer(size_t query, Match match) {
  const std::lock_guard lock(best_[query].mutex);
  auto& matches = best_[query].matches;
  matches.insert(std::move(match));
  if (matches.size() > job_.k()) matches.erase(std::prev(matches.end()));
  return matches.size() == job_.k() ? std::optional(*matches.rbegin()) : std::nullopt;
}

void BruteForce::Add(const BaseRows& base) {
  const Matrix vectors = base.rows.vectors();
  const auto ids = base.rows.batch->column(Rows::kId);
  // What each query's k-th match was when this thread last looked.
  std::vector<std::optional<Match>> last(queries_.size());
  std::vector<double> worst(queries_.size(), WorstScore(job_));
  const auto consider = [&](size_t query, size_t row, double score) {
    if (!MayMatch(query, base, row)) return;
    Match match{score, Id::At(*ids, row), base.rows.positions()[row]};
    if (last[query] && !before_(match, *last[query])) return;
    match.carried = ValuesAt(base.carried, row);
    last[query] = Offer(query, std::move(match));
    if (last[query]) worst[query] = last[query]->score;
  };

  for (size_t first = 0; first < vectors.rows; first += kBlockRows) {
    const size_t rows = std::min(kBlockRows, vectors.rows - first);
    const std::vector<double> block = Widened(vectors.Slice(first, rows));
    const auto vector = [&](size_t row) {
      return std::span(block).subspan(row * vectors.dims, vectors.dims);
    };
    std::array<Squares, kBlockRows> squares;
    for (size_t row = 0; row < rows; ++row) squares[row] = SquaresOf(vector(row));
    for (size_t tile = 0; tile < tiles_.size(); ++tile) {
      const size_t first_query = tile * QueryTile::kQueries;
      const size_t queries = std::min(QueryTile::kQueries, queries_.size() - first_query);
      for (size_t row = 0; row < rows; ++row) {
        const QueryTile::Values scores = tiles_[tile].Scores(vector(row), squares[row]);
        for (size_t i = 0; i < queries; ++i) {
          if (!before_.IsBetter(worst[first_query + i], scores[i]))
            consider(first_query + i, first + row, scores[i]);
        }
      }
    }
  }
}

}  // namespace nearjoin::tools
