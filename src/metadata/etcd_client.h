// The MetadataStore of a real etcd cluster, through the JSON gateway of etcd 3.4 or later.
//
// Invariant: a transaction is sent at most once. A second attempt could fail its own conditions and
// report kConflict, which means "nothing was written", for a write that took effect.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "io/runtime.h"
#include "metadata/metadata_store.h"

namespace pinkv {

class HttpConnection;

// Parses "http://HOST:PORT[,http://HOST:PORT...]". The scheme is optional.
Result<std::vector<Endpoint>> ParseEtcdUrls(std::string_view urls);

struct EtcdTimeouts {
  Duration connect = 1s;
  Duration request = 2s;
  // After this long without an event, a watch checks whether it has missed one.
  Duration watch_silence = 2s;
};

// Uses one endpoint until it fails, then the next.
class EtcdClient final : public MetadataStore {
 public:
  // `endpoints` is not empty.
  EtcdClient(Runtime& runtime, std::vector<Endpoint> endpoints, EtcdTimeouts timeouts = {});
  ~EtcdClient() override;

  Task<Result<MetadataEntry>> Get(std::string key) override;
  Task<Result<MetadataSnapshot>> List(std::string prefix) override;
  Task<Result<Revision>> Commit(MetadataTransaction transaction) override;
  Task<Error> Watch(std::string prefix, Revision revision,
                    std::function<void(std::vector<MetadataEntry>)> deliver) override;

 private:
  // An idle connection, or else a new one to the first endpoint that accepts it.
  Task<Result<std::unique_ptr<HttpConnection>>> AcquireConnection();
  template <typename Response>
  Task<Result<Response>> ExchangeMessages(std::unique_ptr<HttpConnection> connection,
                                          std::string_view path, std::string_view request,
                                          Result<Response> (*decode)(std::string_view));
  Task<Result<MetadataSnapshot>> ReadRange(std::string request);
  // Watches on one connection, advancing `revision`. Succeeds if the watch should be reopened.
  Task<Status> StreamChanges(const std::string& prefix, Revision& revision,
                             const std::function<void(std::vector<MetadataEntry>)>& deliver);
  // Stops using `endpoint`, and returns the error for the caller.
  Error RecordFailure(const Endpoint& endpoint, const Error& cause);

  Runtime& runtime_;
  std::vector<Endpoint> endpoints_;  // The first one is in use.
  EtcdTimeouts timeouts_;
  std::vector<std::unique_ptr<HttpConnection>> idle_connections_;
  MonotonicTime last_response_time_;
};

}  // namespace pinkv
