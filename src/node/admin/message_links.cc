#include "node/admin/message_links.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>
#include <map>
#include <set>

#include "base/logging.h"
#include "base/serialization.h"
#include "node/admin/admin_client.h"
#include "server/pubsub/subscriber_hub.h"
#include "server/resp/reply_parser.h"

namespace pinkv {
namespace {

// A subscription waits this long for a node, and later ones do not wait for it until it catches up.
constexpr Duration kConfirmationTimeout = 1s;
constexpr Duration kHeartbeatInterval = 2s;
constexpr Duration kSilenceTimeout = 10s;
constexpr Duration kMinReconnectDelay = 50ms;
constexpr Duration kMaxReconnectDelay = 1s;
constexpr size_t kMaxRequestBytes = 64 * kKiB;

struct LocalTopics {
  std::set<Topic> topics;
  uint64_t version = 0;
};

// The subscriptions of this node on one other node.
class MessageLink {
 public:
  struct Request {
    uint64_t first_version = 0;  // The other node may lack this change and all later ones.
    MonotonicTime time;
  };

  MessageLink(NodeLoop& loop, const LocalTopics& local, Notifier& progress, Endpoint endpoint)
      : loop_(loop),
        local_(local),
        progress_(progress),
        endpoint_(std::move(endpoint)),
        scope_(loop.runtime) {
    requests_.push_back({1, loop.runtime.Now()});
    scope_.Spawn(Run());
  }

  const Endpoint& endpoint() const { return endpoint_; }
  // The oldest one without a reply. The first attempt to connect counts as one.
  const Request* FindPendingRequest() const {
    return requests_.empty() ? nullptr : &requests_.front();
  }

  // Only a node with a copy of `shard` needs its channels.
  void AddShard(ShardId shard) {
    if (!shards_.insert(shard).second) return;
    SendTopics([&](const Topic& topic) {
      return topic.kind == TopicKind::kShardChannel && topic.shard == shard;
    });
  }

  void SendChanges(std::span<const TopicChange> changes, uint64_t first_version) {
    if (socket_ == nullptr) return;
    std::vector<TopicChange> batch;
    size_t batch_bytes = 0;
    for (const TopicChange& change : changes) {
      const Topic& topic = change.topic;
      if (topic.kind == TopicKind::kShardChannel && !shards_.contains(topic.shard)) continue;
      batch.push_back(change);
      batch_bytes += sizeof(change) + topic.name.size();
      if (batch_bytes < kMaxRequestBytes) continue;
      batch_bytes = 0;
      SendRequest(std::exchange(batch, {}), first_version);
    }
    if (!batch.empty()) SendRequest(batch, first_version);
  }

 private:
  void SendTopics(absl::FunctionRef<bool(const Topic&)> is_selected) {
    std::vector<TopicChange> changes;
    for (const Topic& topic : local_.topics) {
      if (is_selected(topic)) changes.push_back({topic, /*is_added=*/true});
    }
    SendChanges(changes, /*first_version=*/1);
  }

  void SendRequest(const std::vector<TopicChange>& changes, uint64_t first_version) {
    std::string request;
    const uint64_t cluster_id = loop_.cluster.view()->cluster.value_or(ClusterRecord{}).cluster_id;
    AppendRequest(request, {"NODESUBSCRIBE", fmt::to_string(cluster_id), Encode(changes)});
    socket_->Send(request);
    requests_.push_back({first_version, loop_.runtime.Now()});
  }

  Task<> Run() {
    for (Duration delay = kMinReconnectDelay;; delay = std::min(2 * delay, kMaxReconnectDelay)) {
      const Status status = co_await Connect();
      if (std::exchange(has_reply_, false)) {
        LogWarning("messages from {} are lost until it answers again: {}", endpoint_.ToString(),
                   status.error());
        delay = kMinReconnectDelay;
      }
      socket_.reset();
      requests_.clear();
      progress_.NotifyAll();
      co_await loop_.runtime.Sleep(delay);
    }
  }

  // Returns only with an error.
  Task<Status> Connect() {
    Runtime& runtime = loop_.runtime;
    CO_ASSIGN_OR_RETURN(
        socket_, co_await WithTimeout(
                     runtime, kSilenceTimeout,
                     ConnectForAdministration(runtime, endpoint_, loop_.GetNodeCredentials())));
    requests_.clear();
    SendTopics([](const Topic&) { return true; });
    progress_.NotifyAll();
    co_return co_await Race(runtime, ReceiveMessages(), SendHeartbeats());
  }

  Task<Status> SendHeartbeats() {
    for (MonotonicTime start_time = loop_.runtime.Now();;) {
      if (loop_.runtime.Now() >= std::max(start_time, last_input_time_) + kSilenceTimeout) {
        co_return MakeError(ErrorCode::kTimeout, "no reply for {} s", kSilenceTimeout / 1s);
      }
      if (requests_.empty()) SendRequest({}, local_.version + 1);
      co_await loop_.runtime.Sleep(kHeartbeatInterval);
    }
  }

  Task<Status> ReceiveMessages() {
    Runtime& runtime = loop_.runtime;
    MessageBroker& broker = loop_.node.counters.message_broker;
    for (ReplyParser parser;;) {
      CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket_, parser));
      last_input_time_ = runtime.Now();
      if (reply.type() == ReplyType::kBulkString) {
        CO_ASSIGN_OR_RETURN(Message message, Decode<Message>(reply.text()));
        broker.Publish(std::move(message), Party::kNode);
        co_await WaitWhileCongested(runtime, broker);
        if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
      } else if (reply.type() == ReplyType::kSimpleString && !requests_.empty()) {
        has_reply_ = true;
        if (requests_.front().first_version <= local_.version) progress_.NotifyAll();
        requests_.pop_front();
      } else {
        co_return MakeError(ErrorCode::kMalformed, "it replied {}", reply.ToString());
      }
    }
  }

  NodeLoop& loop_;
  const LocalTopics& local_;
  Notifier& progress_;
  const Endpoint endpoint_;
  std::set<ShardId> shards_;
  std::unique_ptr<Socket> socket_;
  std::deque<Request> requests_;
  bool has_reply_ = false;  // On this connection.
  MonotonicTime last_input_time_;
  TaskScope scope_;
};

using MessageLinks = std::map<std::string, MessageLink>;

void UpdateLinks(NodeLoop& loop, const LocalTopics& local, Notifier& progress,
                 MessageLinks& links) {
  const ClusterView& view = *loop.cluster.view();
  std::erase_if(links, [&](const auto& entry) {
    const auto node = view.nodes.find(entry.first);
    return node == view.nodes.end() || node->second.record.seed_endpoint != entry.second.endpoint();
  });
  for (const auto& [name, node] : view.nodes) {
    if (name == loop.node.options.name || node.record.format_level < kVersion05FormatLevel)
      continue;
    links.try_emplace(name, loop, local, progress, node.record.seed_endpoint);
  }
  for (const auto& [id, shard] : view.shards) {
    for (const Member& member : shard.record.members) {
      if (const auto link = links.find(member.node); link != links.end()) link->second.AddShard(id);
    }
  }
}

Task<> ForwardViewChanges(NodeLoop& loop, Notifier& target) {
  while (true) {
    co_await loop.cluster.changed().Wait();
    target.NotifyAll();
  }
}

}  // namespace

Task<> RunMessageLinks(NodeLoop& loop) {
  Runtime& runtime = loop.runtime;
  MessageBroker& broker = loop.node.counters.message_broker;
  const auto progress = std::make_shared<Notifier>(runtime);
  broker.SetTopicListener(CreateWakeup(runtime, progress));
  const absl::Cleanup remove_listener = [&] { broker.SetTopicListener(nullptr); };
  LocalTopics local;
  MessageLinks links;
  std::shared_ptr<const ClusterView> linked_view;
  TaskScope scope(runtime);
  scope.Spawn(ForwardViewChanges(loop, *progress));
  while (true) {
    const auto [changes, version] = broker.TakeTopicChanges();
    for (const auto& [topic, is_added] : changes) {
      is_added ? void(local.topics.insert(topic)) : void(local.topics.erase(topic));
    }
    for (auto& [name, link] : links) link.SendChanges(changes, local.version + 1);
    local.version = version;
    if (version > 0 && std::exchange(linked_view, loop.cluster.view()) != loop.cluster.view()) {
      UpdateLinks(loop, local, *progress, links);
    }
    uint64_t confirmed_version = version;
    MonotonicTime deadline = kNoDeadline;
    for (const auto& [name, link] : links) {
      const MessageLink::Request* request = link.FindPendingRequest();
      if (request == nullptr || runtime.Now() >= request->time + kConfirmationTimeout) continue;
      confirmed_version = std::min(confirmed_version, request->first_version - 1);
      deadline = std::min(deadline, request->time + kConfirmationTimeout);
    }
    broker.ConfirmTopics(confirmed_version);
    co_await progress->Wait(deadline);
  }
}

}  // namespace pinkv
