// `pinkv node`: the threads, signals, resource limits and directory lock around a Node.
#pragma once

#include "cli/node_configuration.h"

namespace pinkv {

// Runs until a signal or a fatal error. SIGTERM and SIGINT hand over the primary roles first;
// SIGQUIT, or a second signal, does not. Call it before the process creates any thread.
Status RunNodeProcess(NodeConfiguration configuration);

// The number of cores on which this process may run.
size_t CountAvailableCores();

}  // namespace pinkv
