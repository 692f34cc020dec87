// Logs in to etcd once per process. Each login costs etcd a bcrypt hash, which it computes even if
// the caller has gone, so a login outlives its caller's timeout and is repeated only after a delay.
#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "cluster/metadata/etcd_latency.h"
#include "runtime/async/runtime.h"
#include "runtime/async/task_scope.h"
#include "runtime/security/secret.h"
#include "runtime/security/tls_context.h"

namespace pinkv {

// Shared by the event loops of a process. Only EtcdLogin uses it.
struct EtcdLoginState {
  std::mutex mutex;
  std::optional<std::string> token;  // An empty string if none is needed.
  Status last_status;
  bool is_running = false;
  Duration backoff{};
  MonotonicTime next_login_time;
};

// Copies share one token.
struct EtcdCredentials {
  SharedTlsContext tls;
  std::string user;  // If empty, requests carry no token.
  Secret password;
  std::shared_ptr<EtcdLoginState> login_state = std::make_shared<EtcdLoginState>();
};

// Each is a minimum, which grows while etcd is slow. Copies share what they have measured.
struct EtcdTimeouts {
  Duration connect = 1s;
  Duration request = 2s;
  // After this long without an event, a watch checks whether it has missed one.
  Duration watch_silence = 2s;
  // Limits each read that looks for a working member. A transaction is preceded by such a read if
  // the last response is older than this, which holds whenever a failover starts.
  Duration probe = 300ms;
  std::shared_ptr<EtcdLatencies> latencies = std::make_shared<EtcdLatencies>();
};

// The token has expired, or predates a change of the users or the enabling of authentication.
bool IsTokenRejected(const Error& error);
// The error of a call that failed at `endpoint`: kTimeout or kUnavailable.
Error MakeEtcdError(const Endpoint& endpoint, const Error& cause);

// Belongs to one event loop.
class EtcdLogin {
 public:
  // The arguments outlive this object. `endpoints` is in order of preference, which may change.
  EtcdLogin(Runtime& runtime, const std::vector<Endpoint>& endpoints, const EtcdTimeouts& timeouts,
            const EtcdCredentials& credentials);
  ~EtcdLogin();

  // An empty string if no token is needed. Waits a few seconds for a login.
  Task<Result<std::string>> AcquireToken();
  // The same without waiting.
  std::optional<std::string> FindToken() const;
  // Has no effect if `token` has been replaced.
  void DiscardToken(const std::string& token);
  // Logs in and reads a key. Fails with kInvalidArgument if a member rejects the credentials, and
  // with another code if none answers.
  Task<Status> CheckCredentials();

 private:
  // Starts a login if one is due. Returns nullopt if the caller should wait.
  std::optional<Result<std::string>> PollLogin();
  Task<> RunLogin();
  // Asks a further member whenever one fails or is slow. The first token wins.
  Task<Result<std::string>> LogInAtAnyMember();
  Task<Result<std::string>> LogInAtMember(Endpoint endpoint);
  // Uses `token` regularly on every member, and replaces it once one rejects it.
  Task<> RefreshToken(std::string token);
  // The cheapest request that needs the permissions of a node.
  Task<Result<std::string>> ReadPrefixKey(Endpoint endpoint, std::string token);
  // Sends one request on a new connection, and returns the body of the response.
  Task<Result<std::string>> CallMember(Endpoint endpoint, std::string_view path,
                                       std::string request, std::string token, Duration timeout);

  Runtime& runtime_;
  const std::vector<Endpoint>& endpoints_;
  const EtcdTimeouts& timeouts_;
  const EtcdCredentials& credentials_;
  EtcdLoginState& state_;
  bool is_running_login_ = false;
  bool was_password_hashed_ = false;  // By a member, in the last login.
  TaskScope scope_;
};

}  // namespace pinkv
