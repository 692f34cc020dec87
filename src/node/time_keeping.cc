#include "node/time_keeping.h"

namespace pinkv {

Task<> KeepShardTime(NodeLoop& loop, CopyContext& /*context*/) {
  while (true) co_await loop.cluster.changed().Wait();
}

}  // namespace pinkv
