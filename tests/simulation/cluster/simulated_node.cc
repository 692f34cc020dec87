#include "simulation/cluster/simulated_node.h"

#include "base/logging.h"

namespace pinkv {

constexpr Duration kRestartDelay = 200ms;

SimulatedNode::SimulatedNode(Simulation& simulation, SimulatedMetadata& metadata,
                             NodeOptions options, size_t loop_count,
                             const std::string& machine_name)
    : simulation_(simulation),
      metadata_(metadata),
      options_(std::move(options)),
      loop_count_(loop_count),
      machine_(simulation.AddMachine(machine_name.empty() ? options_.name : machine_name)),
      process_(machine_) {}

Revision SimulatedNode::GetViewRevision() const {
  // The last loop receives each view last.
  return is_running() ? node_->loops().back()->cluster.view()->revision : 0;
}

std::string_view SimulatedNode::GetDomainName(FailureDomain domain) const {
  if (domain == FailureDomain::kHost) {
    return options_.boot_id.empty() ? options_.advertised_host : options_.boot_id;
  }
  return options_.zone.empty() ? options_.name : options_.zone;
}

void SimulatedNode::Start() {
  if (is_running()) return;
  ++options_.process_id;
  node_ = std::make_unique<Node>(options_, std::vector<Runtime*>(loop_count_, &machine_),
                                 [&](Runtime& runtime) { return metadata_.CreateClient(runtime); });
  node_->ReportResidentMemory(resident_bytes_);
  process_.Spawn(RunProcess());
}

void SimulatedNode::Crash() {
  DestroyProcess();
  machine_.CrashProcess();
}

void SimulatedNode::LosePower() {
  DestroyProcess();
  machine_.LosePower();
}

void SimulatedNode::RequestShutdown() {
  if (!is_running()) return;
  is_stopping_ = true;
  node_->RequestShutdown();
}

void SimulatedNode::FlipBit(const std::string& path, uint64_t offset, int bit_index) {
  disk().FlipBit(path, offset, bit_index);
  corrupted_directories_.insert(path.substr(0, path.rfind('/')));
}

void SimulatedNode::FailReads(const std::string& path, uint64_t begin, uint64_t end) {
  disk().FailReads(path, begin, end);
  corrupted_directories_.insert(path.substr(0, path.rfind('/')));
}

ServedCopy* SimulatedNode::FindCopy(ShardId shard) const {
  ServedCopy* found = nullptr;
  VisitCopies([&](ServedCopy& copy) {
    if (copy.shard == shard) found = &copy;
  });
  return found;
}

Task<> SimulatedNode::RunProcess() {
  const Status status = co_await node_->Run();
  LogInfo("simulator: {} exited{}", machine_.host(), status ? "" : ": " + status.error().message);
  simulation_.clock().ScheduleAfter(0s, [this] {
    if (!is_running() || !process_.empty()) return;
    Crash();
    if (restarts_) simulation_.clock().ScheduleAfter(kRestartDelay, [this] { Start(); });
  });
}

void SimulatedNode::DestroyProcess() {
  process_.CancelAll();
  node_.reset();
  is_stopping_ = false;
}

}  // namespace pinkv
