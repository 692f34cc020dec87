#include "simulation/cluster/simulated_cluster.h"

#include "base/checksum.h"
#include "base/log_clock.h"
#include "base/logging.h"
#include "cluster/placement/initialization.h"
#include "node/admin/admin_client.h"

namespace pinkv {
namespace {

constexpr Duration kMinPollInterval = 5ms;
constexpr Duration kAdminTimeout = 30s;
constexpr uint16_t kPortsPerNode = 100;

std::string DescribeCopy(const ServedCopy& copy) {
  const ReplicationStatus status = copy.replicator.GetStatus();
  const Store& store = copy.store;
  return fmt::format(
      "epoch {}, log [{}, {}], durable {}, committed {}, applied {}, slots {{{}}}: {}",
      status.epoch, store.log().first_address(), store.log().end().address,
      store.log().durable_address(), store.commit_address(), store.applied().address,
      store.owned_slots().ToString(),
      status.role == ServingRole::kNone ? status.detail : "serving");
}

}  // namespace

SimulatedCluster::SimulatedCluster(ClusterOptions options)
    : options_(std::move(options)),
      simulation_(options_.seed),
      start_time_(simulation_.clock().now()),
      etcd_machine_(simulation_.AddMachine("etcd")),
      metadata_(etcd_machine_, random().DrawBits()),
      client_machine_(simulation_.AddMachine("client")) {
  SetLogClock([this] {
    return fmt::format("{:10.6f}", std::chrono::duration<double>(GetElapsedTime()).count());
  });
  simulation_.network().options() = options_.network;
  metadata_.faults() = options_.metadata;
  if (!options_.bucket) options_.bucket = std::make_shared<SimulatedBucket>();
  options_.node.open_object_store = MakeSimulatedStoreFactory(simulation_, options_.bucket);
  simulation_.SetProbeObserver([this](SimulatedMachine& machine, std::string_view name) {
    LogDebug("simulator: {} reached {}", machine.host(), name);
    AddToTrace(name);
    if (&machine == &client_machine_) return;  // A backup or a restore.
    const auto is_on_machine = [&](const SimulatedNode& node) {
      return &node.machine() == &machine;
    };
    if (std::ranges::any_of(second_processes_, is_on_machine)) return;
    for (const ProbeObserver& observer : probe_observers_) observer(GetNode(machine.host()), name);
  });

  const auto client = metadata_.CreateClient(client_machine_);
  const auto status = simulation_.RunTask(
      client_machine_, InitializeCluster(client_machine_, *client, options_.shard_count,
                                         options_.node_count, options_.node.format_level));
  PINKV_CHECK(status, "{}", status.error());
  for (size_t index = 0; index < options_.node_count; ++index) {
    NodeOptions node_options = options_.node;
    node_options.name = node_options.advertised_host = fmt::format("n{}", index);
    node_options.data_directory = "/" + node_options.name;
    if (options_.zone_count > 0)
      node_options.zone = fmt::format("z{}", index % options_.zone_count);
    if (options_.host_count > 0) {
      (options_.uses_containers ? node_options.boot_id : node_options.advertised_host) =
          fmt::format("h{}", index * options_.host_count / options_.node_count);
      node_options.port += index * kPortsPerNode;
    }
    SimulatedNode& node =
        nodes_.emplace_back(simulation_, metadata_, node_options, options_.loops_per_node);
    simulation_.network().AddAddress(node_options.advertised_host, node_options.port, node.name());
    node.disk().options() = options_.disk;
    // Some nodes must reopen their files all the time.
    if (index % 3 == 2) node.disk().descriptor_budget()->limit = 8;
    if (options_.has_memory_pressure) node.set_resident_bytes(node_options.memory_bytes);
    node.Start();
  }
}

SimulatedCluster::~SimulatedCluster() {
  SetLogClock([] { return "ended"; });
}

void SimulatedCluster::UpgradeNode(SimulatedNode& node) {
  node.set_format_level(kFormatLevel);
  node.RequestShutdown();
}

SimulatedNode& SimulatedCluster::StartSecondProcess(const SimulatedNode& node,
                                                    const DiskSnapshot& snapshot,
                                                    bool takes_address) {
  const std::string machine_name = fmt::format("{}-{}", node.name(), second_processes_.size());
  NodeOptions options = node.options();
  if (!takes_address) options.advertised_host = machine_name;
  SimulatedNode& second = second_processes_.emplace_back(simulation_, metadata_, options,
                                                         options_.loops_per_node, machine_name);
  simulation_.network().AddAddress(options.advertised_host, options.port, machine_name);
  second.disk().options() = options_.disk;
  second.disk().RestoreSnapshot(snapshot);
  second.set_restarts(false);
  second.Start();
  return second;
}

SimulatedNode& SimulatedCluster::GetNode(std::string_view name) {
  const auto node = std::ranges::find(nodes_, name, &SimulatedNode::name);
  PINKV_CHECK(node != nodes_.end(), "unknown node {}", name);
  return *node;
}

SimulatedNode& SimulatedCluster::GetNodeAt(const Endpoint& endpoint) {
  if (options_.host_count == 0) return GetNode(endpoint.host);
  return nodes_.at((endpoint.port - options_.node.port) / kPortsPerNode);
}

void SimulatedCluster::RollBackEtcd(const MetadataSnapshot& snapshot) {
  metadata_.RollBack(snapshot);
  view_ = {};
  applied_change_count_ = 0;
}

const ClusterView& SimulatedCluster::GetView() {
  const auto changes = std::span(metadata_.history()).subspan(applied_change_count_);
  applied_change_count_ += changes.size();
  if (!changes.empty()) view_.ApplyChanges(changes);
  return view_;
}

SimulatedNode& SimulatedCluster::GetPrimaryNode(ShardId shard) {
  const ShardRecord& record = GetShard(shard);
  return GetNode(record.FindMember(record.primary)->node);
}

ServedCopy* SimulatedCluster::FindCopy(ShardId shard, const Member& member) {
  ServedCopy* copy = GetNode(member.node).FindCopy(shard);
  return copy != nullptr && copy->id == member.copy ? copy : nullptr;
}

bool SimulatedCluster::IsHealthy() {
  return std::ranges::all_of(GetView().shards, [&](const auto& entry) {
    const ShardRecord& shard = entry.second.record;
    const auto is_serving = [&](const Member& member) {
      const ServedCopy* copy = FindCopy(shard.id, member);
      return copy != nullptr && member.is_voter &&
             copy->replicator.epoch() == shard.reserved_epoch &&
             copy->replicator.role() ==
                 (member.copy == shard.primary ? ServingRole::kPrimary : ServingRole::kReplica);
    };
    return shard.members.size() >= kCopiesPerShard &&
           std::ranges::all_of(shard.members, is_serving);
  });
}

// True unless exchanging one voter for another node would add a host, or else a zone.
bool SimulatedCluster::UsesEnoughDomains(const ShardRecord& shard) {
  std::vector<const SimulatedNode*> voters;
  std::vector<const SimulatedNode*> spares;
  for (const SimulatedNode& node : nodes_) {
    if (shard.HasVoterOn(node.name())) {
      voters.push_back(&node);
    } else if (!view_.HasNodeFlag(node.name(), &NodeRecord::is_retired)) {
      spares.push_back(&node);
    }
  }
  const auto count_domains = [&] {
    std::set<std::string_view> hosts;
    std::set<std::string_view> zones;
    for (const SimulatedNode* voter : voters) {
      hosts.insert(voter->GetDomainName(FailureDomain::kHost));
      zones.insert(voter->GetDomainName(FailureDomain::kZone));
    }
    return std::pair(hosts.size(), zones.size());
  };
  const std::pair counts = count_domains();
  if (std::min(counts.first, counts.second) >= kCopiesPerShard) return true;
  for (const SimulatedNode*& voter : voters) {
    for (const SimulatedNode*& spare : spares) {
      std::swap(voter, spare);
      if (count_domains() > counts) return false;
      std::swap(voter, spare);
    }
  }
  return true;
}

bool SimulatedCluster::IsSettled() {
  const auto is_finished = [](const auto& entry) { return entry.second.record.IsFinished(); };
  const auto matches_placement = [&](const auto& entry) {
    const ShardRecord& shard = GetShard(entry.first);
    return UsesEnoughDomains(shard) &&
           std::ranges::all_of(shard.members, [&](const Member& member) {
             return entry.second.record.HasNode(member.node);
           });
  };
  const auto has_current_view = [&](const SimulatedNode& node) {
    return node.GetViewRevision() >= metadata_.history().back().revision;
  };
  const auto is_down = [](const auto& entry) { return entry.second.record.is_down; };
  return IsHealthy() && std::ranges::none_of(GetView().nodes, is_down) &&
         std::ranges::all_of(nodes_, has_current_view) &&
         std::ranges::all_of(GetView().operations, is_finished) &&
         std::ranges::all_of(GetView().placements, matches_placement);
}

std::string SimulatedCluster::DescribeState() {
  const ClusterView& view = GetView();
  std::string text;
  for (const auto& [id, versioned] : view.shards) {
    const ShardRecord& shard = versioned.record;
    text += fmt::format("\nshard {}: epoch {}, reserved {}", id, shard.epoch, shard.reserved_epoch);
    if (view.placements.contains(id)) {
      text += fmt::format(", placed on {}", fmt::join(view.placements.at(id).record.nodes, " "));
    }
    for (const Member& member : shard.members) {
      const ServedCopy* copy = FindCopy(id, member);
      const char* role = member.is_voter ? "replica" : "learner";
      text += fmt::format("\n  {} at {} {:016x} {}: {}", member.node, member.host, member.copy,
                          member.copy == shard.primary ? "primary" : role,
                          copy != nullptr ? DescribeCopy(*copy) : "not open");
    }
  }
  for (const auto& [id, route] : view.routes) text += "\nroute " + EncodeRecord(route.record);
  for (const auto& [id, operation] : view.operations) {
    if (!operation.record.IsFinished()) text += "\noperation " + EncodeRecord(operation.record);
  }
  return text;
}

void SimulatedCluster::AddToTrace(std::string_view bytes) {
  trace_hash_ = ComputeChecksum(bytes, trace_hash_ + GetElapsedTime().count());
}

void SimulatedCluster::WaitUntil(std::string_view description,
                                 const std::function<bool()>& condition, Duration timeout) {
  for (Duration elapsed = 0s; !condition();) {
    PINKV_CHECK(elapsed < timeout, "liveness: waited {} s until {}{}", timeout / 1s, description,
                DescribeState());
    const Duration interval = std::max(kMinPollInterval, elapsed / 16);
    simulation_.RunFor(interval);
    elapsed += interval;
  }
}

void SimulatedCluster::WaitUntilSettled() {
  WaitUntil("all shards are healthy and all operations finished", [&] { return IsSettled(); });
}

std::string SimulatedCluster::RunAdminCommand(const std::vector<std::string>& arguments) {
  const auto node = std::ranges::find_if(nodes_, &SimulatedNode::is_running);
  PINKV_CHECK(node != nodes_.end(), "no node is running");
  const Result<std::string> reply = simulation_.RunTask(
      client_machine_,
      CallAdminCommand(client_machine_, node->GetSeedEndpoint(), arguments, kAdminTimeout));
  PINKV_CHECK(reply, "PINKV {}: {}{}", fmt::join(arguments, " "), reply.error(), DescribeState());
  return *reply;
}

std::string SimulatedCluster::RecoverShard(ShardId shard, const SimulatedNode* seed) {
  const auto node = std::ranges::find_if(nodes_, [&](const SimulatedNode& candidate) {
    return candidate.is_running() && (seed == nullptr || &candidate == seed);
  });
  PINKV_CHECK(node != nodes_.end(), "no node is running");
  std::vector<std::string> arguments = {"recover-shard", std::to_string(shard.value)};
  const auto request_recovery = [&] {
    while (true) {
      Result<std::string> reply = simulation_.RunTask(
          client_machine_,
          CallAdminCommand(client_machine_, node->GetSeedEndpoint(), arguments, kAdminTimeout));
      if (reply || reply.error().code != ErrorCode::kInProgress) return reply;
      simulation_.RunFor(1s);
    }
  };
  PINKV_CHECK(!request_recovery(), "the dry run has recovered shard {}", shard);
  arguments.emplace_back("accept-data-loss");
  const Result<std::string> reply = request_recovery();
  PINKV_CHECK(reply, "recover-shard {}: {}{}", shard, reply.error(), DescribeState());
  return *reply;
}

}  // namespace pinkv
