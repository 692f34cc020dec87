#include "server/following/following_service.h"

#include "server/connection/client_session.h"
#include "server/following/session_changes.h"
#include "server/following/source_applier.h"

namespace pinkv::following {
namespace {

// Frees the connection of a follower whose machine has disappeared.
constexpr Duration kIdleTimeout = 5min;

Task<> AnswerRequests(ClientPort& port, const std::optional<StandbyProgress>& standby,
                      std::unique_ptr<PeerConnection> connection) {
  ServedCopy& copy = *port.context.copy;
  while (true) {
    const Result<FollowingRequest> request = co_await WithTimeout(
        port.context.runtime, kIdleTimeout, connection->Receive<FollowingRequest>());
    if (!request) co_return;
    if (const auto* apply = std::get_if<ApplyRequest>(&*request)) {
      co_await connection->Reply(co_await ApplyBatches(port, *apply));
    } else if (const auto* change = std::get_if<ChangeRequest>(&*request)) {
      co_await connection->Reply(co_await ChangeSessions(copy, *change));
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
                      const std::optional<StandbyProgress>& standby) {
  return peers.Serve(PeerService::kFollowing,
                     std::bind_front(AnswerRequests, std::ref(port), std::cref(standby)));
}

}  // namespace pinkv::following
