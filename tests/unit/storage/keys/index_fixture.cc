#include "unit/storage/keys/index_fixture.h"

#include "storage/keys/snapshot_keys.h"

namespace pinkv {
namespace {

ExpectedKey CopyRecord(const PutRecord& record) {
  return {record.type,
          record.expiry,
          record.collection,
          std::string(record.key),
          std::string(record.value),
          record.field_deadlines};
}

}  // namespace

Status IndexFixture::Restart() {
  if (files) files->StopCollecting();
  flush.reset();
  index.reset();
  snapshot = {};
  open_batch.clear();
  applied = published;
  CloseLog(/*loses_power=*/true);

  const LogAddress cut = published.origin.position.address;
  RETURN_IF_ERROR(OpenLog(published.origin));
  RETURN_IF_ERROR(RunTask(log->TruncateTail(cut)));
  ASSIGN_OR_RETURN(const Checkpoint checkpoint, RunTask(OpenCheckpoint(*files, manifest)));
  snapshot = {checkpoint.files, checkpoint.metadata};
  ASSIGN_OR_RETURN(index, RunTask(KeyIndex::Open(*context, *log, snapshot, cut)));
  files->StartCollecting();
  return {};
}

KeyId IndexFixture::GetKeyId(uint64_t number) const {
  return {{static_cast<uint16_t>(number % slot_count)},
          hasher.ComputeDigest(std::to_string(number))};
}

void IndexFixture::Put(uint64_t number, size_t value_size, const KeyInfo& info) {
  AppendRecord(open_batch,
               PutRecord{GetKeyId(number).first, std::to_string(number), info.type, info.expiry,
                         info.collection, DrawBytes(value_size), info.field_deadlines});
}

void IndexFixture::Delete(uint64_t number) {
  const auto [slot, digest] = GetKeyId(number);
  AppendRecord(open_batch, DeleteRecord{slot, digest});
}

void IndexFixture::Expire(uint64_t number, UnixMillis expiry) {
  const auto [slot, digest] = GetKeyId(number);
  AppendRecord(open_batch, ExpiryRecord{slot, digest, expiry});
}

void IndexFixture::AppendOpenBatch() {
  log->AppendRecords(Epoch{1}, 0, false, std::exchange(open_batch, {}));
}

void IndexFixture::ApplyNextBatch() {
  std::optional<Buffer> bytes = log->ReadCachedBatches(applied.origin.position.address, 0);
  if (!bytes) bytes = Unwrap(RunTask(log->ReadBatches(applied.origin.position.address, 0)));
  std::string_view input = bytes->view();
  const Batch batch = Unwrap(ReadBatch(input));
  for (ByteReader reader(batch.records); !reader.empty();) {
    const size_t remaining_size = reader.remaining().size();
    const LogAddress address{batch.end.address.value - remaining_size};
    const Record record = ReadRecord(reader);
    if (const auto* put = std::get_if<PutRecord>(&record)) {
      const KeyDigest digest = hasher.ComputeDigest(put->key);
      index->Apply(*put, digest, address, remaining_size - reader.remaining().size());
      applied.keys[{put->slot, digest}] = CopyRecord(*put);
    } else if (const auto* deletion = std::get_if<DeleteRecord>(&record)) {
      index->Apply(*deletion, address);
      applied.keys.erase({deletion->slot, deletion->digest});
    } else if (const auto* expiry = std::get_if<ExpiryRecord>(&record)) {
      index->Apply(*expiry, address);
      const auto key = applied.keys.find({expiry->slot, expiry->digest});
      if (key != applied.keys.end()) key->second.expiry = expiry->expiry;
    }
  }
  AdvanceOrigin(applied.origin, batch.end);
}

void IndexFixture::Commit() {
  AppendOpenBatch();
  WaitUntilDurable();
  while (applied.origin.position != log->end()) ApplyNextBatch();
}

void IndexFixture::DropSlots(const SlotSet& slots) {
  index->DropSlots(slots, applied.origin.position.address);
  std::erase_if(applied.keys, [&](const auto& key) { return slots.Contains(key.first.first); });
}

void IndexFixture::BeginCheckpoint() {
  frozen = verifies_checkpoints ? applied : State{.origin = applied.origin};
  index->Freeze(frozen.origin.position.address);
  flush.emplace(machine, index->Flush());
}

Status IndexFixture::FinishCheckpoint() {
  PINKV_CHECK(simulation.RunUntil([&] { return flush->is_finished(); }, 1h));
  Result<KeyIndexSnapshot> flushed = flush->TakeResult();
  flush.reset();
  RETURN_IF_ERROR(flushed);
  if (verifies_checkpoints) {
    KeyModel keys;
    Unwrap(RunTask(VisitSnapshotKeys(*context, *flushed, [&](const PutRecord& record) {
      const KeyId id(record.slot, hasher.ComputeDigest(record.key));
      EXPECT_TRUE(keys.emplace(id, CopyRecord(record)).second);
    })));
    EXPECT_TRUE(keys == frozen.keys) << "the checkpoint is not the state at its cut";
  }
  RETURN_IF_ERROR(RunTask(files->SyncDirectory()));
  published = std::move(frozen);
  snapshot = std::move(*flushed);
  manifest =
      DescribeCheckpoint({published.origin.position.address, snapshot.metadata, snapshot.files});
  log->ReleaseBefore(manifest.cut_address);
  return {};
}

void IndexFixture::TakeCheckpoint() {
  Commit();
  BeginCheckpoint();
  Unwrap(FinishCheckpoint());
}

KeyIndexSnapshot IndexFixture::ExportSlots(const SlotSet& slots) {
  KeyIndexSnapshot exported{.metadata = snapshot.metadata};
  for (const FileSetEntry& entry : SelectSlots(snapshot.files, slots)) {
    const auto writer = Unwrap(
        RunTask(SectionFileWriter::Create(*files, FileKind::kValueSegment, WorkClass::kFlush)));
    for (const Section& section : entry.file->sections()) {
      if (entry.dropped_slots.Contains(section.slot)) continue;
      File& source = entry.file->data_file()->file();
      writer->BeginSection(section.slot);
      writer->Append(Unwrap(RunTask(source.Read(section.offset, section.size))).view());
      writer->EndSection(section.tag);
    }
    exported.files.push_back({.file = Unwrap(RunTask(writer->Finish()))});
  }
  return exported;
}

Result<ExpectedKey> IndexFixture::ReadKey(const KeyId& id) {
  Buffer storage;
  std::optional<PutRecord> record = index->ReadCached(id.first, id.second);
  if (!record) {
    ASSIGN_OR_RETURN(record, RunTask(index->Read(id.first, id.second, storage)));
  }
  record->expiry = index->Find(id.first, id.second)->expiry;
  return CopyRecord(*record);
}

void IndexFixture::CheckKey(const KeyId& id) {
  const std::optional<KeyInfo> info = index->Find(id.first, id.second);
  ASSERT_EQ(info.has_value(), applied.keys.contains(id));
  if (!info) return;
  const ExpectedKey& expected = applied.keys[id];
  ASSERT_EQ(info->type, expected.type);
  ASSERT_EQ(info->collection, expected.collection);
  ASSERT_EQ(info->field_deadlines, expected.field_deadlines);
  ASSERT_TRUE(Unwrap(ReadKey(id)) == expected) << "key " << expected.key;
}

void IndexFixture::CheckAllKeys() {
  uint64_t expiring_count = 0;
  for (const auto& [id, expected] : applied.keys) {
    ASSERT_NO_FATAL_FAILURE(CheckKey(id));
    expiring_count += expected.expiry != kNoExpiry || !expected.field_deadlines.empty() ? 1 : 0;
  }
  uint64_t key_count = 0;
  for (SlotId slot; slot.value < slot_count; ++slot.value) key_count += index->CountKeys(slot);
  ASSERT_EQ(key_count, applied.keys.size());
  ASSERT_EQ(index->CountExpiringKeys(), expiring_count);
}

uint64_t IndexFixture::CountProbes(std::string_view name) const {
  const auto count = simulation.probe_counts().find(name);
  return count == simulation.probe_counts().end() ? 0 : count->second;
}

}  // namespace pinkv
