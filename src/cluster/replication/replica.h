// The receiving end of one log stream.
//
// Invariants:
//   - It acknowledges only durable addresses of a log that matches its primary's, or continues it
//     with speculative batches whose time this copy has checked.
//   - It never discards a checkpoint, nor writes that recover-shard has abandoned.
//   - It exists only while its epoch is the copy's promise, so each message confirms that epoch.
#pragma once

#include <memory>

#include "cluster/membership/copy_context.h"
#include "cluster/membership/messages.h"
#include "cluster/membership/shard_metadata.h"
#include "cluster/replication/round_trip_meter.h"
#include "cluster/sync/log_admission.h"

namespace pinkv {

// What a copy has learned about its log from its primaries and its disk.
struct ReplicaLogState {
  bool has_caught_up_since_restart = false;  // It is durable through a primary's append end.
  bool is_outdated = false;  // The shard's log does not continue it. The copy must be replaced.
  std::optional<MonotonicTime> refusal_time;  // Since when it has refused to discard its data.
  MonotonicTime next_relay_time;  // After a relay has failed, the primary sends the log until then.
  bool is_stalled = false;        // Its disk has made no progress on the log for kLogStallTimeout.
  PausedLogHistory paused_logs;
};

class Replica {
 public:
  // Notifies `role_changed` when `standing`, is_connected() or is_primary_activated() changes.
  Replica(CopyContext& context, const ShardMetadata& metadata, ReplicaLogState& standing,
          Notifier& role_changed, StreamOpen open, std::unique_ptr<PeerConnection> connection);

  Epoch epoch() const { return open_.epoch; }
  const Member& primary() const { return open_.primary; }
  bool is_election_unreserved() const {
    return IsUnreservedElection(open_.election_id.value_or(0));
  }
  bool is_connected() const { return connection_ != nullptr; }
  // False again while the primary has been silent for kPeerTimeout.
  bool is_primary_activated() const {
    return is_connected() && is_primary_activated_ && !is_primary_silent_;
  }
  // Time since the primary's last byte. Call it periodically: it notices partial messages.
  Duration MeasureSilence();

  // Read requests are numbered from 1. Returns the number of one that has not been sent yet.
  uint64_t RequestReadIndex();
  uint64_t answered_read_request() const { return answered_read_request_; }
  // Covers every answered request. Store::progress() is notified when an answer arrives.
  LogAddress read_index() const { return read_index_; }

 private:
  Task<> Run();
  Task<Status> ReceiveLog();
  Task<Status> ReceiveAppends();
  Task<Status> FollowRelay(PeerAddress relay);
  Task<Status> AppendPayload(const PeerAddress& source, std::string_view batches);
  // False if the payload of `message` is refused, or follows a refused one.
  bool AdmitPayload(const StreamAppend& message, std::string_view batches);
  bool WouldDiscardData(const StreamStart& start) const;
  void RecordRefusal();
  Task<Status> MatchLog(StreamStart start);
  Task<Status> DiscardBatchesOnceStalled();
  void UpdatePrimarySilence();
  void HandleAppend(StreamAppend& message);
  Task<Status> SendAcks();
  Task<> WatchStore();
  Task<> CommitDurableLog();
  StreamAck PrepareAck();

  CopyContext& context_;
  Store& store_;
  const ShardMetadata& metadata_;
  ReplicaLogState& standing_;
  Notifier& role_changed_;
  StreamOpen open_;
  std::unique_ptr<PeerConnection> connection_;
  std::optional<LogAddress> trust_address_;  // Set once the log matches the primary's.
  bool has_withheld_history_ = false;
  bool is_relayed_ = false;
  bool is_primary_activated_ = false;
  bool is_primary_silent_ = false;
  MonotonicTime receive_start_time_ = kNoDeadline;  // Set while it waits for a message.
  bool is_discarding_batches_ = false;  // The local log stays a prefix of the primary's.
  bool has_unanswered_heartbeat_ = false;
  bool has_round_with_batches_ = false;  // Whether the message that raised round_ had any.
  bool is_awaiting_rewind_ = false;
  std::optional<LogAddress> unreported_refusal_address_;
  LogAddress primary_commit_address_;
  uint64_t round_ = 0;
  uint64_t observed_bytes_ = 0;
  LogAdmission admission_;
  RoundTripMeter round_trips_;
  MonotonicTime last_receive_time_;
  uint64_t next_read_request_ = 0;
  uint64_t sent_read_request_ = 0;
  uint64_t answered_read_request_ = 0;
  LogAddress read_index_;
  Notifier has_output_;
  TaskScope scope_;
};

}  // namespace pinkv
