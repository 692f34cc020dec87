#include "server/connection/client_connection.h"

#include <algorithm>
#include <optional>

#include "runtime/async/combinators.h"
#include "server/connection/connection_guards.h"
#include "server/connection/multi_commands.h"
#include "server/connection/request_pipeline.h"

namespace pinkv {
namespace {

constexpr Duration kLingerIdleTimeout = 50ms;

enum class Ending { kClosed, kDropped };

Task<Ending> SendReplies(ClientSession& session) {
  co_await session.replies.SendUntilClosed();
  co_return Ending::kClosed;
}

Task<Ending> WaitUntilDropped(ClientSession& session) {
  co_await session.dropped.Wait();
  co_return Ending::kDropped;
}

// The session's reservation ends with it, but its unread replies remain.
Task<> ChargeUnreadOutput(ClientContext& context, const Socket& socket,
                          MemoryReservation& reservation) {
  while (!reservation.empty()) {
    co_await context.runtime.Sleep(kLingerIdleTimeout);
    reservation.Resize(socket.queued_output_bytes());
  }
}

}  // namespace

Task<> ServeConnection(ClientPort& port, Socket& socket, uint64_t client_id) {
  Runtime& runtime = port.context.runtime;
  {
    ClientSession session(port, socket, client_id);
    RequestPipeline pipeline(session);
    TaskScope scope(runtime, &port.request_group);
    scope.Spawn(CancelAbandonedRequests(session));
    if (co_await Race(runtime, SendReplies(session), WaitUntilDropped(session)) == Ending::kDropped)
      co_return;
    co_await EndWatchesAfterPeerClose(session);
  }
  MemoryReservation reservation(port.context.counters.client_memory,
                                MemoryReservation::kSmallStepBytes);
  // Larger output is charged already.
  const size_t output_bytes = socket.queued_output_bytes();
  if (output_bytes <= kMaxUnchargedBytes && !reservation.TryResize(output_bytes)) co_return;
  reservation.Resize(output_bytes);
  TaskScope scope(runtime);
  scope.Spawn(ChargeUnreadOutput(port.context, socket, reservation));
  co_await FinishOutput(runtime, socket);
}

Task<> FinishOutput(Runtime& runtime, Socket& socket) {
  // Input is discarded meanwhile: a client may not read before it has written everything, and
  // closing a socket with unread input resets the connection, which can destroy sent replies.
  std::optional<MonotonicTime> last_input_time;
  const auto discard_input = [&]() -> Task<> {
    do {
      if (!socket.input().empty()) last_input_time = runtime.Now();
      socket.Consume(socket.input().size());
    } while (co_await socket.Receive());
    last_input_time.reset();
  };
  TaskScope scope(runtime);
  scope.Spawn(discard_input());
  co_await runtime.Yield();
  if (!co_await WaitForClientToRead(runtime, socket, 0)) co_return;
  const MonotonicTime deadline = runtime.Now() + kMaxLingerTime;
  while (last_input_time &&
         runtime.Now() < std::min(deadline, *last_input_time + kLingerIdleTimeout)) {
    co_await runtime.Sleep(kLingerIdleTimeout);
  }
}

}  // namespace pinkv
