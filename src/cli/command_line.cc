#include "cli/command_line.h"

#include <CLI/CLI.hpp>

#include <algorithm>
#include <functional>
#include <map>
#include <span>
#include <system_error>

#include "cli/administration.h"
#include "cli/backup_commands.h"
#include "cli/etcd_recovery.h"
#include "cli/local_cluster.h"
#include "cli/node_process.h"
#include "cli/quantities.h"
#include "io/uring_runtime.h"
#include "metadata/etcd_client.h"
#include "placement/initialization.h"
#include "server/operation_requests.h"

namespace pinkv {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;
constexpr uint32_t kMaxNodeCount = 10'000;

Status RunOnEventLoop(const std::function<Task<Status>(Runtime&)>& function) {
  ASSIGN_OR_RETURN(const auto runtime, UringRuntime::Create());
  return runtime->RunTask(function(*runtime));
}

// CLI11 would read "010" as octal.
template <typename Target>
CLI::Option* AddCountOption(CLI::App& command, const std::string& name, Target& target,
                            uint32_t minimum, uint32_t maximum, const std::string& description) {
  const auto assign = [=, &target](const std::string& text) {
    const Result<uint64_t> count = ParseCount(text);
    if (!count || *count < minimum || *count > maximum) {
      throw CLI::ValidationError(
          name, fmt::format("expected an integer from {} to {}, got {:?}", minimum, maximum, text));
    }
    target = static_cast<uint32_t>(*count);
  };
  return command.add_option_function<std::string>(name, assign, description)->type_name("N");
}

void AddNodeFlags(CLI::App& command, NodeFlags& flags) {
  const auto add_flag = [&](const std::string& name, std::string_view value_name,
                            std::string_view description) {
    const auto assign = [name, &flags](const std::string& value) { flags[name] = value; };
    command.add_option_function<std::string>("--" + name, assign, std::string(description))
        ->type_name(std::string(value_name))
        ->take_last();
  };
  add_flag(kConfigFlag, "FILE.toml", "File of settings, named like these flags, which override it");
  for (const SettingDefinition& setting : GetSettingDefinitions()) {
    add_flag(std::string(setting.name), setting.value_name, setting.description);
  }
  for (const SecuritySettingDefinition& setting : kSecuritySettings) {
    add_flag(std::string(setting.name), setting.value_name, setting.description);
  }
}

class CommandLine {
 public:
  CommandLine() {
    application_.set_version_flag("--version", "pinkv " PINKV_VERSION);
    application_.require_subcommand(0, 1);
    DefineNodeCommand();
    DefineInitCommand();
    DefineLocalCommands();
    DefineInspectionCommands();
    DefineOperationCommands();
    DefinePlacementCommands();
    DefineRecoveryCommands();
    DefineBackupCommands();
  }

  int Run(std::span<const char* const> arguments) {
    Status status;
    try {
      Parse(arguments);
      status = RunAction();
    } catch (const CLI::Success& request) {
      return application_.exit(request);
    } catch (const CLI::Error& error) {
      status = MakeError(ErrorCode::kInvalidArgument, "{}\nRun with --help for the usage.",
                         error.what());
    } catch (const std::system_error& error) {
      status = MakeError(ErrorCode::kIo, "{}", error.what());
    }
    if (status) return 0;
    std::fputs(fmt::format("pinkv: error: {}\n", status.error()).c_str(), stderr);
    return status.error().code == ErrorCode::kInvalidArgument ? kUsageExitCode : kFailureExitCode;
  }

 private:
  using AdminAction = std::function<Task<Status>(ClusterClient&)>;

  void Parse(std::span<const char* const> arguments) {
    const auto separator = std::ranges::find(arguments, std::string_view("--"));
    application_.parse(static_cast<int>(separator - arguments.begin()), arguments.data());
    if (separator == arguments.end()) return;
    if (!local_up_command_->parsed())
      throw CLI::ValidationError("only `pinkv local up` takes arguments after --");
    CLI::App node_command;
    AddNodeFlags(node_command, local_request_.node_flags);
    node_command.parse(static_cast<int>(arguments.end() - separator), &*separator);
  }

  Status RunAction() {
    const CLI::App* command = &application_;
    while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
    if (actions_.contains(command)) return actions_.at(command)();
    return MakeError(ErrorCode::kInvalidArgument, "a subcommand is required\n{}",
                     application_.help());
  }

  CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                       std::function<Status()> action) {
    CLI::App* command = parent.add_subcommand(name, description);
    actions_[command] = std::move(action);
    return *command;
  }

  CLI::App& AddAdminCommand(const std::string& name, const std::string& description,
                            const AdminAction& action) {
    CLI::App& command = AddCommand(application_, name, description, [this, action] {
      return RunOnEventLoop([&](Runtime& runtime) -> Task<Status> {
        CO_ASSIGN_OR_RETURN(const auto credentials, LoadClientCredentials(credential_flags_));
        CO_ASSIGN_OR_RETURN(ClusterClient client,
                            co_await ClusterClient::Connect(runtime, seeds_, credentials));
        co_return co_await action(client);
      });
    });
    command.add_option("--seed", seeds_, "Any nodes of the cluster (default: 127.0.0.1:7000)")
        ->type_name("HOST:PORT[,...]");
    command
        .add_option("--admin-password-file", credential_flags_.password_file,
                    "Password of the user `admin` (or PINKV_ADMIN_PASSWORD)")
        ->check(CLI::ExistingFile);
    command
        .add_option("--tls-ca-file", credential_flags_.tls_ca_file,
                    "Use TLS with these authorities (or PINKV_TLS_CA_FILE)")
        ->check(CLI::ExistingFile);
    return command;
  }

  CLI::App& AddLocalCommand(CLI::App& local, const std::string& name,
                            const std::string& description,
                            const std::function<Task<Status>(Runtime&)>& action) {
    CLI::App& command =
        AddCommand(local, name, description, [action] { return RunOnEventLoop(action); });
    command.add_option("--dir", directory_, "Directory for data, logs and pid files")
        ->type_name("DIR")
        ->required();
    const auto assign_timeout = [this](const std::string& text) {
      const Result<Duration> timeout = ParseDuration(text);
      if (!timeout) throw CLI::ValidationError("--timeout", timeout.error().message);
      timeout_ = *timeout;
    };
    command
        .add_option_function<std::string>("--timeout", assign_timeout,
                                          "Limit on each wait (default: 120s)")
        ->type_name("DURATION");
    return command;
  }

  void DefineNodeCommand() {
    CLI::App& command = AddCommand(application_, "node", "Run a node", [this]() -> Status {
      ASSIGN_OR_RETURN(NodeConfiguration configuration, LoadNodeConfiguration(node_flags_));
      if (!checks_only_) return RunNodeProcess(std::move(configuration));
      fmt::print("{}", FormatNodeConfiguration(configuration));
      return {};
    });
    AddNodeFlags(command, node_flags_);
    command.add_flag("--check", checks_only_, "Validate and print the settings, then exit");
  }

  CLI::App& AddEtcdCommand(const std::string& name, const std::string& description,
                           const std::function<Task<Status>(Runtime&, MetadataStore&)>& action) {
    CLI::App& command = AddCommand(application_, name, description, [this, action] {
      return RunOnEventLoop([&](Runtime& runtime) -> Task<Status> {
        const auto endpoints = ParseEtcdUrls(etcd_urls_);
        if (!endpoints)
          co_return MakeError(ErrorCode::kInvalidArgument, "--etcd: {}", endpoints.error());
        CO_ASSIGN_OR_RETURN(const auto credentials,
                            LoadEtcdCredentials(etcd_security_, HasHttpsScheme(etcd_urls_)));
        EtcdClient etcd(runtime, *endpoints, {}, credentials);
        co_return co_await action(runtime, etcd);
      });
    });
    command.add_option("--etcd", etcd_urls_, "Client URLs of the etcd members")
        ->type_name("URL[,URL]")
        ->required();
    for (const SecuritySettingDefinition& setting : kSecuritySettings) {
      if (!setting.name.starts_with("etcd-")) continue;
      command
          .add_option(fmt::format("--{}", setting.name), etcd_security_.*setting.member,
                      std::string(setting.description))
          ->type_name(std::string(setting.value_name));
    }
    return command;
  }

  void DefineInitCommand() {
    CLI::App& command = AddEtcdCommand(
        "init", "Create a cluster in etcd",
        [this](Runtime& runtime, MetadataStore& etcd) -> Task<Status> {
          CO_RETURN_IF_ERROR(co_await InitializeCluster(runtime, etcd, shard_count_, node_count_));
          fmt::print(
              "The cluster has {} shards. They are placed once at least {} nodes are running.\n",
              shard_count_, GetRequiredNodeCount({.initial_node_count = node_count_}));
          co_return {};
        });
    AddCountOption(command, "--shards", shard_count_, 1, kMaxShardCount, "Number of shards")
        ->required();
    AddCountOption(command, "--nodes", node_count_, kCopiesPerShard, kMaxNodeCount,
                   "Place the shards when this many nodes are registered (default: 3 s after the "
                   "last registration)");
  }

  void DefineLocalCommands() {
    CLI::App& local = *application_.add_subcommand("local", "Manage a cluster on this machine");
    CLI::App& up =
        AddLocalCommand(local, "up", "Start or resume the cluster; flags after -- go to every node",
                        [this](Runtime& runtime) {
                          return StartLocalCluster(runtime, directory_, local_request_, timeout_);
                        });
    local_up_command_ = &up;
    AddCountOption(up, "--nodes", local_request_.node_count, kCopiesPerShard, kMaxNodeCount,
                   "Number of nodes (default: 4)");
    AddCountOption(up, "--shards", local_request_.shard_count, 1, kMaxShardCount,
                   "Number of shards (default: 4)");
    AddCountOption(up, "--port", local_request_.port, 1, 65535,
                   "Seed port of the first node; all other ports are above it (default: 7000)");
    AddLocalCommand(
        local, "add-node", "Start one more node and print its name",
        [this](Runtime& runtime) { return AddLocalNode(runtime, directory_, timeout_); });
    CLI::App& start_node =
        AddLocalCommand(local, "start-node", "Restart a stopped node", [this](Runtime& runtime) {
          return StartLocalNode(runtime, directory_, node_name_, timeout_);
        });
    start_node.add_option("NAME", node_name_, "Name of the node")->required();
    AddLocalCommand(local, "down", "Stop the cluster and keep its data",
                    [this](Runtime& /*runtime*/) -> Task<Status> {
                      co_return StopLocalCluster(directory_, timeout_);
                    });
  }

  void DefineInspectionCommands() {
    CLI::App& status = AddAdminCommand(
        "status", "Show nodes, shards, leases and operations", [this](ClusterClient& client) {
          const StatusFormat text_format =
              lists_all_ ? StatusFormat::kFullText : StatusFormat::kText;
          return PrintStatus(client, prints_json_ ? StatusFormat::kJson : text_format);
        });
    status.add_flag("--json", prints_json_, "Print everything as JSON");
    status.add_flag("--all", lists_all_, "List every node, shard, lease and operation");

    CLI::App& verify = AddAdminCommand(
        "verify", "Compare the content of each shard's copies", [this](ClusterClient& client) {
          return VerifyShards(client, shard_ ? std::vector{ShardId{*shard_}} : client.shards());
        });
    AddShardOption(verify, "--shard", "Verify only this shard");
  }

  void DefineOperationCommands() {
    CLI::App& migrate =
        AddAdminCommand("migrate", "Move slots to a shard", [this](ClusterClient& client) {
          return RunOperation(client, {"migrate", slots_, std::to_string(*shard_)}, waits_);
        });
    AddSlotsOption(migrate, "Slots to move")->required();
    AddShardOption(migrate, "--to-shard", "Shard that receives the slots")->required();

    CLI::App& replace = AddAdminCommand(
        "replace-node", "Move all copies of a node to another node", [this](ClusterClient& client) {
          return RunOperation(client, {"replace-node", old_node_name_, node_name_}, waits_);
        });
    replace.add_option("OLD", old_node_name_, "Node to replace; it may be down")->required();
    replace.add_option("NEW", node_name_, "Node that receives the copies")->required();
    for (CLI::App* command : {&migrate, &replace}) AddWaitFlag(*command);

    CLI::App& failover = AddAdminCommand(
        "failover", "Hand a shard's primary role to a replica", [this](ClusterClient& client) {
          std::vector<std::string> command = {"failover", std::to_string(*shard_)};
          if (!node_name_.empty()) command.push_back(node_name_);
          return RunOperation(client, std::move(command), waits_for_failover_);
        });
    AddShardOption(failover, "--shard", "Shard whose primary changes")->required();
    failover
        .add_option("--to-node", node_name_,
                    "New primary (default: the replica's node with the fewest primaries)")
        ->type_name("NAME");
    failover.add_flag("--wait,!--no-wait", waits_for_failover_,
                      "Wait for the new primary (default)");
  }

  CLI::Option* AddWaitFlag(CLI::App& command) {
    return command.add_flag("--wait", waits_,
                            "Show progress, and exit 0 when the operation has succeeded");
  }

  void DefinePlacementCommands() {
    CLI::App& drain =
        AddAdminCommand("drain-node", "Move all copies of a node to the other nodes",
                        [this](ClusterClient& client) {
                          return RunOperation(client, {"drain-node", node_name_}, waits_);
                        });
    drain.add_option("NAME", node_name_, "Node to drain; it may be down")->required();

    CLI::App& add = AddAdminCommand(
        "add-shard", "Create a shard without slots",
        [this](ClusterClient& client) { return RunOperation(client, {"add-shard"}, waits_); });

    CLI::App& remove = AddAdminCommand(
        "remove-shard", "Move a shard's slots to the other shards and delete it",
        [this](ClusterClient& client) {
          return RunOperation(client, {"remove-shard", std::to_string(*shard_)}, waits_);
        });
    AddShardOption(remove, "ID", "Shard to remove")->required();

    CLI::App& rebalance =
        AddAdminCommand("rebalance", "Even out bytes and writes over shards, and copies over nodes",
                        [this](ClusterClient& client) {
                          return is_dry_run_ ? PrintRebalancePlan(client)
                                             : RunOperation(client, {"rebalance"}, waits_);
                        });
    rebalance.add_flag("--dry-run", is_dry_run_, "Only print the moves");

    CLI::App& cancel = AddAdminCommand(
        "cancel", "Stop an operation; its completed moves stay",
        [this](ClusterClient& client) { return RunCancellation(client, operation_id_); });
    cancel.add_option("OPERATION_ID", operation_id_, "As shown by `pinkv status`")->required();
    for (CLI::App* command : {&drain, &add, &remove, &rebalance, &cancel}) AddWaitFlag(*command);
  }

  void DefineRecoveryCommands() {
    CLI::App& shard = AddAdminCommand(
        "recover-shard", "Restart a shard that cannot seal from its best reachable copy",
        [this](ClusterClient& client) {
          return RunShardRecovery(client, {*shard_}, accepts_data_loss_, waits_);
        });
    AddShardOption(shard, "ID", "Shard to recover")->required();
    shard.add_flag("--accept-data-loss", accepts_data_loss_,
                   "Without it, the command only names the possible loss");
    AddWaitFlag(shard);

    CLI::App& export_command = AddCommand(
        application_, "export-metadata", "Write a stopped node's input for recover-etcd", [this] {
          return RunOnEventLoop([&](Runtime& runtime) {
            return ExportNodeMetadata(runtime, node_name_, data_directory_, directory_);
          });
        });
    export_command.add_option("--name", node_name_, "Name of the node")->required();
    export_command.add_option("--data-dir", data_directory_, "Its data directory")
        ->required()
        ->check(CLI::ExistingDirectory);
    export_command.add_option("--output-dir", directory_, "Directory for NAME.metadata")
        ->required();

    CLI::App& recover = AddEtcdCommand(
        "recover-etcd", "Rebuild the cluster's records in an empty etcd",
        [this](Runtime& runtime, MetadataStore& etcd) {
          return RecoverEtcd(runtime, etcd, directory_, missing_nodes_, accepts_data_loss_);
        });
    recover.add_option("--input-dir", directory_, "Directory with the export of every node")
        ->required()
        ->check(CLI::ExistingDirectory);
    recover.add_flag("--accept-data-loss", accepts_data_loss_,
                     "Continue even if two voters of a shard are missing");
    recover.add_option("--missing-node", missing_nodes_, "A node whose disk is lost")
        ->type_name("NAME");
  }

  void DefineBackupCommands() {
    CLI::App& backup = AddAdminCommand(
        "backup", "Copy all data into a directory, or update it",
        [this](ClusterClient& client) { return RunBackup(client, GetPeerOptions(), directory_); });
    backup.add_option("--output-dir", directory_, "Directory of the backup")
        ->type_name("DIR")
        ->required();

    CLI::App& restore =
        AddAdminCommand("restore", "Load a backup into the cluster", [this](ClusterClient& client) {
          if (!slots_.empty()) restore_options_.slots = ParseSlots(slots_).value();
          return RunRestore(client, GetPeerOptions(), restore_options_);
        });
    restore.add_option("--input-dir", restore_options_.directory, "Directory of the backup")
        ->required()
        ->check(CLI::ExistingDirectory);
    restore
        .add_option("--scratch-dir", restore_options_.scratch_directory,
                    "Directory for temporary files (default: /var/tmp)")
        ->check(CLI::ExistingDirectory);
    AddSlotsOption(restore, "Slots to restore (default: all)");
    restore.add_flag("--replace", restore_options_.replaces_keys,
                     "Discard the keys in those slots");
    restore.add_flag_callback(
        "--verify-only",
        [this, &restore] {
          actions_[&restore] = [this] {
            return RunOnEventLoop([&](Runtime& runtime) {
              return RunBackupVerification(runtime, restore_options_.directory);
            });
          };
        },
        "Only check the files of the backup");

    for (CLI::App* command : {&backup, &restore}) {
      SecuritySettings& security = peer_options_.security;
      command
          ->add_option("--advertise", peer_options_.host,
                       "Address of this machine for the nodes (default: 127.0.0.1)")
          ->type_name("HOST");
      command
          ->add_option("--cluster-secret-file", security.cluster_secret_file,
                       "Secret of the nodes (or PINKV_CLUSTER_SECRET)")
          ->check(CLI::ExistingFile);
      command
          ->add_option("--tls-cert-file", security.tls_cert_file, "Certificate for the peer ports")
          ->check(CLI::ExistingFile);
      command->add_option("--tls-key-file", security.tls_key_file, "Its private key")
          ->check(CLI::ExistingFile);
      command
          ->add_option("--peer-ca-file", security.tls_ca_file,
                       "Authorities for the peer ports (default: --tls-ca-file)")
          ->check(CLI::ExistingFile);
    }
  }

  PeerOptions GetPeerOptions() const {
    PeerOptions options = peer_options_;
    options.security.admin_password_file = credential_flags_.password_file;
    if (!options.security.tls_cert_file.empty() && options.security.tls_ca_file.empty()) {
      options.security.tls_ca_file = credential_flags_.tls_ca_file;
    }
    return options;
  }

  CLI::Option* AddSlotsOption(CLI::App& command, const std::string& description) {
    return command.add_option("--slots", slots_, description)
        ->type_name("FIRST[-LAST][,...]")
        ->check([](const std::string& text) {
          const Result<SlotSet> slots = ParseSlots(text);
          return slots ? "" : slots.error().message;
        });
  }

  CLI::Option* AddShardOption(CLI::App& command, const std::string& name,
                              const std::string& description) {
    return AddCountOption(command, name, shard_, 0, UINT32_MAX, description)->type_name("ID");
  }

  CLI::App application_{"A sharded, replicated key-value store for Redis Cluster clients.",
                        "pinkv"};
  std::map<const CLI::App*, std::function<Status()>> actions_;
  const CLI::App* local_up_command_ = nullptr;

  NodeFlags node_flags_;
  bool checks_only_ = false;
  std::string etcd_urls_;
  SecuritySettings etcd_security_;
  ClientCredentialFlags credential_flags_{.user = std::string(kAdministratorName),
                                          .password_variable = kAdminPasswordVariable};
  uint32_t shard_count_ = 0;
  uint32_t node_count_ = 0;
  std::string directory_;
  LocalClusterRequest local_request_;
  Duration timeout_ = 120s;
  std::string seeds_ = "127.0.0.1:7000";
  bool prints_json_ = false;
  bool lists_all_ = false;
  std::string slots_;
  std::optional<uint32_t> shard_;
  std::string old_node_name_;
  std::string node_name_;
  PeerOptions peer_options_;
  RestoreOptions restore_options_{.scratch_directory = "/var/tmp"};
  std::string operation_id_;
  std::string data_directory_;
  std::vector<std::string> missing_nodes_;
  bool is_dry_run_ = false;
  bool accepts_data_loss_ = false;
  bool waits_ = false;
  bool waits_for_failover_ = true;
};

}  // namespace

int RunCommandLine(int argument_count, const char* const* arguments) {
  return CommandLine().Run({arguments, static_cast<size_t>(argument_count)});
}

}  // namespace pinkv
