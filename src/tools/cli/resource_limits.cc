#include "tools/cli/resource_limits.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <vector>

#include "base/units.h"
#include "runtime/security/setting_files.h"

namespace pinkv {
namespace {

using Fields = std::vector<std::string>;

constexpr uint64_t kUsableMemoryPercent = 85;

// Fields of a line of /proc/self/mountinfo. The type, the source and the options are the last.
constexpr size_t kMountRootField = 3;
constexpr size_t kMountPointField = 4;
constexpr size_t kMinMountFieldCount = 10;

Fields ReadFields(const std::string& path, const char* separators) {
  return absl::StrSplit(ReadSmallFile(path).value_or(""), absl::ByAnyChar(separators),
                        absl::SkipEmpty());
}

// Nullopt for "max" and "-1", which mean no limit.
std::optional<uint64_t> ReadLimit(const std::string& path, size_t field_index = 0) {
  const Fields fields = ReadFields(path, " \n");
  uint64_t value = 0;
  if (field_index >= fields.size() || !absl::SimpleAtoi(fields[field_index], &value) || value == 0)
    return std::nullopt;
  return value;
}

bool ContainsItem(const std::string& comma_separated, const std::string& item) {
  const Fields items = absl::StrSplit(comma_separated, ',');
  return std::ranges::count(items, item) > 0;
}

// The kernel writes a space in a path as \040.
std::string UnescapePath(const std::string& field) {
  std::string path;
  return absl::CUnescape(field, &path) ? path : field;
}

// The directories of the process's cgroup and its ancestors in the version 1 hierarchy of
// `controller`, or in the version 2 hierarchy if it is empty.
Fields ListCgroupDirectories(const std::string& root, const std::string& controller) {
  std::filesystem::path cgroup;
  for (const std::string& line : ReadFields(root + "/proc/self/cgroup", "\n")) {
    const Fields fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() == 3 && ContainsItem(fields[1], controller)) cgroup = fields[2];
  }
  Fields directories;
  for (const std::string& line : ReadFields(root + "/proc/self/mountinfo", "\n")) {
    const Fields fields = absl::StrSplit(line, ' ');
    if (fields.size() < kMinMountFieldCount) continue;
    const std::string& type = fields[fields.size() - 3];
    const bool is_hierarchy = controller.empty()
                                  ? type == "cgroup2"
                                  : type == "cgroup" && ContainsItem(fields.back(), controller);
    // A container's mount may show only its own part of the hierarchy.
    const auto relative = cgroup.lexically_relative(UnescapePath(fields[kMountRootField]));
    if (!is_hierarchy || relative.empty() || *relative.begin() == "..") continue;
    std::filesystem::path directory = root + UnescapePath(fields[kMountPointField]);
    directories.push_back(directory);
    for (const std::filesystem::path& name : relative) directories.push_back(directory /= name);
  }
  return directories;
}

template <typename T>
void LowerLimit(std::optional<T>& limit, std::optional<T> value) {
  if (value && (!limit || *value < *limit)) limit = value;
}

std::optional<double> DivideQuota(std::optional<uint64_t> quota, std::optional<uint64_t> period) {
  if (!quota || !period) return std::nullopt;
  return static_cast<double>(*quota) / static_cast<double>(*period);
}

}  // namespace

CgroupLimits ReadCgroupLimits(const std::string& root) {
  CgroupLimits limits;
  for (const std::string& directory : ListCgroupDirectories(root, "")) {
    const std::string cpu_path = directory + "/cpu.max";
    LowerLimit(limits.core_count, DivideQuota(ReadLimit(cpu_path), ReadLimit(cpu_path, 1)));
    LowerLimit(limits.memory_bytes, ReadLimit(directory + "/memory.max"));
    // Above it, the kernel throttles the process.
    LowerLimit(limits.memory_bytes, ReadLimit(directory + "/memory.high"));
  }
  for (const std::string& directory : ListCgroupDirectories(root, "cpu")) {
    LowerLimit(limits.core_count, DivideQuota(ReadLimit(directory + "/cpu.cfs_quota_us"),
                                              ReadLimit(directory + "/cpu.cfs_period_us")));
  }
  for (const std::string& directory : ListCgroupDirectories(root, "memory")) {
    LowerLimit(limits.memory_bytes, ReadLimit(directory + "/memory.limit_in_bytes"));
  }
  return limits;
}

size_t CountAvailableCores(const CgroupLimits& limits) {
  cpu_set_t cores;
  // The call fails on a machine with more cores than cpu_set_t holds.
  const double mask_count =
      sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  return static_cast<size_t>(
      std::ceil(std::min(mask_count, limits.core_count.value_or(mask_count))));
}

uint64_t GetAvailableMemoryBytes(const CgroupLimits& limits) {
  const uint64_t machine_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  const uint64_t limit_bytes = std::min(machine_bytes, limits.memory_bytes.value_or(machine_bytes));
  return AlignDown(limit_bytes * kUsableMemoryPercent / 100, kMiB);
}

}  // namespace pinkv
