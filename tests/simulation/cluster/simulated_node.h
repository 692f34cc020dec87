// A production Node on a simulated machine, and the service manager that restarts it.
#pragma once

#include <memory>
#include <set>
#include <string>

#include "cluster/metadata/failure_domains.h"
#include "node/supervision/node.h"
#include "simulation/environment/simulated_metadata.h"
#include "simulation/environment/simulation.h"

namespace pinkv {

class SimulatedNode {
 public:
  // Adds a machine, by default named options.name. Its `loop_count` event loops share one executor.
  SimulatedNode(Simulation& simulation, SimulatedMetadata& metadata, NodeOptions options,
                size_t loop_count, const std::string& machine_name = {});

  const NodeOptions& options() const { return options_; }
  // From the options, so that the checks share no mistake with the records or with ShareDomain.
  std::string_view GetDomainName(FailureDomain domain) const;
  const std::string& name() const { return options_.name; }
  Endpoint GetSeedEndpoint() const { return {options_.advertised_host, options_.port}; }
  SimulatedMachine& machine() const { return machine_; }
  SimulatedDisk& disk() const { return machine_.disk(); }
  bool is_running() const { return node_ != nullptr; }
  bool is_stopping() const { return is_stopping_; }
  // The lowest etcd revision that its event loops have seen; 0 unless it is running.
  Revision GetViewRevision() const;

  // The process reports this resident size from its next start on. 0 stands for unknown.
  void set_resident_bytes(uint64_t resident_bytes) { resident_bytes_ = resident_bytes; }
  // Whether it is started again after an exit.
  void set_restarts(bool restarts) { restarts_ = restarts; }
  // Requires a running node.
  void ReportStolenCpuRatio(double ratio) { node_->ReportStolenCpuRatio(ratio); }
  // These take effect at its next start.
  void set_format_level(uint32_t format_level) { options_.format_level = format_level; }
  void set_memory_bytes(uint64_t memory_bytes) { options_.memory_bytes = memory_bytes; }

  // The next four are called outside of every task. Start has no effect on a running node.
  void Start();
  void Crash();
  void LosePower();
  // As after SIGTERM. A node that exits, for this reason or with an error, is started again.
  void RequestShutdown();

  // SimulatedDisk::FlipBit. The checks then no longer rely on the files of that directory.
  void FlipBit(const std::string& path, uint64_t offset, int bit_index);
  // SimulatedDisk::FailReads. For the checks it counts as a flipped bit.
  void FailReads(const std::string& path, uint64_t begin = 0, uint64_t end = UINT64_MAX);
  bool HasFlippedBit() const { return !corrupted_directories_.empty(); }
  bool HasFlippedBit(const std::string& directory) const {
    return corrupted_directories_.contains(directory);
  }

  // Calls `visit(ServedCopy&)` for each open copy.
  void VisitCopies(const auto& visit) const {
    if (!node_) return;
    for (const auto& loop : node_->loops()) {
      for (const auto& [shard, copy] : loop->open_copies) visit(*copy);
    }
  }
  // Null unless a copy of `shard` is open. Valid until the simulation runs again.
  ServedCopy* FindCopy(ShardId shard) const;

 private:
  Task<> RunProcess();
  void DestroyProcess();

  Simulation& simulation_;
  SimulatedMetadata& metadata_;
  NodeOptions options_;
  size_t loop_count_;
  SimulatedMachine& machine_;
  std::set<std::string> corrupted_directories_;
  uint64_t resident_bytes_ = 0;
  bool is_stopping_ = false;
  bool restarts_ = true;
  std::unique_ptr<Node> node_;
  TaskScope process_;
};

}  // namespace pinkv
