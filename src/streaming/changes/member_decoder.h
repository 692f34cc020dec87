// Turns the member records of large collections into changes, and joins consecutive ones.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "server/commands/consumer_group.h"
#include "storage/log/record.h"
#include "streaming/changes/change.h"

namespace pinkv::changes {

// Passes the kSet of a string or a small collection to `sink`. `key` has the other members. Returns
// false if `record` has no value that this version can read.
bool DecodeInlineValue(const PutRecord& record, Change key, ChangeSink& sink);

class MemberDecoder {
 public:
  explicit MemberDecoder(ChangeSink& sink) : sink_(sink) {}

  // Both name the key of the next records, by the slot, key, type, deadline and address of `key`.
  void BeginUpdate(const Change& key);
  // Also reports the kCreate.
  void BeginFill(const Change& key);
  void EndFill();

  // `detail` is the record's annotation, or null. The views stay valid until the next Flush.
  // Returns false if the record does not fit the key's type, or lacks an annotation.
  bool AddRecord(const Record& record, const AnnotationRecord* detail, LogAddress address);
  // Reports the members that it has kept for a longer change.
  void Flush();

 private:
  bool DecodeField(const FieldRecord& record, const AnnotationRecord* detail);
  bool DecodePage(const FieldRecord& record);
  bool DecodeFieldDeadline(const MemberRecord& record, const AnnotationRecord* detail);
  bool DecodeListRecord(const MemberRecord* record, const AnnotationRecord* detail);
  bool DecodeStreamRecord(const MemberRecord& record, const AnnotationRecord* detail,
                          bool follows_new_entry);
  bool DecodeStreamEntry(const MemberRecord& record, const AnnotationRecord* detail);
  bool DecodeGroup(const MemberRecord& record);
  bool DecodeGroupMember(const MemberRecord& record);
  void RecordGroupName(CollectionId collection, uint64_t number, std::string_view name);
  void ReportGroup(Operation operation, std::string_view name, const GroupState& state);

  void AddMember(Operation operation, const CollectionMember& member);
  // Adds the key and the identity to `change`.
  void Report(Change change);
  void Emit(Change change, LogAddress address);

  ChangeSink& sink_;
  Change key_;
  LogAddress record_address_;
  bool has_added_entry_ = false;  // With the last record.

  Operation pending_operation_{};
  LogAddress pending_address_;
  std::vector<CollectionMember> pending_members_;
  size_t pending_bytes_ = 0;

  // By collection and encoded number.
  std::map<std::pair<CollectionId, std::string>, std::string> group_names_;
  std::map<std::string, GroupState> filled_groups_;  // Since the fill's last metadata.
};

}  // namespace pinkv::changes
