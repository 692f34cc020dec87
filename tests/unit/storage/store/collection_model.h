// A collection in the range index that uses every key space of its type, and its expected content.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "simulation/environment/seeded_random.h"
#include "storage/range/range_index.h"
#include "storage/range/secondary_index.h"
#include "storage/store/transaction.h"

namespace pinkv {

class CollectionModel {
 public:
  static constexpr CollectionId kCollection{77};
  // No field is due, because a node would remove it.
  static constexpr UnixMillis kFirstDeadline = 4'000'000'000'000;

  // `type` is a hash, which gets field deadlines, or a type with opaque key spaces.
  CollectionModel(std::string name, ValueType type, uint64_t key_count = 200)
      : name_(std::move(name)),
        info_{.type = type, .collection = kCollection},
        key_count_(key_count) {
    if (type == ValueType::kHash) info_.field_deadlines = {.earliest = kFirstDeadline};
  }

  SlotId slot() const { return ComputeSlot(name_); }

  // One transaction with `count` insertions, updates or removals in each source space, and a
  // range tombstone in each opaque one that has keys. It does not wait for the commit.
  Task<Status> WriteRandomChanges(Store& store, int count) {
    const Key key = PrepareKey(store, slot(), name_);
    Transaction transaction(store, slot(), {&key, 1});
    CO_RETURN_IF_ERROR(co_await transaction.Begin());
    transaction.Find(key);  // An annotation names a key that the transaction has found.
    WriteChanges(transaction, count, content_);
    transaction.Put(key, info_, {});
    CO_RETURN_IF_ERROR(transaction.Commit());
    co_return {};
  }

  Task<Status> WriteAndRollBack(Store& store) {
    const Key key = PrepareKey(store, slot(), name_);
    Transaction transaction(store, slot(), {&key, 1});
    CO_RETURN_IF_ERROR(co_await transaction.Begin());
    Content discarded = content_;
    WriteChanges(transaction, 10, discarded);
    co_return {};
  }

  // Fails unless `store` has exactly the expected key and entries.
  Task<Status> CheckContent(Store& store) const {
    const Key key = PrepareKey(store, slot(), name_);
    Transaction transaction(store, slot(), {&key, 1}, TransactionMode::kReadOnly);
    CO_RETURN_IF_ERROR(co_await transaction.Begin());
    if (transaction.Find(key) != info_)
      co_return MakeError(ErrorCode::kInternal, "the key differs");
    const CollectionKey collection = transaction.OpenCollection(info_.collection);
    RangeIndex& index = transaction.range_index();
    for (uint8_t number = 0; number < kKeySpaceCount; ++number) {
      const range::KeySpace space{collection, KeySpaceId{number}};
      Entries entries;
      const auto add_entry = [&](std::string_view entry_key, std::string_view value) {
        return entries.emplace(entry_key, value).second;
      };
      CO_RETURN_IF_ERROR(co_await index.ScanKeys(space, 0, Direction::kAscending, add_entry));
      if (entries != content_[number]) {
        co_return MakeError(ErrorCode::kInternal, "key space {} differs: {} entries, expected {}",
                            number, entries.size(), content_[number].size());
      }
    }
    co_return co_await CheckCounts(store);
  }

  // Reads no entry.
  Task<Status> CheckCounts(Store& store) const {
    const Key key = PrepareKey(store, slot(), name_);
    Transaction transaction(store, slot(), {&key, 1}, TransactionMode::kReadOnly);
    CO_RETURN_IF_ERROR(co_await transaction.Begin());
    const CollectionKey collection = transaction.OpenCollection(kCollection);
    for (uint8_t number = 0; number < kKeySpaceCount; ++number) {
      if (transaction.range_index().CountKeys({collection, KeySpaceId{number}}) !=
          content_[number].size()) {
        co_return MakeError(ErrorCode::kInternal, "key space {} has a wrong count", number);
      }
    }
    co_return {};
  }

 private:
  using Entries = std::map<std::string, std::string>;
  using Content = std::array<Entries, kKeySpaceCount>;

  void WriteChanges(Transaction& transaction, int count, Content& content) {
    for (uint8_t number = 0; number < kKeySpaceCount; ++number) {
      const KeySpaceId space{number};
      if (!GetTypeDescriptor(info_.type).UsesKeySpace(space) || range::IsSecondaryIndex(space))
        continue;
      const bool trims = space >= kFirstOpaqueKeySpace && !content[number].empty();
      for (int index = 0; index < count; ++index) {
        if (trims && index == count / 2) Trim(transaction, space, content);
        WriteChange(transaction, space, content);
      }
    }
  }

  // Removes the keys that start with two random digits.
  void Trim(Transaction& transaction, KeySpaceId space, Content& content) {
    const std::string begin = std::to_string(10 + random_.DrawBelow(10));
    const std::string end = begin + "z";
    const size_t key_count =
        std::erase_if(content[std::to_underlying(space)],
                      [&](const auto& entry) { return entry.first.starts_with(begin); });
    transaction.WriteTombstone(info_.collection, space, begin, end, key_count);
  }

  void WriteChange(Transaction& transaction, KeySpaceId space, Content& content) {
    std::string key = std::to_string(random_.DrawBelow(key_count_));
    if (space < kFirstOpaqueKeySpace) key = std::string(range::FieldKey(key).view());
    std::optional<std::string> value;
    if (random_.DrawBool(0.7)) {
      value.emplace();
      if (HasValues(space)) AppendFixed(*value, kFirstDeadline + random_.DrawBelow(1000));
    }
    const Entries& entries = content[std::to_underlying(space)];
    const auto old = entries.find(key);
    if (space == KeySpaceId::kFieldDeadlines) {
      constexpr KeySpaceId kIndex = KeySpaceId::kByDeadline;
      if (old != entries.end()) {
        Write(transaction, kIndex, range::DeriveIndexKey(kIndex, key, old->second).value(),
              std::nullopt, content);
      }
      if (value)
        Write(transaction, kIndex, range::DeriveIndexKey(kIndex, key, *value).value(), "", content);
    }
    // A key without a value is inserted or removed, but never updated.
    if (old == entries.end() ? value.has_value() : HasValues(space) || !value) {
      Write(transaction, space, key, value, content);
    }
  }

  void Write(Transaction& transaction, KeySpaceId space, const std::string& key,
             const std::optional<std::string>& value, Content& content) const {
    Entries& entries = content[std::to_underlying(space)];
    const bool existed = entries.erase(key) > 0;
    if (value) entries.emplace(key, *value);
    if (space == KeySpaceId::kByField) {
      transaction.WriteField(info_.collection, range::FieldKey::DecodeMember(key), existed, value);
    } else {
      transaction.WriteEntry(info_.collection, space, key, existed, value);
    }
  }

  std::string name_;
  KeyInfo info_;
  uint64_t key_count_;
  SeededRandom random_{1};
  Content content_;
};

}  // namespace pinkv
