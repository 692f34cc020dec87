#include "tools/cli/verify_command.h"

#include <utility>

#include "node/admin/verification.h"
#include "tools/cli/output.h"

namespace pinkv {
namespace {

constexpr Duration kLivenessCheckInterval = 3s;
// The node that coordinates a verification detects unresponsive copies itself.
constexpr Duration kVerificationTimeout = 24h;
constexpr size_t kConcurrentVerifications = 8;

// A paused node keeps its connections open, so only another request reveals it.
Task<Result<std::string>> FailWhenUnresponsive(ClusterClient& client) {
  while (true) {
    co_await client.runtime().Sleep(kLivenessCheckInterval);
    CO_RETURN_IF_ERROR(co_await client.Call({"topology"}, kCommandTimeout));
  }
}

Task<Result<ShardVerification>> CallVerify(ClusterClient& client, ShardId shard) {
  auto call = client.Call({"verify", std::to_string(shard.value)}, kVerificationTimeout);
  CO_ASSIGN_OR_RETURN(const std::string reply, co_await Race(client.runtime(), std::move(call),
                                                             FailWhenUnresponsive(client)));
  co_return ParseJson<ShardVerification>(reply);
}

bool HasLostKeys(const ShardVerification& verification) {
  return std::ranges::any_of(verification.copies,
                             [](const CopyDigest& copy) { return copy.lost_count > 0; });
}

std::string FormatDamage(const ShardVerification& verification) {
  std::string text;
  for (const CopyDigest& copy : verification.copies) {
    if (copy.was_repaired) text += fmt::format("\n  {}: rewrote damaged files", copy.node);
    if (copy.lost_count > 0) {
      text += fmt::format("\n  {}: DATA LOSS: unreadable keys: {}", copy.node, copy.lost_count);
    }
  }
  return text;
}

std::string FormatVerification(const ShardVerification& verification) {
  if (verification.IsConsistent()) {
    const CopyDigest& copy = verification.copies.front();
    return fmt::format("{} copies match at address {}: {} keys, digest {}",
                       verification.copies.size(), verification.address, copy.key_count,
                       copy.digest);
  }
  ShardVerification checked = verification;
  std::erase_if(checked.copies, [](const CopyDigest& copy) { return copy.digest.empty(); });
  std::string text =
      fmt::format("{} at address {}",
                  checked.copies.empty() || checked.IsConsistent() ? "INCOMPLETE" : "MISMATCH",
                  verification.address);
  for (const CopyDigest& copy : verification.copies) {
    text += copy.digest.empty()
                ? fmt::format("\n  {}: not checked: {}", copy.node, copy.error)
                : fmt::format("\n  {}: {} keys, digest {}", copy.node, copy.key_count, copy.digest);
  }
  return text;
}

}  // namespace

Task<Status> VerifyShards(ClusterClient& client, std::vector<ShardId> shards) {
  if (shards.empty()) co_return MakeError(ErrorCode::kNotFound, "the cluster has no shards");
  size_t failure_count = 0;
  const auto verify_shard = [&](size_t index) -> Task<Status> {
    const auto verification = co_await CallVerify(client, shards[index]);
    if (!verification || !verification->IsConsistent() || HasLostKeys(*verification)) {
      ++failure_count;
    }
    PrintText(stdout, "shard {}: {}\n", shards[index],
              verification ? FormatVerification(*verification) + FormatDamage(*verification)
                           : "NOT CHECKED: " + verification.error().message);
    co_return {};
  };
  CO_RETURN_IF_ERROR(co_await RunConcurrently(client.runtime(), shards.size(),
                                              kConcurrentVerifications, verify_shard));
  if (failure_count > 0) {
    co_return MakeError(ErrorCode::kAborted, "verification failed for {} of {} shards",
                        failure_count, shards.size());
  }
  PrintText(stdout, "Verified {} shards.\n", shards.size());
  co_return {};
}

}  // namespace pinkv
