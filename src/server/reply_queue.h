// The replies of one connection, from execution until they may be sent.
//
// Invariants:
//   - Replies reach the socket in request order, each only after its barrier has passed.
//   - Nothing is sent for a write whose barrier failed, or for any later request.
#pragma once

#include <string>
#include <vector>

#include "io/network.h"
#include "resp/reply_writer.h"
#include "server/request_router.h"

namespace pinkv {

struct ReplyCondition {
  enum Kind : uint8_t { kNone, kRead, kWrite };

  ReplyBarrier barrier;
  SlotId slot;
  Kind kind = kNone;
};

class ReplyQueue {
 public:
  ReplyQueue(ClientContext& context, RequestRouter& router, Socket& socket)
      : context_(context), router_(router), socket_(socket) {}

  // Everything that the returned writers append until FinishReply is one reply.
  ReplyWriter CreateWriter(Protocol protocol) {
    has_writer_ = true;
    return {bytes_, protocol};
  }
  void FinishReply(const ReplyCondition& condition = {});

  // While true, the connection executes no request.
  bool IsFull() const {
    return reply_count() >= kMaxHeldReplyCount || held_bytes() >= kMaxHeldBytes;
  }
  Task<> WaitForCapacity();
  // Returns once every finished reply is sent, and therefore every earlier write is committed.
  Task<> WaitUntilEmpty();
  size_t reply_count() const { return replies_.size() - sent_reply_count_; }
  size_t held_bytes() const { return finished_size_ - sent_size_; }

  // Stops the execution of requests. The finished replies are still sent.
  void Close();
  bool is_closed() const { return is_closed_; }

  // Sends replies. Returns when the queue is closed and empty, or a write's outcome is unknown.
  Task<> SendUntilClosed();

 private:
  struct HeldReply {
    ReplyCondition condition;
    size_t size = 0;
  };

  static constexpr size_t kMaxHeldReplyCount = 8192;
  static constexpr size_t kMaxHeldBytes = kMiB;

  void SendPassedReplies();
  Task<> RedirectFailedRead(HeldReply reply);
  void DiscardSentReplies();

  ClientContext& context_;
  RequestRouter& router_;
  Socket& socket_;
  // Sent replies, then finished ones, then the one being written.
  std::string bytes_;
  size_t sent_size_ = 0;
  size_t finished_size_ = 0;
  std::vector<HeldReply> replies_;
  size_t sent_reply_count_ = 0;
  bool has_writer_ = false;
  bool is_closed_ = false;
  // Shared by consecutive failed reads.
  MonotonicTime routing_deadline_ = kNoDeadline;
  Notifier finished_{context_.runtime};
  Notifier sent_{context_.runtime};
};

}  // namespace pinkv
