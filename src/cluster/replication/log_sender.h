// A primary's log stream to one replica. It reconnects until it is destroyed.
#pragma once

#include <functional>
#include <optional>

#include "cluster/membership/messages.h"
#include "cluster/membership/shard_metadata.h"
#include "cluster/replication/log_stream_scheduler.h"
#include "cluster/replication/quorum.h"
#include "cluster/replication/round_trip_meter.h"
#include "cluster/replication/speculation_throttle.h"
#include "cluster/replication/speculative_log.h"

namespace pinkv {

// The state of one epoch that its primary and log senders share.
struct PrimaryState {
  // Returns a round that starts after this call.
  uint64_t RequestRound();
  // Whether the shard may use speculative batches now, and `copy` may get them.
  bool MaySpeculate(CopyId copy) const;

  CopyContext& context;
  ShardMetadata& metadata;
  Epoch epoch;
  std::optional<uint64_t> election_id;  // If the epoch record has one.
  // Notified when there may be something to send.
  Notifier has_output;
  Notifier round_requested;
  // Called after `quorum` changes.
  std::function<void()> on_quorum_changed;

  Quorum quorum;
  LogStreamScheduler feeds;
  SpeculativeLog speculative_log{context.runtime, context.store};
  Epoch latest_member_promise;  // For which a member has refused the stream.
  bool is_activated = false;
  bool has_lease = false;  // As of the last acknowledgement.
  // A round starts when it is first sent. Requests that arrive later need the next one.
  uint64_t requested_round = 0;
  uint64_t sendable_round = 0;  // Follows requested_round when a commit group ends.
  uint64_t started_round = 0;
  std::vector<LogLease> log_leases;
  uint64_t log_leases_version = 0;
  // Of the last acknowledgement that no other voter had preceded.
  Duration quorum_round_trip = kPeerTimeout;
};

class LogSender {
 public:
  LogSender(PrimaryState& primary, PeerAddress replica);
  ~LogSender();

  const PeerAddress& replica() const { return replica_; }
  // The address from which the replica needs the log, once it has connected in this epoch.
  std::optional<LogAddress> needed_address() const { return needed_address_; }
  MonotonicTime last_ack_time() const { return last_ack_time_; }
  // A paused stream carries no batches.
  bool is_paused() const { return is_paused_; }
  void set_paused(bool is_paused) { is_paused_ = is_paused; }
  // Called after held batches were discarded. The replica's read request is accepted again.
  void RevokeUnloggedReadIndex();

 private:
  Task<> Run();
  bool IsWithheld() const;
  Task<Status> StreamOnce();
  // Returns the address from which to send.
  Task<Result<LogAddress>> OpenStream(std::unique_ptr<PeerConnection>& connection);
  // The replica that should send the log to a syncing copy instead, if any.
  const Member* ChooseRelay() const;
  Task<Status> SendLog(PeerConnection& connection, LogAddress next_address);
  // The time until which new batches and rounds are held back. At most the current time if they are
  // due. `sent` is the last message, and `sent_address` the end of the sent log.
  MonotonicTime GetDelayEnd(const StreamAppend& sent, LogAddress sent_address) const;
  // Zero if speculative batches have taken `sent_address` beyond the log.
  uint64_t CountUnsentBytes(LogAddress sent_address) const;
  Task<Status> ReceiveAcks(PeerConnection& connection);
  Status RecordAcceptanceAndRefusal(const StreamAck& ack);
  bool IsSeedingLogLimitedByReceiver() const;
  bool IsCatchUpPaced(LogAddress sent_address) const;
  void PaceCatchUp(LogAddress sent_address, MonotonicTime read_time);
  void RecordRoundTrip(const StreamAck& ack, bool is_new_round);
  void RecordReadRequest(uint64_t read_request);
  void AcceptReadRequest();
  StreamAppend PrepareMessage(const StreamAppend& previous) const;

  PrimaryState& primary_;
  Runtime& runtime_;
  Store& store_;
  PeerAddress replica_;
  Incarnation replica_incarnation_;            // Of the current connection.
  std::optional<RoundTripMeter> round_trips_;  // Of the current connection.
  SpeculationThrottle speculation_throttle_;
  std::optional<LogAddress> needed_address_;
  MonotonicTime last_ack_time_;
  std::optional<CopyId> relay_;
  bool is_replica_seeding_ = false;
  bool is_paused_ = false;
  uint64_t min_lag_bytes_ = 0;  // Unsent log, on the current connection.
  MonotonicTime next_batch_time_;
  MonotonicTime last_send_time_;
  // The log up to here is due, although it may take several messages.
  LogAddress flush_address_;
  std::optional<LogAddress> rewind_address_;  // Of a refusal that SendLog has not seen yet.
  MonotonicTime reading_end_;                 // Until then the replica counts as serving reads.
  // The replica's last read request, which is accepted once read_round_ is confirmed.
  uint64_t received_read_request_ = 0;
  uint64_t read_round_ = 0;
  // The accepted read request, which is answered once read_index_ is committed.
  uint64_t read_request_ = 0;
  LogAddress read_index_;
  TaskScope scope_;
};

}  // namespace pinkv
