#include "server/connection/blocked_clients.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/async/eager_start.h"
#include "server/commands/blocking.h"
#include "server/connection/client_session.h"

namespace pinkv {
namespace {

// A QueueEntry, and a queue that has no other one.
constexpr size_t kBytesPerQueueEntry = 128;
// Well below the idle time after which a replaced replica defers its log.
constexpr Duration kApplyRequestInterval = 250ms;
constexpr size_t kCloseCheckBytes = 64 * kKiB;

// Zero if the command takes nothing that another client waits for.
uint32_t GetConsumedCategory(const Request& request) {
  return request.command->categories & (AclCategory::kList | AclCategory::kSortedSet);
}

bool IsServedLocally(const ClientPort& port, const Request& request) {
  const bool is_write = request.command->HasFlag(CommandFlag::kWrite);
  return port.router
      .FindRoute(request.slot, is_write ? ReplicaRead::kForbidden : ReplicaRead::kAtReadIndex)
      .IsLocal();
}

// Between these two calls the connection looks idle: it gets pushes, and delays no commit or drain.
void SuspendRequest(ClientSession& session) {
  session.replies.DiscardRunningReply();
  session.port.FindStore()->commit_group().RecordCompletion(session.commit_group_client);
}

// The request, and the rest of its batch, continue as if they had just arrived.
void ResumeRequest(ClientSession& session, ReplyWriter& reply) {
  session.replies.ReopenWriter(reply);
  session.routing.deadline = kNoDeadline;
  session.is_write_admitted = false;
  session.wakeup_time = session.port.context.runtime.ReadPreciseTime();
  session.port.context.copy->replicator.RecordInput(/*has_time_dependent_write=*/false);
}

// For the step that commits. The tasks that notice a close may not have run since it arrived, if a
// write arrived in the same turn. Returns true also if a waiter's socket has more input to search.
bool MayHaveClosed(ClientSession& session) {
  Socket& socket = session.socket;
  const bool is_blocked = session.blocked != nullptr;
  const size_t byte_count = (is_blocked ? socket.BufferInput(0) : 0) + kCloseCheckBytes;
  if (socket.BufferInput(byte_count) >= byte_count && is_blocked) return true;
  Task<> close = socket.WaitForPeerClose();
  session.has_peer_closed |= StartEagerly(close);
  return session.has_peer_closed;
}

ReplyCondition WriteFailure(std::string_view message, ReplyWriter& reply) {
  reply.Truncate(0);
  reply.WriteError(message);
  return {.outcome = ReplyCondition::kFailure};
}

}  // namespace

BlockedClient::BlockedClient(ClientSession& session, const Request* request)
    : session_(session),
      request_(request),
      reservation_(session.port.context.counters.client_memory, MemoryReservation::kSmallStepBytes),
      woken_(session.port.context.runtime) {
  session.blocked = this;
  ++session.port.blocked_connection_count;
}

BlockedClient::~BlockedClient() {
  session_.blocked = nullptr;
  --session_.port.blocked_connection_count;
  auto& queues = session_.port.waiter_queues.queues_;
  for (QueueEntry& entry : entries_) {
    const auto position = queues.find(entry.queue_id);
    auto& [entries, settled] = position->second;
    const bool was_first = &entries.front() == &entry;
    entry.unlink();
    if (entries.empty()) {
      settled.NotifyAll();
      queues.erase(position);
    } else if (was_first) {
      entries.front().client.Wake();
    }
  }
}

BlockedClient::QueueId BlockedClient::MakeQueueId(const Request& request, const Key& key) {
  const ObjectId id = ObjectId::ForKey(request.slot, key.digest);
  return {id.low, id.high, GetConsumedCategory(request)};
}

Status BlockedClient::JoinQueues(size_t key_count) {
  if (key_count > kMaxBlockingKeyCount) {
    return MakeError(ErrorCode::kLimitExceeded, "a command can wait for at most {} keys, not {}",
                     kMaxBlockingKeyCount, key_count);
  }
  key_count_ = key_count;
  if (GetConsumedCategory(*request_) == 0) return {};
  if (!reservation_.TryResize(key_count * kBytesPerQueueEntry)) {
    return reservation_.MakeRetryableError("the set of awaited keys");
  }
  ClientPort& port = session_.port;
  for (const Key& key : request_->keys.first(key_count)) {
    QueueEntry& entry = entries_.emplace_back(*this, MakeQueueId(*request_, key));
    const auto position =
        port.waiter_queues.queues_.try_emplace(entry.queue_id, port.context.runtime);
    position.first->second.entries.push_back(entry);
  }
  return {};
}

Status BlockedClient::WatchKeys() {
  ClientPort& port = session_.port;
  watch_.emplace(*port.FindStore(), &port.context.counters.client_memory).SetNotifier(woken_);
  for (size_t index = 0; index < key_count_; ++index) {
    if (!entries_.empty()) {
      auto& [entries, settled] = port.waiter_queues.queues_.at(entries_[index].queue_id);
      if (&entries.front() != &entries_[index]) continue;
      settled.NotifyAll();
    }
    RETURN_IF_ERROR(watch_->Add(request_->slot, request_->keys[index]));
  }
  return {};
}

Task<> BlockedClient::WaitForEarlierClients(Notifier& settled) {
  awaited_queue_ = &settled;
  co_await settled.Wait();
  awaited_queue_ = nullptr;
}

void BlockedClient::Wake() {
  watch_.reset();
  if (awaited_queue_ != nullptr) awaited_queue_->NotifyAll();
  woken_.NotifyAll();
}

void BlockedClient::Unblock(UnblockMode mode) {
  unblock_mode_ = mode;
  Wake();
}

Notifier* WaiterQueues::FindActiveQueue(const Request& request, const BlockedClient* client) {
  if (queues_.empty()) return nullptr;
  const size_t key_count =
      client != nullptr ? client->key_count_ : std::min(request.keys.size(), kMaxBlockingKeyCount);
  for (const Key& key : request.keys.first(key_count)) {
    const auto position = queues_.find(BlockedClient::MakeQueueId(request, key));
    if (position == queues_.end()) continue;
    const BlockedClient& first = position->second.entries.front().client;
    if (&first != client && first.IsAwake()) return &position->second.settled;
  }
  return nullptr;
}

Task<ReplyCondition> ExecuteBlockingRequest(ClientSession& session, const Request& request,
                                            ReplyWriter& reply) {
  using enum BlockedClient::UnblockMode;
  ClientPort& port = session.port;
  Runtime& runtime = port.context.runtime;
  const MonotonicTime start_time = runtime.Now();
  if (!session.lookahead) session.lookahead = std::make_unique<InputLookahead>(session);
  InputLookahead& lookahead = *session.lookahead;
  lookahead.Start();
  const absl::Cleanup stop_lookahead = [&] { lookahead.Stop(); };

  std::optional<BlockedClient> blocked;
  const auto is_abandoned = [&] { return session.has_peer_closed || session.replies.is_closed(); };
  const bool is_write = request.command->HasFlag(CommandFlag::kWrite);
  const auto may_miss_close = [&] { return is_write && !lookahead.status(); };
  const auto find_active_queue = [&] {
    return port.waiter_queues.FindActiveQueue(request, blocked ? &*blocked : nullptr);
  };
  // A write can wake an earlier client while the attempt waits for that write's lock.
  const auto is_cancelled = [&] {
    return is_abandoned() || may_miss_close() || find_active_queue() != nullptr ||
           (is_write && runtime.Now() > start_time && MayHaveClosed(session));
  };
  BlockingState state{.is_cancelled = is_cancelled};
  std::optional<MonotonicTime> deadline;
  while (!is_abandoned()) {
    if (may_miss_close())
      co_return WriteFailure("ERR " + lookahead.status().error().message, reply);
    if (blocked && blocked->unblock_mode() == kError)
      co_return WriteFailure(kUnblockedError, reply);
    // Otherwise the request would take the element for which an earlier client has been woken.
    if (Notifier* settled = find_active_queue(); settled && IsServedLocally(port, request)) {
      runtime.ReachProbe("client.pop_followed_waiters");
      if (blocked) {
        co_await blocked->WaitForEarlierClients(*settled);
      } else {
        co_await settled->Wait();
      }
    }
    const ReplyCondition result =
        co_await port.executor.Execute(session, request, reply, /*procedure=*/nullptr, &state);
    if (result.outcome != ReplyCondition::kResult) co_return result;
    // An attempt that was rolled back has no reply.
    if (!state.condition && reply.size() > 0) co_return result;
    if (!state.condition || is_abandoned() || may_miss_close()) {
      reply.Truncate(0);
      co_await runtime.Yield();
      continue;
    }
    WaitCondition condition = std::move(state.condition).value();
    state.retry_state = std::move(condition.retry_state);
    state.has_waited = true;
    if (!deadline) deadline = condition.timeout > 0s ? start_time + condition.timeout : kNoDeadline;

    // A refusal among the earlier replies would be held until the connection receives again.
    if (session.replies.reply_count() > 0) {
      SuspendRequest(session);
      co_await session.replies.WaitUntilEmpty();
      ResumeRequest(session, reply);
      continue;
    }
    Status status;
    if (!blocked) {
      status = blocked.emplace(session, &request).JoinQueues(condition.key_count);
      lookahead.Start();
    }
    if (status) status = blocked->WatchKeys();
    if (!status) co_return WriteFailure("ERR " + status.error().message, reply);
    // Nothing would wake it for a route that has changed during the attempt.
    if (blocked->unblock_mode() == kNone && IsServedLocally(port, request)) {
      runtime.ReachProbe("client.blocked");
      SuspendRequest(session);
      co_await blocked->Wait(*deadline);
      ResumeRequest(session, reply);
    }
    blocked->Wake();
    // A null reply needs a confirmed read, like any other. On a replica that is a new read index.
    state.is_last_attempt = blocked->unblock_mode() == kTimeout || runtime.Now() >= *deadline;
    if (state.is_last_attempt && session.routing.replica_read == ReplicaRead::kAtReadIndex) {
      session.routing.replica_read = ReplicaRead::kBeforeReadIndex;
    }
    reply.Truncate(0);
  }
  runtime.ReachProbe("client.blocked_request_abandoned");
  session.replies.Close();
  co_return WriteFailure("ERR the client has closed its connection", reply);
}

Task<> RedirectBlockedClients(ClientPort& port) {
  while (true) {
    co_await port.router.changed().Wait();
    if (port.blocked_connection_count == 0) continue;
    for (const auto& [id, session] : port.sessions) {
      const Request* request = session->blocked != nullptr ? session->blocked->request() : nullptr;
      if (request != nullptr && !IsServedLocally(port, *request)) session->blocked->Wake();
    }
  }
}

Task<> RequestApplyForBlockedClients(ClientPort& port) {
  while (true) {
    co_await port.context.runtime.Sleep(kApplyRequestInterval);
    if (port.blocked_connection_count > 0) port.FindStore()->RequestApply();
  }
}

}  // namespace pinkv
