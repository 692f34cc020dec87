// The nodes, ports and settings of a local cluster, kept in DIR/cluster.json.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "tools/cli/node_configuration.h"

namespace pinkv {

// The arguments of `pinkv local up`. An absent one keeps its stored value, or takes its default.
struct LocalClusterRequest {
  std::optional<uint32_t> node_count;
  std::optional<uint32_t> shard_count;
  std::optional<uint32_t> port;
  NodeFlags node_flags;
};

// The ports from `port` upward form blocks of `port_stride`, and each node has the next block that
// is not skipped. etcd has port + 1 and port + 2.
struct LocalLayout {
  std::string directory;  // Absolute. Not stored.
  uint16_t port = 7000;
  uint32_t port_stride = 0;
  uint32_t node_count = 4;
  uint32_t shard_count = 4;
  NodeFlags node_flags;
  std::vector<uint32_t> skipped_blocks;  // Ascending. Copies of earlier nodes have ports in them.

  static std::string GetNodeName(uint32_t index) { return fmt::format("n{}", index + 1); }
  std::string GetNodeDirectory(uint32_t index) const {
    return directory + "/" + GetNodeName(index);
  }
  std::string GetEtcdDirectory() const { return directory + "/etcd"; }
  Endpoint GetSeedEndpoint(uint32_t index) const {
    return GetEndpoint(GetBlock(index) * port_stride);
  }
  Endpoint GetEtcdClientEndpoint() const { return GetEndpoint(1); }
  std::string GetEtcdClientUrl() const {
    return (node_flags.contains("etcd-ca-file") ? "https://" : "http://") +
           GetEtcdClientEndpoint().ToString();
  }
  Endpoint GetEtcdPeerEndpoint() const { return GetEndpoint(2); }
  Endpoint GetEndpoint(uint32_t port_offset) const {
    return {"127.0.0.1", static_cast<uint16_t>(port + port_offset)};
  }
  uint32_t GetLastPort() const { return port + (GetBlock(node_count - 1) + 1) * port_stride - 1; }
  uint32_t GetBlock(uint32_t index) const;

  // Adds a node whose ports are all above `highest_used_port`.
  void AddNode(uint32_t highest_used_port);

  // All flags of one node. Fails if they are invalid, or if the ports exceed 65535.
  Result<NodeFlags> BuildNodeFlags(uint32_t index) const;
};

// Fails with kNotFound if `directory` holds no local cluster.
Result<LocalLayout> LoadLocalLayout(const std::string& directory);
Status SaveLocalLayout(const LocalLayout& layout);

// The stored layout, or a new one, with `request` applied. The port and the shard count of a stored
// layout cannot change, and its node count cannot decrease.
Result<LocalLayout> ResolveLocalLayout(const std::string& directory,
                                       const LocalClusterRequest& request);

}  // namespace pinkv
