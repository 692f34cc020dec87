// The cores and the memory that this process may use: the machine's, or less within a cgroup.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

namespace pinkv {

struct CgroupLimits {
  // The CPU time per unit of real time.
  std::optional<double> core_count;
  std::optional<uint64_t> memory_bytes;
};

// The lowest limits of this process's cgroups and their visible ancestors, in versions 1 and 2.
// `root` is a prefix for the paths below /proc and /sys. A file that is unreadable sets no limit.
CgroupLimits ReadCgroupLimits(const std::string& root = "");

// The lower of the affinity mask's cores and the CPU quota, rounded up.
size_t CountAvailableCores(const CgroupLimits& limits = ReadCgroupLimits());

// The resident size that the process can safely reach. The rest of the limit is for the kernel's
// socket buffers and page tables, which a cgroup also counts.
uint64_t GetAvailableMemoryBytes(const CgroupLimits& limits = ReadCgroupLimits());

}  // namespace pinkv
