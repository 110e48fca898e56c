// Multiplies 16 codes by a whole panel on Intel's matrix unit (AMX).
#pragma once

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "base/error.h"
#include "kernel/array.h"
#include "kernel/prepare/packing.h"
#include "kmeans/tiles.h"

namespace nearjoin::kernel {

// It stays on the thread that made it.
class MatrixTile {
 public:
  static constexpr size_t kCodes = 16;
  static constexpr size_t kDepth = kmeans::Tiles::kDepth;

  struct alignas(kCacheLine) Sums {
    int32_t of_code[kCodes][kPanelRows];
  };

  // A whole code has `bytes`, in whole groups, and at least kDepth. With 0, the tile is not for use.
  MatrixTile(size_t bytes, size_t sets)
      : unit_(bytes > 0), bytes_(bytes), copied_(sets), copies_(sets * kCodes * RoundUp(bytes, kDepth)) {
    Require(bytes == 0 || unit_.are_ready(), "a matrix unit");
  }

  void ForgetCodes() { std::ranges::fill(copied_, 0); }
  // From now on, a whole code has `bytes`: at least kDepth, and no more than at first.
  void ForgetCodes(size_t bytes) {
    ForgetCodes();
    bytes_ = bytes;
  }
  void ForgetPanel() { loaded_ = nullptr; }

  // Over a multiple of kDepth bytes, or over all. A row's sums begin at its start, or at 0 if those are null.
  // Until they are forgotten, a set keeps the codes that code_of(i) first gave, and a panel its rows.
  [[gnu::always_inline]] void Multiply(size_t set, const auto& code_of, const uint8_t* panel, size_t width,
                                       size_t bytes, auto starts, Sums& sums) {
    for (uint16_t& copied = copied_[set]; copied < bytes; copied += kDepth) Copy(set, code_of, copied);
    const size_t stride = width * kGroupBytes;
    if (bytes == kDepth) {
      // The whole panel fits in four registers, and the sums take turns in three.
      if (std::exchange(loaded_, panel) != panel)
        ForEachQuarter([&]<int kI> { Load<4 + kI>(panel + kI * kDepth, stride); });
      Load<3>(CopyAt(set, 0), kDepth);
      return ForEachQuarter([&]<int kI> {
        Start<kI % 3>(starts, kI);
        Add<kI % 3, 3, 4 + kI>();
        Store<kI % 3>(sums, kI);
      });
    }
    ForgetPanel();
    ForEachQuarter([&]<int kI> { Start<kI>(starts, kI); });
    for (size_t first = 0; first < bytes; first += kDepth) {
      Load<4>(CopyAt(set, first), kDepth);
      ForEachQuarter([&]<int kI> {
        Load<5 + kI % 3>(panel + StartOf(first) * width + kI * kDepth, stride);
        Add<kI, 4, 5 + kI % 3>();
      });
    }
    ForEachQuarter([&]<int kI> { Store<kI>(sums, kI); });
  }

  // The same for the first two sets, over all bytes and from 0. It loads a third less for each pair.
  [[gnu::always_inline]] void MultiplyTwo(const auto& code_of, const uint8_t* panel, size_t width,
                                          Sums* sums) {
    for (const size_t set : {0, 1}) {
      for (uint16_t& copied = copied_[set]; copied < bytes_; copied += kDepth)
        Copy(set, [&](size_t i) { return code_of(set * kCodes + i); }, copied);
    }
    ForgetPanel();
    for (size_t quarter = 0; quarter < 4; quarter += 2) {
      ForEachQuarter([&]<int kI> { Start<kI>(nullptr, kI); });
      for (size_t first = 0; first < bytes_; first += kDepth) {
        ForEachQuarter([&]<int kI> {
          if (kI % 2 == 0) Load<4 + kI / 2>(CopyAt(kI / 2, first), kDepth);
          if (kI < 2)
            Load<6 + kI % 2>(panel + StartOf(first) * width + (quarter + kI) * kDepth, width * kGroupBytes);
          Add<kI, 4 + kI / 2, 6 + kI % 2>();
        });
        FetchRows(panel, width, quarter, first + 2 * kDepth);
      }
      ForEachQuarter([&]<int kI> { Store<kI>(sums[kI / 2], quarter + kI % 2); });
    }
  }

 private:
  static constexpr size_t kColumns = kPanelRows / 4;

  [[gnu::always_inline, gnu::flatten]] static void ForEachQuarter(const auto& step) {
    step.template operator()<0>(), step.template operator()<1>();
    step.template operator()<2>(), step.template operator()<3>();
  }

  int8_t* CopyAt(size_t set, size_t first) const {
    return &copies_[(first * copied_.size() + set * kDepth) * kCodes];
  }
  // The last stretch reaches back into the one before, and is zero there.
  size_t StartOf(size_t first) const { return std::min(first, bytes_ - kDepth); }

  // A load that misses the first-level cache holds up each product that waits for its register. Past its end,
  // a panel's first half goes on in the second, and that in the next panel.
  [[gnu::always_inline]] void FetchRows(const uint8_t* panel, size_t width, size_t quarter,
                                        size_t first) const {
    size_t offset = first * width + quarter * kDepth;
    if (first >= bytes_)
      offset = (first - RoundUp(bytes_, kDepth)) * width + (quarter == 0 ? 2 * kDepth : bytes_ * width);
    for (size_t line = 0; line < 2 * kCodes; ++line)
      __builtin_prefetch(panel + offset + line / 2 * kPanelRows * kGroupBytes + line % 2 * kDepth);
  }

  [[gnu::always_inline]] void Copy(size_t set, const auto& code_of, size_t first) {
    const size_t start = StartOf(first);
    int8_t* copy = CopyAt(set, first);
    for (size_t i = 0; i < kCodes; ++i) {
      std::memcpy(copy, code_of(i) + start, kDepth);
      if (start < first) std::memset(copy, 0, first - start);
      copy += kDepth;
    }
  }

  // In assembly, since the code around them must also run without the unit.
  template <int kRegister>
  [[gnu::always_inline]] static void Load(const void* from, size_t stride) {
    asm volatile("tileloadd (%0,%1), %%tmm%c2" : : "r"(from), "r"(stride), "i"(kRegister) : "memory");
  }
  template <int kSums>
  [[gnu::always_inline]] static void Start(const int32_t* starts, size_t quarter) {
    Load<kSums>(starts + quarter * kColumns, 0);
  }
  template <int kSums>
  [[gnu::always_inline]] static void Start(std::nullptr_t /*starts*/, size_t /*quarter*/) {
    asm volatile("tilezero %%tmm%c0" : : "i"(kSums));
  }
  template <int kSums, int kOfCodes, int kRows>
  [[gnu::always_inline]] static void Add() {
    asm volatile("tdpbsud %%tmm%c0, %%tmm%c1, %%tmm%c2" : : "i"(kRows), "i"(kOfCodes), "i"(kSums));
  }
  template <int kSums>
  [[gnu::always_inline]] static void Store(Sums& sums, size_t quarter) {
    asm volatile("tilestored %%tmm%c2, (%0,%1)"
                 :
                 : "r"(&sums.of_code[0][quarter * kColumns]), "r"(sizeof sums.of_code[0]), "i"(kSums)
                 : "memory");
  }

  kmeans::Tiles unit_;
  size_t bytes_;
  std::vector<uint16_t> copied_;  // By set, how many bytes.
  Array<int8_t> copies_;          // By stretch of kDepth bytes, set, and code.
  const uint8_t* loaded_ = nullptr;
};

}  // namespace nearjoin::kernel
