// The state of a client port and of each of its connections.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <memory_resource>
#include <optional>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "server/connection/access_control.h"
#include "server/connection/blocked_clients.h"
#include "server/connection/exec_effects.h"
#include "server/connection/input_lookahead.h"
#include "server/connection/load_shedder.h"
#include "server/connection/port_observer.h"
#include "server/connection/reply_queue.h"
#include "server/connection/request_batch.h"
#include "server/connection/request_scheduler.h"
#include "server/connection/request_statistics.h"
#include "server/connection/server_command.h"
#include "server/connection/slow_log.h"
#include "server/connection/small_buffer_monitor.h"
#include "server/connection/topology_cache.h"
#include "server/execution/request_executor.h"
#include "server/pubsub/subscriber_hub.h"
#include "server/scripting/script_engine.h"
#include "storage/store/unapplied_ownership.h"

namespace pinkv {

struct ClientSession;

// Shared by the connections of one port, and outlives them.
struct ClientPort {
  explicit ClientPort(ClientContext& context) : context(context) {}

  // Null on the seed port.
  Store* FindStore() const { return context.copy != nullptr ? &context.copy->store : nullptr; }
  // Nullopt while the time of a copy is unconfirmed.
  // The seed port reports the machine's own clock, which other nodes compare theirs with.
  std::optional<UnixMillis> ReadClock() const {
    return context.copy != nullptr ? context.copy->store.clock().ReadAgreedTime()
                                   : context.runtime.GetUnixTime();
  }

  ClientContext& context;
  const ServerCommandTable commands;
  RequestRouter router{context.runtime, context.cluster, context.endpoint, context.copy};
  TopologyCache topology_cache{context, router};
  // Set if the copy had its data when the port opened, so that clients may have known it before.
  const std::optional<MonotonicTime> reopening_time =
      FindStore() != nullptr && FindStore()->state() == StoreState::kComplete
          ? std::optional(context.runtime.Now())
          : std::nullopt;
  SlowLog slow_log;
  ScriptEngine scripts{context.runtime, commands, context.counters.client_memory,
                       context.script_closing_scope};
  std::map<uint64_t, ClientSession*> sessions;  // By id.
  size_t connection_count = 0;
  size_t blocked_connection_count = 0;
  WaiterQueues waiter_queues;
  UnappliedOwnership unapplied_ownership;
  uint64_t accepted_connection_count = 0;
  uint64_t rejected_connection_count = 0;
  uint64_t dropped_connection_count = 0;
  uint64_t http_connection_count = 0;
  MonotonicTime next_http_log_time = MonotonicTime::min();
  // When a client has last left before its request was read.
  MonotonicTime last_abandonment_time = MonotonicTime::min();
  LoadCounts load_counts{.slot_loads =
                             context.copy != nullptr ? &context.copy->slot_loads : nullptr};
  DrainTimeEstimator load_drain_time;
  DrainTimeEstimator read_drain_time;
  DrainTimeEstimator commit_drain_time;
  uint64_t seed_request_count = 0;
  uint64_t& request_count =
      context.copy != nullptr ? context.copy->request_count : seed_request_count;
  RequestStatistics statistics{commands};
  SchedulingGroup request_group;
  // See RunAsDiscovery.
  SchedulingGroup discovery_group{SchedulingGroup::kDefaultWeight / 2};
  SmallBufferMonitor small_buffers{*this, context.runtime, context.counters.small_buffer_memory};
  RequestListPool request_lists;
  RequestScheduler scheduler{context.runtime, FindStore(), request_group};
  RequestExecutor executor{context.runtime, router, context.copy, context.counters.write_memory};
  SubscriberHub client_subscribers{context.runtime, context.counters.message_broker, Party::kClient,
                                   context.script_closing_scope};
  SubscriberHub node_subscribers{context.runtime, context.counters.message_broker, Party::kNode,
                                 context.script_closing_scope};
  PortObserver observer{*this};
};

// The commands between MULTI and EXEC.
struct MultiBlock {
  explicit MultiBlock(MemoryQuota& quota)
      : reservation(quota, MemoryReservation::kSmallStepBytes) {}

  MemoryReservation reservation;
  RequestList requests;
  std::pmr::monotonic_buffer_resource argument_storage;
  size_t size_bytes = 0;
  uint64_t staging_bytes = 0;  // The sum of PredictStagingBytes.
  std::optional<SlotId> slot;
  bool has_write_command = false;
  bool has_script = false;  // With keys.
  bool has_server_command = false;
  bool has_several_slots = false;
  bool has_rejected_command = false;
  bool is_aborted = false;  // See ReplacesRefusalWithNull.
};

struct ExecWatch {
  std::unique_ptr<KeyWatch> watch;
  uint64_t reply_number = 0;
};

struct ClientSession final : ClientState, MonitoredBuffers {
  ClientSession(ClientPort& port, Socket& socket, uint64_t id)
      : port(port),
        socket(socket),
        replies(port.context, port.router, port.statistics, socket),
        shedder(port, socket, replies, id),
        id(id) {
    port.sessions[id] = this;
  }
  ClientSession(const ClientSession&) = delete;
  ClientSession& operator=(const ClientSession&) = delete;
  ~ClientSession() {
    port.observer.DisableTracking(id);
    port.small_buffers.RemoveSession(*this);
    port.sessions.erase(id);
  }

  const Refusal* FindRefusal(std::optional<SlotId> slot, ServingRole role) const override {
    const Refusal* refusal = replies.FindRefusal(slot, role);
    return refusal != nullptr ? refusal : shedder.FindRefusal(slot);
  }
  void RecordRefusal(std::optional<SlotId> slot, const Refusal& refusal,
                     bool starts_draining) override;
  bool TryRefuseBatch() override { return shedder.TryRefuseBatch(); }
  bool HasBarrierBefore(WriterGeneration generation) const override {
    return replies.HasBarrierBefore(generation);
  }
  Task<> WaitForEarlierReplies() override { return replies.WaitUntilEmpty(); }
  Task<Status> ExecuteObserved(const Command& command, CommandContext& context) override {
    return port.observer.ExecuteCommand(*this, command, context);
  }
  CommandObserver* FindCommandObserver() {
    return port.context.copy != nullptr && port.context.copy->is_observed ? this : nullptr;
  }
  // Queues what `write` writes, as a message that answers no request.
  void AddPush(absl::FunctionRef<void(ReplyWriter&)> write);
  void EndSubscriptions() {
    subscriber.reset();
    is_resp2_subscriber = false;
  }
  // As CLIENT GETREDIR reports it.
  int64_t GetTrackingRedirect() const;
  bool HasUnfinishedRequest() const {
    // A wait for keys may never end, and has no effect until it does.
    if (blocked != nullptr) return blocked->request() == nullptr || replies.reply_count() > 0;
    return !socket.input().empty() || has_paused_input || multi || !replies.IsIdle();
  }
  // Whether the running request, or else the last one, may write.
  bool MayWrite() const {
    return last_command->HasFlag(CommandFlag::kWrite) ||
           (last_command->HasFlag(CommandTrait::kConditionalWrite) && may_request_write);
  }
  // Identifies the client's machine in logged watches.
  uint64_t ComputeHostHash() const { return ComputeChecksum(socket.GetPeerEndpoint().host); }

  ClientPort& port;
  Socket& socket;
  ReplyQueue replies;
  LoadShedder shedder;
  size_t batch_bytes = 0;                  // Of the parsed requests, until all have executed.
  Notifier dropped{port.context.runtime};  // Ends the connection at once, and discards its output.
  Protocol protocol = Protocol::kResp2;
  bool is_resp2_subscriber = false;  // It may send only a few commands.
  AccessControl access{port.context.node.security, port.context.runtime.Now()};
  // Cancels the running request, if that is safe, and routes it again.
  std::function<void()> restart_request;
  std::unique_ptr<MultiBlock> multi;  // Null outside MULTI.
  // That of the running EXEC, or null.
  Transaction* exec_transaction = nullptr;
  // Set while that EXEC has server commands and an outcome that is not final.
  ExecEffects* exec_effects = nullptr;
  bool is_exec_restartable = false;      // The running EXEC has not committed its transaction yet.
  std::optional<UnixMillis> fixed_time;  // See FixedTimeScope.
  // The ShardClock::time_version of a fixed_time that no other machine has checked yet, or 0.
  uint64_t unchecked_time_version = 0;
  const Command* last_command = nullptr;
  bool may_request_write = false;  // Of the last EXEC or PINKV, whose flags do not tell.
  MonotonicTime last_input_time = port.context.runtime.Now();
  CommitGroup::Client commit_group_client;
  BlockedClient* blocked = nullptr;                  // Set while the running request waits.
  MonotonicTime wakeup_time = MonotonicTime::min();  // Of the last request that has blocked.
  bool has_peer_closed = false;
  bool is_input_abandoned = false;  // The connection is closed at its next turn.
  bool has_paused_input = false;    // Input has arrived that the socket has yet to return.

  // The watches of the running EXEC and of those whose blocks did not run, oldest first. A client
  // that has missed the reply may send the block again, so each lasts until that is delivered.
  std::vector<ExecWatch> exec_watches;
  SlotId watched_slot;                          // Of the last WATCH.
  std::unique_ptr<Subscriber> subscriber;       // Null without subscriptions.
  std::unique_ptr<Subscriber> node_subscriber;  // Set if the client is another node.
  std::unique_ptr<InputLookahead> lookahead;    // Null until the first blocking command.
  uint64_t id;
  MonotonicTime connect_time = last_input_time;
  std::string name;
  std::string library_name;
  std::string library_version;
  // Set by CLIENT NO-EVICT, NO-TOUCH and CAPA, and only reported.
  bool is_exempt_from_eviction = false;
  bool skips_touch = false;
  bool accepts_redirects = false;
};

// Within a script or an EXEC, TIME replies with the time of its start, by which its keys expire.
class FixedTimeScope {
 public:
  FixedTimeScope(ClientSession& session, const Transaction* transaction)
      : session_(session),
        outer_time_(session.fixed_time),
        outer_time_version_(session.unchecked_time_version) {
    if (outer_time_) return;
    if (transaction != nullptr) session.fixed_time = transaction->FindStartTime();
    if (!session.fixed_time) session.fixed_time = session.port.ReadClock();
    if (Store* store = session.port.FindStore(); store != nullptr && transaction == nullptr) {
      session.unchecked_time_version = store->clock().time_version();
    }
  }
  FixedTimeScope(const FixedTimeScope&) = delete;
  FixedTimeScope& operator=(const FixedTimeScope&) = delete;
  ~FixedTimeScope() {
    session_.fixed_time = outer_time_;
    session_.unchecked_time_version = outer_time_version_;
  }

 private:
  ClientSession& session_;
  std::optional<UnixMillis> outer_time_;
  uint64_t outer_time_version_;
};

}  // namespace pinkv
