#include "tools/cli/import_commands.h"
#include "tools/cli/quantities.h"
#include "tools/cli/redis_options.h"
#include "tools/cli/subcommands.h"

namespace pinkv {
namespace {

struct ImportArguments {
  PeerOptions peer;
  RedisLocationFlags source;
  ImportOptions options{.spool_directory = "/var/tmp"};
  bool prints_json = false;
};

// The parts may be numbered from 1 or from 0.
void ParsePart(const std::string& text, ImportOptions& options) {
  const size_t separator = std::min(text.find('/'), text.size());
  const Result<uint64_t> index = ParseCount(text.substr(0, separator));
  const Result<uint64_t> count = ParseCount(text.substr(std::min(separator + 1, text.size())));
  if (!index || !count || *count == 0 || *count > kSlotCount || *index > *count) {
    throw CLI::ValidationError("--part",
                               fmt::format("expected I/N with I from 1 to N, got {:?}", text));
  }
  options.part_count = *count;
  options.part_index = (*index + *count - 1) % *count;
}

void AddRunOptions(CLI::App& command, ImportArguments& arguments) {
  ImportOptions& options = arguments.options;
  AddRedisOptions(command, "--from", arguments.source)->required();
  command
      .add_option_function<std::string>(
          "--part", [&options](const std::string& text) { ParsePart(text, options); },
          "Import every Nth shard of the source, beside N - 1 other importers")
      ->type_name("I/N");
  command.add_flag("--scan", options.scans,
                   "Copy with SCAN instead of PSYNC. The source's writers must be stopped");
  command.add_flag("--allow-unusable-types", options.allows_unusable_types,
                   "Import geospatial indexes, although pinkv lacks their commands");
  command
      .add_option(
          "--spool-dir", options.spool_directory,
          "Holds up to four snapshots, and the writes during their load (default: /var/tmp)")
      ->type_name("DIR")
      ->check(CLI::ExistingDirectory);
}

}  // namespace

void DefineImportSubcommands(CommandRegistry& registry) {
  auto& arguments = registry.CreateArguments<ImportArguments>();
  CLI::App& parent = *registry.application()
                          .add_subcommand("import", "Move in from a running Redis or Valkey")
                          ->require_subcommand(1);
  using Action = std::function<Task<Status>(ClusterClient&, PeerOptions)>;
  const auto add_command = [&](const std::string& name, const std::string& description,
                               const Action& action) -> CLI::App& {
    const auto run_action = [&arguments, &registry, action](ClusterClient& client) {
      return action(client, AddAdminCredentials(arguments.peer, registry.credential_flags()));
    };
    CLI::App& command = registry.AddAdminCommand(name, description, run_action, &parent);
    AddPeerOptions(command, arguments.peer);
    return command;
  };

  CLI::App& run = add_command(
      "run", "Copy the source into an empty cluster, and follow it until the import is finished",
      [&](ClusterClient& client, PeerOptions peer) {
        return RunImport(client, std::move(peer), arguments.source, arguments.options);
      });
  AddRunOptions(run, arguments);
  add_command("status", "Show the progress, the lag and the time left",
              [&](ClusterClient& client, PeerOptions peer) {
                return PrintImportStatus(client, std::move(peer), arguments.prints_json);
              })
      .add_flag("--json", arguments.prints_json, "Print JSON");
  CLI::App& finish = add_command(
      "finish", "Once the source's writers have stopped: compare both sides, and take writes",
      [&](ClusterClient& client, PeerOptions peer) {
        return RunImportFinish(client, std::move(peer), arguments.source);
      });
  AddRedisOptions(finish, "--from", arguments.source)
      ->description("URL of the source (default: the importers')");
  add_command("abort", "Stop the importers, delete the imported keys, and take writes",
              RunImportAbort);
}

}  // namespace pinkv
