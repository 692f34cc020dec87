// Real etcd members on loopback, for tests.
#pragma once

#include <sys/types.h>

#include <memory>
#include <string>
#include <vector>

#include "runtime/async/runtime.h"
#include "unit/temporary_directory.h"

namespace pinkv {

class EtcdCluster {
 public:
  // Starts at most four members. They answer some time later.
  EtcdCluster(Runtime& runtime, size_t member_count);
  EtcdCluster(const EtcdCluster&) = delete;
  ~EtcdCluster();

  std::vector<Endpoint> GetEndpoints() const;

  void StartMember(size_t index);
  void KillMember(size_t index);
  void PauseMember(size_t index);

 private:
  Endpoint GetEndpoint(size_t port_offset) const;

  std::unique_ptr<Listener> port_block_;
  TemporaryDirectory directory_;
  std::vector<pid_t> process_ids_;
};

}  // namespace pinkv
