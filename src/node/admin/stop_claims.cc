#include "node/admin/stop_claims.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/serialization.h"
#include "cluster/metadata/json.h"
#include "node/admin/admin_client.h"

namespace pinkv {
namespace {

constexpr uint32_t kClaimsFormatVersion = 1;
constexpr Duration kClaimTimeout = 2s;

}  // namespace

StopClaims::StopClaims(Runtime& runtime, std::string data_directory)
    : file_(runtime, std::move(data_directory), "stop-claims", kClaimsFormatVersion),
      mutex_(runtime, 1) {}

// No claim replaces another: a node on an old disk claims an earlier stop than the one in etcd. A
// damaged file fails every call, because a new one would report the claimed stops as unclaimed.
Task<Result<bool>> StopClaims::AddClaim(StopClaim claim) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  CO_ASSIGN_OR_RETURN(const std::optional<std::string> bytes, co_await file_.Read());
  std::vector<StopClaim> claims;
  if (bytes) {
    CO_ASSIGN_OR_RETURN(claims, Decode<std::vector<StopClaim>>(*bytes));
  }
  const auto earlier = std::ranges::find_if(claims, [&](const StopClaim& other) {
    return other.node == claim.node && other.stop_id == claim.stop_id;
  });
  if (earlier != claims.end()) co_return earlier->start_id == claim.start_id;
  claims.push_back(std::move(claim));
  CO_RETURN_IF_ERROR(co_await file_.Write(Encode(claims)));
  co_return true;
}

Task<Result<bool>> SendStopClaim(NodeLoop& loop, std::string peer, StopClaim claim) {
  const ClusterView& view = *loop.cluster.view();
  if (!view.nodes.contains(peer)) {
    co_return MakeError(ErrorCode::kNotFound, "no node named {:?} is registered", peer);
  }
  const AdminCredentials credentials = loop.GetNodeCredentials();
  CO_ASSIGN_OR_RETURN(
      const std::string reply,
      co_await CallAdminCommand(loop.runtime, view.nodes.at(peer).record.seed_endpoint,
                                {"claim-stop", peer, claim.node, std::to_string(claim.stop_id),
                                 std::to_string(claim.start_id)},
                                kClaimTimeout, credentials));
  co_return ParseJson<bool>(reply);
}

}  // namespace pinkv
