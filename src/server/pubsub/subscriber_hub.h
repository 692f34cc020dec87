// The subscribers of one port, and the delivery of their messages on its event loop.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>

#include "base/memory_quota.h"
#include "runtime/async/runtime.h"
#include "runtime/async/synchronization.h"
#include "runtime/async/task_scope.h"
#include "server/pubsub/message_broker.h"

namespace pinkv {

// A pattern is matched in one step, so its size bounds the time of that step.
inline constexpr size_t kMaxTopicPatternBytes = kKiB;
inline constexpr size_t kMaxChannelBytes = 64 * kKiB;

// The result may be called on any thread while `runtime` exists. It notifies `notifier`, unless
// that has been destroyed.
MessageBroker::Wakeup CreateWakeup(Runtime& runtime, const std::shared_ptr<Notifier>& notifier);

// Returns when the broker is not congested, or after a short time.
Task<> WaitWhileCongested(Runtime& runtime, const MessageBroker& broker);

class Subscriber;

// It outlives its subscribers.
class SubscriberHub {
 public:
  SubscriberHub(Runtime& runtime, MessageBroker& broker, Party party);
  SubscriberHub(const SubscriberHub&) = delete;
  SubscriberHub& operator=(const SubscriberHub&) = delete;
  ~SubscriberHub() { broker_.CloseMailbox(mailbox_id_); }

  const SubscriptionTable& table() const { return table_; }
  const std::map<uint64_t, Subscriber*>& subscribers() const { return subscribers_; }
  size_t CountReceivers(const Message& message) const;
  // Returns once every responsive node has the present subscriptions.
  Task<> WaitForPropagation();

 private:
  friend class Subscriber;

  Task<> DeliverMessages();

  Runtime& runtime_;
  MessageBroker& broker_;
  const Party party_;
  const std::shared_ptr<Notifier> wakeup_;
  const uint64_t mailbox_id_;
  SubscriptionTable table_;
  std::map<uint64_t, Subscriber*> subscribers_;
  uint64_t delivered_count_ = 0;
  TaskScope scope_;
};

class Subscriber {
 public:
  // `id` is unique in `hub`. The subscriptions are charged to `quota`.
  Subscriber(SubscriberHub& hub, uint64_t id, MemoryQuota& quota);
  Subscriber(const Subscriber&) = delete;
  Subscriber& operator=(const Subscriber&) = delete;
  virtual ~Subscriber();

  // Both do nothing if they are repeated. The message of an error is the reply.
  Status Subscribe(const Topic& topic);
  void Unsubscribe(const Topic& topic);
  const std::set<Topic>& GetTopics(TopicKind kind) const {
    return topics_[std::to_underlying(kind)];
  }
  bool HasTopics() const { return size_bytes_ > 0; }

 private:
  friend class SubscriberHub;

  // A client gets a message once for each matching topic, and a node once. These two change no
  // subscription.
  virtual void DeliverMessage(const Message& message, const std::string* pattern) = 0;
  virtual void Disconnect() = 0;

  SubscriberHub& hub_;
  const uint64_t id_;
  std::array<std::set<Topic>, kTopicKindCount> topics_;
  uint64_t size_bytes_ = 0;
  MemoryReservation reservation_;
  uint64_t last_message_number_ = 0;
};

}  // namespace pinkv
