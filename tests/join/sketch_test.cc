#include "join/sketch.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "support/brute_force.h"

namespace nearjoin {
namespace {

constexpr Metric kMetrics[] = {Metric::kCosine, Metric::kDot, Metric::kL2};

using Vector = std::vector<double>;

RoughQueries RoughOnesOf(const std::vector<Vector>& queries, Metric metric) {
  Vector values;
  for (const Vector& query : queries) values.insert(values.end(), query.begin(), query.end());
  const auto type = arrow::fixed_size_list(arrow::float64(), static_cast<int>(queries.front().size()));
  const auto column = PlainColumn(type, std::ssize(queries), arrow::Buffer::FromVector(std::move(values)));
  return Unsketch(Sketch({ToBatch({arrow::MakeArray(column)})}, metric));
}

Vector ValuesAt(const RoughQueries& rough, size_t query) {
  const Matrix row = rough.queries.vectors().Slice(query, 1);
  return row.Visit([&](const auto* values) { return Vector(values, values + row.dims); });
}

double LengthOf(const Vector& vector) { return std::sqrt(brute_force::Score(Metric::kDot, vector, vector)); }

double Merit(Metric metric, const Vector& query, const Vector& row) {
  return MeritOf(metric, brute_force::Score(metric, query, row));
}

std::vector<Vector> Draw(size_t dims, double size, double offset, std::mt19937_64& random) {
  std::normal_distribution<double> normal;
  std::vector<Vector> queries(40, Vector(dims));
  for (Vector& query : queries) {
    for (double& value : query) value = size * (offset + normal(random));
  }
  return queries;
}

// The worst rows lie straight beyond the query, as seen from its rough one.
TEST(Sketch, ARowAtTheFloorReachesTheLoweredFloor) {
  std::mt19937_64 random(1);
  for (const Metric metric : kMetrics) {
    for (int round = 0; round < 200; ++round) {
      const size_t dims = 1 + random() % 70;
      const double size = std::array{1.0, 1e-3, 1e20, 1e-30, 1e-42, 1e-140, 1e140}[random() % 7];
      std::vector<Vector> queries = Draw(dims, size, round % 3 == 0 ? 1e6 : 0, random);
      queries.front() = Vector(dims);
      const RoughQueries rough = RoughOnesOf(queries, metric);
      for (size_t number = 0; number < queries.size(); ++number) {
        const Vector& query = queries[number];
        const Vector near = ValuesAt(rough, number);
        const double factor = metric == Metric::kCosine && number > 0 ? 1 / LengthOf(query) : 1;
        for (const double beyond : {0.0, 1.0, 100.0}) {
          Vector row(dims);
          for (size_t dim = 0; dim < dims; ++dim)
            row[dim] = (metric == Metric::kDot ? 0 : query[dim] * factor) +
                       beyond * (query[dim] * factor - near[dim]);
          const double lowered =
              LoweredFloor(metric, Merit(metric, query, row), rough.errors[number], LengthOf(row));
          ASSERT_GE(Merit(metric, near, row), lowered) << static_cast<int>(metric) << " " << round;
        }
      }
    }
  }
}

TEST(Sketch, ACommonPartAndAFarQueryCostTheOthersNoDigits) {
  std::mt19937_64 random(1);
  std::vector<Vector> queries = Draw(100, 1, 1000, random);
  queries.front() = Vector(100, -1e9);
  const RoughQueries rough = RoughOnesOf(queries, Metric::kL2);
  for (const float error : std::span(rough.errors).subspan(1)) EXPECT_LT(error, 0.15);
}

TEST(SketchingOdds, TheyFollowTheLatestVisits) {
  SketchingOdds odds;
  EXPECT_FALSE(odds.are_good());
  odds.Note({.queries = 1000, .dims = 64, .finders = 3});
  EXPECT_TRUE(odds.are_good());
  odds.Note({.queries = 1000, .dims = 64, .finders = 300});
  EXPECT_FALSE(odds.are_good());
  odds.Note({.queries = 1000, .dims = 64, .core_seconds = 1});
  EXPECT_FALSE(odds.are_good());
}

TEST(SketchingOdds, SketchesThatAreAlwaysDoubtedEnd) {
  SketchingOdds odds;
  int sketched = 0;
  for (int visit = 0; visit < 1000; ++visit) {
    const bool sketches = odds.are_good();
    odds.Note({.queries = 1000, .dims = 64, .finders = sketches ? 1000U : 0U, .was_sketched = sketches});
    sketched += sketches ? 1 : 0;
  }
  EXPECT_LT(sketched, 20);
}

}  // namespace
}  // namespace nearjoin
