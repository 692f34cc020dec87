// The clients of one port that wait in a blocking command. See journal/blocking-commands.md.
//
// Invariants:
//   - A client that waits has no transaction, lock or permit.
//   - The first client of each queue is awake, or watches that queue's key.
//   - No attempt commits while an earlier client of one of its keys is awake.
//   - A client that leaves the front of a queue wakes the next one.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <optional>
#include <tuple>

#include "runtime/async/synchronization.h"
#include "server/execution/request.h"
#include "storage/store/key_watch.h"

namespace pinkv {

struct ClientPort;
struct ClientSession;

inline constexpr std::string_view kUnblockedError = "UNBLOCKED client unblocked via CLIENT UNBLOCK";

// Makes a connection count as blocked while it exists.
class BlockedClient {
 public:
  enum class UnblockMode : uint8_t { kNone, kTimeout, kError };

  // `request` is null unless the client waits for keys.
  explicit BlockedClient(ClientSession& session, const Request* request = nullptr);
  BlockedClient(const BlockedClient&) = delete;
  BlockedClient& operator=(const BlockedClient&) = delete;
  ~BlockedClient();

  const Request* request() const { return request_; }
  UnblockMode unblock_mode() const { return unblock_mode_; }

  // Joins the queues of the request's first `key_count` keys. Fails with kLimitExceeded past
  // kMaxBlockingKeyCount or the node's client memory.
  Status JoinQueues(size_t key_count);
  // Watches the keys for which the client is next. No transaction may have written them since its
  // last attempt.
  Status WatchKeys();
  // Ends at Wake, or at a write to a watched key.
  [[nodiscard]] Waiter Wait(MonotonicTime deadline) { return woken_.Wait(deadline); }
  // Ends at Wake, or when `settled`, a result of FindActiveQueue for this client, is notified.
  Task<> WaitForEarlierClients(Notifier& settled);
  void Wake();
  void Unblock(UnblockMode mode);

 private:
  friend class WaiterQueues;

  // The digest and slot of a key, and the AclCategory of the type that its clients consume.
  using QueueId = std::tuple<uint64_t, uint64_t, uint32_t>;

  struct QueueEntry : IntrusiveListHook {
    QueueEntry(BlockedClient& client, QueueId queue_id) : client(client), queue_id(queue_id) {}

    BlockedClient& client;
    QueueId queue_id;
  };

  static QueueId MakeQueueId(const Request& request, const Key& key);
  bool IsAwake() const { return !watch_ || watch_->is_written(); }

  ClientSession& session_;
  const Request* request_;
  size_t key_count_ = 0;
  UnblockMode unblock_mode_ = UnblockMode::kNone;
  MemoryReservation reservation_;
  std::deque<QueueEntry> entries_;  // One per key, or none if the command consumes nothing.
  Notifier woken_;
  Notifier* awaited_queue_ = nullptr;  // Of WaitForEarlierClients.
  std::optional<KeyWatch> watch_;
};

// The FIFO queues of a port. Only a key that a client waits for has one.
class WaiterQueues {
 public:
  // If earlier clients are being served from a key of `request`: what is notified after that.
  // `client` is null unless the request has joined the queues.
  Notifier* FindActiveQueue(const Request& request, const BlockedClient* client);

 private:
  friend class BlockedClient;

  struct Queue {
    explicit Queue(Executor& executor) : settled(executor) {}

    IntrusiveList<BlockedClient::QueueEntry> entries;
    Notifier settled;  // When the first client starts to wait, or the last one leaves.
  };

  absl::node_hash_map<BlockedClient::QueueId, Queue> queues_;
};

// Executes a data command with CommandFlag::kBlocking outside MULTI, like ExecuteRequest.
Task<ReplyCondition> ExecuteBlockingRequest(ClientSession& session, const Request& request,
                                            ReplyWriter& reply);

// Wakes the clients whose slots the copy no longer serves. Never returns.
Task<> RedirectBlockedClients(ClientPort& port);

// Only an applied write wakes a client of a replica, which therefore must not defer its log while
// one waits. Never returns.
Task<> RequestApplyForBlockedClients(ClientPort& port);

}  // namespace pinkv
