#include "cluster/placement/initialization.h"
#include "node/supervision/etcd_restore_check.h"
#include "runtime/async/combinators.h"
#include "runtime/uring/uring_runtime.h"
#include "tools/cli/node_process.h"
#include "tools/cli/output.h"
#include "tools/cli/subcommands.h"

namespace pinkv {
namespace {

constexpr Duration kEtcdCheckTimeout = 5s;

struct NodeArguments {
  NodeFlags node_flags;
  bool checks_only = false;
  std::optional<uint32_t> shard_count;
  std::optional<uint32_t> node_count = 0;
};

// An etcd that does not answer is no fault of the settings, and must not fail a reload.
Task<Status> CheckEtcdPermission(Runtime& runtime, const NodeConfiguration& configuration) {
  if (!configuration.security.HasEtcdIdentity()) co_return {};
  const EtcdTimeouts timeouts;
  EtcdLogin login(runtime, configuration.etcd_endpoints, timeouts, configuration.etcd_credentials);
  EtcdClient etcd(runtime, configuration.etcd_endpoints, timeouts, configuration.etcd_credentials);
  Status status = co_await WithTimeout(runtime, kEtcdCheckTimeout, login.CheckCredentials());
  if (status) {
    status = co_await WithTimeout(runtime, kEtcdCheckTimeout, CheckEtcdStatusPermission(etcd));
  }
  if (status || status.error().code == ErrorCode::kInvalidArgument) co_return status;
  PrintText(stderr, "pinkv: warning: cannot check the permissions in etcd: {}\n", status.error());
  co_return {};
}

void DefineNodeCommand(CommandRegistry& registry, NodeArguments& arguments) {
  CLI::App& command =
      registry.AddCommand(registry.application(), "node", "Run a node", [&]() -> Status {
        if (!arguments.checks_only) return RunNodeProcess(arguments.node_flags);
        ASSIGN_OR_RETURN(const NodeConfiguration configuration,
                         LoadNodeConfiguration(arguments.node_flags));
        ASSIGN_OR_RETURN(const auto runtime, UringRuntime::Create());
        RETURN_IF_ERROR(runtime->RunTask(CheckEtcdPermission(*runtime, configuration)));
        PrintText(stdout, "{}", FormatNodeConfiguration(configuration));
        return {};
      });
  AddNodeFlags(command, arguments.node_flags);
  command.add_flag(
      "--check", arguments.checks_only,
      "Validate the settings, io_uring and the permissions in etcd, print the settings, then exit");
}

void PrintInitialization(const Initialization& initialization, uint32_t requested_node_count) {
  const ClusterRecord& cluster = initialization.cluster;
  if (!initialization.is_new) {
    const bool is_count_ignored =
        requested_node_count != 0 && requested_node_count != cluster.initial_node_count;
    PrintText(
        stdout,
        "This etcd already holds a cluster, and its settings are unchanged{}. Another cluster "
        "needs another etcd.\n",
        is_count_ignored ? fmt::format(": --nodes {} is ignored", requested_node_count) : "");
  }
  PrintText(stdout,
            "The cluster has {} shards. They are placed once at least {} nodes are running.\n",
            cluster.initial_shard_count, GetRequiredNodeCount(cluster));
}

void DefineInitCommand(CommandRegistry& registry, NodeArguments& arguments) {
  CLI::App& command = registry.AddEtcdCommand(
      "init", "Create a cluster in etcd",
      [&](Runtime& runtime, MetadataStore& etcd) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const Initialization initialization,
                            co_await InitializeCluster(runtime, etcd, *arguments.shard_count,
                                                       *arguments.node_count));
        PrintInitialization(initialization, *arguments.node_count);
        co_return {};
      });
  AddCountOption(command, "--shards", arguments.shard_count, 1, kMaxShardCount, "Number of shards")
      ->required();
  AddCountOption(command, "--nodes", arguments.node_count, kCopiesPerShard, kMaxNodeCount,
                 "Place the shards when this many nodes are registered (default: 3 s after the "
                 "last registration)");
}

}  // namespace

void DefineNodeSubcommands(CommandRegistry& registry) {
  auto& arguments = registry.CreateArguments<NodeArguments>();
  DefineNodeCommand(registry, arguments);
  DefineInitCommand(registry, arguments);
}

}  // namespace pinkv
