#include "server/connection/connection_admission.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

#include "base/debounced_condition.h"
#include "base/logging.h"
#include "runtime/async/combinators.h"
#include "runtime/security/tls_socket.h"
#include "server/connection/client_connection.h"
#include "server/connection/client_memory.h"

namespace pinkv {
namespace {

constexpr char kTlsHandshakeRecordType = 22;
// Leaves nine tenths of a saturated loop to the requests of the established clients.
constexpr uint32_t kOverloadedSetupWeight = SchedulingGroup::kDefaultWeight / 9;
constexpr size_t kMaxExcessConnections = 256;
constexpr Duration kFirstRequestTimeout = 1s;
constexpr Duration kRefusalSampleInterval = 250ms;

// How a node or the pinkv command starts a connection, after the header of the array.
constexpr auto kControlRequestPrefixes = std::to_array<std::string_view>(
    {"$5\r\nPINKV\r\n", "$4\r\nTIME\r\n", "$8\r\nNODEAUTH\r\n", "$4\r\nAUTH\r\n$5\r\nadmin\r\n"});
constexpr size_t kMaxArrayHeaderBytes = 16;

Task<bool> WaitForTurn(Runtime& runtime) {
  co_await runtime.Yield();
  co_return true;
}

Task<bool> WaitUntilClosed(Socket& socket) {
  co_await socket.WaitForPeerClose();
  co_return false;
}

// Tells a client that speaks RESP why it is refused. It could not decode a TLS alert.
Task<Result<std::unique_ptr<Socket>>> AcceptTlsClient(Runtime& runtime,
                                                      std::unique_ptr<Socket> socket,
                                                      SharedTlsContext tls) {
  CO_RETURN_IF_ERROR(co_await socket->Receive());
  if (socket->input().starts_with(kTlsHandshakeRecordType)) {
    // In a surge, most of the waiting clients may have timed out.
    if (!co_await Race(runtime, WaitForTurn(runtime), WaitUntilClosed(*socket))) {
      co_return MakeError(ErrorCode::kAborted, "the client has left before its TLS handshake");
    }
    co_return co_await SecureAcceptedSocket(runtime, std::move(socket), std::move(tls));
  }
  socket->Send("-ERR this port requires TLS\r\n");
  co_await FinishOutput(runtime, *socket);
  co_return MakeError(ErrorCode::kInvalidArgument, "the client does not use TLS");
}

// Consumes no input.
Task<Result<bool>> StartsWithControlRequest(Socket& socket) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await socket.Receive());
    const size_t header_end = socket.input().find('\n');
    if (header_end == std::string_view::npos) {
      if (socket.input().size() < kMaxArrayHeaderBytes) continue;
      co_return false;
    }
    const std::string_view rest = socket.input().substr(header_end + 1);
    bool is_incomplete = false;
    for (const std::string_view prefix : kControlRequestPrefixes) {
      if (rest.starts_with(prefix)) co_return true;
      is_incomplete |= prefix.starts_with(rest);
    }
    if (!is_incomplete || !socket.input().starts_with('*')) co_return false;
  }
}

bool IsControlSession(const ClientPort& port, uint64_t client_id) {
  const auto session = port.sessions.find(client_id);
  if (session == port.sessions.end()) return false;
  const std::string_view user = session->second->access.GetUserName();
  return user == "node" || user == kAdministratorName ||
         !port.context.node.security.RequiresAuthentication();
}

}  // namespace

ConnectionAdmission::ConnectionAdmission(ClientPort& port)
    : port_(port),
      runtime_(port.context.runtime),
      budget_(*runtime_.file_system().descriptor_budget()),
      refusal_scope_(runtime_),
      excess_connections_(runtime_, kMaxExcessConnections),
      client_scope_(runtime_) {}

Task<> ConnectionAdmission::AddConnection(std::unique_ptr<Socket> socket) {
  const bool is_saturated =
      port_.scheduler.WasRecentlyCongested() ||
      port_.executor.admission().overload_detector().IsOverloaded(runtime_.Now());
  setup_group_.set_weight(is_saturated ? kOverloadedSetupWeight : SchedulingGroup::kDefaultWeight);
  if (!budget_.CanAdmitClient() && !has_file_wait_timed_out_) co_await WaitForFilesToClose();
  co_await WaitForAcceptTurn();
  co_await WaitForMemoryGrant();
  const Status capacity = CheckCapacity();
  if (capacity) {
    has_file_wait_timed_out_ = false;
    co_return client_scope_.Spawn(ServeClient(std::move(socket), CountDescriptor(client_count_),
                                              CountDescriptor(budget_.client_count)));
  }
  co_await excess_connections_.Add([&](PendingConnections::Predicate& is_identified) {
    return ServeExcessConnection(std::move(socket), capacity.error(), is_identified);
  });
}

// Each DescriptorCache closes data files periodically on its own thread, down to `pending_limit`.
Task<> ConnectionAdmission::WaitForFilesToClose() {
  constexpr Duration kTimeout = 1s;
  constexpr Duration kPollInterval = 10ms;
  const MonotonicTime deadline = runtime_.Now() + kTimeout;
  while (!budget_.CanAdmitClient() && budget_.open_count > budget_.pending_limit &&
         budget_.client_count + budget_.limit / 2 < budget_.shared_limit) {
    has_file_wait_timed_out_ = runtime_.Now() >= deadline;
    if (has_file_wait_timed_out_) break;
    co_await runtime_.Sleep(kPollInterval);
  }
}

// Most of what a connection costs the loop is outside `setup_group_`. While clients time out and
// reconnect, those costs would leave nothing for the requests, and make the others time out too.
Task<> ConnectionAdmission::WaitForAcceptTurn() {
  constexpr Duration kAbandonmentLifetime = 3s;
  constexpr uint64_t kWorkPerAccept = 128;
  constexpr Duration kMaxDelay = 20ms;
  constexpr Duration kPollInterval = 1ms;
  if (runtime_.Now() >= port_.last_abandonment_time + kAbandonmentLifetime) co_return;
  const RequestScheduler& scheduler = port_.scheduler;
  const uint64_t end_work = scheduler.admitted_work() + kWorkPerAccept;
  const MonotonicTime deadline = runtime_.Now() + kMaxDelay;
  while (scheduler.WasRecentlyCongested() && scheduler.admitted_work() < end_work &&
         runtime_.Now() < deadline) {
    co_await runtime_.Sleep(kPollInterval);
  }
}

// The grant is renewed at least twice a second, unless a loop of the node has stalled.
Task<> ConnectionAdmission::WaitForMemoryGrant() {
  constexpr Duration kTimeout = 1s;
  constexpr Duration kPollInterval = 10ms;
  const NodeCounters& counters = port_.context.counters;
  const MonotonicTime deadline = runtime_.Now() + kTimeout;
  while (counters.connection_memory.used_bytes() >= counters.granted_connection_bytes &&
         runtime_.Now() < deadline) {
    co_await runtime_.Sleep(kPollInterval);
  }
}

Status ConnectionAdmission::CheckCapacity() const {
  if (client_count_ >= port_.context.node.max_connection_count) {
    return MakeError(ErrorCode::kLimitExceeded, "it has {} connections", client_count_.load());
  }
  const MemoryQuota& memory = port_.context.counters.connection_memory;
  if (memory.used_bytes() >= memory.limit_bytes()) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "the node's {} clients use all of `memory` that connections may take",
                     budget_.client_count.load());
  }
  if (budget_.CanAdmitClient()) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "the node's {} clients use all descriptors that RLIMIT_NOFILE leaves for them",
                   budget_.client_count.load());
}

Task<> ConnectionAdmission::ServeClient(std::unique_ptr<Socket> socket,
                                        CountedDescriptor /*port_slot*/,
                                        CountedDescriptor /*descriptor*/) {
  NodeCounters& counters = port_.context.counters;
  ++port_.connection_count;
  ++counters.open_connection_count;
  ++counters.accepted_connection_count;
  UpdateClientMemoryLimits(port_.context.node, counters);
  MemoryReservation reservation(counters.connection_memory, MemoryReservation::kSmallStepBytes);
  reservation.Resize(EstimateConnectionBytes(!!port_.context.node.security.client_tls));
  const absl::Cleanup count_close = [&] {
    --port_.connection_count;
    --counters.open_connection_count;
  };
  socket = co_await PrepareSocket(std::move(socket));
  if (socket) co_await ServeConnection(port_, *socket, ++port_.accepted_connection_count);
}

Task<> ConnectionAdmission::ServeExcessConnection(std::unique_ptr<Socket> socket, Error cause,
                                                  PendingConnections::Predicate& is_identified) {
  {
    // It also runs if the connection is closed for a newer one.
    absl::Cleanup count_refusal = [&] {
      ++port_.rejected_connection_count;
      RecordRefusal(cause);
    };
    socket = co_await PrepareSocket(std::move(socket));
    if (!socket) co_return;
    const Result<bool> is_control =
        co_await WithTimeout(runtime_, kFirstRequestTimeout, StartsWithControlRequest(*socket));
    if (is_control.value_or(false)) {
      std::move(count_refusal).Cancel();
      const uint64_t client_id = ++port_.accepted_connection_count;
      is_identified = [this, client_id] { return IsControlSession(port_, client_id); };
      co_return co_await ServeConnection(port_, *socket, client_id);
    }
  }
  socket->Send("-ERR max number of clients reached\r\n");
  co_await FinishOutput(runtime_, *socket);
}

// A handshake takes far longer than a request, so a burst of them gets only a share of the loop.
Task<std::unique_ptr<Socket>> ConnectionAdmission::PrepareSocket(std::unique_ptr<Socket> socket) {
  socket->DeferInputToTick();
  const SharedTlsContext& tls = port_.context.node.security.client_tls;
  if (!tls) co_return socket;
  auto secured =
      co_await RunInGroup(runtime_, setup_group_,
                          WithTimeout(runtime_, kAuthenticationTimeout,
                                      AcceptTlsClient(runtime_, std::move(socket), tls)));
  if (secured) co_return std::move(*secured);
  LogDebug("port {}: {}", port_.context.endpoint.port, secured.error());
  co_return nullptr;
}

void ConnectionAdmission::RecordRefusal(const Error& cause) {
  const ClientContext& context = port_.context;
  (context.copy != nullptr ? context.copy->connection_refusal : seed_refusal_) =
      MakeError(cause.code, "port {} refuses new clients: {}", context.endpoint.port, cause);
  if (!seed_refusal_ && refusal_scope_.empty()) refusal_scope_.Spawn(ReportSeedRefusals());
}

Task<> ConnectionAdmission::ReportSeedRefusals() {
  DebouncedCondition refused(port_.context.conditions, "connections_refused", Severity::kUnhealthy);
  while (true) {
    refused.AddSample(runtime_.Now(), std::exchange(seed_refusal_, {}));
    if (!refused.needs_samples()) co_return;
    co_await runtime_.Sleep(kRefusalSampleInterval);
  }
}

}  // namespace pinkv
