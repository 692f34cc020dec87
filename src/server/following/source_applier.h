// Executes a source's transactions on a primary, as a client's MULTI blocks would run.
#pragma once

#include "runtime/async/task.h"
#include "server/following/messages.h"

namespace pinkv {
struct ClientPort;
}

namespace pinkv::following {

// Skips the transactions that a slot has already, and returns once the others are committed. Fails
// with kUnavailable if the copy has not been the primary throughout. IngestWriter::status lists the
// errors of a batch.
Task<Result<ApplyReply>> ApplyBatches(ClientPort& port, const ApplyRequest& request);

}  // namespace pinkv::following
