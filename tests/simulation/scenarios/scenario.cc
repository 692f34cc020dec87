#include "simulation/scenarios/scenario.h"

#include <cstdlib>

#include "base/logging.h"
#include "node/admin/admin_client.h"
#include "server/commands/inline_collection.h"

namespace pinkv {
namespace {

CheckedClusterOptions PrepareScenario(std::string_view name, ClusterOptions options) {
  fmt::print(stderr, "scenario: {}\n", name);
  SetLogLevel(std::getenv("PINKV_SCENARIO_LOG") == nullptr ? LogLevel::kOff : LogLevel::kInfo);
  options.seed = ComputeChecksum(name);
  return {.cluster = std::move(options), .traffic = {.hash_tag_count = 2, .think_time = 40ms}};
}

}  // namespace

Task<Result<std::string>> SendCommand(Runtime& runtime, Endpoint endpoint,
                                      std::vector<std::string_view> command) {
  std::string requests;
  AppendRequest(requests, {"READONLY"});
  AppendRequest(requests, command);
  CO_ASSIGN_OR_RETURN(const auto socket, co_await runtime.network().Connect(std::move(endpoint)));
  socket->Send(requests);
  ReplyParser parser;
  CO_RETURN_IF_ERROR(co_await ReceiveReply(*socket, parser));
  CO_ASSIGN_OR_RETURN(const ReplyView reply, co_await ReceiveReply(*socket, parser));
  co_return reply.ToString();
}

Scenario::Scenario(std::string_view name, ClusterOptions options)
    : CheckedCluster(PrepareScenario(name, std::move(options))), source_shard_(GetOwner()) {
  WaitUntilSettled();
}

void Scenario::StartLoad() {
  StartClients();
  RunFor(1s);
}

void Scenario::RunUntilProbe(std::string_view probe, FaultInjector::ProbeAction action) {
  bool has_run = false;
  faults().RunAtProbe(probe, [&, action = std::move(action)](SimulatedNode& node) {
    action(node);
    has_run = true;
  });
  simulation().RunUntil([&] { return has_run; }, 1min);
  PINKV_CHECK(has_run, "no node reached {}{}", probe, DescribeState());
}

void Scenario::RequireEtcdForElections() {
  metadata().SetWritable(false);
  auto [record, revision] = GetView().shards.at(source_shard_);
  record.node_count = 0;
  MetadataTransaction transaction;
  AddSwap(transaction, record, revision);
  PINKV_CHECK(metadata().Commit(transaction));
  RunFor(20ms);
  metadata().SetWritable(true);
}

uint64_t Scenario::GetProbeCount(std::string_view probe) {
  const auto entry = simulation().probe_counts().find(probe);
  return entry == simulation().probe_counts().end() ? 0 : entry->second;
}

void Scenario::InjectFault(FaultKind kind, SimulatedNode& node, Duration duration) {
  const bool is_injected = faults().Inject(kind, node, duration);
  PINKV_CHECK(is_injected, "cannot inject {} on {}", GetName(kind), node.name());
}

std::string Scenario::MakeKey(std::string_view suffix) {
  return traffic().hash_tags().front().text + std::string(suffix);
}

void Scenario::RequestMigration() {
  SubmitAdminCommand(
      {"migrate", std::to_string(slot().value), std::to_string(target_shard().value)});
}

void Scenario::SubmitAdminCommand(std::vector<std::string> arguments) {
  const size_t operation_count = GetView().operations.size();
  const SpawnedTask call(client_machine(),
                         CallAdminCommand(client_machine(), nodes().front().GetSeedEndpoint(),
                                          std::move(arguments), 5s));
  const bool is_created =
      simulation().RunUntil([&] { return GetView().operations.size() > operation_count; }, 5s);
  PINKV_CHECK(is_created, "the request created no operation{}", DescribeState());
}

SimulatedNode& Scenario::FindReplicaNode() {
  const ShardRecord& shard = GetShard(source_shard_);
  return GetNode(shard.members[shard.members.front().copy == shard.primary ? 1 : 0].node);
}

SimulatedNode& Scenario::FindSpareNode() {
  const auto node = std::ranges::find_if(nodes(), [&](const SimulatedNode& candidate) {
    return candidate.FindCopy(source_shard_) == nullptr;
  });
  PINKV_CHECK(node != nodes().end(), "every node has a copy of shard {}", source_shard_);
  return *node;
}

std::string Scenario::CallCopy(SimulatedNode& node, ShardId shard,
                               const std::vector<std::string>& command) {
  Endpoint endpoint = GetShard(shard).FindMember(node.FindCopy(shard)->id)->GetClientEndpoint();
  const Result<std::string> reply = simulation().RunTask(
      client_machine(),
      SendCommand(client_machine(), std::move(endpoint), {command.begin(), command.end()}));
  PINKV_CHECK(reply, "{}: {}", command.front(), reply.error());
  return *reply;
}

std::string Scenario::CallPrimary(const std::vector<std::string>& command) {
  const ShardId shard = GetView().FindSlotOwner(ComputeSlot(command.at(1))).value();
  return CallCopy(GetPrimaryNode(shard), shard, command);
}

void Scenario::CreateSortedSet(const std::string& key, size_t member_count) {
  PINKV_CHECK(member_count > kMaxInlineMembers);
  std::vector<std::string> command = {"ZADD", key};
  for (size_t index = 0; index < member_count; ++index) {
    command.insert(command.end(), 2, std::to_string(index));
  }
  const std::string reply = CallPrimary(command);
  PINKV_CHECK(reply == std::to_string(member_count), "ZADD replied {}", reply);
}

}  // namespace pinkv
