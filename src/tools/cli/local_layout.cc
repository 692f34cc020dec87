#include "tools/cli/local_layout.h"

#include <algorithm>
#include <filesystem>
#include <limits>

#include "cluster/metadata/json.h"
#include "cluster/metadata/records.h"
#include "tools/cli/files.h"
#include "tools/cli/resource_limits.h"

namespace pinkv {

// The other field is absent in the files of version 0.4.
#define PINKV_REQUIRED_LAYOUT_FIELDS port, port_stride, node_count, shard_count, node_flags
void to_json(Json& nlohmann_json_j, const LocalLayout& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, PINKV_REQUIRED_LAYOUT_FIELDS, skipped_blocks)
}
void from_json(const Json& nlohmann_json_j, LocalLayout& nlohmann_json_t) {
  NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, PINKV_REQUIRED_LAYOUT_FIELDS)
  nlohmann_json_t.skipped_blocks = nlohmann_json_j.value("skipped_blocks", std::vector<uint32_t>{});
}

namespace {

constexpr int kLayoutFormatVersion = 1;

std::string GetLayoutPath(const std::string& directory) { return directory + "/cluster.json"; }

// Leaves room for twice a node's average number of copies. A node that has had more shards takes
// free ports in the following blocks.
uint32_t ComputePortStride(uint32_t node_count, uint32_t shard_count) {
  const uint64_t average_count = AlignUp(kCopiesPerShard * shard_count, node_count) / node_count;
  const uint64_t copy_count = std::min<uint64_t>(shard_count, 2 * average_count) + 1;
  return AlignUp(kCopyPortOffset + 2 * copy_count, 10);
}

Status CheckUnchanged(std::string_view flag, std::optional<uint32_t> requested, uint32_t stored) {
  if (requested.value_or(stored) == stored) return {};
  return MakeError(ErrorCode::kConflict, "--{} is {}, but the cluster was created with {}", flag,
                   *requested, stored);
}

}  // namespace

uint32_t LocalLayout::GetBlock(uint32_t index) const {
  uint32_t block = index;
  for (const uint32_t skipped_block : skipped_blocks) {
    if (skipped_block <= block) ++block;
  }
  return block;
}

void LocalLayout::AddNode(uint32_t highest_used_port) {
  while (port + GetBlock(node_count) * port_stride <= highest_used_port) {
    skipped_blocks.push_back(GetBlock(node_count));
  }
  ++node_count;
}

Result<NodeFlags> LocalLayout::BuildNodeFlags(uint32_t index) const {
  if (GetLastPort() > std::numeric_limits<uint16_t>::max()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} nodes need the ports {} to {}; use a lower --port", node_count, port,
                     GetLastPort());
  }
  const Endpoint seed = GetSeedEndpoint(index);
  NodeFlags flags = {{"name", GetNodeName(index)}, {"data-dir", GetNodeDirectory(index)},
                     {"etcd", GetEtcdClientUrl()}, {"port", std::to_string(seed.port)},
                     {"bind", seed.host},          {"advertise", seed.host}};
  for (const auto& [name, value] : node_flags) {
    if (flags.emplace(name, value).second || (value == seed.host && flags[name] == value)) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "--{} is not allowed among the node flags, because `pinkv local` sets it",
                     name);
  }
  ASSIGN_OR_RETURN(const NodeConfiguration configuration, LoadNodeConfiguration(flags));
  if (configuration.thread_count == 0) {
    const size_t max_copy_count = (port_stride - kCopyPortOffset) / 2;
    flags["threads"] = std::to_string(std::min(CountAvailableCores(), max_copy_count));
  }
  // The nodes share one cgroup.
  const uint64_t share_bytes = AlignDown(GetAvailableMemoryBytes() / node_count, kMiB);
  if (!configuration.assigned_values.contains("memory") &&
      share_bytes < configuration.node.memory_bytes) {
    flags["memory"] = std::to_string(std::max(share_bytes, kMinMemoryBytes));
  }
  return flags;
}

Result<LocalLayout> LoadLocalLayout(const std::string& directory) {
  const std::string path = GetLayoutPath(directory);
  const auto text = ReadTextFile(path);
  if (!text && text.error().code == ErrorCode::kNotFound) {
    return MakeError(ErrorCode::kNotFound,
                     "{} holds no local cluster; `pinkv local up` creates one", directory);
  }
  RETURN_IF_ERROR(text);
  auto layout = ParseVersionedJson<LocalLayout>(*text, kLayoutFormatVersion);
  if (!layout) return MakeError(layout.error().code, "{}: {}", path, layout.error());
  layout->directory = directory;
  return layout;
}

Status SaveLocalLayout(const LocalLayout& layout) {
  return WriteTextFile(GetLayoutPath(layout.directory),
                       FormatVersionedJson(layout, kLayoutFormatVersion) + "\n");
}

Result<LocalLayout> ResolveLocalLayout(const std::string& directory,
                                       const LocalClusterRequest& request) {
  Result<LocalLayout> layout = LoadLocalLayout(directory);
  if (!layout && layout.error().code == ErrorCode::kNotFound) {
    layout = LocalLayout{.directory = directory};
    layout->port = request.port.value_or(layout->port);
    layout->node_count = request.node_count.value_or(layout->node_count);
    layout->shard_count = request.shard_count.value_or(layout->shard_count);
    layout->port_stride = ComputePortStride(layout->node_count, layout->shard_count);
  }
  RETURN_IF_ERROR(layout);
  RETURN_IF_ERROR(CheckUnchanged("port", request.port, layout->port));
  RETURN_IF_ERROR(CheckUnchanged("shards", request.shard_count, layout->shard_count));
  layout->node_count = std::max(layout->node_count, request.node_count.value_or(0));
  if (!request.node_flags.empty()) layout->node_flags = request.node_flags;
  for (auto& [name, value] : layout->node_flags) {
    if (name != kConfigFlag && !name.ends_with("-file")) continue;
    // Symbolic links stay, because a rotation may point them at other files.
    value = std::filesystem::absolute(value);
  }
  RETURN_IF_ERROR(layout->BuildNodeFlags(0));
  return layout;
}

}  // namespace pinkv
