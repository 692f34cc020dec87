// The `PINKV <subcommand>` administration command. See docs/formats/administration.md.
#pragma once

#include "node/loops/node_loop.h"

namespace pinkv {

// The context of a port of `loop`, whose clients can run the administration command. `copy` is null
// for the seed port.
ClientContext MakeClientContext(NodeLoop& loop, uint16_t port, ServedCopy* copy);

}  // namespace pinkv
