#include "simulation/cluster/latent_damage.h"

#include "base/logging.h"
#include "simulation/checks/copy_files.h"

namespace pinkv {
namespace {

constexpr int kAttemptsPerCopy = 3;
// Every section of a range run starts with a block of at least this size.
constexpr uint64_t kMinBlockBytes = 16;

}  // namespace

bool LatentDamage::Inject() {
  if (!HasDamagedFile()) damaged_nodes_.clear();
  bool is_injected = false;
  for (SimulatedNode& node : cluster_.nodes()) {
    node.VisitCopies([&](ServedCopy& copy) {
      const FileSet& files = copy.store.leases().current_checkpoint().files;
      if (files.empty()) return;
      const std::string& directory = copy.store.context().files.directory();
      if (node.HasFlippedBit(directory)) return;
      const CopyFiles tables = ReadCopyFiles(node.disk().FindInode(directory)->entries());
      for (int attempt = 0; attempt < kAttemptsPerCopy; ++attempt) {
        const FileSetEntry& entry = cluster_.random().DrawElement(files);
        // Another copy may need the files of an import as they are.
        if (tables.imported_files.contains(entry.file->data_file()->id())) continue;
        is_injected |= DamageFile(node, entry);
      }
    });
  }
  return is_injected;
}

bool LatentDamage::HasDamagedFile() const {
  return !std::ranges::all_of(damaged_files_, &std::weak_ptr<Inode>::expired);
}

bool LatentDamage::DamageFile(SimulatedNode& node, const FileSetEntry& entry) {
  SeededRandom& random = cluster_.random();
  const SectionList& sections = entry.file->sections();
  const DataFile& file = *entry.file->data_file();
  if (sections.size() == 0) return false;
  auto section = sections.begin();
  for (uint64_t count = random.DrawBelow(sections.size()); count > 0; --count) ++section;
  // A copy cannot open without its indexes, which FaultKind::kFlippedBit damages on one disk.
  const uint64_t data_bytes = file.kind() == FileKind::kRangeRun ? kMinBlockBytes : section->tag;
  if (data_bytes == 0 || entry.dropped_slots.Contains(section->slot) ||
      damaged_nodes_.try_emplace({section->slot, file.kind()}, &node).first->second != &node) {
    return false;
  }
  const uint64_t offset = section->offset + random.DrawBelow(data_bytes);
  LogInfo("simulator: damaging offset {} of {}", offset, file.path());
  if (random.DrawBool(0.3)) {
    node.disk().FailReads(file.path(), offset, offset + 1);
  } else {
    // A range block with one flipped bit is corrected without another copy.
    for (int bit = random.DrawOneOf({1, 2, 8}); bit-- > 0;) {
      node.disk().FlipBit(file.path(), offset, bit);
    }
  }
  damaged_files_.push_back(node.disk().FindInode(file.path()));
  return true;
}

}  // namespace pinkv
