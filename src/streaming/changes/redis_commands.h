// The Redis commands that repeat a change.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string>
#include <string_view>

#include "streaming/changes/change.h"

namespace pinkv::changes {

std::string FormatStreamId(StreamId id);

using CommandVisitor = absl::FunctionRef<void(std::span<const std::string_view> arguments)>;

// Visits the commands in order. They use absolute deadlines, touch only the change's slot, and have
// at most 1,024 arguments, apart from XADD. On a server that has the state before the change and
// that expires nothing by itself, none fails. One exception: XCLAIM adds no pending entry whose
// stream entry is deleted, which only a fill from the log can ask for.
// Redis 6 lacks the counters of streams and groups.
void VisitRedisCommands(const Change& change, CommandVisitor visit,
                        bool sets_stream_counters = true);

}  // namespace pinkv::changes
