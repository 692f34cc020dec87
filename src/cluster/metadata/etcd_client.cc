#include "cluster/metadata/etcd_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <span>
#include <utility>

#include "cluster/metadata/etcd_messages.h"
#include "cluster/metadata/http_connection.h"
#include "runtime/async/combinators.h"
#include "runtime/security/tls_socket.h"

namespace pinkv {
namespace {

constexpr size_t kMaxIdleConnections = 4;
// A failover opens new connections, so health checks must too: an old one outlives the expiry of a
// certificate. A firewall may also drop an idle one silently, which would cost a timeout.
constexpr Duration kMaxConnectionAge = 10s;
// With its default settings, etcd replaces a silent leader in 1 to 2 s.
constexpr int kMaxProbeCount = 8;
constexpr std::string_view kTransactionPath = "/v3/kv/txn";

// Each revision of etcd has an event, so a gap is a lost event or a write outside the prefix. A
// later response with several revisions was read from the history, which a compaction may have cut
// within a revision. Only the first response of a watch is checked against the compacted revision
// with a margin. See journal/etcd-watch-loss.md.
bool MayLackEvents(std::span<const MetadataEntry> entries, Revision revision,
                   bool is_first_response) {
  if (!is_first_response) return entries.back().revision != revision + 1;
  return std::ranges::any_of(entries, [&](const MetadataEntry& entry) {
    return entry.revision > std::exchange(revision, entry.revision) + 1;
  });
}

}  // namespace

Result<std::vector<Endpoint>> ParseEtcdUrls(std::string_view urls) {
  if (urls.contains('@')) {
    return MakeError(ErrorCode::kInvalidArgument, "a URL must not contain a user or a password");
  }
  const std::string scheme = HasHttpsScheme(urls) ? "https://" : "http://";
  std::vector<Endpoint> endpoints;
  for (const auto url : absl::StrSplit(absl::string_view(urls.data(), urls.size()), ',')) {
    const std::string address(
        absl::StripSuffix(absl::StripPrefix(absl::StripAsciiWhitespace(url), scheme), "/"));
    auto endpoint = ParseEndpoint(address);
    if (!endpoint || address.contains('/')) {
      return MakeError(ErrorCode::kInvalidArgument, "expected {}HOST:PORT, got {:?}", scheme,
                       std::string(url));
    }
    endpoints.push_back(std::move(*endpoint));
  }
  return endpoints;
}

EtcdClient::EtcdClient(Runtime& runtime, std::vector<Endpoint> endpoints, EtcdTimeouts timeouts,
                       EtcdCredentials credentials)
    : runtime_(runtime),
      endpoints_(std::move(endpoints)),
      timeouts_(std::move(timeouts)),
      credentials_(std::move(credentials)) {}

EtcdClient::~EtcdClient() = default;

Task<Result<MetadataEntry>> EtcdClient::Get(std::string key) {
  CO_ASSIGN_OR_RETURN(MetadataSnapshot snapshot, co_await ReadRange(EncodeGetRequest(key)));
  if (snapshot.entries.empty()) co_return MetadataEntry{.key = std::move(key)};
  co_return std::move(snapshot.entries.front());
}

Task<Result<MetadataSnapshot>> EtcdClient::List(std::string prefix) {
  return ReadRange(EncodeListRequest(prefix));
}

Task<Result<Revision>> EtcdClient::Commit(MetadataTransaction transaction) {
  has_unconfirmed_commit_ = true;
  // A transaction that is sent or forwarded to a silent member costs the whole request timeout.
  if (endpoints_.size() > 1 && !transaction.writes.empty() &&
      last_response_time_ != MonotonicTime{} &&
      runtime_.Now() - last_response_time_ > ExtendReadTimeout(timeouts_.probe)) {
    (void)co_await ProbeMembers(transaction.writes.front().key);
  }
  const std::string request = EncodeTransactionRequest(transaction);
  CO_ASSIGN_OR_RETURN(const std::optional<Revision> revision,
                      co_await SendRequest(kTransactionPath, request, DecodeTransactionResponse,
                                           /*max_attempt_count=*/1));
  has_unconfirmed_commit_ = false;
  if (!revision) co_return MakeError(ErrorCode::kConflict, "a record in etcd has changed");
  co_return *revision;
}

template <typename Response>
Task<Result<Response>> EtcdClient::FetchStatus(Result<Response> (*decode)(std::string_view)) {
  // Each denial would cost an authentication.
  CO_RETURN_IF_ERROR(status_permission_);
  auto response = co_await SendRequest("/v3/maintenance/status", "{}", decode, endpoints_.size(),
                                       ErrorCode::kPermissionDenied);
  if (!response && response.error().code == ErrorCode::kPermissionDenied) {
    status_permission_ = std::unexpected(response.error());
  }
  co_return response;
}

// A member answers this from its memory, whereas /v3/maintenance/alarm appends to the Raft log.
Task<Result<std::vector<std::string>>> EtcdClient::ListAlarms() {
  auto alarms = co_await FetchStatus(DecodeStatusAlarms);
  if (!status_permission_) co_return co_await FetchHealthAlarms();
  co_return alarms;
}

Task<Result<std::vector<std::string>>> EtcdClient::FetchHealthAlarms() {
  CO_ASSIGN_OR_RETURN(const auto connection, co_await AcquireConnection());
  connection->SendGet("/health");
  const auto body = co_await WithTimeout(runtime_, ExtendReadTimeout(timeouts_.request),
                                         connection->ReceiveBody());
  if (body) co_return std::vector<std::string>();
  if (auto alarm = DecodeHealthAlarm(connection->error_body()))
    co_return std::vector{std::move(*alarm)};
  co_return std::unexpected(MakeEtcdError(connection->endpoint(), body.error()));
}

Task<Result<int64_t>> EtcdClient::FetchLogSurplus() { return FetchStatus(DecodeStatusLogSurplus); }

Task<Error> EtcdClient::Watch(std::string prefix, Revision revision,
                              std::function<void(std::vector<MetadataEntry>)> deliver) {
  Revision rejected_revision = 0;
  while (true) {
    const Status status = co_await StreamChanges(prefix, revision, rejected_revision, deliver);
    if (!status) co_return status.error();
  }
}

Task<Result<std::unique_ptr<HttpConnection>>> EtcdClient::AcquireConnection() {
  std::erase_if(idle_connections_, [&](const auto& connection) {
    return runtime_.Now() - connection->open_time() > kMaxConnectionAge ||
           !connection->is_reusable();
  });
  if (!idle_connections_.empty()) {
    auto connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    co_return connection;
  }
  Error error;
  for (size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
    const Endpoint endpoint = endpoints_.front();
    auto socket = co_await WithTimeout(runtime_, ExtendReadTimeout(timeouts_.connect),
                                       ConnectSocket(runtime_, endpoint, credentials_.tls));
    if (socket) co_return std::make_unique<HttpConnection>(runtime_, endpoint, std::move(*socket));
    error = RecordFailure(endpoint, socket.error());
  }
  co_return std::unexpected(error);
}

template <typename Response>
Task<Result<Response>> EtcdClient::ExchangeMessages(std::unique_ptr<HttpConnection> connection,
                                                    std::string_view path, std::string_view request,
                                                    std::string_view token,
                                                    Result<Response> (*decode)(std::string_view)) {
  const bool is_transaction = path == kTransactionPath;
  EtcdLatency& latency =
      is_transaction ? timeouts_.latencies->transactions : timeouts_.latencies->reads;
  const MonotonicTime start_time = runtime_.Now();
  const Duration timeout = latency.ExtendTimeout(start_time, ExtendReadTimeout(timeouts_.request));
  connection->SendPost(path, request, token);
  const auto body = co_await WithTimeout(runtime_, timeout, connection->ReceiveBody());
  if (body) latency.AddSample(runtime_.Now(), std::min(runtime_.Now() - start_time, timeout));
  Result<Response> response = body ? decode(*body) : std::unexpected(body.error());
  if (!response) {
    Error error = RecordFailure(connection->endpoint(), response.error());
    if (IsTokenRejected(response.error())) error.code = response.error().code;
    TaskScope& scope = is_transaction ? late_transaction_scope_ : late_read_scope_;
    if (error.code == ErrorCode::kTimeout && scope.empty()) {
      scope.Spawn(AwaitLateResponse(std::move(connection), latency, timeout));
    }
    co_return std::unexpected(std::move(error));
  }
  last_response_time_ = runtime_.Now();
  if (idle_connections_.size() < kMaxIdleConnections) {
    idle_connections_.push_back(std::move(connection));
  }
  co_return response;
}

// The sample is `timeout` and not the latency, so one long pause of etcd only doubles the timeout.
Task<> EtcdClient::AwaitLateResponse(std::unique_ptr<HttpConnection> connection,
                                     EtcdLatency& latency, Duration timeout) {
  if (co_await WithTimeout(runtime_, kMaxEtcdTimeout - timeout, connection->ReceiveBody())) {
    latency.AddSample(runtime_.Now(), timeout);
  }
}

Duration EtcdClient::ExtendReadTimeout(Duration minimum) const {
  return timeouts_.latencies->reads.ExtendTimeout(runtime_.Now(), minimum);
}

// An operator may still grant a permission, so most callers retry a denial like any other failure.
template <typename Response>
Task<Result<Response>> EtcdClient::SendRequest(std::string_view path, std::string_view request,
                                               Result<Response> (*decode)(std::string_view),
                                               size_t max_attempt_count, ErrorCode denial_code) {
  bool was_token_rejected = false;
  for (size_t attempt = 1;; ++attempt) {
    CO_ASSIGN_OR_RETURN(const std::string token, co_await login_.AcquireToken());
    CO_ASSIGN_OR_RETURN(auto connection, co_await AcquireConnection());
    auto response = co_await ExchangeMessages(std::move(connection), path, request, token, decode);
    if (!response && IsTokenRejected(response.error())) {
      login_.DiscardToken(token);
      if (!std::exchange(was_token_rejected, true)) ++max_attempt_count;
      ErrorCode& code = response.error().code;
      code = code == ErrorCode::kPermissionDenied ? denial_code : ErrorCode::kUnavailable;
    }
    if (response || attempt == max_attempt_count) co_return response;
  }
}

Task<Result<MetadataSnapshot>> EtcdClient::ReadRange(std::string request) {
  co_return co_await SendRequest("/v3/kv/range", request, DecodeRangeResponse, endpoints_.size());
}

Task<Result<MetadataSnapshot>> EtcdClient::ProbeMembers(std::string key) {
  const std::string request = EncodeGetRequest(key);
  for (int attempt = 1;; ++attempt) {
    const Endpoint endpoint = endpoints_.front();
    auto snapshot = co_await WithTimeout(
        runtime_, ExtendReadTimeout(timeouts_.probe),
        SendRequest("/v3/kv/range", request, DecodeRangeResponse, /*max_attempt_count=*/1));
    // Authentication may take longer than the probe timeout.
    if (snapshot || !login_.FindToken()) co_return snapshot;
    const Error error = RecordFailure(endpoint, snapshot.error());
    if (attempt == kMaxProbeCount) co_return std::unexpected(error);
  }
}

Task<Result<Revision>> EtcdClient::ReadCurrentRevision(std::string key) {
  if (endpoints_.size() > 1) {
    if (const auto snapshot = co_await ProbeMembers(key)) co_return snapshot->revision;
  }
  CO_ASSIGN_OR_RETURN(const auto snapshot, co_await ReadRange(EncodeGetRequest(key)));
  co_return snapshot.revision;
}

// A dead connection and an idle cluster are both silent. A read of etcd's current revision
// distinguishes them. If a write outside `prefix` raised that revision, reopening is harmless.
Task<Status> EtcdClient::StreamChanges(
    const std::string& prefix, Revision& revision, Revision& rejected_revision,
    const std::function<void(std::vector<MetadataEntry>)>& deliver) {
  CO_ASSIGN_OR_RETURN(const std::string token, co_await login_.AcquireToken());
  CO_ASSIGN_OR_RETURN(const auto connection, co_await AcquireConnection());
  // etcd 3.4 accepts a watch from exactly the compacted revision, but omits a deletion at it. So
  // the watch starts at the revision that was already delivered.
  connection->SendPost("/v3/watch", EncodeWatchRequest(prefix, std::max<Revision>(revision, 1)),
                       token);
  Revision probed_revision = revision;
  bool is_first_response = true;
  while (true) {
    const auto line = co_await WithTimeout(runtime_, ExtendReadTimeout(timeouts_.watch_silence),
                                           connection->ReceiveLine());
    if (!line && line.error().code == ErrorCode::kTimeout) {
      if (probed_revision > revision) co_return {};
      CO_ASSIGN_OR_RETURN(probed_revision, co_await ReadCurrentRevision(prefix));
      if (probed_revision < revision) {
        co_return MakeError(ErrorCode::kUnavailable, "etcd's revision fell from {} to {}", revision,
                            probed_revision);
      }
      if (connection->endpoint() != endpoints_.front()) co_return {};
      continue;
    }
    auto entries = line ? DecodeWatchResponse(*line) : std::unexpected(line.error());
    if (!entries && IsTokenRejected(entries.error())) {
      // A read renews the token.
      CO_RETURN_IF_ERROR(co_await ReadRange(EncodeGetRequest(prefix)));
      if (login_.FindToken() != token) co_return {};
    }
    if (!entries) co_return std::unexpected(RecordFailure(connection->endpoint(), entries.error()));
    std::erase_if(*entries, [&](const MetadataEntry& entry) { return entry.revision <= revision; });
    if (entries->empty()) continue;
    // A new watch replays the same revisions, or reports that they are compacted.
    if (rejected_revision <= revision && MayLackEvents(*entries, revision, is_first_response)) {
      rejected_revision = entries->back().revision;
      co_return {};
    }
    is_first_response = false;
    rejected_revision = 0;
    revision = entries->back().revision;
    deliver(std::move(*entries));
  }
}

Error EtcdClient::RecordFailure(const Endpoint& endpoint, const Error& cause) {
  idle_connections_.clear();
  if (endpoint == endpoints_.front()) std::ranges::rotate(endpoints_, endpoints_.begin() + 1);
  return MakeEtcdError(endpoint, cause);
}

}  // namespace pinkv
