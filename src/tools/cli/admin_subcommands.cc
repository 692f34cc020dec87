#include "cluster/placement/initialization.h"
#include "tools/cli/administration.h"
#include "tools/cli/quantities.h"
#include "tools/cli/subcommands.h"
#include "tools/cli/top_command.h"
#include "tools/cli/verify_command.h"

namespace pinkv {
namespace {

struct AdminArguments {
  bool prints_json = false;
  bool lists_all = false;
  std::string slots;
  std::optional<uint32_t> shard;
  std::string old_node_name;
  std::string node_name;
  std::string operation_id;
  std::optional<uint32_t> shard_count;
  std::vector<std::string> drained_nodes;
  bool is_dry_run = false;
  bool is_disk_lost = false;
  bool waits = false;
  bool waits_for_failover = true;
};

void DefineInspectionCommands(CommandRegistry& registry, AdminArguments& arguments) {
  CLI::App& status = registry.AddAdminCommand(
      "status", "Show nodes, shards, leases and operations", [&](ClusterClient& client) {
        const StatusFormat text_format =
            arguments.lists_all ? StatusFormat::kFullText : StatusFormat::kText;
        return PrintStatus(client, arguments.prints_json ? StatusFormat::kJson : text_format);
      });
  status.add_flag("--json", arguments.prints_json, "Print everything as JSON");
  status.add_flag("--all", arguments.lists_all, "List every node, shard, lease and operation");

  CLI::App& verify = registry.AddAdminCommand(
      "verify", "Compare the content of each shard's copies", [&](ClusterClient& client) {
        return VerifyShards(
            client, arguments.shard ? std::vector{ShardId{*arguments.shard}} : client.shards());
      });
  AddShardOption(verify, "--shard", arguments.shard, "Verify only this shard");
}

void DefineTopCommand(CommandRegistry& registry) {
  auto& options = registry.CreateArguments<TopOptions>();
  CLI::App& top =
      registry.AddAdminCommand("top", "Show the load of shards and nodes, and the hottest keys",
                               [&](ClusterClient& client) { return RunTop(client, options); });
  const auto set_interval = [&](const std::string& text) {
    const Result<Duration> interval = ParseDuration(text);
    if (!interval || *interval < 100ms || *interval > 1h) {
      throw CLI::ValidationError("--interval", fmt::format("expected 100ms to 1h, got {:?}", text));
    }
    options.interval = *interval;
  };
  top.add_option_function<std::string>("--interval", set_interval, "Time per frame (default: 2s)")
      ->type_name("DURATION");
  CLI::Option* count = AddCountOption(top, "--count", options.frame_count, 1, UINT32_MAX,
                                      "Frames to show (default: 1, or no limit on a terminal)");
  top.add_flag_callback(
         "--once", [&] { options.frame_count = 1; }, "The same as --count 1")
      ->excludes(count);
  static const std::map<std::string, std::string> kSortFields = {
      {"requests", "requests_per_second"},
      {"writes", "writes_per_second"},
      {"errors", "errors_per_second"},
      {"p99", "p99_ms"},
      {"disk-reads", "disk_reads_per_second"}};
  top.add_option_function<std::string>(
         "--sort", [&](const std::string& name) { options.sort_field = kSortFields.at(name); },
         "Order of shards and nodes (default: requests)")
      ->check(CLI::IsMember(kSortFields));
  top.add_flag("--all", options.lists_all, "List every row, and do not redraw the screen");
  top.add_flag("--json", options.prints_json, "Print each frame as one line of JSON");
}

void DefineOperationCommands(CommandRegistry& registry, AdminArguments& arguments) {
  CLI::App& migrate =
      registry.AddAdminCommand("migrate", "Move slots to a shard", [&](ClusterClient& client) {
        return RunOperation(client, {"migrate", arguments.slots, std::to_string(*arguments.shard)},
                            arguments.waits);
      });
  AddSlotsOption(migrate, arguments.slots, "Slots to move")->required();
  AddShardOption(migrate, "--to-shard", arguments.shard, "Shard that receives the slots")
      ->required();

  CLI::App& replace = registry.AddAdminCommand(
      "replace-node", "Move all copies of a node to another node", [&](ClusterClient& client) {
        return RunOperation(client, {"replace-node", arguments.old_node_name, arguments.node_name},
                            arguments.waits);
      });
  replace.add_option("OLD", arguments.old_node_name, "Node to replace; it may be down")->required();
  replace.add_option("NEW", arguments.node_name, "Node that receives the copies")->required();
  for (CLI::App* command : {&migrate, &replace}) AddWaitFlag(*command, arguments.waits);

  CLI::App& failover = registry.AddAdminCommand(
      "failover", "Hand a shard's primary role to a replica", [&](ClusterClient& client) {
        std::vector<std::string> command = {"failover", std::to_string(*arguments.shard)};
        if (!arguments.node_name.empty()) command.push_back(arguments.node_name);
        return RunOperation(client, std::move(command), arguments.waits_for_failover);
      });
  AddShardOption(failover, "--shard", arguments.shard, "Shard whose primary changes")->required();
  failover
      .add_option("--to-node", arguments.node_name,
                  "New primary (default: the replica's node with the fewest primaries)")
      ->type_name("NAME");
  failover.add_flag("--wait,!--no-wait", arguments.waits_for_failover,
                    "Wait for the new primary (default)");
}

void DefinePlacementCommands(CommandRegistry& registry, AdminArguments& arguments) {
  CLI::App& drain = registry.AddAdminCommand(
      "drain-node", "Move all copies of a node to the other nodes", [&](ClusterClient& client) {
        return RunDrain(client, arguments.node_name, arguments.is_disk_lost, arguments.waits);
      });
  drain.add_option("NAME", arguments.node_name, "Node to drain; it may be down")->required();
  drain.add_flag("--disk-lost", arguments.is_disk_lost,
                 "Declare that the node's disk will never return, which frees its name");

  CLI::App& add = registry.AddAdminCommand(
      "add-shard", "Create a shard without slots",
      [&](ClusterClient& client) { return RunOperation(client, {"add-shard"}, arguments.waits); });

  CLI::App& remove = registry.AddAdminCommand(
      "remove-shard", "Move a shard's slots to the other shards and delete it",
      [&](ClusterClient& client) {
        return RunOperation(client, {"remove-shard", std::to_string(*arguments.shard)},
                            arguments.waits);
      });
  AddShardOption(remove, "ID", arguments.shard, "Shard to remove")->required();

  CLI::App& rebalance = registry.AddAdminCommand(
      "rebalance", "Even out bytes and load over shards, and copies over nodes",
      [&](ClusterClient& client) {
        return arguments.is_dry_run ? PrintMovePlan(client, {"plan-rebalance"})
                                    : RunOperation(client, {"rebalance"}, arguments.waits);
      });
  rebalance.add_flag("--dry-run", arguments.is_dry_run, "Only print the moves");

  CLI::App& cancel = registry.AddAdminCommand(
      "cancel", "Stop an operation; its completed moves stay",
      [&](ClusterClient& client) { return RunCancellation(client, arguments.operation_id); });
  cancel.add_option("OPERATION_ID", arguments.operation_id, "As shown by `pinkv status`")
      ->required();
  for (CLI::App* command : {&drain, &add, &remove, &rebalance, &cancel})
    AddWaitFlag(*command, arguments.waits);
}

void DefineResizeCommand(CommandRegistry& registry, AdminArguments& arguments) {
  CLI::App& resize = registry.AddAdminCommand(
      "resize", "Add or remove shards, and move their share of the data",
      [&](ClusterClient& client) {
        std::vector<std::string> command = {arguments.is_dry_run ? "plan-resize" : "resize",
                                            std::to_string(*arguments.shard_count)};
        command.insert(command.end(), arguments.drained_nodes.begin(),
                       arguments.drained_nodes.end());
        return arguments.is_dry_run ? PrintMovePlan(client, std::move(command))
                                    : RunOperation(client, std::move(command), arguments.waits);
      });
  AddCountOption(resize, "--shards", arguments.shard_count, 1, kMaxShardCount,
                 "Number of shards afterwards")
      ->required();
  resize.add_option("--drain", arguments.drained_nodes, "Nodes to empty and retire as well")
      ->type_name("NAME[,NAME]")
      ->delimiter(',');
  resize.add_flag("--dry-run", arguments.is_dry_run, "Only print the moves");
  AddWaitFlag(resize, arguments.waits);
}

void DefineBalancerCommands(CommandRegistry& registry) {
  CLI::App& balancer =
      *registry.application()
           .add_subcommand("balancer", "Control the automatic relief of hot shards")
           ->require_subcommand(1);
  registry.AddAdminCommand(
      "pause", "Move no slots for load, and cancel the reliefs that are running",
      [](ClusterClient& client) { return RunBalancerCommand(client, /*pauses=*/true); }, &balancer);
  registry.AddAdminCommand(
      "resume", "Move slots off saturated shards again",
      [](ClusterClient& client) { return RunBalancerCommand(client, /*pauses=*/false); },
      &balancer);
}

}  // namespace

void DefineAdminSubcommands(CommandRegistry& registry) {
  auto& arguments = registry.CreateArguments<AdminArguments>();
  DefineInspectionCommands(registry, arguments);
  DefineTopCommand(registry);
  DefineOperationCommands(registry, arguments);
  DefinePlacementCommands(registry, arguments);
  DefineResizeCommand(registry, arguments);
  DefineBalancerCommands(registry);
}

}  // namespace pinkv
