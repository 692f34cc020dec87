#include "tools/cli/local_cluster.h"

#include <chrono>
#include <csignal>
#include <filesystem>
#include <functional>
#include <span>
#include <utility>
#include <vector>

#include "cluster/metadata/etcd_client.h"
#include "cluster/metadata/port_reservations.h"
#include "cluster/placement/initialization.h"
#include "node/admin/admin_client.h"
#include "node/admin/node_report.h"
#include "node/supervision/listen_retry.h"
#include "tools/cli/background_process.h"
#include "tools/cli/files.h"
#include "tools/cli/output.h"
#include "tools/cli/quantities.h"
#include "tools/cli/status_text.h"

namespace pinkv {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kStatusTimeout = 5s;
// The time for a process to exit after a signal, before the next stronger one.
constexpr Duration kExitTimeout = 10s;
// A node that was killed just before `start-node` may still be exiting.
constexpr Duration kRestartExitTimeout = 500ms;

// Returns a process that is still running after the timeout, or null.
const BackgroundProcess* WaitForAllExits(std::span<const BackgroundProcess> processes) {
  const auto deadline = std::chrono::steady_clock::now() + kExitTimeout;
  for (const BackgroundProcess& process : processes) {
    if (!process.WaitForExit(deadline - std::chrono::steady_clock::now())) return &process;
  }
  return nullptr;
}

// All nodes stop together, so a handover of primary roles would only take time.
Status StopProcesses(const LocalLayout& layout, std::span<const BackgroundProcess> processes) {
  for (const BackgroundProcess& process : processes) {
    process.SendSignal(process.data_directory() == layout.GetEtcdDirectory() ? SIGTERM : SIGQUIT);
    process.SendSignal(SIGCONT);
  }
  if (WaitForAllExits(processes) == nullptr) return {};
  for (const BackgroundProcess& process : processes) process.SendSignal(SIGKILL);
  const BackgroundProcess* running = WaitForAllExits(processes);
  if (running == nullptr) return {};
  return MakeError(ErrorCode::kTimeout, "process {} for {} is still running after SIGKILL",
                   running->id(), running->data_directory());
}

// The nodes have the same secrets and certificates, and `pinkv local` uses them too.
Result<NodeConfiguration> LoadSharedConfiguration(const LocalLayout& layout) {
  ASSIGN_OR_RETURN(const NodeFlags flags, layout.BuildNodeFlags(0));
  return LoadNodeConfiguration(flags);
}

// Starts processes, and stops them at destruction unless they were detached.
class Launcher {
 public:
  Launcher(Runtime& runtime, const LocalLayout& layout, NodeConfiguration configuration,
           Duration timeout)
      : runtime_(runtime),
        layout_(layout),
        configuration_(std::move(configuration)),
        timeout_(timeout) {}
  ~Launcher() {
    if (const Status status = StopProcesses(layout_, started_); !status)
      LogError("{}", status.error());
  }

  const NodeConfiguration& configuration() const { return configuration_; }
  AdminCredentials GetCredentials() const {
    return configuration_.node.security.GetNodeCredentials();
  }

  Status StartEtcd() {
    const std::string client_url = layout_.GetEtcdClientUrl();
    const std::string peer_url = "http://" + layout_.GetEtcdPeerEndpoint().ToString();
    // A single member has no election to lose, so a short election timeout only starts it sooner.
    std::vector<std::string> arguments = {"etcd",
                                          "--name=local",
                                          "--listen-client-urls=" + client_url,
                                          "--advertise-client-urls=" + client_url,
                                          "--listen-peer-urls=" + peer_url,
                                          "--initial-advertise-peer-urls=" + peer_url,
                                          "--initial-cluster=local=" + peer_url,
                                          "--heartbeat-interval=20",
                                          "--election-timeout=100",
                                          "--auto-compaction-mode=periodic",
                                          "--auto-compaction-retention=10m",
                                          "--logger=zap"};
    if (configuration_.etcd_uses_tls) {
      const SecuritySettings& security = configuration_.security;
      if (security.tls_cert_file.empty()) {
        return MakeError(ErrorCode::kInvalidArgument,
                         "--etcd-ca-file requires --tls-cert-file, which the local etcd presents");
      }
      arguments.insert(arguments.end(), {"--cert-file=" + security.tls_cert_file,
                                         "--key-file=" + security.tls_key_file});
      if (!security.etcd_cert_file.empty()) {
        arguments.insert(arguments.end(),
                         {"--client-cert-auth", "--trusted-ca-file=" + security.etcd_ca_file});
      }
    }
    Status status = StartProcess(std::move(arguments), layout_.GetEtcdDirectory());
    if (!status && status.error().code == ErrorCode::kNotFound) {
      status.error().message += "; install the package etcd-server";
    }
    return status;
  }

  Status StartNode(uint32_t index) {
    ASSIGN_OR_RETURN(const std::string executable, ResolvePath("/proc/self/exe"));
    ASSIGN_OR_RETURN(NodeFlags flags, layout_.BuildNodeFlags(index));
    flags.erase("data-dir");
    std::vector<std::string> arguments = {executable, "node"};
    for (const auto& [name, value] : flags) arguments.insert(arguments.end(), {"--" + name, value});
    return StartProcess(std::move(arguments), layout_.GetNodeDirectory(index));
  }

  // Repeats `check` until it succeeds. Fails on a timeout, or if a started process exits.
  Task<Status> WaitUntil(std::string description, std::function<Task<Status>()> check) {
    const MonotonicTime deadline = runtime_.Now() + timeout_;
    while (true) {
      const Status status = co_await check();
      for (const BackgroundProcess& process : started_) CO_RETURN_IF_ERROR(process.CheckRunning());
      if (status) co_return {};
      if (runtime_.Now() >= deadline) {
        co_return MakeError(
            ErrorCode::kTimeout, "timed out after {} waiting until {}: {}\nThe logs are in {}.",
            FormatDuration(timeout_), description, status.error(), layout_.directory);
      }
      co_await runtime_.Sleep(kPollInterval);
    }
  }

  // Waits until the node is registered and its view has reached `revision`.
  Task<Status> WaitForNode(uint32_t index, Revision revision) {
    const NodeRecord node{.name = LocalLayout::GetNodeName(index),
                          .seed_endpoint = layout_.GetSeedEndpoint(index)};
    co_return co_await WaitUntil(node.name + " is ready", [&]() -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const NodeReport report,
                          co_await FetchNodeReport(runtime_, node, GetCredentials()));
      if (report.revision >= revision) co_return {};
      co_return MakeError(ErrorCode::kUnavailable, "it has etcd revision {}, expected {}",
                          report.revision, revision);
    });
  }

  void DetachProcesses() { started_.clear(); }

 private:
  Status StartProcess(std::vector<std::string> arguments, const std::string& data_directory) {
    ASSIGN_OR_RETURN(auto process, BackgroundProcess::Start(std::move(arguments), data_directory));
    started_.push_back(std::move(process));
    return {};
  }

  Runtime& runtime_;
  const LocalLayout& layout_;
  NodeConfiguration configuration_;
  Duration timeout_;
  std::vector<BackgroundProcess> started_;
};

// Also ensures that no request is sent to another program that has the port.
Task<Status> CheckPortIsFree(Runtime& runtime, Endpoint endpoint) {
  CO_RETURN_IF_ERROR(co_await ListenWithRetry(runtime, std::move(endpoint)));
  co_return {};
}

// Returns the etcd revision at which the cluster is healthy.
Task<Result<Revision>> CheckHealth(Runtime& runtime, Endpoint seed, AdminCredentials credentials) {
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await CallAdminCommand(runtime, std::move(seed), {"status"},
                                                kStatusTimeout, std::move(credentials)));
  co_return ParseJson<Revision>(reply, [](const Json& status) -> Result<Revision> {
    if (status.at("healthy")) return status.at("revision").get<Revision>();
    return MakeError(ErrorCode::kUnavailable, "\n{}",
                     FormatClusterStatus(status, /*lists_all=*/false));
  });
}

Task<Status> StartStoppedProcesses(Runtime& runtime, const LocalLayout& layout,
                                   Launcher& launcher) {
  const bool is_etcd_stopped = !BackgroundProcess::Find(layout.GetEtcdDirectory());
  if (is_etcd_stopped) {
    CO_RETURN_IF_ERROR(co_await CheckPortIsFree(runtime, layout.GetEtcdClientEndpoint()));
    CO_RETURN_IF_ERROR(co_await CheckPortIsFree(runtime, layout.GetEtcdPeerEndpoint()));
  }
  std::vector<uint32_t> stopped_nodes;
  for (uint32_t index = 0; index < layout.node_count; ++index) {
    if (BackgroundProcess::Find(layout.GetNodeDirectory(index))) continue;
    CO_RETURN_IF_ERROR(co_await CheckPortIsFree(runtime, layout.GetSeedEndpoint(index)));
    stopped_nodes.push_back(index);
  }
  CO_RETURN_IF_ERROR(SaveLocalLayout(layout));
  if (is_etcd_stopped) CO_RETURN_IF_ERROR(launcher.StartEtcd());
  EtcdClient etcd(runtime, {layout.GetEtcdClientEndpoint()}, {},
                  launcher.configuration().etcd_credentials);
  CO_RETURN_IF_ERROR(co_await launcher.WaitUntil("etcd answers", [&]() -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await etcd.Get(GetRecordKey(ClusterRecord{})));
    co_return {};
  }));
  CO_RETURN_IF_ERROR(
      co_await InitializeCluster(runtime, etcd, layout.shard_count, layout.node_count));
  for (const uint32_t index : stopped_nodes) CO_RETURN_IF_ERROR(launcher.StartNode(index));
  co_return {};
}

Status CheckEtcdIsRunning(const LocalLayout& layout) {
  if (BackgroundProcess::Find(layout.GetEtcdDirectory())) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "etcd is not running; start it with `pinkv local up --dir {}`",
                   layout.directory);
}

// Of all that a copy has ever had; 0 if there is none.
Task<Result<uint32_t>> FindHighestCopyPort(Runtime& runtime, const LocalLayout& layout) {
  CO_RETURN_IF_ERROR(CheckEtcdIsRunning(layout));
  CO_ASSIGN_OR_RETURN(const NodeConfiguration configuration, LoadSharedConfiguration(layout));
  EtcdClient etcd(runtime, {layout.GetEtcdClientEndpoint()}, {}, configuration.etcd_credentials);
  CO_ASSIGN_OR_RETURN(const auto ports,
                      co_await PortReservations::Fetch(etcd, layout.GetSeedEndpoint(0).host));
  co_return ports.entries().empty() ? 0 : ports.entries().rbegin()->client_port + 1;
}

Task<Status> StartOneNode(Runtime& runtime, const LocalLayout& layout, uint32_t index,
                          Duration timeout) {
  // A node with saved records starts without etcd.
  if (!std::filesystem::exists(layout.GetNodeDirectory(index) + "/metadata")) {
    CO_RETURN_IF_ERROR(CheckEtcdIsRunning(layout));
  }
  CO_ASSIGN_OR_RETURN(const NodeConfiguration configuration, LoadSharedConfiguration(layout));
  CO_RETURN_IF_ERROR(co_await CheckPortIsFree(runtime, layout.GetSeedEndpoint(index)));
  CO_RETURN_IF_ERROR(SaveLocalLayout(layout));
  Launcher launcher(runtime, layout, configuration, timeout);
  CO_RETURN_IF_ERROR(launcher.StartNode(index));
  CO_RETURN_IF_ERROR(co_await launcher.WaitForNode(index, /*revision=*/1));
  launcher.DetachProcesses();
  co_return {};
}

std::string FormatClientFlags(const NodeConfiguration& configuration) {
  const NodeSecurity& security = configuration.node.security;
  std::string flags;
  if (security.client_tls) flags += " --tls --cacert " + configuration.security.tls_ca_file;
  if (security.RequiresAuthentication()) flags += " --user admin --askpass";
  return flags;
}

struct LockedLayout {
  FileDescriptor lock;
  LocalLayout layout;
};

Result<LockedLayout> LockAndLoadLayout(const std::string& directory, Duration timeout) {
  ASSIGN_OR_RETURN(const std::string path, ResolvePath(directory));
  ASSIGN_OR_RETURN(FileDescriptor lock, LockPath(path, timeout));
  ASSIGN_OR_RETURN(LocalLayout layout, LoadLocalLayout(path));
  return LockedLayout{std::move(lock), std::move(layout)};
}

}  // namespace

Task<Status> StartLocalCluster(Runtime& runtime, std::string directory, LocalClusterRequest request,
                               Duration timeout) {
  CO_ASSIGN_OR_RETURN(directory, ResolvePath(directory));
  CO_RETURN_IF_ERROR(co_await runtime.file_system().CreateDirectories(directory));
  CO_ASSIGN_OR_RETURN(const FileDescriptor lock, LockPath(directory, timeout));
  CO_ASSIGN_OR_RETURN(const LocalLayout layout, ResolveLocalLayout(directory, request));
  CO_ASSIGN_OR_RETURN(const NodeConfiguration configuration, LoadSharedConfiguration(layout));
  Launcher launcher(runtime, layout, configuration, timeout);
  CO_RETURN_IF_ERROR(co_await StartStoppedProcesses(runtime, layout, launcher));
  Revision revision = 0;
  CO_RETURN_IF_ERROR(co_await launcher.WaitUntil("the cluster is healthy", [&]() -> Task<Status> {
    CO_ASSIGN_OR_RETURN(revision, co_await CheckHealth(runtime, layout.GetSeedEndpoint(0),
                                                       launcher.GetCredentials()));
    co_return {};
  }));
  for (uint32_t index = 0; index < layout.node_count; ++index) {
    CO_RETURN_IF_ERROR(co_await launcher.WaitForNode(index, revision));
  }
  launcher.DetachProcesses();
  PrintText(
      stdout,
      "The cluster is up: {} nodes, {} shards, ports {} to {}.\nConnect with: redis-cli -c -p "
      "{}{}\n",
      layout.node_count, layout.shard_count, layout.port, layout.GetLastPort(), layout.port,
      FormatClientFlags(configuration));
  co_return {};
}

Task<Status> AddLocalNode(Runtime& runtime, std::string directory, Duration timeout) {
  CO_ASSIGN_OR_RETURN(LockedLayout locked, LockAndLoadLayout(directory, timeout));
  const uint32_t index = locked.layout.node_count;
  CO_ASSIGN_OR_RETURN(const uint32_t highest_port,
                      co_await FindHighestCopyPort(runtime, locked.layout));
  locked.layout.AddNode(highest_port);
  CO_RETURN_IF_ERROR(co_await StartOneNode(runtime, locked.layout, index, timeout));
  PrintText(stdout, "{}\n", LocalLayout::GetNodeName(index));
  co_return {};
}

Task<Status> StartLocalNode(Runtime& runtime, std::string directory, std::string name,
                            Duration timeout) {
  CO_ASSIGN_OR_RETURN(const LockedLayout locked, LockAndLoadLayout(directory, timeout));
  const LocalLayout& layout = locked.layout;
  for (uint32_t index = 0; index < layout.node_count; ++index) {
    if (LocalLayout::GetNodeName(index) != name) continue;
    const auto process = BackgroundProcess::Find(layout.GetNodeDirectory(index));
    if (!process || process->WaitForExit(kRestartExitTimeout)) {
      CO_RETURN_IF_ERROR(co_await StartOneNode(runtime, layout, index, timeout));
    }
    PrintText(stdout, "Node {} is running at {}.\n", name,
              layout.GetSeedEndpoint(index).ToString());
    co_return {};
  }
  co_return MakeError(ErrorCode::kNotFound, "there is no node {:?}; the nodes are n1 to n{}", name,
                      layout.node_count);
}

Status StopLocalCluster(const std::string& directory, Duration timeout) {
  ASSIGN_OR_RETURN(const LockedLayout locked, LockAndLoadLayout(directory, timeout));
  const LocalLayout& layout = locked.layout;
  std::vector<BackgroundProcess> processes;
  for (uint32_t index = 0; index <= layout.node_count; ++index) {
    auto process = BackgroundProcess::Find(
        index < layout.node_count ? layout.GetNodeDirectory(index) : layout.GetEtcdDirectory());
    if (process) processes.push_back(std::move(*process));
  }
  RETURN_IF_ERROR(StopProcesses(layout, processes));
  PrintText(stdout, "Stopped {} processes. The data remains in {}.\n", processes.size(),
            layout.directory);
  return {};
}

}  // namespace pinkv
