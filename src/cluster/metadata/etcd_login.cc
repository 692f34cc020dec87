#include "cluster/metadata/etcd_login.h"

#include <algorithm>
#include <utility>

#include "cluster/metadata/etcd_messages.h"
#include "cluster/metadata/http_connection.h"
#include "cluster/metadata/record_codec.h"
#include "runtime/async/combinators.h"
#include "runtime/security/tls_socket.h"

namespace pinkv {
namespace {

// After a restart of the cluster, a member may have a hash to compute for every node.
constexpr Duration kLoginTimeout = 60s;
constexpr Duration kMinBackoff = 50ms;
constexpr Duration kMaxBackoff = 2s;
constexpr Duration kPollInterval = 5ms;
// Each member expires a token that it has not seen for --auth-token-ttl, by default 300 s.
constexpr Duration kRefreshInterval = 10s;

}  // namespace

bool IsTokenRejected(const Error& error) {
  return error.code == ErrorCode::kUnauthenticated || error.code == ErrorCode::kPermissionDenied;
}

Error MakeEtcdError(const Endpoint& endpoint, const Error& cause) {
  return {cause.code == ErrorCode::kTimeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
          fmt::format("etcd at {}: {}", endpoint.ToString(), cause)};
}

EtcdLogin::EtcdLogin(Runtime& runtime, const std::vector<Endpoint>& endpoints,
                     const EtcdTimeouts& timeouts, const EtcdCredentials& credentials)
    : runtime_(runtime),
      endpoints_(endpoints),
      timeouts_(timeouts),
      credentials_(credentials),
      state_(*credentials.login_state),
      scope_(runtime) {}

EtcdLogin::~EtcdLogin() {
  const std::lock_guard lock(state_.mutex);
  if (is_running_login_) state_.is_running = false;
}

// The login may run on another event loop, so this polls.
Task<Result<std::string>> EtcdLogin::AcquireToken() {
  if (credentials_.user.empty()) co_return "";
  const Duration timeout = timeouts_.request * (std::ssize(endpoints_) + 1);
  for (const MonotonicTime deadline = runtime_.Now() + timeout; runtime_.Now() < deadline;) {
    if (std::optional<Result<std::string>> token = PollLogin()) co_return std::move(*token);
    co_await runtime_.Sleep(kPollInterval);
  }
  co_return MakeError(ErrorCode::kTimeout, "etcd has not answered the login of {:?} within {} ms",
                      credentials_.user, timeout / 1ms);
}

std::optional<std::string> EtcdLogin::FindToken() const {
  if (credentials_.user.empty()) return "";
  const std::lock_guard lock(state_.mutex);
  return state_.token;
}

void EtcdLogin::DiscardToken(const std::string& token) {
  const std::lock_guard lock(state_.mutex);
  if (state_.token == token) state_.token.reset();
}

Task<Status> EtcdLogin::CheckCredentials() {
  Status status = MakeError(ErrorCode::kUnavailable, "etcd has no endpoint");
  for (const Endpoint& endpoint : std::vector(endpoints_)) {
    Result<std::string> token;
    if (!credentials_.user.empty()) token = co_await LogInAtMember(endpoint);
    Result<std::string> body = token;
    if (token) body = co_await ReadPrefixKey(endpoint, *token);
    if (body) co_return {};
    status = std::unexpected(MakeEtcdError(endpoint, body.error()));
    if (IsTokenRejected(body.error())) {
      co_return MakeError(ErrorCode::kInvalidArgument,
                          "--etcd-user and its password must name a user who may access {}: {}",
                          kMetadataPrefix, status.error());
    }
  }
  co_return status;
}

std::optional<Result<std::string>> EtcdLogin::PollLogin() {
  const std::lock_guard lock(state_.mutex);
  if (state_.token) return *state_.token;
  if (state_.is_running) return std::nullopt;
  if (runtime_.Now() >= state_.next_login_time) {
    state_.is_running = is_running_login_ = true;
    scope_.Spawn(RunLogin());
  } else if (!state_.last_status) {
    return std::unexpected(state_.last_status.error());
  }
  return std::nullopt;
}

Task<> EtcdLogin::RunLogin() {
  const MonotonicTime start_time = runtime_.Now();
  was_password_hashed_ = false;
  const Result<std::string> token = co_await LogInAtAnyMember();
  const std::lock_guard lock(state_.mutex);
  state_.is_running = is_running_login_ = false;
  // Other attempts cost etcd nothing, and a backoff would only prolong its outage.
  const bool is_repeated =
      was_password_hashed_ && start_time < state_.next_login_time + kMaxBackoff;
  state_.backoff = std::clamp(is_repeated ? 2 * state_.backoff : 0s, kMinBackoff, kMaxBackoff);
  state_.next_login_time =
      runtime_.Now() + state_.backoff + Duration(runtime_.GetRandom() % state_.backoff.count());
  state_.last_status = token ? Status() : std::unexpected(token.error());
  if (!token) co_return;
  state_.token = *token;
  if (!token->empty()) scope_.Spawn(RefreshToken(*token));
}

Task<Result<std::string>> EtcdLogin::LogInAtAnyMember() {
  Result<std::string> result = MakeError(ErrorCode::kUnavailable, "etcd has no endpoint");
  bool is_decided = false;
  size_t running_count = 0;
  Notifier finished(runtime_);
  const auto log_in = [&](Endpoint endpoint) -> Task<> {
    Result<std::string> token = co_await LogInAtMember(endpoint);
    if (!is_decided) {
      // Every member would reject the password.
      is_decided = token || token.error().code == ErrorCode::kUnauthenticated;
      was_password_hashed_ |= is_decided;
      result = token ? std::move(token) : std::unexpected(MakeEtcdError(endpoint, token.error()));
    }
    --running_count;
    finished.NotifyAll();
  };
  TaskScope scope(runtime_);
  for (const Endpoint& endpoint : std::vector(endpoints_)) {
    if (is_decided) break;
    ++running_count;
    scope.Spawn(log_in(endpoint));
    co_await finished.WaitFor(timeouts_.request);
  }
  while (!is_decided && running_count > 0) co_await finished.Wait();
  co_return result;
}

Task<Result<std::string>> EtcdLogin::LogInAtMember(Endpoint endpoint) {
  Result<std::string> body;
  // etcd has one password per user, so during a rotation any line may be the valid one.
  for (const std::string& password : credentials_.password.RevealAllValues()) {
    body = co_await CallMember(endpoint, "/v3/auth/authenticate",
                               EncodeAuthenticationRequest(credentials_.user, password),
                               /*token=*/"", kLoginTimeout);
    if (body) co_return DecodeAuthenticationResponse(*body);
    // Nodes get their credentials before an operator enables authentication in a running etcd.
    if (body.error().code == ErrorCode::kConflict) co_return "";
    if (body.error().code != ErrorCode::kUnauthenticated) break;
  }
  co_return body;
}

Task<> EtcdLogin::RefreshToken(std::string token) {
  while (FindToken() == token) {
    co_await runtime_.Sleep(kRefreshInterval);
    const std::vector<Endpoint> endpoints = endpoints_;
    const auto use_token = [&](size_t index) -> Task<Status> {
      const auto body = co_await ReadPrefixKey(endpoints[index], token);
      if (!body && IsTokenRejected(body.error())) DiscardToken(token);
      co_return {};
    };
    (void)co_await RunConcurrently(runtime_, endpoints.size(), endpoints.size(), use_token);
  }
  (void)PollLogin();
}

Task<Result<std::string>> EtcdLogin::ReadPrefixKey(Endpoint endpoint, std::string token) {
  return CallMember(std::move(endpoint), "/v3/kv/range", EncodeGetRequest(kMetadataPrefix),
                    std::move(token), timeouts_.request);
}

Task<Result<std::string>> EtcdLogin::CallMember(Endpoint endpoint, std::string_view path,
                                                std::string request, std::string token,
                                                Duration timeout) {
  CO_ASSIGN_OR_RETURN(auto socket,
                      co_await WithTimeout(runtime_, timeouts_.connect,
                                           ConnectSocket(runtime_, endpoint, credentials_.tls)));
  HttpConnection connection(runtime_, std::move(endpoint), std::move(socket));
  connection.SendPost(path, request, token);
  co_return co_await WithTimeout(runtime_, timeout, connection.ReceiveBody());
}

}  // namespace pinkv
