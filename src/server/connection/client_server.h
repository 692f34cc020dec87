// The RESP service of one seed port or one copy's client port.
#pragma once

#include <functional>

#include "runtime/async/network.h"
#include "server/connection/client_context.h"

namespace pinkv {

// Accepts and serves connections. Never returns; cancelling it closes them. `use_port` runs
// meanwhile, for requests that arrive by other means.
Task<> ServeClients(ClientContext& context, Listener& listener,
                    std::function<Task<>(ClientPort&)> use_port = nullptr);

// Waits until the ports of a stopping loop have sent every reply and no longer redirect any client.
// Fails after a timeout.
Task<Status> DrainClients(Runtime& runtime, const std::vector<const ClientPort*>& ports);

}  // namespace pinkv
