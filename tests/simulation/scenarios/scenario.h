// A settled CheckedCluster with the steps from which scripted scenarios are composed.
#pragma once

#include "simulation/runner/checked_cluster.h"

namespace pinkv {

// Sends one command on a new READONLY connection, and returns ReplyView::ToString of the reply.
Task<Result<std::string>> SendCommand(Runtime& runtime, Endpoint endpoint,
                                      std::vector<std::string_view> command);

class Scenario : public CheckedCluster {
 public:
  // Prints `name`, which identifies the variant if a check aborts the process, and derives the seed
  // from it. The clients are not started.
  explicit Scenario(std::string_view name, ClusterOptions options = {});

  // Starts the clients and lets them write for a second.
  void StartLoad();
  void RunFor(Duration duration) { simulation().RunFor(duration); }
  // Runs until a node has reached `probe` and `action` has been called there.
  void RunUntilProbe(std::string_view probe, FaultInjector::ProbeAction action);
  uint64_t GetProbeCount(std::string_view probe);
  // Aborts if the fault cannot be injected.
  void InjectFault(FaultKind kind, SimulatedNode& node, Duration duration);

  // Gives the source shard the record of a cluster that has just been upgraded, under which every
  // election needs etcd. Its primary changes that back as soon as it can write to etcd.
  void RequireEtcdForElections();

  // The scenario's slot is that of the first hash tag. The source shard is its initial owner.
  SlotId slot() { return traffic().hash_tags().front().slot; }
  std::string MakeKey(std::string_view suffix);
  ShardId source_shard() const { return source_shard_; }
  ShardId target_shard() const { return {(source_shard_.value + 1) % options().shard_count}; }
  ShardId GetOwner() { return GetView().FindSlotOwner(slot()).value(); }
  // Both return as soon as etcd has the operation, which is before its first step.
  void SubmitAdminCommand(std::vector<std::string> arguments);
  void RequestMigration();

  // Of the source shard.
  SimulatedNode& FindReplicaNode();
  SimulatedNode& FindSpareNode();

  // Sends one command on a READONLY connection, and returns ReplyView::ToString of the reply.
  std::string CallCopy(SimulatedNode& node, ShardId shard, const std::vector<std::string>& command);
  // The same on the primary that owns command[1].
  std::string CallPrimary(const std::vector<std::string>& command);
  // Creates a sorted set in the range index, in which member i has score and rank i.
  void CreateSortedSet(const std::string& key, size_t member_count);

 private:
  ShardId source_shard_;
};

}  // namespace pinkv
