// Lets a syncing copy take the source's newer files instead of deriving them from its log.
//
// The source applies, flushes and merges the log that arrives during a download anyway, and its
// result is usually cheaper to copy than to repeat. See journal/file-shipping.md.
#pragma once

#include "cluster/membership/copy_context.h"

namespace pinkv {

// `request` has downloaded `checkpoint` at `bytes_per_second`. Returns the newest checkpoint that
// was worth its missing files, which is `checkpoint` itself if the source offers none or fails.
Task<Checkpoint> UpdateCheckpoint(CopyContext& context, DownloadRequest request,
                                  Checkpoint checkpoint, double bytes_per_second);

}  // namespace pinkv
