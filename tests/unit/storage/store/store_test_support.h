// Operations on simulated stores that several of the store's tests use.
#pragma once

#include <map>
#include <optional>
#include <ostream>
#include <string>

#include "unit/result_support.h"
#include "unit/storage/store/store_fixture.h"

namespace pinkv {

// The whole content of a key. A sorted set's members are in `scores`, a hash's in `fields`.
struct KeyContent {
  ValueType type = ValueType::kString;
  UnixMillis expiry = kNoExpiry;
  std::string value;
  std::map<std::string, std::string> fields;
  std::map<std::string, double> scores;

  bool operator==(const KeyContent&) const = default;
};

void PrintTo(const KeyContent& content, std::ostream* output);

// A transaction on one key.
struct KeyTransaction {
  KeyTransaction(Store& store, std::string key_name,
                 TransactionMode mode = TransactionMode::kReadWrite)
      : name(std::move(key_name)),
        key(PrepareKey(store, ComputeSlot(name), name)),
        transaction(store, ComputeSlot(name), {&key, 1}, mode) {}

  Transaction* operator->() { return &transaction; }

  std::string name;
  Key key;
  Transaction transaction;
};

Task<Result<std::optional<KeyContent>>> ReadContent(Transaction& transaction, Key key);
// Each of these runs one transaction, and does not wait for its commit.
Task<Result<std::optional<KeyContent>>> ReadKey(Store& store, std::string name);
Task<Result<TransactionOutcome>> SetString(Store& store, std::string name, std::string value,
                                           UnixMillis expiry = kNoExpiry);
Task<Result<TransactionOutcome>> DeleteKey(Store& store, std::string name);
Task<Result<TransactionOutcome>> IncrementCounter(Store& store, std::string name);
Task<Result<TransactionOutcome>> IncrementScore(Store& store, std::string name, std::string member);

// The string value of a key, or nullopt.
std::optional<std::string> GetString(SimulatedStore& copy, std::string name);
// Sets the keys `prefix` + index, and waits until they are applied.
void WriteKeys(SimulatedStore& copy, const std::string& prefix, int count,
               const std::string& value);

// Copies the sections of `slots` of the source's current checkpoint, as a transfer does.
Checkpoint CopyCheckpoint(SimulatedStore& source, SimulatedStore& target,
                          const SlotSet& slots = SlotSet::All());

// Two copies of one shard. The test replicates between them by calling Replicate.
class StorePair {
 public:
  explicit StorePair(uint64_t seed = 1, const StoreOptions& options = MakeTestStoreOptions(),
                     const SlotSet& slots = SlotSet::All());

  Simulation& simulation() { return simulation_; }
  SimulatedStore& primary() { return *primary_; }
  SimulatedStore& replica() { return *replica_; }

  // Appends the primary's log to the replica's, with the imports that it names.
  void ShipBatches();
  // Commits what both copies have on disk.
  void CommitDurableBatches();
  // Ships and commits everything written so far. The copies may not have applied it yet.
  void Replicate();
  void ReplicateAndApply();
  // Truncates the replica's divergent tail and makes the primary write in a new epoch.
  void StartEpoch();
  void SwapRoles();
  // The two steps of rebuilding the replica from a new checkpoint of the primary.
  Task<Status> BeginFullSync();
  void FinishSeeding();
  // The digests of the primary and the replica at one address.
  std::pair<ContentDigest, ContentDigest> ComputeDigests();

 private:
  Simulation simulation_;
  SimulatedStore first_;
  SimulatedStore second_;
  SimulatedStore* primary_ = &first_;
  SimulatedStore* replica_ = &second_;
  Epoch epoch_;
};

}  // namespace pinkv
