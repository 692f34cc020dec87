// Sends SETs of incompressible values at a fixed rate, and measures each from its scheduled time.
// It routes by etcd's view, and repeats a write after an error or a lost connection.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "server/resp/reply_parser.h"
#include "simulation/cluster/simulated_cluster.h"

namespace pinkv {

class OpenLoopWriter {
 public:
  struct Options {
    uint64_t key_count = 0;
    uint64_t value_bytes = 0;
  };

  OpenLoopWriter(SimulatedCluster& cluster, Options options);

  // Runs the simulation until every key is written.
  void Preload();
  // Overwrites uniformly drawn keys of `slots` until the writer is destroyed. Calls add up.
  void Start(uint64_t writes_per_second, SlotSet slots);
  // Those of the writes that were acknowledged since the last call, in ascending order.
  std::vector<Duration> TakeLatencies();

 private:
  struct Write {
    uint64_t key_index;
    MonotonicTime scheduled_time;
  };

  using ConnectionKey = std::pair<Endpoint, uint64_t>;

  struct Connection {
    std::unique_ptr<Socket> socket;
    std::string unsent_requests;  // Until `socket` is connected.
    std::deque<Write> writes;
  };

  void SendWrite(Write write);
  Task<> ResendWrite(Write write);
  Task<> RunConnection(ConnectionKey key);
  Task<Status> ReceiveReplies(Endpoint endpoint, Connection& connection);
  Task<> RunSchedule(uint64_t writes_per_second, SlotSet slots);

  SimulatedCluster& cluster_;
  SimulatedMachine& machine_;
  SeededRandom& random_;
  Options options_;
  std::string random_bytes_;
  std::map<ConnectionKey, Connection> connections_;
  uint64_t pending_count_ = 0;
  std::vector<Duration> latencies_;
  TaskScope scope_;
};

}  // namespace pinkv
