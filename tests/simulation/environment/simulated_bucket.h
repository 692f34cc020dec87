// A simulated object store. Several simulations may share one, as two clusters share an archive.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "runtime/objects/object_store.h"
#include "simulation/environment/simulation.h"

namespace pinkv {

struct BucketRequest {
  const Simulation* simulation = nullptr;
  std::string host;
  std::string name;  // Of the object or the directory, with the URL.
  bool is_write = false;
  Duration elapsed{};
};

struct BucketFaults {
  Duration max_latency = 20ms;
  double refusal_probability = 0;     // As in throttling: the request has no effect.
  double lost_reply_probability = 0;  // The request fails after its effect.
  // The request fails, and takes effect up to `max_delay` later.
  double delay_probability = 0;
  Duration max_delay = 5s;
  bool is_down = false;
  std::set<std::string> blocked_hosts{};  // Their requests hang until the host is removed.
  bool ignores_create_only = false;
  std::function<bool(const BucketRequest&)> blocks_request{};  // It hangs while this is true.
};

// Each URL is a prefix of the names in `objects`.
struct SimulatedBucket {
  std::map<std::string, std::string> objects;
  std::map<std::string, std::string> key_files;  // By path.
  BucketFaults faults;
  uint64_t request_count = 0;
  uint64_t written_bytes = 0;
};

// For the machines of `simulation`.
ObjectStoreFactory MakeSimulatedStoreFactory(Simulation& simulation,
                                             std::shared_ptr<SimulatedBucket> bucket);

}  // namespace pinkv
