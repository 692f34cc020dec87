// Finds the subscribers of a message. It is ordered, so that the simulator stays deterministic.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <string>
#include <utility>

#include "server/pubsub/message.h"

namespace pinkv {

class SubscriptionTable {
 public:
  using Subscribers = absl::btree_set<std::pair<ShardId, uint64_t>>;
  using SubscribersByName = std::map<std::string, Subscribers, std::less<>>;
  // `pattern` is null for a channel. It must not change the table.
  using Visitor = absl::FunctionRef<void(uint64_t subscriber_id, const std::string* pattern)>;

  // These return true for the first and the last subscriber of `topic`.
  bool AddSubscription(const Topic& topic, uint64_t subscriber_id);
  bool RemoveSubscription(const Topic& topic, uint64_t subscriber_id);

  // Calls `visit` once for each matching subscription, channels first.
  void VisitMatches(const Message& message, Visitor visit) const;

  const SubscribersByName& GetTopics(TopicKind kind) const {
    return topics_[std::to_underlying(kind)];
  }

 private:
  std::array<SubscribersByName, kTopicKindCount> topics_;
};

}  // namespace pinkv
