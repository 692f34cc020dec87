// Finds the subscribers of a message. It is ordered, so that the simulator stays deterministic.
//
// Matching is measured in steps, which take about 4 ns each, and every search has a limit on them.
// A pattern takes none unless the channel starts with its literal prefix.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <string>
#include <utility>

#include "base/units.h"
#include "server/pubsub/message.h"

namespace pinkv {

inline constexpr size_t kMaxTopicPatternBytes = kKiB;

inline TopicKind GetChannelKind(const Message& message) {
  return message.kind == MessageKind::kSharded ? TopicKind::kShardChannel : TopicKind::kChannel;
}

// The part of `pattern` before its first special character.
std::string_view GetLiteralPrefix(std::string_view pattern);

class SubscriptionTable {
 public:
  using Subscription = std::pair<ShardId, uint64_t>;  // With the id of the subscriber.
  using Subscribers = absl::btree_set<Subscription>;
  using SubscribersByName = std::map<std::string, Subscribers, std::less<>>;
  using Entry = SubscribersByName::value_type;
  // No visitor may change the table.
  using Visitor = absl::FunctionRef<void(const Subscription&)>;
  using PatternVisitor = absl::FunctionRef<void(const Entry&, bool is_match, uint64_t step_count)>;

  struct Search {
    uint64_t step_count = 0;
    bool is_complete = true;  // Otherwise further patterns may match.
  };

  SubscriptionTable() = default;
  SubscriptionTable(const SubscriptionTable&) = delete;
  SubscriptionTable& operator=(const SubscriptionTable&) = delete;

  // These return true for the first and the last subscriber of `topic`.
  bool AddSubscription(const Topic& topic, uint64_t subscriber_id);
  bool RemoveSubscription(const Topic& topic, uint64_t subscriber_id);

  // Those of the message's channel itself, or null.
  const Subscribers* FindChannel(const Message& message) const;
  // Visits each pattern that takes steps, until they exceed `max_step_count`.
  Search TestPatterns(const Message& message, uint64_t max_step_count, PatternVisitor visit) const;
  // Visits every matching subscription. If the search is incomplete, it also visits every
  // subscriber that has a pattern.
  Search VisitCandidates(const Message& message, uint64_t max_step_count, Visitor visit) const;
  // Visits all of `subscribers`, or for a key event those who get the events of its shard.
  static void VisitReceivers(const Subscribers& subscribers, const Message& message, Visitor visit);

  const SubscribersByName& GetTopics(TopicKind kind) const {
    return topics_[std::to_underlying(kind)];
  }
  bool HasPattern(const Subscription& subscriber) const {
    return pattern_counts_.contains(subscriber);
  }

 private:
  std::array<SubscribersByName, kTopicKindCount> topics_;
  // By literal prefix and pattern, which are views of the entry's key.
  absl::btree_map<std::pair<std::string_view, std::string_view>, const Entry*> pattern_index_;
  absl::btree_map<Subscription, size_t> pattern_counts_;
  Subscribers pattern_subscribers_;  // The keys of `pattern_counts_`.
};

}  // namespace pinkv
