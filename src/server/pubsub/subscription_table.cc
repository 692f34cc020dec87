#include "server/pubsub/subscription_table.h"

#include <algorithm>
#include <optional>

#include "server/commands/glob.h"

namespace pinkv {
namespace {

// Beyond the steps of GlobMatcher: the cache misses of an entry, and a search of the index.
constexpr uint64_t kStepsPerPattern = 16;
constexpr uint64_t kStepsPerLookup = 64;
// The rate at which bytes are compared or copied.
constexpr uint64_t kBytesPerStep = 16;

bool HasSubscriber(const SubscriptionTable::Subscribers& subscribers, ShardId shard) {
  const auto first = subscribers.lower_bound({shard, 0});
  return first != subscribers.end() && first->first == shard;
}

}  // namespace

std::string_view GetLiteralPrefix(std::string_view pattern) {
  return pattern.substr(0, pattern.find_first_of("*?[\\"));
}

bool SubscriptionTable::AddSubscription(const Topic& topic, uint64_t subscriber_id) {
  Entry& entry = *topics_[std::to_underlying(topic.kind)].try_emplace(topic.name).first;
  auto& [name, subscribers] = entry;
  if (topic.kind == TopicKind::kPattern) {
    if (subscribers.empty()) pattern_index_[{GetLiteralPrefix(name), name}] = &entry;
    ++pattern_counts_[{topic.shard, subscriber_id}];
    pattern_subscribers_.emplace(topic.shard, subscriber_id);
  }
  const bool is_first = !HasSubscriber(subscribers, topic.shard);
  subscribers.emplace(topic.shard, subscriber_id);
  return is_first;
}

bool SubscriptionTable::RemoveSubscription(const Topic& topic, uint64_t subscriber_id) {
  SubscribersByName& topics = topics_[std::to_underlying(topic.kind)];
  const auto entry = topics.find(topic.name);
  const Subscription subscription(topic.shard, subscriber_id);
  entry->second.erase(subscription);
  if (topic.kind == TopicKind::kPattern) {
    if (entry->second.empty()) pattern_index_.erase({GetLiteralPrefix(topic.name), topic.name});
    if (--pattern_counts_.at(subscription) == 0) {
      pattern_counts_.erase(subscription);
      pattern_subscribers_.erase(subscription);
    }
  }
  const bool is_last = !HasSubscriber(entry->second, topic.shard);
  if (entry->second.empty()) topics.erase(entry);
  return is_last;
}

const SubscriptionTable::Subscribers* SubscriptionTable::FindChannel(const Message& message) const {
  const auto& channels = GetTopics(GetChannelKind(message));
  const auto entry = channels.find(message.channel);
  return entry != channels.end() ? &entry->second : nullptr;
}

// It walks the index backward. Between two prefixes of the channel lie only other literal prefixes
// that start with the shorter one, so one lookup skips all that share no more with the channel.
SubscriptionTable::Search SubscriptionTable::TestPatterns(const Message& message,
                                                          uint64_t max_step_count,
                                                          PatternVisitor visit) const {
  Search search;
  if (message.kind == MessageKind::kSharded || pattern_index_.empty()) return search;
  const std::string_view channel = message.channel;
  const auto find_end = [&](std::string_view max_prefix) {
    search.step_count += kStepsPerLookup;
    const auto position = pattern_index_.lower_bound({max_prefix, {}});
    if (position == pattern_index_.end() || position->first.first != max_prefix) return position;
    // The successor of a string is itself with a zero byte.
    return pattern_index_.lower_bound({std::string(max_prefix) + '\0', {}});
  };
  auto position = find_end(channel.substr(0, kMaxTopicPatternBytes));
  while (position != pattern_index_.begin()) {
    const auto& [key, entry] = *--position;
    const auto [prefix, pattern] = key;
    const size_t common_size = std::ranges::mismatch(prefix, channel).in1 - prefix.begin();
    uint64_t step_count = kStepsPerPattern + pattern.size() / kBytesPerStep;
    std::optional<bool> is_match = false;
    if (common_size == prefix.size()) {
      GlobMatcher matcher(pattern, channel);
      step_count += matcher.Advance(max_step_count - std::min(max_step_count, search.step_count));
      is_match = matcher.result();
    }
    search.step_count += step_count;
    visit(*entry, is_match.value_or(false), step_count);
    if (!is_match || search.step_count > max_step_count) return {search.step_count, false};
    if (common_size < prefix.size()) position = find_end(channel.substr(0, common_size));
  }
  return search;
}

SubscriptionTable::Search SubscriptionTable::VisitCandidates(const Message& message,
                                                             uint64_t max_step_count,
                                                             Visitor visit) const {
  if (const Subscribers* subscribers = FindChannel(message)) {
    VisitReceivers(*subscribers, message, visit);
  }
  uint64_t visit_step_count = 0;
  Search search =
      TestPatterns(message, max_step_count, [&](const Entry& entry, bool is_match, uint64_t) {
        if (!is_match || visit_step_count > max_step_count) return;
        visit_step_count += entry.second.size();
        VisitReceivers(entry.second, message, visit);
      });
  search.is_complete &= visit_step_count <= max_step_count;
  if (!search.is_complete) VisitReceivers(pattern_subscribers_, message, visit);
  return search;
}

void SubscriptionTable::VisitReceivers(const Subscribers& subscribers, const Message& message,
                                       Visitor visit) {
  if (message.kind != MessageKind::kKeyEvent) {
    for (const Subscription& subscription : subscribers) visit(subscription);
    return;
  }
  for (const ShardId shard : {message.shard, kAllShards}) {
    for (auto entry = subscribers.lower_bound({shard, 0});
         entry != subscribers.end() && entry->first == shard; ++entry) {
      visit(*entry);
    }
  }
}

}  // namespace pinkv
