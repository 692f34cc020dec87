// A cluster and its standby, for scripted scenarios.
#pragma once

#include <gtest/gtest.h>

#include "node/admin/admin_client.h"
#include "node/standby/promotion.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/workload/archive_client.h"

namespace pinkv {

using Strings = std::vector<std::string>;

template <typename T>
std::string DescribeResult(const Result<T>& result) {
  return result ? "OK" : result.error().message;
}

// One attempt at the shard's primary. Returns the leaves of the reply.
Strings CallShard(Scenario& cluster, ShardId shard, Strings command);
// The type, a checksum of the content and the deadline, by key.
std::map<std::string, std::string> DescribeKeys(Scenario& cluster);

// Two clusters with different shard counts and hash seeds, whose simulations advance in turns.
class TwoRegions {
 public:
  using StandbyStatus = standby::StandbyStatus;

  static constexpr Duration kStep = 20ms;

  explicit TwoRegions(std::string_view name, ArchiveTimes times = {})
      : first_(fmt::format("{}, source", name), {.node_count = 5}),
        second_(fmt::format("{}, standby", name),
                {.node_count = 5, .shard_count = 3, .bucket = first_.options().bucket}) {
    source().CreateSortedSet(MakeKey("board"), 500);
    StartArchive(times);
  }

  Scenario& source() { return *source_; }
  Scenario& standby() { return *standby_; }
  std::string MakeKey(std::string_view suffix) { return first_.MakeKey(suffix); }
  ShardId GetOwner(Scenario& cluster) {
    return cluster.GetView().FindSlotOwner(first_.slot()).value();
  }

  void StartArchive(ArchiveTimes times = {}) {
    ArchiveClient client(source(), location_);
    EXPECT_TRUE(
        source().simulation().RunTask(source().client_machine(), client.StartArchive(times)));
    client.WaitUntilRestorable();
  }
  void SwapRoles() {
    std::swap(source_, standby_);
    location_.url += "-next";
  }
  void DestroySource() {
    for (SimulatedNode& node : source().nodes()) node.Crash();
  }

  void RunFor(Duration duration) {
    const auto get_time = [](Scenario* cluster) { return cluster->simulation().clock().now(); };
    const MonotonicTime end = std::max(get_time(source_), get_time(standby_)) + duration;
    while (std::min(get_time(source_), get_time(standby_)) < end) {
      (get_time(source_) < get_time(standby_) ? source_ : standby_)->RunFor(kStep);
    }
  }
  // On the standby's client machine.
  template <typename T>
  T Run(Task<T> task, const std::function<void()>& run_step = nullptr) {
    RunFor(0s);
    SpawnedTask<T> spawned(standby().client_machine(), std::move(task));
    for (Duration elapsed = 0s; !spawned.is_finished(); elapsed += kStep) {
      PINKV_CHECK(elapsed < 5min, "the task does not end{}", standby().DescribeState());
      if (run_step) run_step();
      RunFor(kStep);
    }
    return spawned.TakeResult();
  }

  Task<Status> StartStandby(bool replaces_keys = false) {
    CO_ASSIGN_OR_RETURN(const auto source, co_await OpenArchive());
    const ClusterAccess access = MakeClusterAccess(standby());
    CO_RETURN_IF_ERROR(co_await standby::CheckStandbySource(access, *source));
    co_return co_await standby::StartStandby(access, *source, replaces_keys);
  }
  Task<Result<StandbyStatus>> Promote(standby::PromotionOptions options = {}) {
    CO_ASSIGN_OR_RETURN(const auto source, co_await OpenArchive());
    const ClusterAccess access = MakeClusterAccess(standby());
    co_return co_await standby::PromoteStandby(access, *source, std::move(options));
  }
  Result<StandbyStatus> Detach() {
    return Run(standby::DetachStandby(MakeClusterAccess(standby())));
  }
  StandbyStatus FetchStatus() {
    return Run(standby::FetchStandbyStatus(MakeClusterAccess(standby()))).value();
  }

  void StartAndLoad(bool replaces_keys = false) {
    ASSERT_EQ(DescribeResult(Run(StartStandby(replaces_keys))), "OK");
    WaitUntilCaughtUp();
  }
  void WaitUntilCaughtUp() {
    RunFor(0s);
    const UnixMillis time = source().client_machine().GetUnixTime();
    for (Duration elapsed = 0s;; elapsed += 200ms) {
      RunFor(200ms);
      const StandbyStatus status = FetchStatus();
      if (status.state == StandbyStatus::State::kFollowing && status.unreported_slots.empty() &&
          status.source_time > time) {
        return;
      }
      PINKV_CHECK(elapsed < 3min, "the standby is at {}, expected {}: {}",
                  status.source_time.value_or(0), time, fmt::join(status.delays, "; "));
    }
  }
  // A key may expire between the two readings, so a difference must persist.
  void ExpectEqualKeys() {
    for (int attempt = 1;; ++attempt) {
      WaitUntilCaughtUp();
      const auto expected = DescribeKeys(source());
      const auto actual = DescribeKeys(standby());
      if (actual != expected && attempt < 10) continue;
      EXPECT_EQ(actual.size(), expected.size());
      for (const auto& [key, description] : expected) {
        EXPECT_EQ(actual.contains(key) ? actual.at(key) : "absent", description) << key;
      }
      EXPECT_FALSE(expected.empty());
      // A load would hide it.
      EXPECT_EQ(standby().GetProbeCount("standby.write_failed"), 0);
      return;
    }
  }

  // Migrates a slot of the source's workload in `cluster`, and injects a fault on its primary.
  void Disturb(Scenario& cluster) {
    constexpr std::array kFaults = {FaultKind::kCrash,           FaultKind::kPowerLoss,
                                    FaultKind::kPause,           FaultKind::kIsolation,
                                    FaultKind::kConnectionReset, FaultKind::kShutdown};
    SeededRandom& random = cluster.random();
    const SlotId slot = random.DrawElement(first_.traffic().hash_tags()).slot;
    const ShardId owner = cluster.GetView().FindSlotOwner(slot).value();
    const SpawnedTask migration(
        cluster.client_machine(),
        CallAdminCommand(cluster.client_machine(),
                         random.DrawElement(cluster.nodes()).GetSeedEndpoint(),
                         {"migrate", std::to_string(slot.value),
                          std::to_string((owner.value + 1) % cluster.options().shard_count)},
                         1s));
    RunFor(random.DrawDuration(0s, 500ms));
    cluster.faults().Inject(random.DrawElement(kFaults), cluster.GetPrimaryNode(owner),
                            random.DrawDuration(100ms, 2s));
    RunFor(random.DrawDuration(0s, 2s));
  }

  // The other copies of the slot's shard lose their disks. `survivor` is down.
  void RecoverFrom(Scenario& cluster, const SimulatedNode& survivor) {
    const ShardId shard = GetOwner(cluster);
    std::vector<SimulatedNode*> lost_nodes;
    for (SimulatedNode& node : cluster.nodes()) {
      node.machine().SetTurnObserver([] {});
      if (&node != &survivor && node.FindCopy(shard)) lost_nodes.push_back(&node);
    }
    for (SimulatedNode* node : lost_nodes) {
      node->Crash();
      node->disk().Wipe();
      node->Start();
    }
    cluster.GetNode(survivor.name()).Start();
    RunFor(5s);
    cluster.RecoverShard(shard);
    RunFor(30s);
  }

 private:
  Task<Result<std::unique_ptr<archive::Archive>>> OpenArchive() {
    return archive::Archive::Open(standby().client_machine(),
                                  standby().options().node.open_object_store, location_);
  }

  Scenario first_;
  Scenario second_;
  Scenario* source_ = &first_;
  Scenario* standby_ = &second_;
  ObjectLocation location_{"s3://archive"};
};

}  // namespace pinkv
