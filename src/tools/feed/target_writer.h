// Applies changes to the slots of a Redis or Valkey, once and in order, or else says that it
// cannot.
//
// Each slot has a position key in the target. A Lua script compares it, advances it and runs a run
// of commands. So a repeated script does nothing, and a failover that loses writes is noticed.
//
// Invariants:
//   - A slot has at most one script in flight.
//   - A slot is in sync from ResetSlots until SuspendSlots, or until its position is found wrong.
//     Changes of other slots are dropped.
#pragma once

#include <functional>
#include <list>
#include <set>
#include <string>
#include <vector>

#include "runtime/async/task_scope.h"
#include "streaming/changes/change.h"
#include "tools/feed/export_control.h"

namespace pinkv {

class TargetWriter final : public changes::ChangeSink {
 public:
  enum class Mode {
    // The changes follow the log. One that fails, or whose key the target has expired too early,
    // makes that key invalid.
    kUpdate,
    // The changes replace keys. One that fails is an error.
    kLoad,
  };

  TargetWriter(RedisCluster& cluster, TargetFeatures features, uint64_t run_id);

  void set_mode(Mode mode) { mode_ = mode; }
  void AddChange(const changes::Change& change) override;
  Task<Status> WaitForCapacity() override;
  bool HasCapacity() const;
  // Waits for the outcome of every change. Transient errors are retried without limit.
  Task<Status> Flush();

  // Deletes the keys of `slots` in the target, and puts them in sync. Requires Mode::kLoad.
  //
  // It calls `check_ownership` between its new positions and its first deletion. An export that
  // takes the target after that check replaces the positions, which stops the deletions.
  Task<Status> ResetSlots(SlotSet slots, std::function<Task<Status>()> check_ownership);
  void SuspendSlots(const SlotSet& slots);
  SlotSet ListUnsyncedSlots() const;
  // The keys that the caller must load again. Requires a Flush.
  std::set<std::string> TakeInvalidKeys();

  // Both check the position of each slot that is in sync.
  Task<Status> VerifyPositions();
  Task<Status> RemovePositions();
  // True if a failover may have lost writes since the last VerifyPositions.
  bool NeedsVerification() const { return connections_.failure_count() != verified_failure_count_; }

  uint64_t change_count() const { return change_count_; }

 private:
  struct Script {
    char kind = 0;
    std::string arguments{};  // Encoded.
    size_t argument_count = 0;
    std::string next_position{};  // Empty until it is first sent.
  };

  struct TargetSlot {
    std::string position_key;
    std::string position;  // Empty if any one will do.
    bool is_synced = false;
    std::list<Script> scripts;
  };

  Script& AddScript(SlotId slot, char kind);
  void AddCommand(SlotId slot, std::span<const std::string_view> arguments, bool needs_key);
  void DropFirstScript(TargetSlot& slot);
  // Runs a script without commands on those of `slots` that are in sync.
  Task<Status> RunOnSlots(SlotSet slots, char kind);
  Task<Status> DeleteScannedKeys(SlotSet slots);

  Task<> SendScripts();
  // Sends the first script of each slot.
  Task<Status> SendRound();
  Task<Status> SendToPrimary(const RedisShard& shard);
  void AppendScript(std::string& output, SlotId id);
  Status HandleResult(TargetSlot& slot, ReplyView result);

  RedisCluster& cluster_;
  const TargetFeatures features_;
  const uint64_t run_id_;
  TargetConnections connections_;
  std::vector<TargetSlot> slots_;
  Mode mode_ = Mode::kLoad;
  uint64_t position_count_ = 0;
  uint64_t change_count_ = 0;
  uint64_t verified_failure_count_ = 0;
  size_t script_count_ = 0;
  size_t queued_bytes_ = 0;
  bool is_flushing_ = false;
  Status status_;
  std::set<std::string> invalid_keys_;
  std::vector<std::pair<std::string, std::string>> renames_;  // Since TakeInvalidKeys.
  Notifier changed_;
  TaskScope scope_;
};

}  // namespace pinkv
