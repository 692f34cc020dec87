#include "node/admin/node_activity.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "node/loops/node_loop.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

constexpr std::string_view kServerFamilyName = "server";
constexpr std::pair<uint32_t, std::string_view> kFamilyNames[] = {
    {AclCategory::kString | AclCategory::kBitmap | AclCategory::kHyperLogLog, "string"},
    {AclCategory::kHash, "hash"},
    {AclCategory::kSet, "set"},
    {AclCategory::kSortedSet, "sorted_set"},
    {AclCategory::kKeyspace, "keyspace"},
    {AclCategory::kTransaction, "transaction"},
    {AclCategory::kScripting, "scripting"},
};

CommandFamily GetFamily(const Command& command) {
  CommandFamily family{kServerFamilyName, "other"};
  if (command.flags & CommandFlag::kReadOnly) family.access = "read";
  if (command.flags & CommandFlag::kWrite) family.access = "write";
  for (const auto& [category, name] : kFamilyNames) {
    if (command.categories & category) family.name = name;
  }
  return family;
}

Task<std::vector<CopyActivity>> DescribeCopies(bool includes_hot_spots, NodeLoop& loop) {
  std::vector<CopyActivity> copies;
  for (const ClientPort* port : loop.client_ports) {
    if (port->context.copy == nullptr) continue;
    copies.push_back(DescribeCopyActivity(*port));
    if (!includes_hot_spots) continue;
    copies.back().hot_spots = port->statistics.key_samples().FindHotSpots(loop.runtime.Now());
    copies.back().saturation = port->context.copy->saturation;
  }
  co_return copies;
}

}  // namespace

CopyActivity DescribeCopyActivity(const ClientPort& port) {
  const ServedCopy& copy = *port.context.copy;
  const StorageContext& storage = copy.store.context();
  CopyActivity activity{
      .shard = copy.shard,
      .is_primary = copy.replicator.role() == ServingRole::kPrimary,
      .cache_lookup_count = storage.counters.lookup_count,
      .cache_miss_count = storage.cold_read_count + storage.counters.range_miss_count,
      .disk_read_count = storage.cold_read_count + storage.counters.block_read_count,
      .error_counts = port.statistics.error_counts(),
      .storage = storage.counters,
      .cold_read_count = storage.cold_read_count,
      .cache_memory_bytes = copy.store.GetMemoryUsage().cache_bytes};
  for (const CommandStatistics& statistics : port.statistics.ListCommands()) {
    const CommandFamily family = GetFamily(*statistics.command);
    activity.families[family].call_count += statistics.call_count;
    activity.families[family].latencies.Merge(statistics.latencies);
    if (family.name == kServerFamilyName) continue;
    activity.request_count += statistics.call_count;
    activity.write_count += family.access == "write" ? statistics.call_count : 0;
    activity.latencies.Merge(statistics.latencies);
    StageSeconds& stage_seconds = activity.stage_seconds[family.access];
    std::ranges::transform(stage_seconds, statistics.stage_seconds, stage_seconds.begin(),
                           std::plus());
  }
  for (size_t index = 0; index < kErrorCodes.size(); ++index) {
    if (kErrorCodes[index] != "MOVED") activity.error_count += activity.error_counts[index];
  }
  return activity;
}

Task<NodeActivity> CollectNodeActivity(NodeLoop& loop, bool includes_hot_spots) {
  NodeActivity activity{.name = loop.node.info.name, .started_at = loop.node.info.started_at};
  for (auto& copies : co_await loop.CallOnAllLoops<std::vector<CopyActivity>>(
           std::bind_front(DescribeCopies, includes_hot_spots))) {
    std::ranges::move(copies, std::back_inserter(activity.copies));
  }
  activity.monotonic_time_us = loop.runtime.Now().time_since_epoch() / 1us;
  activity.cpu_time_per_core_us = loop.node.cpu_time_per_core.load() / 1us;
  co_return activity;
}

}  // namespace pinkv
