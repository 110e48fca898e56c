#include "join/score_bounds.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "partition/columns.h"
#include "plan/spec.h"

namespace nearjoin {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

// Merits below the range have a worse score, and those above it a better one.
MeritRange MeritsAt(const JobSpec& spec, double score) {
  if (spec.metric() == JobSpec::HAMMING && score >= 0)
    return {MeritOf(Metric::kL2, std::sqrt(std::floor(score))),
            MeritOf(Metric::kL2, std::sqrt(std::ceil(score)))};
  const double merit = MeritOf(MetricOf(spec), score);
  return {merit, merit};
}

}  // namespace

ScoreBounds::ScoreBounds(const JobSpec& spec, const ConditionTests& tests,
                         const table::PairFilter::Values& queries)
    : thresholds(queries.rows, ThresholdOf(spec)) {
  const bool by_distance = MetricOf(spec) == Metric::kL2;
  const table::Outcome worse = by_distance ? table::kGreater : table::kLess;
  const table::Outcome better = by_distance ? table::kLess : table::kGreater;
  const auto bars = [&](const ConditionTests::OfScore& term) {
    return !term.outcomes[better] || (term.outcomes[worse] && !term.outcomes[table::kEqual]);
  };
  barred_per_query = std::ranges::count_if(tests.of_score, bars);
  all_barred.resize(queries.rows * barred_per_query, {-kInfinity, -kInfinity});

  for (size_t place = 0; const ConditionTests::OfScore& term : tests.of_score) {
    const auto bounds =
        std::static_pointer_cast<arrow::DoubleArray>(term.bound ? queries.Of(*term.bound) : nullptr);
    const table::Outcomes& takes = term.outcomes;
    for (int64_t query = 0; query < queries.rows; ++query) {
      if (!bounds || bounds->IsNull(query) ||
          (std::isnan(bounds->Value(query)) && !takes[table::kUnordered])) {
        thresholds[query] = kInfinity;
      } else if (!std::isnan(bounds->Value(query))) {
        const MeritRange equal = MeritsAt(spec, bounds->Value(query));
        const double least_better = std::nextafter(equal.most, kInfinity);
        if (!takes[worse])
          thresholds[query] = std::max(thresholds[query], takes[table::kEqual] ? equal.least : least_better);
        if (bars(term))
          all_barred[query * barred_per_query + place] = {takes[table::kEqual] ? least_better : equal.least,
                                                          takes[better] ? equal.most : kInfinity};
      }
    }
    place += bars(term) ? 1 : 0;
  }
}

std::vector<double> ThresholdsOf(const Plan& plan, const Rows& queries) {
  const JobSpec& spec = plan.spec();
  const auto tests = ConditionTests::Of(plan);
  if (!tests) return std::vector(queries.size(), ThresholdOf(spec));
  const Batch columns = Columns::OfQueries(spec).of_condition.Of(queries.batch);
  const size_t step = tests->QueriesAtOnce(queries.size(), *columns);
  std::vector<double> thresholds(queries.size());
  for (size_t first = 0; first < queries.size(); first += step) {
    const auto values = tests->filter->ValuesOf(table::Term::kQuery, *columns->Slice(first, step));
    std::ranges::copy(ScoreBounds(spec, *tests, values).thresholds, &thresholds[first]);
  }
  return thresholds;
}

}  // namespace nearjoin
