#include "tools/cli/administration.h"
#include "tools/cli/etcd_recovery.h"
#include "tools/cli/salvage_command.h"
#include "tools/cli/subcommands.h"

namespace pinkv {
namespace {

struct RecoveryArguments {
  std::optional<uint32_t> shard;
  std::string node_name;
  std::string data_directory;
  std::string directory;  // Of the exports.
  std::vector<std::string> missing_nodes;
  bool accepts_data_loss = false;
  bool waits = false;
};

void DefineShardRecoveryCommand(CommandRegistry& registry, RecoveryArguments& arguments) {
  CLI::App& shard = registry.AddAdminCommand(
      "recover-shard", "Restart a shard that cannot seal from its best reachable copy",
      [&](ClusterClient& client) {
        return RunShardRecovery(client, {*arguments.shard}, arguments.accepts_data_loss,
                                arguments.node_name, arguments.waits);
      });
  AddShardOption(shard, "ID", arguments.shard, "Shard to recover")->required();
  shard.add_flag("--accept-data-loss", arguments.accepts_data_loss,
                 "Accept the loss that the last run without this flag has named");
  shard.add_option("--from-node", arguments.node_name, "Use a copy on this node")
      ->type_name("NAME");
  AddWaitFlag(shard, arguments.waits);
}

void DefineSalvageCommand(CommandRegistry& registry) {
  auto& arguments = registry.CreateArguments<SalvageArguments>();
  CLI::App& salvage = registry.AddCommand(
      registry.application(), "salvage", "Write a backup from the readable data of closed copies",
      [&] {
        return RunOnEventLoop([&](Runtime& runtime) { return RunSalvage(runtime, arguments); });
      });
  salvage.add_option("COPY_DIR", arguments.copy_paths, "Directories of copies of one shard")
      ->required()
      ->check(CLI::ExistingDirectory);
  salvage.add_option("--output-dir", arguments.output_directory, "New directory for the backup")
      ->type_name("DIR")
      ->required();
  salvage
      .add_option("--data-dir", arguments.data_directory,
                  "Data directory of any node, for the hash seed (default: that of a copy)")
      ->check(CLI::ExistingDirectory);
}

void DefineEtcdRecoveryCommands(CommandRegistry& registry, RecoveryArguments& arguments) {
  CLI::App& export_command = registry.AddCommand(
      registry.application(), "export-metadata", "Write a stopped node's input for recover-etcd",
      [&] {
        return RunOnEventLoop([&](Runtime& runtime) {
          return ExportNodeMetadata(runtime, arguments.node_name, arguments.data_directory,
                                    arguments.directory);
        });
      });
  export_command.add_option("--name", arguments.node_name, "Name of the node")->required();
  export_command.add_option("--data-dir", arguments.data_directory, "Its data directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  export_command.add_option("--output-dir", arguments.directory, "Directory for NAME.metadata")
      ->required();

  CLI::App& recover = registry.AddEtcdCommand(
      "recover-etcd", "Rebuild the cluster's records in an empty etcd",
      [&](Runtime& runtime, MetadataStore& etcd) {
        return RecoverEtcd(runtime, etcd, arguments.directory, arguments.missing_nodes,
                           arguments.accepts_data_loss);
      });
  recover.add_option("--input-dir", arguments.directory, "Directory with the export of every node")
      ->required()
      ->check(CLI::ExistingDirectory);
  recover.add_flag("--accept-data-loss", arguments.accepts_data_loss,
                   "Accept the losses that the last run without this flag has named");
  recover.add_option("--missing-node", arguments.missing_nodes, "A node whose disk is lost")
      ->type_name("NAME");
}

}  // namespace

void DefineRecoverySubcommands(CommandRegistry& registry) {
  auto& arguments = registry.CreateArguments<RecoveryArguments>();
  DefineShardRecoveryCommand(registry, arguments);
  DefineSalvageCommand(registry);
  DefineEtcdRecoveryCommands(registry, arguments);
}

}  // namespace pinkv
