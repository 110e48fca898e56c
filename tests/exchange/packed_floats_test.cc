#include "exchange/packed_floats.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <bit>
#include <cstring>
#include <functional>
#include <random>

#include "exchange/batches.h"
#include "support/errors.h"

namespace nearjoin {
namespace {

// The size on the wire over the plain size, after checking that every bit comes back.
double ShippedShare(int rows, int dims, const std::function<uint32_t()>& draw) {
  std::vector<uint32_t> bits(static_cast<size_t>(rows + 1) * dims);
  std::ranges::generate(bits, draw);
  const auto vectors =
      PlainColumn(arrow::fixed_size_list(arrow::float32(), dims), rows + 1, arrow::Buffer::FromVector(bits));
  const Batch batch = ToBatch({arrow::MakeArray(vectors), ToArray(bits)->Slice(0, rows + 1)})->Slice(1);
  const std::string plain = SealBatch(batch, 1);
  const std::string packed = SealForWire(batch, 1);
  EXPECT_TRUE(SealBatch(UnsealBatch(packed, 1), 1) == SealBatch(UnsealBatch(plain, 1), 1));
  return static_cast<double>(packed.size()) / static_cast<double>(plain.size());
}

TEST(PackedFloats, ShrinkByWhatTheirValuesLeaveUnusedAndNeverGrow) {
  std::mt19937 random(1);
  std::normal_distribution<float> normal;
  const auto bits_of = [](auto value) { return std::bit_cast<uint32_t>(static_cast<float>(value)); };
  const std::vector<std::pair<double, std::function<uint32_t()>>> kinds{
      {1, [&] { return random(); }},
      {0.855, [&] { return bits_of(normal(random)); }},
      {0.605, [&] { return bits_of(normal(random)) & 0xFFFFE000; }},
      {0.355, [&] { return bits_of(static_cast<int8_t>(random())); }},
      {0.14, [&] { return bits_of(random() % 2); }},
  };
  for (const auto& [most, draw] : kinds) {
    EXPECT_LE(ShippedShare(500, 301, draw), most);
    for (const int rows : {0, 1, 255, 256, 257, 1000}) EXPECT_LE(ShippedShare(rows, 1, draw), 1);
  }
}

Batch NormalRows(std::mt19937& random, int rows, int dims) {
  std::vector<float> numbers(static_cast<size_t>(rows) * dims);
  std::ranges::generate(numbers, [&] { return std::normal_distribution<float>()(random); });
  const auto vectors =
      PlainColumn(arrow::fixed_size_list(arrow::float32(), dims), rows, arrow::Buffer::FromVector(numbers));
  return ToBatch({arrow::MakeArray(vectors), ToArray(numbers)->Slice(0, rows)});
}

TEST(PackedFloats, PicksArriveAsIfTheyHadBeenJoined) {
  std::mt19937 random(3);
  for (const int dims : {1, 7, 256, 301}) {
    for (const uint32_t most : {0, 3, 400}) {
      std::vector<Picks> picks(3);
      std::vector<Batch> pieces;
      for (Picks& some : picks) {
        const Batch from = NormalRows(random, 101, dims)->Slice(1);
        std::vector<uint32_t> rows(random() % (most + 1));
        std::ranges::generate(rows, [&] { return random() % 100; });
        pieces.push_back(Take(from, ToArray(rows)));
        some = Picks::Of(from, rows).value();
      }
      EXPECT_TRUE(UnsealBatch(SealForWire(picks, 1), 1)->Equals(*Concatenate(pieces)));
    }
  }
}

TEST(PackedFloats, DamageAnywhereFailsTheSeal) {
  std::mt19937 random(4);
  const std::string sound = SealForWire(NormalRows(random, 70, 301), 1);
  EXPECT_THAT([&] { UnsealBatch(sound, 2); }, Fails(ErrorKind::kInput));
  for (size_t at = 0; at < sound.size(); at += at + 1000 < sound.size() ? 97 : 1) {
    std::string damaged = sound;
    damaged[at] = static_cast<char>(damaged[at] ^ 1 << random() % 8);
    for (const std::string& bytes : {damaged, sound.substr(0, at), sound.substr(at + 1)})
      EXPECT_THAT([&] { UnsealBatch(bytes, 1); }, Fails(ErrorKind::kInput)) << at;
  }
}

TEST(PackedFloats, KeepEveryRangeOfExponentsBetweenAnyTwoProcessors) {
  std::mt19937 random(2);
  // The zeros save enough for the blocks that do not shrink.
  std::vector<uint32_t> bits(size_t{256} * 16);
  for (uint32_t largest = 0; largest < 256; ++largest) {
    for (const uint32_t spread : {1, 14, 15, 16, 17, 256}) {
      for (const uint32_t mask : {0x807FFFFFU, 0x80000000U, 0xFFU, 0xFF00U, 0U}) {
        for (int i = 0; i < 256; ++i) {
          const uint32_t exponent =
              random() % 9 == 0 ? 0 : largest - random() % std::min(spread, largest + 1);
          bits.push_back((random() & mask) | exponent << 23);
        }
      }
    }
  }
  const std::string_view floats(reinterpret_cast<const char*>(bits.data()), bits.size() * sizeof(float));
  std::string expected;
  const size_t blocks = PackFloats(floats, expected);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    std::string packed;
    std::string unpacked(blocks * kFloatBlockBytes, '\0');
    EXPECT_EQ(PackFloats(floats, packed), blocks);
    EXPECT_TRUE(UnpackFloats(packed, unpacked).empty());
    EXPECT_TRUE(packed == expected && unpacked == floats) << hwy::TargetName(target);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace nearjoin
