#include "kmeans/tiles.h"

#if defined(__x86_64__) && defined(__linux__)
#include <immintrin.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

namespace nearjoin::kmeans {
namespace {

constexpr size_t kRows = 16;
thread_local int uses = 0;

bool IsPermitted() {
  constexpr int kRequestPermission = 0x1023;
  constexpr int kTileData = 18;
  static const bool is_permitted = syscall(SYS_arch_prctl, kRequestPermission, kTileData) == 0;
  return is_permitted;
}

[[gnu::target("amx-tile")]] void Configure() {
  alignas(64) std::array<uint8_t, 64> shapes{1};
  for (size_t tile = 0; tile < 8; ++tile) {
    shapes[16 + 2 * tile] = Tiles::kDepth;
    shapes[48 + tile] = kRows;
  }
  _tile_loadconfig(shapes.data());
}

[[gnu::target("amx-tile")]] void Release() { _tile_release(); }

[[gnu::target("amx-tile,amx-int8")]] void MultiplyTiles(const uint8_t* rows, const int8_t* columns,
                                                        size_t stride, int32_t* sums) {
  constexpr size_t kLine = 2 * Tiles::kDepth;
  _tile_zero(0);
  _tile_zero(1);
  _tile_zero(2);
  _tile_zero(3);
  for (size_t dim = 0; dim < stride; dim += Tiles::kDepth, columns += kRows * kLine) {
    _tile_loadd(4, rows + dim, stride);
    _tile_loadd(6, columns, kLine);
    _tile_dpbusd(0, 4, 6);
    _tile_loadd(7, columns + Tiles::kDepth, kLine);
    _tile_dpbusd(1, 4, 7);
    _tile_loadd(5, rows + kRows * stride + dim, stride);
    _tile_dpbusd(2, 5, 6);
    _tile_dpbusd(3, 5, 7);
  }
  _tile_stored(0, sums, kLine);
  _tile_stored(1, sums + kRows, kLine);
  _tile_stored(2, sums + 2 * kRows * kRows, kLine);
  _tile_stored(3, sums + 2 * kRows * kRows + kRows, kLine);
}

}  // namespace

Tiles::Tiles(bool wanted) : are_ready_(wanted && IsPermitted()) {
  if (are_ready_ && uses++ == 0) Configure();
}

Tiles::~Tiles() {
  if (are_ready_ && --uses == 0) Release();
}

void Tiles::Multiply(const void* rows, const int8_t* columns, size_t stride, int32_t* sums) {
  MultiplyTiles(static_cast<const uint8_t*>(rows), columns, stride, sums);
}

}  // namespace nearjoin::kmeans
#else
namespace nearjoin::kmeans {

Tiles::Tiles(bool /*wanted*/) {}
Tiles::~Tiles() = default;
void Tiles::Multiply(const void* /*rows*/, const int8_t* /*columns*/, size_t /*stride*/, int32_t* /*sums*/) {}

}  // namespace nearjoin::kmeans
#endif
