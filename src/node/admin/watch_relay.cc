#include "node/admin/watch_relay.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/logging.h"
#include "base/serialization.h"
#include "node/admin/admin_client.h"

namespace pinkv {
namespace {

constexpr size_t kGroupSize = 16;
// A relay answers within this time even if nothing has changed.
constexpr Duration kChangeWaitTime = 400ms;
constexpr Duration kRelayTimeout = 2 * kChangeWaitTime;
// The changes of a burst share one reply per interval.
constexpr Duration kPollInterval = 5ms;
constexpr Duration kStalenessCheckInterval = 2s;
// How long a node watches etcd itself before it tries its relay again.
constexpr Duration kFallbackTime = 10s;

class RelayedWatch {
 public:
  using Callback = std::function<void(std::vector<MetadataEntry>)>;

  RelayedWatch(NodeLoop& loop, Revision revision, Callback deliver)
      : loop_(loop), runtime_(loop.runtime), revision_(revision), deliver_(std::move(deliver)) {}

  Task<Error> Run() {
    // The listing that precedes a watch reaches the loop's view in a later turn.
    if (loop_.cluster.view()->revision < revision_)
      co_await loop_.cluster.changed().WaitFor(kChangeWaitTime);
    while (true) {
      const std::optional<Endpoint> relay = FindRelay();
      Task<Status> watch = !relay                                    ? WatchEtcd()
                           : *relay == loop_.node.info.seed_endpoint ? ServeAsRelay()
                                                                     : FollowRelay(*relay);
      const Status status = co_await Race(runtime_, std::move(watch), WaitForOtherRelay(relay));
      if (!status) co_return status.error();
    }
  }

 private:
  std::optional<Endpoint> FindRelay() const {
    const NodeOptions& options = loop_.node.options;
    const NodeRecord* relay = SelectWatchRelay(*loop_.cluster.view(), options.name,
                                               options.max_node_count_without_relays);
    return relay != nullptr ? std::optional(relay->seed_endpoint) : std::nullopt;
  }

  std::string FormatClusterId() const {
    return std::to_string(loop_.cluster.view()->cluster.value_or(ClusterRecord{}).cluster_id);
  }

  Task<Status> WaitForOtherRelay(std::optional<Endpoint> relay) {
    while (FindRelay() == relay) co_await loop_.cluster.changed().Wait();
    co_return {};
  }

  void DeliverChanges(std::vector<MetadataEntry> entries) {
    if (entries.empty()) return;
    revision_ = entries.back().revision;
    loop_.relayed_changes.Append(entries);
    deliver_(std::move(entries));
  }

  // No key has this prefix.
  Task<Result<Revision>> ReadEtcdRevision() {
    CO_ASSIGN_OR_RETURN(const auto snapshot,
                        co_await loop_.metadata->List(fmt::format("{}/", kMetadataPrefix)));
    co_return snapshot.revision;
  }

  Task<Status> WatchEtcd() {
    co_return std::unexpected(
        co_await loop_.metadata->Watch(std::string(kMetadataPrefix), revision_,
                                       std::bind_front(&RelayedWatch::DeliverChanges, this)));
  }

  // A broken watch is resumed if possible: a new listing would leave a gap in the history, and the
  // whole group would then watch etcd just when etcd has lost a member.
  Task<Status> ServeAsRelay() {
    loop_.relayed_changes.Reset(revision_);
    const absl::Cleanup end_history = [&] { loop_.relayed_changes.Reset(std::nullopt); };
    while (true) {
      const MonotonicTime start_time = runtime_.Now();
      Status status = co_await WatchEtcd();
      if (runtime_.Now() - start_time < kStalenessCheckInterval ||
          (co_await ReadEtcdRevision()).value_or(0) < revision_) {
        co_return status;
      }
    }
  }

  Task<Status> FollowRelay(Endpoint relay) {
    while (true) {
      const Status status = co_await Race(runtime_, PollRelay(relay), FailWhenStale());
      LogInfo("watching etcd instead of the relay {}: {}", relay.ToString(), status.error());
      runtime_.ReachProbe("node.relay_failed");
      CO_RETURN_IF_ERROR(co_await Race(runtime_, WatchEtcd(), WaitUntilRelayAnswers(relay)));
    }
  }

  // The watch on etcd continues meanwhile, so a relay that stays silent delays changes only once.
  Task<Status> WaitUntilRelayAnswers(Endpoint relay) {
    do {
      co_await runtime_.Sleep(kFallbackTime);
    } while (!co_await CallAdminCommand(runtime_, relay,
                                        {"changes", FormatClusterId(), std::to_string(revision_)},
                                        kRelayTimeout, loop_.GetNodeCredentials()));
    co_return {};
  }

  Task<Status> PollRelay(Endpoint relay) {
    const std::string cluster_id = FormatClusterId();
    CO_ASSIGN_OR_RETURN(const auto socket,
                        co_await WithTimeout(
                            runtime_, kRelayTimeout,
                            ConnectForAdministration(runtime_, relay, loop_.GetNodeCredentials())));
    while (true) {
      const std::string revision = std::to_string(revision_);
      CO_ASSIGN_OR_RETURN(
          const std::string reply,
          co_await WithTimeout(runtime_, kRelayTimeout,
                               CallCommand(*socket, {"PINKV", "CHANGES", cluster_id, revision})));
      CO_ASSIGN_OR_RETURN(auto entries, Decode<std::vector<MetadataEntry>>(reply));
      DeliverChanges(std::move(entries));
      co_await runtime_.Sleep(kPollInterval);
    }
  }

  // A relay that is cut off from etcd answers as if the cluster were idle.
  Task<Status> FailWhenStale() {
    Revision etcd_revision = 0;
    while (true) {
      const Revision start_revision = revision_;
      co_await runtime_.Sleep(kStalenessCheckInterval);
      if (revision_ > start_revision) continue;
      if (etcd_revision > std::max(revision_, fallback_revision_)) break;
      const Result<Revision> current = co_await ReadEtcdRevision();
      etcd_revision = current.value_or(start_revision);
      if (etcd_revision < start_revision) break;
    }
    fallback_revision_ = etcd_revision;
    co_return MakeError(ErrorCode::kUnavailable, "it has sent revision {}, but etcd is at {}",
                        revision_, etcd_revision);
  }

  NodeLoop& loop_;
  Runtime& runtime_;
  Revision revision_;
  // The revision of etcd at the last fallback. A write outside the prefix raises it without a
  // change.
  Revision fallback_revision_ = 0;
  Callback deliver_;
};

}  // namespace

const NodeRecord* SelectWatchRelay(const ClusterView& view, const std::string& node_name,
                                   size_t max_node_count_without_relays) {
  const auto self = view.nodes.find(node_name);
  if (view.nodes.size() <= max_node_count_without_relays || self == view.nodes.end() ||
      !view.cluster)
    return nullptr;
  const NodeRecord* relay = nullptr;
  size_t zone_index = 0;
  for (const auto& [name, entry] : view.nodes) {
    const NodeRecord& node = entry.record;
    if (node.zone != self->second.record.zone) continue;
    if (zone_index++ % kGroupSize == 0) relay = nullptr;
    if (relay == nullptr && !node.is_down && !node.is_stopping && !node.is_retired) relay = &node;
    if (name == node_name) break;
  }
  return relay;
}

Task<Result<std::string>> ServeChanges(NodeLoop& loop, uint64_t cluster_id, Revision revision) {
  const std::optional<ClusterRecord>& cluster = loop.cluster.view()->cluster;
  if (loop.is_stopping || !cluster || cluster->cluster_id != cluster_id) {
    co_return MakeError(ErrorCode::kUnavailable, "this node is not a relay of cluster {}",
                        cluster_id);
  }
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await loop.relayed_changes.WaitForChanges(revision, kChangeWaitTime));
  co_return Encode(entries);
}

Task<Error> RelayedMetadata::Watch(std::string prefix, Revision revision,
                                   std::function<void(std::vector<MetadataEntry>)> deliver) {
  PINKV_CHECK(prefix == kMetadataPrefix);
  RelayedWatch watch(loop_, revision, std::move(deliver));
  co_return co_await watch.Run();
}

}  // namespace pinkv
