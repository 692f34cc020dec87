#include "admin/node_probe.h"

#include <utility>

#include "admin/admin_client.h"
#include "admin/node_report.h"

namespace pinkv {
namespace {

constexpr Duration kTimeoutPerHop = 750ms;

}  // namespace

Task<Status> SendProbe(NodeLoop& loop, std::vector<std::string> path) {
  const auto& nodes = loop.cluster.view()->nodes;
  if (!nodes.contains(path.front())) {
    co_return MakeError(ErrorCode::kNotFound, "no node named {:?} is registered", path.front());
  }
  const NodeRecord node = nodes.at(path.front()).record;
  if (node.format_level < kVersion03FormatLevel) {
    CO_RETURN_IF_ERROR(co_await FetchNodeReport(loop.runtime, node, loop.GetNodeCredentials()));
    co_return {};
  }
  const Duration timeout = kTimeoutPerHop * std::ssize(path);
  path.insert(path.begin(), "probe");
  CO_RETURN_IF_ERROR(co_await CallAdminCommand(loop.runtime, node.seed_endpoint, std::move(path),
                                               timeout, loop.GetNodeCredentials()));
  co_return {};
}

Task<Status> AnswerProbe(NodeLoop& loop, std::vector<std::string> path) {
  if (path.front() != loop.node.info.name) {
    co_return MakeError(ErrorCode::kNotFound, "the probe is for node {:?}, but this is {:?}",
                        path.front(), loop.node.info.name);
  }
  co_await loop.CallOnAllLoops<Status>([](NodeLoop& /*loop*/) -> Task<Status> { co_return {}; });
  path.erase(path.begin());
  if (path.empty()) co_return {};
  co_return co_await SendProbe(loop, std::move(path));
}

}  // namespace pinkv
