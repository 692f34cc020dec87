// Finds staged files by content.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/transfer/messages.h"
#include "storage/retention/download_table.h"

namespace pinkv::transfer {

// Each file is handed out once, because a checkpoint may contain two files with equal content.
class StagedFileMatcher {
 public:
  explicit StagedFileMatcher(const std::vector<StagedFile>& staged_files) {
    for (const StagedFile& file : staged_files) {
      unmatched_.emplace(file.id, file);
      ids_by_checksum_.emplace(file.source_checksum, file.id);
      ids_by_checksum_.emplace(file.checksum, file.id);
    }
  }

  // A staged file whose directory has every live section of `offered`. For a migration, none of
  // those may be omitted: an earlier run may have imported the file without them.
  std::optional<StagedFile> TakeMatch(const OfferedFile& offered, bool is_migration) {
    for (auto [next, end] = ids_by_checksum_.equal_range(offered.checksum); next != end; ++next) {
      const auto candidate = unmatched_.find(next->second);
      if (candidate != unmatched_.end() &&
          ((!is_migration && candidate->second.checksum == offered.checksum) ||
           (candidate->second.omitted_slots - offered.dropped_slots).empty())) {
        return std::move(unmatched_.extract(candidate).mapped());
      }
    }
    return std::nullopt;
  }

  const std::map<FileId, StagedFile>& unmatched() const { return unmatched_; }

 private:
  std::map<FileId, StagedFile> unmatched_;
  std::multimap<uint64_t, FileId> ids_by_checksum_;
};

}  // namespace pinkv::transfer
