#include "cluster/coordinator/small_cluster.h"
#include "delta/layout.h"

namespace nearjoin::sim {
namespace {

TEST_F(CoordinatorTest, AJobCommitsWhileTheWriteOfItsNoteHangs) {
  Submit();
  ASSERT_TRUE(CommitsWithin(10));
  world.store.Put("/out/_data/.keep", "");  // This store has no empty folders.
  int held = 0;
  world.around_write = [&](const Address& writer, const std::string& url) {
    if (!delta::IsReadingNote(url)) return;
    ++held;
    world.at(writer).process->Sleep(1000);
  };
  later.spec.set_exclude("/out");
  Submit(later, "/other");
  world.timeline.RunFor(8);
  EXPECT_EQ(held, 1);
  EXPECT_TRUE(auditor.Published(later.id));
  world.CrashAll();  // They point to `held`.
}

}  // namespace
}  // namespace nearjoin::sim
