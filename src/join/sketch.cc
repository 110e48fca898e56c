#include "join/sketch.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/arrow_status.h"
#include "base/choices.h"
#include "kernel/score.h"
#include "plan/shortcuts.h"
#include "plan/steps.h"

namespace nearjoin {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();
constexpr double kLongestSketched = 1e30;
constexpr int kLargestCode = 127;

// A sketch's codes follow this.
struct Head {
  float scale = 0;
  float error = kInfinity;
};

// Has the same bits on every CPU.
void Decode(const int8_t* codes, float scale, std::span<const float> centre, float* __restrict values) {
  for (size_t dim = 0; dim < centre.size(); ++dim)
    values[dim] = centre[dim] + scale * static_cast<float>(codes[dim]);
}

// Writes what a sketch is to stand for. False if none can.
bool Place(const Matrix& query, Metric metric, std::span<double> point) {
  return query.Visit([&](const auto* values) {
    const double norm = Norm(values, query.dims);
    if (metric == Metric::kCosine ? norm == 0 : norm > kLongestSketched) return false;
    const double factor = metric == Metric::kCosine ? 1 / norm : 1;
    for (size_t dim = 0; dim < point.size(); ++dim) point[dim] = values[dim] * factor;
    return true;
  });
}

std::vector<float> CentreOf(const Matrix& queries, Metric metric) {
  constexpr size_t kSampled = 255;
  std::vector<std::vector<float>> values(queries.dims);
  std::vector<double> point(queries.dims);
  for (size_t query = 0; query < queries.rows; query += 1 + queries.rows / kSampled) {
    if (!Place(queries.Slice(query, 1), metric, point)) continue;
    for (size_t dim = 0; dim < point.size(); ++dim) values[dim].push_back(static_cast<float>(point[dim]));
  }
  // The median, since a few far queries would pull the mean away from all others.
  std::vector<float> centre(queries.dims);
  for (size_t dim = 0; dim < centre.size() && !values[dim].empty(); ++dim) {
    const auto middle = values[dim].begin() + std::ssize(values[dim]) / 2;
    std::ranges::nth_element(values[dim], middle);
    centre[dim] = *middle;
  }
  return centre;
}

// Overwrites the point.
Head Encode(std::span<double> point, std::span<const float> centre, int8_t* codes, float* rough) {
  double largest = std::numeric_limits<float>::min();
  for (size_t dim = 0; dim < point.size(); ++dim)
    largest = std::max(largest, std::abs(point[dim] - centre[dim]));
  const double per_step = kLargestCode / largest;
  for (size_t dim = 0; dim < point.size(); ++dim) {
    const auto from_lowest = static_cast<int>((point[dim] - centre[dim]) * per_step + (kLargestCode + 0.5));
    codes[dim] = static_cast<int8_t>(from_lowest - kLargestCode);
  }
  const auto scale = static_cast<float>(1 / per_step);
  Decode(codes, scale, centre, rough);
  for (size_t dim = 0; dim < point.size(); ++dim) point[dim] -= rough[dim];
  const double error = Norm(point.data(), point.size()) * (1 + 0x1p-20) + Norm(rough, point.size()) * 0x1p-36;
  return {scale, std::nextafter(static_cast<float>(error), kInfinity)};
}

Batch WithVectors(const Batch& rows, const std::shared_ptr<arrow::DataType>& type,
                  std::shared_ptr<arrow::Buffer> values) {
  return Unwrap(rows->SetColumn(Rows::kVector, rows->schema()->field(Rows::kVector)->WithType(type),
                                arrow::MakeArray(PlainColumn(type, rows->num_rows(), std::move(values)))));
}

}  // namespace

bool MaySketch(const Plan& plan) {
  return plan.fleet().workers() > 1 && !StripesUseLists(plan) && Supports(Shortcut::kSketches, plan.spec());
}

Sketches Sketch(const Rows& queries, Metric metric) {
  const Matrix vectors = queries.vectors();
  std::vector<float> centre = CentreOf(vectors, metric);
  const size_t bytes = sizeof(Head) + vectors.dims;
  std::vector<int8_t> sketches(vectors.rows * bytes);
  std::vector<double> point(vectors.dims);
  std::vector<float> rough(vectors.dims);
  for (size_t query = 0; query < vectors.rows; ++query) {
    int8_t* sketch = &sketches[query * bytes];
    const Head head = Place(vectors.Slice(query, 1), metric, point)
                          ? Encode(point, centre, sketch + sizeof(Head), rough.data())
                          : Head();
    std::memcpy(sketch, &head, sizeof(Head));
  }
  return {std::move(centre), WithVectors(queries.batch, arrow::fixed_size_binary(static_cast<int>(bytes)),
                                         arrow::Buffer::FromVector(std::move(sketches)))};
}

RoughQueries Unsketch(const Sketches& sketches) {
  const auto& column = static_cast<const arrow::FixedSizeBinaryArray&>(*sketches.rows->column(Rows::kVector));
  const auto dims = static_cast<int>(sketches.centre.size());
  Require(column.byte_width() == dims + static_cast<int>(sizeof(Head)), "sketches as long as their centre");
  const std::shared_ptr<arrow::Buffer> values =
      Unwrap(arrow::AllocateBuffer(column.length() * dims * static_cast<int>(sizeof(float))));
  std::vector<float> errors(column.length());
  for (int64_t query = 0; query < column.length(); ++query) {
    const auto* sketch = reinterpret_cast<const int8_t*>(column.Value(query));
    Head head;
    std::memcpy(&head, sketch, sizeof(Head));
    Decode(sketch + sizeof(Head), head.scale, sketches.centre,
           values->mutable_data_as<float>() + query * dims);
    errors[query] = head.error;
  }
  return {{WithVectors(sketches.rows, arrow::fixed_size_list(arrow::float32(), dims), values)},
          std::move(errors)};
}

double LoweredFloor(Metric metric, double floor, double error, double longest_row) {
  constexpr double kRounding = 0x1p-36;
  if (std::isinf(floor)) return floor;
  if (error >= (metric == Metric::kCosine ? 0.5 : kInfinity)) return -kInfinity;
  if (metric != Metric::kCosine)
    return floor - error * (metric == Metric::kDot ? longest_row : 1) - std::abs(floor) * kRounding;
  const double chord = std::sqrt(2 * std::max(0.0, 1 - floor + kRounding)) + 2 * error / (2 - error);
  return 1 - chord * chord / 2 - kRounding;
}

double LongestRow(std::span<const Matrix> pieces) {
  double longest = 0;
  for (const Matrix& piece : pieces) {
    piece.Visit([&](const auto* values) {
      for (size_t row = 0; row < piece.rows; ++row)
        longest = std::max(longest, Norm(values + row * piece.dims, piece.dims));
    });
  }
  return longest;
}

bool SketchingOdds::are_good() const { return PaysInPlan("sketches", quiet_lead_ > 0 && credit_ > 0); }

void SketchingOdds::Note(const Visit& visit) {
  constexpr size_t kQueriesPerFinder = 32;
  constexpr double kShortSeconds = 0.1;
  constexpr double kMostSecondsPerValue = 0.5e-6;
  const auto& [queries, dims, finders, core_seconds, was_sketched] = visit;
  const bool is_quiet = finders * kQueriesPerFinder <= queries &&
                        core_seconds < kShortSeconds + kMostSecondsPerValue * dims * queries;
  quiet_lead_ = std::clamp(quiet_lead_ + (is_quiet ? 1 : -1), -4, 8);
  if (was_sketched) credit_ += is_quiet ? 1 : -2;
}

}  // namespace nearjoin
