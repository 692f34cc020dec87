#include "node/admin/operation_requests.h"
#include "streaming/archive/time_text.h"
#include "tools/backup/backup_generations.h"
#include "tools/cli/backup_commands.h"
#include "tools/cli/subcommands.h"

namespace pinkv {
namespace {

struct BackupArguments {
  std::string directory;
  ObjectLocation location;
  std::string slots;
  std::string time;
  std::optional<uint32_t> generation_count;
  std::optional<uint32_t> generation;
  PeerOptions peer_options;
  RestoreOptions restore_options{.scratch_directory = "/var/tmp"};
};

// Requires exactly one of `directory` and --url.
CLI::Option* AddUrlAlternative(CLI::App& command, CLI::Option* directory,
                               ObjectLocation& location) {
  CLI::Option* url = AddLocationOptions(command, location)->excludes(directory);
  command.callback([directory, url] {
    if (directory->empty() && url->empty())
      throw CLI::RequiredError(directory->get_name() + " or --url");
  });
  return url;
}

ArchiveSelection MakeSelection(const BackupArguments& arguments) {
  ArchiveSelection selection{.generation = arguments.generation};
  if (!arguments.slots.empty()) selection.slots = ParseSlots(arguments.slots).value();
  if (!arguments.time.empty()) selection.time = archive::ParseTime(arguments.time).value();
  return selection;
}

void DefineBackupCommand(CommandRegistry& registry, BackupArguments& arguments) {
  CLI::App& backup = registry.AddAdminCommand(
      "backup", "Copy all data into a directory or an object store, or update it",
      [&](ClusterClient& client) {
        const PeerOptions peer =
            AddAdminCredentials(arguments.peer_options, registry.credential_flags());
        const uint32_t generation_count =
            arguments.generation_count.value_or(kDefaultGenerationCount);
        return arguments.location.url.empty()
                   ? RunBackup(client, peer, arguments.directory, generation_count)
                   : RunUrlBackup(client, peer, arguments.location, generation_count);
      });
  AddUrlAlternative(
      backup,
      backup.add_option("--output-dir", arguments.directory, "Directory of the backup")
          ->type_name("DIR"),
      arguments.location);
  AddCountOption(backup, "--keep-generations", arguments.generation_count, 0, 1000,
                 fmt::format("Earlier backups to keep (default: {})", kDefaultGenerationCount));
  AddPeerOptions(backup, arguments.peer_options);
}

void DefineFlushCommand(CommandRegistry& registry, BackupArguments& arguments) {
  CLI::App& flush = registry.AddAdminCommand(
      "flush", "Delete the keys of all shards", [&](ClusterClient& client) {
        return RunFlush(client,
                        AddAdminCredentials(arguments.peer_options, registry.credential_flags()));
      });
  flush.add_flag("--yes")->description("Confirm the deletion")->required()->disable_flag_override();
  AddPeerOptions(flush, arguments.peer_options);
}

void DefineRestoreCommand(CommandRegistry& registry, BackupArguments& arguments) {
  CLI::App& restore = registry.AddAdminCommand(
      "restore", "Load a backup or an archive into the cluster", [&](ClusterClient& client) {
        const PeerOptions peer =
            AddAdminCredentials(arguments.peer_options, registry.credential_flags());
        if (!arguments.location.url.empty()) {
          return RunUrlRestore(client, peer, arguments.location, MakeSelection(arguments),
                               arguments.restore_options.replaces_keys);
        }
        arguments.restore_options.has_explicit_slots = !arguments.slots.empty();
        arguments.restore_options.slots = MakeSelection(arguments).slots;
        return RunRestore(client, peer, arguments.restore_options, arguments.generation);
      });
  CLI::Option* url = AddUrlAlternative(
      restore,
      restore
          .add_option("--input-dir", arguments.restore_options.directory, "Directory of the backup")
          ->check(CLI::ExistingDirectory),
      arguments.location);
  CLI::Option* time =
      restore
          .add_option("--time", arguments.time,
                      "RFC 3339 time of the state (default: the latest restorable one)")
          ->type_name("TIME")
          ->needs(url)
          ->check([](const std::string& text) {
            const auto parsed = archive::ParseTime(text);
            return parsed ? "" : parsed.error().message;
          });
  restore
      .add_option("--scratch-dir", arguments.restore_options.scratch_directory,
                  "Directory for temporary files (default: /var/tmp)")
      ->check(CLI::ExistingDirectory);
  AddSlotsOption(restore, arguments.slots, "Slots to restore (default: all)");
  restore.add_flag("--replace", arguments.restore_options.replaces_keys,
                   "Discard the keys in those slots");
  restore.add_flag_callback(
      "--verify-only",
      [&] {
        registry.SetAction(restore, [&] {
          return RunOnEventLoop([&](Runtime& runtime) {
            if (!arguments.location.url.empty()) {
              return RunUrlVerification(runtime, arguments.location, MakeSelection(arguments),
                                        arguments.restore_options.scratch_directory);
            }
            return RunBackupVerification(runtime, arguments.restore_options.directory,
                                         arguments.generation);
          });
        });
      },
      "Only check that the data can be restored");
  AddCountOption(restore, "--generation", arguments.generation, 1, UINT32_MAX,
                 "An earlier backup (default: the current one)")
      ->excludes(time);
  restore.add_flag_callback(
      "--list-generations",
      [&] {
        registry.SetAction(restore, [&] {
          return RunOnEventLoop([&](Runtime& runtime) {
            return !arguments.location.url.empty()
                       ? PrintUrlGenerations(runtime, arguments.location)
                       : PrintGenerations(runtime, arguments.restore_options.directory);
          });
        });
      },
      "Only list the backups");
  AddPeerOptions(restore, arguments.peer_options);
}

void DefineAcceptLossCommand(CommandRegistry& registry, BackupArguments& arguments) {
  CLI::App& accept = registry.AddAdminCommand(
      "accept-loss", "Let lost slots serve again, with the keys that they have",
      [&](ClusterClient& client) { return RunLossAcceptance(client, arguments.slots); });
  AddSlotsOption(accept, arguments.slots, "Slots whose missing keys may read as absent")
      ->required();
}

}  // namespace

void DefineBackupSubcommands(CommandRegistry& registry) {
  auto& arguments = registry.CreateArguments<BackupArguments>();
  DefineFlushCommand(registry, arguments);
  DefineBackupCommand(registry, arguments);
  DefineRestoreCommand(registry, arguments);
  DefineAcceptLossCommand(registry, arguments);
}

}  // namespace pinkv
