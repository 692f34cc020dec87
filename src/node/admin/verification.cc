#include "node/admin/verification.h"

#include <algorithm>
#include <set>

#include "node/admin/admin_client.h"
#include "storage/log/repair_source.h"

namespace pinkv {
namespace {

// A digest of a large copy takes minutes. Polling distinguishes that from an unresponsive copy.
constexpr Duration kPollDuration = 5s;
constexpr Duration kCallTimeout = kPollDuration + 3s;
// The primary first waits for its running checkpoint.
constexpr Duration kOrderTimeout = 2min;
constexpr Duration kPrimaryTimeout = 10s;
constexpr Duration kMemberChangeTimeout = 1s;
constexpr Duration kRetryDelay = 100ms;
// A disk that damages every new file must not keep a verification running.
constexpr int kMaxRepairRounds = 5;
constexpr int kMaxAbortedRounds = 5;

std::unexpected<Error> MakeStalledDiskError() {
  return MakeError(ErrorCode::kUnavailable, "its disk has performed no operation for {} s",
                   kPollDuration / 1s);
}

// Returns once no member runs a checkpoint, or after kOrderTimeout. It ignores a member that fails:
// the poll for its digest shows whether that matters.
Task<> PrepareMembers(NodeLoop& loop, std::vector<Member> members) {
  const MonotonicTime deadline = loop.runtime.Now() + kOrderTimeout;
  for (bool is_prepared = false; !is_prepared && loop.runtime.Now() < deadline;) {
    is_prepared = true;
    std::vector<Member> responsive_members;
    const auto prepare_member = [&](size_t index) -> Task<Status> {
      const Member& member = members[index];
      const auto reply =
          co_await CallAdminCommand(loop.runtime, member.GetClientEndpoint(),
                                    {"prepare-digest", fmt::format("{:016x}", member.copy)},
                                    kCallTimeout, loop.GetNodeCredentials());
      if (reply) responsive_members.push_back(member);
      // The others may have begun a checkpoint during a timeout.
      is_prepared &= reply ? ParseJson<bool>(*reply).value_or(true)
                           : reply.error().code != ErrorCode::kTimeout;
      co_return {};
    };
    (void)co_await RunConcurrently(loop.runtime, members.size(), members.size(), prepare_member);
    members = std::move(responsive_members);
  }
}

Task<Result<LogAddress>> CallOrderDigest(NodeLoop& loop, ShardRecord shard) {
  const Member* primary = shard.FindMember(shard.primary);
  if (primary == nullptr) co_return MakeError(ErrorCode::kUnavailable, "the shard has no primary");
  co_await PrepareMembers(loop, shard.members);
  CO_ASSIGN_OR_RETURN(
      const std::string reply,
      co_await CallAdminCommand(loop.runtime, primary->GetClientEndpoint(),
                                {"order-digest", fmt::format("{:016x}", primary->copy)},
                                kOrderTimeout, loop.GetNodeCredentials()));
  co_return ParseJson<LogAddress>(reply);
}

Task<Result<LogAddress>> FailOnNewEpoch(ClusterViewCache& cluster, ShardRecord shard) {
  while (cluster.view()->shards.contains(shard.id) &&
         cluster.view()->shards.at(shard.id).record.epoch == shard.epoch) {
    co_await cluster.changed().Wait();
  }
  co_return MakeError(ErrorCode::kConflict, "the primary of epoch {} was replaced", shard.epoch);
}

Task<Result<CopyDigest>> FetchDigest(NodeLoop& loop, const Member& member, LogAddress address) {
  while (true) {
    CO_ASSIGN_OR_RETURN(
        const std::string reply,
        co_await CallAdminCommand(
            loop.runtime, member.GetClientEndpoint(),
            {"poll-digest", fmt::format("{:016x}", member.copy), std::to_string(address.value)},
            kCallTimeout, loop.GetNodeCredentials()));
    Result<CopyDigest> digest = ParseJson<CopyDigest>(reply);
    if (!digest || !digest->digest.empty() || !digest->error.empty()) co_return digest;
  }
}

// Sets `is_skipped` if a copy applied the record without computing a digest.
Task<ShardVerification> CollectDigests(NodeLoop& loop, const ClusterView& view, ShardId shard,
                                       LogAddress address, bool& is_skipped) {
  const std::vector<Member>& members = view.shards.at(shard).record.members;
  ShardVerification verification{address, std::vector<CopyDigest>(members.size())};
  const auto fetch_digest = [&](size_t index) -> Task<Status> {
    const auto digest = co_await FetchDigest(loop, members[index], address);
    is_skipped |= digest && !digest->error.empty();
    verification.copies[index] =
        digest ? *digest : CopyDigest{.node = members[index].node, .error = digest.error().message};
    co_return {};
  };
  (void)co_await RunConcurrently(loop.runtime, members.size(), members.size(), fetch_digest);
  if (const auto placement = view.placements.find(shard); placement != view.placements.end()) {
    for (const std::string& node : placement->second.record.nodes) {
      if (std::ranges::count(members, node, &Member::node) == 0) {
        verification.copies.push_back({.node = node, .error = "it has not joined the shard"});
      }
    }
  }
  co_return verification;
}

Task<Status> WaitForRepair(Store& store) {
  const RepairSource& repair = *store.context().repair;
  while (repair.is_scrub_requested()) co_await store.context().runtime.Sleep(kRetryDelay);
  co_return co_await repair.WaitUntilIntact(store.leases().current_checkpoint().files);
}

// A copy that has fallen behind the log closes, and a new one joins in its place.
Task<bool> WaitForMemberChange(NodeLoop& loop, const ShardRecord& previous) {
  const MonotonicTime deadline = loop.runtime.Now() + kMemberChangeTimeout;
  while (loop.cluster.view()->shards.contains(previous.id) &&
         loop.cluster.view()->shards.at(previous.id).record.members == previous.members) {
    if (!co_await loop.cluster.changed().Wait(deadline)) co_return false;
  }
  co_return true;
}

// A lagging voter can begin a full sync at any time. It then skips the digest, or computes it
// later.
Task<Result<ContentDigest>> WaitForSyncAndDigest(Store& store, LogAddress address,
                                                 bool& is_repairing) {
  while (true) {
    Result<ContentDigest> digest = co_await store.GetDigest(address);
    if (!digest && IsMediaError(digest.error()) && !store.failure()) {
      is_repairing = true;
      CO_RETURN_IF_ERROR(co_await WaitForRepair(store));
    }
    if (digest || store.failure() || store.state() == StoreState::kComplete) co_return digest;
    co_await store.state_changed().Wait();
  }
}

}  // namespace

bool ShardVerification::IsConsistent() const {
  return !copies.empty() && std::ranges::all_of(copies, [&](const CopyDigest& copy) {
    return !copy.digest.empty() && copy.digest == copies.front().digest &&
           copy.key_count == copies.front().key_count;
  });
}

Task<Result<bool>> PrepareDigest(NodeLoop& loop, ServedCopy& copy) {
  const uint64_t operation_count = loop.runtime.file_system().CountDiskOperations();
  const auto prepare = [&]() -> Task<Result<bool>> {
    co_return co_await copy.store.PrepareDigest();
  };
  const Result<bool> is_prepared = co_await WithTimeout(loop.runtime, kPollDuration, prepare());
  if (!is_prepared && loop.runtime.file_system().CountDiskOperations() == operation_count) {
    co_return MakeStalledDiskError();
  }
  co_return is_prepared.value_or(false);
}

Task<Result<LogAddress>> OrderDigest(ServedCopy& copy) {
  Replicator& replicator = copy.replicator;
  const auto error = MakeError(ErrorCode::kUnavailable, "copy {:016x} is not the primary", copy.id);
  const Epoch epoch = replicator.epoch();
  if (replicator.role() != ServingRole::kPrimary) co_return error;
  CO_ASSIGN_OR_RETURN(const LogAddress address, co_await copy.store.OrderDigest());
  if (replicator.role() != ServingRole::kPrimary || replicator.epoch() != epoch) co_return error;
  const ReplyBarrier barrier = replicator.CreateBarrier(address, /*has_writes=*/true);
  if (co_await replicator.WaitForBarrier(barrier) != BarrierState::kPassed) co_return error;
  co_return address;
}

Task<Result<CopyDigest>> PollDigest(NodeLoop& loop, ServedCopy& copy, LogAddress address) {
  Store& store = copy.store;
  const LogAddress applied_before = store.applied().address;
  const uint64_t operation_count = loop.runtime.file_system().CountDiskOperations();
  bool is_repairing = false;
  const auto digest = co_await WithTimeout(loop.runtime, kPollDuration,
                                           WaitForSyncAndDigest(store, address, is_repairing));
  const std::string& node = loop.node.info.name;
  if (digest)
    co_return CopyDigest{.node = node,
                         .key_count = digest->key_count,
                         .digest = fmt::format("{:016x}", digest->digest),
                         .lost_count = digest->lost_count};
  if (IsMediaError(digest.error()) && !store.failure()) {
    co_return CopyDigest{.node = node, .error = digest.error().message, .was_repaired = true};
  }
  if (const ErrorCode code = digest.error().code;
      code == ErrorCode::kNotFound || code == ErrorCode::kNoSpace || code == ErrorCode::kAborted) {
    co_return CopyDigest{
        .node = node, .error = digest.error().message, .was_aborted = code == ErrorCode::kAborted};
  }
  if (digest.error().code != ErrorCode::kTimeout) co_return std::unexpected(digest.error());
  if (store.state() != StoreState::kComplete) {
    co_return MakeError(ErrorCode::kUnavailable, "its full sync has not finished");
  }
  if (applied_before < address && store.applied().address == applied_before) {
    const bool is_full = store.log().is_out_of_space() || store.is_checkpoint_out_of_space();
    co_return MakeError(ErrorCode::kUnavailable, "it has stopped at address {}, before {}{}",
                        applied_before, address, is_full ? "; its disk has no space" : "");
  }
  // A disk that has stopped for good fails the next round, in which the copy applies nothing.
  if (!is_repairing && loop.runtime.file_system().CountDiskOperations() == operation_count) {
    co_return CopyDigest{
        .node = node, .error = MakeStalledDiskError().error().message, .was_aborted = true};
  }
  co_return CopyDigest{.node = node};
}

Task<Result<ShardVerification>> VerifyShard(NodeLoop& loop, ShardId shard) {
  MonotonicTime deadline = loop.runtime.Now() + kPrimaryTimeout;
  std::set<std::string> repaired_nodes;
  int repair_round_count = 0;
  int aborted_round_count = 0;
  while (loop.cluster.view()->shards.contains(shard)) {
    const auto view = loop.cluster.view();
    const ShardRecord& record = view->shards.at(shard).record;
    const auto address = co_await Race(loop.runtime, CallOrderDigest(loop, record),
                                       FailOnNewEpoch(loop.cluster, record));
    if (address) {
      bool is_skipped = false;
      auto verification = co_await CollectDigests(loop, *view, shard, *address, is_skipped);
      if (!is_skipped && !verification.IsConsistent()) {
        is_skipped = co_await WaitForMemberChange(loop, record);
      }
      if (std::ranges::any_of(verification.copies, &CopyDigest::was_repaired) &&
          ++repair_round_count <= kMaxRepairRounds) {
        deadline = loop.runtime.Now() + kPrimaryTimeout;
      }
      if (std::ranges::any_of(verification.copies, &CopyDigest::was_aborted) &&
          ++aborted_round_count <= kMaxAbortedRounds) {
        deadline = loop.runtime.Now() + kPrimaryTimeout;
      }
      for (CopyDigest& copy : verification.copies) {
        if (copy.was_repaired) repaired_nodes.insert(copy.node);
        copy.was_repaired = repaired_nodes.contains(copy.node);
      }
      if (repair_round_count > kMaxRepairRounds || !is_skipped || loop.runtime.Now() >= deadline)
        co_return verification;
    } else if (loop.runtime.Now() >= deadline) {
      co_return std::unexpected(address.error());
    }
    co_await loop.runtime.Sleep(kRetryDelay);
  }
  co_return MakeError(ErrorCode::kNotFound, "shard {} does not exist", shard);
}

}  // namespace pinkv
