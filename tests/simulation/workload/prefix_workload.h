// One client pipelines sequence numbers to keys of several slots, and another reads them, mostly
// from replicas. The process aborts if a read is not a prefix of that order or splits a MULTI (P2).
#pragma once

#include "simulation/checks/prefix_checker.h"
#include "simulation/workload/simulated_client.h"

namespace pinkv {

class PrefixWorkload {
 public:
  explicit PrefixWorkload(Traffic& traffic);

  // The clients end when the traffic stops.
  void SpawnClients(TaskScope& scope);
  // Reads every key and then writes to every slot. No client may be running.
  Task<> ReadAndWriteAllSlots();

 private:
  Task<> RunClient(bool is_reader);
  // Returns true if every request was executed.
  Task<bool> RunPipeline(SimulatedClient& client, const HashTag& tag, bool is_reader);
  ClientRequest DrawWrite(const HashTag& tag);
  // `required_number` is shared by the reads of one pipeline, and rises with what they show.
  ClientRequest MakeRead(const HashTag& tag, Word& required_number);
  size_t GetFirstKeyIndex(const HashTag& tag) const;

  Traffic& traffic_;
  SeededRandom& random_;
  std::vector<std::string> key_names_;
  PrefixChecker checker_;
  Word last_number_ = 0;
};

}  // namespace pinkv
