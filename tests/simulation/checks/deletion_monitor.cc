#include "simulation/checks/deletion_monitor.h"

#include "base/checksum.h"
#include "base/serialization.h"
#include "cluster/transfer/chunks.h"
#include "storage/store/manifest.h"

namespace pinkv {
namespace {

constexpr size_t kStateFileHeaderBytes = 20;
constexpr size_t kSectionFileFooterBytes = 24;

std::string GetParent(const std::string& path) { return path.substr(0, path.rfind('/')); }

// Nullopt unless the file is a manifest with a checkpoint that holds some writes.
std::optional<StoredCheckpoint> ReadCheckpoint(const SimulatedDisk& disk, const std::string& path) {
  const std::string bytes = disk.ReadFile(path).value_or("");
  ByteReader reader(bytes);
  reader.ReadBytes(kStateFileHeaderBytes);
  const Result<Manifest> manifest = Decode<Manifest>(reader.ReadLengthPrefixed());
  if (!manifest || manifest->state != StoreState::kComplete ||
      manifest->checkpoint.cut_address == LogAddress{}) {
    return std::nullopt;
  }
  return manifest->checkpoint;
}

bool IsFileIntact(const SimulatedDisk& disk, const std::string& directory,
                  const StoredCheckpoint::Entry& entry) {
  std::string path = fmt::format("{}/{:016x}.values", directory, entry.id);
  if (!disk.Exists(path)) path = fmt::format("{}/{:016x}.range", directory, entry.id);
  const std::string file = disk.ReadFile(path).value_or("");
  if (file.size() < kSectionFileFooterBytes) return false;
  const auto directory_size =
      LoadFixed<uint32_t>(&file[file.size() - kSectionFileFooterBytes + sizeof(uint64_t)]);
  const uint64_t trailer_size = AlignUp(directory_size + kSectionFileFooterBytes, kBlockSize);
  if (trailer_size > file.size()) return false;
  const auto encoded = std::string_view(file).substr(file.size() - trailer_size, directory_size);
  if (ComputeChecksum(encoded) != entry.checksum) return false;
  const SectionDirectory sections =
      SectionDirectory::Decode(encoded).value().DropSlots(entry.dropped_slots);
  return std::ranges::all_of(transfer::ListChunks(sections), [&](const transfer::Chunk& chunk) {
    return disk.FindInode(path)->IsReadable(chunk.offset, chunk.offset + chunk.size) &&
           ComputeChecksum(std::string_view(file).substr(chunk.offset, chunk.size)) ==
               chunk.checksum;
  });
}

// Whether the disk has a copy whose name starts with `prefix`, other than `excluded`, with an
// intact checkpoint at or after `cut`.
bool HasIntactCopy(const SimulatedNode& node, const std::string& prefix,
                   const std::string& excluded, LogAddress cut) {
  const SimulatedDisk& disk = node.disk();
  const std::shared_ptr<Inode> root = disk.FindInode(node.options().data_directory);
  return root && std::ranges::any_of(root->entries(), [&](const auto& entry) {
           const std::string directory = node.options().data_directory + "/" + entry.first;
           if (!entry.first.starts_with(prefix) || directory.ends_with(".removed") ||
               directory == excluded) {
             return false;
           }
           const auto checkpoint = ReadCheckpoint(disk, directory + "/manifest");
           return checkpoint && checkpoint->cut_address >= cut &&
                  std::ranges::all_of(checkpoint->files, [&](const StoredCheckpoint::Entry& file) {
                    return IsFileIntact(disk, directory, file);
                  });
         });
}

}  // namespace

DeletionMonitor::DeletionMonitor(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.AddProbeObserver([this](const SimulatedNode& node, std::string_view probe) {
    RecordSmallDisks();
    if (probe == "sync.begin_seeding") seeding_nodes_.insert(node.name());
  });
}

void DeletionMonitor::CheckRename(const SimulatedNode& node, const std::string& path,
                                  const std::string& new_path) {
  if (new_path.ends_with(".retained") || new_path.ends_with(".damaged")) {
    damage_counts_[new_path] = CountDamage();
  } else if (new_path.ends_with(".removed")) {
    CheckDiscard(node, path);
  } else if (new_path.ends_with("/manifest") && seeding_nodes_.contains(node.name()) &&
             !ReadCheckpoint(node.disk(), path)) {
    CheckDiscard(node, GetParent(path));
  }
}

void DeletionMonitor::CheckDiscard(const SimulatedNode& node, const std::string& directory) {
  // The manifest is not verified. A flipped bit in it must not raise the cut.
  auto checkpoint = ReadCheckpoint(node.disk(), directory + "/manifest");
  const auto duplicate = ReadCheckpoint(node.disk(), directory + "/manifest-duplicate");
  if (node.HasFlippedBit() && checkpoint && duplicate) {
    checkpoint->cut_address = std::min(checkpoint->cut_address, duplicate->cut_address);
  }
  if (!checkpoint && node.HasFlippedBit()) checkpoint = duplicate;
  const std::string name = directory.substr(directory.rfind('/') + 1);
  const std::string prefix = name.substr(0, name.rfind('-') + 1);
  const auto is_named = [&](const auto& shard) {
    return prefix == fmt::format("shard-{}-", shard.first);
  };
  // A removed shard has handed off its slots, which StateMonitor checks.
  if (!checkpoint || std::ranges::none_of(cluster_.GetView().shards, is_named)) return;

  const uint64_t intact_count = std::ranges::count_if(cluster_.nodes(), [&](const auto& other) {
    return HasIntactCopy(other, prefix, directory, checkpoint->cut_address);
  });
  const auto closed = damage_counts_.find(directory);
  const uint64_t later_damage_count =
      closed == damage_counts_.end() ? 0 : CountDamage() - closed->second;
  RecordSmallDisks();
  const uint64_t required_count = nodes_with_small_disk_.contains(node.name()) ? 2 : 3;
  PINKV_CHECK(intact_count + later_damage_count >= required_count,
              "deletion: {} is discarded, but only {} other disks hold address {} intact{}",
              directory, intact_count, checkpoint->cut_address, cluster_.DescribeState());
}

void DeletionMonitor::RecordSmallDisks() {
  for (const SimulatedNode& node : cluster_.nodes()) {
    if (node.disk().options().capacity_bytes < DiskOptions{}.capacity_bytes) {
      nodes_with_small_disk_.insert(node.name());
    }
  }
}

uint64_t DeletionMonitor::CountDamage() const {
  uint64_t count = 0;
  for (const SimulatedNode& node : cluster_.nodes()) count += node.disk().damage_count();
  return count;
}

}  // namespace pinkv
