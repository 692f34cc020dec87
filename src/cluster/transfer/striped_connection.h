// The connections of one transfer. A path may limit each connection to less than the link's rate,
// so the source's messages after the offer take turns on them. Heartbeats and errors use all of
// them, and the receiver's messages the first.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "cluster/rpc/peer_connection.h"
#include "cluster/transfer/messages.h"

namespace pinkv::transfer {

class StripedConnection {
 public:
  static constexpr size_t kMaxStripeCount = 4;

  std::span<const std::unique_ptr<PeerConnection>> stripes() const { return stripes_; }
  PeerConnection& first() const { return *stripes_.front(); }
  // The stripes of the source's previous and next message.
  PeerConnection& previous() const { return *stripes_[(message_count_ - 1) % stripes_.size()]; }
  PeerConnection& next() const { return *stripes_[message_count_ % stripes_.size()]; }

  // The offer is the first message.
  bool CanAddStripe() const { return message_count_ <= 1 && stripes_.size() < kMaxStripeCount; }
  void AddStripe(std::unique_ptr<PeerConnection> stripe) { stripes_.push_back(std::move(stripe)); }
  void RemoveLastStripe() { stripes_.pop_back(); }
  void CountMessage() { ++message_count_; }
  void Send(const SourceMessage& message, Buffer payload = {}) {
    next().Send(message, std::move(payload));
    CountMessage();
  }

 private:
  std::vector<std::unique_ptr<PeerConnection>> stripes_;
  uint64_t message_count_ = 0;
};

}  // namespace pinkv::transfer
