// Repair, resharding, scrubbing and the recovery of a shard that cannot seal.
#include <gmock/gmock.h>

#include "node/admin/admin_client.h"
#include "simulation/scenarios/scenario.h"

namespace pinkv {
namespace {

constexpr ShardId kShard{0};

// Sends the commands at the same instant, each to another node.
void SendConcurrently(Scenario& scenario, const std::vector<std::vector<std::string>>& commands) {
  SimulatedMachine& machine = scenario.client_machine();
  const auto send_command = [&](size_t index) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await CallAdminCommand(machine, scenario.nodes()[index].GetSeedEndpoint(),
                                                 commands[index], 10s));
    co_return {};
  };
  const Status status = scenario.simulation().RunTask(
      machine, RunConcurrently(machine, commands.size(), commands.size(), send_command));
  EXPECT_TRUE(status) << status.error().message;
}

std::vector<OperationState> ListStates(Scenario& scenario, OperationType type) {
  std::vector<OperationState> states;
  for (const auto& [id, operation] : scenario.GetView().operations) {
    if (operation.record.type == type) states.push_back(operation.record.state);
  }
  return states;
}

TEST(ReshardingScenario, ConcurrentRemovalsFinish) {
  using enum OperationState;
  for (const auto& [second_shard, expected] : {std::pair("0", kSucceeded), {"1", kFailed}}) {
    Scenario scenario(fmt::format("removal of shards 0 and {}", second_shard));
    scenario.StartLoad();
    scenario.metadata().faults() = {.min_latency = 20ms, .max_latency = 20ms};
    SendConcurrently(scenario, {{"remove-shard", "0"}, {"remove-shard", second_shard}});
    scenario.HealAndCheckConvergence();
    EXPECT_THAT(ListStates(scenario, OperationType::kRemoveShard),
                testing::ElementsAre(kSucceeded, expected));
    EXPECT_EQ(scenario.GetView().shards.size(), 1);
  }
}

TEST(ReshardingScenario, EmptyShardStaysUntilItsRemovalIsAdmitted) {
  Scenario scenario("removal of the only shard with slots, then of an empty one",
                    {.shard_count = 1});
  scenario.StartLoad();
  scenario.SubmitAdminCommand({"add-shard"});
  scenario.HealAndCheckConvergence();
  scenario.metadata().faults() = {.min_latency = 500ms, .max_latency = 500ms};
  // As from two nodes whose views lack each other's request.
  Versioned<OperationCounterRecord> counter = scenario.GetView().operation_counter;
  MetadataTransaction transaction;
  for (const ShardId shard : {ShardId{0}, ShardId{1}}) {
    const OperationRecord removal{.id = {++counter.record.last_id.value},
                                  .type = OperationType::kRemoveShard,
                                  .shard = shard};
    AddSwap(transaction, removal, 0);
  }
  AddSwap(transaction, counter.record, counter.revision);
  ASSERT_TRUE(scenario.metadata().Commit(transaction));
  scenario.RunFor(10s);
  scenario.metadata().faults() = {};
  scenario.HealAndCheckConvergence();
  EXPECT_THAT(ListStates(scenario, OperationType::kRemoveShard),
              testing::ElementsAre(OperationState::kSucceeded, OperationState::kFailed));
}

TEST(ReshardingScenario, RemovalDoesNotWaitForAMigrationIntoItsShard) {
  Scenario scenario("migration into a shard that is being removed");
  scenario.StartLoad();
  const std::string shard = std::to_string(scenario.source_shard().value);
  scenario.SubmitAdminCommand({"remove-shard", shard});
  // As from a node whose view lacks the removal.
  OperationRecord migration{
      .type = OperationType::kMigration, .shard = scenario.source_shard(), .slots = SlotSet::All()};
  Versioned<OperationCounterRecord> counter = scenario.GetView().operation_counter;
  migration.id = {++counter.record.last_id.value};
  MetadataTransaction transaction;
  AddSwap(transaction, migration, 0);
  AddSwap(transaction, counter.record, counter.revision);
  ASSERT_TRUE(scenario.metadata().Commit(transaction));
  scenario.HealAndCheckConvergence();
  EXPECT_TRUE(scenario.GetView().IsShardRemoved(scenario.source_shard()));
}

TEST(RepairScenario, ThirdCopyIsRestoredWhenItsReceiverIsLostToo) {
  for (const char* step :
       {"node.copy_saved", "sync.downloading", "transfer.file_staged", "sync.installed"}) {
    ClusterOptions options{.node_count = 5, .shard_count = 1};
    options.node.repair_delay = 2s;
    Scenario scenario(fmt::format("loss of the receiver at {}", step), options);
    scenario.StartLoad();
    scenario.InjectFault(FaultKind::kEmptyDisk, scenario.GetPrimaryNode(kShard), 1h);
    scenario.RunUntilProbe(step, [&](SimulatedNode& receiver) {
      scenario.InjectFault(FaultKind::kPowerLoss, receiver, 1h);
    });
    scenario.WaitUntil("the other nodes have three copies", [&] { return scenario.IsHealthy(); });
    scenario.HealAndCheckConvergence();
  }
}

void CorruptValue(SimulatedNode& node, const std::string& value) {
  for (const auto& [path, size] : node.disk().ListFiles()) {
    const size_t offset = node.disk().ReadFile(path)->find(value.substr(0, 100));
    if (offset != std::string::npos && !path.ends_with(".log")) node.FlipBit(path, offset, 0);
  }
}

TEST(ScrubberScenario, RepairsDamageThatNoClientReadsWithoutEtcd) {
  for (const bool is_primary : {true, false}) {
    ClusterOptions options{.shard_count = 1};
    options.node.scrub_interval = 2s;
    Scenario scenario(is_primary ? "damaged primary" : "damaged replica", options);
    const std::string value(20'000, 'x');
    scenario.CallPrimary({"SET", "key", value});
    scenario.RunFor(3s);
    SimulatedNode& node = is_primary ? scenario.GetPrimaryNode(kShard) : scenario.FindReplicaNode();
    const CopyId damaged_copy = node.FindCopy(kShard)->id;
    CorruptValue(node, value);
    scenario.InjectFault(FaultKind::kEtcdOutage, node, 1h);
    scenario.WaitUntil(
        "the damaged file is gone",
        [&] { return scenario.GetProbeCount("repair.file_released") > 0; }, 10s);
    scenario.HealAndCheckConvergence();
    EXPECT_EQ(scenario.GetProbeCount("repair.damage_reported"), 1);
    EXPECT_EQ(node.FindCopy(kShard)->id, damaged_copy);
    EXPECT_EQ(scenario.CallCopy(node, kShard, {"STRLEN", "key"}), "20000");
  }
}

// The survivor has every write, so the checks of P1 still apply.
void StopOtherCopies(Scenario& scenario, const SimulatedNode& survivor, FaultKind kind) {
  scenario.StartLoad();
  scenario.StopClients();
  scenario.RunFor(5s);
  std::vector<Member> others = scenario.GetShard(kShard).members;
  std::erase_if(others, [&](const Member& member) { return member.node == survivor.name(); });
  for (const Member& member : others) scenario.InjectFault(kind, scenario.GetNode(member.node), 1h);
  scenario.RunFor(3s);
  SimulatedMachine& machine = scenario.client_machine();
  ASSERT_TRUE(scenario.simulation().RunTask(
      machine,
      CallAdminCommand(machine, survivor.GetSeedEndpoint(), {"disk-lost", others[0].node}, 10s)));
  scenario.RunFor(100ms);
}

TEST(RecoveryScenario, ShardRestartsFromItsLastReplicaAndIgnoresCopiesThatReturn) {
  for (const FaultKind kind : {FaultKind::kPowerLoss, FaultKind::kPause}) {
    for (const char* step :
         {"failover.reserved", "sync.downloading", "sync.installed", "failover.activated"}) {
      Scenario scenario(fmt::format("{} of two copies, crash at {}", GetName(kind), step),
                        {.node_count = 5, .shard_count = 1});
      const SimulatedNode& survivor = scenario.FindReplicaNode();
      StopOtherCopies(scenario, survivor, kind);
      bool has_crashed = false;
      scenario.faults().RunAtProbe(step, [&](SimulatedNode& node) {
        scenario.InjectFault(FaultKind::kCrash, node, 100ms);
        has_crashed = true;
      });
      const auto request_recovery = [&]() -> Task<> {
        SimulatedMachine& machine = scenario.client_machine();
        std::vector<std::string> command = {"recover-shard", "0"};
        (void)co_await CallAdminCommand(machine, survivor.GetSeedEndpoint(), command, 10s);
        command.emplace_back("accept-data-loss");
        while (!has_crashed &&
               !co_await CallAdminCommand(machine, survivor.GetSeedEndpoint(), command, 10s)) {
          co_await machine.Sleep(1s);
        }
      };
      TaskScope requests(scenario.client_machine());
      requests.Spawn(request_recovery());
      scenario.WaitUntil("a node has crashed at that step", [&] { return has_crashed; });
      scenario.WaitUntil("the shard has three copies", [&] { return scenario.IsHealthy(); });
      scenario.HealAndCheckConvergence();
    }
  }
}

TEST(RecoveryScenario, PrimaryWithoutReplicasIsRecoveredWithoutALoss) {
  ClusterOptions options{.node_count = 5, .shard_count = 1};
  options.node.repair_delay = 2s;
  Scenario scenario("loss of both replicas", options);
  StopOtherCopies(scenario, scenario.GetPrimaryNode(kShard), FaultKind::kPowerLoss);
  scenario.RecoverShard(kShard);
  scenario.WaitUntil("the shard has three copies", [&] { return scenario.IsHealthy(); });
  scenario.HealAndCheckConvergence();
}

}  // namespace
}  // namespace pinkv
