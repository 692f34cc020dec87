// Binds the indexes of value segments to their files before they are loaded.
//
// An index block of an older segment has a valid checksum too. A checkpoint therefore stores the
// checksum of all indexes of a file in the file's tag. See docs/formats/value-segment.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "storage/log/storage_context.h"
#include "storage/retention/checkpoint.h"

namespace pinkv {

// The FileSetEntry::tag of a value segment; 0 unless file.index_checksum() is known.
uint64_t MakeIndexTag(const SectionFile& file);

// The concatenated indexes of some files, which then need no second read.
using VerifiedIndexes = std::map<FileId, std::string>;

// Fails if the index of a live section is damaged. Disables a damaged index copy, and sets the
// index_checksum() of each file. Without a `work_class`, reads are not paced.
Task<Result<VerifiedIndexes>> VerifyIndexes(StorageContext& context, const FileSet& files,
                                            std::optional<WorkClass> work_class);

void ReportIndexCopyDamage(StorageContext& context, const SectionFile& file);

}  // namespace pinkv
