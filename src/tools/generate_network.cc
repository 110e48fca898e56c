#include "tools/generate_network.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/count_up.h"
#include "kernel/score.h"

namespace nearjoin {
namespace {

constexpr uint32_t kHiddenUnits = 512;
// In standard deviations of a unit's input, so about one unit in eleven fires. A higher one bends more.
constexpr double kThreshold = 1.35;
constexpr double kLength = 30'000;  // Of rows and weights, on the lattice.
constexpr size_t kBatch = 32;

void PlaceDirections(const Matrix& rows, kmeans::Points& points) {
  kmeans::Place({rows, CountUpTo(rows.rows), /*normalize=*/true}, {std::vector<double>(rows.dims), kLength},
                points);
}

// Its costs are minus the products with each unit's weights.
kmeans::Panel RandomLayer(uint32_t inputs, uint32_t units, const std::function<float()>& normal) {
  std::vector<float> weights(size_t{units} * inputs);
  std::ranges::generate(weights, normal);
  kmeans::Points points(units, inputs);
  PlaceDirections({weights.data(), units, inputs, false}, points);
  kmeans::Panel layer(points);
  std::ranges::fill(layer.biases(), 0);
  return layer;
}

}  // namespace

RandomNetwork::RandomNetwork(uint32_t in_dims, uint32_t out_dims, const std::function<float()>& normal)
    : hidden_(RandomLayer(in_dims, kHiddenUnits, normal)),
      output_(RandomLayer(kHiddenUnits, out_dims, normal)) {}

void RandomNetwork::Apply(const Matrix& rows, float* out) const {
  const auto threshold = static_cast<float>(kThreshold * kLength * kLength / std::sqrt(rows.dims));
  const auto dims = static_cast<uint32_t>(output_.size());
  kmeans::Points inputs(kBatch, rows.dims);
  kmeans::Points hidden(kBatch, kHiddenUnits);
  std::vector<float> firing(kBatch * kHiddenUnits);
  const auto sums =
      hwy::AllocateAligned<int32_t>(kBatch * std::max<size_t>(kHiddenUnits, output_.padded_size()));
  for (size_t first = 0; first < rows.rows; first += kBatch) {
    const size_t count = std::min(kBatch, rows.rows - first);
    PlaceDirections(rows.Slice(first, count), inputs);
    hidden_.Costs(inputs, 0, count, sums.get());
    std::transform(sums.get(), sums.get() + count * kHiddenUnits, firing.begin(),
                   [=](int32_t sum) { return std::max(0.0F, static_cast<float>(sum) - threshold); });
    PlaceDirections({firing.data(), count, kHiddenUnits, false}, hidden);
    output_.Costs(hidden, 0, count, sums.get());
    for (size_t row = 0; row < count; ++row, out += dims) {
      std::copy_n(&sums[row * output_.padded_size()], dims, out);
      const double length = Norm(out, dims);
      const auto scale = static_cast<float>(length > 0 ? 1 / length : 0);
      for (float& value : std::span(out, dims)) value *= scale;
    }
  }
}

}  // namespace nearjoin
