#include "kernel/dense_tile.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/ragged.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/dense_tile.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearjoin::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Ints = hn::ScalableTag<int32_t>;
using Floats = hn::ScalableTag<float>;
constexpr size_t kLanes = hn::MaxLanes(Ints());
constexpr size_t kTileQueries = 6;
constexpr size_t kTileRows = 64;

// A query in a zone.
struct Guest {
  uint32_t query;
  int32_t head_sum;
  int32_t code_sum;
  float scale;
  float tail_term;
};

HWY_INLINE float Dot(const float* a, const float* b, size_t dims) {
  const Floats d;
  auto even = hn::Zero(d);
  auto odd = hn::Zero(d);
  for (size_t dim = 0; dim < dims; dim += 2 * kLanes) {
    even = hn::MulAdd(hn::LoadU(d, a + dim), hn::LoadU(d, b + dim), even);
    odd = hn::MulAdd(hn::LoadU(d, a + dim + kLanes), hn::LoadU(d, b + dim + kLanes), odd);
  }
  return hn::ReduceSum(d, hn::Add(even, odd));
}

HWY_INLINE int32_t Round(const float* values, size_t count, float scale, int8_t* codes) {
  auto sums = hn::Zero(Ints());
  for (size_t i = 0; i < count; i += kLanes) {
    const auto scaled = hn::Mul(hn::LoadU(Floats(), values + i), hn::Set(Floats(), 1 / scale));
    const auto some = hn::Clamp(hn::NearestInt(scaled), hn::Set(Ints(), -127), hn::Set(Ints(), 127));
    hn::StoreU(hn::DemoteTo(hn::Rebind<int8_t, Ints>(), some), hn::Rebind<int8_t, Ints>(), codes + i);
    sums = hn::Add(sums, some);
  }
  return hn::ReduceSum(Ints(), sums);
}

class Searcher {
 public:
  Searcher(const DenseTile& tile, const Search& search)
      : tile_(tile),
        search_(search),
        dims_(tile.base.dims),
        floors_(search.floors.begin(), search.floors.end()),
        best_(search.queries.rows),
        guest_of_query_(search.queries.rows) {}

  // A query with no floor takes its nearest list first.
  Hits Run() {
    Pool pool;
    Hits hits{{0}};
    const size_t zone_lists = DivideUp(tile_.lists.size(), tile_.zones.size());
    for (const bool first : {true, false}) {
      const auto by_list = GroupByKey(best_.size(), tile_.lists.size(), pool, [&](size_t query, auto emit) {
        const auto offsets = search_.probes.offsets.subspan(query, 2);
        for (size_t i = offsets[0]; i < offsets[1]; ++i) {
          if ((i == offsets[0] && std::isinf(search_.floors[query])) == first)
            emit(search_.probes.lists[i], query);
        }
      });
      for (size_t list = 0; list < by_list.size(); ++list) {
        if (list % zone_lists == 0) {
          guests_.clear();
          std::ranges::fill(guest_of_query_, UINT32_MAX);
        }
        zone_ = &tile_.zones[list / zone_lists];
        for (size_t done = 0; done < by_list[list].size(); done += kBatch)
          Meet(list, by_list[list].subspan(done, std::min(kBatch, by_list[list].size() - done)));
        hits.pairs += by_list[list].size() * tile_.lists[list].rows;
      }
    }
    for (const auto& best : best_) {
      for (const auto& [merit, row] : best) hits.rows.push_back(row);
      hits.offsets.push_back(hits.rows.size());
    }
    return hits;
  }

 private:
  static constexpr size_t kBatch = 384;

  struct Suspect {
    uint16_t visit;
    uint16_t row;
    int32_t sum;
  };

  const float* Row(const Matrix& rows, size_t row) const {
    return static_cast<const float*>(rows.data) + row * dims_;
  }
  int8_t* CodeOf(size_t guest) const { return &codes_[guest * (dims_ + tile_.axes)]; }

  uint32_t Admit(uint32_t query) {
    if (guest_of_query_[query] != UINT32_MAX) return guest_of_query_[query];
    HWY_ALIGN float offset[1024];
    HWY_ALIGN float head[256];
    const float* point = Row(search_.queries, query);
    float largest = 1e-20F;
    for (size_t dim = 0; dim < dims_; ++dim) offset[dim] = point[dim] - zone_->centre[dim];
    for (size_t dim = 0; dim < dims_; dim += kLanes)
      largest = std::max(largest, hn::ReduceMax(Floats(), hn::Abs(hn::Load(Floats(), offset + dim))));
    for (size_t axis = 0; axis < tile_.axes; axis += 2 * kLanes) {
      hn::Vec<Floats> sums[4][2];
      for (auto& two : sums) two[0] = two[1] = hn::Zero(Floats());
      for (size_t dim = 0; dim < dims_; dim += 4) {
        for (size_t i = 0; i < 8; ++i)
          sums[i / 2][i % 2] = hn::MulAdd(
              hn::Set(Floats(), offset[dim + i / 2]),
              hn::LoadU(Floats(), &zone_->axes(axis + i % 2 * kLanes, dim + i / 2)), sums[i / 2][i % 2]);
      }
      for (size_t i = 0; i < 2; ++i)
        hn::Store(hn::Add(hn::Add(sums[0][i], sums[1][i]), hn::Add(sums[2][i], sums[3][i])), Floats(),
                  head + axis + i * kLanes);
    }
    int8_t* code = CodeOf(guests_.size());
    guests_.push_back({query, Round(head, tile_.axes, zone_->head_scale, code + dims_),
                       Round(offset, dims_, largest / 127, code), largest / 127,
                       tile_.margin / 2 * (Dot(offset, offset, dims_) - Dot(head, head, tile_.axes))});
    return guest_of_query_[query] = guests_.size() - 1;
  }

  void SetBar(size_t visit) {
    const Guest& guest = guests_[visits_[visit]];
    const float lack = floors_[guest.query] - centre_terms_[visit] - guest.tail_term;
    bars_[visit] = std::clamp(lack / (zone_->head_scale * zone_->head_scale), -1e9F, 1e9F) +
                   128.0F * static_cast<float>(guest.head_sum);
  }

  HWY_NOINLINE void Meet(size_t number, std::span<const uint32_t> queries) {
    const DenseTile::List& list = tile_.lists[number];
    for (size_t visit = 0; visit < queries.size(); ++visit) {
      if (visit + 3 < queries.size())
        kernel::Prefetch(Row(search_.queries, queries[visit + 3]), dims_ * sizeof(float));
      visits_[visit] = Admit(queries[visit]);
      centre_terms_[visit] = Dot(Row(search_.queries, queries[visit]), Row(tile_.centroids, number), dims_);
      std::memcpy(&heads_[visit * tile_.axes], CodeOf(visits_[visit]) + dims_, tile_.axes);
      SetBar(visit);
    }
    std::fill_n(bars_ + queries.size(), kTileQueries, INT32_MAX);
    for (size_t first = 0; first < list.rows; first += kTileRows) {
      size_t suspects = 0;
      for (size_t visit = 0; visit < queries.size(); visit += kTileQueries) {
        kernel::PrefetchFar(&list.codes[(first + visit / kTileQueries) * dims_], dims_);
        for (size_t row = first; row < first + kTileRows; row += 4 * kLanes)
          suspects = Multiply(list, visit, row, suspects);
      }
      for (const Suspect& suspect : std::span(suspects_, suspects)) Decide(list, suspect);
    }
  }

  // The tile. Returns how many suspects there are after it.
  HWY_INLINE size_t Multiply(const DenseTile::List& list, size_t visit, size_t row, size_t suspects) {
    const Ints d;
    const hn::Repartition<uint8_t, Ints> du;
    const size_t axes = tile_.axes;
    hn::Vec<Ints> sums[kTileQueries][4];
#pragma unroll
    for (size_t i = 0; i < 4 * kTileQueries; ++i)
      sums[i / 4][i % 4] = hn::Load(d, &list.starts[row + i % 4 * kLanes]);
    const uint8_t* heads = &list.heads[row / kTileRows * kTileRows * axes + row % kTileRows * 4];
    for (size_t axis = 0; axis < axes; axis += 4) {
#pragma unroll
      for (size_t i = 0; i < 4 * kTileQueries; ++i) {
        int32_t four = 0;
        std::memcpy(&four, &heads_[(visit + i / 4) * axes + axis], 4);
        sums[i / 4][i % 4] = hn::SumOfMulQuadAccumulate(
            d, hn::Load(du, heads + axis * kTileRows + i % 4 * 4 * kLanes),
            hn::BitCast(hn::Repartition<int8_t, Ints>(), hn::Set(d, four)), sums[i / 4][i % 4]);
      }
    }
    HWY_ALIGN int32_t all[kTileQueries][4 * kLanes];
    uint64_t passing[kTileQueries] = {};
#pragma unroll
    for (size_t i = 0; i < 4 * kTileQueries; ++i) {
      hn::Store(sums[i / 4][i % 4], d, all[i / 4] + i % 4 * kLanes);
      passing[i / 4] |= hn::BitsFromMask(d, hn::Gt(sums[i / 4][i % 4], hn::Set(d, bars_[visit + i / 4])))
                        << i % 4 * kLanes;
    }
    for (size_t q = 0; q < kTileQueries; ++q) {
      // The first is written whether or not there is one, which spares most wrong branches.
      uint64_t bits = passing[q];
      do {
        const size_t lane = std::countr_zero(bits) % (4 * kLanes);
        suspects_[suspects] = {static_cast<uint16_t>(visit + q), static_cast<uint16_t>(row + lane),
                               all[q][lane]};
        suspects += bits != 0;
      } while ((bits &= bits - 1) != 0);
    }
    return suspects;
  }

  // The product of the bytes stands for the merit, so this does less than a sieve must.
  HWY_INLINE void Decide(const DenseTile::List& list, Suspect suspect) {
    const Guest& guest = guests_[visits_[suspect.visit]];
    auto sums = hn::Zero(Ints());
    for (size_t dim = 0; dim < dims_; dim += 4 * kLanes)
      sums = hn::SumOfMulQuadAccumulate(
          Ints(), hn::Load(hn::Repartition<uint8_t, Ints>(), &list.codes[suspect.row * dims_ + dim]),
          hn::LoadU(hn::Repartition<int8_t, Ints>(), CodeOf(visits_[suspect.visit]) + dim), sums);
    const float product = static_cast<float>(hn::ReduceSum(Ints(), sums) - 128 * guest.code_sum);
    const float merit =
        centre_terms_[suspect.visit] + list.biases[suspect.row] + product * guest.scale * list.scale;
    if (merit < floors_[guest.query] || suspect.row >= list.rows) return;
    const float cap =
        centre_terms_[suspect.visit] + guest.tail_term +
        static_cast<float>(suspect.sum - 128 * guest.head_sum) * zone_->head_scale * zone_->head_scale;
    auto& best = best_[guest.query];
    best.reserve(search_.k + 1);
    const std::pair hit(std::min(merit, cap), static_cast<uint32_t>(list.first_row + suspect.row));
    best.insert(std::ranges::upper_bound(best, hit, std::greater()), hit);
    if (best.size() > search_.k) best.pop_back();
    if (best.size() == search_.k) floors_[guest.query] = std::max(floors_[guest.query], best.back().first);
    SetBar(suspect.visit);
  }

  const DenseTile& tile_;
  const Search& search_;
  const size_t dims_;
  std::vector<float> floors_;
  std::vector<std::vector<std::pair<float, uint32_t>>> best_;

  const DenseTile::Zone* zone_ = nullptr;
  std::vector<uint32_t> guest_of_query_;
  std::vector<Guest> guests_;
  kernel::Array<int8_t> codes_{best_.size() * (dims_ + tile_.axes)};

  uint32_t visits_[kBatch];  // Guests.
  float centre_terms_[kBatch];
  int32_t bars_[kBatch + kTileQueries];
  kernel::Array<int8_t> heads_{(kBatch + kTileQueries) * tile_.axes};
  Suspect suspects_[kBatch * kTileRows + 1];
};

Hits FindByTiles(const DenseTile& tile, const Search& search) {
  return std::make_unique<Searcher>(tile, search)->Run();
}

}  // namespace nearjoin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin {

HWY_EXPORT(FindByTiles);

Hits DenseTile::Find(const Search& search) const { return HWY_DYNAMIC_DISPATCH(FindByTiles)(*this, search); }

DenseTile::DenseTile(const ShardInput& input, size_t axes, float margin)
    : base(input.pieces[0]), centroids(input.centroids), axes(axes), margin(margin), lists(input.lists) {
  using Eigen::MatrixXf;
  constexpr size_t kZoneRows = 250'000;
  const size_t dims = base.dims;
  const Eigen::Map<const MatrixXf> rows(static_cast<const float*>(base.data), dims, base.rows);
  const Eigen::Map<const MatrixXf> centres(static_cast<const float*>(centroids.data), dims, lists.size());
  const Ragged<uint32_t> by_list = GroupBy(input.list_of_row, lists.size());
  const size_t own_lists = input.list_of_row.back() - input.list_of_row.front() + 1;
  zones.resize(DivideUp(lists.size(), DivideUp(own_lists * kZoneRows, base.rows)));
  const size_t zone_lists = DivideUp(lists.size(), zones.size());
  for (size_t number = 0; number < lists.size(); ++number) {
    List& list = lists[number];
    if (by_list[number].empty()) continue;
    list.first_row = by_list[number][0];
    list.rows = by_list[number].size();
    Zone& zone = zones[number / zone_lists];
    if (zone.head_scale == 0) {
      const size_t end = by_list.offsets[std::min(lists.size(), (number / zone_lists + 1) * zone_lists)];
      MatrixXf sample(dims, 4096);
      zone.centre = Eigen::VectorXf::Zero(dims);
      for (Eigen::Index i = 0; i < sample.cols(); ++i) {
        const size_t row = list.first_row + (end - list.first_row) * i / sample.cols();
        sample.col(i) = rows.col(row).normalized() - centres.col(input.list_of_row[row]);
        zone.centre += rows.col(row).normalized() / sample.cols();
      }
      zone.axes = Eigen::SelfAdjointEigenSolver<MatrixXf>(sample * sample.transpose())
                      .eigenvectors()
                      .rightCols(axes)
                      .transpose();
      zone.head_scale = 1.5F * (zone.axes * sample).cwiseAbs().maxCoeff() / 127;
    }
    const MatrixXf offsets =
        rows.middleCols(list.first_row, list.rows).colwise().normalized().colwise() - centres.col(number);
    const MatrixXf heads = zone.axes * offsets;
    const size_t room = RoundUp(list.rows, 64);
    list.scale = std::max(1e-20F, offsets.cwiseAbs().maxCoeff() / 127);
    list.heads = kernel::Array<uint8_t>(room * axes);
    list.starts = kernel::Array<int32_t>(room);
    list.codes = kernel::Array<uint8_t>(room * dims);
    list.biases = kernel::Array<float>(room);
    std::fill_n(list.starts.data(), room, -(1 << 30));
    const auto byte = [](float value) { return std::clamp<int>(std::lrint(value), -127, 127) + 128; };
    for (size_t row = 0; row < list.rows; ++row) {
      list.biases[row] = zone.centre.dot(offsets.col(row));
      const float tail = offsets.col(row).squaredNorm() - heads.col(row).squaredNorm();
      list.starts[row] = (list.biases[row] + margin / 2 * tail) / (zone.head_scale * zone.head_scale);
      for (size_t axis = 0; axis < axes; ++axis)
        list.heads[row / 64 * 64 * axes + axis / 4 * 256 + row % 64 * 4 + axis % 4] =
            byte(heads(axis, row) / zone.head_scale);
      for (size_t dim = 0; dim < dims; ++dim)
        list.codes[row * dims + dim] = byte(offsets(dim, row) / list.scale);
    }
  }
}

}  // namespace nearjoin
#endif
