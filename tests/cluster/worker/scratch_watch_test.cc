#include "cluster/worker/scratch_watch.h"

#include <gmock/gmock.h>

#include "cluster/scripted_runtime.h"
#include "support/memory_store.h"

namespace nearjoin {
namespace {

// What a worker reports after a minute of small reads, each of which takes so long.
std::string TroubleWithReadsOf(double read_seconds) {
  auto owned = std::make_unique<MemoryDisk>();
  MemoryDisk& disk = *owned;
  Scratch scratch(std::move(owned), kMiB);
  ScratchWatch watch(scratch);
  std::string bytes(100, 'a');
  ScratchFile file(scratch);
  file.Append(bytes);
  file.Finish();

  double seconds = 0;
  disk.on_read = [&](std::span<char> /*read*/) {
    for (seconds += read_seconds; watch.seconds_in_use() + kTickSeconds <= seconds;) watch.Tick();
  };
  const ScratchFile::Extent whole{0, bytes};
  while (seconds < 60) file.Read({&whole, 1});
  Heartbeat heartbeat;
  watch.Describe(heartbeat);
  return heartbeat.scratch().complaint();
}

TEST(ScratchWatch, ASpinningDiskThatSeeksForEveryRowIsSound) { EXPECT_EQ(TroubleWithReadsOf(0.02), ""); }

TEST(ScratchWatch, ADiskThatHasAllButStoppedIsNamed) {
  for (const double read_seconds : {0.5, 60.0})
    EXPECT_THAT(TroubleWithReadsOf(read_seconds), testing::HasSubstr("/scratch is very slow"));
}

}  // namespace
}  // namespace nearjoin
