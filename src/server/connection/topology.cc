#include "server/connection/topology.h"

#include <algorithm>

#include "base/checksum.h"
#include "server/execution/request_router.h"

namespace pinkv {
namespace {

// The port's copy as a member, whether or not the view lists it yet.
Member DescribeOwnCopy(const ClientContext& context, const ShardRecord& record) {
  if (const Member* member = record.FindMember(context.copy->id)) return *member;
  return {.copy = context.copy->id,
          .node = context.node.name,
          .host = context.endpoint.host,
          .client_port = context.endpoint.port};
}

// `is_serving` tells whether the port's copy is a primary or a replica of the shard of `record`.
TopologyShard DescribeShard(const ClientContext& context, const ShardRecord& record,
                            bool is_serving) {
  TopologyShard shard{.id = record.id, .epoch = record.epoch};
  if (is_serving) {
    const Replicator& replicator = context.copy->replicator;
    shard.epoch = replicator.epoch();
    if (replicator.role() == ServingRole::kReplica) {
      shard.voters.push_back(*replicator.FindPrimary());
    }
    shard.voters.push_back(DescribeOwnCopy(context, record));
  } else if (const Member* primary = record.FindMember(record.primary)) {
    shard.voters.push_back(*primary);
  } else {
    return shard;
  }
  for (const Member& member : record.members) {
    if (member.is_voter && std::ranges::count(shard.voters, member.copy, &Member::copy) == 0) {
      shard.voters.push_back(member);
    }
  }
  std::erase_if(shard.voters, [&, primary = shard.voters.front().copy](const Member& member) {
    return member.copy != primary &&
           context.cluster.view()->HasNodeFlag(member.node, &NodeRecord::is_stopping);
  });
  std::ranges::sort(std::span(shard.voters).subspan(1), {}, &Member::copy);
  return shard;
}

// Null unless the port has a copy whose state is at least as new as the view.
const ServedCopy* FindCurrentCopy(const ClientContext& context) {
  const ServedCopy* copy = context.copy;
  if (copy == nullptr || copy->replicator.role() == ServingRole::kNone) return nullptr;
  const auto& shards = context.cluster.view()->shards;
  const auto entry = shards.find(copy->shard);
  const bool is_superseded =
      entry != shards.end() && entry->second.record.epoch > copy->replicator.epoch();
  return is_superseded ? nullptr : copy;
}

}  // namespace

Topology BuildTopology(const ClientContext& context) {
  const ClusterView& view = *context.cluster.view();
  const ServedCopy* copy = FindCurrentCopy(context);
  Topology topology;
  for (const auto& [id, entry] : view.shards) {
    TopologyShard shard =
        DescribeShard(context, entry.record, copy != nullptr && copy->shard == id);
    if (!shard.voters.empty()) topology.push_back(std::move(shard));
  }
  auto shard = topology.end();
  for (SlotId slot; slot.value < kSlotCount; ++slot.value) {
    const std::optional<ShardId> owner =
        copy != nullptr ? FindSlotOwner(view, *copy, slot) : view.FindSlotOwner(slot);
    if (!owner) continue;
    if (shard == topology.end() || shard->id != *owner) {
      shard = std::ranges::lower_bound(topology, *owner, {}, &TopologyShard::id);
      if (shard == topology.end() || shard->id != *owner) continue;
    }
    if (!shard->slots.empty() && shard->slots.back().last.value + 1 == slot.value) {
      shard->slots.back().last = slot;
    } else {
      shard->slots.push_back({slot, slot});
    }
  }
  return topology;
}

std::string FormatNodeId(ShardId shard, CopyId copy) {
  return fmt::format("{:016x}{:024x}", copy, shard);
}

std::string FormatShardId(ShardId shard) { return fmt::format("{:040x}", shard); }

std::string FormatOwnNodeId(const ClientContext& context) {
  if (context.copy != nullptr) return FormatNodeId(context.copy->shard, context.copy->id);
  const KeyDigest digest = KeyHasher("seed port").ComputeDigest(context.node.name);
  // The id of a copy has zeros at digits 25 to 32.
  return fmt::format("{:08x}ffffffffffffffff", fmt::join(digest.words, ""));
}

}  // namespace pinkv
