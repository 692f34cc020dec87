#include "cluster/placement/initialization.h"
#include "tools/cli/local_cluster.h"
#include "tools/cli/quantities.h"
#include "tools/cli/subcommands.h"

namespace pinkv {
namespace {

struct LocalArguments {
  std::string directory;
  std::string node_name;
  LocalClusterRequest request;
  Duration timeout = 120s;
};

CLI::App& AddLocalCommand(CommandRegistry& registry, LocalArguments& arguments,
                          const std::string& name, const std::string& description,
                          const std::function<Task<Status>(Runtime&)>& action) {
  CLI::App& command = registry.AddCommand(*registry.application().get_subcommand("local"), name,
                                          description, [action] { return RunOnEventLoop(action); });
  command.add_option("--dir", arguments.directory, "Directory for data, logs and pid files")
      ->type_name("DIR")
      ->required();
  const auto assign_timeout = [&](const std::string& text) {
    const Result<Duration> timeout = ParseDuration(text);
    if (!timeout) throw CLI::ValidationError("--timeout", timeout.error().message);
    arguments.timeout = *timeout;
  };
  command
      .add_option_function<std::string>("--timeout", assign_timeout,
                                        "Limit on each wait (default: 120s)")
      ->type_name("DURATION");
  return command;
}

}  // namespace

void DefineLocalSubcommands(CommandRegistry& registry, CLI::App& node_flag_parser) {
  auto& arguments = registry.CreateArguments<LocalArguments>();
  registry.application().add_subcommand("local", "Manage a cluster on this machine");
  CLI::App& up = AddLocalCommand(registry, arguments, "up",
                                 "Start or resume the cluster; flags after -- go to every node",
                                 [&](Runtime& runtime) {
                                   return StartLocalCluster(runtime, arguments.directory,
                                                            arguments.request, arguments.timeout);
                                 });
  AddNodeFlags(node_flag_parser, arguments.request.node_flags);
  AddCountOption(up, "--nodes", arguments.request.node_count, kCopiesPerShard, kMaxNodeCount,
                 "Number of nodes (default: 4)");
  AddCountOption(up, "--shards", arguments.request.shard_count, 1, kMaxShardCount,
                 "Number of shards (default: 4)");
  AddCountOption(up, "--port", arguments.request.port, 1, 65535,
                 "Seed port of the first node; all other ports are above it (default: 7000)");
  AddLocalCommand(registry, arguments, "add-node", "Start one more node and print its name",
                  [&](Runtime& runtime) {
                    return AddLocalNode(runtime, arguments.directory, arguments.timeout);
                  });
  CLI::App& start_node = AddLocalCommand(
      registry, arguments, "start-node", "Restart a stopped node", [&](Runtime& runtime) {
        return StartLocalNode(runtime, arguments.directory, arguments.node_name, arguments.timeout);
      });
  start_node.add_option("NAME", arguments.node_name, "Name of the node")->required();
  AddLocalCommand(registry, arguments, "down", "Stop the cluster and keep its data",
                  [&](Runtime& /*runtime*/) -> Task<Status> {
                    co_return StopLocalCluster(arguments.directory, arguments.timeout);
                  });
}

}  // namespace pinkv
