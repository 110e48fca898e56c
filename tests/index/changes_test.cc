#include "index/changes.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

Changes SomeChanges() {
  Changes changes;
  for (uint64_t row = 0; row < 10'000; ++row)
    changes[row * 400] = row % 100 == 0 ? kRemoved : (uint64_t{1} << 40) + row * 399;
  return changes;
}

TEST(Changes, ComeBackFromAFewBytesARow) {
  MemoryStore store;
  store.Put("/changes", EncodeChanges(SomeChanges()));
  EXPECT_EQ(ReadChanges(store, "/changes"), SomeChanges());
  EXPECT_LT(EncodeChanges(SomeChanges()).size(), 3 * SomeChanges().size());
}

TEST(Changes, AreRefusedIfMissingOrDamaged) {
  MemoryStore store;
  EXPECT_THROW(ReadChanges(store, "/changes"), Error);
  std::string bytes = EncodeChanges(SomeChanges());
  bytes[200] ^= 1;
  store.Put("/changes", bytes);
  EXPECT_THROW(ReadChanges(store, "/changes"), Error);
}

}  // namespace
}  // namespace nearjoin
