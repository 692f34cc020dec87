#include "server/pubsub/subscriber_hub.h"

#include <absl/container/inlined_vector.h>

#include <ranges>
#include <utility>
#include <vector>

#include "base/logging.h"

namespace pinkv {
namespace {

constexpr uint64_t kDeliveriesPerClockCheck = 16;
constexpr size_t kMaxSmallMessageBytes = 4 * kKiB;
// About 200 short topics, by EstimateTopicBytes.
constexpr uint64_t kMaxPromptlyRemovedBytes = 128 * kKiB;

// The subscriber, the hub, the broker and the links to other nodes each store it.
uint64_t EstimateTopicBytes(const Topic& topic) { return 5 * (topic.name.size() + 128); }

// About 2 ms. Simple patterns have these steps in each message, beyond the MatchBudget.
constexpr uint64_t kMaxSimpleStepsPerMessage = 500'000;

// A simple pattern is short, and reads the channel only a few times.
bool IsSimplePattern(const Message& message, uint64_t step_count) {
  return step_count <= 128 + 4 * message.channel.size();
}

// The `step_count` of the result, which `step_limit` bounds, omits the free steps of simple
// patterns.
SubscriptionTable::Search SearchPatterns(const SubscriptionTable& table, const Message& message,
                                         uint64_t step_limit,
                                         SubscriptionTable::PatternVisitor visit) {
  uint64_t complex_step_count = 0;
  SubscriptionTable::Search search =
      table.TestPatterns(message, step_limit + kMaxSimpleStepsPerMessage,
                         [&](const auto& entry, bool is_match, uint64_t step_count) {
                           if (!IsSimplePattern(message, step_count))
                             complex_step_count += step_count;
                           visit(entry, is_match, step_count);
                         });
  search.step_count -= std::min(search.step_count - complex_step_count, kMaxSimpleStepsPerMessage);
  search.is_complete &= search.step_count <= step_limit;
  return search;
}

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

void SubscriberHub::Topics::AddSubscription(const Topic& topic, uint64_t subscriber_id) {
  if (table.AddSubscription(topic, subscriber_id)) broker.AddTopic(mailbox_id, topic);
}

void SubscriberHub::Topics::RemoveSubscription(const Topic& topic, uint64_t subscriber_id) {
  if (table.RemoveSubscription(topic, subscriber_id)) broker.RemoveTopic(mailbox_id, topic);
}

SubscriberHub::SubscriberHub(Runtime& runtime, MessageBroker& broker, Party party,
                             TaskScope* closing_scope)
    : runtime_(runtime),
      broker_(broker),
      party_(party),
      wakeup_(std::make_shared<Notifier>(runtime)),
      mailbox_id_(broker.OpenMailbox(party, CreateWakeup(runtime, wakeup_))),
      topics_(new Topics{broker, mailbox_id_}),
      closing_scope_(closing_scope != nullptr ? closing_scope : &scope_),
      scope_(runtime) {
  scope_.Spawn(DeliverMessages());
}

size_t SubscriberHub::CountReceivers(const Message& message) {
  // A port's subscriptions all have its shard, and no client publishes a key event.
  const SubscriptionTable::Subscribers* subscribers = table().FindChannel(message);
  size_t count = subscribers != nullptr ? subscribers->size() : 0;
  const SubscriptionTable::Search search =
      SearchPatterns(table(), message, budget_.GetStepLimit(message, runtime_.Now()),
                     [&](const auto& entry, bool is_match, uint64_t) {
                       count += is_match ? entry.second.size() : 0;
                     });
  budget_.SpendSteps(message, search.step_count);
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
      if (party_ == Party::kNode) {
        DeliverToNodes(*message);
      } else {
        co_await DeliverToClients(*message);
      }
      if (runtime_.IsTimeSliceOver()) co_await runtime_.Yield();
    }
    if (!delivery.has_overflowed) continue;
    LogWarning("disconnecting {} subscribers, whose messages arrive faster than they can be sent",
               subscribers_.size());
    for (const auto& [id, subscriber] : subscribers_) subscriber->Disconnect();
  }
}

void SubscriberHub::DeliverToNodes(const Message& message) {
  ++delivered_count_;
  const auto deliver = [&](const SubscriptionTable::Subscription& subscription) {
    const auto entry = subscribers_.find(subscription.second);
    if (entry != subscribers_.end() &&
        std::exchange(entry->second->last_message_number_, delivered_count_) != delivered_count_) {
      entry->second->DeliverMessage(message, /*pattern=*/nullptr);
    }
  };
  const uint64_t step_limit = budget_.GetStepLimit(message, runtime_.Now());
  budget_.SpendSteps(message, table().VisitCandidates(message, step_limit, deliver).step_count);
}

Task<> SubscriberHub::DeliverToClients(const Message& message) {
  co_await DeliverToTopic(message, GetChannelKind(message), message.channel);
  std::vector<std::string> patterns;
  while (true) {
    const SubscriptionTable::Search search =
        SearchPatterns(table(), message, budget_.GetStepLimit(message, runtime_.Now()),
                       [&](const auto& entry, bool is_match, uint64_t) {
                         if (is_match) patterns.push_back(entry.first);
                       });
    budget_.SpendSteps(message, search.step_count);
    if (search.is_complete) break;
    patterns.clear();
    co_await runtime_.Yield();
    co_await DisconnectExpensiveSubscribers(message);
  }
  for (const std::string& pattern : std::views::reverse(patterns)) {
    co_await DeliverToTopic(message, TopicKind::kPattern, pattern);
  }
}

Task<> SubscriberHub::DeliverToTopic(const Message& message, TopicKind kind,
                                     const std::string& name) {
  const auto& topics = table().GetTopics(kind);
  auto entry = topics.find(name);
  if (entry == topics.end()) co_return;
  absl::InlinedVector<SubscriptionTable::Subscription, 4> receivers;
  SubscriptionTable::VisitReceivers(entry->second, message,
                                    [&](const auto& receiver) { receivers.push_back(receiver); });
  bool has_yielded = false;
  for (const SubscriptionTable::Subscription& receiver : receivers) {
    // Nothing may follow the confirmation that a subscription has ended.
    if (has_yielded && (entry == topics.end() || !entry->second.contains(receiver))) continue;
    if (const auto subscriber = subscribers_.find(receiver.second);
        subscriber != subscribers_.end()) {
      subscriber->second->DeliverMessage(message, kind == TopicKind::kPattern ? &name : nullptr);
    }
    const bool is_clock_due = ++delivered_count_ % kDeliveriesPerClockCheck == 0 ||
                              message.CountBytes() > kMaxSmallMessageBytes;
    if (!is_clock_due || !runtime_.IsTimeSliceOver()) continue;
    co_await runtime_.Yield();
    has_yielded = true;
    entry = topics.find(name);
  }
}

// They are those who cause half of the steps. A pattern counts for its newest subscriber, and
// simple patterns count only if they exceed their free steps.
Task<> SubscriberHub::DisconnectExpensiveSubscribers(const Message& message) {
  std::map<SubscriptionTable::Subscription, uint64_t> step_counts;
  std::map<SubscriptionTable::Subscription, uint64_t> simple_step_counts;
  uint64_t total_step_count = 0;
  const uint64_t free_step_count = MatchBudget::CountFreeSteps(message);
  const SubscriptionTable::Search search = SearchPatterns(
      table(), message, free_step_count + MatchBudget::kMaxStepsPerMessage,
      [&](const auto& entry, bool /*is_match*/, uint64_t step_count) {
        const bool is_simple = IsSimplePattern(message, step_count);
        (is_simple ? simple_step_counts : step_counts)[*entry.second.rbegin()] += step_count;
        if (!is_simple) total_step_count += step_count;
      });
  // They may have left meanwhile.
  if (search.step_count <= free_step_count) co_return;
  if (search.step_count > total_step_count) {
    for (const auto& [subscription, step_count] : simple_step_counts) {
      step_counts[subscription] += step_count;
      total_step_count += step_count;
    }
  }
  std::multimap<uint64_t, SubscriptionTable::Subscription, std::greater<>> ranking;
  for (const auto& [subscription, step_count] : step_counts)
    ranking.emplace(step_count, subscription);
  uint64_t removed_step_count = 0;
  for (const auto& [step_count, subscription] : ranking) {
    if (const auto entry = subscribers_.find(subscription.second); entry != subscribers_.end()) {
      Subscriber& subscriber = *entry->second;
      LogWarning(
          "disconnecting client {}, whose {} patterns take too long to match a channel of {} bytes",
          subscriber.client_id(), subscriber.GetTopics(TopicKind::kPattern).size(),
          message.channel.size());
      runtime_.ReachProbe("client.expensive_subscriber_disconnected");
      subscriber.Disconnect();
      subscriber.ReleaseTopics();
    }
    do co_await runtime_.Yield();
    while (table().HasPattern(subscription));
    removed_step_count += step_count;
    if (2 * removed_step_count >= total_step_count) break;
  }
  budget_.RestoreBalance();
}

Subscriber::Subscriber(SubscriberHub& hub, uint64_t client_id, MemoryQuota& quota)
    : hub_(hub),
      client_id_(client_id),
      id_(++hub.subscriber_count_),
      reservation_(quota, MemoryReservation::kSmallStepBytes) {
  hub_.subscribers_[id_] = this;
}

Subscriber::~Subscriber() {
  ReleaseTopics();
  hub_.subscribers_.erase(id_);
}

void Subscriber::ReleaseTopics() {
  if (size_bytes_ <= kMaxPromptlyRemovedBytes) {
    for (const std::set<Topic>& topics : topics_) {
      while (!topics.empty()) Unsubscribe(*topics.begin());
    }
    return;
  }
  auto reservation = std::make_unique<MemoryReservation>(reservation_.quota());
  reservation_.Resize(0);
  reservation->Resize(std::exchange(size_bytes_, 0));
  hub_.closing_scope_->Spawn(RemoveTopicsInSteps(
      hub_.runtime_, hub_.topics_, id_, std::exchange(topics_, {}), std::move(reservation)));
  // The old id receives nothing, and no later subscription meets its entries.
  hub_.subscribers_.erase(std::exchange(id_, ++hub_.subscriber_count_));
  hub_.subscribers_[id_] = this;
}

Task<> Subscriber::RemoveTopicsInSteps(
    Runtime& runtime, std::shared_ptr<SubscriberHub::Topics> target, uint64_t id, TopicSets topics,
    [[maybe_unused]] std::unique_ptr<MemoryReservation> reservation) {
  using enum TopicKind;
  for (const TopicKind kind : {kPattern, kChannel, kShardChannel}) {
    for (std::set<Topic>& remaining = topics[std::to_underlying(kind)]; !remaining.empty();) {
      target->RemoveSubscription(remaining.extract(remaining.begin()).value(), id);
      if (runtime.IsTimeSliceOver()) co_await runtime.Yield();
    }
  }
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
  hub_.topics_->AddSubscription(topic, id_);
  return {};
}

void Subscriber::Unsubscribe(const Topic& topic) {
  // `topic` may be the element itself, which the node handle keeps alive.
  const auto node = topics_[std::to_underlying(topic.kind)].extract(topic);
  if (!node) return;
  size_bytes_ -= EstimateTopicBytes(topic);
  reservation_.Resize(size_bytes_);
  hub_.topics_->RemoveSubscription(topic, id_);
}

}  // namespace pinkv
