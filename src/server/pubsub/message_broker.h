// Passes messages between the event loops of a node, and tracks the topics that other nodes must
// know. Every method is thread-safe. See journal/pub-sub.md.
//
// Each SubscriberHub has one mailbox, which gets every message that matches one of its topics once,
// in the order of the calls of Publish. It may get others too: the lock is held only for a short
// search, and what that leaves undecided is left to the hubs.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "server/pubsub/subscription_table.h"

namespace pinkv {

// Who receives from a mailbox, or who has published. No message goes from a node to a node.
enum class Party : uint8_t { kClient, kNode };

class MessageBroker {
 public:
  // It is called with the broker's lock, on any thread.
  using Wakeup = std::function<void()>;

  struct Delivery {
    std::vector<std::shared_ptr<const Message>> messages;
    bool has_overflowed = false;  // Later messages were dropped.
  };

  struct TopicChanges {
    std::vector<TopicChange> changes;
    uint64_t version = 0;  // The number of all changes so far.
  };

  // `wake` is called when the mailbox is no longer empty, and after AwaitConfirmation.
  uint64_t OpenMailbox(Party party, Wakeup wake);
  // Its remaining topics can be removed afterwards.
  void CloseMailbox(uint64_t mailbox_id);
  void AddTopic(uint64_t mailbox_id, const Topic& topic);
  void RemoveTopic(uint64_t mailbox_id, const Topic& topic);
  Delivery TakeMessages(uint64_t mailbox_id);

  void Publish(Message message, Party origin = Party::kClient);
  // Between these two calls the messages of this node's clients are kept from other nodes, which
  // may have yet to subscribe. Past a size limit they are released early.
  void HoldMessagesForNodes();
  void ReleaseMessagesForNodes();
  // Publishers that can wait should, so that no mailbox overflows.
  bool IsCongested() const;
  // False if no subscriber in the cluster can receive a key event of this node.
  bool HasKeyEventTopics() const { return key_event_topic_count_ > 0 || is_holding_; }

  // For the one task that tells other nodes about the topics of this node's clients. Without such a
  // task, every version is confirmed. The first TakeTopicChanges has the existing topics.
  void SetTopicListener(Wakeup wake);
  TopicChanges TakeTopicChanges();
  void ConfirmTopics(uint64_t version);

  uint64_t GetTopicVersion();
  // Returns false, and wakes the mailbox at the next ConfirmTopics, unless `version` is confirmed.
  bool AwaitConfirmation(uint64_t mailbox_id, uint64_t version);

 private:
  struct Mailbox {
    Party party;
    Wakeup wake;
    Delivery delivery{};
    uint64_t size_bytes = 0;
    size_t topic_count = 0;
    bool awaits_confirmation = false;
  };

  void AppendMessage(Mailbox& mailbox, const std::shared_ptr<const Message>& message);
  void DeliverHeldMessages();
  void RecordTopicChange(const Topic& topic, bool is_added);

  std::mutex mutex_;
  std::map<uint64_t, Mailbox> mailboxes_;
  uint64_t mailbox_count_ = 0;
  SubscriptionTable table_;
  // The number of client mailboxes with each topic.
  std::map<Topic, size_t> client_topics_;
  Wakeup wake_topic_listener_;
  TopicChanges topic_changes_;
  uint64_t confirmed_version_ = 0;
  std::vector<std::shared_ptr<const Message>> held_messages_;
  uint64_t held_bytes_ = 0;
  std::atomic<bool> is_holding_ = false;
  std::atomic<uint64_t> queued_bytes_ = 0;
  std::atomic<uint64_t> key_event_topic_count_ = 0;
};

}  // namespace pinkv
