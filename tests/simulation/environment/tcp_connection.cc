#include "simulation/environment/tcp_connection.h"

#include <algorithm>

#include "base/check.h"
#include "simulation/environment/tcp_stack.h"

namespace pinkv {

constexpr Duration kKeepaliveTimeout = 30s;

class SimulatedSocket final : public Socket {
 public:
  explicit SimulatedSocket(std::shared_ptr<TcpConnection> connection)
      : connection_(std::move(connection)) {}

  ~SimulatedSocket() override {
    connection_->listener_ = nullptr;
    connection_->is_closed_ = true;
    connection_->RequestFlush();
  }

  Task<Status> Receive() override {
    is_paused_ = false;
    while (true) {
      const ReceiveOutcome outcome = TakeArrivedBytes();
      if (outcome == ReceiveOutcome::kReceived) co_return Status();
      if (outcome == ReceiveOutcome::kEnded) break;
      co_await connection_->input_changed_.Wait();
    }
    CO_RETURN_IF_ERROR(connection_->status_);
    co_return MakeError(ErrorCode::kUnavailable, "connection to {}: closed by peer",
                        GetPeerEndpoint().ToString());
  }

  ReceiveOutcome TryReceive(InputListener& listener) override {
    const ReceiveOutcome outcome =
        is_paused_ && CountUnreceivedBytes() > 0 ? ReceiveOutcome::kPaused : TakeArrivedBytes();
    connection_->listener_ = outcome == ReceiveOutcome::kPending ? &listener : nullptr;
    return outcome;
  }

  void CancelReceive() override { connection_->listener_ = nullptr; }
  void SetInputPaused(bool is_paused) override { is_paused_ = is_paused; }

  std::string_view input() const override {
    return std::string_view(input_).substr(consumed_size_);
  }

  void Consume(size_t size) override {
    PINKV_CHECK(size <= input().size(), "size={} input_size={}", size, input().size());
    consumed_size_ += size;
  }

  const InputTimer* FindInputTimer() const override { return &connection_->input_timer_; }

  Task<> WaitForPeerClose() override {
    while (connection_->status_ && !connection_->is_peer_closed_) {
      co_await connection_->input_changed_.Wait();
    }
  }

  size_t BufferInput(size_t byte_count) override {
    if (buffered_.size() < byte_count) BufferArrivedBytes();
    return CountUnreceivedBytes();
  }

  Task<> WaitForMoreInput(size_t byte_count) override {
    while (CountUnreceivedBytes() <= byte_count) co_await connection_->input_changed_.Wait();
  }

  void Send(std::string_view bytes) override {
    if (!connection_->status_) return;
    if (const auto& edit = connection_->GetOptions().edit_sent_bytes) {
      std::string edited(bytes);
      edit(edited);
      connection_->output_ += edited;
    } else {
      connection_->output_ += bytes;
    }
    connection_->RequestFlush();
  }

  void LimitReceiveWindow(size_t byte_count) override {
    if (const auto peer = connection_->peer_.lock()) peer->peer_window_bytes_ = byte_count;
  }

  void SendBuffer(Buffer bytes) override { Send(bytes.view()); }

  bool HasUnacknowledgedOutput() const override {
    return queued_output_bytes() > 0 || !connection_->segments_in_flight_.empty();
  }

  size_t queued_output_bytes() const override {
    return connection_->output_.size() - connection_->output_offset_;
  }

  Task<Status> WaitForOutput(size_t max_queued_bytes) override {
    while (queued_output_bytes() > max_queued_bytes) co_await connection_->output_changed_.Wait();
    co_return connection_->status_;
  }

  Endpoint GetPeerEndpoint() const override {
    return {connection_->remote_.host(), connection_->remote_port_};
  }

 private:
  static void MoveBytes(std::string& source, std::string& target) {
    if (target.empty()) return target.swap(source);
    target += std::exchange(source, {});
  }

  size_t CountUnreceivedBytes() const { return buffered_.size() + connection_->arrived_.size(); }

  // Opens the peer's window.
  void BufferArrivedBytes() {
    if (const auto peer = connection_->peer_.lock()) {
      peer->outstanding_bytes_ -= connection_->arrived_.size();
      if (!peer->output_.empty()) peer->RequestFlush();
    }
    MoveBytes(connection_->arrived_, buffered_);
  }

  ReceiveOutcome TakeArrivedBytes() {
    TcpConnection& connection = *connection_;
    // A new allocation, so that AddressSanitizer reports views that were kept for too long.
    if (consumed_size_ > 0) input_.substr(std::exchange(consumed_size_, 0)).swap(input_);
    if (CountUnreceivedBytes() == 0) {
      const bool is_open = connection.status_ && !connection.is_peer_closed_;
      return is_open ? ReceiveOutcome::kPending : ReceiveOutcome::kEnded;
    }
    BufferArrivedBytes();
    MoveBytes(buffered_, input_);
    connection.input_timer_.PublishInput();
    return ReceiveOutcome::kReceived;
  }

  std::shared_ptr<TcpConnection> connection_;
  std::string input_;
  std::string buffered_;  // By BufferInput.
  size_t consumed_size_ = 0;
  bool is_paused_ = false;
};

TcpConnection::TcpConnection(TcpStack& local, TcpStack& remote, uint16_t remote_port)
    : local_(local),
      remote_(remote),
      remote_port_(remote_port),
      input_changed_(local.executor_),
      output_changed_(local.executor_) {
  local.connections_.push_back(*this);
}

void TcpConnection::Pair(TcpConnection& first, TcpConnection& second) {
  first.peer_ = second.weak_from_this();
  second.peer_ = first.weak_from_this();
}

std::unique_ptr<Socket> TcpConnection::MakeSocket() {
  return std::make_unique<SimulatedSocket>(shared_from_this());
}

void TcpConnection::RequestFlush() {
  if (!std::exchange(is_flush_requested_, true)) local_.RequestFlush(shared_from_this());
}

void TcpConnection::Flush() {
  // A closed end keeps `is_flush_requested_` set, so it ends the stream only once.
  if (!status_) return;
  if (is_closed_) return arrived_.empty() ? TransmitSegment("") : SendReset();
  is_flush_requested_ = false;

  SimulatedNetwork& network = local_.network_;
  const NetworkOptions& options = network.options_;
  const size_t window_bytes = std::min(options.socket_buffer_bytes, peer_window_bytes_);
  while (output_offset_ < output_.size() && outstanding_bytes_ < window_bytes) {
    size_t size = std::min(output_.size() - output_offset_, window_bytes - outstanding_bytes_);
    if (network.random_.DrawBool(options.fragmentation_probability)) {
      size = 1 + network.random_.DrawBelow(size);
    }
    TransmitSegment(output_.substr(output_offset_, size));
    output_offset_ += size;
  }
  if (output_offset_ * 2 >= output_.size()) output_.erase(0, std::exchange(output_offset_, 0));
  output_changed_.NotifyAll();
}

void TcpConnection::TransmitSegment(std::string segment) {
  outstanding_bytes_ += segment.size();
  // Each arrival delivers the oldest segment, which keeps the stream in order.
  local_.network_.Transmit(local_, remote_, segment.size(),
                           [self = shared_from_this()] { self->DeliverOldestSegment(); });
  segments_in_flight_.push_back(std::move(segment));
}

void TcpConnection::DeliverOldestSegment() {
  std::string segment = std::move(segments_in_flight_.front());
  segments_in_flight_.pop_front();
  const std::shared_ptr<TcpConnection> peer = peer_.lock();
  if (!peer || peer->is_closed_ || !peer->status_) {
    local_.network_.Transmit(remote_, local_, 0,
                             [self = shared_from_this()] { self->Fail("reset by peer"); });
    return;
  }
  if (!segment.empty()) peer->RecordArrival(outstanding_bytes_);
  if (segment.empty()) {
    peer->is_peer_closed_ = true;
  } else if (peer->arrived_.empty()) {
    peer->arrived_ = std::move(segment);
  } else {
    peer->arrived_ += segment;
  }
  peer->NotifyReceiver();
}

void TcpConnection::RecordArrival(size_t outstanding_bytes) {
  const MonotonicTime now = local_.executor_.Now();
  input_timer_.RecordArrival(now, /*empty_time=*/now);
  input_timer_.RecordRead(now);
  if (outstanding_bytes >= GetOptions().socket_buffer_bytes) input_timer_.RecordThrottling();
}

void TcpConnection::NotifyReceiver() {
  input_changed_.NotifyAll();
  if (listener_ != nullptr) std::exchange(listener_, nullptr)->HandleReadableSocket();
}

void TcpConnection::Fail(std::string_view reason) {
  if (!status_) return;
  status_ = MakeError(ErrorCode::kUnavailable, "connection to {}:{}: {}", remote_.host(),
                      remote_port_, reason);
  output_.clear();
  output_offset_ = 0;
  NotifyReceiver();
  output_changed_.NotifyAll();
}

const NetworkOptions& TcpConnection::GetOptions() const { return local_.network_.options_; }

void TcpConnection::SendReset() {
  if (!status_) return;
  Fail("aborted");
  local_.network_.Transmit(local_, remote_, 0, [weak_peer = peer_] {
    if (const auto peer = weak_peer.lock()) peer->Fail("reset by peer");
  });
}

void TcpConnection::LosePower() {
  Fail("power loss");
  local_.network_.clock_.ScheduleAfter(kKeepaliveTimeout, [weak_peer = peer_] {
    if (const auto peer = weak_peer.lock()) peer->Fail("keepalive timed out");
  });
}

}  // namespace pinkv
