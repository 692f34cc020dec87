#include "tools/cli/resource_limits.h"

#include <gmock/gmock.h>
#include <sched.h>

#include <filesystem>
#include <thread>

#include "tools/cli/files.h"
#include "unit/result_support.h"
#include "unit/temporary_directory.h"

namespace pinkv {
namespace {

class ResourceLimitsTest : public testing::Test {
 protected:
  void WriteFile(const std::string& path, std::string_view text) const {
    const std::filesystem::path full_path = root_.path() + path;
    std::filesystem::create_directories(full_path.parent_path());
    Unwrap(WriteTextFile(full_path, text));
  }
  CgroupLimits ReadLimits() const { return ReadCgroupLimits(root_.path()); }

 private:
  TemporaryDirectory root_;
};

TEST_F(ResourceLimitsTest, Version2TakesTheLowestLimitOfAnyAncestor) {
  WriteFile("/proc/self/cgroup", "0::/db.slice/pinkv.service\n");
  WriteFile("/proc/self/mountinfo",
            "22 1 8:1 / / rw - ext4 /dev/sda1 rw\n"
            "30 22 0:26 / /sys/fs/cgroup rw,nosuid shared:4 - cgroup2 cgroup2 rw,nsdelegate\n");
  WriteFile("/sys/fs/cgroup/db.slice/pinkv.service/cpu.max", "max 100000\n");
  WriteFile("/sys/fs/cgroup/db.slice/pinkv.service/memory.max", "max\n");
  WriteFile("/sys/fs/cgroup/other.slice/memory.max", "4096\n");
  EXPECT_EQ(ReadLimits().core_count, std::nullopt);
  EXPECT_EQ(ReadLimits().memory_bytes, std::nullopt);

  WriteFile("/sys/fs/cgroup/db.slice/cpu.max", "75000 50000\n");
  WriteFile("/sys/fs/cgroup/db.slice/memory.max", "1073741824\n");
  WriteFile("/sys/fs/cgroup/db.slice/pinkv.service/cpu.max", "400000 100000\n");
  EXPECT_EQ(ReadLimits().core_count, 1.5);
  EXPECT_EQ(ReadLimits().memory_bytes, kGiB);

  WriteFile("/sys/fs/cgroup/db.slice/pinkv.service/memory.high", "536870912\n");
  EXPECT_EQ(ReadLimits().memory_bytes, 512 * kMiB);
}

TEST_F(ResourceLimitsTest, Version2InACgroupNamespace) {
  WriteFile("/proc/self/cgroup", "0::/\n");
  WriteFile("/proc/self/mountinfo", "30 22 0:26 / /my\\040cgroup ro - cgroup2 cgroup rw\n");
  WriteFile("/my cgroup/cpu.max", "50000 100000\n");
  EXPECT_EQ(ReadLimits().core_count, 0.5);
}

TEST_F(ResourceLimitsTest, Version1InAContainerThatMountsOnlyItsOwnCgroups) {
  WriteFile("/proc/self/cgroup",
            "5:cpuset:/elsewhere\n4:memory:/docker/a:b\n3:cpu,cpuacct:/docker/a:b\n0::/\n");
  WriteFile("/proc/self/mountinfo",
            "31 30 0:27 /docker/a:b /sys/fs/cgroup/cpu,cpuacct ro - cgroup cgroup rw,cpu,cpuacct\n"
            "32 30 0:28 /docker/a:b /sys/fs/cgroup/memory ro - cgroup cgroup rw,memory\n"
            "33 30 0:28 /docker/other /mnt/other ro - cgroup cgroup rw,memory\n");
  WriteFile("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  WriteFile("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  WriteFile("/sys/fs/cgroup/memory/memory.limit_in_bytes", "268435456\n");
  WriteFile("/mnt/other/memory.limit_in_bytes", "4096\n");
  EXPECT_EQ(ReadLimits().core_count, std::nullopt);
  EXPECT_EQ(ReadLimits().memory_bytes, 256 * kMiB);

  WriteFile("/sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "200000\n");
  EXPECT_EQ(ReadLimits().core_count, 2);
}

TEST_F(ResourceLimitsTest, MissingFilesSetNoLimit) {
  EXPECT_EQ(ReadLimits().core_count, std::nullopt);
  EXPECT_EQ(ReadLimits().memory_bytes, std::nullopt);
}

TEST(AvailableResourcesTest, CoresFollowTheQuotaAndTheAffinityMask) {
  const size_t mask_count = CountAvailableCores({});
  EXPECT_EQ(CountAvailableCores({.core_count = 0.1}), 1);
  EXPECT_EQ(CountAvailableCores({.core_count = 1.5}), std::min<size_t>(2, mask_count));
  EXPECT_EQ(CountAvailableCores({.core_count = 1e6}), mask_count);
  std::jthread([] {
    cpu_set_t cores{};
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    EXPECT_EQ(CountAvailableCores({.core_count = 4}), 1);
  }).join();
}

TEST(AvailableResourcesTest, MemoryLeavesAPartOfTheLimitToTheKernel) {
  EXPECT_EQ(GetAvailableMemoryBytes({.memory_bytes = 200 * kMiB}), 170 * kMiB);
  // Version 1 reports this number if there is no limit.
  EXPECT_EQ(GetAvailableMemoryBytes({.memory_bytes = 9223372036854771712}),
            GetAvailableMemoryBytes({}));
}

}  // namespace
}  // namespace pinkv
