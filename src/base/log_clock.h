// The time at the start of each log message.
#pragma once

#include <functional>
#include <string>

namespace pinkv {

// Replaces the wall-clock time, for example by a simulation's virtual time.
void SetLogClock(std::function<std::string()> format_time);

}  // namespace pinkv
