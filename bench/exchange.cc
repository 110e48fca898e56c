// The CPU time of each stage between a reader's chunk and a holder's slot, both on scratch, less the network.
//
// Usage: exchange_bench SCRATCH_FOLDER
// The pieces are about those of 1.5B rows on 600 workers.

#include <ctime>
#include <format>
#include <iostream>
#include <random>

#include "exchange/held_rows.h"
#include "exchange/product.h"
#include "node/machine.h"

namespace nearjoin {
namespace {

constexpr int kDims = 256;
constexpr size_t kChunkRows = 160'000;
constexpr uint32_t kHolders = 600;
constexpr uint32_t kStripesEach = 9;
constexpr uint32_t kChunksPerSlot = 100;
constexpr int kRepeats = 5;

Batch RandomChunk() {
  std::mt19937_64 random(1);
  std::vector<float> numbers(kChunkRows * kDims);
  std::normal_distribution<float> normal;
  std::ranges::generate(numbers, [&] { return normal(random); });
  std::vector<uint64_t> keys(kChunkRows);
  std::ranges::generate(keys, random);
  const auto vectors = PlainColumn(arrow::fixed_size_list(arrow::float32(), kDims), kChunkRows,
                                   arrow::Buffer::FromVector(std::move(numbers)));
  return WithKeys(ToBatch({arrow::MakeArray(vectors), ToArray(keys), ToArray(keys)}), keys);
}

Selection KeysOfStripe(uint32_t holder, uint32_t stripe) {
  return SelectShare(Selection::ROWS, stripe * kHolders + holder, kStripesEach * kHolders);
}

void Run(const char* folder) {
  Scratch scratch(OpenDisk(folder), UINT64_MAX);
  Pool pool;
  std::map<std::string_view, std::clock_t> clocks;
  const auto timed = [&](std::string_view stage, const auto& work) {
    const std::clock_t start = std::clock();
    auto result = work();
    clocks[stage] += std::clock() - start;
    return result;
  };
  const Batch chunk = RandomChunk();
  double shipped = 0;
  for (int repeat = 0; repeat < kRepeats; ++repeat) {
    const KeyedRows kept = timed("1 keep", [&] { return KeyedRows(chunk).OnScratch(scratch); });
    for (uint32_t holder = 0; holder < kHolders; ++holder) {
      Selection wanted;
      for (uint32_t stripe = 0; stripe < kStripesEach; ++stripe)
        wanted.MergeFrom(KeysOfStripe(holder, stripe));
      const Batch rows = timed(
          "2 select", [&] { return KeyedRows::SelectFrom({&kept, 1}, wanted, UINT64_MAX, pool).first; });
      const std::string sealed = timed("3 seal", [&] { return SealForWire(rows, 1); });
      shipped += static_cast<double>(sealed.size());
      // Copies of one answer stand for those of a slot's chunks.
      if (holder % kChunksPerSlot != 0) continue;
      std::vector<Batch> pieces;
      for (std::string copy = sealed; pieces.size() < kChunksPerSlot; copy = sealed)
        pieces.push_back(timed("4 unseal", [&] { return UnsealBatch(std::move(copy), 1); }));
      for (uint32_t stripe = 0; stripe < kStripesEach; ++stripe) {
        const HeldRows held = timed("5 hold", [&] {
          const std::vector<RowSlice> slot = SlicesAmong(pieces, KeysOfStripe(holder, stripe));
          return HeldRows(scratch, slot, OrderOf(KeysOf(*JoinSlices(slot, pool, /*first_column=*/1))));
        });
        timed("6 load", [&] { return held.Load(); });
      }
    }
  }
  const auto bytes = static_cast<double>(kRepeats * BytesOf(chunk));
  for (const auto& [stage, clock] : clocks)
    std::cout << std::format("{} {:.2f}, ", stage.substr(2), 1e9 * clock / CLOCKS_PER_SEC / bytes);
  std::cout << std::format("in ns a byte; shipped {:.3f}\n", shipped / bytes);
}

}  // namespace
}  // namespace nearjoin

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: exchange_bench SCRATCH_FOLDER\n";
    return 2;
  }
  setenv("ARROW_DEFAULT_MEMORY_POOL", "system", /*replace=*/0);
  nearjoin::TuneAllocators(uint64_t{3} << 30, 1);
  nearjoin::Run(argv[1]);
}
