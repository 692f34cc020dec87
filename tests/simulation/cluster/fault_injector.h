// Injects faults into a cluster and ends them. Faults may overlap.
//
// Invariant: at most one disk is lost, corrupt or rolled back at a time. It counts as such until
// its corrupt file is gone and every shard is healthy again. Latent damage, on any number of disks,
// counts as that one.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "simulation/cluster/clock_faults.h"
#include "simulation/cluster/latent_damage.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {

enum class FaultKind {
  kCrash,
  kPowerLoss,
  kHostPowerLoss,  // Of every node on the node's host.
  kClusterPowerLoss,
  kShutdown,
  kPause,
  kClockJump,  // Of the node's host.
  kClusterClockJump,
  kIsolation,  // From every other node; clients still reach it.
  kPartition,  // A random subset of the node's links, each in one direction.
  kConnectionReset,
  kLinkDelay,
  kEmptyDisk,
  kHostLoss,  // Every node on the node's host returns with an empty disk.
  kRolledBackDisk,
  kFlippedBit,
  kLatentDamage,  // On several nodes at once. See latent_damage.h.
  kFullDisk,
  kDiskErrors,
  kDiskStall,
  kEtcdOutage,
  kEtcdUnreachable,
  kEtcdUnreliable,  // Unknown outcomes, late writes and broken watches.
  kHungDisk,        // No operation completes until the fault ends. Only scenarios inject it.
  kSlowEtcd,        // Each call takes seconds.
};
// The kinds from which random seeds draw.
inline constexpr size_t kFaultKindCount = std::to_underlying(FaultKind::kEtcdUnreliable) + 1;

std::string_view GetName(FaultKind kind);

class FaultInjector {
 public:
  // Runs outside of every task, before anything that `node` sent in the probe's turn leaves it.
  using ProbeAction = std::function<void(SimulatedNode& node)>;

  explicit FaultInjector(SimulatedCluster& cluster);

  // Starts a fault that ends after `duration`. Returns false, without an effect, if it would damage
  // a second disk or has nothing to act on. Call it outside of every task.
  bool Inject(FaultKind kind, SimulatedNode& node, Duration duration);
  // Saves the state to which kRolledBackDisk returns, unless it may contain a flipped bit.
  void SaveSnapshot(SimulatedNode& node);

  // Calls `action` once, right after a node reaches `probe` for the (skip_count + 1)th time.
  void RunAtProbe(std::string_view probe, ProbeAction action, uint64_t skip_count = 0);

  // Ends every fault, starts every node, and refuses further faults.
  void HealPermanently();
  // True while a disk stall, a delayed packet, a shutdown or a late etcd write has yet to finish.
  bool HasDelayedEffects() const;
  // True if a fault or its delayed effect was active within the last `duration`.
  bool HasRecentFault(Duration duration) const;

  // True while a file with a flipped bit is on a disk.
  bool HasCorruptFile() const;
  const ClockFaults& clocks() const { return clocks_; }

 private:
  using Repair = std::function<void()>;
  struct Trigger {
    ProbeAction action;
    uint64_t skip_count;
  };

  // Each returns what ends the fault, or null if it injected nothing.
  Repair StartFault(FaultKind kind, SimulatedNode& node, Duration duration);
  Repair DegradeLinks(FaultKind kind, SimulatedNode& node);
  Repair DamageDisk(FaultKind kind, SimulatedNode& node);
  Repair DegradeDisk(FaultKind kind, SimulatedNode& node);
  Repair DegradeEtcd();
  Repair FailHost(FaultKind kind, const SimulatedNode& node);
  bool CanDamageDisk() const;
  bool AreEarlierFaultsRepaired() const;
  bool FlipRandomBit(SimulatedNode& node);
  void RecordDelayedEffect(Duration delay);
  void HandleProbe(SimulatedNode& node, std::string_view probe);

  SimulatedCluster& cluster_;
  SeededRandom& random_;
  bool is_healed_ = false;
  uint64_t fault_count_ = 0;
  std::map<uint64_t, Repair> repairs_;
  std::multimap<std::string, Trigger, std::less<>> triggers_;
  std::map<std::string, DiskSnapshot> snapshots_;
  bool has_damaged_disk_ = false;
  std::weak_ptr<Inode> corrupt_file_;
  LatentDamage latent_damage_{cluster_};
  MonotonicTime delayed_effect_end_;
  MonotonicTime last_fault_end_;
  ClockFaults clocks_{cluster_};
};

}  // namespace pinkv
