// Sends administration commands to whichever node of a cluster answers.
#pragma once

#include <string>
#include <vector>

#include "base/identifiers.h"
#include "runtime/async/runtime.h"
#include "server/connection/node_security.h"

namespace pinkv {

// For a command that starts an operation or reports a state.
inline constexpr Duration kCommandTimeout = 15s;

class ClusterClient {
 public:
  // `seeds` is "HOST:PORT[,HOST:PORT...]".
  static Task<Result<ClusterClient>> Connect(Runtime& runtime, std::string seeds,
                                             ClientCredentials credentials);

  Runtime& runtime() const { return *runtime_; }
  const std::vector<Endpoint>& seeds() const { return seeds_; }
  const std::vector<ShardId>& shards() const { return shards_; }
  const AdminCredentials& credentials() const { return credentials_; }

  // Sends the command once, to the selected node.
  Task<Result<std::string>> Call(std::vector<std::string> arguments, Duration timeout);
  // Repeats a failed Call on another node, so the command must change nothing.
  Task<Result<std::string>> QueryAnyNode(std::vector<std::string> arguments, Duration timeout);
  // After a failed call: selects another node, or the same one if no other answers.
  Task<Status> SelectOtherNode();

 private:
  explicit ClusterClient(Runtime& runtime) : runtime_(&runtime) {}

  Task<Status> SelectNode();

  Runtime* runtime_;
  AdminCredentials credentials_;
  // The given seeds, then those that the cluster reported. The first one is selected.
  std::vector<Endpoint> seeds_;
  std::vector<ShardId> shards_;
};

}  // namespace pinkv
