#include "server/following/following_service.h"

#include "server/connection/client_session.h"
#include "server/following/session_changes.h"
#include "server/following/source_applier.h"

namespace pinkv::following {
namespace {

// Frees the connection of a follower whose machine has disappeared.
constexpr Duration kIdleTimeout = 5min;

Task<Result<ChangeReply>> ApplyChange(ServedCopy& copy, const PromotionHandler& prepare_promotion,
                                      const ChangeRequest& request) {
  if (request.action == SessionAction::kFinish &&
      request.change.session.kind == SourceKind::kStandby) {
    CO_RETURN_IF_ERROR(co_await prepare_promotion());
  }
  co_return co_await ChangeSessions(copy, request);
}

Task<> AnswerRequests(ClientPort& port, const std::optional<StandbyProgress>& standby,
                      PromotionHandler prepare_promotion,
                      std::unique_ptr<PeerConnection> connection) {
  ServedCopy& copy = *port.context.copy;
  while (true) {
    const Result<FollowingRequest> request = co_await WithTimeout(
        port.context.runtime, kIdleTimeout, connection->Receive<FollowingRequest>());
    if (!request) co_return;
    if (const auto* apply = std::get_if<ApplyRequest>(&*request)) {
      co_await connection->Reply(co_await ApplyBatches(port, *apply));
    } else if (const auto* change = std::get_if<ChangeRequest>(&*request)) {
      co_await connection->Reply(co_await ApplyChange(copy, prepare_promotion, *change));
    } else {
      Result<StateReply> reply = co_await ReadState(copy, std::get<StateRequest>(*request));
      if (reply && standby) {
        reply->standby = standby;
        reply->standby->slots = standby->slots & reply->slots;
      }
      co_await connection->Reply(std::move(reply));
    }
  }
}

}  // namespace

Task<> ServeFollowers(PeerNetwork& peers, ClientPort& port,
                      const std::optional<StandbyProgress>& standby,
                      PromotionHandler prepare_promotion) {
  return peers.Serve(PeerService::kFollowing,
                     std::bind_front(AnswerRequests, std::ref(port), std::cref(standby),
                                     std::move(prepare_promotion)));
}

}  // namespace pinkv::following
