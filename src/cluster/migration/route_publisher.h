// Keeps the shard's RoutingRecord in step with its log, and finishes confirmed handoffs.
#pragma once

#include "cluster/migration/ownership_log.h"

namespace pinkv {

class RoutePublisher {
 public:
  explicit RoutePublisher(OwnershipLog& log);

 private:
  Task<> PublishRoutes();
  Task<> FinishHandoffs();
  Task<> RevertAbandonedHandoffs();

  OwnershipLog& log_;
  CopyContext& context_;
  TaskScope scope_;
};

}  // namespace pinkv
