// The MetadataStore of a real etcd cluster, through the JSON gateway of etcd 3.4 or later.
//
// Invariant: a transaction is sent at most once. A second attempt could fail its own conditions and
// report kConflict, which means "nothing was written", for a write that took effect. The exception
// is a transaction whose token etcd rejected, which it does before executing anything.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/metadata/etcd_login.h"
#include "cluster/metadata/metadata_store.h"
#include "runtime/async/runtime.h"

namespace pinkv {

class HttpConnection;

// Parses "http://HOST:PORT[,http://HOST:PORT...]". The scheme is optional, and may be https for
// all of the URLs.
Result<std::vector<Endpoint>> ParseEtcdUrls(std::string_view urls);
inline bool HasHttpsScheme(std::string_view urls) { return urls.contains("https://"); }

// Uses one endpoint until it fails, then the next.
class EtcdClient final : public MetadataStore {
 public:
  // `endpoints` is not empty.
  EtcdClient(Runtime& runtime, std::vector<Endpoint> endpoints, EtcdTimeouts timeouts = {},
             EtcdCredentials credentials = {});
  ~EtcdClient() override;

  Task<Result<MetadataEntry>> Get(std::string key) override;
  Task<Result<MetadataSnapshot>> List(std::string prefix) override;
  Task<Result<Revision>> Commit(MetadataTransaction transaction) override;
  Task<Error> Watch(std::string prefix, Revision revision,
                    std::function<void(std::vector<MetadataEntry>)> deliver) override;
  Task<Result<std::vector<std::string>>> ListAlarms() override;
  Task<Result<int64_t>> FetchLogSurplus() override;
  bool has_unconfirmed_commit() const override { return has_unconfirmed_commit_; }

 private:
  // An idle connection, or else a new one to the first endpoint that accepts it.
  Task<Result<std::unique_ptr<HttpConnection>>> AcquireConnection();
  template <typename Response>
  Task<Result<Response>> ExchangeMessages(std::unique_ptr<HttpConnection> connection,
                                          std::string_view path, std::string_view request,
                                          std::string_view token,
                                          Result<Response> (*decode)(std::string_view));
  // Measures the latency of a request that has timed out. Its result is discarded.
  Task<> AwaitLateResponse(std::unique_ptr<HttpConnection> connection, EtcdLatency& latency,
                           Duration timeout);
  Duration ExtendReadTimeout(Duration minimum) const;
  // Tries up to `max_attempt_count` endpoints. The first rejection of the token does not count.
  template <typename Response>
  Task<Result<Response>> SendRequest(std::string_view path, std::string_view request,
                                     Result<Response> (*decode)(std::string_view),
                                     size_t max_attempt_count,
                                     ErrorCode denial_code = ErrorCode::kUnavailable);
  template <typename Response>
  Task<Result<Response>> FetchStatus(Result<Response> (*decode)(std::string_view));
  Task<Result<MetadataSnapshot>> ReadRange(std::string request);
  // Reads `key` from the members in turn, with the probe timeout, for about as long as etcd takes
  // to elect a leader. After a success, the endpoint in use has a leader.
  Task<Result<MetadataSnapshot>> ProbeMembers(std::string key);
  // The first alarm on the health page, which needs no permission.
  Task<Result<std::vector<std::string>>> FetchHealthAlarms();
  Task<Result<Revision>> ReadCurrentRevision(std::string key);
  // Watches on one connection, advancing `revision`. Succeeds if the watch should be reopened.
  // `rejected_revision` is the last one of a response that may have lacked events.
  Task<Status> StreamChanges(const std::string& prefix, Revision& revision,
                             Revision& rejected_revision,
                             const std::function<void(std::vector<MetadataEntry>)>& deliver);
  // Stops using `endpoint`, and returns the error for the caller.
  Error RecordFailure(const Endpoint& endpoint, const Error& cause);

  Runtime& runtime_;
  std::vector<Endpoint> endpoints_;  // The first one is in use.
  EtcdTimeouts timeouts_;
  EtcdCredentials credentials_;
  EtcdLogin login_{runtime_, endpoints_, timeouts_, credentials_};
  std::vector<std::unique_ptr<HttpConnection>> idle_connections_;
  MonotonicTime last_response_time_;
  bool has_unconfirmed_commit_ = false;
  Status status_permission_;  // Some versions of etcd show a member's status only to root.
  TaskScope late_read_scope_{runtime_};
  TaskScope late_transaction_scope_{runtime_};
};

}  // namespace pinkv
