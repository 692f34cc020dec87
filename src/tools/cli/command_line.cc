#include "tools/cli/command_line.h"

#include <algorithm>
#include <span>
#include <system_error>

#include "base/standard_error.h"
#include "tools/cli/files.h"
#include "tools/cli/subcommands.h"

namespace pinkv {
namespace {

constexpr int kFailureExitCode = 1;
constexpr int kUsageExitCode = 2;

void AddPathChecks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    if (!IsPathSetting(option->get_name())) continue;
    // A transformer runs before validators such as CLI::ExistingFile.
    option->transform(CLI::Validator(
        [](const std::string& path) {
          const Status status = CheckPathSyntax(path);
          return status ? "" : status.error().message;
        },
        ""));
  }
  for (CLI::App* subcommand : command.get_subcommands(nullptr)) AddPathChecks(*subcommand);
}

void ParseArguments(std::span<const char* const> arguments, CLI::App& application,
                    CLI::App& node_flag_parser) {
  const auto separator = std::ranges::find(arguments, std::string_view("--"));
  application.parse(static_cast<int>(separator - arguments.begin()), arguments.data());
  if (separator == arguments.end()) return;
  if (!application.get_subcommand("local")->got_subcommand("up"))
    throw CLI::ValidationError("only `pinkv local up` takes arguments after --");
  node_flag_parser.parse(static_cast<int>(arguments.end() - separator), &*separator);
}

}  // namespace

int RunCommandLine(int argument_count, const char* const* arguments) {
  CLI::App application("A sharded, replicated key-value store for Redis Cluster clients.", "pinkv");
  application.set_version_flag("--version", "pinkv " PINKV_VERSION);
  application.require_subcommand(0, 1);
  CLI::App node_flag_parser;
  CommandRegistry registry(application);
  DefineNodeSubcommands(registry);
  DefineLocalSubcommands(registry, node_flag_parser);
  DefineAdminSubcommands(registry);
  DefineRecoverySubcommands(registry);
  DefineBackupSubcommands(registry);
  DefineStandbySubcommands(registry);
  DefineArchiveSubcommands(registry);
  DefineImportSubcommands(registry);
  DefineFeedSubcommands(registry);
  AddPathChecks(application);
  AddPathChecks(node_flag_parser);

  Status status;
  try {
    ParseArguments({arguments, static_cast<size_t>(argument_count)}, application, node_flag_parser);
    status = registry.RunAction();
  } catch (const CLI::Success& request) {
    return application.exit(request);
  } catch (const CLI::Error& error) {
    status =
        MakeError(ErrorCode::kInvalidArgument, "{}\nRun with --help for the usage.", error.what());
  } catch (const std::system_error& error) {
    status = MakeError(ErrorCode::kIo, "{}", error.what());
  }
  if (status && (std::fflush(stdout) != 0 || std::ferror(stdout) != 0))
    status = MakeError(ErrorCode::kIo, "cannot write to standard output");
  if (status) return 0;
  WriteToStandardError(fmt::format("pinkv: error: {}\n", status.error()));
  return status.error().code == ErrorCode::kInvalidArgument ? kUsageExitCode : kFailureExitCode;
}

}  // namespace pinkv
