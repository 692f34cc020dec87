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

bool DurabilityMonitor::IsInEnoughDomains(Word token, FailureDomain domain) {
  const Holders holders = holders_.at(token);
  if (holders.second_domains[std::to_underlying(domain)] ||
      !HaveVotersSpannedDomains(holders.shard, holders.primary_revision, domain)) {
    return true;
  }
  ScanDurableFiles();
  return holders_.at(token).second_domains[std::to_underlying(domain)];
}

DurabilityMonitor::Holders DurabilityMonitor::MakeHolders(const SimulatedNode& node,
                                                          const std::string& path) {
  constexpr std::string_view kPrefix = "/shard-";
  Holders holders{.first_node = &node,
                  .shard = {static_cast<uint32_t>(
                      std::stoul(path.substr(path.find(kPrefix) + kPrefix.size())))}};
  const auto& shards = cluster_.GetView().shards;
  if (is_rescanning_ || !shards.contains(holders.shard)) return holders;
  const ShardRecord& shard = shards.at(holders.shard).record;
  if (const Member* primary = shard.FindMember(shard.primary)) {
    holders.primary_revision = cluster_.GetNode(primary->node).GetViewRevision();
  }
  return holders;
}

bool DurabilityMonitor::HaveVotersSpannedDomains(ShardId shard, Revision first_revision,
                                                 FailureDomain domain) {
  const std::string key = MakeRecordKey<ShardRecord>(shard);
  const auto& history = cluster_.metadata().history();
  for (size_t index = history.size(); index-- > 0;) {
    const MetadataEntry& entry = history[index];
    if (entry.key != key || !entry.value) continue;
    const ShardRecord record = DecodeRecord<ShardRecord>(key, *entry.value).value();
    std::set<std::string_view> domains;
    for (const Member& member : record.members) {
      if (member.is_voter) domains.insert(cluster_.GetNode(member.node).GetDomainName(domain));
    }
    if (domains.size() < 2) return false;
    if (entry.revision <= first_revision) return true;
  }
  return false;
}

void DurabilityMonitor::ScanDurableFiles() {
  is_rescanning_ = true;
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
  is_rescanning_ = false;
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
      if (!holders_.contains(*token)) holders_.emplace(*token, MakeHolders(node, path));
      Holders& holders = holders_.at(*token);
      holders.has_second_node |= holders.first_node != &node;
      for (const FailureDomain domain : kFailureDomains) {
        holders.second_domains[std::to_underlying(domain)] |=
            holders.first_node->GetDomainName(domain) != node.GetDomainName(domain);
      }
    }
  }
  log.erase(0, log.size() - std::min(log.size(), kTokenHeaderBytes - 1));
}

}  // namespace pinkv
