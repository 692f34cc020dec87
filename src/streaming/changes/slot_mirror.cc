#include "streaming/changes/slot_mirror.h"

#include "cluster/subscription/record_filter.h"
#include "storage/keys/snapshot_keys.h"
#include "streaming/archive/log_replay.h"
#include "streaming/changes/collection_scan.h"
#include "streaming/changes/member_decoder.h"

namespace pinkv::changes {
namespace {

constexpr size_t kBytesPerCapacityCheck = 256 * kKiB;

Change DescribeKey(SlotId slot, std::string_view name, const KeyInfo& info) {
  return {
      .slot = slot, .key = name, .type = info.type, .deadline = GetDeadline(info.GetKeyDeadline())};
}

std::unexpected<Error> MakeLostKeyError(SlotId slot, std::string_view name) {
  return MakeError(ErrorCode::kDataLoss,
                   "the cluster has lost the key {:?} in slot {}; delete or restore it there", name,
                   slot);
}

}  // namespace

Task<Result<std::unique_ptr<SlotMirror>>> SlotMirror::Open(archive::Archive& archive,
                                                           BackgroundScheduler& scheduler,
                                                           archive::ScratchOptions options,
                                                           uint64_t segment_size_bytes,
                                                           DiskSpaceManager* node_space) {
  CO_ASSIGN_OR_RETURN(auto scratch,
                      co_await archive::ScratchStore::Open(archive, scheduler, std::move(options),
                                                           segment_size_bytes, node_space));
  co_return std::unique_ptr<SlotMirror>(new SlotMirror(archive, std::move(scratch)));
}

Task<Status> SlotMirror::LoadSlots(archive::RestorePlan plan) {
  CO_ASSIGN_OR_RETURN(const archive::Snapshot snapshot,
                      co_await ReadPlannedSnapshot(archive_, plan));
  CO_ASSIGN_OR_RETURN(DiskReservation space, co_await scratch_->disk_space().Reserve(
                                                 archive_.runtime(), SpacePriority::kImport,
                                                 CountSlotBytes(snapshot.body, plan.slots)));
  TransferProgress progress;
  CO_ASSIGN_OR_RETURN(Checkpoint base,
                      co_await scratch_->DownloadSnapshot(plan, snapshot, space, progress));
  CO_ASSIGN_OR_RETURN(const archive::ReplayedState state,
                      co_await ReplayLog(archive_, plan, *scratch_, std::move(base)));
  importing_slots_ = (importing_slots_ - plan.slots) | (state.importing_slots & plan.slots);
  const SlotSet lost_slots = (state.lost_slots & plan.slots) - importing_slots_;
  if (lost_slots.empty()) co_return {};
  co_return MakeError(ErrorCode::kDataLoss,
                      "slots {} are lost; restore them or run `pinkv accept-loss` in their cluster",
                      lost_slots.ToString());
}

Task<Status> SlotMirror::ApplyEvent(const LogEvent& event) {
  if (event.reset) importing_slots_ = importing_slots_ - event.reset->slots;
  if (!event.flushed_slots.empty()) importing_slots_ = importing_slots_ - event.flushed_slots;
  if (const std::optional<SessionSlots>& changed = event.session) {
    importing_slots_ =
        archive::UpdateImportingSlots(importing_slots_, changed->slots, changed->session);
  }
  if (!event.flushed_slots.empty()) co_return co_await scratch_->DropSlots(event.flushed_slots);
  selected_records_.clear();
  CO_RETURN_IF_ERROR(SelectRecords({.records = event.records}, *event.slots, selected_records_,
                                   [](const ShardChange&) { return Status(); }));
  co_return co_await scratch_->AppendRecords(selected_records_);
}

Task<Status> SlotMirror::ScanSlots(SlotSet slots, ChangeSink& sink, size_t concurrency) {
  const std::vector<SlotId> ids = slots.ToVector();
  const size_t part_count = std::min(ids.size(), concurrency);
  const auto scan_part = [&](size_t index) {
    const SlotId first = ids[ids.size() * index / part_count];
    const SlotId last = ids[ids.size() * (index + 1) / part_count - 1];
    return ScanPart(slots & SlotSet(first, last), sink);
  };
  co_return co_await RunConcurrently(archive_.runtime(), part_count, part_count, scan_part);
}

Task<Status> SlotMirror::ScanPart(SlotSet slots, ChangeSink& sink) {
  CO_ASSIGN_OR_RETURN(const CheckpointParts parts, co_await scratch_->TakeCheckpoint(slots));
  Status status;
  size_t unchecked_bytes = 0;
  std::optional<PutRecord> large_key;  // It is valid until the next key.
  const auto visit_key = [&](const PutRecord& record) {
    unchecked_bytes += kMinKeyRecordBytes + record.key.size() + record.value.size();
    const KeyInfo info = GetKeyInfo(record);
    if (info.collection != CollectionId{}) {
      if (!info.IsTemporaryKey()) large_key = record;
    } else if (!DecodeInlineValue(record, DescribeKey(record.slot, record.key, info), sink)) {
      status = MakeLostKeyError(record.slot, record.key);
    }
  };
  const auto finish_key = [&]() -> Task<Status> {
    if (const std::optional<PutRecord> record = std::exchange(large_key, std::nullopt)) {
      const KeyInfo info = GetKeyInfo(*record);
      CO_RETURN_IF_ERROR(co_await ScanCollection(
          scratch_->store(), DescribeKey(record->slot, record->key, info), info, sink));
    }
    if (!status || unchecked_bytes < kBytesPerCapacityCheck) co_return status;
    unchecked_bytes = 0;
    co_return co_await sink.WaitForCapacity();
  };
  const auto visit_lost_key = [&](const PutRecord& record, const IndexEntry&, bool) {
    status = MakeLostKeyError(record.slot, record.key);
  };
  CO_RETURN_IF_ERROR(co_await VisitSnapshotKeys(scratch_->store().context(), parts.keys, visit_key,
                                                finish_key, visit_lost_key));
  co_return status;
}

Task<Status> SlotMirror::ReadKey(std::string name, ChangeSink& sink) {
  CO_RETURN_IF_ERROR(co_await scratch_->WaitForApply());
  Store& store = scratch_->store();
  const SlotId slot = ComputeSlot(name);
  const Key key = PrepareKey(store, slot, name);
  Transaction transaction(store, slot, {&key, 1}, TransactionMode::kReadOnly);
  CO_RETURN_IF_ERROR(co_await transaction.Begin());
  const std::optional<KeyInfo> info = transaction.Find(key);
  CO_RETURN_IF_ERROR(transaction.CheckCanCommit());
  if (!info) {
    sink.AddChange({.operation = Operation::kDelete, .slot = slot, .key = name});
    co_return {};
  }
  const Change change = DescribeKey(slot, name, *info);
  if (info->collection != CollectionId{})
    co_return co_await ScanCollection(store, change, *info, sink);
  CO_ASSIGN_OR_RETURN(const std::string_view value, co_await transaction.ReadValue(key));
  if (DecodeInlineValue(MakePutRecord(slot, name, *info, value), change, sink)) co_return {};
  co_return MakeLostKeyError(slot, name);
}

}  // namespace pinkv::changes
