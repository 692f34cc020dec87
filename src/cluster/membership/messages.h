// Messages of the replication services. See docs/formats/peer-protocol.md.
//
// Each field named `incarnations` is the sender's IncarnationTable::Describe, and requires format
// level 6.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/trimmed_encoding.h"
#include "cluster/membership/unreserved_election.h"
#include "storage/store/store.h"

namespace pinkv {

// ---- PeerService::kLogStream. The primary connects and sends StreamOpen, the replica answers
// StreamAccept, the primary sends StreamStart, and then StreamAppend and StreamAck flow freely.

struct StreamOpen {
  Epoch epoch;
  Member primary;
  std::optional<uint64_t> election_id{};  // If the epoch record has one.
  std::optional<IncarnationMap> incarnations{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<2>(output, *this); }
};

struct StreamAccept {
  std::optional<EpochHistory> history;  // Absent if the replica has no log.
  std::optional<bool> accepts_relay{};  // True or unset. Requires format level 5.
  // Refuses a stream that has an `election_id`, because the replica has promised this later epoch.
  std::optional<Epoch> later_promise{};
  // It refuses the stream if it has a later incarnation of the primary.
  std::optional<IncarnationMap> incarnations{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<1>(output, *this); }
};

struct StreamStart {
  // The replica truncates its log to the address, or discards its data and seeds from the origin.
  std::variant<LogAddress, LogOrigin> from;
  // The primary's append end. The replica is trusted once its log is durable through it.
  LogAddress trust_address;
  // The stream carries no batches, which the replica takes from this member. See sync/log_relay.h.
  std::optional<Member> relay{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<2>(output, *this); }
};

// Monotonic microseconds, modulo 2^32.
struct StreamTimestamps {
  uint32_t send_time = 0;
  // The last `send_time` that was received, plus the time since then.
  std::optional<uint32_t> echoed_time;
};

// The payload holds zero or more batches.
struct StreamAppend {
  LogAddress commit_address;
  bool is_activated = false;
  uint64_t round = 0;
  uint64_t answered_read_request = 0;  // commit_address is the read index of this request.
  std::optional<std::vector<LogLease>> log_leases;
  StreamTimestamps timestamps;
  std::optional<UnixMillis> time{};  // ShardClock::ReadStreamTime.
  // If set, the payload still waits for this round, so the replica logs it only if `time` is right.
  // Requires format level 6. See replication/speculative_log.h.
  std::optional<uint64_t> clock_round{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<6>(output, *this); }
};

struct StreamAck {
  LogAddress durable_address;
  LogAddress applied_address;
  bool is_complete = false;
  uint64_t round = 0;
  uint64_t read_request = 0;
  StreamTimestamps timestamps;
  // See LeaseRegistry::GetWriteRateLimit.
  std::optional<uint64_t> write_rate_limit{};
  // True or unset. See Store::IsIndexMemoryExhausted.
  std::optional<bool> is_memory_full{};
  std::optional<UnixMillis> time{};  // ShardClock::ReadStreamTime.
  // True or unset. The sender's wall clock differs from `time` by a step.
  std::optional<bool> has_wrong_clock{};
  // True or unset. See Store::IsKeyCountBlocked.
  std::optional<bool> has_starved_key_count{};
  // Sent once for each refused payload, which starts here. The replica ignores all later payloads
  // until one starts at this address again.
  std::optional<LogAddress> refused_address{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<6>(output, *this); }
};

// ---- PeerService::kMembership. One request per connection.

// Pre-vote: changes nothing.
struct PollRequest {
  std::optional<bool> needs_promise{};  // True or unset. Requires format level 5.

  void EncodeTo(std::string& output) const { EncodeTrimmed<0>(output, *this); }
};

enum class Vote : uint8_t {
  kGrant,
  kDeny,  // The member hears a primary.
  kVeto,  // The member is a healthy primary, or a candidate that holds a reservation.
};

struct PollReply {
  Vote vote = Vote::kDeny;
  bool has_caught_up_since_restart = false;
  std::optional<PromiseReply> promise{};  // If the request needs it.

  void EncodeTo(std::string& output) const { EncodeTrimmed<2>(output, *this); }
};

// The optional fields require format level 5.
struct SealRequest {
  Epoch epoch;
  // If set, the member refuses if it has promised `epoch` to another election.
  std::optional<uint64_t> election_id{};
  // The active epoch as an unreserved candidate knows it. A later recovery fences that candidate.
  std::optional<Epoch> unreserved_base_epoch{};
  // True or unset. The member replies once `epoch` is durable. See election/stored_vote.h.
  std::optional<bool> stores_vote{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<1>(output, *this); }
};

struct SealReply {
  bool has_caught_up_since_restart = false;
  LogPosition end;
  EpochHistory history;
  std::optional<LoggedMembership> membership{};  // The newest in the log, committed or not.
  std::optional<IncarnationMap> incarnations{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<3>(output, *this); }
};

// Answered by LogChunk messages whose payloads are the batches of [begin, end).
struct FetchLogRequest {
  Epoch epoch;
  LogAddress begin;
  LogAddress end;
};

struct LogChunk {};

// The primary of `epoch` asks the receiver to succeed it.
struct TakeOverRequest {
  Epoch epoch;
};

struct TakeOverReply {};

// Answered by LogChunk messages with the batches from `begin` on, until the connection ends.
// Requires format level 5.
struct RelayLogRequest {
  Epoch epoch;
  LogAddress begin;
};

// Requires format level 5.
struct SlotSizeRequest {};

struct SlotSizeReply {
  std::vector<uint64_t> slot_bytes;  // In the current checkpoint, for each slot.
  uint32_t file_count = 0;
  uint64_t lease_limit_bytes = 0;
};

enum class AnnouncementKind : uint8_t {
  kRegistered,  // etcd has the incarnation. For the other kinds, the receiver stores it first.
  kUnregistered,
  kAfterOrderlyStop,  // See stopped_copy.h.
};

// Tells a member that `copy` has started. Requires format level 6.
struct IncarnationAnnouncement {
  CopyId copy;
  AnnouncementKind kind{};
  IncarnationMap incarnations;
};

// Answered by a PromiseReply, also by a copy that has not restored its own promise yet. Requires
// format level 5.
struct PromiseRequest {
  std::optional<IncarnationAnnouncement> announcement{};

  void EncodeTo(std::string& output) const { EncodeTrimmed<0>(output, *this); }
};

using MembershipRequest = std::variant<PollRequest, SealRequest, FetchLogRequest, TakeOverRequest,
                                       RelayLogRequest, SlotSizeRequest, PromiseRequest>;

}  // namespace pinkv
