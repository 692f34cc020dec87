#include "simulation/checks/durability_monitor.h"

#include "simulation/checks/copy_files.h"

namespace pinkv {

DurabilityMonitor::DurabilityMonitor(SimulatedCluster& cluster) : cluster_(cluster) {
  for (SimulatedNode& node : cluster.nodes()) {
    node.disk().SetDurableWriteObserver(
        std::bind_front(&DurabilityMonitor::ScanWrite, this, std::cref(node)));
  }
}

bool DurabilityMonitor::IsOnTwoDisks(Word token) {
  const auto has_two_holders = [&] {
    const auto holders = holders_.find(token);
    return holders != holders_.end() && holders->second.has_second_node;
  };
  if (!has_two_holders()) ScanDurableFiles();
  return has_two_holders();
}

void DurabilityMonitor::ScanDurableFiles() {
  auto saved_bytes = std::exchange(unscanned_bytes_, {});
  for (const SimulatedNode& node : cluster_.nodes()) {
    for (const auto& [path, size] : node.disk().ListFiles()) {
      const FileContent& content = node.disk().FindInode(path)->durable_content();
      std::string bytes(content.size(), '\0');
      content.Read(0, bytes.size(), bytes.data());
      ScanWrite(node, path, 0, bytes);
    }
  }
  unscanned_bytes_ = std::move(saved_bytes);
}

void DurabilityMonitor::ScanWrite(const SimulatedNode& node, const std::string& path,
                                  uint64_t offset, std::string_view bytes) {
  if (!path.ends_with(".log") && !path.ends_with(".spare")) return;
  std::string& log = unscanned_bytes_[path.substr(0, path.rfind('/'))];
  // The header block and the seal block hold no log bytes.
  for (size_t start = offset == 0 ? kBlockSize : 0; start < bytes.size(); start += kBlockSize) {
    const std::string_view payload = GetLogBlockPayload(bytes.substr(start, kBlockSize));
    if (payload != "sealed") log += payload;
  }
  for (size_t start = log.find(kTokenMarker); start != std::string::npos;
       start = log.find(kTokenMarker, start + 1)) {
    if (const auto token = ParseTokenHeader(std::string_view(log).substr(start))) {
      Holders& holders = holders_.try_emplace(*token, &node).first->second;
      holders.has_second_node |= holders.first_node != &node;
    }
  }
  log.erase(0, log.size() - std::min(log.size(), kTokenHeaderBytes - 1));
}

}  // namespace pinkv
