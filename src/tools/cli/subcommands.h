// Each function defines one group of subcommands, in the file named after the group.
#pragma once

#include "tools/cli/command_registry.h"

namespace pinkv {

// node, init
void DefineNodeSubcommands(CommandRegistry& registry);
// local. `node_flag_parser` gets the flags that follow `--`.
void DefineLocalSubcommands(CommandRegistry& registry, CLI::App& node_flag_parser);
// status, verify, and the commands that start or cancel an operation
void DefineAdminSubcommands(CommandRegistry& registry);
// recover-shard, export-metadata, recover-etcd
void DefineRecoverySubcommands(CommandRegistry& registry);
// flush, backup, restore
void DefineBackupSubcommands(CommandRegistry& registry);
// standby
void DefineStandbySubcommands(CommandRegistry& registry);
// archive
void DefineArchiveSubcommands(CommandRegistry& registry);
// import
void DefineImportSubcommands(CommandRegistry& registry);
// changes, export
void DefineFeedSubcommands(CommandRegistry& registry);

}  // namespace pinkv
