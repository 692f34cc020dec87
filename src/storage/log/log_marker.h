// An empty file that says that a log has a segment. A log never loses its last segment, so the file
// tells a deleted log from an empty one. See docs/formats/record-log.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "storage/log/storage_context.h"

namespace pinkv {

bool IsLogMarker(std::string_view file_name);

// Creates the marker of `log_id` and removes those of earlier logs. The header of a segment is
// durable. It waits for disk space, and reports any other error as a failure of the store.
Task<> MarkLogAsStarted(StorageContext& context, uint64_t log_id);

// For a log without a segment: fails with kCorruption if it has had one.
Task<Status> CheckLogIsUnstarted(FileRegistry& files, uint64_t log_id);

// Gives a log without a segment a marker too, until MarkLogAsStarted. The next checkpoint makes it
// durable.
Task<> MarkLogAsUnstarted(FileRegistry& files);

// False for a directory that only version 0.5 has written.
Task<Result<bool>> HasAnyLogMarker(FileRegistry& files);

}  // namespace pinkv
