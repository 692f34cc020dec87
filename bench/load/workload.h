// A weighted mix of commands, and the keyspaces that they use.
#pragma once

#include <memory>
#include <vector>

#include "load/keyspace.h"
#include "load/random.h"

namespace pinkv::bench {

// The names that a workload specification may use, separated by commas.
std::string ListWorkloadNames();

class Workload {
 public:
  // options.workload is "NAME[=WEIGHT][,...]".
  static Result<Workload> Create(const Options& options);

  // Thread-safe.
  Command DrawCommand(Random& random) const;

  std::span<const std::unique_ptr<Keyspace>> keyspaces() const { return keyspaces_; }
  // Empty if the workload has no leaderboard.
  const std::string& leaderboard_key() const { return leaderboard_key_; }
  // Differs between runs that continue one model, so that they do not repeat their requests.
  uint64_t GetRunSeed() const { return DeriveSeed(dataset_.random_seed, run_index_); }

  // What the server should hold now, for a later run on the same data.
  std::string EncodeModel() const;
  // Fails unless the encoding run had the same keyspaces and dataset options.
  Status DecodeModel(std::string_view encoded);

 private:
  struct Choice {
    double cumulative_weight;
    Keyspace* keyspace;
    Action action;
    ZipfDistribution distribution;
  };

  Workload() = default;

  DatasetOptions dataset_;
  uint64_t family_mask_ = 0;
  uint64_t run_index_ = 0;
  std::vector<std::unique_ptr<Keyspace>> keyspaces_;
  std::vector<Choice> choices_;
  std::string leaderboard_key_;
};

}  // namespace pinkv::bench
