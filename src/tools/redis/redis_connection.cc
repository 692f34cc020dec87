#include "tools/redis/redis_connection.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "runtime/async/combinators.h"
#include "runtime/security/tls_socket.h"

namespace pinkv {
namespace {

constexpr std::string_view kTransientErrorCodes[] = {
    "ASK", "BUSY", "CLUSTERDOWN", "LOADING", "MOVED", "MASTERDOWN", "NOMASTERLINK", "TRYAGAIN"};

std::unexpected<Error> AddEndpoint(const Endpoint& endpoint, const Error& error) {
  return MakeError(error.code, "{}: {}", endpoint.ToString(), error);
}

}  // namespace

Task<Result<RedisConnection>> RedisConnection::Open(Runtime& runtime, Endpoint endpoint,
                                                    ClientCredentials credentials) {
  auto socket = co_await WithTimeout(runtime, kConnectTimeout,
                                     ConnectSocket(runtime, endpoint, credentials.tls));
  if (!socket) {
    co_return socket.error().code == ErrorCode::kTimeout ? AddEndpoint(endpoint, socket.error())
                                                         : std::unexpected(socket.error());
  }
  RedisConnection connection(runtime, endpoint, std::move(*socket));
  if (credentials.password.empty()) co_return connection;
  connection.set_receive_timeout(kConnectTimeout);
  const Result<ReplyView> reply =
      co_await connection.Call({"AUTH", credentials.user, credentials.password.RevealValue()});
  if (!reply) {
    if (IsTransientError(reply.error())) co_return std::unexpected(reply.error());
    co_return AddEndpoint(endpoint, {ErrorCode::kUnauthenticated, reply.error().message});
  }
  connection.set_receive_timeout(kDefaultReceiveTimeout);
  co_return connection;
}

void RedisConnection::Send(std::span<const std::string_view> arguments) {
  request_.clear();
  AppendRequest(request_, arguments);
  socket_->Send(request_);
}

Task<Status> RedisConnection::ReceiveBytes() {
  const Status status = co_await WithTimeout(*runtime_, receive_timeout_, socket_->Receive());
  if (status || status.error().code != ErrorCode::kTimeout) co_return status;
  co_return AddEndpoint(endpoint_, status.error());
}

Task<Result<ReplyView>> RedisConnection::ReceiveReply() {
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::optional<ReplyView> reply, parser_.Parse(socket_->input()));
    if (reply) {
      socket_->Consume(parser_.encoded_size());
      co_return *reply;
    }
    CO_RETURN_IF_ERROR(co_await ReceiveBytes());
  }
}

Task<Result<ReplyView>> RedisConnection::ReceiveSuccess() {
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply());
  CO_RETURN_IF_ERROR(CheckReply(reply));
  co_return reply;
}

Task<Result<ReplyView>> RedisConnection::Call(std::span<const std::string_view> arguments) {
  Send(arguments);
  return ReceiveSuccess();
}

Error ClassifyErrorReply(std::string_view text) {
  const std::string_view name = text.substr(0, text.find(' '));
  ErrorCode code = ErrorCode::kUserError;
  if (name == "NOAUTH" || name == "WRONGPASS") code = ErrorCode::kUnauthenticated;
  if (name == "NOPERM") code = ErrorCode::kPermissionDenied;
  if (std::ranges::count(kTransientErrorCodes, name) > 0) code = ErrorCode::kUnavailable;
  return {code, std::string(text)};
}

Status CheckReply(ReplyView reply) {
  if (reply.type() != ReplyType::kError) return {};
  return std::unexpected(ClassifyErrorReply(reply.text()));
}

std::optional<std::string_view> FindInfoField(std::string_view info, std::string_view name) {
  for (const auto part : std::views::split(info, '\n')) {
    std::string_view line(part.begin(), part.end());
    if (line.ends_with('\r')) line.remove_suffix(1);
    if (line.starts_with(name) && line.substr(name.size()).starts_with(':')) {
      return line.substr(name.size() + 1);
    }
  }
  return std::nullopt;
}

}  // namespace pinkv
