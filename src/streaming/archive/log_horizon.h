// The time back to which retention keeps the log.
#pragma once

#include "streaming/archive/catalog.h"

namespace pinkv::archive {

// The time that precedes `latest_time` by `log_retention` of archived log. An interval for which
// the archive has no log objects does not count, because it may be a jump of the clocks.
Task<Result<UnixMillis>> FindLogHorizon(Archive& archive, const Catalog& catalog,
                                        UnixMillis latest_time, Duration log_retention);

}  // namespace pinkv::archive
