// Turns log records and their annotations into changes. See docs/formats/annotations.md.
#pragma once

#include "streaming/changes/change.h"
#include "streaming/changes/log_event.h"

namespace pinkv::changes {

// Passes the changes in event.records to `sink`, in log order. It keeps no state between events. A
// collection that a command has logged ahead of its commit is read again from `archive`.
//
// Returns the slots for which it has omitted changes, because the log was written while no archive
// ran, or the archive lacks the start of such a collection. They need the same care as a SlotReset.
Task<Result<SlotSet>> DecodeChanges(archive::Archive& archive, const LogEvent& event,
                                    ChangeSink& sink);

}  // namespace pinkv::changes
