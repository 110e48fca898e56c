#include "kernel/prepare/packing.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <limits>
#include <numeric>

#include "base/choices.h"
#include "kernel/workers.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "kernel/prepare/packing.cc"
#include <hwy/foreach_target.h>
// After foreach_target.h, which compiles this file once for each target.
#include "kernel/prepare/rounding-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearjoin::kernel::HWY_NAMESPACE {

// Rows that share a packed row have their ranks tested one by one, so fewer than these keep packed rows of
// their own.
inline constexpr size_t kFewestRankedCopies = 32;

// Packs one cell after another on one thread. An index is a row's place in the cell map's cell.
class Packer {
 public:
  Packer(const Vectors& base, const ShardInput& input, const CellMap& cell_map, const Space& space,
         uint32_t most_rows, PackedBase& out)
      : base_(base),
        centroids_({&input.centroids, 1}),
        twins_(input.twins),
        cell_map_(cell_map),
        space_(space),
        row_before_(input.row_before),
        fewest_sharing_(input.ranks.empty() ? 2 : SizeOf("ranked copies", 2, kFewestRankedCopies)),
        out_(out),
        stride_(space.stride()),
        points_(most_rows * stride_),
        squares_(most_rows),
        measures_(most_rows),
        order_(most_rows),
        errors_(stride_),
        bytes_(space.code_stride()) {}

  void Pack(size_t number) {
    rows_ = cell_map_.RowsOf(cell_map_.cells()[number]);
    cell_ = &out_.cells[number];
    float* centre = &out_.centres[number * stride_];
    float further_drift = 0;
    if (space_.sieves()) {
      double unused = 0;
      space_.Place(centroids_, {&cell_map_.cells()[number].list, 1}, Side::kCentroid, centre, &unused);
    } else {
      space_.PlaceUnrotated(base_, rows_, Side::kBase, points_.data(), squares_.data());
      FindMean(rows_.size(), [&](size_t index) { return Point(index); }, stride_, centre);
      further_drift = space_.RotateAround(centre, points_.data(), rows_.size());
    }
    Measure(centre);
    cell_->drift += further_drift;
    if (!cell_->filtered) {
      cell_->originals = cell_->packed_rows = rows_.size();
      std::ranges::copy(rows_, &out_.row_of_packed[cell_->first_packed_row]);
      std::iota(order_.data(), order_.data() + rows_.size(), 0);
      for (uint32_t panel = 0; space_.sieves() && panel < cell_->panels(); ++panel) PackSigns(panel);
      return;
    }
    Sort();
    FillPackedRows();
    ChooseScales();
    for (uint32_t panel = 0; panel < cell_->panels(); ++panel) {
      PackPanel(panel);
      if (space_.sieves()) PackSigns(panel);
    }
    if (!space_.prefixes().empty()) SplitAtPrefixes(out_.cell_prefixes[number]);
  }

 private:
  struct Measures {
    float radius;
    float scale;
    float biases[kAnchors];
  };

  static constexpr size_t kPlacedAtOnce = 64;
  static constexpr uint64_t kIndexMask = kMostCellRows - 1;
  // Some panels have longer tails than the mean, and one that passes its screen costs a whole scan.
  static constexpr float kTailMargin = 1.1F;

  bool IsSpare(size_t index) const { return !twins_.empty() && twins_[rows_[index]].is_original; }
  float* Point(size_t index) const { return &points_[index * stride_]; }

  float ProductOf(const float* a, const float* b) const {
    return space_.sieves() ? SteadyProduct(a, b, stride_) : Product(a, b, stride_);
  }

  void Place(size_t first, size_t count) {
    space_.Place(base_, rows_.subspan(first, count), Side::kBase, Point(first), &squares_[first]);
  }

  // Also subtracts the centre from the points. A sieve's are placed here, so that they are still in the
  // cache.
  void Measure(const float* centre) {
    PackedCell cell = *cell_;
    cell.centre_length = Length(ProductOf(centre, centre));
    cell.filtered = cell.centre_length < kLongestPoint;
    cell.best_bias = kNoFloor;
    for (size_t index = 0; index < rows_.size(); ++index) {
      if (space_.sieves() && index % kPlacedAtOnce == 0)
        Place(index, std::min(kPlacedAtOnce, rows_.size() - index));
      float* point = Point(index);
      // The next ones' room.
      if (space_.sieves() && index + kPlacedAtOnce < rows_.size())
        PrefetchFar(Point(index + kPlacedAtOnce), stride_ * sizeof(float));
      cell.longest = std::max(cell.longest, Product(point, point, stride_));
      Subtract(point, centre, stride_, point);
      const float squares = ProductOf(point, point);
      const float along_centre = ProductOf(point, centre);
      // A zero row has cosine 0 with every query, which is half less than its distance says.
      const float zero_penalty = squares_[index] == 0 ? 0.5F : 0.0F;
      const float bias = space_.metric() == Metric::kDot ? along_centre : -0.5F * squares - zero_penalty;
      const Measures& measures =
          measures_[index] = {Length(squares),
                              ScaleFor(space_, point, Length(squares), RowCodes(space_)),
                              {bias - along_centre, bias}};
      cell.filtered &= measures.radius < kLongestPoint;
      cell.radius = std::max(cell.radius, measures.radius);
      cell.bias_size = std::max(cell.bias_size, std::abs(bias));
      cell.best_bias = std::max(cell.best_bias, measures.biases[kOrigin]);
    }
    cell.longest = Length(cell.longest);
    cell.drift = space_.Drift(cell.centre_length + cell.radius);
    *cell_ = cell;
  }

  // A panel is tested by its largest bias and radius, so rows are ordered by whichever varies more,
  // promising rows first. Equal rows end up side by side, and spare ones last.
  void Sort() {
    float bias_variation = 0;
    float radius_variation = 0;
    for (size_t index = 1; index < rows_.size(); ++index) {
      bias_variation += std::abs(measures_[index].biases[kOrigin] - measures_[index - 1].biases[kOrigin]);
      radius_variation += std::abs(measures_[index].radius - measures_[index - 1].radius);
    }
    const bool sieves = space_.sieves();
    // Most queries sieve a wide cell at the origin, where dot has no bias.
    const bool by_bias =
        sieves ? space_.metric() != Metric::kDot || cell_->radius < cell_->centre_length
               : bias_variation > 0.25F * (cell_->centre_length + cell_->radius) * radius_variation;
    float best_bias = sieves ? kNoFloor : cell_->best_bias;
    for (size_t index = 0; sieves && index < rows_.size(); ++index)
      best_bias = std::max(best_bias, measures_[index].biases[kCentre]);
    for (size_t index = 0; index < rows_.size(); ++index) {
      const Measures& measures = measures_[index];
      const float rank =
          by_bias ? best_bias - measures.biases[sieves ? kCentre : kOrigin] : cell_->radius - measures.radius;
      const uint32_t fingerprint = std::bit_cast<uint32_t>(measures.scale) * kMostCellRows;
      order_[index] = uint64_t{IsSpare(index)} << 63 | uint64_t{std::bit_cast<uint32_t>(rank)} << 32 |
                      fingerprint | index;
    }
    hwy::VQSort(order_.data(), rows_.size(), hwy::SortAscending());
  }

  // Gives each run of equal rows one packed row, and leaves the index of each packed row in `order_`.
  void FillPackedRows() {
    uint32_t packed_rows = 0;
    const auto add_packed_row = [&](uint32_t index, uint32_t row) {
      const size_t packed_row = cell_->first_packed_row + packed_rows;
      out_.row_of_packed[packed_row] = row;
      for (const Anchor anchor : {kOrigin, kCentre})
        out_.biases[anchor][packed_row] = measures_[index].biases[anchor];
      order_[packed_rows++] = index;
      if (!IsSpare(index)) cell_->originals = packed_rows;
    };
    for (size_t next = 0; next < rows_.size();) {
      const uint64_t key = order_[next];
      const uint32_t index = key & kIndexMask;
      copies_.assign(1, rows_[index]);
      for (++next; next < rows_.size() && (order_[next] ^ key) <= kIndexMask; ++next) {
        const uint32_t row = rows_[order_[next] & kIndexMask];
        if (std::memcmp(base_[row], base_[copies_[0]], base_.row_bytes()) != 0) break;
        if (!twins_.empty() && twins_[row].list != twins_[copies_[0]].list) break;
        copies_.push_back(row);
      }
      if (copies_.size() < fewest_sharing_) {
        for (size_t i = 0; i < copies_.size(); ++i)
          add_packed_row(order_[next - copies_.size() + i] & kIndexMask, copies_[i]);
        continue;
      }
      std::ranges::sort(copies_, std::cref(row_before_));
      for (size_t i = 1; i < copies_.size(); ++i) out_.next_copy[copies_[i - 1]] = copies_[i];
      add_packed_row(index, copies_[0]);
    }
    cell_->packed_rows = packed_rows;
  }

  std::span<const uint64_t> IndicesOf(uint32_t panel) const {
    return order_.Span(panel * kPanelRows, std::min(kPanelRows, cell_->packed_rows - panel * kPanelRows));
  }

  // The staircase mixes the rows of panels that have one scale, so where it may run, like panels share
  // theirs.
  void ChooseScales() {
    const float most_spread = space_.prefixes().empty() ? 1 : 2.5F;
    float* scales = &out_.scales[cell_->first_panel];
    uint32_t first = 0;
    float finest = 0;
    for (uint32_t panel = 0; panel < cell_->panels(); ++panel) {
      float scale = 0;
      for (const uint64_t index : IndicesOf(panel)) scale = std::max(scale, measures_[index].scale);
      if (panel == 0 || std::max(scale, scales[first]) > most_spread * std::min(scale, finest)) {
        first = panel;
        finest = scales[first] = scale;
      }
      finest = std::min(finest, scale);
      std::fill(scales + first, scales + panel + 1, std::max(scale, scales[first]));
    }
  }

  int32_t SquaresOf(const uint8_t* code) const {
    const Ints d;
    const auto zero_point = hn::Set(d, ZeroPoint(space_));
    auto squares = hn::Zero(d);
    for (size_t dim = 0; dim < stride_; dim += kLanes) {
      const auto codes =
          hn::Sub(hn::PromoteTo(d, hn::Load(hn::Rebind<uint8_t, Ints>(), code + dim)), zero_point);
      squares = hn::MulAdd(codes, codes, squares);
    }
    return hn::ReduceSum(d, squares);
  }

  void PackPanel(uint32_t panel) {
    const std::span<const uint64_t> indices = IndicesOf(panel);
    Measures most = measures_[indices[0]];
    for (const uint64_t index : indices) {
      const Measures& row = measures_[index];
      most = {std::max(most.radius, row.radius),
              0,
              {std::max(most.biases[kOrigin], row.biases[kOrigin]),
               std::max(most.biases[kCentre], row.biases[kCentre])}};
    }
    const size_t number = cell_->first_panel + panel;
    const float scale = out_.scales[number];
    const size_t groups = out_.groups;
    uint8_t* HWY_RESTRICT codes = &out_.codes[cell_->first_code + panel * kPanelRows * groups * kGroupBytes];
    const uint8_t* HWY_RESTRICT bytes = bytes_.data();
    const bool by_packed_row = space_.sieves();
    const size_t prefixes = space_.prefixes().size();
    float residual = 0;
    float prefix_residuals[kMostPrefixes] = {};
    for (size_t packed_row = 0; packed_row < indices.size(); ++packed_row) {
      if (const size_t later = panel * kPanelRows + packed_row + 2;
          by_packed_row && later < cell_->packed_rows)
        PrefetchFar(Point(order_[later]), stride_ * sizeof(float));
      const Rounded rounded =
          Round(space_, Point(indices[packed_row]), scale, ZeroPoint(space_),
                by_packed_row ? codes + packed_row * stride_ : bytes_.data(), errors_.data());
      residual = std::max(residual, rounded.residual);
      if (by_packed_row) continue;
      cell_->shrinkage = std::max(cell_->shrinkage, rounded.shrinkage);
      // A vector scatter is slower than this on Zen.
#pragma clang loop vectorize(disable)
      for (size_t group = 0; group < groups; ++group) {
        std::memcpy(codes + (group * indices.size() + packed_row) * kGroupBytes, bytes + group * kGroupBytes,
                    kGroupBytes);
      }
      if (prefixes == 0) continue;
      out_.code_squares[cell_->first_packed_row + panel * kPanelRows + packed_row] = SquaresOf(bytes);
      if (prefixes == 1) continue;
      float heads[kMostPrefixes];
      float tails[kMostPrefixes];
      SplitLengths(errors_.data(), stride_, space_.prefixes(), heads, tails);
      for (size_t i = 0; i < prefixes; ++i) prefix_residuals[i] = std::max(prefix_residuals[i], heads[i]);
    }
    out_.inverse_scales[number] = 1 / scale;
    out_.radii[number] = most.radius;
    out_.residuals[number] = residual;
    for (const Anchor anchor : {kOrigin, kCentre}) out_.panel_biases[anchor][number] = most.biases[anchor];
    for (size_t i = 0; i < prefixes; ++i) out_.prefix_residuals[i][number] = prefix_residuals[i];
    cell_->usual_bias += most.biases[kOrigin] / static_cast<float>(cell_->panels());
  }

  void PackSigns(uint32_t panel) {
    PackedSigns& signs = out_.signs;
    const uint32_t start = panel * kPanelRows;
    for (uint32_t first = start; first < start + kPanelRows; first += kWordRows) PackWordOfSigns(first);
    for (uint32_t within = start; within < std::min(start + kPanelRows, cell_->packed_rows); ++within) {
      const uint32_t packed_row = cell_->first_packed_row + within;
      // A row too long for float32 gets an infinite cap.
      const Measures& row = measures_[order_[within]];
      const bool fits = row.radius < kLongestPoint && cell_->centre_length < kLongestPoint;
      signs.radii[packed_row] = fits ? row.radius : 0;
      for (const Anchor anchor : {kOrigin, kCentre})
        out_.biases[anchor][packed_row] = fits ? row.biases[anchor] : kNoCap;
      const size_t word = cell_->first_panel * kPanelWords + within / kWordRows;
      const auto raise = [&](float& most, float value) {
        most = within % kWordRows == 0 ? value : std::max(most, value);
      };
      raise(signs.word_radii[word], signs.radii[packed_row]);
      for (const Anchor anchor : {kOrigin, kCentre})
        raise(signs.word_biases[anchor][word], out_.biases[anchor][packed_row]);
      if (!twins_.empty()) signs.twins[packed_row] = twins_[rows_[order_[within]]];
      for (uint32_t copy = out_.row_of_packed[packed_row]; copy != kNoCopy; copy = out_.next_copy[copy])
        signs.packed_row_of_row[copy] = packed_row;
    }
  }

  // Each lane shifts in the signs of one dimension, from the last row to the first.
  void PackWordOfSigns(uint32_t first) {
    const hn::RebindToUnsigned<Floats> d;
    const size_t dims = out_.signs.dims;
    HWY_ALIGN uint32_t words[kMostSignedDims];
    std::fill_n(words, dims, 0);
    for (uint32_t packed_row = std::min<uint32_t>(first + kWordRows, cell_->packed_rows);
         packed_row-- > first;) {
      const float* signed_part = Point(order_[packed_row]) + stride_ - dims;
      for (size_t dim = 0; dim < dims; dim += kLanes) {
        const auto signs = hn::ShiftRight<31>(hn::BitCast(d, hn::Load(Floats(), signed_part + dim)));
        hn::Store(hn::Or(hn::ShiftLeft<1>(hn::Load(d, words + dim)), signs), d, words + dim);
      }
    }
    const uint32_t block = first / kBlockRows * kBlockRows;
    const size_t width = cell_->WordsOfBlock(block);
    uint32_t* column = out_.signs.OfBlock(*cell_, block) + (first - block) / kWordRows;
#pragma clang loop vectorize(disable)
    for (size_t dim = 0; dim < dims; ++dim) column[dim * width] = words[dim];
  }

  void SplitAtPrefixes(CellPrefixes& usual) const {
    const std::vector<Prefix>& prefixes = space_.prefixes();
    usual = {};
    for (uint32_t panel = 0; panel < cell_->panels(); ++panel) {
      float longest[kMostPrefixes] = {};
      for (const uint64_t index : IndicesOf(panel)) {
        float heads[kMostPrefixes];
        float tails[kMostPrefixes];
        SplitLengths(Point(index), stride_, prefixes, heads, tails);
        for (size_t i = 0; i < prefixes.size(); ++i) {
          usual.heads[i] += heads[i];
          longest[i] = std::max(longest[i], tails[i]);
        }
      }
      for (size_t i = 0; i < prefixes.size(); ++i) {
        out_.prefix_tails[i][cell_->first_panel + panel] = longest[i];
        usual.tails[i] += kTailMargin * longest[i] / static_cast<float>(cell_->panels());
      }
    }
    for (size_t i = 0; i < prefixes.size(); ++i) {
      usual.heads[i] *= prefixes[i].likely_product / static_cast<float>(cell_->packed_rows);
    }
  }

  const Vectors& base_;
  const Vectors centroids_;
  const std::span<const Twin> twins_;
  const CellMap& cell_map_;
  const Space& space_;
  const RowOrder& row_before_;
  const size_t fewest_sharing_;
  PackedBase& out_;
  const size_t stride_;

  std::span<const uint32_t> rows_;
  PackedCell* cell_ = nullptr;
  Array<float> points_;
  Array<double> squares_;
  Array<Measures> measures_;
  Array<uint64_t> order_;
  Array<float> errors_;
  Array<uint8_t> bytes_;
  std::vector<uint32_t> copies_;
};

void PackCells(const Vectors& base, const ShardInput& input, const CellMap& cell_map, const Space& space,
               Pool& pool, PackedBase& out) {
  out.target = HWY_TARGET;
  uint32_t most_rows = 0;
  for (const Cell& cell : cell_map.cells()) most_rows = std::max(most_rows, cell.rows);
  ShareOut(
      out.cells.size(), pool, [&] { return Packer(base, input, cell_map, space, most_rows, out); },
      [](Packer& packer, size_t cell) { packer.Pack(cell); });
}

}  // namespace nearjoin::kernel::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearjoin::kernel {
namespace {

// The register tile reads a narrow panel as if it were whole.
constexpr size_t kOverrun = kPanelRows * kGroupBytes;

// Vector loads run past a cell's panels, into values that should at least be ordinary numbers.
Array<float> Zeros(size_t count) {
  Array<float> values(count);
  std::fill_n(values.data(), count + kWidestVector, 0.0F);
  return values;
}

}  // namespace

HWY_EXPORT(PackCells);

PackedBase::PackedBase(const Vectors& base, const ShardInput& input, const CellMap& cell_map,
                       const Space& space, Pool& pool)
    : groups(DivideUp(space.sieves() ? space.stride() : base.dims() * (space.wide() ? 2 : 1), kGroupBytes)),
      centres(cell_map.cells().size() * space.stride()),
      cell_prefixes(space.prefixes().empty() ? 0 : cell_map.cells().size()),
      next_copy(base.rows()) {
  PackedCell next;
  cells.reserve(cell_map.cells().size());
  for (const Cell& cell : cell_map.cells()) {
    cells.push_back(next);
    next.first_code += RoundUp(uint64_t{cell.rows} * groups * kGroupBytes, kCacheLine);
    next.first_packed_row += cell.rows;
    next.first_panel += DivideUp(cell.rows, kPanelRows);
  }
  codes = Array<uint8_t>(next.first_code + (space.sieves() ? kPanelRows * space.stride() : kOverrun));
  if (space.sieves()) {
    signs.dims = SignedDims(space.stride());
    signs.words = Array<uint32_t>(next.first_panel * (kPanelRows / kWordRows) * signs.dims);
    signs.radii = Array<float>(next.first_packed_row);
    for (Array<float>* by_word :
         {&signs.word_radii, &signs.word_biases[kOrigin], &signs.word_biases[kCentre]})
      *by_word = Zeros(next.first_panel * kPanelWords);
    signs.twins = Array<Twin>(input.twins.empty() ? 0 : next.first_packed_row);
    signs.packed_row_of_row = Array<uint32_t>(base.rows());
  }
  row_of_packed = Array<uint32_t>(next.first_packed_row + kPanelRows);
  code_squares = Array<int32_t>(space.prefixes().empty() ? 0 : row_of_packed.size());
  for (Array<float>* by_panel : {&scales, &inverse_scales, &radii, &residuals}) {
    *by_panel = Zeros(next.first_panel);
  }
  for (const Anchor anchor : {kOrigin, kCentre}) {
    panel_biases[anchor] = Zeros(next.first_panel);
    biases[anchor] = Array<float>(row_of_packed.size());
  }
  for (size_t i = 0; i < space.prefixes().size(); ++i) {
    prefix_residuals.push_back(Zeros(next.first_panel));
    prefix_tails.push_back(Zeros(next.first_panel));
  }
  pool.ParallelRanges(base.rows(), kMiB / 2, [&](size_t begin, size_t end) {
    std::fill(&next_copy[begin], &next_copy[end], kNoCopy);
  });
  HWY_DYNAMIC_DISPATCH(PackCells)(base, input, cell_map, space, pool, *this);
  for (const PackedCell& cell : cells) longest = std::max(longest, cell.filtered ? cell.longest : 0);
}

uint64_t PackedSigns::BytesFor(uint64_t rows, uint64_t cells, size_t stride) {
  return (rows + cells * kPanelRows) * (SignedDims(stride) + 3) / 8 + 12 * rows + kPanelRows * stride;
}

uint64_t PackedBase::BytesFor(uint64_t rows, uint64_t cells, uint32_t dims, uint32_t k, size_t threads) {
  const uint64_t stride = StrideOf(dims);
  const uint64_t per_row = RoundUp(dims, kGroupBytes) + 20;
  const uint64_t per_cell = sizeof(PackedCell) + sizeof(CellPrefixes) + kCacheLine + stride * sizeof(float);
  const uint64_t per_panel = (6 + 2 * kMostPrefixes) * sizeof(float);
  const uint64_t per_thread =
      (std::min<uint64_t>(rows, MostCellRows(stride)) + 16) * (stride * sizeof(float) + 48);
  // Only a small shard has wide codes, but one may be smaller than planned.
  const uint64_t if_wide =
      std::min(rows, Preparation::MostWideRows(dims, k)) * (per_row + RoundUp(dims, kGroupBytes));
  return std::max(rows * per_row, if_wide) + cells * per_cell + (rows / kPanelRows + cells) * per_panel +
         std::min<uint64_t>(threads, cells) * per_thread;
}

}  // namespace nearjoin::kernel
#endif
