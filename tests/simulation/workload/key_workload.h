// Clients that share keys of every type. The process aborts if a key's history is not linearizable,
// if a value is acknowledged before two disks have it, or if EXEC ignores a change of a watched
// key.
#pragma once

#include <deque>

#include "simulation/checks/durability_monitor.h"
#include "simulation/checks/state_monitor.h"
#include "simulation/cluster/fault_injector.h"
#include "simulation/workload/command_generator.h"
#include "simulation/workload/simulated_client.h"

namespace pinkv {

struct KeyWorkloadOptions {
  size_t client_count = 3;
  size_t keys_per_hash_tag = 8;
  // Further slots, through which one more client cycles. Their data can exceed the caches.
  size_t bulk_hash_tag_count = 0;
  size_t keys_per_bulk_hash_tag = 0;
  size_t bulk_load_count = 1;  // How often that client first writes every key without pause.
  std::vector<KeyKind> kinds = {KeyKind::kString,    KeyKind::kCounter, KeyKind::kHash,
                                KeyKind::kSortedSet, KeyKind::kSet,     KeyKind::kTokenArray,
                                KeyKind::kList,      KeyKind::kStream,  KeyKind::kExpiringHash};
  uint16_t max_value_bytes = 2000;
  size_t max_pipeline_size = 4;
  double expiring_key_probability = 0.25;
  double multi_probability = 0.15;
  double read_only_pipeline_probability = 0.4;
  double script_probability = 0.1;
  double watch_probability = 0.05;  // For each pipeline that may write.
  bool sends_flushall = false;      // That also deletes the keys of other workloads.
};

class KeyWorkload {
 public:
  // For each key, in the order of their creation.
  using PossibleStates = std::vector<std::set<KeyModel>>;

  KeyWorkload(Traffic& traffic, const FaultInjector& faults, const StateMonitor& state_monitor,
              KeyWorkloadOptions options);

  // The clients end when the traffic stops.
  void SpawnClients(TaskScope& scope);
  // Reads every key that was ever used, with its expiry. No client may be running.
  Task<> ReadAllKeys();

  // See KeyHistory::BeginRecording.
  void BeginRecordingStates();
  PossibleStates EndRecordingStates();
  // Reads the keys from the cluster of `traffic`, and aborts unless each is in one of its `states`.
  Task<> CheckStates(Traffic& traffic, const PossibleStates& states);

 private:
  struct WorkloadKey {
    const HashTag* tag;
    std::string name;
    KeyShape shape;
    KeyHistory history;
  };

  Task<> RunClient(bool uses_replicas);
  // WATCH and a read; later MULTI, the same read, a write and EXEC.
  Task<> RunWatchedTransaction(SimulatedClient& client, WorkloadKey& key);
  Task<> RunBulkClient();
  Task<> RunFlushClient();
  ClientRequest MakeFlushRequest(const Endpoint& endpoint);
  // Its completions are empty if the drawn keys accept no further command.
  ClientRequest DrawRequest(const HashTag& tag, bool is_read_only, uint64_t pipeline_id);
  WorkloadKey& DrawKey(const HashTag& tag, bool is_write);
  WorkloadKey* CreateKey(const HashTag& tag, uint16_t max_value_bytes);
  void AddCommand(ClientRequest& request, WorkloadKey& key, KeyCommand command,
                  uint64_t pipeline_id, std::optional<Words>* reply_output = nullptr);
  void FinishCommand(WorkloadKey& key, size_t index, CommandOutcome outcome, Words reply);
  ClockBounds GetClockBounds() const;
  void CheckDurability(const WorkloadKey& key, const KeyCommand& command);

  Traffic& traffic_;
  const FaultInjector& faults_;
  const StateMonitor& state_monitor_;
  KeyWorkloadOptions options_;
  SeededRandom& random_;
  CommandGenerator generator_;
  DurabilityMonitor durability_;
  std::deque<HashTag> bulk_tags_;
  std::deque<WorkloadKey> keys_;
  // Except in bulk tags, only the first keys_per_hash_tag keys are still written.
  std::map<std::string, std::vector<WorkloadKey*>> keys_by_tag_;
  std::map<UnixMillis, UnixMillis> issue_times_;  // When each deadline was first sent.
  uint64_t pipeline_count_ = 0;
  bool has_unanswered_flush_ = false;
  bool is_recording_ = false;
};

}  // namespace pinkv
