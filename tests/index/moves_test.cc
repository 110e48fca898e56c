#include "index/moves.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "base/hash.h"
#include "index/index_format.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

constexpr uint64_t kRows = 10'000;

Moves SomeMoves() {
  Moves moves;
  for (uint64_t row = 0; row < kRows; ++row) {
    moves.from.push_back(row * 400);
    moves.to.push_back((uint64_t{1} << 40) + row * 399);
  }
  return moves;
}

std::string UrlOfMoves() { return "/" + MovesFileName{0, Hash(EncodeMoves(SomeMoves()))}.Format(); }

TEST(Moves, ComeBackFromAFewBytesARow) {
  MemoryStore store;
  store.Put(UrlOfMoves(), EncodeMoves(SomeMoves()));
  EXPECT_EQ(ReadMoves(store, UrlOfMoves()).from, SomeMoves().from);
  EXPECT_EQ(ReadMoves(store, UrlOfMoves()).to, SomeMoves().to);
  EXPECT_LT(EncodeMoves(SomeMoves()).size(), 3 * kRows);
}

TEST(Moves, AreRefusedIfOthersHaveTakenTheirName) {
  MemoryStore store;
  store.Put(UrlOfMoves(), EncodeMoves({{1}, {2}}));
  EXPECT_THROW(ReadMoves(store, UrlOfMoves()), Error);
}

TEST(Moves, AreRefusedIfMissingOrDamaged) {
  MemoryStore store;
  EXPECT_THROW(ReadMoves(store, UrlOfMoves()), Error);
  std::string bytes = EncodeMoves(SomeMoves());
  bytes[200] ^= 1;
  store.Put(UrlOfMoves(), bytes);
  EXPECT_THROW(ReadMoves(store, UrlOfMoves()), Error);
}

}  // namespace
}  // namespace nearjoin
