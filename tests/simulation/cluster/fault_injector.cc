#include "simulation/cluster/fault_injector.h"

#include "base/logging.h"

namespace pinkv {

std::string_view GetName(FaultKind kind) {
  static constexpr auto kNames = std::to_array<std::string_view>({"crash",
                                                                  "power loss",
                                                                  "host power loss",
                                                                  "cluster power loss",
                                                                  "shutdown",
                                                                  "pause",
                                                                  "clock jump",
                                                                  "cluster clock jump",
                                                                  "isolation",
                                                                  "partition",
                                                                  "connection reset",
                                                                  "link delay",
                                                                  "empty disk",
                                                                  "host loss",
                                                                  "rolled-back disk",
                                                                  "flipped bit",
                                                                  "latent damage",
                                                                  "full disk",
                                                                  "disk errors",
                                                                  "disk stall",
                                                                  "etcd outage",
                                                                  "etcd unreachable",
                                                                  "etcd unreliable",
                                                                  "hung disk",
                                                                  "slow etcd"});
  static_assert(kNames.size() == std::to_underlying(FaultKind::kSlowEtcd) + 1);
  return kNames.at(std::to_underlying(kind));
}

FaultInjector::FaultInjector(SimulatedCluster& cluster)
    : cluster_(cluster), random_(cluster.simulation().GetGenerator("faults")) {
  cluster.AddProbeObserver(std::bind_front(&FaultInjector::HandleProbe, this));
}

bool FaultInjector::Inject(FaultKind kind, SimulatedNode& node, Duration duration) {
  Repair repair = is_healed_ ? nullptr : StartFault(kind, node, duration);
  if (!repair) return false;
  const uint64_t id = ++fault_count_;
  LogInfo("simulator: fault {} begins: {} on {} for {} ms", id, GetName(kind), node.name(),
          duration / 1ms);
  repairs_[id] = std::move(repair);
  last_fault_end_ = std::max(last_fault_end_, cluster_.simulation().clock().now() + duration);
  cluster_.simulation().clock().ScheduleAfter(duration, [this, id] {
    if (const auto entry = repairs_.extract(id)) {
      LogInfo("simulator: fault {} ends", id);
      entry.mapped()();
    }
  });
  return true;
}

void FaultInjector::SaveSnapshot(SimulatedNode& node) {
  if (HasCorruptFile() || latent_damage_.HasDamagedFile()) return;
  snapshots_[node.name()] = node.disk().TakeSnapshot();
}

void FaultInjector::RunAtProbe(std::string_view probe, ProbeAction action, uint64_t skip_count) {
  triggers_.emplace(probe, Trigger{std::move(action), skip_count});
}

void FaultInjector::HealPermanently() {
  LogInfo("simulator: all faults end");
  is_healed_ = true;
  triggers_.clear();
  for (const auto& [id, repair] : std::exchange(repairs_, {})) repair();
  for (SimulatedNode& node : cluster_.nodes()) node.Start();
}

bool FaultInjector::HasDelayedEffects() const {
  const auto is_restarting = [](const SimulatedNode& node) {
    return !node.is_running() || node.is_stopping();
  };
  return cluster_.simulation().clock().now() < delayed_effect_end_ || clocks_.HasDelayedEffects() ||
         cluster_.metadata().has_pending_transactions() ||
         std::ranges::any_of(cluster_.nodes(), is_restarting);
}

bool FaultInjector::HasRecentFault(Duration duration) const {
  const MonotonicTime end = std::max(last_fault_end_, delayed_effect_end_);
  return fault_count_ > 0 && (cluster_.simulation().clock().now() < end + duration ||
                              HasCorruptFile() || latent_damage_.HasDamagedFile());
}

bool FaultInjector::HasCorruptFile() const { return !corrupt_file_.expired(); }

FaultInjector::Repair FaultInjector::StartFault(FaultKind kind, SimulatedNode& node,
                                                Duration duration) {
  SimulatedMetadata& metadata = cluster_.metadata();
  switch (kind) {
    case FaultKind::kCrash:
      node.Crash();
      return [&node] { node.Start(); };
    case FaultKind::kPowerLoss:
      node.LosePower();
      return [&node] { node.Start(); };
    case FaultKind::kHostPowerLoss:
    case FaultKind::kHostLoss:
      return FailHost(kind, node);
    case FaultKind::kClusterPowerLoss:
      for (SimulatedNode& other : cluster_.nodes()) {
        Inject(FaultKind::kPowerLoss, other, random_.DrawDuration(0s, duration));
      }
      return [] {};
    case FaultKind::kShutdown:
      node.RequestShutdown();
      return [] {};
    case FaultKind::kPause:
      node.machine().Pause(/*stop_clock=*/random_.DrawBool(0.7));
      return [&node] { node.machine().Resume(); };
    case FaultKind::kClockJump:
      return clocks_.JumpHostClock(node, clocks_.DrawChange());
    case FaultKind::kClusterClockJump:
      return clocks_.JumpAllClocks(clocks_.DrawChange());
    case FaultKind::kIsolation:
    case FaultKind::kPartition:
    case FaultKind::kLinkDelay:
      return DegradeLinks(kind, node);
    case FaultKind::kConnectionReset:
      for (const SimulatedNode& other : cluster_.nodes()) {
        cluster_.simulation().network().ResetConnections(node.name(), other.name());
      }
      return [] {};
    case FaultKind::kEmptyDisk:
    case FaultKind::kRolledBackDisk:
    case FaultKind::kFlippedBit:
      return DamageDisk(kind, node);
    case FaultKind::kLatentDamage:
      return AreEarlierFaultsRepaired() && latent_damage_.Inject() ? Repair([] {}) : nullptr;
    case FaultKind::kFullDisk:
    case FaultKind::kDiskErrors:
      return DegradeDisk(kind, node);
    case FaultKind::kDiskStall:
      node.disk().Stall(duration);
      RecordDelayedEffect(duration);
      return [] {};
    case FaultKind::kHungDisk:
      node.disk().Hang();
      return [&node] { node.disk().Resume(); };
    case FaultKind::kEtcdOutage:
      metadata.SetAvailable(false);
      return [&metadata] { metadata.SetAvailable(true); };
    case FaultKind::kEtcdUnreachable:
      metadata.SetReachable(node.machine(), false);
      return [&metadata, &node] { metadata.SetReachable(node.machine(), true); };
    case FaultKind::kEtcdUnreliable:
      return DegradeEtcd();
    case FaultKind::kSlowEtcd:
      metadata.faults().max_latency = random_.DrawOneOf<Duration>({600ms, 1500ms, 4s});
      metadata.faults().min_latency = metadata.faults().max_latency / 2;
      metadata.faults().late_write_probability = random_.DrawOneOf({0.0, 0.3});
      RecordDelayedEffect(duration + 2 * metadata.faults().max_latency);
      return [this, &metadata] { metadata.faults() = cluster_.options().metadata; };
  }
  std::unreachable();
}

FaultInjector::Repair FaultInjector::DegradeLinks(FaultKind kind, SimulatedNode& node) {
  std::vector<std::pair<std::string, std::string>> links;
  for (const SimulatedNode& other : cluster_.nodes()) {
    if (&other == &node) continue;
    links.emplace_back(node.name(), other.name());
    links.emplace_back(other.name(), node.name());
  }
  if (kind != FaultKind::kIsolation) {
    links.emplace_back(node.name(), cluster_.client_machine().host());
    links.emplace_back(cluster_.client_machine().host(), node.name());
    std::erase_if(links, [&](const auto&) { return random_.DrawBool(0.5); });
  }
  const auto delay = random_.DrawOneOf<Duration>({5ms, 50ms, 300ms, 1500ms});
  const auto set_degraded = [=, &network = cluster_.simulation().network()](bool is_degraded) {
    for (const auto& [from, to] : links) {
      if (kind == FaultKind::kLinkDelay) {
        network.SetLinkDelay(from, to, is_degraded ? delay : 0s);
      } else if (is_degraded) {
        network.BlockLink(from, to);
      } else {
        network.UnblockLink(from, to);
      }
    }
  };
  set_degraded(true);
  return [=, this] {
    set_degraded(false);
    if (kind == FaultKind::kLinkDelay) RecordDelayedEffect(delay);
  };
}

FaultInjector::Repair FaultInjector::DamageDisk(FaultKind kind, SimulatedNode& node) {
  if (!CanDamageDisk()) return nullptr;
  if (kind == FaultKind::kRolledBackDisk && !snapshots_.contains(node.name())) return nullptr;
  if (kind == FaultKind::kFlippedBit && !FlipRandomBit(node)) return nullptr;
  has_damaged_disk_ = true;
  if (kind != FaultKind::kFlippedBit || random_.DrawBool(0.5)) node.Crash();
  if (kind == FaultKind::kEmptyDisk) node.disk().Wipe();
  if (kind == FaultKind::kRolledBackDisk) node.disk().RestoreSnapshot(snapshots_.at(node.name()));
  return [&node] { node.Start(); };
}

bool FaultInjector::FlipRandomBit(SimulatedNode& node) {
  std::vector<std::pair<std::string, uint64_t>> files;
  std::ranges::copy_if(node.disk().ListFiles(), std::back_inserter(files),
                       [](const auto& file) { return file.second > 0; });
  if (files.empty()) return false;
  const auto& [path, size] = random_.DrawElement(files);
  // Most blocks of a small cluster are padding after their first bytes.
  uint64_t offset = random_.DrawBelow(size);
  if (random_.DrawBool(0.7)) offset = AlignDown(offset, kBlockSize) + offset % 64;
  if (path.contains("/shard-") && random_.DrawBool(0.25)) {
    LogInfo("simulator: {} becomes unreadable", path);
    node.FailReads(path);
  } else {
    LogInfo("simulator: flipping a bit at offset {} of {}", offset, path);
    node.FlipBit(path, offset, static_cast<int>(random_.DrawBelow(8)));
  }
  corrupt_file_ = node.disk().FindInode(path);
  return true;
}

FaultInjector::Repair FaultInjector::DegradeDisk(FaultKind kind, SimulatedNode& node) {
  DiskOptions& options = node.disk().options();
  if (kind == FaultKind::kFullDisk) {
    options.capacity_bytes =
        node.disk().GetUsedBytes() + random_.DrawOneOf<uint64_t>({0, 16 * kKiB, 200 * kKiB, kMiB});
  } else {
    for (double* probability : {&options.read_error_probability, &options.write_error_probability,
                                &options.sync_error_probability}) {
      *probability = random_.DrawOneOf({0.0, 0.02, 0.2, 1.0});
    }
  }
  return [this, &options] { options = cluster_.options().disk; };
}

// A shard with two copies on a lost host needs `recover-shard`, so only scenarios test that case.
FaultInjector::Repair FaultInjector::FailHost(FaultKind kind, const SimulatedNode& node) {
  const auto is_on_host = [&](const SimulatedNode& other) {
    return other.GetDomainName(FailureDomain::kHost) == node.GetDomainName(FailureDomain::kHost);
  };
  if (kind == FaultKind::kHostLoss) {
    const auto has_two_copies_on_host = [&](const auto& entry) {
      return std::ranges::count_if(entry.second.record.members, [&](const Member& member) {
               return is_on_host(cluster_.GetNode(member.node));
             }) > 1;
    };
    if (!CanDamageDisk() ||
        std::ranges::any_of(cluster_.GetView().shards, has_two_copies_on_host)) {
      return nullptr;
    }
    has_damaged_disk_ = true;
  }
  std::vector<SimulatedNode*> failed_nodes;
  for (SimulatedNode& other : cluster_.nodes()) {
    if (!is_on_host(other)) continue;
    other.LosePower();
    if (kind == FaultKind::kHostLoss) other.disk().Wipe();
    failed_nodes.push_back(&other);
  }
  return [failed_nodes] { std::ranges::for_each(failed_nodes, &SimulatedNode::Start); };
}

bool FaultInjector::CanDamageDisk() const {
  return AreEarlierFaultsRepaired() && !latent_damage_.HasDamagedFile();
}

bool FaultInjector::AreEarlierFaultsRepaired() const {
  return !HasCorruptFile() && (!has_damaged_disk_ || cluster_.IsHealthy());
}

FaultInjector::Repair FaultInjector::DegradeEtcd() {
  MetadataFaults& faults = cluster_.metadata().faults();
  faults.max_latency = random_.DrawOneOf<Duration>({faults.max_latency, 50ms, 400ms});
  faults.timeout = random_.DrawOneOf<Duration>({20ms, 300ms, 2s});
  faults.max_late_write_delay = random_.DrawOneOf<Duration>({10ms, 500ms, 5s});
  for (double* probability : {&faults.lost_message_probability, &faults.late_write_probability,
                              &faults.broken_watch_probability}) {
    *probability = random_.DrawOneOf({0.0, 0.2, 0.6});
  }
  return [this, &faults] { faults = cluster_.options().metadata; };
}

void FaultInjector::RecordDelayedEffect(Duration delay) {
  delayed_effect_end_ = std::max(delayed_effect_end_, cluster_.simulation().clock().now() + delay);
}

void FaultInjector::HandleProbe(SimulatedNode& node, std::string_view probe) {
  const auto trigger = triggers_.lower_bound(probe);
  if (trigger == triggers_.end() || trigger->first != probe) return;
  if (trigger->second.skip_count-- > 0) return;
  node.machine().Pause();
  cluster_.simulation().clock().ScheduleAfter(
      0s, [&node, action = std::move(triggers_.extract(trigger).mapped().action)] {
        node.machine().Resume();
        action(node);
      });
}

}  // namespace pinkv
