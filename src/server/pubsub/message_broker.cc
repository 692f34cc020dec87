#include "server/pubsub/message_broker.h"

#include <utility>

#include "base/units.h"

namespace pinkv {
namespace {

constexpr uint64_t kCongestedBytes = kMiB;
constexpr uint64_t kMaxMailboxBytes = 32 * kMiB;

bool MayMatchKeyEvents(const Topic& topic) {
  constexpr std::string_view kPrefix = "__key";
  if (topic.kind == TopicKind::kShardChannel) return false;
  if (topic.name.starts_with(kPrefix)) return true;
  return topic.kind == TopicKind::kPattern &&
         kPrefix.starts_with(topic.name.substr(0, topic.name.find_first_of("*?[\\")));
}

}  // namespace

uint64_t MessageBroker::OpenMailbox(Party party, Wakeup wake) {
  const std::scoped_lock lock(mutex_);
  mailboxes_.emplace(++mailbox_count_, Mailbox{party, std::move(wake)});
  return mailbox_count_;
}

void MessageBroker::CloseMailbox(uint64_t mailbox_id) {
  const std::scoped_lock lock(mutex_);
  queued_bytes_ -= mailboxes_.extract(mailbox_id).mapped().size_bytes;
}

void MessageBroker::AddTopic(uint64_t mailbox_id, const Topic& topic) {
  const std::scoped_lock lock(mutex_);
  table_.AddSubscription(topic, mailbox_id);
  if (MayMatchKeyEvents(topic)) ++key_event_topic_count_;
  if (mailboxes_.at(mailbox_id).party == Party::kClient && client_topics_[topic]++ == 0) {
    RecordTopicChange(topic, /*is_added=*/true);
  }
}

void MessageBroker::RemoveTopic(uint64_t mailbox_id, const Topic& topic) {
  const std::scoped_lock lock(mutex_);
  table_.RemoveSubscription(topic, mailbox_id);
  if (MayMatchKeyEvents(topic)) --key_event_topic_count_;
  if (mailboxes_.at(mailbox_id).party == Party::kClient && --client_topics_.at(topic) == 0) {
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
  table_.VisitMatches(*shared, [&](uint64_t mailbox_id, const std::string* /*pattern*/) {
    Mailbox& mailbox = mailboxes_.at(mailbox_id);
    auto& [messages, has_overflowed] = mailbox.delivery;
    if (origin == Party::kNode && mailbox.party == Party::kNode) return;
    if (!messages.empty() && messages.back() == shared) return;
    has_overflowed |= mailbox.size_bytes > kMaxMailboxBytes;
    if (has_overflowed) return;
    if (messages.empty()) mailbox.wake();
    messages.push_back(shared);
    mailbox.size_bytes += shared->CountBytes();
    queued_bytes_ += shared->CountBytes();
  });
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
