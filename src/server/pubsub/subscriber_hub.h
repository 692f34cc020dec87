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
#include "server/pubsub/match_budget.h"
#include "server/pubsub/message_broker.h"

namespace pinkv {

inline constexpr size_t kMaxChannelBytes = 64 * kKiB;

// The result may be called on any thread while `runtime` exists. It notifies `notifier`, unless
// that has been destroyed.
MessageBroker::Wakeup CreateWakeup(Runtime& runtime, const std::shared_ptr<Notifier>& notifier);

// Returns when the broker is not congested, or after a short time.
Task<> WaitWhileCongested(Runtime& runtime, const MessageBroker& broker);

class Subscriber;

// It outlives its subscribers. Where patterns exceed the MatchBudget, a hub of clients disconnects
// those with the most expensive ones. A hub of nodes sends the message to all that have a pattern.
class SubscriberHub {
 public:
  // The topics of a subscriber that has gone are removed in `closing_scope`, unless that is null.
  SubscriberHub(Runtime& runtime, MessageBroker& broker, Party party, TaskScope* closing_scope);
  SubscriberHub(const SubscriberHub&) = delete;
  SubscriberHub& operator=(const SubscriberHub&) = delete;
  ~SubscriberHub() { broker_.CloseMailbox(mailbox_id_); }

  const SubscriptionTable& table() const { return topics_->table; }
  // By their ids in table(), which may still have others.
  const std::map<uint64_t, Subscriber*>& subscribers() const { return subscribers_; }
  // It omits subscribers of patterns that exceed the budget. Takes up to 10 ms.
  size_t CountReceivers(const Message& message);
  // Returns once every responsive node has the present subscriptions.
  Task<> WaitForPropagation();

 private:
  friend class Subscriber;

  // It outlives the hub while topics are being removed.
  struct Topics {
    void AddSubscription(const Topic& topic, uint64_t subscriber_id);
    void RemoveSubscription(const Topic& topic, uint64_t subscriber_id);

    MessageBroker& broker;
    uint64_t mailbox_id;
    SubscriptionTable table{};
  };

  Task<> DeliverMessages();
  void DeliverToNodes(const Message& message);
  Task<> DeliverToClients(const Message& message);
  // `name` is the message's channel or a matching pattern.
  Task<> DeliverToTopic(const Message& message, TopicKind kind, const std::string& name);
  // Returns once their patterns are removed.
  Task<> DisconnectExpensiveSubscribers(const Message& message);

  Runtime& runtime_;
  MessageBroker& broker_;
  const Party party_;
  const std::shared_ptr<Notifier> wakeup_;
  const uint64_t mailbox_id_;
  const std::shared_ptr<Topics> topics_;
  TaskScope* const closing_scope_;
  std::map<uint64_t, Subscriber*> subscribers_;
  uint64_t subscriber_count_ = 0;  // Including those that have gone.
  uint64_t delivered_count_ = 0;
  MatchBudget budget_;
  TaskScope scope_;
};

class Subscriber {
 public:
  // The subscriptions are charged to `quota`.
  Subscriber(SubscriberHub& hub, uint64_t client_id, MemoryQuota& quota);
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
  uint64_t client_id() const { return client_id_; }

 private:
  friend class SubscriberHub;

  // A client gets a message once for each matching topic, and a node once. These two change no
  // subscription.
  virtual void DeliverMessage(const Message& message, const std::string* pattern) = 0;
  virtual void Disconnect() = 0;

  using TopicSets = std::array<std::set<Topic>, kTopicKindCount>;

  // Ends all subscriptions. If they are many, the table loses them later, in steps.
  void ReleaseTopics();
  static Task<> RemoveTopicsInSteps(Runtime& runtime, std::shared_ptr<SubscriberHub::Topics> target,
                                    uint64_t id, TopicSets topics,
                                    std::unique_ptr<MemoryReservation> reservation);

  SubscriberHub& hub_;
  const uint64_t client_id_;
  uint64_t id_;
  TopicSets topics_;
  uint64_t size_bytes_ = 0;
  MemoryReservation reservation_;
  uint64_t last_message_number_ = 0;
};

}  // namespace pinkv
