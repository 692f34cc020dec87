#include "node/admin/monitoring_server.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>

#include "node/admin/metrics.h"
#include "runtime/async/pending_connections.h"

namespace pinkv {
namespace {

namespace http = boost::beast::http;

constexpr size_t kMaxConnections = 64;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kLoopTimeout = 2s;

struct Response {
  std::string_view status;
  std::string body;
};

Task<Response> BuildMetrics(NodeLoop& loop) {
  const NodeReport report = co_await CollectNodeReport(loop);
  NodeState& node = loop.node;
  NodeResources resources{.resident_bytes = node.resident_bytes,
                          .memory_limit_bytes = node.info.memory_limit_bytes,
                          .log_write_limit = node.scheduler.GetLogWriteLimit().value_or(0),
                          .unhealthy_counts = node.conditions.GetUnhealthyCounts(),
                          .cold_read_cap = node.read_load.GetLoad(loop.runtime.Now()).cap};
  resources.stolen_cpu_ratio = node.stolen_cpu_ratio;
  resources.pacing = node.scheduler.GetStatistics(loop.runtime);
  resources.activity = co_await CollectNodeActivity(loop, /*includes_hot_spots=*/false);
  co_return Response{"200 OK", FormatMetrics(report, *loop.cluster.view(), resources)};
}

// One line for each reason why the node is not ready. A learner is expected not to serve.
std::string ListReadinessProblems(const NodeLoop& loop, const NodeReport& report) {
  const ClusterView& view = *loop.cluster.view();
  std::string problems;
  if (loop.is_stopping) problems += "the node is stopping\n";
  if (view.revision == 0) problems += "the node has not reached etcd\n";
  for (const CopyReport& copy : report.copies) {
    const auto shard = view.shards.find(copy.shard);
    const Member* member =
        shard == view.shards.end() ? nullptr : shard->second.record.FindMember(copy.id);
    const bool is_open = copy.id != CopyId{};
    if (!is_open || (member != nullptr && member->is_voter && !copy.is_serving)) {
      problems += fmt::format("shard {}: {}\n", copy.shard, copy.detail);
    }
  }
  return problems;
}

std::string FormatConditions(const NodeReport& report, Severity severity) {
  std::string lines;
  for (const ConditionReport& condition : report.conditions) {
    if (condition.severity != severity) continue;
    lines += fmt::format("{}{}{}: {}\n", severity == Severity::kWarning ? "warning: " : "",
                         condition.shard ? fmt::format("shard {}: ", *condition.shard) : "",
                         condition.name, condition.detail);
  }
  return lines;
}

Task<Response> CheckHealth(NodeLoop& loop, bool includes_conditions) {
  const auto collect_report = [&]() -> Task<Result<NodeReport>> {
    co_return co_await CollectNodeReport(loop);
  };
  const auto report = co_await WithTimeout(loop.runtime, kLoopTimeout, collect_report());
  std::string problems =
      report ? ListReadinessProblems(loop, *report)
             : fmt::format("an event loop did not answer within {} s\n", kLoopTimeout / 1s);
  std::string warnings;
  if (report && includes_conditions) {
    problems += FormatConditions(*report, Severity::kUnhealthy);
    warnings = FormatConditions(*report, Severity::kWarning);
  }
  if (problems.empty()) co_return Response{"200 OK", "ok\n" + warnings};
  co_return Response{"503 Service Unavailable", problems + warnings};
}

Task<Result<Response>> AnswerRequest(NodeLoop& loop, Socket& socket,
                                     PendingConnections::Predicate& is_identified) {
  http::request_parser<http::empty_body> parser;  // Limits the header to 8 KiB.
  while (!parser.is_header_done()) {
    CO_RETURN_IF_ERROR(co_await socket.Receive());
    boost::beast::error_code error;
    socket.Consume(parser.put(boost::asio::buffer(socket.input()), error));
    if (error && error != http::error::need_more)
      co_return Response{"400 Bad Request", error.message() + "\n"};
  }
  is_identified = [] { return true; };
  const std::string_view target = parser.get().target();
  const std::string_view path = target.substr(0, target.find('?'));
  if (parser.get().method() == http::verb::get) {
    if (path == "/metrics") co_return co_await BuildMetrics(loop);
    if (path == "/health") co_return co_await CheckHealth(loop, /*includes_conditions=*/true);
    if (path == "/ready") co_return co_await CheckHealth(loop, /*includes_conditions=*/false);
  }
  co_return Response{"404 Not Found", "expected GET /metrics, /health or /ready\n"};
}

Task<Status> ServeRequest(NodeLoop& loop, Socket& socket,
                          PendingConnections::Predicate& is_identified) {
  CO_ASSIGN_OR_RETURN(const Response response, co_await AnswerRequest(loop, socket, is_identified));
  socket.Send(
      fmt::format("HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4; "
                  "charset=utf-8\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
                  response.status, response.body.size(), response.body));
  co_return co_await socket.WaitForOutput(0);
}

Task<> ServeConnection(NodeLoop& loop, std::unique_ptr<Socket> socket,
                       PendingConnections::Predicate& is_identified) {
  (void)co_await WithTimeout(loop.runtime, kRequestTimeout,
                             ServeRequest(loop, *socket, is_identified));
}

}  // namespace

Task<> ServeMonitoring(NodeLoop& loop, Listener& listener) {
  PendingConnections connections(loop.runtime, kMaxConnections);
  while (true) {
    if (auto socket = co_await listener.Accept()) {
      co_await connections.Add([&](PendingConnections::Predicate& is_identified) {
        return ServeConnection(loop, std::move(*socket), is_identified);
      });
    } else {
      co_await loop.runtime.Sleep(100ms);
    }
  }
}

}  // namespace pinkv
