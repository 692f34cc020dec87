#include "tools/cli/status_text.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "tools/cli/quantities.h"
#include "tools/cli/text_table.h"

namespace pinkv {
namespace {

constexpr size_t kMaxRoutineRows = 16;
// Keeps the status of a large cluster on one screen, however much is wrong.
constexpr size_t kMaxAttentionRows = 6;
constexpr size_t kRecentOperationCount = 3;

std::string GetText(const Json& object, const char* key) {
  const Json value = object.value(key, Json());
  if (value.is_null()) return "-";
  return value.is_string() ? value.get<std::string>() : FormatJson(value);
}

size_t CountTrue(const Json& objects, const char* key) {
  return std::count_if(objects.begin(), objects.end(),
                       [&](const Json& object) { return object.at(key) == true; });
}

std::string FormatEtcdProblem(const Json& status) {
  if (!status.at("etcd_reachable")) {
    return "etcd is unreachable: the configuration may be stale, and operations wait.\n";
  }
  const std::string detail = status.value("etcd_detail", "");
  return detail.empty() ? "" : fmt::format("etcd refuses writes, so operations wait: {}\n", detail);
}

std::string FormatSummary(const Json& status) {
  const Json& nodes = status.at("nodes");
  const Json& shards = status.at("shards");
  const size_t serving_count = CountTrue(shards, "serving");
  const size_t replicated_count = CountTrue(shards, "replicated");
  std::string_view state = serving_count == shards.size() ? "degraded" : "unavailable";
  if (status.at("healthy")) state = "healthy";
  if (!status.at("initialized")) state = "not initialized (run `pinkv init`)";
  return fmt::format(
      "Cluster {}: {} of {} nodes up; {} of {} shards serving, {} with three current copies.\n{}",
      state, CountTrue(nodes, "up"), nodes.size(), serving_count, shards.size(), replicated_count,
      FormatEtcdProblem(status));
}

bool IsActive(const Json& operation) {
  return operation.at("state") == "queued" || operation.at("state") == "running";
}

// Extrapolates the mean rate since the operation was created. Only a node that has started since
// then omits `elapsed_ms`, and leaves the difference of two machines' clocks as the best estimate.
std::optional<Duration> EstimateTimeLeft(const Json& operation, UnixMillis now) {
  const double bytes_done = operation.at("bytes_done");
  const double bytes_total = operation.at("bytes_total");
  const UnixMillis elapsed =
      operation.value("elapsed_ms", now - operation.at("created_at").get<UnixMillis>());
  if (!IsActive(operation) || bytes_done == 0 || bytes_done >= bytes_total || elapsed <= 0)
    return std::nullopt;
  using Seconds = std::chrono::duration<double>;
  return std::chrono::round<Duration>(
      std::min<Seconds>(elapsed * 1ms * (bytes_total / bytes_done - 1), 999h));
}

std::string FormatOlderFormats(const Json& status) {
  if (!status.contains("older_formats") || status.at("shards").empty()) return "";
  const int64_t file_count = status.at("older_formats").at("file_count");
  if (file_count > 0) return fmt::format(" {} files of older formats remain.", file_count);
  const bool are_all_known = status.at("older_formats").at("unknown_copy_count") == 0;
  return are_all_known ? " No copy has a file of an older format." : "";
}

std::string FormatActivity(const Json& status) {
  size_t active_count = 0;
  std::optional<Duration> time_left;
  for (const Json& operation : status.at("operations")) {
    active_count += IsActive(operation) ? 1 : 0;
    time_left =
        std::max(time_left, EstimateTimeLeft(operation, status.value("time", UnixMillis{0})));
  }
  uint64_t lease_bytes = 0;
  for (const Json& node : status.at("nodes")) lease_bytes += node.at("lease_bytes").get<uint64_t>();
  std::string warnings;
  for (const char* key : {"repair_detail", "placement_detail"}) {
    const std::string detail = status.value(key, "");
    if (!detail.empty()) warnings += fmt::format("Warning: {}.\n", detail);
  }
  warnings += FormatSaturatedShards(status.at("shards"));
  if (status.value("balancer_paused", false)) {
    warnings += "The balancer is paused, so no slots move for load.\n";
  }
  return fmt::format("{}{} operations in progress{}. Leases pin {}.{}\n", warnings, active_count,
                     time_left ? ", about " + FormatDuration(*time_left) + " left" : "",
                     FormatSize(lease_bytes), FormatOlderFormats(status));
}

// Unless `lists_all`, one row stands for all conditions of its name and severity.
std::string FormatConditions(const Json& conditions, bool lists_all) {
  std::map<std::pair<std::string, std::string>, std::vector<const Json*>> groups;
  for (const Json& condition : conditions) {
    groups[{GetText(condition, "name"), GetText(condition, "severity")}].push_back(&condition);
  }
  Table table({"CONDITION", "SEVERITY", "ON", "DETAIL"});
  for (const auto& [key, group] : groups) {
    const auto& [name, severity] = key;
    for (const Json* condition : group) {
      std::string location = GetText(*condition, "node");
      if (!condition->at("shard").is_null()) location += " shard " + GetText(*condition, "shard");
      if (!lists_all && group.size() > 1) location += fmt::format(" and {} more", group.size() - 1);
      table.AddRow({name, severity, location, GetText(*condition, "detail")},
                   severity == "warning" ? 0 : 1);
      if (!lists_all) break;
    }
  }
  if (!lists_all) table.LimitRows(kMaxAttentionRows);
  return table.Format();
}

std::string FormatNodeState(const Json& node) {
  std::string state = node.at("up") ? "up" : (node.value("lost", false) ? "lost" : "down");
  if (node.at("retired")) state += ",retired";
  if (node.at("up") && node.value("disk_low", false))
    state += node.value("disk_full", false) ? ",disk-full" : ",disk-low";
  if (node.at("up") && node.value("memory_low", false)) state += ",memory-low";
  return state;
}

std::string FormatNodes(const Json& status, bool lists_all) {
  struct Totals {
    size_t copy_count = 0;
    size_t primary_count = 0;
    uint64_t disk_bytes = 0;
  };
  std::map<std::string, Totals> totals_by_node;
  for (const Json& shard : status.at("shards")) {
    for (const Json& copy : shard.at("copies")) {
      Totals& totals = totals_by_node[GetText(copy, "node")];
      ++totals.copy_count;
      totals.primary_count += copy.at("role") == "primary" ? 1 : 0;
      totals.disk_bytes += copy.value("disk_bytes", uint64_t{0});
    }
  }
  Table table(
      {"NODE", "ADDRESS", "ZONE", "STATE", "COPIES", "PRIMARIES", "DISK", "FREE", "LEASED"});
  for (const Json& node : status.at("nodes")) {
    const bool is_up = node.at("up");
    const bool needs_attention = !node.at("retired") && (!is_up || node.value("disk_low", false));
    if (!lists_all && status.at("nodes").size() > kMaxRoutineRows && !needs_attention) continue;
    const Totals& totals = totals_by_node[GetText(node, "name")];
    const std::string leased = fmt::format("{} of {}", FormatSize(node.at("lease_bytes")),
                                           FormatSize(node.at("lease_cap_bytes")));
    table.AddRow({GetText(node, "name"), GetText(node, "address"),
                  GetText(node, "zone").empty() ? "-" : GetText(node, "zone"),
                  FormatNodeState(node), std::to_string(totals.copy_count),
                  std::to_string(totals.primary_count), is_up ? FormatSize(totals.disk_bytes) : "-",
                  is_up ? FormatSize(node.value("free_disk_bytes", uint64_t{0})) : "-",
                  is_up ? leased : "-"},
                 is_up ? (node.value("disk_full", false) ? 1 : 0) : 2);
  }
  if (!lists_all && status.at("nodes").size() > kMaxRoutineRows) table.LimitRows(kMaxAttentionRows);
  return table.Format();
}

std::string FormatSlots(const Json& ranges) {
  const auto slots = ranges.get<SlotSet>();
  if (slots.empty()) return "none";
  return ranges.size() <= 3 ? slots.ToString()
                            : fmt::format("{} in {} ranges", slots.size(), ranges.size());
}

std::string FormatShards(const Json& shards, bool lists_all) {
  Table table({"SHARD", "EPOCH", "SLOTS", "KEYS", "PRIMARY", "REPLICAS", "LAG", "STATE"});
  for (const Json& shard : shards) {
    const std::string detail = GetText(shard, "detail");
    if (!lists_all && shards.size() > kMaxRoutineRows && detail.empty()) continue;
    Json primary = Json::object();
    std::vector<std::string> replicas;
    uint64_t lag_bytes = 0;
    for (const Json& copy : shard.at("copies")) {
      lag_bytes = std::max(lag_bytes, copy.at("lag_bytes").get<uint64_t>());
      if (copy.at("role") == "primary") {
        primary = copy;
      } else {
        replicas.push_back(GetText(copy, "node") +
                           (copy.at("role") == "learner" ? "(learner)" : ""));
      }
    }
    table.AddRow({GetText(shard, "id"), GetText(shard, "epoch"), FormatSlots(shard.at("slots")),
                  GetText(primary, "key_count"), GetText(primary, "node"),
                  fmt::format("{}", fmt::join(replicas, ",")), FormatSize(lag_bytes),
                  detail.empty() ? "healthy" : detail},
                 (shard.at("serving") ? 0 : 1) + (shard.at("healthy") ? 0 : 1));
  }
  if (!lists_all && shards.size() > kMaxRoutineRows) table.LimitRows(kMaxAttentionRows);
  return table.Format();
}

std::string FormatLeases(const Json& leases, bool lists_all) {
  Table table({"LEASE ON", "SHARD", "HOLDER", "TYPE", "PINNED", "IDLE"});
  for (const Json& lease : leases) {
    if (!lists_all && lease.at("pinned_bytes") == 0 && lease.at("type") == "log") continue;
    table.AddRow({GetText(lease, "node"), GetText(lease, "shard"), GetText(lease, "holder"),
                  GetText(lease, "type"), FormatSize(lease.at("pinned_bytes")),
                  FormatDuration(lease.at("idle_ms").get<int64_t>() * 1ms)},
                 lease.at("pinned_bytes"));
  }
  if (!lists_all) table.LimitRows(kMaxAttentionRows);
  return table.Format();
}

std::string FormatOperations(const Json& operations, UnixMillis now, bool lists_all) {
  Table table({"OPERATION", "TYPE", "SUBJECT", "STATE", "ATTEMPT", "PROGRESS", "LEFT", "DETAIL"});
  for (size_t index = 0; index < operations.size(); ++index) {
    const Json& operation = operations[index];
    const bool is_active = IsActive(operation);
    const std::optional<Duration> time_left = EstimateTimeLeft(operation, now);
    if (!lists_all && !is_active && index + kRecentOperationCount < operations.size()) continue;
    table.AddRow(
        {GetText(operation, "id"), GetText(operation, "type"), DescribeOperation(operation),
         GetText(operation, "state"), GetText(operation, "attempt"),
         FormatProgress(operation.at("bytes_done"), operation.at("bytes_total")),
         time_left ? FormatDuration(*time_left) : "-", GetText(operation, "detail")},
        is_active ? 1 : 0);
  }
  if (!lists_all) table.LimitRows(kMaxAttentionRows);
  return table.Format();
}

}  // namespace

std::string FormatClusterStatus(const Json& status, bool lists_all) {
  return FormatSummary(status) + FormatActivity(status) +
         FormatConditions(status.value("conditions", Json::array()), lists_all) +
         FormatNodes(status, lists_all) + FormatShards(status.at("shards"), lists_all) +
         FormatLeases(status.at("leases"), lists_all) +
         FormatOperations(status.at("operations"), status.value("time", UnixMillis{0}), lists_all);
}

std::string FormatSaturatedShards(const Json& shards) {
  constexpr size_t kMaxLineCount = 3;
  std::vector<const Json*> saturated;
  for (const Json& shard : shards) {
    if (!shard.value("saturation", Json()).is_null()) saturated.push_back(&shard);
  }
  // A hot slot needs a change of the application, so it is listed first.
  std::ranges::sort(saturated, {}, [](const Json* shard) {
    return std::pair(shard->at("saturation").at("hot_slot").is_null(),
                     shard->at("id").get<uint32_t>());
  });
  std::string text;
  for (size_t index = 0; index < std::min(saturated.size(), kMaxLineCount); ++index) {
    const Json& saturation = saturated[index]->at("saturation");
    text += fmt::format("Shard {} is saturated: {}.", GetText(*saturated[index], "id"),
                        GetText(saturation, "cause"));
    if (!saturation.at("hot_slot").is_null()) {
      const std::string key = GetText(saturation, "hot_key");
      text += fmt::format(" Most of its load is on slot {}, which cannot be split{}.",
                          GetText(saturation, "hot_slot"),
                          key.empty() ? "" : fmt::format("; its hottest key is \"{}\"", key));
    }
    text += '\n';
  }
  if (saturated.size() > kMaxLineCount) {
    text += fmt::format("{} more shards are saturated.\n", saturated.size() - kMaxLineCount);
  }
  return text;
}

std::string DescribeOperation(const Json& operation) {
  const std::string shard = GetText(operation, "shard");
  const std::string source = GetText(operation, "source_node");
  const std::string target = GetText(operation, "target_node");
  if (operation.at("type") == "migration") {
    return fmt::format("slots {} to shard {}", FormatSlots(operation.at("slots")), shard);
  }
  if (operation.at("type") == "rebalance") return "cluster";
  if (operation.at("type") == "resize") {
    const size_t removed_count = operation.at("removed_shards").size();
    return removed_count > 0 ? fmt::format("remove {} shards", removed_count)
                             : fmt::format("add {} shards", operation.at("added_shards").size());
  }
  if (operation.at("type") == "drain-node") return GetText(operation, "source_node");
  if (target.empty()) return operation.at("shard").is_null() ? "new shard" : "shard " + shard;
  if (operation.at("shard").is_null()) return fmt::format("{} to {}", source, target);
  return fmt::format("shard {}{} to {}", shard, source.empty() ? "" : " from " + source, target);
}

}  // namespace pinkv
