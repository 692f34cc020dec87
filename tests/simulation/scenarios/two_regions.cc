#include "simulation/scenarios/two_regions.h"

namespace pinkv {
namespace {

void AppendLeaves(const ReplyView& reply, Strings& leaves) {
  if (reply.type() != ReplyType::kArray) {
    leaves.emplace_back(reply.type() == ReplyType::kNull ? "null" : reply.text());
    return;
  }
  for (size_t index = 0; index < reply.size(); ++index) AppendLeaves(reply[index], leaves);
}

Task<Result<Strings>> FetchLeaves(Runtime& runtime, Endpoint endpoint, Strings command) {
  std::string request;
  AppendRequest(request, std::vector<std::string_view>(command.begin(), command.end()));
  CO_ASSIGN_OR_RETURN(const auto socket, co_await runtime.network().Connect(std::move(endpoint)));
  socket->Send(request);
  ReplyParser parser;
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
  Strings leaves;
  AppendLeaves(reply, leaves);
  co_return leaves;
}

// Without the times that a stream's consumers report relative to now.
std::string DescribeKey(Scenario& cluster, ShardId shard, const std::string& key) {
  const auto call = [&](Strings command) { return CallShard(cluster, shard, std::move(command)); };
  std::string type = call({"TYPE", key}).at(0);
  Strings content;
  if (type == "string") content = call({"GET", key});
  if (type == "list") content = call({"LRANGE", key, "0", "-1"});
  if (type == "zset") content = call({"ZRANGE", key, "0", "-1", "WITHSCORES"});
  if (type == "set") std::ranges::sort(content = call({"SMEMBERS", key}));
  if (type == "hash") {
    const Strings pairs = call({"HGETALL", key});
    Strings command = {"HPEXPIRETIME", key, "FIELDS", std::to_string(pairs.size() / 2)};
    for (size_t index = 0; index + 1 < pairs.size(); index += 2) command.push_back(pairs[index]);
    const Strings deadlines = call(command);
    for (size_t index = 0; index < std::min(deadlines.size(), pairs.size() / 2); ++index) {
      content.push_back(pairs[2 * index] + "=" + pairs[2 * index + 1] + "@" + deadlines[index]);
    }
    std::ranges::sort(content);
  }
  if (type == "stream") {
    content = call({"XRANGE", key, "-", "+"});
    const Strings groups = call({"XINFO", "GROUPS", key});
    type += fmt::format(" with groups [{}]", fmt::join(groups, " "));
  }
  return fmt::format("{} of {} words with checksum {} until {}", type, content.size(),
                     ComputeChecksum(Encode(content)), call({"PEXPIRETIME", key}).at(0));
}

}  // namespace

Strings CallShard(Scenario& cluster, ShardId shard, Strings command) {
  const ShardRecord& record = cluster.GetShard(shard);
  SimulatedMachine& machine = cluster.client_machine();
  return cluster.simulation()
      .RunTask(machine, FetchLeaves(machine, record.FindMember(record.primary)->GetClientEndpoint(),
                                    std::move(command)))
      .value_or(Strings{"unreachable"});
}

std::map<std::string, std::string> DescribeKeys(Scenario& cluster) {
  std::map<std::string, std::string> keys;
  std::vector<ShardId> shards;
  for (const auto& [shard, entry] : cluster.GetView().shards) shards.push_back(shard);
  for (const ShardId shard : shards) {
    for (const std::string& key : CallShard(cluster, shard, {"KEYS", "*"})) {
      keys[key] = DescribeKey(cluster, shard, key);
    }
  }
  return keys;
}

}  // namespace pinkv
