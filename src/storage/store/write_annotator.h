// Adds annotations to the writes of one transaction, which name the keys that its records omit.
// See docs/formats/annotations.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <string_view>

#include "storage/store/write_set.h"

namespace pinkv {

class WriteAnnotator {
 public:
  explicit WriteAnnotator(SlotId slot) : slot_(slot) {}

  // `info` has a collection and a plain expiry.
  void RecordFoundKey(std::string_view name, const KeyInfo& info);
  void RecordNewCollection(CollectionId collection) { collections_[collection.value] = {}; }
  // `address` is at most that of the spilled records.
  void RecordSpill(CollectionId collection, LogAddress address);
  // While set, the writes remove expired fields of a hash.
  void SetExpiringFields(bool is_expiring_fields);
  void RecordMemberDetail(AnnotationKind kind, uint64_t number, std::string_view text);

  // These three precede the record that they describe. `info` has a plain expiry.
  void AnnotatePut(WriteSet& writes, std::string_view name, const KeyInfo& info);
  void AnnotateExpiry(WriteSet& writes, std::string_view name, const KeyInfo& info);
  void AnnotateDelete(WriteSet& writes, std::string_view name, ValueType type, AnnotationKind kind);
  // It follows the record, which starts at `offset`, because that may point into `writes`.
  void AnnotateMember(WriteSet& writes, size_t offset, CollectionId collection);

 private:
  struct CollectionOwner {
    std::optional<std::string> name;  // Nullopt until a new collection's first put.
    ValueType type{};
    UnixMillis deadline = kNoExpiry;
    LogAddress spill_address{};
  };

  const SlotId slot_;
  absl::flat_hash_map<uint64_t, CollectionOwner> collections_;
  // The last annotation of member records is about it, and still applies.
  CollectionId current_collection_;
  bool is_expiring_fields_ = false;
  std::string detail_;  // The encoded annotation of the next member record.
};

}  // namespace pinkv
