// A request, and what its execution leaves besides the bytes of its reply.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "cluster/replication/reply_barriers.h"
#include "server/commands/command.h"

namespace pinkv {

// A request with a known command, a valid argument count, and keys in at most one slot.
struct Request {
  const Command* command = nullptr;
  Arguments arguments;
  std::span<const Key> keys;
  SlotId slot;  // Meaningful if there are keys.
};

// What a reply is, and what must hold before it is sent.
struct ReplyCondition {
  // If the barrier fails, a read is refused, and a write closes its connection.
  enum Kind : uint8_t { kNone, kRead, kWrite };
  // Unless it is kResult, the request had no effect. Clients repeat it only after kRefusal.
  enum Outcome : uint8_t { kResult, kFailure, kRefusal };

  ReplyBarrier barrier;
  SlotId slot;
  Kind kind = kNone;
  Outcome outcome = kResult;
  // False for a write that closes its connection even if it is known to be discarded.
  bool is_refusable = true;
  // Set for an EXEC that replies with null in this protocol instead of a refusal.
  std::optional<Protocol> null_reply_protocol{};
};

}  // namespace pinkv
