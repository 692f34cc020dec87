// One pipelined connection, which decides the outcome of each request sent on it.
#pragma once

#include <deque>
#include <functional>

#include "load/keyspace.h"
#include "runtime/async/runtime.h"
#include "runtime/async/task_scope.h"

namespace pinkv::bench {

// A command, from its scheduled send time until its last attempt ends.
struct Request {
  Command command;
  MonotonicTime scheduled_at;
  SlotId slot;
  bool is_asking = false;
  uint32_t retry_count = 0;
};

// How one attempt at a request ended. Views are valid during the callback only.
struct AttemptResult {
  const Request& request;
  const Ticket& ticket;
  Response response;
  MonotonicTime finished_at;
  std::string_view error;  // The server's error reply, if any.
  const Endpoint& endpoint;
};

// Its methods may queue requests, but not send them or destroy connections.
class RequestObserver {
 public:
  virtual ~RequestObserver() = default;

  virtual void FinishAttempt(const AttemptResult& result) = 0;
  // Takes back a request that was queued and not sent.
  virtual void RetryRequest(Request request) = 0;
  // The same for one that times out instead.
  virtual void AbandonRequest(const Request& request) = 0;
  virtual void RecordConnectionLoss(const Endpoint& endpoint, const Error& error) = 0;
};

// What the connections of one thread share.
struct ClientContext {
  Runtime& runtime;
  const Options& options;
  RequestObserver& observer;
  size_t connection_count = 1;  // Per pool.
  size_t pipeline_depth = 1;
  ClientModel model = ClientModel::kPooled;
  Duration request_timeout{};
  bool uses_replicas = false;
  EncodingBuffers buffers;
};

class Connection : public IntrusiveListHook {
 public:
  // Calls `on_progress` after receiving replies and after closing.
  Connection(ClientContext& context, Endpoint endpoint, std::unique_ptr<Socket> socket,
             std::function<void(Connection&)> on_progress);

  bool is_open() const { return is_open_; }
  bool is_idle() const { return attempts_.empty() && !is_waiting_for_durability_; }
  // The number of requests that SendRequests would take.
  size_t GetFreeCapacity() const;
  // How long the next reply has been awaited.
  Duration GetSilence(MonotonicTime now) const { return is_idle() ? 0s : now - last_progress_; }
  // How long ago the oldest unanswered request was sent.
  Duration GetOldestAttemptAge(MonotonicTime now) const {
    return attempts_.empty() ? 0s : now - attempts_.front().send_time;
  }

  // Sends a prefix of `queue` as one batch, followed by the durability command if it has writes.
  void SendRequests(std::deque<Request>& queue);
  // Ends every attempt with an unknown outcome. The owner then destroys the connection.
  void Close(const Error& error);

 private:
  struct Attempt {
    Request request;
    Ticket ticket;
    UnixMillis sent_at;
    MonotonicTime send_time;
    int preamble_reply_count;  // Replies to READONLY and ASKING that precede this one's.
  };

  // A write that was answered, and does not count until the durability command is.
  struct UnconfirmedWrite {
    Attempt attempt;
    std::string encoded_reply;
  };

  Task<> ReceiveReplies();
  Status ProcessInput();
  void ProcessReply(ReplyView reply, std::string_view encoded_reply);
  void ProcessDurabilityReply(ReplyView reply);
  void RecordProgress();
  void FinishAttempt(const Attempt& attempt, Outcome outcome, std::optional<ReplyView> reply,
                     std::string_view error = {});

  ClientContext& context_;
  Endpoint endpoint_;
  std::unique_ptr<Socket> socket_;
  std::function<void(Connection&)> on_progress_;
  ReplyParser parser_;
  std::deque<Attempt> attempts_;
  std::vector<UnconfirmedWrite> unconfirmed_writes_;
  bool is_open_ = true;
  bool needs_readonly_;
  bool is_waiting_for_durability_ = false;
  MonotonicTime last_progress_;
  UnixMillis last_progress_unix_ = 0;
  TaskScope tasks_;
};

}  // namespace pinkv::bench
