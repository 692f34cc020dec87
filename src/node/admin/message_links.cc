#include "node/admin/message_links.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <deque>
#include <functional>
#include <map>
#include <optional>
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
// Once a starting node accepts subscriptions, every link to it connects within this time.
constexpr Duration kStartupHoldTime = kMaxReconnectDelay + 500ms;
// Subscriptions wait this long after the start for the first view, which names the other nodes. A
// start without etcd gets it after about 1 s, and a node without a cluster never does.
constexpr Duration kFirstViewTimeout = 3s;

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

  MessageLink(NodeLoop& loop, const LocalTopics& local, Notifier& progress, const NodeRecord& node)
      : loop_(loop),
        local_(local),
        progress_(progress),
        node_name_(node.name),
        endpoint_(node.seed_endpoint),
        shard_added_(loop.runtime),
        scope_(loop.runtime) {
    Reconnect();
  }

  const Endpoint& endpoint() const { return endpoint_; }
  // The oldest one without a reply. Unsent topics count as one, and so does an attempt to connect
  // that may succeed.
  std::optional<Request> FindPendingRequest() const {
    if (listing_time_) return Request{1, *listing_time_};
    if (requests_.empty()) return std::nullopt;
    // The requests of a listing may follow later changes.
    const uint64_t first_version = listing_request_count_ > 0 ? 1 : requests_.front().first_version;
    return Request{first_version, requests_.front().time};
  }

  // A node that starts writes its record. The link may then be in its backoff, in an attempt whose
  // packets were lost, or connected to the previous process.
  void ObserveRecord(const NodeRecord& node, Revision revision) {
    is_node_down_ = node.is_down;
    const Revision previous_revision = std::exchange(record_revision_, revision);
    if (previous_revision == 0 || previous_revision == revision || node.is_down) return;
    socket_ != nullptr ? SendRequest({}, local_.version + 1) : Reconnect();
  }

  // Only a node with a copy of `shard` needs its channels.
  void AddShard(ShardId shard) {
    if (!shards_.insert(shard).second || socket_ == nullptr) return;
    added_shards_.insert(shard);
    if (!listing_time_) listing_time_ = loop_.runtime.Now();
    shard_added_.NotifyAll();
  }

  // Ends a backoff, so that no subscription is confirmed without a node that is reachable again.
  void PrepareForNewTopic() {
    if (backoff_start_time_ && IsNodeExpected() &&
        loop_.runtime.Now() >= *backoff_start_time_ + kMinReconnectDelay) {
      Reconnect();
    }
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
  bool IsNodeExpected() const { return !is_node_down_ && !has_other_node_answered_; }

  // Requires that the link is not connected.
  void Reconnect() {
    scope_.CancelAll();
    backoff_start_time_.reset();
    if (!listing_time_) listing_time_ = loop_.runtime.Now();
    scope_.Spawn(Run());
  }

  // Sends all topics, and then the channels of each added shard. Never returns.
  Task<Status> SendListings() {
    CO_RETURN_IF_ERROR(co_await SendTopics(Topic{}, [](const Topic&) { return true; }));
    while (true) {
      while (added_shards_.empty()) {
        listing_time_.reset();
        listing_request_count_ = requests_.size();
        progress_.NotifyAll();
        co_await shard_added_.Wait();
      }
      const std::set<ShardId> shards = std::exchange(added_shards_, {});
      CO_RETURN_IF_ERROR(
          co_await SendTopics(Topic{.kind = TopicKind::kShardChannel},
                              [&](const Topic& topic) { return shards.contains(topic.shard); }));
    }
  }

  // From `next` on. Each part has the topics of its moment, so changes can be sent in between.
  Task<Status> SendTopics(Topic next, std::function<bool(const Topic&)> is_selected) {
    while (true) {
      std::vector<TopicChange> changes;
      auto topic = local_.topics.lower_bound(next);
      for (size_t size = 0; topic != local_.topics.end() && size < kMaxRequestBytes; ++topic) {
        size += sizeof(TopicChange) + topic->name.size();
        if (is_selected(*topic)) changes.push_back({*topic, /*is_added=*/true});
      }
      SendChanges(changes, /*first_version=*/1);
      if (topic == local_.topics.end()) co_return {};
      next = *topic;
      co_await loop_.runtime.Yield();
      CO_RETURN_IF_ERROR(co_await socket_->WaitForOutput(kMaxRequestBytes));
    }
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
      listing_time_.reset();
      listing_request_count_ = 0;
      added_shards_.clear();
      progress_.NotifyAll();
      backoff_start_time_ = loop_.runtime.Now();
      co_await loop_.runtime.Sleep(delay);
      backoff_start_time_.reset();
      if (IsNodeExpected()) listing_time_ = loop_.runtime.Now();
    }
  }

  // A retired node stays listed, and another one, even this one, may have taken its address. A
  // second link to that node would deliver each message twice.
  Task<Result<std::unique_ptr<Socket>>> ConnectToNode() {
    CO_ASSIGN_OR_RETURN(auto socket, co_await ConnectForAdministration(loop_.runtime, endpoint_,
                                                                       loop_.GetNodeCredentials()));
    std::string request;
    AppendRequest(request, {"INFO", "server"});
    socket->Send(request);
    ReplyParser parser;
    CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
    // Release 0.5 refuses INFO to the user `node`.
    if (reply.type() == ReplyType::kError && reply.text().starts_with("NOPERM ")) co_return socket;
    if (reply.type() != ReplyType::kBulkString) {
      co_return MakeError(ErrorCode::kMalformed, "it replied {}", reply.ToString());
    }
    has_other_node_answered_ = !reply.text().contains(fmt::format("\npinkv_node:{}\r", node_name_));
    if (has_other_node_answered_) {
      co_return MakeError(ErrorCode::kUnavailable, "it is not node {}", node_name_);
    }
    co_return socket;
  }

  // Returns only with an error.
  Task<Status> Connect() {
    Runtime& runtime = loop_.runtime;
    CO_ASSIGN_OR_RETURN(socket_, co_await WithTimeout(runtime, kSilenceTimeout, ConnectToNode()));
    listing_time_ = runtime.Now();
    progress_.NotifyAll();
    co_return co_await Race(runtime, ReceiveMessages(),
                            Race(runtime, SendListings(), SendHeartbeats()));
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
        if (FindPendingRequest()->first_version <= local_.version) progress_.NotifyAll();
        if (listing_request_count_ > 0) --listing_request_count_;
        requests_.pop_front();
      } else {
        co_return MakeError(ErrorCode::kMalformed, "it replied {}", reply.ToString());
      }
    }
  }

  NodeLoop& loop_;
  const LocalTopics& local_;
  Notifier& progress_;
  const std::string node_name_;
  const Endpoint endpoint_;
  Revision record_revision_ = 0;
  bool is_node_down_ = false;
  bool has_other_node_answered_ = false;
  std::optional<MonotonicTime> backoff_start_time_;
  std::set<ShardId> shards_;
  std::set<ShardId> added_shards_;  // Their channels are not being sent yet.
  Notifier shard_added_;
  // Since when existing topics have yet to be sent.
  std::optional<MonotonicTime> listing_time_;
  size_t listing_request_count_ = 0;  // The first of `requests_`, up to the last of a listing.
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
    links.try_emplace(name, loop, local, progress, node.record)
        .first->second.ObserveRecord(node.record, node.revision);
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

// Other nodes' subscriptions ended with the previous process, and arrive only with their links.
Task<> HoldMessagesAtStartup(NodeLoop& loop) {
  while (!loop.cluster.view()->cluster) co_await loop.cluster.changed().Wait();
  co_await loop.runtime.Sleep(kStartupHoldTime);
  loop.node.counters.message_broker.ReleaseMessagesForNodes();
}

// Applies `changes` to `local`, and sends them. It leaves `local.version` to the caller.
Task<> SendTopicChanges(Runtime& runtime, std::vector<TopicChange> changes, LocalTopics& local,
                        MessageLinks& links) {
  for (auto next = changes.begin(); next != changes.end();) {
    std::vector<TopicChange> part;
    for (size_t size = 0; next != changes.end() && size < kMaxRequestBytes; ++next) {
      const auto& [topic, is_added] = part.emplace_back(std::move(*next));
      is_added ? void(local.topics.insert(topic)) : void(local.topics.erase(topic));
      size += sizeof(TopicChange) + topic.name.size();
    }
    const bool has_new_topic = std::ranges::any_of(part, &TopicChange::is_added);
    for (auto& [name, link] : links) {
      if (has_new_topic) link.PrepareForNewTopic();
      link.SendChanges(part, local.version + 1);
      if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
    }
    if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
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
  broker.HoldMessagesForNodes();
  scope.Spawn(HoldMessagesAtStartup(loop));
  const MonotonicTime first_view_deadline = runtime.Now() + kFirstViewTimeout;
  while (true) {
    auto [changes, version] = broker.TakeTopicChanges();
    co_await SendTopicChanges(runtime, std::move(changes), local, links);
    local.version = version;
    if (version > 0 && std::exchange(linked_view, loop.cluster.view()) != loop.cluster.view()) {
      UpdateLinks(loop, local, *progress, links);
    }
    uint64_t confirmed_version = version;
    MonotonicTime deadline = kNoDeadline;
    if (!loop.cluster.view()->cluster && runtime.Now() < first_view_deadline) {
      confirmed_version = 0;
      deadline = first_view_deadline;
    }
    for (const auto& [name, link] : links) {
      const std::optional<MessageLink::Request> request = link.FindPendingRequest();
      if (!request || runtime.Now() >= request->time + kConfirmationTimeout) continue;
      confirmed_version = std::min(confirmed_version, request->first_version - 1);
      deadline = std::min(deadline, request->time + kConfirmationTimeout);
    }
    broker.ConfirmTopics(confirmed_version);
    // The notification of a change during a yield above is lost.
    if (broker.GetTopicVersion() == version) co_await progress->Wait(deadline);
  }
}

}  // namespace pinkv
