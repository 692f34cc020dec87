// Writes the commands of one source shard to its slots, with the positions from which a restarted
// importer continues.
//
// Invariants of what is committed:
//   - A slot's offset commits with the command at that offset.
//   - ShardProgress::applied_offset never passes a command that is not committed.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/async/synchronization.h"
#include "server/commands/command.h"
#include "tools/import/shard_progress.h"
#include "tools/import/slot_sorter.h"
#include "tools/ingest/ingest_writer.h"

namespace pinkv {

class ShardWriter {
 public:
  // `writer` has just attached to `slots`. Unless they hold a complete snapshot of the layout with
  // `layout_digest`, progress() starts anew.
  static Result<std::unique_ptr<ShardWriter>> Create(Runtime& runtime,
                                                     std::unique_ptr<IngestWriter> writer,
                                                     const SlotSet& slots, uint64_t layout_digest);

  // PublishProgress stores it. Only EndSnapshot and MarkApplied change its offset.
  ShardProgress& progress() { return progress_; }
  // Forgets the snapshot that the slots hold.
  void ResetProgress();
  // Also advances its applied_offset. Does nothing while slots are being cleared.
  void PublishProgress();
  // Publishes, and waits until that and every earlier command is durable.
  Task<Status> CommitProgress();

  // Deletes all keys. Progress that is not loaded must be committed before. Fails once sealed.
  Task<Status> BeginSnapshot();
  // Buffers the command. Call WaitForLoadCapacity soon after HasLoadCapacity has become false.
  void LoadCommand(SlotId slot, Arguments arguments) { sorter_->AddCommand(slot, arguments); }
  bool HasLoadCapacity() const { return !sorter_->IsFull(); }
  // Always yields.
  Task<Status> WaitForLoadCapacity();
  // Commits the snapshot as the state at `offset`, and enters `phase`.
  Task<Status> EndSnapshot(ImportPhase phase, uint64_t offset, uint64_t stream_database);

  // The highest offset of any slot.
  uint64_t GetHighestOffset() const;
  // Drops the command if `slot` has `offset` already. Offsets ascend. Adjacent commands of one slot
  // form a transaction, as far as its limits allow; the caller ends it before it suspends.
  void ApplyCommand(SlotId slot, Arguments arguments, uint64_t offset);
  void EndTransaction();
  Task<Status> DeleteAllKeys(uint64_t offset);
  // Every command up to `offset` was passed to this writer.
  void MarkApplied(uint64_t offset, uint64_t stream_database);

  IngestWriter& ingest_writer() const { return *writer_; }

 private:
  struct AppliedMark {
    uint64_t transaction_number;
    uint64_t offset;
    uint64_t stream_database;
  };

  ShardWriter(Runtime& runtime, std::unique_ptr<IngestWriter> writer, SlotSet slots);

  const std::string& EncodePosition(SlotId slot);
  Task<Status> SendLoadedCommands();
  Task<Status> ClearSlots(SlotSet slots, uint64_t offset);

  Runtime& runtime_;
  std::unique_ptr<IngestWriter> writer_;
  SlotSet slots_;
  SlotId progress_slot_;
  uint32_t snapshot_id_ = 0;  // While it is 0, the slots answer LOADING.
  std::vector<uint64_t> offsets_ = std::vector<uint64_t>(kSlotCount);
  ShardProgress progress_;
  std::string published_progress_;
  std::string position_;

  std::unique_ptr<SlotSorter> sorter_;  // During a snapshot.
  std::optional<SlotId> open_slot_;
  size_t open_argument_count_ = 0;
  size_t open_bytes_ = 0;
  uint64_t last_transaction_number_ = 0;
  std::deque<AppliedMark> marks_;
  bool is_clearing_ = false;
  Notifier cleared_;
};

// Sets ShardProgress::is_sealed of a shard that has progress. The caller flushes `writer`.
Status SealShard(IngestWriter& writer, const SlotSet& slots);

// The progress that `slots` store, if all of them belong to its snapshot.
Result<std::optional<ShardProgress>> FindShardProgress(
    const SlotSet& slots, absl::FunctionRef<std::string_view(SlotId)> get_position);

}  // namespace pinkv
