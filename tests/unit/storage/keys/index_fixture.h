// A KeyIndex with a minimal store around it, and the expected keys beside it.
#pragma once

#include <map>
#include <string>

#include "storage/keys/key_index.h"
#include "unit/storage/log/storage_fixture.h"

namespace pinkv {

struct ExpectedKey {
  ValueType type = ValueType::kString;
  UnixMillis expiry = kNoExpiry;
  CollectionId collection;
  std::string key;
  std::string value;
  FieldDeadlines field_deadlines{};

  bool operator==(const ExpectedKey&) const = default;
};

using KeyId = std::pair<SlotId, KeyDigest>;
using KeyModel = std::map<KeyId, ExpectedKey>;

struct IndexFixture : StorageFixture {
  struct State {
    LogOrigin origin;
    KeyModel keys;
  };

  explicit IndexFixture(uint64_t seed = 1) : StorageFixture(seed) { Unwrap(Restart()); }

  // Crashes, and returns to the last published checkpoint.
  Status Restart();

  KeyId GetKeyId(uint64_t number) const;
  // These three add a record to the open batch.
  void Put(uint64_t number, size_t value_size, const KeyInfo& info = {});
  void Delete(uint64_t number);
  void Expire(uint64_t number, UnixMillis expiry);
  void AppendOpenBatch();
  // Applies one durable batch to the index and to the model.
  void ApplyNextBatch();
  // Appends the open batch and applies everything.
  void Commit();
  void DropSlots(const SlotSet& slots);

  void BeginCheckpoint();
  // Waits for the flush, checks that it is exact, and publishes it.
  Status FinishCheckpoint();
  void TakeCheckpoint();
  // Copies the published sections of `slots` to new files, as a transfer does.
  KeyIndexSnapshot ExportSlots(const SlotSet& slots);

  Result<ExpectedKey> ReadKey(const KeyId& id);
  void CheckKey(const KeyId& id);
  void CheckAllKeys();
  uint64_t CountProbes(std::string_view name) const;

  uint16_t slot_count = 8;
  bool verifies_checkpoints = true;  // Restart requires it.
  std::string open_batch;
  State applied;
  State frozen;
  State published;
  StoredCheckpoint manifest;
  KeyIndexSnapshot snapshot;  // Of the published checkpoint.
  std::unique_ptr<KeyIndex> index;
  std::optional<SpawnedTask<Result<KeyIndexSnapshot>>> flush;
};

}  // namespace pinkv
