#include "simulation/checks/copy_files.h"

#include <charconv>
#include <ranges>

#include "base/check.h"
#include "base/serialization.h"
#include "storage/log/log_segment.h"
#include "storage/retention/lease_registry.h"
#include "storage/store/manifest.h"
#include "storage/store/stored_imports.h"

namespace pinkv {
namespace {

constexpr size_t kStateFileHeaderBytes = 20;
constexpr size_t kLogChecksumBytes = 8;
constexpr size_t kLogBlockHeaderBytes = 12;
constexpr size_t kMaxSegmentHeaderBytes = 64;

struct Segment {
  FileId id;
  LogSegmentHeader header;
};

std::string ReadPrefix(const Inode& file, uint64_t size) {
  std::string bytes(std::min(size, file.content().size()), '\0');
  file.content().Read(0, bytes.size(), bytes.data());
  return bytes;
}

// An absent table yields a default `Table`.
template <typename Table>
Table ReadTable(const Inode::Entries& entries, std::string_view name) {
  const std::shared_ptr<Inode> file = FindEntry(entries, name);
  if (!file) return {};
  const std::string bytes = ReadPrefix(*file, UINT64_MAX);
  ByteReader reader(bytes);
  reader.ReadBytes(kStateFileHeaderBytes);
  Result<Table> table = Decode<Table>(reader.ReadLengthPrefixed());
  PINKV_CHECK(table, "the state file {:?} is damaged: {}", name, table.error());
  return std::move(*table);
}

std::optional<LogSegmentHeader> ReadSegmentHeader(const Inode& file, uint64_t log_id, FileId id) {
  const std::string block = ReadPrefix(file, kMaxSegmentHeaderBytes);
  if (block.size() < kMaxSegmentHeaderBytes) return std::nullopt;
  const std::string_view payload = GetLogBlockPayload(block);
  if (LoadFixed<uint64_t>(block.data()) !=
      ComputeChecksum({block.data() + kLogChecksumBytes, payload.end()},
                      ComputeChecksum(Encode(std::pair(log_id, id))))) {
    return std::nullopt;
  }
  return Decode<std::pair<uint64_t, LogSegmentHeader>>(payload).value().second;
}

// Newest first.
std::vector<Segment> ReadSegmentChain(const Inode::Entries& entries, uint64_t log_id) {
  std::vector<Segment> chain;
  for (const auto& [name, file] : std::views::reverse(entries)) {
    if (!name.ends_with(".log")) continue;
    const FileId id = ParseDataFileName(name).value();
    if (!chain.empty() && id != chain.back().header.predecessor) continue;
    if (const auto header = ReadSegmentHeader(*file, log_id, id)) chain.push_back({id, *header});
  }
  return chain;
}

void AddLogSegments(const std::vector<Segment>& chain, LogAddress from, std::set<FileId>& ids) {
  if (from == kNoLeasedAddress) return;
  for (const Segment& segment : chain) {
    ids.insert(segment.id);
    if (segment.header.first_boundary <= from) return;
  }
}

void AddCheckpointFiles(const StoredCheckpoint& checkpoint, std::set<FileId>& ids) {
  for (const StoredCheckpoint::Entry& entry : checkpoint.files) {
    if (entry.id != FileId{}) ids.insert(entry.id);
  }
}

}  // namespace

std::optional<FileId> ParseDataFileName(std::string_view name) {
  FileId id;
  const char* end = std::from_chars(name.begin(), name.end(), id.value, 16).ptr;
  return end - name.begin() == 16 ? std::optional(id) : std::nullopt;
}

bool IsLiveCopyName(std::string_view name) {
  return name.starts_with("shard-") && !name.contains('.');
}

std::string_view GetLogBlockPayload(std::string_view block) {
  return block.substr(kLogBlockHeaderBytes, LoadFixed<uint16_t>(&block[kLogChecksumBytes]));
}

CopyFiles ReadCopyFiles(const Inode::Entries& entries) {
  CopyFiles files;
  for (const auto& [name, file] : entries) {
    if (const auto id = ParseDataFileName(name))
      files.data_file_sizes[*id] = file->content().size();
  }
  const auto manifest = ReadTable<Manifest>(entries, "manifest");
  const std::vector<Segment> chain = ReadSegmentChain(entries, manifest.log_id);
  files.has_installed_checkpoint = manifest.state == StoreState::kComplete;
  AddCheckpointFiles(manifest.checkpoint, files.manifest_files);
  // A checkpoint also keeps the batch that ends at its cut.
  const uint64_t cut = manifest.checkpoint.cut_address.value;
  AddLogSegments(chain, LogAddress{std::max<uint64_t>(cut, 1) - 1}, files.manifest_files);

  const auto leases = ReadTable<StoredLeases>(entries, "leases");
  files.checkpoint_lease_count = leases.checkpoint_leases.size();
  LogAddress leased_address = kNoLeasedAddress;
  for (const StoredCheckpointLease& lease : leases.checkpoint_leases) {
    AddCheckpointFiles(lease.checkpoint, files.leased_files);
    leased_address = std::min(leased_address, lease.log_address);
  }
  for (const LogLease& lease : leases.log_leases) {
    leased_address = std::min(leased_address, lease.address);
  }
  AddLogSegments(chain, leased_address, files.leased_files);

  for (const auto& [download, staged_files] :
       ReadTable<std::map<LeaseId, std::vector<StagedFile>>>(entries, "staging")) {
    for (const StagedFile& file : staged_files) files.staged_files.insert(file.id);
  }
  const auto imports = ReadTable<StoredImportTable>(entries, "imports");
  if (imports.log_id != manifest.log_id) return files;
  for (const StoredImport& import : imports.imports) {
    AddCheckpointFiles(import.files, files.imported_files);
    files.unrecorded_import_count += import.record_addresses.empty();
  }
  return files;
}

}  // namespace pinkv
