// Reads a shard copy's directory from the simulated disk, as docs/formats/ describes it.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/identifiers.h"
#include "simulation/environment/inode.h"

namespace pinkv {

struct CopyFiles {
  std::map<FileId, uint64_t> data_file_sizes;

  // The files that each table needs. A manifest and a lease also need log segments.
  std::set<FileId> manifest_files;
  std::set<FileId> leased_files;
  std::set<FileId> staged_files;
  std::set<FileId> imported_files;

  bool has_installed_checkpoint = false;
  size_t checkpoint_lease_count = 0;
  size_t unrecorded_import_count = 0;  // Imports without a record before the manifest's cut.
};

// Nullopt unless `name` is that of a data file.
std::optional<FileId> ParseDataFileName(std::string_view name);
// True for the directory name of a copy that is neither damaged nor being removed.
bool IsLiveCopyName(std::string_view name);
// The payload that the header of a log segment's block declares. It is not verified.
std::string_view GetLogBlockPayload(std::string_view block);

// `entries` are those of a copy's directory. Aborts if a table is damaged.
CopyFiles ReadCopyFiles(const Inode::Entries& entries);

}  // namespace pinkv
