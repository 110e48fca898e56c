#include "store/rereading_store.h"

#include <gtest/gtest.h>

#include <random>

#include "support/memory_store.h"

namespace nearjoin {
namespace {

TEST(RereadingStore, GivesTheBytesOfEachObjectAndVersion) {
  MemoryStore store;
  RereadingStore rereading(store, 60);
  for (uint64_t step = 0; step < 5000; ++step) {
    std::mt19937_64 random(step);
    const std::string url = step % 7 < 5 ? "/a" : "/b";
    if (!store.Stat(url) || step % 50 == 0) {
      std::string bytes(128, '\0');
      for (char& byte : bytes) byte = static_cast<char>(random());
      store.Put(url, bytes);
    }
    const uint64_t offset = random() % 64;
    std::string read(random() % 64, '\0');
    rereading.Read(*store.Stat(url), offset, read);
    ASSERT_EQ(read, store.Get(url)->substr(offset, read.size())) << step;
  }
}

}  // namespace
}  // namespace nearjoin
