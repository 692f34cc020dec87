// The receiving end of one log stream.
//
// Invariants:
//   - It acknowledges only durable addresses of a log that matches its primary's.
//   - It exists only while its epoch is the copy's promise, so each message confirms that epoch.
#pragma once

#include <memory>

#include "replication/copy_context.h"
#include "replication/messages.h"
#include "replication/round_trip_meter.h"

namespace pinkv {

class Replica {
 public:
  // Sets `is_trusted` once the log is durable through the primary's append end. Notifies
  // `role_changed` when that, is_connected() or is_primary_activated() changes.
  Replica(CopyContext& context, bool& is_trusted, Notifier& role_changed, StreamOpen open,
          std::unique_ptr<PeerConnection> connection);

  Epoch epoch() const { return open_.epoch; }
  const Member& primary() const { return open_.primary; }
  bool is_connected() const { return connection_ != nullptr; }
  bool is_primary_activated() const { return is_connected() && is_primary_activated_; }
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
  Task<Status> MatchLog(StreamStart start);
  void HandleAppend(StreamAppend& message);
  Task<Status> SendAcks();
  Task<> WatchStore();
  StreamAck PrepareAck();

  CopyContext& context_;
  Store& store_;
  bool& is_trusted_;
  Notifier& role_changed_;
  StreamOpen open_;
  std::unique_ptr<PeerConnection> connection_;
  std::optional<LogAddress> trust_address_;  // Set once the log matches the primary's.
  bool is_primary_activated_ = false;
  uint64_t round_ = 0;
  uint64_t observed_bytes_ = 0;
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
