#include "streaming/changes/change_decoder.h"

#include <absl/container/flat_hash_map.h>

#include "streaming/archive/log_reader.h"
#include "streaming/changes/member_decoder.h"

namespace pinkv::changes {
namespace {

constexpr size_t kBytesPerCapacityCheck = 256 * kKiB;

// A record other than an annotation, with the annotations directly before it.
struct AnnotatedRecord {
  const AnnotationRecord* FindAnnotation() const { return annotation ? &*annotation : nullptr; }
  bool HasAnnotation(AnnotationKind kind) const { return annotation && annotation->kind == kind; }

  Record record;
  SlotId slot;
  CollectionId collection;                     // Set for a member record.
  const char* begin = nullptr;                 // Of its annotations.
  std::optional<AnnotationRecord> members;     // It begins the member records of one collection.
  std::optional<AnnotationRecord> annotation;  // Any other kind.
};

// Invalid input clears reader.ok().
void ReadAnnotatedRecord(ByteReader& reader, AnnotatedRecord& output) {
  output.begin = reader.remaining().begin();
  output.members = output.annotation = std::nullopt;
  output.record = ReadRecord(reader);
  while (const auto* annotation = std::get_if<AnnotationRecord>(&output.record)) {
    const bool begins_members = annotation->kind == AnnotationKind::kMembersOfKey ||
                                annotation->kind == AnnotationKind::kExpiredMembersOfKey ||
                                annotation->kind == AnnotationKind::kMembersOfNewCollection;
    (begins_members ? output.members : output.annotation) = *annotation;
    output.record = ReadRecord(reader);
  }
  output.collection = {};
  std::visit(
      [&]<typename T>(const T& record) {
        if constexpr (requires { record.slot; }) output.slot = record.slot;
        if constexpr (requires { record.collection; } && !std::is_same_v<T, PutRecord>) {
          output.collection = record.collection;
        }
      },
      output.record);
}

Change DescribeKey(const PutRecord& record, LogAddress address) {
  return {.slot = record.slot,
          .key = record.key,
          .type = record.type,
          .deadline = GetDeadline(GetKeyInfo(record).GetKeyDeadline()),
          .address = address};
}

class BatchDecoder {
 public:
  BatchDecoder(archive::Archive& archive, const LogEvent& event, ChangeSink& sink)
      : archive_(archive), event_(event), sink_(sink), members_(sink) {}

  Task<Result<SlotSet>> Run() {
    AnnotatedRecord record;
    for (ByteReader reader(event_.records); !reader.empty();) {
      ReadAnnotatedRecord(reader, record);
      if (!reader.ok()) co_return MakeMalformedError(GetAddress(record.begin));
      if (!event_.slots->Contains(record.slot) || omitted_slots_.Contains(record.slot)) continue;
      bool is_decoded = false;
      if (record.collection != CollectionId{}) {
        is_decoded = DecodeMemberRecord(record);
      } else if (record.HasAnnotation(AnnotationKind::kCreated)) {
        CO_ASSIGN_OR_RETURN(is_decoded, co_await DecodeCreation(record));
      } else {
        is_decoded = DecodeKeyRecord(record);
      }
      if (!is_decoded) omitted_slots_ = omitted_slots_ | SlotSet(record.slot);
    }
    members_.Flush();
    co_return std::move(omitted_slots_);
  }

 private:
  LogAddress GetAddress(const char* position) const {
    return {event_.end.position.address.value - (event_.records.end() - position)};
  }

  std::unexpected<Error> MakeMalformedError(LogAddress address) const {
    return MakeError(ErrorCode::kUnsupportedVersion,
                     "the log of shard {} has a record of an unknown format at address {}",
                     event_.shard, address);
  }

  bool DecodeMemberRecord(const AnnotatedRecord& record) {
    if (const std::optional<AnnotationRecord>& members = record.members) {
      collection_ = record.collection;
      has_key_ = members->kind != AnnotationKind::kMembersOfNewCollection;
      if (!has_key_) first_records_.try_emplace(record.collection.value, record.begin);
      members_.BeginUpdate({.slot = record.slot,
                            .key = members->text,
                            .type = members->type,
                            .deadline = static_cast<UnixMillis>(members->number),
                            .is_expiry = members->kind == AnnotationKind::kExpiredMembersOfKey});
    }
    return record.collection == collection_ &&
           (!has_key_ ||
            members_.AddRecord(record.record, record.FindAnnotation(), GetAddress(record.begin)));
  }

  bool DecodeKeyRecord(const AnnotatedRecord& record) {
    members_.Flush();
    const std::optional<std::string_view> renamed_key = std::exchange(renamed_key_, std::nullopt);
    if (std::holds_alternative<WatchRecord>(record.record) ||
        std::holds_alternative<SourcePositionRecord>(record.record))
      return true;
    collection_ = {};
    if (record.HasAnnotation(AnnotationKind::kInternal)) return true;
    const LogAddress address = GetAddress(record.begin);
    if (const auto* put = std::get_if<PutRecord>(&record.record)) {
      Change change = DescribeKey(*put, address);
      change.is_expiry = record.HasAnnotation(AnnotationKind::kExpired);
      if (put->collection == CollectionId{}) return DecodeInlineValue(*put, change, sink_);
      if (GetKeyInfo(*put).IsTemporaryKey()) return true;
      if (!renamed_key && !record.HasAnnotation(AnnotationKind::kDeadlineChanged)) return false;
      change.operation = renamed_key ? Operation::kRename : Operation::kSetDeadline;
      change.value = renamed_key.value_or("");
      sink_.AddChange(change);
      return true;
    }
    if (!record.annotation) return false;
    Change change{.slot = record.slot,
                  .key = record.annotation->text,
                  .type = record.annotation->type,
                  .address = address};
    if (const auto* expiry = std::get_if<ExpiryRecord>(&record.record)) {
      change.operation = Operation::kSetDeadline;
      change.deadline = GetDeadline(expiry->expiry);
    } else if (record.HasAnnotation(AnnotationKind::kRenamed)) {
      renamed_key_ = change.key;
      return true;
    } else {
      change.operation = Operation::kDelete;
      change.is_expiry = record.HasAnnotation(AnnotationKind::kExpired);
    }
    sink_.AddChange(change);
    return true;
  }

  // The members of a new collection precede its put, which is the first to name the key.
  Task<Result<bool>> DecodeCreation(const AnnotatedRecord& record) {
    collection_ = {};
    const auto* put = std::get_if<PutRecord>(&record.record);
    if (put == nullptr) co_return false;
    const LogAddress spill_address{record.annotation.value().number};
    const LogAddress batch_address{GetAddress(event_.records.begin()).value - kBatchHeaderBytes};
    std::optional<archive::LogPoint> spill_begin;
    if (spill_address != LogAddress{} && spill_address < batch_address) {
      CO_ASSIGN_OR_RETURN(spill_begin, co_await FindObjectBegin(spill_address));
      if (!spill_begin) co_return false;
    }
    members_.BeginFill(DescribeKey(*put, GetAddress(record.begin)));
    bool is_decoded = true;
    if (spill_begin) {
      archive_.runtime().ReachProbe("changes.spill_read_again");
      const archive::LogPoint end{event_.end.sequence, {.address = batch_address}};
      archive::LogReader reader(archive_, {event_.shard, *spill_begin, end}, std::nullopt);
      while (is_decoded) {
        CO_ASSIGN_OR_RETURN(const std::optional<Batch> batch, co_await reader.ReadNextBatch());
        if (!batch) break;
        if (batch->end.address <= spill_address || batch->has_control_record) continue;
        CO_ASSIGN_OR_RETURN(is_decoded, co_await FillKey(*put, batch->records, batch->address));
      }
    }
    const auto first_record = first_records_.find(put->collection.value);
    if (is_decoded && first_record != first_records_.end()) {
      CO_ASSIGN_OR_RETURN(
          is_decoded, co_await FillKey(*put, {first_record->second, record.begin}, batch_address));
    }
    members_.EndFill();
    co_return is_decoded;
  }

  // The begin of the object that has `address`. Nullopt if the archive lacks log since then.
  Task<Result<std::optional<archive::LogPoint>>> FindObjectBegin(LogAddress address) {
    std::optional<archive::LogPoint> begin;
    for (uint64_t sequence = event_.end.sequence; sequence > 0; --sequence) {
      const Result<archive::LogHeader> header =
          co_await ReadLogHeader(archive_, event_.shard, sequence);
      if (!header && header.error().code == ErrorCode::kDataLoss) break;
      CO_RETURN_IF_ERROR(header);
      if (begin && header->end().position != begin->position) break;
      begin = header->begin;
      if (begin->position.address <= address) co_return begin;
    }
    co_return std::nullopt;
  }

  Task<Result<bool>> FillKey(const PutRecord& put, std::string_view records,
                             LogAddress batch_address) {
    AnnotatedRecord record;
    for (ByteReader reader(records); !reader.empty();) {
      ReadAnnotatedRecord(reader, record);
      if (!reader.ok()) co_return MakeMalformedError(batch_address);
      if (record.collection != put.collection || record.slot != put.slot) continue;
      if (!members_.AddRecord(record.record, record.FindAnnotation(), {})) {
        members_.Flush();
        co_return false;
      }
      unchecked_bytes_ += reader.remaining().begin() - record.begin;
      if (unchecked_bytes_ < kBytesPerCapacityCheck) continue;
      unchecked_bytes_ = 0;
      CO_RETURN_IF_ERROR(co_await sink_.WaitForCapacity());
    }
    members_.Flush();
    if (archive_.runtime().IsTimeSliceOver()) co_await archive_.runtime().Yield();
    co_return true;
  }

  archive::Archive& archive_;
  const LogEvent& event_;
  ChangeSink& sink_;
  MemberDecoder members_;
  SlotSet omitted_slots_;
  CollectionId collection_;  // Of the member records that the last annotation describes.
  bool has_key_ = false;     // Otherwise it is new.
  std::optional<std::string_view> renamed_key_;
  // Where the records of each new collection start in this batch.
  absl::flat_hash_map<uint64_t, const char*> first_records_;
  size_t unchecked_bytes_ = 0;
};

}  // namespace

Task<Result<SlotSet>> DecodeChanges(archive::Archive& archive, const LogEvent& event,
                                    ChangeSink& sink) {
  BatchDecoder decoder(archive, event, sink);
  co_return co_await decoder.Run();
}

}  // namespace pinkv::changes
