// The readable parts of a closed copy's directory. Nothing here changes a file.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/store/copy_directory.h"
#include "tools/salvage/salvage_report.h"

namespace pinkv::salvage {

// A file that a checkpoint names.
struct SourceFile {
  // The file is null if it is missing, and has no sections if its directory is unreadable.
  FileSetEntry entry;
  bool has_directory = false;
  // Both are true for a missing file whose position in the checkpoint does not tell its kind.
  bool may_hold_keys = true;
  bool may_hold_ranges = true;
};

struct SourceCopy {
  std::unique_ptr<FileRegistry> registry;
  CopyManifest manifest;
  std::vector<SourceFile> files;
  std::map<ImportId, std::vector<SourceFile>> imports;

  bool has_checkpoint() const { return manifest.manifest.state == StoreState::kComplete; }
  // False for two instances of one directory, whose agreement proves nothing.
  bool IsIndependentOf(const SourceCopy& other) const {
    return manifest.manifest.log_id != other.manifest.manifest.log_id;
  }
  const LogPosition& cut() const { return manifest.metadata.cut.position; }
};

// Leaves `files` and `imports` empty. Fails if the manifest and its duplicate are unreadable.
Task<Result<SourceCopy>> OpenSourceCopy(Runtime& runtime, BackgroundScheduler& scheduler,
                                        std::string path, const KeyHasher& hasher);
// Fills `files` and `imports`.
Task<> OpenSourceFiles(SourceCopy& source, SalvageReport& report);

// Visits every batch of the log that begins at or after `from` and has a valid checksum, including
// those after a damaged block and those of a truncated tail. Returns true if the files show that
// the log continues after the last one, or if a read error hides its end. Wrong checksums in only
// the last writes look like a torn write.
using BatchVisitor = std::function<void(const Batch& batch, std::string_view encoded)>;
Task<bool> VisitIntactBatches(const SourceCopy& source, LogAddress from, BatchVisitor visit,
                              SalvageReport& report);

// Returns zeros in place of each block that cannot be read.
Task<std::string> ReadAvailableBytes(const DataFile& file, uint64_t offset, uint64_t size,
                                     SalvageReport& report);

// Serves small ascending reads from larger ones.
class ReadAheadBuffer {
 public:
  // Reads ahead at most to `limit`. The result is valid until the next call.
  Task<Result<std::string_view>> Read(const DataFile& file, uint64_t offset, uint64_t size,
                                      uint64_t limit);

 private:
  const DataFile* file_ = nullptr;
  uint64_t offset_ = 0;
  Buffer bytes_;
};

enum class ChunkPolicy {
  kRequireIntact,
  // A wrong chunk is used if its file has a salt, with which outdated data fails its own checksum.
  kAcceptSalted,
  // Any wrong chunk is used if a damaged record or block explains its checksum. Without a salt the
  // rest may still be outdated, so the result is a guess unless another copy agrees.
  kAcceptVisibleDamage,
};

// Detects the data of a lost write, whose own checksums are valid.
class ChunkVerifier {
 public:
  // Checks the chunks that overlap `range`. A file without a directory has none. Fails with
  // kUnavailable if only `policy` rejects a chunk; its damage is reported where it is read.
  Task<Status> Verify(const SectionFile& file, FileRange range, ChunkPolicy policy,
                      std::function<Task<bool>(FileRange chunk)> has_visible_damage);

 private:
  // The results for the last chunk.
  const SectionFile* file_ = nullptr;
  uint64_t offset_ = 0;
  Status status_;
  std::optional<bool> has_visible_damage_;
};

}  // namespace pinkv::salvage
