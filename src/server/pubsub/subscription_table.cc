#include "server/pubsub/subscription_table.h"

#include "server/commands/glob.h"

namespace pinkv {
namespace {

bool HasSubscriber(const SubscriptionTable::Subscribers& subscribers, ShardId shard) {
  const auto first = subscribers.lower_bound({shard, 0});
  return first != subscribers.end() && first->first == shard;
}

bool MatchesPattern(std::string_view pattern, std::string_view channel) {
  GlobMatcher matcher(pattern, channel);
  while (!matcher.result()) matcher.Advance();
  return *matcher.result();
}

}  // namespace

bool SubscriptionTable::AddSubscription(const Topic& topic, uint64_t subscriber_id) {
  Subscribers& subscribers = topics_[std::to_underlying(topic.kind)][topic.name];
  const bool is_first = !HasSubscriber(subscribers, topic.shard);
  subscribers.emplace(topic.shard, subscriber_id);
  return is_first;
}

bool SubscriptionTable::RemoveSubscription(const Topic& topic, uint64_t subscriber_id) {
  SubscribersByName& topics = topics_[std::to_underlying(topic.kind)];
  const auto entry = topics.find(topic.name);
  entry->second.erase({topic.shard, subscriber_id});
  const bool is_last = !HasSubscriber(entry->second, topic.shard);
  if (entry->second.empty()) topics.erase(entry);
  return is_last;
}

void SubscriptionTable::VisitMatches(const Message& message, Visitor visit) const {
  const auto visit_subscribers = [&](const Subscribers& subscribers, const std::string* pattern) {
    if (message.kind != MessageKind::kKeyEvent) {
      for (const auto& [shard, id] : subscribers) visit(id, pattern);
      return;
    }
    for (const ShardId shard : {message.shard, kAllShards}) {
      for (auto entry = subscribers.lower_bound({shard, 0});
           entry != subscribers.end() && entry->first == shard; ++entry) {
        visit(entry->second, pattern);
      }
    }
  };
  const bool is_sharded = message.kind == MessageKind::kSharded;
  const auto& channels = GetTopics(is_sharded ? TopicKind::kShardChannel : TopicKind::kChannel);
  if (const auto entry = channels.find(message.channel); entry != channels.end()) {
    visit_subscribers(entry->second, nullptr);
  }
  if (is_sharded) return;
  for (const auto& [pattern, subscribers] : GetTopics(TopicKind::kPattern)) {
    if (MatchesPattern(pattern, message.channel)) visit_subscribers(subscribers, &pattern);
  }
}

}  // namespace pinkv
