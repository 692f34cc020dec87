// Finds the directory of a section file whose trailer is damaged.
#pragma once

#include "storage/files/section_directory.h"
#include "tools/salvage/salvage_report.h"

namespace pinkv::salvage {

// Succeeds if the directory is intact, whatever the footer holds, or if it has one flipped bit.
// `checksum` is the one in the manifest, and proves the result.
Task<std::optional<SectionDirectory>> RecoverDirectory(Executor& executor, const DataFile& file,
                                                       uint64_t checksum, SalvageReport& report);

}  // namespace pinkv::salvage
