#include "metadata/etcd_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <utility>

#include "io/combinators.h"
#include "metadata/etcd_messages.h"
#include "metadata/http_connection.h"

namespace pinkv {
namespace {

constexpr size_t kMaxIdleConnections = 4;
// A firewall may drop an idle connection silently, which would delay a failover by a timeout.
constexpr Duration kMaxIdleTime = 30s;

}  // namespace

Result<std::vector<Endpoint>> ParseEtcdUrls(std::string_view urls) {
  std::vector<Endpoint> endpoints;
  for (const auto url : absl::StrSplit(absl::string_view(urls.data(), urls.size()), ',')) {
    const std::string address(
        absl::StripSuffix(absl::StripPrefix(absl::StripAsciiWhitespace(url), "http://"), "/"));
    auto endpoint = ParseEndpoint(address);
    if (!endpoint || address.contains('/')) {
      return MakeError(ErrorCode::kInvalidArgument, "expected http://HOST:PORT, got {:?}",
                       std::string(url));
    }
    endpoints.push_back(std::move(*endpoint));
  }
  return endpoints;
}

EtcdClient::EtcdClient(Runtime& runtime, std::vector<Endpoint> endpoints, EtcdTimeouts timeouts)
    : runtime_(runtime), endpoints_(std::move(endpoints)), timeouts_(timeouts) {}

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
  const std::string request = EncodeTransactionRequest(transaction);
  CO_ASSIGN_OR_RETURN(auto connection, co_await AcquireConnection());
  CO_ASSIGN_OR_RETURN(const std::optional<Revision> revision,
                      co_await ExchangeMessages(std::move(connection), "/v3/kv/txn", request,
                                                DecodeTransactionResponse));
  if (!revision) co_return MakeError(ErrorCode::kConflict, "a record in etcd has changed");
  co_return *revision;
}

Task<Error> EtcdClient::Watch(std::string prefix, Revision revision,
                              std::function<void(std::vector<MetadataEntry>)> deliver) {
  while (true) {
    const Status status = co_await StreamChanges(prefix, revision, deliver);
    if (!status) co_return status.error();
  }
}

Task<Result<std::unique_ptr<HttpConnection>>> EtcdClient::AcquireConnection() {
  const bool is_expired = runtime_.Now() - last_response_time_ > kMaxIdleTime;
  std::erase_if(idle_connections_,
                [&](const auto& connection) { return is_expired || !connection->is_reusable(); });
  if (!idle_connections_.empty()) {
    auto connection = std::move(idle_connections_.back());
    idle_connections_.pop_back();
    co_return connection;
  }
  Error error;
  for (size_t attempt = 0; attempt < endpoints_.size(); ++attempt) {
    const Endpoint endpoint = endpoints_.front();
    auto socket =
        co_await WithTimeout(runtime_, timeouts_.connect, runtime_.network().Connect(endpoint));
    if (socket) co_return std::make_unique<HttpConnection>(runtime_, endpoint, std::move(*socket));
    error = RecordFailure(endpoint, socket.error());
  }
  co_return std::unexpected(error);
}

template <typename Response>
Task<Result<Response>> EtcdClient::ExchangeMessages(std::unique_ptr<HttpConnection> connection,
                                                    std::string_view path, std::string_view request,
                                                    Result<Response> (*decode)(std::string_view)) {
  connection->SendPost(path, request);
  const auto body = co_await WithTimeout(runtime_, timeouts_.request, connection->ReceiveBody());
  Result<Response> response = body ? decode(*body) : std::unexpected(body.error());
  if (!response) co_return std::unexpected(RecordFailure(connection->endpoint(), response.error()));
  last_response_time_ = runtime_.Now();
  if (idle_connections_.size() < kMaxIdleConnections) {
    idle_connections_.push_back(std::move(connection));
  }
  co_return response;
}

Task<Result<MetadataSnapshot>> EtcdClient::ReadRange(std::string request) {
  for (size_t attempt = 1;; ++attempt) {
    CO_ASSIGN_OR_RETURN(auto connection, co_await AcquireConnection());
    auto snapshot = co_await ExchangeMessages(std::move(connection), "/v3/kv/range", request,
                                              DecodeRangeResponse);
    if (snapshot || attempt == endpoints_.size()) co_return snapshot;
  }
}

// A dead connection and an idle cluster are both silent. A read of etcd's current revision
// distinguishes them. If a write outside `prefix` raised that revision, reopening is harmless.
Task<Status> EtcdClient::StreamChanges(
    const std::string& prefix, Revision& revision,
    const std::function<void(std::vector<MetadataEntry>)>& deliver) {
  CO_ASSIGN_OR_RETURN(const auto connection, co_await AcquireConnection());
  connection->SendPost("/v3/watch", EncodeWatchRequest(prefix, revision + 1));
  Revision probed_revision = revision;
  while (true) {
    const auto line =
        co_await WithTimeout(runtime_, timeouts_.watch_silence, connection->ReceiveLine());
    if (!line && line.error().code == ErrorCode::kTimeout) {
      if (probed_revision > revision) co_return {};
      CO_ASSIGN_OR_RETURN(const auto probe, co_await ReadRange(EncodeGetRequest(prefix)));
      if (probe.revision < revision) {
        co_return MakeError(ErrorCode::kUnavailable, "etcd's revision fell from {} to {}", revision,
                            probe.revision);
      }
      probed_revision = probe.revision;
      continue;
    }
    auto entries = line ? DecodeWatchResponse(*line) : std::unexpected(line.error());
    if (!entries) co_return std::unexpected(RecordFailure(connection->endpoint(), entries.error()));
    if (entries->empty()) continue;
    revision = entries->back().revision;
    deliver(std::move(*entries));
  }
}

Error EtcdClient::RecordFailure(const Endpoint& endpoint, const Error& cause) {
  idle_connections_.clear();
  if (endpoint == endpoints_.front()) std::ranges::rotate(endpoints_, endpoints_.begin() + 1);
  return {cause.code == ErrorCode::kTimeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
          fmt::format("etcd at {}: {}", endpoint.ToString(), cause)};
}

}  // namespace pinkv
