#include "server/pubsub/message_broker.h"

#include <utility>

#include "base/units.h"

namespace pinkv {
namespace {

constexpr uint64_t kCongestedBytes = kMiB;
constexpr uint64_t kMaxMailboxBytes = 32 * kMiB;
constexpr uint64_t kMaxHeldBytes = 8 * kMiB;
// A hub allows more for every message, so it gets each one for which its own search is expensive.
constexpr uint64_t kMaxSearchStepCount = 2048;

// The id of a mailbox tells its party, even after it is closed.
uint64_t MakeMailboxId(uint64_t number, Party party) {
  return 2 * number + std::to_underlying(party);
}
Party GetParty(uint64_t mailbox_id) { return static_cast<Party>(mailbox_id % 2); }

bool MayMatchKeyEvents(const Topic& topic) {
  constexpr std::string_view kPrefix = "__key";
  if (topic.kind == TopicKind::kShardChannel) return false;
  if (topic.name.starts_with(kPrefix)) return true;
  return topic.kind == TopicKind::kPattern && kPrefix.starts_with(GetLiteralPrefix(topic.name));
}

}  // namespace

uint64_t MessageBroker::OpenMailbox(Party party, Wakeup wake) {
  const std::scoped_lock lock(mutex_);
  const uint64_t mailbox_id = MakeMailboxId(++mailbox_count_, party);
  mailboxes_.emplace(mailbox_id, Mailbox{party, std::move(wake)});
  return mailbox_id;
}

void MessageBroker::CloseMailbox(uint64_t mailbox_id) {
  const std::scoped_lock lock(mutex_);
  queued_bytes_ -= mailboxes_.extract(mailbox_id).mapped().size_bytes;
}

void MessageBroker::AddTopic(uint64_t mailbox_id, const Topic& topic) {
  const std::scoped_lock lock(mutex_);
  table_.AddSubscription(topic, mailbox_id);
  if (MayMatchKeyEvents(topic)) ++key_event_topic_count_;
  ++mailboxes_.at(mailbox_id).topic_count;
  if (GetParty(mailbox_id) == Party::kClient && client_topics_[topic]++ == 0) {
    RecordTopicChange(topic, /*is_added=*/true);
  }
}

void MessageBroker::RemoveTopic(uint64_t mailbox_id, const Topic& topic) {
  const std::scoped_lock lock(mutex_);
  table_.RemoveSubscription(topic, mailbox_id);
  if (MayMatchKeyEvents(topic)) --key_event_topic_count_;
  if (const auto mailbox = mailboxes_.find(mailbox_id); mailbox != mailboxes_.end()) {
    --mailbox->second.topic_count;
  }
  if (GetParty(mailbox_id) == Party::kClient && --client_topics_.at(topic) == 0) {
    client_topics_.erase(topic);
    RecordTopicChange(topic, /*is_added=*/false);
  }
}

MessageBroker::Delivery MessageBroker::TakeMessages(uint64_t mailbox_id) {
  const std::scoped_lock lock(mutex_);
  Mailbox& mailbox = mailboxes_.at(mailbox_id);
  queued_bytes_ -= std::exchange(mailbox.size_bytes, 0);
  return std::exchange(mailbox.delivery, {});
}

void MessageBroker::Publish(Message message, Party origin) {
  const auto shared = std::make_shared<const Message>(std::move(message));
  const std::scoped_lock lock(mutex_);
  const bool reaches_nodes = origin == Party::kClient && !is_holding_;
  table_.VisitCandidates(*shared, kMaxSearchStepCount, [&](const auto& subscription) {
    const auto mailbox = mailboxes_.find(subscription.second);
    if (mailbox == mailboxes_.end()) return;
    if (reaches_nodes || mailbox->second.party == Party::kClient) {
      AppendMessage(mailbox->second, shared);
    }
  });
  if (origin == Party::kNode || reaches_nodes) return;
  held_messages_.push_back(shared);
  held_bytes_ += shared->CountBytes();
  if (held_bytes_ > kMaxHeldBytes) DeliverHeldMessages();
}

void MessageBroker::AppendMessage(Mailbox& mailbox, const std::shared_ptr<const Message>& message) {
  auto& [messages, has_overflowed] = mailbox.delivery;
  if (!messages.empty() && messages.back() == message) return;
  has_overflowed |= mailbox.size_bytes > kMaxMailboxBytes;
  if (has_overflowed) return;
  if (messages.empty()) mailbox.wake();
  messages.push_back(message);
  mailbox.size_bytes += message->CountBytes();
  queued_bytes_ += message->CountBytes();
}

void MessageBroker::HoldMessagesForNodes() {
  const std::scoped_lock lock(mutex_);
  is_holding_ = true;
}

void MessageBroker::ReleaseMessagesForNodes() {
  const std::scoped_lock lock(mutex_);
  DeliverHeldMessages();
}

void MessageBroker::DeliverHeldMessages() {
  for (auto& [id, mailbox] : mailboxes_) {
    if (mailbox.party != Party::kNode || mailbox.topic_count == 0) continue;
    for (const auto& message : held_messages_) AppendMessage(mailbox, message);
  }
  held_messages_.clear();
  held_messages_.shrink_to_fit();
  held_bytes_ = 0;
  is_holding_ = false;
}

bool MessageBroker::IsCongested() const { return queued_bytes_ > kCongestedBytes; }

void MessageBroker::SetTopicListener(Wakeup wake) {
  const std::scoped_lock lock(mutex_);
  wake_topic_listener_ = std::move(wake);
  topic_changes_.changes.clear();
  for (const auto& [topic, count] : client_topics_) RecordTopicChange(topic, /*is_added=*/true);
}

MessageBroker::TopicChanges MessageBroker::TakeTopicChanges() {
  const std::scoped_lock lock(mutex_);
  return {std::exchange(topic_changes_.changes, {}), topic_changes_.version};
}

void MessageBroker::ConfirmTopics(uint64_t version) {
  const std::scoped_lock lock(mutex_);
  if (version <= confirmed_version_) return;
  confirmed_version_ = version;
  for (auto& [id, mailbox] : mailboxes_) {
    if (std::exchange(mailbox.awaits_confirmation, false)) mailbox.wake();
  }
}

uint64_t MessageBroker::GetTopicVersion() {
  const std::scoped_lock lock(mutex_);
  return topic_changes_.version;
}

bool MessageBroker::AwaitConfirmation(uint64_t mailbox_id, uint64_t version) {
  const std::scoped_lock lock(mutex_);
  if (!wake_topic_listener_ || version <= confirmed_version_) return true;
  mailboxes_.at(mailbox_id).awaits_confirmation = true;
  return false;
}

void MessageBroker::RecordTopicChange(const Topic& topic, bool is_added) {
  if (!wake_topic_listener_) return;
  if (topic_changes_.changes.empty()) wake_topic_listener_();
  topic_changes_.changes.push_back({topic, is_added});
  ++topic_changes_.version;
}

}  // namespace pinkv
