#include "cluster/metadata/http_connection.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "cluster/metadata/etcd_messages.h"

namespace pinkv {
namespace {

namespace http = boost::beast::http;

constexpr uint64_t kMaxBufferedBytes = 64 * kMiB;
constexpr size_t kMaxQuotedBytes = 200;

}  // namespace

void HttpConnection::SendRequest(std::string_view method, std::string_view path,
                                 std::string_view body, std::string_view token) {
  idle_scope_.CancelAll();
  // A stream has no total limit; ReceiveAndParse bounds what is buffered.
  parser_.emplace().body_limit(std::numeric_limits<uint64_t>::max());
  const std::string authorization =
      token.empty() ? "" : fmt::format("Authorization: {}\r\n", token);
  // With Hasleader, a member without a leader rejects requests and ends watches instead of hanging.
  // Without Accept, etcd runs a request that has no token as the user in its own certificate.
  socket_->Send(fmt::format(
      "{} {} HTTP/1.1\r\nHost: {}\r\nContent-Type: application/json\r\n"
      "Accept: application/json\r\nGrpc-Metadata-Hasleader: true\r\n{}Content-Length: {}\r\n\r\n{}",
      method, path, endpoint_.ToString(), authorization, body.size(), body));
}

Task<Result<std::string>> HttpConnection::ReceiveBody() {
  while (!parser_->is_done()) CO_RETURN_IF_ERROR(co_await ReceiveAndParse());
  if (parser_->keep_alive() && socket_->input().empty()) idle_scope_.Spawn(WaitForClose());
  co_return std::move(parser_->get().body());
}

Task<Result<std::string>> HttpConnection::ReceiveLine() {
  std::string& body = parser_->get().body();
  while (!body.contains('\n')) {
    if (parser_->is_done()) co_return MakeError(ErrorCode::kUnavailable, "the stream ended");
    CO_RETURN_IF_ERROR(co_await ReceiveAndParse());
  }
  std::string line = body.substr(0, body.find('\n'));
  body.erase(0, line.size() + 1);
  co_return line;
}

Task<Status> HttpConnection::ReceiveAndParse() {
  CO_RETURN_IF_ERROR(co_await socket_->Receive());
  while (!parser_->is_done() && !socket_->input().empty()) {
    const std::string_view input = socket_->input();
    const uint64_t announced_size =
        parser_->is_header_done() ? parser_->content_length().value_or(0) : 0;
    if (std::max(announced_size, parser_->get().body().size() + input.size()) > kMaxBufferedBytes) {
      co_return MakeError(ErrorCode::kUnavailable, "the HTTP response exceeds {} bytes",
                          kMaxBufferedBytes);
    }
    boost::system::error_code error;
    socket_->Consume(parser_->put(boost::asio::const_buffer(input.data(), input.size()), error));
    if (error == http::error::need_more) break;
    if (error) {
      co_return MakeError(ErrorCode::kUnavailable, "malformed HTTP response: {}", error.message());
    }
  }
  const auto& response = parser_->get();
  // The gateway's own errors are JSON objects.
  if (parser_->is_done() && response.result() == http::status::not_found &&
      !response.body().starts_with('{')) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "HTTP status 404: the JSON gateway is off; run etcd 3.4 or later with "
                        "--enable-grpc-gateway, or `enable-grpc-gateway: true` in its "
                        "configuration file");
  }
  if (parser_->is_done() && response.result() != http::status::ok) {
    co_return MakeError(DecodeErrorCode(response.body()), "HTTP status {}: {:?}",
                        response.result_int(), response.body().substr(0, kMaxQuotedBytes));
  }
  co_return {};
}

Task<> HttpConnection::WaitForClose() { (void)co_await socket_->Receive(); }

}  // namespace pinkv
