// What is published, and what is subscribed to. Nodes exchange these types in the encoding of
// base/serialization.h.
#pragma once

#include <cstdint>
#include <string>

#include "base/identifiers.h"

namespace pinkv {

enum class MessageKind : uint8_t { kGlobal, kSharded, kKeyEvent };

struct Message {
  MessageKind kind = MessageKind::kGlobal;
  ShardId shard;  // Of the key, for kKeyEvent.
  std::string channel;
  std::string payload;

  size_t CountBytes() const { return sizeof(Message) + channel.size() + payload.size(); }
};

// kShardChannel matches kSharded messages, and the others match the rest.
enum class TopicKind : uint8_t { kChannel, kPattern, kShardChannel };
inline constexpr size_t kTopicKindCount = 3;

// The shard of a subscription on a seed port.
inline constexpr ShardId kAllShards{UINT32_MAX};

struct Topic {
  TopicKind kind = TopicKind::kChannel;
  std::string name;
  ShardId shard;  // Of the subscriber's port, which gets only that shard's key events.

  auto operator<=>(const Topic&) const = default;
};

struct TopicChange {
  Topic topic;
  bool is_added = false;
};

}  // namespace pinkv
