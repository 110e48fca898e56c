#include "exchange/even_bytes.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

namespace nearjoin {
namespace {

constexpr int kHalvings = 40;

// Some lists end to end. A place in it is a number of rows.
class Pile {
 public:
  void Add(uint32_t list, double rows, double bytes) {
    lists_.push_back(list);
    rows_before_.push_back(rows_before_.back() + rows);
    bytes_before_.push_back(bytes_before_.back() + bytes);
  }

  double rows() const { return rows_before_.back(); }
  double bytes() const { return bytes_before_.back(); }

  double BytesBefore(double place) const {
    if (place >= rows()) return bytes();
    const auto [index, share] = Find(place);
    return std::lerp(bytes_before_[index], bytes_before_[index + 1], share);
  }

  // Notes where each list begins, and each piece of one. Part n + 1 begins at `cuts[n]`, which never fall.
  void Deal(const std::vector<double>& cuts, std::map<uint64_t, uint32_t>& part_from_key) const {
    uint32_t part = 0;
    for (size_t index = 0; index < lists_.size(); ++index) {
      const uint64_t first = uint64_t{lists_[index]} << 32;
      part_from_key[first] = part;
      for (; part < cuts.size() && cuts[part] < rows_before_[index + 1]; ++part)
        part_from_key[first + static_cast<uint64_t>(Find(cuts[part]).second * UINT32_MAX)] = part + 1;
    }
  }

 private:
  // The list that has this place, and the share of it that comes before.
  std::pair<size_t, double> Find(double place) const {
    const size_t index = std::ranges::upper_bound(rows_before_, place) - rows_before_.begin() - 1;
    return {index, (place - rows_before_[index]) / (rows_before_[index + 1] - rows_before_[index])};
  }

  std::vector<uint32_t> lists_;
  std::vector<double> rows_before_{0};
  std::vector<double> bytes_before_{0};
};

double Sum(const std::vector<uint64_t>& values) {
  return static_cast<double>(std::reduce(values.begin(), values.end()));
}

std::map<uint64_t, uint32_t> DealFromTwoPiles(const ListCounts& counts, uint32_t parts) {
  const double rows = Sum(counts.rows);
  const double bytes = Sum(counts.bytes);
  Pile heavy;
  Pile light;
  for (uint32_t list = 0; list < counts.rows.size(); ++list) {
    const auto of_list = static_cast<double>(counts.rows[list]);
    const auto weight = static_cast<double>(counts.BytesOf(list));
    if (of_list > 0) (weight / of_list > bytes / rows ? heavy : light).Add(list, of_list, weight);
  }
  std::vector<double> heavy_cuts;
  std::vector<double> light_cuts;
  double in_heavy = 0;
  double in_light = 0;
  for (uint32_t part = 1; part < parts; ++part) {
    // The more of a part's rows are from the heavy pile, the more bytes it has.
    double fewest = 0;
    double most = rows / parts;
    for (int halving = 0; halving < kHalvings; ++halving) {
      const double taken = (fewest + most) / 2;
      const double heavy_end = in_heavy + taken;
      const double light_end = in_light + rows / parts - taken;
      const bool needs_more =
          light_end > light.rows() ||
          (heavy_end < heavy.rows() &&
           heavy.BytesBefore(heavy_end) + light.BytesBefore(light_end) < bytes * part / parts);
      (needs_more ? fewest : most) = taken;
    }
    heavy_cuts.push_back(in_heavy += fewest);
    light_cuts.push_back(in_light += rows / parts - fewest);
  }
  std::map<uint64_t, uint32_t> part_from_key;
  heavy.Deal(heavy_cuts, part_from_key);
  light.Deal(light_cuts, part_from_key);
  return part_from_key;
}

}  // namespace

double BytesOfLargestPart(const StoredDeal& deal, const ListCounts& counts) {
  if (counts.bytes.empty() || deal.parts() == 0) return 1;
  const std::vector<double> bytes = Deal(deal).RowsOfParts([&](uint32_t list) {
    return static_cast<double>(counts.BytesOf(list)) / std::max<double>(counts.Of(list).first, 1);
  });
  return std::ranges::max(bytes) * deal.parts() / Sum(counts.bytes);
}

StoredDeal WithEvenBytes(StoredDeal deal, const ListCounts& counts, double most) {
  if (BytesOfLargestPart(deal, counts) <= most) return deal;
  SetRuns(deal, DealFromTwoPiles(counts, deal.parts()));
  return deal;
}

}  // namespace nearjoin
