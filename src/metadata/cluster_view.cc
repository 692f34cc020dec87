#include "metadata/cluster_view.h"

#include <algorithm>
#include <utility>

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 500ms;

template <typename Record>
std::optional<Record> DecodeOrLog(const MetadataEntry& entry) {
  auto record = DecodeRecord<Record>(entry.key, *entry.value);
  if (record) return std::move(*record);
  LogError("ignoring {}", record.error());
  return std::nullopt;
}

// Returns false if the key does not belong to `records`.
template <typename Id, typename Record>
bool ApplyChange(std::map<Id, Versioned<Record>>& records, Id Record::* id_field,
                 const MetadataEntry& entry) {
  if (!entry.key.starts_with(kKeyPrefix<Record>)) return false;
  if (!entry.value) {
    std::erase_if(records,
                  [&](const auto& item) { return MakeRecordKey<Record>(item.first) == entry.key; });
  } else if (auto record = DecodeOrLog<Record>(entry)) {
    Versioned<Record>& stored = records[(*record).*id_field];
    stored = {std::move(*record), entry.revision};
  }
  return true;
}

}  // namespace

void ClusterView::ApplyChanges(std::span<const MetadataEntry> entries) {
  bool routes_changed = false;
  for (const MetadataEntry& entry : entries) {
    revision = std::max(revision, entry.revision);
    if (entry.key == kKeyPrefix<ClusterRecord>) {
      cluster = entry.value ? DecodeOrLog<ClusterRecord>(entry) : std::nullopt;
      cluster_revision = entry.revision;
    }
    if (entry.key == kKeyPrefix<OperationCounterRecord> && entry.value) {
      if (const auto counter = DecodeOrLog<OperationCounterRecord>(entry)) {
        operation_counter = {*counter, entry.revision};
      }
    }
    ApplyChange(nodes, &NodeRecord::name, entry);
    ApplyChange(shards, &ShardRecord::id, entry);
    ApplyChange(placements, &PlacementRecord::id, entry);
    ApplyChange(operations, &OperationRecord::id, entry);
    routes_changed |= ApplyChange(routes, &RoutingRecord::id, entry);
  }
  if (routes_changed) RebuildSlotOwners();
}

void ClusterView::RebuildSlotOwners() {
  auto owners = std::make_shared<std::vector<std::optional<ShardId>>>(kSlotCount);
  std::vector<uint64_t> generations(kSlotCount);
  for (const auto& [shard, route] : routes) {
    for (const SlotClaim& claim : route.record.claims) {
      for (const SlotId slot : claim.slots.ToVector()) {
        if ((*owners)[slot.value] && generations[slot.value] >= claim.generation) continue;
        (*owners)[slot.value] = shard;
        generations[slot.value] = claim.generation;
      }
    }
  }
  slot_owners = std::move(owners);
}

// A broken watch is always followed by a new listing, which also covers a compacted revision.
Task<> WatchCluster(Runtime& runtime, MetadataStore& metadata,
                    std::function<void(std::shared_ptr<const ClusterView>)> publish) {
  const std::string prefix(kMetadataPrefix);
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const auto snapshot = co_await metadata.List(prefix);
    if (snapshot) {
      auto view = std::make_shared<ClusterView>();
      view->revision = snapshot->revision;
      view->ApplyChanges(snapshot->entries);
      publish(view);
      const Error error = co_await metadata.Watch(prefix, snapshot->revision,
                                                  [&](const std::vector<MetadataEntry>& entries) {
                                                    view = std::make_shared<ClusterView>(*view);
                                                    view->ApplyChanges(entries);
                                                    publish(view);
                                                  });
      LogWarning("the etcd watch ended at revision {}: {}", view->revision, error);
      delay = kMinRetryDelay;
    } else if (delay < kMaxRetryDelay) {
      LogWarning("cannot list the records in etcd: {}", snapshot.error());
    }
    co_await runtime.Sleep(delay + Duration(runtime.GetRandom() % delay.count()));
  }
}

}  // namespace pinkv
