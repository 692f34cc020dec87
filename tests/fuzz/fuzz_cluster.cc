#include "fuzz/fuzz_cluster.h"

#include "base/logging.h"
#include "server/commands/inline_collection.h"
#include "server/resp/reply_parser.h"

namespace pinkv {
namespace {

constexpr Duration kReplyTimeout = 1s;

ClusterOptions MakeOptions(uint32_t shard_count) {
  SetLogLevel(LogLevel::kOff);
  ClusterOptions options{.node_count = 3, .shard_count = shard_count};
  options.node.segment_size_bytes = 64 * kKiB;
  return options;
}

Task<Status> ExchangeRequests(Runtime& runtime, Endpoint endpoint,
                              const std::vector<FuzzRequest>& requests) {
  CO_ASSIGN_OR_RETURN(const auto socket, co_await runtime.network().Connect(endpoint));
  std::string encoded;
  for (const FuzzRequest& request : requests) {
    AppendRequest(encoded, std::vector<std::string_view>(request.begin(), request.end()));
  }
  socket->Send(encoded);
  ReplyParser parser;
  for (size_t index = 0; index < requests.size(); ++index) {
    CO_RETURN_IF_ERROR(co_await ReceiveReply(*socket, parser));
  }
  co_return {};
}

}  // namespace

FuzzCluster::FuzzCluster(uint32_t shard_count) : SimulatedCluster(MakeOptions(shard_count)) {
  WaitUntilSettled();
}

Status FuzzCluster::ExecuteRequests(const std::vector<FuzzRequest>& requests) {
  const ShardRecord& shard = GetShard(ShardId{0});
  const Endpoint primary = shard.FindMember(shard.primary)->GetClientEndpoint();
  SimulatedMachine& machine = client_machine();
  return simulation().RunTask(
      machine, WithTimeout(machine, kReplyTimeout, ExchangeRequests(machine, primary, requests)));
}

Status FuzzCluster::WriteKeys(int version) {
  const std::string number = std::to_string(version);
  const std::string previous = std::to_string(version - 1);
  std::vector<FuzzRequest> requests = {
      {"set", "{b}string", "value" + number}, {"incr", "{b}counter"},
      {"set", "{b}" + number, number},        {"del", "{b}" + previous},
      {"hset", "{b}hash", number, "1"},       {"sadd", "{b}set", number},
      {"rpush", "{b}list", number},           {"zadd", "{b}zset", number, number},
      {"expire", "{b}HASH", "100000"}};
  for (const std::string& member :
       {std::string(kMaxInlineBytes, 'm'), std::string("a"), std::string("b"), number}) {
    requests.push_back({"hset", "{b}HASH", member, number});
    requests.push_back({"rpush", "{b}LIST", member});
    requests.push_back({"sadd", "{b}SET", member});
    requests.push_back({"zadd", "{b}ZSET", number, member});
  }
  requests.push_back({"zrem", "{b}ZSET", previous});
  return ExecuteRequests(requests);
}

}  // namespace pinkv
