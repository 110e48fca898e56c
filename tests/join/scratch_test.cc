#include "join/scratch.h"

#include "support/errors.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

class ScratchTest : public testing::Test {
 protected:
  ScratchTest() { scratch.Write("file", sections); }

  void ReadAll(const std::string& name) const {
    for (uint32_t section = 0; section < sections.size(); ++section) {
      EXPECT_EQ(scratch.Read(name, section), sections[section]);
    }
  }

  MemoryStore store;
  const Scratch scratch{store, "/scratch"};
  const std::vector<std::string> sections{"first", "", "the third"};
};

TEST_F(ScratchTest, TheFirstAttemptStays) {
  scratch.Write("file", {"another"});
  ReadAll("file");
}

TEST_F(ScratchTest, EveryFlippedOrMissingByteIsNoticed) {
  const std::string whole = store.Get("/scratch/file").value();
  // An empty section is the same wherever it lies.
  constexpr size_t kEmptySectionsOffset = 24;
  for (size_t byte = 0; byte < whole.size(); ++byte) {
    std::string flipped = whole;
    flipped[byte] ^= byte == kEmptySectionsOffset ? 0x80 : 1;
    for (const std::string& damaged : {flipped, whole.substr(0, byte)}) {
      store.Put("/scratch/file", damaged);
      EXPECT_THAT([&] { ReadAll("file"); }, Fails(ErrorKind::kInput, "/scratch/file")) << byte;
    }
  }
}

TEST_F(ScratchTest, AMissingOrMisplacedFileIsNoticed) {
  EXPECT_THAT([&] { ReadAll("other"); }, Fails(ErrorKind::kInput, "missing or damaged"));
  store.Put("/scratch/other", store.Get("/scratch/file").value());
  EXPECT_THAT([&] { ReadAll("other"); }, Fails(ErrorKind::kInput, "missing or damaged"));
}

}  // namespace
}  // namespace nearjoin
