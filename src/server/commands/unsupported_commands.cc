#include "server/commands/unsupported_commands.h"

#include <ranges>

#include "server/commands/arguments.h"

namespace pinkv {
namespace {

struct Feature {
  std::string_view name;
  std::string_view command_names;
};

constexpr Feature kFeatures[] = {
    {"geospatial indexes",
     "geoadd geodist geohash geopos georadius georadius_ro georadiusbymember "
     "georadiusbymember_ro geosearch geosearchstore"},
    {"server-side sorting", "sort sort_ro"},
    {"databases other than 0", "move swapdb"},
    {"per-key migration", "migrate"},
    {"functions", "fcall fcall_ro function"},
    {"modules", "module"},
    {"command tracing", "monitor"},
    {"configuration commands; edit the node's file and reload it",
     "config|resetstat config|rewrite"},
    {"snapshots; use `pinkv backup`", "bgrewriteaof bgsave lastsave save"},
    {"Redis replication", "failover psync replconf replicaof slaveof sync"},
    {"configurable users",
     "acl|deluser acl|getuser acl|list acl|load acl|save acl|setuser acl|users"},
    {"topology commands; use the `pinkv` program",
     "cluster|addslots cluster|addslotsrange cluster|delslots cluster|delslotsrange "
     "cluster|failover cluster|forget cluster|meet cluster|replicate cluster|reset "
     "cluster|setslot"},
};

}  // namespace

std::optional<std::string_view> FindUnsupportedFeature(std::string_view command_name) {
  for (const Feature& feature : kFeatures) {
    for (const auto name : std::views::split(feature.command_names, ' ')) {
      if (IsKeyword(command_name, {name.begin(), name.end()})) return feature.name;
    }
  }
  return std::nullopt;
}

}  // namespace pinkv
