#include "simulation/runner/checked_cluster.h"

#include "cluster/membership/timeouts.h"
#include "simulation/checks/operation_checks.h"
#include "simulation/checks/retention_checks.h"
#include "simulation/workload/simulated_operator.h"

namespace pinkv {

// An abandoned checkpoint lease expires after a minute.
constexpr Duration kCollectionTimeout = 90s;
// A probe that a fault has hit takes 2 s to fail, and the next ones must succeed for a second.
constexpr Duration kConditionTimeout = 4s;

CheckedCluster::CheckedCluster(const CheckedClusterOptions& options)
    : SimulatedCluster(options.cluster),
      runs_prefix_workload_(options.runs_prefix_workload),
      runs_backups_(options.runs_backups),
      runs_archive_(options.runs_archive),
      faults_(*this),
      state_monitor_(*this),
      traffic_(*this, options.traffic),
      key_workload_(traffic_, faults_, state_monitor_, options.keys),
      prefix_workload_(traffic_),
      backup_workload_(traffic_, key_workload_, options.backs_up_to_url),
      archive_workload_(traffic_, key_workload_, faults_),
      clients_(client_machine()) {
  EnforceRetention(*this);
}

void CheckedCluster::StartClients() {
  key_workload_.SpawnClients(clients_);
  if (runs_prefix_workload_) prefix_workload_.SpawnClients(clients_);
  if (runs_backups_) clients_.Spawn(backup_workload_.Run());
  if (runs_archive_) clients_.Spawn(archive_workload_.Run());
}

void CheckedCluster::StopClients() {
  traffic_.Stop();
  WaitUntil("the clients have stopped", [&] { return clients_.empty(); });
}

void CheckedCluster::HealAndCheckConvergence() {
  faults_.HealPermanently();
  TaskScope operator_scope(client_machine());
  operator_scope.Spawn(DeclareMissingDisksLost(*this));
  StopClients();
  WaitUntil("no fault has a delayed effect", [&] { return !faults_.HasDelayedEffects(); });
  WaitUntilSettled();
  operator_scope.CancelAll();
  WaitUntil("the routing map matches the logs", [&] { return DoRoutesMatchLogs(); });
  clients_.Spawn(key_workload_.ReadAllKeys());
  clients_.Spawn(prefix_workload_.ReadAndWriteAllSlots());
  WaitUntil("all keys are read back", [&] { return clients_.empty(); });
  if (runs_archive_) archive_workload_.Finish();
  VerifyShards();
  WaitUntilFilesAreCollected();
  CheckStatus();
  backup_workload_.RestoreAndCheck();
  if (runs_archive_) archive_workload_.RestoreAndCheck();
}

bool CheckedCluster::DoRoutesMatchLogs() {
  SlotSet routed_slots;
  for (const auto& [shard, route] : GetView().routes) {
    SlotSet claimed_slots;
    for (const SlotClaim& claim : route.record.claims) claimed_slots = claimed_slots | claim.slots;
    if (claimed_slots != state_monitor_.GetOwnedSlots(shard)) return false;
    routed_slots = routed_slots | claimed_slots;
  }
  return routed_slots == SlotSet::All();
}

void CheckedCluster::VerifyShards() {
  for (const auto& [shard, record] : std::map(GetView().shards)) {
    // The digest may be the first to read a flipped bit. That copy is then seeded again.
    for (bool may_fail = faults_.HasCorruptFile();; may_fail = false) {
      WaitUntilSettled();
      const std::string reply = RunAdminCommand({"verify", std::to_string(shard.value)});
      if (CheckVerification(reply).IsConsistent()) break;
      PINKV_CHECK(may_fail, "verify failed for shard {}: {}", shard, reply);
    }
  }
}

void CheckedCluster::CheckStatus() {
  WaitUntilSettled();
  const auto has_no_unhealthy_condition = [&] {
    const Json conditions = Json::parse(RunAdminCommand({"status"})).at("conditions");
    return std::none_of(conditions.begin(), conditions.end(), [](const Json& condition) {
      return condition.at("severity") == "unhealthy";
    });
  };
  WaitUntil("the conditions are cleared", has_no_unhealthy_condition, kConditionTimeout);
  // An activation that met an outage of etcd is repeated only after its timeout.
  const auto are_epochs_activated = [&] {
    return std::ranges::all_of(GetView().shards, [&](const auto& entry) {
      const ServedCopy* primary = GetPrimaryNode(entry.first).FindCopy(entry.first);
      return primary != nullptr && primary->replicator.epoch() == entry.second.record.epoch;
    });
  };
  WaitUntil("etcd has activated each serving epoch", are_epochs_activated, kConditionTimeout);
  // A primary samples its replicas' lag at each heartbeat.
  WaitUntil(
      "status reports a healthy cluster",
      [&] { return Json::parse(RunAdminCommand({"status"})).at("healthy") == true; },
      4 * kHeartbeatInterval);
  const Status status = CheckOperations(metadata().history());
  PINKV_CHECK(status, "{}", status.error());
}

void CheckedCluster::WaitUntilFilesAreCollected() {
  const Duration deadline = GetElapsedTime() + kCollectionTimeout;
  WaitUntil("no file is leaked", [&] {
    const Status status = CheckNoLeakedFiles(*this);
    PINKV_CHECK(status || GetElapsedTime() < deadline, "leak: {}{}", status.error(),
                DescribeState());
    return status.has_value();
  });
}

}  // namespace pinkv
