#include "cluster/metadata/cluster_view.h"

#include <algorithm>
#include <functional>
#include <iterator>
#include <set>
#include <utility>

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr Duration kPublicationIntervalPerShard = 30us;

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

void ObserveOperations(ClusterView& view, const ClusterView* previous, MonotonicTime now) {
  view.operation_observations.clear();
  for (const auto& [id, operation] : view.operations) {
    OperationObservation observation{now, operation.record.IsFinished(), previous == nullptr};
    if (previous != nullptr) {
      const auto earlier = previous->operation_observations.find(id);
      if (earlier != previous->operation_observations.end() &&
          earlier->second.is_finished == observation.is_finished) {
        observation = earlier->second;
      }
    }
    view.operation_observations.emplace_hint(view.operation_observations.end(), id, observation);
  }
}

// A new view copies every record, and losing a zone changes a share of them, so a view per change
// would cost time quadratic in the cluster's size. Changes that follow a view closely share the
// next.
class ViewPublisher {
 public:
  using Callback = std::function<void(std::shared_ptr<ClusterView>)>;

  ViewPublisher(Runtime& runtime, const MetadataSnapshot& snapshot, const Callback& publish)
      : runtime_(runtime), publish_(publish), scope_(runtime) {
    view_->revision = snapshot.revision;
    view_->ApplyChanges(snapshot.entries);
    publish_(view_);
  }

  Revision revision() const { return view_->revision; }

  void AddChanges(std::vector<MetadataEntry> entries) {
    const bool is_scheduled = !pending_changes_.empty();
    std::ranges::move(entries, std::back_inserter(pending_changes_));
    if (is_scheduled) return;
    if (runtime_.Now() >= next_publication_time_) {
      PublishChanges();
    } else {
      scope_.Spawn(PublishChangesAfter(next_publication_time_ - runtime_.Now()));
    }
  }

  void PublishChanges() {
    if (pending_changes_.empty()) return;
    view_ = std::make_shared<ClusterView>(*view_);
    view_->ApplyChanges(std::exchange(pending_changes_, {}));
    next_publication_time_ =
        runtime_.Now() + kPublicationIntervalPerShard * std::ssize(view_->shards);
    publish_(view_);
  }

 private:
  Task<> PublishChangesAfter(Duration delay) {
    co_await runtime_.Sleep(delay);
    PublishChanges();
  }

  Runtime& runtime_;
  const Callback& publish_;
  std::shared_ptr<ClusterView> view_ = std::make_shared<ClusterView>();
  std::vector<MetadataEntry> pending_changes_;
  MonotonicTime next_publication_time_;
  TaskScope scope_;
};

// Returns up to `max_count` nodes below `format_level` that have a copy or may get one.
std::set<std::string_view> FindOlderNodes(const ClusterView& view, uint32_t format_level,
                                          size_t max_count) {
  std::set<std::string_view> names;
  for (const auto& [name, node] : view.nodes) {
    if (!node.record.is_retired && node.record.format_level < format_level) names.insert(name);
    if (names.size() == max_count) return names;
  }
  for (const auto& [id, shard] : view.shards) {
    for (const Member& member : shard.record.members) {
      const auto node = view.nodes.find(member.node);
      if (node == view.nodes.end() || node->second.record.format_level < format_level) {
        names.insert(member.node);
      }
      if (names.size() == max_count) return names;
    }
  }
  return names;
}

}  // namespace

Status ClusterView::CheckFormatLevel(uint32_t format_level) const {
  constexpr size_t kMaxListedCount = 10;
  if (nodes.empty()) return MakeError(ErrorCode::kUnavailable, "no node is known yet");
  std::vector<std::string> names;
  for (const std::string_view name : FindOlderNodes(*this, format_level, kMaxListedCount + 1)) {
    const bool is_down = HasNodeFlag(std::string(name), &NodeRecord::is_down);
    names.push_back(fmt::format("{}{}", name, is_down ? " (down)" : ""));
  }
  if (names.empty()) return {};
  if (names.size() > kMaxListedCount) names.back() = "and others";
  return MakeError(ErrorCode::kUnavailable,
                   "these nodes are below format level {}: {}; upgrade each, or run `pinkv "
                   "drain-node NAME` for one that will not return",
                   format_level, fmt::join(names, ", "));
}

Duration ClusterView::GetObservedAge(OperationId id, MonotonicTime now) const {
  const auto observation = operation_observations.find(id);
  return observation == operation_observations.end() ? 0s : now - observation->second.time;
}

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
    if (entry.key == kRollbackReportKey) rollback_report = entry.value;
    ApplyChange(nodes, &NodeRecord::name, entry);
    ApplyChange(shards, &ShardRecord::id, entry);
    ApplyChange(placements, &PlacementRecord::id, entry);
    ApplyChange(recoveries, &RecoveryRecord::id, entry);
    ApplyChange(operations, &OperationRecord::id, entry);
    routes_changed |= ApplyChange(routes, &RoutingRecord::id, entry);
  }
  if (routes_changed) RebuildSlotOwners();
  // A ShardRecord that version 0.2 has rewritten lacks the field.
  for (const auto& [id, recovery] : recoveries) {
    if (const auto shard = shards.find(id); shard != shards.end()) {
      Epoch& epoch = shard->second.record.recovery_epoch;
      epoch = std::max(epoch, recovery.record.recovery_epoch);
    }
  }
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

Task<Result<ClusterView>> FetchClusterView(MetadataStore& metadata) {
  CO_ASSIGN_OR_RETURN(const MetadataSnapshot snapshot,
                      co_await metadata.List(std::string(kMetadataPrefix)));
  ClusterView view{.revision = snapshot.revision};
  view.ApplyChanges(snapshot.entries);
  co_return view;
}

// A broken watch is always followed by a new listing, which also covers a compacted revision.
Task<> WatchCluster(Runtime& runtime, MetadataStore& metadata,
                    std::function<void(std::shared_ptr<const ClusterView>)> publish) {
  const std::string prefix(kMetadataPrefix);
  std::shared_ptr<const ClusterView> previous_view;
  const ViewPublisher::Callback observe_and_publish = [&](std::shared_ptr<ClusterView> view) {
    ObserveOperations(*view, previous_view.get(), runtime.Now());
    previous_view = std::move(view);
    publish(previous_view);
  };
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const auto snapshot = co_await metadata.List(prefix);
    if (snapshot) {
      ViewPublisher publisher(runtime, *snapshot, observe_and_publish);
      const Error error = co_await metadata.Watch(
          prefix, snapshot->revision, std::bind_front(&ViewPublisher::AddChanges, &publisher));
      publisher.PublishChanges();
      LogWarning("the etcd watch ended at revision {}: {}", publisher.revision(), error);
      delay = kMinRetryDelay;
    } else if (delay < kMaxRetryDelay) {
      LogWarning("cannot list the records in etcd: {}", snapshot.error());
    }
    co_await runtime.Sleep(delay + Duration(runtime.GetRandom() % delay.count()));
  }
}

}  // namespace pinkv
