// The content of the import table on disk.
#pragma once

#include <vector>

#include "storage/retention/checkpoint.h"

namespace pinkv {

inline constexpr uint32_t kImportTableFormatVersion = 1;

struct StoredImport {
  ImportId id;
  StoredCheckpoint files;
  std::vector<LogAddress> record_addresses;
};

struct StoredImportTable {
  uint64_t log_id = 0;  // The table of any other log than the manifest's is void.
  std::vector<StoredImport> imports;
};

}  // namespace pinkv
