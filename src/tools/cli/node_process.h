// `pinkv node`: the threads, signals, resource limits and directory lock around a Node.
#pragma once

#include "tools/cli/node_configuration.h"

namespace pinkv {

// Keeps SIGHUP pending until RunNodeProcess handles it. Call it first in the process.
void BlockReloadSignal();

// Runs until a signal or a fatal error. SIGTERM and SIGINT hand over the primary roles first;
// SIGQUIT, or a second signal, does not. SIGHUP reloads the settings. Call it after
// BlockReloadSignal, and before the process creates any thread.
Status RunNodeProcess(const NodeFlags& flags);

}  // namespace pinkv
