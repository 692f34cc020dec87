// A keep-alive HTTP/1.1 connection to etcd's JSON gateway, with one request at a time.
#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/async/runtime.h"
#include "runtime/async/task_scope.h"

namespace pinkv {

// An HTTP error has the code of DecodeErrorCode, and any other failure is kUnavailable. The
// connection is then discarded.
class HttpConnection {
 public:
  HttpConnection(Executor& executor, Endpoint endpoint, std::unique_ptr<Socket> socket)
      : endpoint_(std::move(endpoint)),
        socket_(std::move(socket)),
        open_time_(executor.Now()),
        idle_scope_(executor) {}

  const Endpoint& endpoint() const { return endpoint_; }
  MonotonicTime open_time() const { return open_time_; }

  // `token` is empty if the request is not authenticated.
  void SendPost(std::string_view path, std::string_view body, std::string_view token) {
    SendRequest("POST", path, body, token);
  }
  void SendGet(std::string_view path) { SendRequest("GET", path, /*body=*/"", /*token=*/""); }
  // Waits for the whole response. A status other than 200 is an error. Cancelling it loses no
  // bytes.
  Task<Result<std::string>> ReceiveBody();
  // What has arrived of the body, after ReceiveBody has failed.
  std::string_view error_body() const { return parser_->get().body(); }
  // The next line of a streamed response. Cancelling it loses no bytes.
  Task<Result<std::string>> ReceiveLine();

  // True from the end of ReceiveBody until the next request, or until the server closes.
  bool is_reusable() const { return !idle_scope_.empty(); }

 private:
  void SendRequest(std::string_view method, std::string_view path, std::string_view body,
                   std::string_view token);
  Task<Status> ReceiveAndParse();
  Task<> WaitForClose();

  Endpoint endpoint_;
  std::unique_ptr<Socket> socket_;
  MonotonicTime open_time_;
  std::optional<boost::beast::http::response_parser<boost::beast::http::string_body>> parser_;
  TaskScope idle_scope_;
};

}  // namespace pinkv
