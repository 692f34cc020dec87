// The lines of `pinkv changes`. See docs/changes.md.
#pragma once

#include <string>
#include <string_view>

#include "streaming/changes/change.h"
#include "streaming/changes/log_event.h"

namespace pinkv {

// A JSON string if `bytes` are valid UTF-8, and otherwise {"base64":"..."}.
void AppendJsonBytes(std::string& output, std::string_view bytes);

// Each appends one line.
void AppendChangeLine(std::string& output, const changes::LogEvent& event,
                      const changes::Change& change);
void AppendFlushLine(std::string& output, const changes::LogEvent& event, SlotId slot);
void AppendResetLine(std::string& output, const changes::LogEvent& event,
                     const changes::SlotReset& reset);
void AppendCheckpointLine(std::string& output, std::string_view cursor, UnixMillis time);

}  // namespace pinkv
