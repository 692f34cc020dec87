#include "storage/store/write_annotator.h"

#include <utility>

namespace pinkv {

void WriteAnnotator::RecordFoundKey(std::string_view name, const KeyInfo& info) {
  collections_.try_emplace(info.collection.value, std::string(name), info.type,
                           info.GetKeyDeadline());
}

void WriteAnnotator::RecordSpill(CollectionId collection, LogAddress address) {
  LogAddress& spill_address = collections_[collection.value].spill_address;
  if (spill_address == LogAddress{}) spill_address = address;
  current_collection_ = {};
}

void WriteAnnotator::SetExpiringFields(bool is_expiring_fields) {
  is_expiring_fields_ = is_expiring_fields;
  current_collection_ = {};
}

void WriteAnnotator::RecordMemberDetail(AnnotationKind kind, uint64_t number,
                                        std::string_view text) {
  detail_.clear();
  AppendRecord(detail_, AnnotationRecord{slot_, kind, {}, number, text});
}

void WriteAnnotator::AnnotatePut(WriteSet& writes, std::string_view name, const KeyInfo& info) {
  current_collection_ = {};
  if (is_expiring_fields_ && info.collection == CollectionId{}) {
    writes.AddAnnotation({slot_, AnnotationKind::kExpired});
  }
  const auto entry = collections_.find(info.collection.value);
  if (entry == collections_.end()) return;
  CollectionOwner& owner = entry->second;
  if (!owner.name) {
    writes.AddAnnotation({slot_, AnnotationKind::kCreated, info.type, owner.spill_address.value});
  } else if (*owner.name == name) {
    const bool has_changed = owner.deadline != info.GetKeyDeadline();
    writes.AddAnnotation(
        {slot_, has_changed ? AnnotationKind::kDeadlineChanged : AnnotationKind::kInternal});
  }
  owner = {std::string(name), info.type, info.GetKeyDeadline()};
}

void WriteAnnotator::AnnotateExpiry(WriteSet& writes, std::string_view name, const KeyInfo& info) {
  current_collection_ = {};
  if (const auto entry = collections_.find(info.collection.value); entry != collections_.end()) {
    entry->second.deadline = info.expiry;
  }
  writes.AddAnnotation({slot_, AnnotationKind::kDeadlineChanged, info.type, 0, name});
}

void WriteAnnotator::AnnotateDelete(WriteSet& writes, std::string_view name, ValueType type,
                                    AnnotationKind kind) {
  current_collection_ = {};
  writes.AddAnnotation(
      {slot_, is_expiring_fields_ ? AnnotationKind::kExpired : kind, type, 0, name});
}

void WriteAnnotator::AnnotateMember(WriteSet& writes, size_t offset, CollectionId collection) {
  if (!detail_.empty()) writes.InsertAnnotations(offset, detail_);
  detail_.clear();
  if (std::exchange(current_collection_, collection) == collection) return;
  const auto entry = collections_.find(collection.value);
  if (entry == collections_.end()) return;
  const CollectionOwner& owner = entry->second;
  const AnnotationKind kind =
      is_expiring_fields_ ? AnnotationKind::kExpiredMembersOfKey : AnnotationKind::kMembersOfKey;
  AppendRecord(detail_, owner.name
                            ? AnnotationRecord{slot_, kind, owner.type,
                                               static_cast<uint64_t>(owner.deadline), *owner.name}
                            : AnnotationRecord{slot_, AnnotationKind::kMembersOfNewCollection});
  writes.InsertAnnotations(offset, detail_);
  detail_.clear();
}

}  // namespace pinkv
