#include "server/connection/input_lookahead.h"

#include "server/connection/client_session.h"

namespace pinkv {
namespace {

// The limit while half of the client memory is in use, when other clients' limits shrink too.
constexpr size_t kMaxLookaheadBytesUnderPressure = kMiB;
constexpr size_t kLookaheadStepBytes = 64 * kKiB;
constexpr size_t kTlsLookaheadBytes = 4 * kKiB;
constexpr Duration kFirstAttemptDelay = 250ms;
constexpr Duration kReleaseInterval = 20ms;
constexpr Duration kTlsPollInterval = 250ms;

}  // namespace

InputLookahead::InputLookahead(ClientSession& session)
    : session_(session),
      reservation_(session.port.context.counters.client_memory),
      scope_(session.port.context.runtime, &session.port.request_group) {}

void InputLookahead::Start() {
  status_ = {};
  scope_.CancelAll();
  scope_.Spawn(BufferInput());
}

void InputLookahead::Stop() {
  scope_.CancelAll();
  if (!reservation_.empty()) scope_.Spawn(ReleaseReceivedInput());
}

Task<> InputLookahead::BufferInput() {
  // A command that is merely slow leaves the flow control of a long pipeline intact.
  if (session_.blocked == nullptr) co_await session_.port.context.runtime.Sleep(kFirstAttemptDelay);
  Socket& socket = session_.socket;
  for (size_t byte_count = 0; status_; co_await session_.port.context.runtime.Yield()) {
    co_await socket.WaitForMoreInput(byte_count);
    byte_count = socket.BufferInput(byte_count + kLookaheadStepBytes);
    status_ = ChargeInput(byte_count);
  }
  session_.port.context.runtime.ReachProbe("client.lookahead_exhausted");
  if (session_.blocked != nullptr) session_.blocked->Wake();
}

Status InputLookahead::ChargeInput(size_t byte_count) {
  if (!reservation_.TryResize(byte_count)) {
    return reservation_.MakeRetryableError("the input behind a blocking command");
  }
  const MemoryQuota& quota = reservation_.quota();
  const size_t limit = quota.used_bytes() < quota.limit_bytes() / 2
                           ? kMaxLookaheadBytes
                           : kMaxLookaheadBytesUnderPressure;
  if (byte_count <= limit) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "the input behind a blocking command exceeds the limit of {} bytes", limit);
}

Task<> InputLookahead::ReleaseReceivedInput() {
  while (!reservation_.empty()) {
    reservation_.Resize(session_.socket.BufferInput(0));
    co_await session_.port.context.runtime.Sleep(kReleaseInterval);
  }
}

Task<> DetectTlsCloses(ClientPort& port) {
  Runtime& runtime = port.context.runtime;
  while (true) {
    co_await runtime.Sleep(kTlsPollInterval);
    // Connections may open and close at each yield.
    for (auto entry = port.sessions.begin(); entry != port.sessions.end();) {
      const auto [id, session] = *entry++;
      if (runtime.Now() - session->last_input_time < kTlsPollInterval) continue;
      if (session->batch_bytes == 0 && !session->replies.GetRunningRequestNumber()) continue;
      session->socket.BufferInput(kTlsLookaheadBytes);
      if (!runtime.IsTimeSliceOver()) continue;
      co_await runtime.Yield();
      entry = port.sessions.upper_bound(id);
    }
  }
}

}  // namespace pinkv
