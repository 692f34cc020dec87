#include "tools/cli/node_configuration.h"

#include <arpa/inet.h>

#define TOML_EXCEPTIONS 0
// Some assertions of toml++ 3.3 fail on invalid input that the parser then reports. NDEBUG would
// turn them into assumptions.
#define TOML_ASSERT(expression) static_assert(true)
#include <absl/strings/ascii.h>
#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <sstream>
#include <utility>

#include "cluster/metadata/etcd_client.h"
#include "runtime/posix/posix_network.h"
#include "server/pubsub/key_event_classes.h"
#include "tools/cli/files.h"
#include "tools/cli/quantities.h"
#include "tools/cli/resource_limits.h"

namespace pinkv {
namespace {

constexpr size_t kMaxNameLength = 63;
constexpr uint64_t kMaxSizeBytes = kMiB * kGiB;
constexpr auto kLogLevelNames =
    std::to_array<std::string_view>({"debug", "info", "warning", "error"});

// Stores `value` in `target` if it is within [minimum, maximum].
template <typename T, typename Target>
Status AssignInRange(Target& target, const Result<T>& value, std::type_identity_t<T> minimum,
                     std::type_identity_t<T> maximum,
                     std::string (*format)(std::type_identity_t<T>)) {
  RETURN_IF_ERROR(value);
  if (*value < minimum || *value > maximum) {
    return MakeError(ErrorCode::kInvalidArgument, "expected {} to {}, got {}", format(minimum),
                     format(maximum), format(*value));
  }
  target = static_cast<Target>(*value);
  return {};
}

Status AssignName(std::string& target, const std::string& value) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("._-").contains(byte);
  };
  if (value.empty() || value.size() > kMaxNameLength || !std::ranges::all_of(value, is_allowed)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected 1 to {} letters, digits, dots, dashes or underscores, got {:?}",
                     kMaxNameLength, value);
  }
  target = value;
  return {};
}

Status AssignHost(std::string& target, const std::string& value) {
  const auto endpoint = ParseEndpoint(value + ":0");
  if (!endpoint || std::ranges::count(value, ':') == 1 || endpoint->host.contains(']')) {
    return MakeError(ErrorCode::kInvalidArgument, "expected a host without a port, got {:?}",
                     value);
  }
  target = endpoint->host;
  return {};
}

using Value = const std::string&;
using Output = NodeConfiguration&;

constexpr auto kSettings = std::to_array<SettingDefinition>({
    {"name", "NAME", "Unique name of this node (required)",
     [](Value value, Output output) { return AssignName(output.node.name, value); }},
    {"data-dir", "DIR", "Directory for this node's data (required)",
     [](Value value, Output output) -> Status {
       ASSIGN_OR_RETURN(output.node.data_directory, ResolvePath(value));
       return {};
     }},
    {"etcd", "URL[,URL]", "Client URLs of the etcd members (required)",
     [](Value value, Output output) -> Status {
       ASSIGN_OR_RETURN(output.etcd_endpoints, ParseEtcdUrls(value));
       output.etcd_uses_tls = HasHttpsScheme(value);
       return {};
     }},
    {"port", "PORT", "Seed port; shard copies use the ports from PORT+10 upward (required)",
     [](Value value, Output output) {
       return AssignInRange(output.node.port, ParseCount(value), 1, 65534 - kCopyPortOffset,
                            std::to_string);
     }},
    {"bind", "ADDR", "Address to listen on (default: 127.0.0.1)",
     [](Value value, Output output) { return AssignHost(output.node.bind_address, value); }},
    {"metrics-bind", "ADDR", "Address of /metrics and /health, at port + 9 (default: 127.0.0.1)",
     [](Value value, Output output) {
       return AssignHost(output.node.metrics_bind_address, value);
     }},
    {"advertise", "HOST", "Host that clients and peers connect to (default: the bind address)",
     [](Value value, Output output) { return AssignHost(output.node.advertised_host, value); }},
    {"zone", "ZONE", "Failure domain; a shard's copies are placed in different zones",
     [](Value value, Output output) { return AssignName(output.node.zone, value); }},
    {"host-id", "ID", "Nodes with one id are one host (default: those of one address or kernel)",
     [](Value value, Output output) { return AssignName(output.node.host_id, value); },
     "PINKV_HOST_ID"},
    {"threads", "N", "Most threads that run event loops (default: one per available core)",
     [](Value value, Output output) {
       return AssignInRange(output.thread_count, ParseCount(value), 1, 1024, std::to_string);
     }},
    {"send-threads", "N", "Threads that send for a saturated event loop (default: 3)",
     [](Value value, Output output) {
       return AssignInRange(output.send_thread_count, ParseCount(value), 0, 16, std::to_string);
     }},
    {"memory", "SIZE",
     "Memory limit of the process (default: 2GiB, or 85% of a lower cgroup limit)",
     [](Value value, Output output) {
       return AssignInRange(output.node.memory_bytes, ParseSize(value), kMinMemoryBytes,
                            kMaxSizeBytes, FormatSize);
     }},
    {"max-clients", "N", "Most client connections of each port (default: 10000)",
     [](Value value, Output output) {
       return AssignInRange(output.node.max_client_count, ParseCount(value), 1, 1'000'000,
                            std::to_string);
     }},
    {"lease-cap", "SIZE",
     "Limit on disk space that only leases keep in use (default: a tenth of the disk, at least "
     "10GiB)",
     [](Value value, Output output) {
       return AssignInRange(output.node.lease_cap_bytes, ParseSizeLimit(value), 0, kMaxSizeBytes,
                            FormatSize);
     }},
    {"commit-interval", "DURATION",
     "Time for which a busy primary collects requests (default: 1ms)",
     [](Value value, Output output) {
       return AssignInRange(output.node.group_commit.interval, ParseDuration(value), 0ms, 20ms,
                            FormatDuration);
     }},
    {"wakeup-interval", "DURATION",
     "Time for which a busy event loop lets requests accumulate (default: 2ms)",
     [](Value value, Output output) {
       return AssignInRange(output.wakeup_interval, ParseDuration(value), 0ms, 5ms, FormatDuration);
     }},
    {"group-commit", "MODE",
     "adaptive, or fixed to always wait for the interval (default: adaptive)",
     [](Value value, Output output) -> Status {
       output.node.group_commit.is_adaptive = value == "adaptive";
       if (value == "adaptive" || value == "fixed") return {};
       return MakeError(ErrorCode::kInvalidArgument, "expected adaptive or fixed, got {:?}", value);
     }},
    {"checkpoint-interval", "DURATION", "Time between the checkpoints of a copy (default: 120s)",
     [](Value value, Output output) {
       return AssignInRange(output.node.checkpoint_interval, ParseDuration(value), 10ms, 24h,
                            FormatDuration);
     }},
    {"scrub-interval", "DURATION", "Time in which a copy verifies all its files (default: 168h)",
     [](Value value, Output output) {
       return AssignInRange(output.node.scrub_interval, ParseDuration(value), 1s, 8760h,
                            FormatDuration);
     }},
    {"notify-keyspace-events", "FLAGS",
     "Keyspace events to publish until a CONFIG SET (default: none)",
     [](Value value, Output output) -> Status {
       ASSIGN_OR_RETURN(const KeyEventClasses classes, KeyEventClasses::Parse(value));
       output.node.keyspace_events = classes.ToString();
       return {};
     }},
    {"repair-delay", "DURATION",
     "Time after which an unreachable node's copies are rebuilt elsewhere (default: 10m)",
     [](Value value, Output output) {
       return AssignInRange(output.node.repair_delay, ParseDuration(value), 1s, 8760h,
                            FormatDuration);
     }},
    {"primary-spread-delay", "DURATION",
     "Time after a shard's last change until its primary may be moved for balance (default: 10m)",
     [](Value value, Output output) {
       return AssignInRange(output.node.primary_spread_delay, ParseDuration(value), 1s, 8760h,
                            FormatDuration);
     }},
    {"segment-size", "SIZE", "Size of a log segment, rounded up to 4KiB (default: 64MiB)",
     [](Value value, Output output) -> Status {
       uint64_t& size = output.node.segment_size_bytes;
       RETURN_IF_ERROR(AssignInRange(size, ParseSize(value), 64 * kKiB, kGiB, FormatSize));
       size = AlignUp(size, kBlockSize);
       return {};
     }},
    {"max-transfer-rate", "SIZE",
     "Bytes per second for syncs and migrations (default: 0, no ceiling)",
     [](Value value, Output output) {
       return AssignInRange(output.node.max_transfer_bytes_per_second, ParseRate(value), 0,
                            kMaxSizeBytes, FormatSize);
     }},
    {"min-transfer-rate", "SIZE",
     "Bytes per second that syncs and migrations get at any commit latency (default: 0)",
     [](Value value, Output output) {
       return AssignInRange(output.node.min_transfer_bytes_per_second, ParseRate(value), 0,
                            kMaxSizeBytes, FormatSize);
     }},
    {"sync-group-size", "SIZE",
     "Most data that a sync takes under one lease (default: 0, from lease-cap and segment-size)",
     [](Value value, Output output) {
       return AssignInRange(output.node.sync_group_bytes, ParseSize(value), 0, kMaxSizeBytes,
                            FormatSize);
     }},
    {"log-level", "LEVEL", "debug, info, warning or error (default: info)",
     [](Value value, Output output) -> Status {
       const auto* name = std::ranges::find(kLogLevelNames, value);
       if (name == kLogLevelNames.end()) {
         return MakeError(ErrorCode::kInvalidArgument, "expected one of {}, got {:?}",
                          fmt::join(kLogLevelNames, ", "), value);
       }
       output.log_level = static_cast<LogLevel>(name - kLogLevelNames.begin());
       return {};
     }},
    {"insecure", "", "Allow plaintext ports and etcd beyond loopback (or PINKV_INSECURE=true)",
     [](Value value, Output output) -> Status {
       output.is_insecure = value == "true";
       if (value == "true" || value == "false") return {};
       return MakeError(ErrorCode::kInvalidArgument, "expected true or false, got {:?}", value);
     },
     "PINKV_INSECURE"},
});

struct Assignment {
  std::string name;
  std::optional<std::string> value;  // nullopt for an unsupported TOML type.
  std::string origin;
};

std::optional<std::string> ConvertToText(const toml::node& node) {
  if (node.is_string()) return node.as_string()->get();
  if (node.is_integer()) return std::to_string(node.as_integer()->get());
  return std::nullopt;
}

bool IsBooleanSetting(std::string_view name) {
  const auto* setting = std::ranges::find(kSettings, name, &SettingDefinition::name);
  return setting != kSettings.end() && setting->value_name.empty();
}

std::vector<Assignment> ReadEnvironment() {
  std::vector<Assignment> assignments;
  for (const SettingDefinition& setting : kSettings) {
    if (setting.environment_variable == nullptr) continue;
    if (const char* value = std::getenv(setting.environment_variable)) {
      assignments.push_back({std::string(setting.name), value, setting.environment_variable});
    }
  }
  return assignments;
}

Result<std::vector<Assignment>> ReadConfigurationFile(SettingFiles& files,
                                                      const std::string& path) {
  const Result<std::string>& text = files.Read(path);
  const Status status = text ? CheckByteEncoding(*text) : std::unexpected(text.error());
  if (!status) return MakeLoadError("settings", path, status.error().message);
  // toml++ recurses for each part of a dotted key, without a limit.
  constexpr ptrdiff_t kMaxDotCount = 5000;
  if (std::ranges::count(*text, '.') > kMaxDotCount) {
    return MakeLoadError("settings", path, fmt::format("it has more than {} dots", kMaxDotCount));
  }
  const toml::parse_result document = toml::parse(*text);
  if (!document) {
    return MakeError(ErrorCode::kInvalidArgument,
                     R"({}:{}: invalid TOML: {}; a setting has the form name = "value")", path,
                     document.error().source().begin.line, document.error().description());
  }
  std::vector<Assignment> assignments;
  for (const auto& [key, node] : document.table()) {
    std::optional<std::string> value = ConvertToText(node);
    if (node.is_boolean() && IsBooleanSetting(key.str()))
      value = fmt::to_string(node.as_boolean()->get());
    if (key == "etcd" && node.is_array() && node.is_homogeneous<std::string>()) {
      std::vector<std::string> urls;
      for (const toml::node& url : *node.as_array()) urls.push_back(url.as_string()->get());
      value = fmt::format("{}", fmt::join(urls, ","));
    }
    assignments.push_back({std::string(key.str()), std::move(value),
                           fmt::format("{}:{}: {:?}", path, key.source().begin.line, key.str())});
  }
  return assignments;
}

Status ApplyAssignment(const Assignment& assignment, NodeConfiguration& configuration) {
  const auto* setting = std::ranges::find(kSettings, assignment.name, &SettingDefinition::name);
  const auto* security_setting =
      std::ranges::find(kSecuritySettings, assignment.name, &SecuritySettingDefinition::name);
  if (setting == kSettings.end() && security_setting == kSecuritySettings.end()) {
    std::array<std::string_view, kSettings.size() + kSecuritySettings.size()> names;
    std::ranges::transform(kSettings, names.begin(), &SettingDefinition::name);
    std::ranges::transform(kSecuritySettings, names.begin() + kSettings.size(),
                           &SecuritySettingDefinition::name);
    return MakeError(ErrorCode::kInvalidArgument, "unknown setting, expected one of {}",
                     fmt::join(names, ", "));
  }
  if (!assignment.value)
    return MakeError(ErrorCode::kInvalidArgument, "expected a string or an integer");
  if (IsPathSetting(assignment.name)) RETURN_IF_ERROR(CheckPathSyntax(*assignment.value));
  if (setting != kSettings.end()) return setting->apply(*assignment.value, configuration);
  // An unset shell variable must not turn a protection off.
  if (assignment.value->empty())
    return MakeError(ErrorCode::kInvalidArgument, "the value is empty");
  configuration.security.*security_setting->member = *assignment.value;
  return {};
}

// ParseSizeLimit and ParseRate require a unit for a small value.
void InsertSizeLimit(toml::table& table, std::string_view name, uint64_t bytes) {
  if (bytes >= kMinSizeWithoutUnit) {
    table.insert(name, static_cast<int64_t>(bytes));
  } else {
    table.insert(name, fmt::format("{}B", bytes));
  }
}

bool IsWildcardAddress(const std::string& host) {
  in_addr ipv4{};
  if (inet_aton(host.c_str(), &ipv4) != 0) return ipv4.s_addr == INADDR_ANY;
  in6_addr ipv6{};
  if (inet_pton(AF_INET6, host.substr(0, host.find('%')).c_str(), &ipv6) != 1) return host.empty();
  return IN6_IS_ADDR_UNSPECIFIED(&ipv6) ||
         (IN6_IS_ADDR_V4MAPPED(&ipv6) && ipv6.s6_addr32[3] == INADDR_ANY);
}

// A power loss would empty every such copy at once, which no quorum survives.
Status CheckDirectoryIsPersistent(const NodeOptions& node) {
  ASSIGN_OR_RETURN(const bool is_in_memory, IsOnMemoryFileSystem(node.data_directory));
  if (!is_in_memory) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "--data-dir {} is on a tmpfs or ramfs, which loses acknowledged writes at a "
                   "reboot; a node that binds beyond loopback ({}) requires a disk",
                   node.data_directory, node.bind_address);
}

}  // namespace

std::span<const SettingDefinition> GetSettingDefinitions() { return kSettings; }

Result<NodeConfiguration> ParseNodeSettings(const NodeFlags& flags, SettingFiles& files) {
  std::vector<Assignment> assignments = ReadEnvironment();
  if (flags.contains(kConfigFlag)) {
    ASSIGN_OR_RETURN(const auto entries, ReadConfigurationFile(files, flags.at(kConfigFlag)));
    assignments.insert(assignments.end(), entries.begin(), entries.end());
  }
  for (const auto& [name, value] : flags) {
    if (name != kConfigFlag) assignments.push_back({name, value, "--" + name});
  }
  NodeConfiguration configuration;
  for (const Assignment& assignment : assignments) {
    if (const Status status = ApplyAssignment(assignment, configuration); !status) {
      return MakeError(ErrorCode::kInvalidArgument, "{}: {}", assignment.origin, status.error());
    }
    configuration.assigned_values[assignment.name] = *assignment.value;
  }
  for (const char* name : {"name", "data-dir", "etcd", "port"}) {
    if (!configuration.assigned_values.contains(name)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "--{} is required, as a flag or in the configuration file", name);
    }
  }
  NodeOptions& node = configuration.node;
  if (!configuration.assigned_values.contains("memory")) {
    node.memory_bytes = std::clamp(GetAvailableMemoryBytes(), kMinMemoryBytes, node.memory_bytes);
  }
  if (!configuration.assigned_values.contains("advertise"))
    node.advertised_host = node.bind_address;
  if (IsWildcardAddress(node.advertised_host)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "clients cannot connect to {}; set --advertise to this machine's address",
                     node.advertised_host);
  }
  return configuration;
}

Result<NodeConfiguration> LoadNodeConfiguration(const NodeFlags& flags, SettingFiles& files) {
  ASSIGN_OR_RETURN(NodeConfiguration configuration, ParseNodeSettings(flags, files));
  const SecuritySettings& settings = configuration.security;
  ASSIGN_OR_RETURN(configuration.node.security,
                   LoadNodeSecurity(settings, configuration.node, files));
  ASSIGN_OR_RETURN(configuration.etcd_credentials,
                   LoadEtcdCredentials(settings, configuration.etcd_uses_tls, files));
  if (IsLoopbackHost(configuration.node.bind_address)) return configuration;
  if (!configuration.is_insecure) {
    RETURN_IF_ERROR(CheckEncryption(settings, configuration.node, configuration.etcd_credentials));
  }
  RETURN_IF_ERROR(CheckDirectoryIsPersistent(configuration.node));
  return configuration;
}

Result<NodeConfiguration> LoadNodeConfiguration(const NodeFlags& flags) {
  SettingFiles files;
  return LoadNodeConfiguration(flags, files);
}

std::string FormatNodeConfiguration(const NodeConfiguration& configuration) {
  const NodeOptions& node = configuration.node;
  toml::array urls;
  for (const Endpoint& endpoint : configuration.etcd_endpoints)
    urls.push_back((configuration.etcd_uses_tls ? "https://" : "http://") + endpoint.ToString());
  toml::table table{
      {"name", node.name},
      {"data-dir", node.data_directory},
      {"etcd", urls},
      {"port", node.port},
      {"bind", node.bind_address},
      {"advertise", node.advertised_host},
      {"send-threads", static_cast<int64_t>(configuration.send_thread_count)},
      {"memory", static_cast<int64_t>(node.memory_bytes)},
      {"max-clients", static_cast<int64_t>(node.max_client_count)},
      {"commit-interval", fmt::format("{:f}ms", node.group_commit.interval / 1.0ms)},
      {"wakeup-interval", fmt::format("{:f}ms", configuration.wakeup_interval / 1.0ms)},
      {"group-commit", node.group_commit.is_adaptive ? "adaptive" : "fixed"},
      {"checkpoint-interval", fmt::format("{}ms", node.checkpoint_interval / 1ms)},
      {"scrub-interval", fmt::format("{}ms", node.scrub_interval / 1ms)},
      {"repair-delay", fmt::format("{}ms", node.repair_delay / 1ms)},
      {"primary-spread-delay", fmt::format("{}ms", node.primary_spread_delay / 1ms)},
      {"metrics-bind", node.metrics_bind_address},
      {"segment-size", static_cast<int64_t>(node.segment_size_bytes)},
      {"log-level", kLogLevelNames.at(std::to_underlying(configuration.log_level))}};
  if (node.lease_cap_bytes) InsertSizeLimit(table, "lease-cap", *node.lease_cap_bytes);
  InsertSizeLimit(table, "max-transfer-rate", node.max_transfer_bytes_per_second);
  InsertSizeLimit(table, "min-transfer-rate", node.min_transfer_bytes_per_second);
  InsertSizeLimit(table, "sync-group-size", node.sync_group_bytes);
  if (!node.zone.empty()) table.insert("zone", node.zone);
  if (!node.keyspace_events.empty()) table.insert("notify-keyspace-events", node.keyspace_events);
  if (configuration.is_insecure) table.insert("insecure", true);
  if (!node.host_id.empty()) table.insert("host-id", node.host_id);
  if (configuration.thread_count > 0)
    table.insert("threads", static_cast<int64_t>(configuration.thread_count));
  for (const SecuritySettingDefinition& setting : kSecuritySettings) {
    const std::string& value = configuration.security.*setting.member;
    if (!value.empty()) table.insert(setting.name, value);
  }
  return (std::ostringstream() << table << '\n').str();
}

}  // namespace pinkv
