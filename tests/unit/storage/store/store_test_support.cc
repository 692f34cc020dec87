#include "unit/storage/store/store_test_support.h"

#include <algorithm>

#include "storage/range/range_index.h"

namespace pinkv {
namespace {

Task<Status> ReadMembers(Transaction& transaction, CollectionId id, KeyContent& content) {
  const CollectionKey collection = transaction.OpenCollection(id);
  RangeIndex& index = transaction.range_index();
  if (content.type == ValueType::kSortedSet) {
    co_return co_await index.ScanScores(collection, 0, Direction::kAscending,
                                        [&](std::string_view member, double score) {
                                          return content.scores.emplace(member, score).second;
                                        });
  }
  co_return co_await index.ScanFields(collection, 0, Direction::kAscending,
                                      [&](std::string_view field, std::string_view value) {
                                        return content.fields.emplace(field, value).second;
                                      });
}

SectionFileRef CopyLiveSections(SimulatedStore& source, SimulatedStore& target,
                                const FileSetEntry& entry) {
  const DataFile& input = *entry.file->data_file();
  const auto writer = target.RunOrDie(
      SectionFileWriter::Create(target.store().context().files, input.kind(), WorkClass::kRepair));
  for (const Section& section : entry.file->sections()) {
    if (entry.dropped_slots.Contains(section.slot)) continue;
    writer->BeginSection(section.slot);
    writer->Append(source.RunOrDie(input.file().Read(section.offset, section.size)).view());
    writer->EndSection(section.tag);
  }
  return target.RunOrDie(writer->Finish());
}

Checkpoint CopyFiles(SimulatedStore& source, SimulatedStore& target, Checkpoint checkpoint) {
  for (FileSetEntry& entry : checkpoint.files) {
    entry = {CopyLiveSections(source, target, entry), {}, entry.tag};
  }
  target.RunOrDie(target.store().context().files.SyncDirectory());
  return checkpoint;
}

}  // namespace

void PrintTo(const KeyContent& content, std::ostream* output) {
  *output << fmt::format("type={} expiry={} value={:?} ({} bytes) fields={} scores={}",
                         static_cast<int>(content.type), content.expiry,
                         content.value.substr(0, 24), content.value.size(), content.fields.size(),
                         content.scores.size());
}

Task<Result<std::optional<KeyContent>>> ReadContent(Transaction& transaction, Key key) {
  const std::optional<KeyInfo> info = transaction.Find(key);
  if (!info) co_return std::nullopt;
  KeyContent content{.type = info->type, .expiry = info->expiry};
  if (info->collection == CollectionId{}) {
    CO_ASSIGN_OR_RETURN(content.value, co_await transaction.ReadValue(key));
  } else {
    CO_RETURN_IF_ERROR(co_await ReadMembers(transaction, info->collection, content));
  }
  co_return content;
}

Task<Result<std::optional<KeyContent>>> ReadKey(Store& store, std::string name) {
  KeyTransaction reader(store, std::move(name), TransactionMode::kReadOnly);
  CO_RETURN_IF_ERROR(co_await reader->Begin());
  CO_ASSIGN_OR_RETURN(auto content, co_await ReadContent(reader.transaction, reader.key));
  CO_RETURN_IF_ERROR(reader->Commit());
  co_return content;
}

Task<Result<TransactionOutcome>> SetString(Store& store, std::string name, std::string value,
                                           UnixMillis expiry) {
  KeyTransaction writer(store, std::move(name));
  CO_RETURN_IF_ERROR(co_await writer->Begin());
  writer->Put(writer.key, {.expiry = expiry}, value);
  co_return writer->Commit();
}

Task<Result<TransactionOutcome>> DeleteKey(Store& store, std::string name) {
  KeyTransaction writer(store, std::move(name));
  CO_RETURN_IF_ERROR(co_await writer->Begin());
  if (writer->Find(writer.key)) writer->Delete(writer.key);
  co_return writer->Commit();
}

Task<Result<TransactionOutcome>> IncrementCounter(Store& store, std::string name) {
  KeyTransaction writer(store, std::move(name));
  CO_RETURN_IF_ERROR(co_await writer->Begin());
  CO_ASSIGN_OR_RETURN(const auto content, co_await ReadContent(writer.transaction, writer.key));
  writer->Put(writer.key, {}, std::to_string(content ? std::stoi(content->value) + 1 : 1));
  co_return writer->Commit();
}

Task<Result<TransactionOutcome>> IncrementScore(Store& store, std::string name,
                                                std::string member) {
  KeyTransaction writer(store, std::move(name));
  CO_RETURN_IF_ERROR(co_await writer->Begin());
  if (!writer->Find(writer.key)) {
    writer->Put(writer.key, {ValueType::kSortedSet, kNoExpiry, writer->CreateCollection()}, {});
  }
  const CollectionId collection = writer->Find(writer.key)->collection;
  CO_ASSIGN_OR_RETURN(
      const std::optional<double> score,
      co_await writer->range_index().GetScore(writer->OpenCollection(collection), member));
  writer->WriteScore(collection, member, score, score.value_or(0) + 1);
  co_return writer->Commit();
}

std::optional<std::string> GetString(SimulatedStore& copy, std::string name) {
  const std::optional<KeyContent> content = copy.RunOrDie(ReadKey(copy.store(), std::move(name)));
  return content ? std::optional(content->value) : std::nullopt;
}

void WriteKeys(SimulatedStore& copy, const std::string& prefix, int count,
               const std::string& value) {
  Store& store = copy.store();
  const auto write_keys = [&]() -> Task<Status> {
    for (int index = 0; index < count; ++index) {
      co_await store.throttle().Admit();
      CO_RETURN_IF_ERROR(co_await SetString(store, prefix + std::to_string(index), value));
    }
    co_return co_await copy.WaitUntilApplied(store.GetPendingEnd());
  };
  copy.RunOrDie(write_keys());
}

Checkpoint CopyCheckpoint(SimulatedStore& source, SimulatedStore& target, const SlotSet& slots) {
  Checkpoint checkpoint = source.store().leases().current_checkpoint();
  checkpoint.files = SelectSlots(checkpoint.files, slots);
  return CopyFiles(source, target, std::move(checkpoint));
}

StorePair::StorePair(uint64_t seed, const StoreOptions& options, const SlotSet& slots)
    : simulation_(seed),
      first_(simulation_, "first", options),
      second_(simulation_, "second", options) {
  for (SimulatedStore* copy : {primary_, replica_}) copy->RunOrDie(copy->store().Initialize(slots));
  StartEpoch();
}

void StorePair::ShipBatches() {
  Store& source = primary_->store();
  Store& target = replica_->store();
  for (const LogAddress end = source.log().end().address; target.log().end().address < end;) {
    const Buffer batches = primary_->RunOrDie(source.ReadBatches(target.log().end().address, kMiB));
    while (const std::optional<ImportId> id = *target.FindMissingImport(batches.view())) {
      replica_->RunOrDie(
          target.AddImport(*id, CopyFiles(*primary_, *replica_, *source.FindImport(*id))));
    }
    const Status status = target.AppendBatches(batches.view());
    PINKV_CHECK(status, "{}", status.error());
  }
}

void StorePair::CommitDurableBatches() {
  const LogAddress address = std::min(primary_->store().log().durable_address(),
                                      replica_->store().log().durable_address());
  for (SimulatedStore* copy : {primary_, replica_}) copy->store().Commit(address);
}

void StorePair::Replicate() {
  const LogAddress end = primary_->store().GetPendingEnd();
  const auto wait_until_durable = [&](SimulatedStore& copy) {
    PINKV_CHECK(
        simulation_.RunUntil([&] { return copy.store().log().durable_address() >= end; }, 60s));
  };
  wait_until_durable(*primary_);
  ShipBatches();
  wait_until_durable(*replica_);
  CommitDurableBatches();
}

void StorePair::ReplicateAndApply() {
  Replicate();
  for (SimulatedStore* copy : {primary_, replica_}) {
    copy->RunOrDie(copy->WaitUntilApplied(copy->store().commit_address()));
  }
}

void StorePair::StartEpoch() {
  Store& store = primary_->store();
  replica_->RunOrDie(replica_->store().TruncateTail(
      FindCommonPrefix(store.log().history(), replica_->store().log().history())));
  store.AppendEpochRecord(epoch_ = Epoch{epoch_.value + 1});
  Replicate();
  primary_->RunOrDie(primary_->WaitUntilApplied(store.log().end().address));
  store.StartWriting();
}

void StorePair::SwapRoles() {
  primary_->store().StopWriting();
  std::swap(primary_, replica_);
}

Task<Status> StorePair::BeginFullSync() {
  Store& store = primary_->store();
  const LogAddress address = store.applied().address;
  store.leases().SetLogLeases({{.member = CopyId{1}, .address = address}});
  return replica_->store().BeginFullSync(
      {store.applied(), TruncateHistory(store.log().history(), address)});
}

void StorePair::FinishSeeding() {
  primary_->RunOrDie(primary_->store().WaitForCheckpoint(replica_->store().applied().address));
  Checkpoint checkpoint = CopyCheckpoint(*primary_, *replica_);
  Replicate();
  replica_->RunOrDie(replica_->store().InstallCheckpoint(std::move(checkpoint)));
  primary_->store().leases().SetLogLeases({});
}

std::pair<ContentDigest, ContentDigest> StorePair::ComputeDigests() {
  replica_->Run(replica_->store().PrepareDigest());
  const LogAddress address = primary_->RunOrDie(primary_->store().OrderDigest());
  Replicate();
  return {primary_->RunOrDie(primary_->store().GetDigest(address)),
          replica_->RunOrDie(replica_->store().GetDigest(address))};
}

}  // namespace pinkv
