#include "node/cgroup.h"

#include <gtest/gtest.h>

#include <fstream>

#include "store/temporary_folder.h"

namespace nearjoin {
namespace {

class CgroupTest : public testing::Test {
 protected:
  void Write(const std::string& name, const std::string& text) const {
    const auto file = std::filesystem::path(root_.path()) / name;
    std::filesystem::create_directories(file.parent_path());
    std::ofstream(file) << text << '\n';
  }

  CgroupLimits Read() const { return ReadCgroupLimits(root_.path()); }

 private:
  TemporaryFolder root_;
};

TEST_F(CgroupTest, NoGroupsSetNoLimits) {
  EXPECT_EQ(Read().memory_bytes, CgroupLimits().memory_bytes);
  EXPECT_EQ(Read().cores, CgroupLimits().cores);
}

TEST_F(CgroupTest, TheTightestParentCountsInV2) {
  Write("proc/self/cgroup", "0::/jobs/job:7/step");
  Write("proc/self/mountinfo", "30 24 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw,nsdelegate");
  Write("sys/fs/cgroup/jobs/memory.max", "9000");
  Write("sys/fs/cgroup/jobs/cpu.max", "250000 100000");
  Write("sys/fs/cgroup/jobs/job:7/memory.max", "5000");
  Write("sys/fs/cgroup/jobs/job:7/cpu.max", "800000 100000");
  Write("sys/fs/cgroup/jobs/job:7/step/memory.max", "max");
  Write("sys/fs/cgroup/jobs/job:7/step/cpu.max", "max 100000");
  Write("sys/fs/cgroup/jobs/other/memory.max", "1");
  EXPECT_EQ(Read().memory_bytes, 5000);
  EXPECT_EQ(Read().cores, 2);

  Write("sys/fs/cgroup/jobs/memory.high", "4000");
  EXPECT_EQ(Read().memory_bytes, 4000);
}

TEST_F(CgroupTest, EachControllerHasItsOwnTreeInV1) {
  Write("proc/self/cgroup", "4:memory:/job/step\n3:cpuset:/other\n2:cpu,cpuacct:/batch/task\n0::/");
  Write("proc/self/mountinfo",
        "37 36 0:33 / /sys/fs/cgroup/cpu,cpuacct rw - cgroup cgroup rw,cpu,cpuacct\n"
        "40 36 0:36 / /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory");
  Write("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "5000");
  Write("sys/fs/cgroup/memory/job/step/memory.limit_in_bytes", "9223372036854771712");
  Write("sys/fs/cgroup/memory/other/memory.limit_in_bytes", "1");
  Write("sys/fs/cgroup/cpu,cpuacct/batch/cpu.cfs_quota_us", "50000");
  Write("sys/fs/cgroup/cpu,cpuacct/batch/cpu.cfs_period_us", "100000");
  Write("sys/fs/cgroup/cpu,cpuacct/batch/task/cpu.cfs_quota_us", "-1");
  Write("sys/fs/cgroup/cpu,cpuacct/batch/task/cpu.cfs_period_us", "100000");
  EXPECT_EQ(Read().memory_bytes, 5000);
  EXPECT_EQ(Read().cores, 1);
}

TEST_F(CgroupTest, AContainerSeesOnlyItsOwnPartOfTheTree) {
  Write("proc/self/cgroup", "4:memory:/pod/container/job");
  Write("proc/self/mountinfo",
        "40 36 0:36 /pod/container /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory");
  Write("sys/fs/cgroup/memory/job/memory.limit_in_bytes", "5000");
  EXPECT_EQ(Read().memory_bytes, 5000);

  Write("sys/fs/cgroup/memory/memory.stat", "cache 12\nhierarchical_memory_limit 3000\ntotal_cache 12");
  EXPECT_EQ(Read().memory_bytes, 3000);
}

}  // namespace
}  // namespace nearjoin
