// A consumer group of a stream within one command. See docs/formats/streams.md.
//
// Invariants:
//   - Each pending entry belongs to an existing consumer, and has one key in the index by consumer.
//   - No number of a group or consumer is used twice in one stream.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "server/commands/stream.h"

namespace pinkv {

// Of one XREADGROUP or XAUTOCLAIM. Each takes up to three member records of its transaction.
inline constexpr uint64_t kMaxDeliveryCount = kMaxTransactionMemberCount / 4;

// The following three are stored in the encoding of base/serialization.h.
struct GroupState {
  uint64_t number = 0;
  StreamId last_id;  // Of the last delivered entry.
  // How many of the entries ever added precede or have `last_id`, if that is known.
  std::optional<uint64_t> read_count;
  // No pending entry was ever above it, so delivering a higher ID needs no lookup.
  StreamId max_pending_id;
};

struct ConsumerState {
  uint64_t number = 0;
  UnixMillis seen_time = 0;               // Of its last read or claim.
  std::optional<UnixMillis> active_time;  // Of the last one that gave it a pending entry.
};

struct Delivery {
  uint64_t consumer_number = 0;
  std::string consumer_name;
  UnixMillis time = 0;
  uint64_t count = 0;
};

struct Consumer {
  std::string name;
  ConsumerState state;
  bool is_stored = false;
};

struct PendingEntry {
  StreamId id;
  Delivery delivery;
};

// Fails with kLimitExceeded if the name of a group or consumer exceeds kMaxMemberNameBytes.
Status CheckStreamNameSize(std::string_view name);

// Not negative, although the shard's time can go back.
int64_t ComputeIdleTime(UnixMillis now, UnixMillis since);

// The stream outlives its groups. Whoever creates a group or a consumer needs the stream's
// metadata, and saves the stream afterwards.
class ConsumerGroup {
 public:
  // Nullopt if the stream or the group does not exist.
  static Task<Result<std::optional<ConsumerGroup>>> Find(Stream& stream, std::string_view name);
  // A group that Save adds. The stream has none of that name.
  static ConsumerGroup Create(Stream& stream, std::string_view name);
  // In the order of their names. Requires a rank below the number of groups.
  static Task<Result<ConsumerGroup>> ReadAtRank(Stream& stream, uint64_t rank);

  std::string_view name() const { return std::string_view(key_).substr(1); }
  const GroupState& state() const { return state_; }
  GroupState& EditState();
  // Logs the state if it was edited.
  void Save();
  // Removes the group with its consumers and pending entries.
  Task<Status> Destroy(CommandContext& context);

  // ---- Consumers

  // A consumer that does not exist has the number 0.
  Task<Result<Consumer>> FindConsumer(std::string_view name) const;
  // A consumer that does not exist gets its number, and SaveConsumer adds it. Call it after the
  // last user error.
  Task<Result<Consumer>> FindOrCreateConsumer(std::string_view name);
  void SaveConsumer(Consumer& consumer);
  // Removes its pending entries too, and returns their number.
  Task<Result<uint64_t>> RemoveConsumer(CommandContext& context, const Consumer& consumer);
  ReadyOrTask<Result<KeySelection>> SelectConsumers() const {
    return SelectOwnKeys(StreamSpace::kConsumers);
  }
  // Returns a bounded number of consumers by name, and drops them from the nonempty `selection`.
  Task<Result<std::vector<Consumer>>> ReadConsumers(KeySelection& selection) const;

  // ---- Pending entries. A null `consumer` stands for all consumers.

  Task<Result<std::optional<Delivery>>> FindDelivery(StreamId id) const;
  // `current` is the result of FindDelivery. Fails with kDataLoss inside a lost interval.
  Status WriteDelivery(StreamId id, const std::optional<Delivery>& current,
                       const Delivery& updated);
  void RemoveDelivery(StreamId id, const Delivery& current);
  Task<Result<uint64_t>> CountPending(const Consumer* consumer) const;
  // Returns the lowest pending entries of `ids`: at most `max_count`, and a bounded number. Drops
  // them from `ids`, so the caller may write before the next call. The result is empty at the end.
  Task<Result<std::vector<PendingEntry>>> ReadPending(const Consumer* consumer, StreamIdRange& ids,
                                                      uint64_t max_count) const;
  // Visits the lowest `max_count` pending entries. The visitor must not write to the store.
  Task<Status> VisitPending(CommandContext& context, const Consumer* consumer, uint64_t max_count,
                            absl::FunctionRef<void(const PendingEntry&)> visit) const;
  // The first and the last ID. Requires a pending entry.
  Task<Result<StreamIdRange>> ReadPendingBounds() const;

 private:
  ConsumerGroup(Stream& stream, std::string key, const GroupState& state);

  // Requires a stored group. The only group of a stream needs no rank query.
  ReadyOrTask<Result<KeySelection>> SelectOwnKeys(KeySpaceId space) const;
  // Precedes a write whose key has only the group's number.
  void DescribeName();
  std::string MakeConsumerKey(std::string_view name) const;
  std::string MakeIndexPrefix(uint64_t consumer_number) const;

  Stream* stream_;
  std::string key_;
  std::string prefix_;  // Of its keys in the spaces of consumers and pending entries.
  GroupState state_;
  bool is_stored_ = true;
  bool is_modified_ = false;
  bool is_name_described_ = false;
};

// The user error of XPENDING and the claims, unless the stream has the group.
Task<Result<ConsumerGroup>> FindRequiredGroup(Stream& stream, std::string_view key_name,
                                              std::string_view group_name,
                                              std::string_view error_suffix = {});
// The user error of XGROUP and XINFO for an existing stream without the group.
std::unexpected<Error> MakeNoSuchGroupError(std::string_view key_name, std::string_view group_name);

// What the length and the counters of a stream tell about a group's progress.
struct StreamExtent {
  // The number of entries ever added up to `id`, unless deletions hide it.
  std::optional<uint64_t> CountAddedUpTo(StreamId id) const;
  bool HasDeletionFrom(StreamId id) const;
  // Moves `group` to its next entry, which has `id`.
  void AdvanceGroup(GroupState& group, StreamId id) const;
  // The number of entries that `group` has yet to read, if known.
  std::optional<int64_t> ComputeLag(const GroupState& group) const;

  StreamMetadata metadata;
  uint64_t length = 0;
  StreamId first_id;
};

Task<Result<StreamExtent>> ReadStreamExtent(const Stream& stream);

}  // namespace pinkv
