// A pipelined client connection to one RESP server: Redis, Valkey or a client port of pinkv.
#pragma once

#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "server/resp/client_login.h"
#include "server/resp/reply_parser.h"

namespace pinkv {

// The CLIENT SETNAME of an import's replica connections.
inline constexpr std::string_view kImportClientName = "pinkv-import";

// kUnavailable, kTimeout and kMalformed mean that the connection must be discarded.
class RedisConnection {
 public:
  static constexpr Duration kConnectTimeout = 5s;
  static constexpr Duration kDefaultReceiveTimeout = 30s;

  // Fails with kUnauthenticated if the server refuses the password.
  static Task<Result<RedisConnection>> Open(Runtime& runtime, Endpoint endpoint,
                                            ClientCredentials credentials);

  const Endpoint& endpoint() const { return endpoint_; }
  Socket& socket() const { return *socket_; }
  // The longest time for which a receive waits without getting any byte.
  void set_receive_timeout(Duration timeout) { receive_timeout_ = timeout; }

  void Send(std::span<const std::string_view> arguments);
  void Send(std::initializer_list<std::string_view> arguments) {
    Send(std::span(arguments.begin(), arguments.size()));
  }
  // `requests` come from AppendRequest.
  void SendEncoded(std::string_view requests) { socket_->Send(requests); }

  // Waits until socket().input() has grown.
  Task<Status> ReceiveBytes();
  // An error reply is a successful result. The reply is valid until the next receive.
  Task<Result<ReplyView>> ReceiveReply();
  // ReceiveReply, but an error reply fails: see ClassifyErrorReply.
  Task<Result<ReplyView>> ReceiveSuccess();
  // Sends at once, and returns ReceiveSuccess. No earlier reply may be outstanding.
  Task<Result<ReplyView>> Call(std::span<const std::string_view> arguments);
  Task<Result<ReplyView>> Call(std::initializer_list<std::string_view> arguments) {
    return Call(std::span(arguments.begin(), arguments.size()));
  }

 private:
  RedisConnection(Runtime& runtime, Endpoint endpoint, std::unique_ptr<Socket> socket)
      : runtime_(&runtime), endpoint_(std::move(endpoint)), socket_(std::move(socket)) {}

  Runtime* runtime_;
  Endpoint endpoint_;
  std::unique_ptr<Socket> socket_;
  ReplyParser parser_;
  Duration receive_timeout_ = kDefaultReceiveTimeout;
  std::string request_;
};

// The message is `text`. The code is kUnauthenticated for NOAUTH
// and WRONGPASS, kPermissionDenied for NOPERM, kUnavailable for a redirection or a condition that
// passes, such as LOADING or CLUSTERDOWN, and otherwise kUserError.
Error ClassifyErrorReply(std::string_view text);
// Fails with that error if `reply` is one.
Status CheckReply(ReplyView reply);

// True if an operation that failed with `error` may succeed on a new connection.
inline bool IsTransientError(const Error& error) {
  return error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kTimeout;
}

// The value of the line "`name`:value" in a reply to INFO.
std::optional<std::string_view> FindInfoField(std::string_view info, std::string_view name);

}  // namespace pinkv
