// What a primary's replicas have acknowledged, and what follows from it. A pure state machine.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "cluster/membership/domain_rule.h"
#include "cluster/membership/messages.h"

namespace pinkv {

class Quorum {
 public:
  // The other voters whose acknowledgements count. Empty until the epoch is activated.
  const std::set<CopyId>& counted_voters() const { return counted_voters_; }
  void SetCountedVoters(std::set<CopyId> voters) { counted_voters_ = std::move(voters); }

  // The voters on other hosts than the primary's, counted or not. See domain_rule.h.
  const std::set<CopyId>& remote_voters() const { return remote_voters_; }
  void SetRemoteVoters(std::set<CopyId> voters) { remote_voters_ = std::move(voters); }

  // The voters in other zones than the primary's, counted or not. Commits wait for one of them
  // only while awaits_other_zone() is true.
  const std::set<CopyId>& other_zone_voters() const { return other_zone_voters_; }
  void SetOtherZoneVoters(std::set<CopyId> voters) { other_zone_voters_ = std::move(voters); }
  bool awaits_other_zone() const { return awaits_other_zone_; }
  void set_awaits_other_zone(bool awaits) { awaits_other_zone_ = awaits; }

  // Whether the acknowledgement of `copy` completes a commit without another one.
  bool CompletesCommit(CopyId copy) const {
    return counted_voters_.contains(copy) && CanCommitAlone(copy, remote_voters_) &&
           (!awaits_other_zone_ || CanCommitAlone(copy, other_zone_voters_));
  }

  void RecordAck(CopyId copy, const StreamAck& ack) { acks_[copy] = ack; }
  // A disconnected replica may come back with less than it acknowledged.
  void RemoveReplica(CopyId copy) { acks_.erase(copy); }

  // Null unless the replica is connected and has the whole shard.
  const StreamAck* FindAck(CopyId copy) const {
    const auto ack = acks_.find(copy);
    return ack != acks_.end() && ack->second.is_complete ? &ack->second : nullptr;
  }

  // The highest address that a counted voter has on disk.
  LogAddress GetReplicatedAddress() const {
    return GetMaximum(&StreamAck::durable_address, counted_voters_);
  }
  // The same, if the other hosts and the other zones have it on disk too, as far as required.
  LogAddress GetCommittableAddress() const {
    LogAddress address = GetReplicatedAddress();
    const auto require_any = [&](const std::set<CopyId>& voters) {
      if (voters.empty()) return;
      address = std::min(address, GetMaximum(&StreamAck::durable_address, voters));
    };
    require_any(remote_voters_);
    if (awaits_other_zone_) require_any(other_zone_voters_);
    return address;
  }
  // Only a remote voter's acknowledgement can reveal that the primary's clocks have stood still.
  uint64_t GetConfirmedRound() const {
    const uint64_t round = GetMaximum(&StreamAck::round, counted_voters_);
    if (remote_voters_.empty()) return round;
    return std::min(round, GetMaximum(&StreamAck::round, remote_voters_));
  }
  bool HasConnectedVoter() const { return GetMaximum(&StreamAck::is_complete, counted_voters_); }
  bool AreRemoteVotersDisconnected() const {
    return !remote_voters_.empty() && !GetMaximum(&StreamAck::is_complete, remote_voters_);
  }

  // The replicas, counted or not, that have the whole shard on disk through `address`.
  std::set<CopyId> FindHolders(LogAddress address) const {
    std::set<CopyId> holders;
    for (const auto& [copy, ack] : acks_) {
      if (ack.is_complete && ack.durable_address >= address) holders.insert(copy);
    }
    return holders;
  }

 private:
  template <typename T>
  T GetMaximum(T StreamAck::* field, const std::set<CopyId>& voters) const {
    T maximum{};
    for (const CopyId voter : voters) {
      if (const StreamAck* ack = FindAck(voter)) maximum = std::max(maximum, ack->*field);
    }
    return maximum;
  }

  std::set<CopyId> counted_voters_;
  std::set<CopyId> remote_voters_;
  std::set<CopyId> other_zone_voters_;
  bool awaits_other_zone_ = false;
  std::map<CopyId, StreamAck> acks_;
};

}  // namespace pinkv
