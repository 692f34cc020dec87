// The CLUSTER subcommands that describe the topology.
#include <algorithm>

#include "server/commands/errors.h"
#include "server/connection/client_session.h"
#include "server/connection/replica_drain.h"

namespace pinkv {
namespace {

constexpr size_t kMaxUnpacedRangeCount = 512;

const Topology& GetTopology(const ServerRequest& request) {
  return request.session.port.topology_cache.GetTopology();
}

bool IsOwnCopy(const ClientContext& context, const Member& member) {
  return context.copy != nullptr && context.copy->id == member.copy;
}

// Null on the seed port, and before the shard's first election.
const TopologyShard* FindOwnShard(const ServerRequest& request) {
  if (request.context.copy == nullptr) return nullptr;
  const Topology& topology = GetTopology(request);
  const auto shard = std::ranges::find(topology, request.context.copy->shard, &TopologyShard::id);
  return shard == topology.end() ? nullptr : &*shard;
}

// Writes the entries of `overridden` and then those of `topology`.
Task<Status> WriteSlotEntries(ServerRequest& request, const Topology& overridden,
                              const Topology& topology, bool may_yield) {
  std::vector<std::pair<SlotRange, const TopologyShard*>> ranges;
  for (const Topology* shards : {&overridden, &topology}) {
    const auto first_index = std::ssize(ranges);
    for (const TopologyShard& shard : *shards) {
      for (const SlotRange& range : shard.slots) ranges.emplace_back(range, &shard);
    }
    std::ranges::sort(ranges.begin() + first_index, ranges.end(), {},
                      [](const auto& entry) { return entry.first.first; });
  }
  ReplyWriter& reply = request.reply;
  reply.WriteArrayHeader(ranges.size());
  for (const auto& [range, shard] : ranges) {
    reply.WriteArrayHeader(2 + shard->voters.size());
    reply.WriteInteger(range.first.value);
    reply.WriteInteger(range.last.value);
    for (const Member& member : shard->voters) {
      reply.WriteArrayHeader(4);
      reply.WriteBulkString(member.host);
      reply.WriteInteger(member.client_port);
      reply.WriteBulkString(FormatNodeId(shard->id, member.copy));
      reply.WriteMapHeader(0);
    }
    if (may_yield) CO_RETURN_IF_ERROR(co_await PaceLoop(request));
  }
  co_return {};
}

Task<Status> WriteSlots(ServerRequest& request) {
  // A copy, because the router's topology may change at a yield.
  std::optional<Topology> snapshot;
  size_t range_count = 0;
  for (const TopologyShard& shard : GetTopology(request)) range_count += shard.slots.size();
  if (range_count > kMaxUnpacedRangeCount) snapshot = GetTopology(request);
  co_return co_await WriteSlotEntries(request, {}, snapshot ? *snapshot : GetTopology(request),
                                      /*may_yield=*/snapshot.has_value());
}

// See replica_drain.h.
Task<Status> WriteSlotsWhileDraining(ServerRequest& request) {
  const ClientContext& context = request.context;
  const MonotonicTime stop_time = context.copy->stop_time;
  const bool is_first_step = context.runtime.Now() < stop_time + kOverriddenEntryDuration;
  if (!is_first_step) co_await context.runtime.SleepUntil(stop_time + kFinalTopologyDelay);
  Topology topology = GetTopology(request);
  Topology overridden;
  const auto& records = context.cluster.view()->shards;
  for (TopologyShard& shard : topology) {
    const Member primary = shard.voters.front();
    const auto is_local_replica = [&](const Member& member) {
      return member.is_voter && member.copy != primary.copy && member.node == context.node.name;
    };
    std::erase_if(shard.voters, is_local_replica);
    const auto entry = records.find(shard.id);
    if (!is_first_step || shard.slots.empty() || entry == records.end()) continue;
    const std::vector<Member>& members = entry->second.record.members;
    if (const auto replica = std::ranges::find_if(members, is_local_replica);
        replica != members.end()) {
      overridden.push_back({shard.id, shard.epoch, {shard.slots.front()}, {primary, *replica}});
    }
  }
  co_return co_await WriteSlotEntries(request, overridden, topology, /*may_yield=*/true);
}

void WriteShardNode(ServerRequest& request, const TopologyShard& shard, const Member& member) {
  const ClientContext& context = request.context;
  ReplyWriter& reply = request.reply;
  reply.WriteMapHeader(7);
  WriteMapEntry(reply, "id", FormatNodeId(shard.id, member.copy));
  WriteMapEntry(reply, "port", member.client_port);
  WriteMapEntry(reply, "ip", member.host);
  WriteMapEntry(reply, "endpoint", member.host);
  WriteMapEntry(reply, "role", member.copy == shard.voters.front().copy ? "master" : "replica");
  WriteMapEntry(reply, "replication-offset",
                IsOwnCopy(context, member) ? context.copy->store.applied().address.value : 0);
  WriteMapEntry(reply, "health", "online");
}

Task<Status> HandleShards(ServerRequest& request) {
  ReplyWriter& reply = request.reply;
  reply.WriteArrayHeader(GetTopology(request).size());
  for (const TopologyShard& shard : GetTopology(request)) {
    reply.WriteMapHeader(3);
    reply.WriteBulkString("slots");
    reply.WriteArrayHeader(2 * shard.slots.size());
    for (const SlotRange& range : shard.slots) {
      reply.WriteInteger(range.first.value);
      reply.WriteInteger(range.last.value);
    }
    reply.WriteBulkString("nodes");
    reply.WriteArrayHeader(shard.voters.size());
    for (const Member& member : shard.voters) WriteShardNode(request, shard, member);
    WriteMapEntry(reply, "id", FormatShardId(shard.id));
  }
  co_return {};
}

// The copy that CLUSTER NODES marks as "myself", which tools require. A seed port takes the line of
// a replica, preferably on its node: with a line of its own its list would be the longest, and some
// clients prefer that. Zero on a seed port while there is no replica.
CopyId SelectOwnLine(const ServerRequest& request) {
  if (request.context.copy != nullptr) return request.context.copy->id;
  CopyId copy;
  for (const TopologyShard& shard : GetTopology(request)) {
    for (const Member& replica : std::span(shard.voters).subspan(1)) {
      if (replica.node == request.context.node.name) return replica.copy;
      copy = replica.copy;
    }
  }
  return copy;
}

// A line of CLUSTER NODES, without its newline.
std::string DescribeNode(CopyId own_copy, const TopologyShard& shard, const Member& member) {
  const CopyId primary = shard.voters.front().copy;
  std::string line = fmt::format(
      "{} {}:{}@{} {}{} 0 0 {} connected", FormatNodeId(shard.id, member.copy), member.host,
      member.client_port, member.peer_port, member.copy == own_copy ? "myself," : "",
      member.copy == primary ? "master -" : "slave " + FormatNodeId(shard.id, primary),
      shard.epoch);
  if (member.copy != primary) return line;
  for (const auto& [first, last] : shard.slots) {
    line += first == last ? fmt::format(" {}", first) : fmt::format(" {}-{}", first, last);
  }
  return line;
}

std::string DescribeUnlistedSelf(const ServerRequest& request) {
  const ClientContext& context = request.context;
  const auto& [host, port] = context.endpoint;
  if (const TopologyShard* shard = FindOwnShard(request)) {
    return DescribeNode(context.copy->id, *shard,
                        {.copy = context.copy->id, .host = host, .client_port = port});
  }
  return fmt::format("{} {}:{}@0 myself,master - 0 0 0 connected", FormatOwnNodeId(context), host,
                     port);
}

bool HasOwnLineAmongVoters(const ServerRequest& request) {
  if (request.context.copy == nullptr) return SelectOwnLine(request) != CopyId{};
  const TopologyShard* shard = FindOwnShard(request);
  return shard != nullptr &&
         std::ranges::count(shard->voters, request.context.copy->id, &Member::copy) > 0;
}

Task<Status> HandleNodes(ServerRequest& request) {
  std::string text = HasOwnLineAmongVoters(request) ? "" : DescribeUnlistedSelf(request) + '\n';
  const CopyId own_copy = SelectOwnLine(request);
  for (const TopologyShard& shard : GetTopology(request)) {
    for (const Member& member : shard.voters) {
      text += DescribeNode(own_copy, shard, member) + '\n';
    }
  }
  request.reply.WriteVerbatimString(text);
  co_return {};
}

Task<Status> HandleReplicas(ServerRequest& request) {
  for (const TopologyShard& shard : GetTopology(request)) {
    const auto member = std::ranges::find_if(shard.voters, [&](const Member& voter) {
      return FormatNodeId(shard.id, voter.copy) == request.arguments[2];
    });
    if (member == shard.voters.end()) continue;
    if (member != shard.voters.begin()) {
      co_return MakeUserError("ERR The specified node is not a master");
    }
    request.reply.WriteArrayHeader(shard.voters.size() - 1);
    for (const Member& replica : std::span(shard.voters).subspan(1)) {
      request.reply.WriteBulkString(DescribeNode(SelectOwnLine(request), shard, replica));
    }
    co_return {};
  }
  co_return MakeUserError(fmt::format("ERR Unknown node {}", request.arguments[2]));
}

// Changes with the primary and with the slots of the port's shard. GLIDE reads it before and after
// it scans a copy, and if it is the same, counts all present slots of the shard as scanned.
uint64_t ComputeOwnEpoch(const ServerRequest& request) {
  const TopologyShard* shard = FindOwnShard(request);
  if (shard == nullptr) return 0;
  // The routing record lags the log, and ownership_version() starts again when the copy opens.
  const auto& routes = request.context.cluster.view()->routes;
  const auto route = routes.find(shard->id);
  return shard->epoch.value + (route != routes.end() ? route->second.record.address.value : 0) +
         request.context.copy->store.ownership_version();
}

Task<Status> HandleInfo(ServerRequest& request) {
  // Another node may already list slots that a scanned replica has not applied.
  const ServedCopy* copy = request.context.copy;
  const bool was_scanned = copy != nullptr && copy->key_names != nullptr;
  if (was_scanned && copy->replicator.role() == ServingRole::kReplica && !IsWithinExec(request)) {
    co_await copy->replicator.WaitForReadIndex();
  }
  const bool is_current = (co_await ConfirmTopology(request)).has_value();
  size_t slot_count = 0;
  size_t node_count = HasOwnLineAmongVoters(request) ? 0 : 1;
  size_t owner_count = 0;
  Epoch highest_epoch;
  for (const TopologyShard& shard : GetTopology(request)) {
    for (const auto& [first, last] : shard.slots) slot_count += last.value - first.value + 1;
    node_count += shard.voters.size();
    owner_count += shard.slots.empty() ? 0 : 1;
    highest_epoch = std::max(highest_epoch, shard.epoch);
  }
  request.reply.WriteVerbatimString(
      fmt::format("cluster_state:{0}\r\ncluster_slots_assigned:{1}\r\ncluster_slots_ok:{1}\r\n"
                  "cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{2}\r\n"
                  "cluster_size:{3}\r\ncluster_current_epoch:{4}\r\ncluster_my_epoch:{5}\r\n",
                  is_current && slot_count == kSlotCount ? "ok" : "fail", slot_count, node_count,
                  owner_count, highest_epoch, ComputeOwnEpoch(request)));
  co_return {};
}

Task<Status> HandleMyId(ServerRequest& request) {
  request.reply.WriteBulkString(FormatOwnNodeId(request.context));
  co_return {};
}

Task<Status> HandleMyShardId(ServerRequest& request) {
  const ServedCopy* copy = request.context.copy;
  request.reply.WriteBulkString(copy != nullptr ? FormatShardId(copy->shard)
                                                : FormatOwnNodeId(request.context));
  co_return {};
}

Task<Status> HandleKeySlot(ServerRequest& request) {
  if (const Status status = CheckKeySize(request.arguments[2]); !status) {
    co_return ConvertToReply(status.error());
  }
  request.reply.WriteInteger(ComputeSlot(request.arguments[2]).value);
  co_return {};
}

template <CachedReply Kind, ServerHandler Handler>
Task<Status> DescribeTopology(ServerRequest& request) {
  CO_RETURN_IF_ERROR(co_await ConfirmTopology(request));
  co_return co_await RunInDiscoveryGroup(
      request, [](ServerRequest& request) { return WriteCachedReply(request, Kind, Handler); });
}

constexpr uint32_t kAdminFlags = kAnyRoleFlags | CommandFlag::kAdmin;

Task<Status> HandleSlots(ServerRequest& request) {
  if (!NeedsTwoStepDrain(request.session) || IsWithinExec(request)) {
    co_return co_await DescribeTopology<CachedReply::kSlots, WriteSlots>(request);
  }
  CO_RETURN_IF_ERROR(co_await ConfirmTopology(request));
  co_return co_await RunInDiscoveryGroup(request, WriteSlotsWhileDraining);
}

constexpr ServerCommand kCommands[] = {
    {"cluster|slots", 2, kAnyRoleFlags, 0, HandleSlots},
    {"cluster|shards", 2, kAnyRoleFlags, 0, DescribeTopology<CachedReply::kShards, HandleShards>},
    {"cluster|nodes", 2, kAnyRoleFlags, 0, DescribeTopology<CachedReply::kNodes, HandleNodes>},
    {"cluster|replicas", 3, kAdminFlags, 0, HandleReplicas},
    {"cluster|slaves", 3, kAdminFlags, 0, HandleReplicas},
    {"cluster|info", 2, kAnyRoleFlags, 0, HandleInfo},
    {"cluster|myid", 2, kAnyRoleFlags, 0, HandleMyId},
    {"cluster|myshardid", 2, kAnyRoleFlags, 0, HandleMyShardId},
    {"cluster|keyslot", 3, kAnyRoleFlags | CommandTrait::kScriptCallable, 0, HandleKeySlot},
};

}  // namespace

std::span<const ServerCommand> GetClusterCommands() { return kCommands; }

}  // namespace pinkv
