// One end of a simulated TCP connection.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "runtime/async/input_timer.h"
#include "runtime/async/network.h"
#include "runtime/async/synchronization.h"

namespace pinkv {

class TcpStack;
struct NetworkOptions;

// Shared by its Socket and by the packets in flight, so it outlives the Socket as kernel state
// does.
class TcpConnection : public IntrusiveListHook, public std::enable_shared_from_this<TcpConnection> {
 public:
  TcpConnection(TcpStack& local, TcpStack& remote, uint16_t remote_port);

  static void Pair(TcpConnection& first, TcpConnection& second);
  // Called once. Destroying the result closes this end.
  std::unique_ptr<Socket> MakeSocket();

  const TcpStack& remote() const { return remote_; }

  // Transmits as much queued output as the socket buffer allows, or the end of the stream.
  void Flush();
  // Fails this end, without a packet to the peer.
  void Fail(std::string_view reason);
  // Fails this end at once, and the peer when the packet arrives.
  void SendReset();
  // Fails this end at once. The peer fails when it gets a reset for its data, or by keepalive.
  void LosePower();

 private:
  friend class SimulatedSocket;

  const NetworkOptions& GetOptions() const;
  void RequestFlush();
  // An empty segment ends the stream.
  void TransmitSegment(std::string segment);
  void DeliverOldestSegment();
  void RecordArrival(size_t outstanding_bytes);
  void NotifyReceiver();

  TcpStack& local_;
  TcpStack& remote_;
  uint16_t remote_port_;
  std::weak_ptr<TcpConnection> peer_;

  // The first `output_offset_` bytes are transmitted already.
  std::string output_;
  size_t output_offset_ = 0;
  std::deque<std::string> segments_in_flight_;
  // Transmitted bytes that the peer's Receive has not returned.
  size_t outstanding_bytes_ = 0;
  size_t peer_window_bytes_ = SIZE_MAX;
  // Arrived bytes that Receive has not returned.
  std::string arrived_;

  bool is_flush_requested_ = false;
  bool is_closed_ = false;
  bool is_peer_closed_ = false;
  Status status_;
  InputListener* listener_ = nullptr;
  InputTimer input_timer_;
  Notifier input_changed_;
  Notifier output_changed_;
};

}  // namespace pinkv
