#include "server/pubsub/subscriber_hub.h"

#include <utility>

#include "base/logging.h"

namespace pinkv {
namespace {

// The subscriber, the hub, the broker and the links to other nodes each store it.
uint64_t EstimateTopicBytes(const Topic& topic) { return 5 * (topic.name.size() + 128); }

}  // namespace

MessageBroker::Wakeup CreateWakeup(Runtime& runtime, const std::shared_ptr<Notifier>& notifier) {
  return [&runtime, target = std::weak_ptr(notifier)] {
    runtime.Post([target] {
      if (const auto notifier = target.lock()) notifier->NotifyAll();
    });
  };
}

Task<> WaitWhileCongested(Runtime& runtime, const MessageBroker& broker) {
  // One stalled loop must not stop the publishers of all others.
  const MonotonicTime deadline = runtime.Now() + 100ms;
  while (broker.IsCongested() && runtime.Now() < deadline) co_await runtime.Sleep(200us);
}

SubscriberHub::SubscriberHub(Runtime& runtime, MessageBroker& broker, Party party)
    : runtime_(runtime),
      broker_(broker),
      party_(party),
      wakeup_(std::make_shared<Notifier>(runtime)),
      mailbox_id_(broker.OpenMailbox(party, CreateWakeup(runtime, wakeup_))),
      scope_(runtime) {
  scope_.Spawn(DeliverMessages());
}

size_t SubscriberHub::CountReceivers(const Message& message) const {
  size_t count = 0;
  table_.VisitMatches(message, [&](uint64_t, const std::string*) { ++count; });
  return count;
}

Task<> SubscriberHub::WaitForPropagation() {
  const uint64_t version = broker_.GetTopicVersion();
  while (!broker_.AwaitConfirmation(mailbox_id_, version)) co_await wakeup_->Wait();
}

Task<> SubscriberHub::DeliverMessages() {
  while (true) {
    const MessageBroker::Delivery delivery = broker_.TakeMessages(mailbox_id_);
    if (delivery.messages.empty()) co_await wakeup_->Wait();
    for (const auto& message : delivery.messages) {
      ++delivered_count_;
      table_.VisitMatches(*message, [&](uint64_t id, const std::string* pattern) {
        Subscriber& subscriber = *subscribers_.at(id);
        const bool is_repeated =
            std::exchange(subscriber.last_message_number_, delivered_count_) == delivered_count_;
        if (party_ == Party::kClient || !is_repeated) subscriber.DeliverMessage(*message, pattern);
      });
      if (runtime_.IsTimeSliceOver()) co_await runtime_.Yield();
    }
    if (!delivery.has_overflowed) continue;
    LogWarning("disconnecting {} subscribers, whose messages arrive faster than they can be sent",
               subscribers_.size());
    for (const auto& [id, subscriber] : subscribers_) subscriber->Disconnect();
  }
}

Subscriber::Subscriber(SubscriberHub& hub, uint64_t id, MemoryQuota& quota)
    : hub_(hub), id_(id), reservation_(quota, MemoryReservation::kSmallStepBytes) {
  hub_.subscribers_[id] = this;
}

Subscriber::~Subscriber() {
  for (const std::set<Topic>& topics : topics_) {
    while (!topics.empty()) Unsubscribe(*topics.begin());
  }
  hub_.subscribers_.erase(id_);
}

Status Subscriber::Subscribe(const Topic& topic) {
  const bool is_pattern = topic.kind == TopicKind::kPattern;
  if (const size_t limit = is_pattern ? kMaxTopicPatternBytes : kMaxChannelBytes;
      topic.name.size() > limit) {
    return MakeError(ErrorCode::kInvalidArgument, "ERR the {} exceeds the limit of {} bytes",
                     is_pattern ? "pattern" : "channel name", limit);
  }
  std::set<Topic>& topics = topics_[std::to_underlying(topic.kind)];
  if (topics.contains(topic)) return {};
  if (!reservation_.TryResize(size_bytes_ + EstimateTopicBytes(topic))) {
    return reservation_.MakeRetryableError("ERR subscription");
  }
  size_bytes_ += EstimateTopicBytes(topic);
  topics.insert(topic);
  if (hub_.table_.AddSubscription(topic, id_)) hub_.broker_.AddTopic(hub_.mailbox_id_, topic);
  return {};
}

void Subscriber::Unsubscribe(const Topic& topic) {
  // `topic` may be the element itself, which the node handle keeps alive.
  const auto node = topics_[std::to_underlying(topic.kind)].extract(topic);
  if (!node) return;
  size_bytes_ -= EstimateTopicBytes(topic);
  reservation_.Resize(size_bytes_);
  if (hub_.table_.RemoveSubscription(topic, id_)) hub_.broker_.RemoveTopic(hub_.mailbox_id_, topic);
}

}  // namespace pinkv
