#include "node/admin/stop_claims.h"

#include <algorithm>
#include <utility>

#include "base/serialization.h"
#include "cluster/membership/shard_metadata.h"
#include "cluster/metadata/json.h"
#include "cluster/metadata/record_access.h"
#include "node/admin/admin_client.h"

namespace pinkv {
namespace {

constexpr uint32_t kClaimsFormatVersion = 2;
constexpr Duration kClaimTimeout = 2s;
constexpr Duration kRetryDelay = 500ms;

auto FindClaim(std::vector<StopClaim>& claims, const StopClaim& claim) {
  return std::ranges::find_if(claims, [&](const StopClaim& other) {
    return other.node == claim.node && other.start_id == claim.start_id;
  });
}

// Sends `command`, the names of both nodes, this process's start id, and `parameters`.
Task<Result<std::string>> CallPeer(NodeLoop& loop, std::string peer, std::string command,
                                   std::vector<std::string> parameters) {
  CO_ASSIGN_OR_RETURN(const uint64_t start_id,
                      co_await loop.CallOnLoop<Result<uint64_t>>(
                          kControlLoopIndex, [](NodeLoop& control_loop) -> Task<Result<uint64_t>> {
                            co_return control_loop.stop_claims->start_id();
                          }));
  const ClusterView& view = *loop.cluster.view();
  if (!view.nodes.contains(peer)) {
    co_return MakeError(ErrorCode::kNotFound, "no node named {:?} is registered", peer);
  }
  parameters.insert(parameters.begin(),
                    {std::move(command), peer, loop.node.options.name, std::to_string(start_id)});
  const AdminCredentials credentials = loop.GetNodeCredentials();
  co_return co_await CallAdminCommand(loop.runtime, view.nodes.at(peer).record.seed_endpoint,
                                      std::move(parameters), kClaimTimeout, credentials);
}

}  // namespace

StopClaims::StopClaims(Runtime& runtime, std::string data_directory)
    : start_id_(runtime.GetRandom()),
      file_(runtime, std::move(data_directory), "stop-claims", kClaimsFormatVersion),
      mutex_(runtime, 1),
      claim_added_(runtime) {}

// A damaged file fails every call, because a new one would report the claimed stops as unclaimed.
Task<Result<std::vector<StopClaim>>> StopClaims::ReadClaims() {
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> bytes, co_await file_.Read());
  co_return bytes ? Decode<std::vector<StopClaim>>(*bytes) : std::vector<StopClaim>{};
}

Task<Status> StopClaims::AddClaim(StopClaim claim) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  std::pair process(claim.node, claim.start_id);
  if (durable_claims_.contains(process)) co_return {};
  CO_ASSIGN_OR_RETURN(std::vector<StopClaim> claims, co_await ReadClaims());
  if (FindClaim(claims, claim) == claims.end()) {
    claims.push_back(std::move(claim));
    may_have_pending_claims_ = true;
    claim_added_.NotifyAll();
    CO_RETURN_IF_ERROR(co_await file_.Write(Encode(claims)));
  }
  durable_claims_.insert(std::move(process));
  co_return {};
}

// `pinkv recover-etcd` erases every stop, so a claim from before it covers none.
Task<Result<bool>> StopClaims::IsOnlyClaim(StopClaim claim) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  CO_ASSIGN_OR_RETURN(const std::vector<StopClaim> claims, co_await ReadClaims());
  const RecordVersion replaced = claim.version.value_or(RecordVersion{});
  co_return std::ranges::none_of(claims, [&](const StopClaim& other) {
    return other.node == claim.node && other.start_id != claim.start_id &&
           (!other.version || (other.version->recovery_id == replaced.recovery_id &&
                               other.version->revision > replaced.revision));
  });
}

Task<> StopClaims::VersionClaims(NodeLoop& loop) {
  while (!loop.node.is_registered) co_await loop.cluster.changed().Wait();
  while (true) {
    while (!std::exchange(may_have_pending_claims_, false)) co_await claim_added_.Wait();
    if (co_await VersionPendingClaims(loop)) continue;
    may_have_pending_claims_ = true;
    co_await loop.runtime.Sleep(kRetryDelay);
  }
}

Task<Status> StopClaims::VersionPendingClaims(NodeLoop& loop) {
  std::vector<StopClaim> pending;
  {
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    CO_ASSIGN_OR_RETURN(pending, co_await ReadClaims());
  }
  std::erase_if(pending, [](const StopClaim& claim) { return claim.version.has_value(); });
  if (pending.empty()) co_return {};
  // A stale read could miss the stop.
  MetadataTransaction confirmation = MakeReadBarrier();
  for (StopClaim& claim : pending) {
    CO_ASSIGN_OR_RETURN(const auto node,
                        co_await FetchRecordOr(*loop.metadata, NodeRecord{.name = claim.node}));
    RequireUnchanged(confirmation, node);
    claim.version = GetRecordVersion(*loop.cluster.view());
    claim.version->revision = node.revision;
  }
  CO_RETURN_IF_ERROR(co_await loop.metadata->Commit(std::move(confirmation)));

  const Semaphore::Permit permit = co_await mutex_.Acquire();
  CO_ASSIGN_OR_RETURN(std::vector<StopClaim> claims, co_await ReadClaims());
  for (StopClaim& claim : claims) {
    if (const auto versioned = FindClaim(pending, claim); versioned != pending.end()) {
      claim = *versioned;
    }
  }
  co_return co_await file_.Write(Encode(claims));
}

Task<Status> ClaimLastStop(NodeLoop& loop, std::string peer) {
  if (loop.node.is_registered) co_return {};
  CO_RETURN_IF_ERROR(co_await CallPeer(loop, std::move(peer), "claim-stop", {}));
  co_return {};
}

Task<Result<bool>> CheckStopClaims(NodeLoop& loop, std::string peer, Revision revision) {
  const uint64_t recovery_id = GetRecordVersion(*loop.cluster.view()).recovery_id;
  CO_ASSIGN_OR_RETURN(const std::string reply,
                      co_await CallPeer(loop, std::move(peer), "check-stop",
                                        {std::to_string(recovery_id), std::to_string(revision)}));
  co_return ParseJson<bool>(reply);
}

}  // namespace pinkv
