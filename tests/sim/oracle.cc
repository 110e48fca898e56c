#include "sim/oracle.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <set>
#include <tuple>

#include "support/brute_force.h"

namespace nearjoin::sim {
namespace {

std::optional<int64_t> Carried(const TableSpec& spec, const Row& row) {
  return spec.columns().empty() ? std::nullopt : std::optional(row.tag);
}

// It goes only by `key`, whose nulls come last.
auto PlaceInDedup(const Dedup& dedup, const Row& row) {
  if (dedup.prefer().empty()) return std::tuple(false, int64_t{0}, row.id);
  return std::tuple(!row.key, row.key.value_or(0) * (dedup.prefer(0).descending() ? -1 : 1), row.id);
}

void AddMatches(const JobSpec& spec, const Row& query, const std::vector<Row>& base,
                const std::set<std::pair<Id, Id>>& excluded, std::vector<Match>& matches) {
  const Metric metric = spec.metric() == JobSpec::L2    ? Metric::kL2
                        : spec.metric() == JobSpec::DOT ? Metric::kDot
                                                        : Metric::kCosine;
  const auto score_of = [&](uint32_t position) -> std::optional<double> {
    const Row& row = base[position];
    if (!spec.match_on().empty() && (!query.key || query.key != row.key)) return std::nullopt;
    if (spec.exclude_self() && query.id == row.id) return std::nullopt;
    if (spec.has_dedup() && PlaceInDedup(spec.dedup(), row) >= PlaceInDedup(spec.dedup(), query))
      return std::nullopt;
    for (const std::string& column : spec.differ_on()) {
      if (column == "tag" ? query.tag == row.tag : query.key && query.key == row.key) return std::nullopt;
    }
    if (excluded.contains({query.id, row.id})) return std::nullopt;
    const double score = brute_force::Score(metric, query.vector, row.vector) + 0.0;
    if (spec.has_min_score() && score < spec.min_score()) return std::nullopt;
    if (spec.has_max_distance() && score > spec.max_distance()) return std::nullopt;
    if (!spec.where().empty() && !Conditions().at(spec.where())(query, row, score)) return std::nullopt;
    return score;
  };
  const size_t wanted = spec.distinct_on().empty() ? spec.k() : base.size();
  auto best = brute_force::Best(metric, base.size(), wanted, score_of, [&](uint32_t a, uint32_t b) {
    return std::tie(base[a].id, a) < std::tie(base[b].id, b);
  });
  std::set<int64_t> keys;
  std::erase_if(best, [&](const auto& match) {
    const auto& [score, position] = match;
    return !spec.distinct_on().empty() && base[position].key && !keys.insert(*base[position].key).second;
  });
  best.resize(std::min<size_t>(best.size(), spec.k()));

  const auto query_tag = Carried(spec.queries(), query);
  if (best.empty() && spec.keep_unmatched())
    matches.push_back({.query_id = query.id, .query_tag = query_tag});
  for (int64_t rank = 0; const auto [score, position] : best) {
    const Row& row = base[position];
    matches.push_back(
        {query.id, ++rank, row.id, std::bit_cast<uint64_t>(score), query_tag, Carried(spec.base(), row)});
  }
}

}  // namespace

const std::map<std::string, bool (*)(const Row&)>& Filters() {
  static const std::map<std::string, bool (*)(const Row&)> kFilters = {
      {"key = 1", [](const Row& row) { return row.key == 1; }},
      {"key IS NULL OR key > 2", [](const Row& row) { return !row.key || *row.key > 2; }},
      {"NOT key IN (1, 3)", [](const Row& row) { return row.key && *row.key != 1 && *row.key != 3; }},
      // Tags ascend within a file, so these rule out whole row groups.
      {"tag >= 20", [](const Row& row) { return row.tag >= 20; }},
      {"tag BETWEEN 5 AND 30", [](const Row& row) { return row.tag >= 5 && row.tag <= 30; }},
      {"tag = 7", [](const Row& row) { return row.tag == 7; }}};
  return kFilters;
}

const std::map<std::string, bool (*)(const Row&, const Row&, double)>& Conditions() {
  static const std::map<std::string, bool (*)(const Row&, const Row&, double)> kConditions = {
      {"base.tag BETWEEN query.tag - 9 AND query.tag * 2",
       [](const Row& query, const Row& base, double) {
         return base.tag >= query.tag - 9 && base.tag <= query.tag * 2;
       }},
      {"NOT base.key < query.key OR base.key IS NULL",
       [](const Row& query, const Row& base, double) {
         return !base.key || (query.key && *base.key >= *query.key);
       }},
      {"score != 1 AND base.tag > query.tag",
       [](const Row& query, const Row& base, double score) { return score != 1 && base.tag > query.tag; }},
      {"score > query.key * 0.25",
       [](const Row& query, const Row&, double score) { return query.key && score > *query.key * 0.25; }},
      {"score < query.key * 0.5",
       [](const Row& query, const Row&, double score) { return query.key && score < *query.key * 0.5; }}};
  return kConditions;
}

std::optional<std::vector<Row>> ValidRows(const Table& table, const TableSpec& spec) {
  std::vector<Row> rows = table.Rows();
  for (int64_t position = 0; spec.row_ids() && position < std::ssize(rows); ++position) {
    rows[position].id = position;
  }
  if (!spec.where().empty()) std::erase_if(rows, std::not_fn(Filters().at(spec.where())));
  const size_t invalid = std::erase_if(rows, [](const Row& row) { return !row.valid(); });
  if (invalid > 0 && !spec.skip_invalid()) return std::nullopt;
  return rows;
}

std::optional<std::vector<Match>> Solve(const JobSpec& spec, const Table& queries, const Table& base) {
  const auto query_rows = ValidRows(queries, spec.queries());
  const auto base_rows = ValidRows(base, spec.base());
  if (!query_rows || !base_rows) return std::nullopt;
  std::set<std::pair<Id, Id>> excluded;
  if (queries.exclusions) excluded.insert(queries.exclusions->pairs.begin(), queries.exclusions->pairs.end());
  std::set<Id> seen;
  std::vector<Match> matches;
  for (const Row& query : *query_rows) {
    if (!seen.insert(query.id).second) return std::nullopt;
    AddMatches(spec, query, *base_rows, excluded, matches);
  }
  std::ranges::sort(matches);
  return matches;
}

}  // namespace nearjoin::sim
