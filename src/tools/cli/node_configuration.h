// The settings of `pinkv node`. A flag and a key of the configuration file have the same name.
#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/logging.h"
#include "node/loops/node_options.h"
#include "runtime/async/network.h"
#include "tools/cli/security_settings.h"

namespace pinkv {

inline constexpr uint64_t kMinMemoryBytes = 32 * kMiB;

struct NodeConfiguration {
  NodeOptions node;
  std::vector<Endpoint> etcd_endpoints;
  bool etcd_uses_tls = false;
  bool is_insecure = false;   // Skips CheckEncryption.
  SecuritySettings security;  // `node.security` and `etcd_credentials` are loaded from it.
  EtcdCredentials etcd_credentials;
  size_t thread_count = 0;         // 0 means one per core.
  Duration wakeup_interval = 2ms;  // Of the InputTick.
  size_t send_thread_count = 3;    // Per event loop. See IoOffload.
  LogLevel log_level = LogLevel::kInfo;
  // The text of each setting that the file or a flag has assigned.
  std::map<std::string, std::string> assigned_values;
};

struct SettingDefinition {
  std::string_view name;
  std::string_view value_name;  // Empty for a boolean.
  std::string_view description;
  Status (*apply)(const std::string& value, NodeConfiguration& configuration);
  const char* environment_variable = nullptr;
};

// Values by flag name, without the leading dashes.
using NodeFlags = std::map<std::string, std::string>;
// The flag that names the configuration file. It is not a setting.
inline constexpr const char* kConfigFlag = "config";

// All settings except kSecuritySettings.
std::span<const SettingDefinition> GetSettingDefinitions();

// Flags override the file, which overrides the environment. An error names the setting and where it
// came from. It leaves `node.security` and `etcd_credentials` empty.
Result<NodeConfiguration> ParseNodeSettings(const NodeFlags& flags, SettingFiles& files);
// ParseNodeSettings, followed by loading the secrets and certificates, and by the checks of a node
// that binds beyond loopback.
Result<NodeConfiguration> LoadNodeConfiguration(const NodeFlags& flags, SettingFiles& files);
Result<NodeConfiguration> LoadNodeConfiguration(const NodeFlags& flags);

// A configuration file with the same effect.
std::string FormatNodeConfiguration(const NodeConfiguration& configuration);

}  // namespace pinkv
