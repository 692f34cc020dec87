#include "server/connection/pubsub_commands.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <limits>

#include "base/serialization.h"
#include "server/commands/arguments.h"
#include "server/commands/glob.h"
#include "server/connection/request_dispatch.h"

namespace pinkv {
namespace {

// Indexed by TopicKind.
constexpr std::array kSubscribeNames{"subscribe", "psubscribe", "ssubscribe"};
constexpr std::array kUnsubscribeNames{"unsubscribe", "punsubscribe", "sunsubscribe"};

class ConnectedSubscriber : public Subscriber {
 protected:
  ConnectedSubscriber(SubscriberHub& hub, ClientSession& session)
      : Subscriber(hub, session.id, session.port.context.counters.client_memory),
        session_(session) {}

  ClientSession& session_;

 private:
  void Disconnect() override { session_.replies.Close(); }
};

class ClientSubscriber final : public ConnectedSubscriber {
 public:
  explicit ClientSubscriber(ClientSession& session)
      : ConnectedSubscriber(session.port.client_subscribers, session) {}

  // Unless `reply` is null, messages become a part of it. As pushes they would follow all of it,
  // and so the confirmations that their subscriptions have ended.
  static void DivertMessages(ClientSession& session, ReplyWriter* reply) {
    if (session.subscriber) static_cast<ClientSubscriber&>(*session.subscriber).reply_ = reply;
  }

 private:
  void DeliverMessage(const Message& message, const std::string* pattern) override {
    if (session_.replies.is_closed()) return;
    const auto write_message = [&](ReplyWriter& push) {
      push.WritePushHeader(pattern != nullptr ? 4 : 3);
      if (pattern != nullptr) {
        push.WriteBulkString("pmessage");
        push.WriteBulkString(*pattern);
      } else {
        push.WriteBulkString(message.kind == MessageKind::kSharded ? "smessage" : "message");
      }
      push.WriteBulkString(message.channel);
      push.WriteBulkString(message.payload);
    };
    if (reply_ == nullptr) return session_.AddPush(write_message);
    write_message(*reply_);
    if (!reply_->CheckSize()) session_.replies.Close();
  }

  ReplyWriter* reply_ = nullptr;
};

// The other end is in node/admin/message_links.cc.
class NodeSubscriber final : public ConnectedSubscriber {
 public:
  explicit NodeSubscriber(ClientSession& session)
      : ConnectedSubscriber(session.port.node_subscribers, session) {}

 private:
  void DeliverMessage(const Message& message, const std::string* /*pattern*/) override {
    session_.AddPush([&](ReplyWriter& push) { push.WriteBulkString(Encode(message)); });
  }
};

Topic MakeTopic(const ClientSession& session, TopicKind kind, std::string_view name) {
  const ServedCopy* copy = session.port.context.copy;
  return {kind, std::string(name), copy != nullptr ? copy->shard : kAllShards};
}

void WriteConfirmation(const ClientSession& session, ReplyWriter& reply, TopicKind kind,
                       std::string_view action, std::optional<std::string_view> name) {
  reply.WritePushHeader(3);
  reply.WriteBulkString(action);
  reply.WriteBulkStringOrNull(name);
  reply.WriteInteger(kind == TopicKind::kShardChannel
                         ? CountSubscriptions(session, kind)
                         : CountSubscriptions(session, TopicKind::kChannel) +
                               CountSubscriptions(session, TopicKind::kPattern));
}

void Unsubscribe(ClientSession& session, ReplyWriter& reply, const Topic& topic) {
  if (session.subscriber) session.subscriber->Unsubscribe(topic);
  if (session.subscriber && !session.subscriber->HasTopics()) session.EndSubscriptions();
  WriteConfirmation(session, reply, topic.kind, kUnsubscribeNames[std::to_underlying(topic.kind)],
                    topic.name);
}

bool HasSlot(ClientPort& port, SlotId slot) {
  const Store* store = port.FindStore();
  if (store == nullptr || store->GetSlotAccess(slot) == SlotAccess::kNotOwned) return false;
  const SlotSet* committed_slots = port.unapplied_ownership.FindOwnedSlots(*store);
  return committed_slots == nullptr || committed_slots->Contains(slot);
}

// Any copy of the slot's shard serves its channels. The message of an error is the reply.
Task<Status> RequireSlot(ClientSession& session, SlotId slot) {
  const ServedCopy* copy = session.port.context.copy;
  const bool is_local = HasSlot(session.port, slot) && !copy->is_stopping;
  const std::optional<Refusal> refusal =
      is_local ? RepeatEarlierRefusal(session, slot, copy->replicator.role())
               : co_await session.port.executor.admission().WaitForRoute(session, slot,
                                                                         /*is_write=*/true);
  if (refusal) co_return MakeError(ErrorCode::kUnavailable, "{}", refusal->message);
  co_return {};
}

template <TopicKind kKind>
Task<Status> HandleSubscribe(ServerRequest& request) {
  ClientSession& session = request.session;
  if (kKind == TopicKind::kShardChannel) {
    CO_RETURN_IF_ERROR(co_await RequireSlot(session, request.slot));
  }
  Runtime& runtime = request.context.runtime;
  for (const std::string_view name : request.arguments.subspan(1)) {
    if (session.replies.is_closed()) break;
    if (!session.subscriber) session.subscriber = std::make_unique<ClientSubscriber>(session);
    // The earlier names stay subscribed, so their confirmations precede the error.
    if (const Status status = session.subscriber->Subscribe(MakeTopic(session, kKind, name));
        !status) {
      request.reply.WriteError(status.error().message);
      break;
    }
    session.is_resp2_subscriber = session.protocol == Protocol::kResp2;
    WriteConfirmation(session, request.reply, kKind, kSubscribeNames[std::to_underlying(kKind)],
                      name);
    if (!runtime.IsTimeSliceOver()) continue;
    co_await runtime.Yield();
    // UnsubscribeFromDepartedSlots has ended the earlier ones.
    if (kKind == TopicKind::kShardChannel && !HasSlot(session.port, request.slot)) {
      if (const Status status = co_await RequireSlot(session, request.slot); !status) {
        request.reply.WriteError(status.error().message);
        break;
      }
    }
  }
  if (session.subscriber && !session.subscriber->HasTopics()) session.EndSubscriptions();
  co_await session.port.client_subscribers.WaitForPropagation();
  co_return {};
}

template <TopicKind kKind>
Task<Status> HandleUnsubscribe(ServerRequest& request) {
  ClientSession& session = request.session;
  Runtime& runtime = request.context.runtime;
  ClientSubscriber::DivertMessages(session, &request.reply);
  const absl::Cleanup restore_pushes = [&] { ClientSubscriber::DivertMessages(session, nullptr); };
  for (const std::string_view name : request.arguments.subspan(1)) {
    Unsubscribe(session, request.reply, MakeTopic(session, kKind, name));
    if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
  }
  if (request.arguments.size() > 1) co_return {};
  if (CountSubscriptions(session, kKind) == 0) {
    WriteConfirmation(session, request.reply, kKind, kUnsubscribeNames[std::to_underlying(kKind)],
                      std::nullopt);
  }
  while (CountSubscriptions(session, kKind) > 0) {
    Unsubscribe(session, request.reply, Topic(*session.subscriber->GetTopics(kKind).begin()));
    if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
  }
  co_return {};
}

// For a message outside a transaction. It must not announce an earlier write of its pipeline that
// may yet be discarded, nor overtake the messages of a committed transaction.
Task<> PrepareToPublish(ClientSession& session) {
  if (session.HasBarrierBefore(std::numeric_limits<WriterGeneration>::max())) {
    co_await session.replies.WaitUntilEmpty();
  }
  if (EffectQueue& effects = session.port.executor.effects(); !effects.empty()) {
    co_await effects.WaitForCommittedEffects();
  }
  const ClientContext& context = session.port.context;
  co_await WaitWhileCongested(context.runtime, context.counters.message_broker);
}

template <MessageKind kKind>
Task<Status> HandlePublish(ServerRequest& request) {
  ClientSession& session = request.session;
  Transaction* transaction = request.transaction;
  const std::string_view channel = request.arguments[1];
  if (channel.size() > kMaxChannelBytes) {
    co_return MakeUserError(
        fmt::format("ERR the channel name exceeds the limit of {} bytes", kMaxChannelBytes));
  }
  if (transaction == nullptr) co_await PrepareToPublish(session);
  // The callers check the time only after several commands, and patterns can make each one long.
  Runtime& runtime = request.context.runtime;
  if (!session.port.client_subscribers.table().GetTopics(TopicKind::kPattern).empty() &&
      runtime.IsTimeSliceOver()) {
    co_await runtime.Yield();
  }
  if (kKind == MessageKind::kSharded && !IsWithinExec(request)) {
    CO_RETURN_IF_ERROR(co_await RequireSlot(session, request.slot));
  } else if (kKind == MessageKind::kSharded &&
             (transaction != nullptr ? transaction->slot() != ComputeSlot(channel)
                                     : !HasSlot(session.port, ComputeSlot(channel)))) {
    co_return MakeUserError("ERR Script attempted to access a non local key in a cluster node");
  }
  Message message{kKind, {}, std::string(channel), std::string(request.arguments[2])};
  request.reply.WriteInteger(session.port.client_subscribers.CountReceivers(message));
  MessageBroker& broker = request.context.counters.message_broker;
  if (transaction == nullptr) {
    broker.Publish(std::move(message));
    co_return {};
  }
  const size_t size_bytes = message.CountBytes();
  transaction->AddEffect([&broker, message = std::move(message),
                          charge = session.port.executor.effects().ChargeMessage(
                              size_bytes)] mutable { broker.Publish(std::move(message)); },
                         size_bytes);
  co_return {};
}

template <TopicKind kKind>
Task<Status> HandleChannels(ServerRequest& request) {
  if (request.arguments.size() > 3) {
    co_return MakeUserError(fmt::format(
        "ERR unknown subcommand or wrong number of arguments for '{:.128}'. Try PUBSUB HELP.",
        request.arguments[1]));
  }
  const auto& channels = request.session.port.client_subscribers.table().GetTopics(kKind);
  const std::string_view pattern = request.arguments.size() == 3 ? request.arguments[2] : "*";
  ReplyWriter& reply = request.reply;
  const size_t offset = reply.size();
  size_t count = 0;
  // Subscriptions may change at each yield.
  for (auto entry = channels.begin(); entry != channels.end();) {
    const std::string channel = entry->first;
    CO_ASSIGN_OR_RETURN(const bool is_match, co_await MatchGlob(request, pattern, channel));
    if (is_match || pattern == "*") {
      reply.WriteBulkString(channel);
      ++count;
    }
    entry = channels.upper_bound(channel);
  }
  const size_t end = reply.size();
  reply.WriteArrayHeader(count);
  co_await reply.MoveHeader(request.context.runtime, end, offset);
  co_return {};
}

template <TopicKind kKind>
Task<Status> HandleSubscriberCounts(ServerRequest& request) {
  const auto& channels = request.session.port.client_subscribers.table().GetTopics(kKind);
  request.reply.WriteArrayHeader(2 * (request.arguments.size() - 2));
  for (const std::string_view name : request.arguments.subspan(2)) {
    const auto entry = channels.find(name);
    WriteMapEntry(request.reply, name, entry != channels.end() ? entry->second.size() : 0);
    CO_RETURN_IF_ERROR(co_await PaceLoop(request));
  }
  co_return {};
}

Task<Status> HandlePatternCount(ServerRequest& request) {
  const SubscriptionTable& table = request.session.port.client_subscribers.table();
  request.reply.WriteInteger(table.GetTopics(TopicKind::kPattern).size());
  co_return {};
}

// NODESUBSCRIBE CLUSTER_ID CHANGES. See docs/formats/peer-protocol.md.
Task<Status> HandleNodeSubscribe(ServerRequest& request) {
  ClientSession& session = request.session;
  const std::optional<ClusterRecord>& cluster = request.context.cluster.view()->cluster;
  if (!cluster || request.arguments[1] != fmt::to_string(cluster->cluster_id)) {
    co_return MakeUserError("ERR this node is not in that cluster");
  }
  const auto changes = Decode<std::vector<TopicChange>>(request.arguments[2]);
  if (!changes) co_return MakeUserError("ERR " + changes.error().message);
  if (!session.node_subscriber) session.node_subscriber = std::make_unique<NodeSubscriber>(session);
  for (const auto& [topic, is_added] : *changes) {
    if (std::to_underlying(topic.kind) >= kTopicKindCount) {
      co_return MakeUserError("ERR unknown kind of topic");
    }
    if (is_added) CO_RETURN_IF_ERROR(session.node_subscriber->Subscribe(topic));
    if (!is_added) session.node_subscriber->Unsubscribe(topic);
  }
  request.reply.WriteOk();
  co_return {};
}

Task<ReplyCondition> ReplyToSubscriber(const Request& request, ReplyWriter& reply) {
  if (request.command->name != "ping") {
    reply.WriteError(fmt::format(
        "ERR Can't execute '{}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are "
        "allowed in this context",
        request.command->name));
  } else if (request.arguments.size() > 2) {
    reply.WriteError(MakeArityError("ping").error().message);
  } else {
    reply.WriteArrayHeader(2);
    reply.WriteBulkString("pong");
    reply.WriteBulkString(request.arguments.size() == 2 ? request.arguments[1] : "");
  }
  co_return {};
}

constexpr uint32_t kSubscribeFlags = kAnyRoleFlags | CommandFlag::kNoScript | CommandFlag::kNoMulti;
constexpr uint32_t kQueryFlags = kAnyRoleFlags | CommandTrait::kScriptCallable;
constexpr uint32_t kPublishFlags =
    kQueryFlags | CommandFlag::kFast | CommandTrait::kLongArguments | CommandTrait::kPublishes;
constexpr uint32_t kCategory = AclCategory::kPubSub;

using enum TopicKind;

constexpr ServerCommand kCommands[] = {
    {"subscribe", -2, kSubscribeFlags, kCategory, HandleSubscribe<kChannel>},
    {"psubscribe", -2, kSubscribeFlags, kCategory, HandleSubscribe<kPattern>},
    {"ssubscribe", -2, kSubscribeFlags, kCategory, HandleSubscribe<kShardChannel>, kAllKeys},
    {"unsubscribe", -1, kSubscribeFlags, kCategory, HandleUnsubscribe<kChannel>},
    {"punsubscribe", -1, kSubscribeFlags, kCategory, HandleUnsubscribe<kPattern>},
    {"sunsubscribe", -1, kSubscribeFlags, kCategory, HandleUnsubscribe<kShardChannel>, kAllKeys},
    {"publish", 3, kPublishFlags, kCategory, HandlePublish<MessageKind::kGlobal>},
    {"spublish", 3, kPublishFlags, kCategory, HandlePublish<MessageKind::kSharded>, kOneKey},
    {"pubsub|channels", -2, kQueryFlags, kCategory, HandleChannels<kChannel>},
    {"pubsub|shardchannels", -2, kQueryFlags, kCategory, HandleChannels<kShardChannel>},
    {"pubsub|numsub", -2, kQueryFlags, kCategory, HandleSubscriberCounts<kChannel>},
    {"pubsub|shardnumsub", -2, kQueryFlags, kCategory, HandleSubscriberCounts<kShardChannel>},
    {"pubsub|numpat", 2, kQueryFlags, kCategory, HandlePatternCount},
    {"nodesubscribe", 3, kSubscribeFlags | CommandFlag::kAdmin | CommandFlag::kSkipSlowLog, 0,
     HandleNodeSubscribe},
};

}  // namespace

size_t CountSubscriptions(const ClientSession& session, TopicKind kind) {
  return session.subscriber ? session.subscriber->GetTopics(kind).size() : 0;
}

Task<ReplyCondition> ExecuteSubscriberRequest(ClientSession& session, const Request& request,
                                              ReplyWriter& reply) {
  const std::string_view name = request.command->name;
  const bool is_allowed = name.ends_with("subscribe") || name == "quit" || name == "reset";
  return is_allowed ? ExecuteRequest(session, request, reply) : ReplyToSubscriber(request, reply);
}

Task<> UnsubscribeFromDepartedSlots(ClientPort& port) {
  const ServedCopy* copy = port.context.copy;
  const auto& channels = port.client_subscribers.table().GetTopics(kShardChannel);
  for (std::pair<uint64_t, LogAddress> version;; co_await port.router.changed().Wait()) {
    port.unapplied_ownership.FindOwnedSlots(copy->store);
    const std::pair new_version(copy->store.ownership_version(),
                                port.unapplied_ownership.change_address());
    if (std::exchange(version, new_version) == new_version) continue;
    std::vector<std::pair<uint64_t, std::string>> departed;
    const auto& subscribers = port.client_subscribers.subscribers();
    for (const auto& [channel, subscriptions] : channels) {
      if (HasSlot(port, ComputeSlot(channel))) continue;
      for (const auto& [shard, id] : subscriptions) {
        if (subscribers.contains(id))
          departed.emplace_back(subscribers.at(id)->client_id(), channel);
      }
    }
    for (const auto& [id, channel] : departed) {
      ClientSession& session = *port.sessions.at(id);
      const Topic topic = MakeTopic(session, kShardChannel, channel);
      session.AddPush([&](ReplyWriter& push) { Unsubscribe(session, push, topic); });
    }
  }
}

std::span<const ServerCommand> GetPubSubCommands() { return kCommands; }

}  // namespace pinkv
