#include "streaming/changes/collection_scan.h"

#include <algorithm>

#include "storage/range/range_index.h"
#include "storage/store/paged_string.h"
#include "streaming/changes/member_decoder.h"

namespace pinkv::changes {
namespace {

constexpr size_t kMaxPageEntryCount = 1024;
constexpr size_t kMaxPageBytes = 256 * kKiB;
// More pending entries take several passes.
constexpr size_t kMaxSortedIdCount = 1 << 20;
// One field with an empty name and value.
constexpr std::string_view kTemporaryEntry("\2\0\0", 3);

struct StoredEntry {
  std::string key;
  std::string value;
};

using Page = std::vector<StoredEntry>;

// Reads one key space in order.
class PageReader {
 public:
  PageReader(RangeIndex& index, range::KeySpace space)
      : index_(index), space_(space), key_count_(index.CountKeys(space)) {}

  bool is_finished() const { return next_.rank >= key_count_; }

  // Requires !is_finished().
  Task<Result<Page>> ReadPage() {
    Page page;
    size_t byte_count = 0;
    const auto add_entry = [&](std::string_view key, std::string_view value) {
      page.push_back({std::string(key), std::string(value)});
      byte_count += key.size() + value.size();
      return page.size() < kMaxPageEntryCount && byte_count < kMaxPageBytes;
    };
    CO_RETURN_IF_ERROR(co_await index_.ScanKeys(space_, next_.rank, Direction::kAscending,
                                                add_entry, {&next_, next_.rank > 0 ? 1U : 0U}));
    if (page.empty()) {
      co_return MakeError(ErrorCode::kDataLoss, "it lacks members from rank {} on", next_.rank);
    }
    next_ = {page.back().key + '\0', next_.rank + page.size()};
    co_return page;
  }

 private:
  RangeIndex& index_;
  const range::KeySpace space_;
  const uint64_t key_count_;
  range::RankedKey next_;
};

// The distinct IDs of a stream's pending entries, in order.
class PendingIdReader {
 public:
  PendingIdReader(RangeIndex& index, CollectionKey collection)
      : index_(index), collection_(collection) {}

  // Nullopt at the end.
  Task<Result<std::optional<StreamId>>> ReadNextId() {
    if (next_index_ == ids_.size() && has_more_) CO_RETURN_IF_ERROR(co_await LoadNextIds());
    co_return next_index_ < ids_.size() ? std::optional(ids_[next_index_++]) : std::nullopt;
  }

 private:
  Task<Status> LoadNextIds() {
    const StreamId previous_id = ids_.empty() ? kMinStreamId : ids_.back();
    ids_.clear();
    next_index_ = 0;
    has_more_ = false;
    for (PageReader reader(index_, {collection_, StreamSpace::kPending}); !reader.is_finished();) {
      CO_ASSIGN_OR_RETURN(const Page page, co_await reader.ReadPage());
      for (const StoredEntry& entry : page) {
        ByteReader key(entry.key);
        key.ReadBytes(key.ReadFixed<uint8_t>());
        if (const StreamId id = DecodeStreamKey(key.remaining()); id > previous_id)
          ids_.push_back(id);
      }
      if (ids_.size() < 2 * kMaxSortedIdCount && !reader.is_finished()) continue;
      std::ranges::sort(ids_);
      ids_.erase(std::ranges::unique(ids_).begin(), ids_.end());
      has_more_ |= ids_.size() > kMaxSortedIdCount;
      ids_.resize(std::min(ids_.size(), kMaxSortedIdCount));
    }
    co_return {};
  }

  RangeIndex& index_;
  const CollectionKey collection_;
  std::vector<StreamId> ids_;
  size_t next_index_ = 0;
  bool has_more_ = true;
};

class CollectionScan {
 public:
  CollectionScan(Transaction& transaction, const Change& key, const KeyInfo& info, ChangeSink& sink)
      : transaction_(transaction),
        index_(transaction.range_index()),
        key_(key),
        info_(info),
        collection_{key.slot, info.collection},
        sink_(sink),
        decoder_(sink) {}

  Task<Status> Run() {
    if (info_.type == ValueType::kString) co_return co_await ReportString();
    decoder_.BeginFill(key_);
    CO_RETURN_IF_ERROR(co_await (info_.type == ValueType::kStream ? ScanStream()
                                 : info_.type == ValueType::kList ? ScanSpace(kFirstOpaqueKeySpace)
                                 : info_.type == ValueType::kSortedSet
                                     ? ScanSpace(KeySpaceId::kByScore)
                                     : ScanSpace(KeySpaceId::kByField)));
    decoder_.EndFill();
    co_return {};
  }

 private:
  Task<Status> ReportString() {
    CO_ASSIGN_OR_RETURN(PagedString string,
                        co_await PagedString::Open(transaction_, info_.collection));
    CO_ASSIGN_OR_RETURN(const Buffer value, co_await string.Read(0, string.size()));
    Change change = key_;
    change.value = value.view();
    sink_.AddChange(change);
    co_return co_await sink_.WaitForCapacity();
  }

  Task<Status> ScanSpace(KeySpaceId space) {
    const bool has_deadlines = space == KeySpaceId::kByField && !info_.field_deadlines.empty();
    for (PageReader reader(index_, {collection_, space}); !reader.is_finished();) {
      CO_ASSIGN_OR_RETURN(const Page page, co_await reader.ReadPage());
      for (const StoredEntry& entry : page) {
        std::optional<std::string> expiry;
        if (has_deadlines) {
          CO_ASSIGN_OR_RETURN(expiry, co_await index_.GetValue(
                                          {collection_, KeySpaceId::kFieldDeadlines}, entry.key));
        }
        const AnnotationRecord detail{
            .kind = AnnotationKind::kFieldDeadline,
            .number = expiry ? ByteReader(*expiry).ReadFixed<uint64_t>() : 0};
        CO_RETURN_IF_ERROR(AddEntry(space, entry.key, entry.value, expiry ? &detail : nullptr));
      }
      decoder_.Flush();
      CO_RETURN_IF_ERROR(co_await sink_.WaitForCapacity());
    }
    co_return {};
  }

  Status AddEntry(KeySpaceId space, std::string_view key, std::optional<std::string_view> value,
                  const AnnotationRecord* detail = nullptr) {
    const auto make_record = [&]() -> Record {
      const SlotId slot = key_.slot;
      if (space == KeySpaceId::kByField) {
        return FieldRecord{slot, collection_.id, range::FieldKey::DecodeMember(key), false, value};
      }
      if (space == KeySpaceId::kByScore) {
        return ScoreRecord{slot, collection_.id, range::ScoreKey::DecodeMember(key), std::nullopt,
                           range::ScoreKey::DecodeScore(key)};
      }
      return MemberRecord{slot, collection_.id, space, key, /*existed=*/!value, value};
    };
    if (decoder_.AddRecord(make_record(), detail, {})) return {};
    return MakeError(ErrorCode::kDataLoss, "it has an unreadable entry in key space {}",
                     std::to_underlying(space));
  }

  // Redis adds a pending entry only while the stream has that entry.
  Task<Status> ScanStream() {
    CO_RETURN_IF_ERROR(co_await MergeEntries(/*removes_temporary_entries=*/false));
    for (const KeySpaceId space :
         {StreamSpace::kGroups, StreamSpace::kConsumers, StreamSpace::kPending}) {
      CO_RETURN_IF_ERROR(co_await ScanSpace(space));
    }
    if (has_temporary_entries_) {
      CO_RETURN_IF_ERROR(co_await MergeEntries(/*removes_temporary_entries=*/true));
    }
    co_return co_await ScanSpace(StreamSpace::kMetadata);
  }

  // Adds the entries and, among them, the temporary ones, or else removes the latter.
  Task<Status> MergeEntries(bool removes_temporary_entries) {
    PendingIdReader pending_ids(index_, collection_);
    CO_ASSIGN_OR_RETURN(std::optional<StreamId> pending_id, co_await pending_ids.ReadNextId());
    // A trim leaves the stream's highest deleted ID as it is.
    const AnnotationRecord deletion{.kind = AnnotationKind::kDeleteEntry};
    const AnnotationRecord* removal = nullptr;
    const auto pass_pending_ids = [&](std::optional<StreamId> entry_id) -> Task<Status> {
      for (size_t count = 1; pending_id && (!entry_id || *pending_id <= *entry_id); ++count) {
        if (pending_id != entry_id) {
          has_temporary_entries_ = true;
          const std::string key = EncodeStreamKey(*pending_id);
          CO_RETURN_IF_ERROR(removes_temporary_entries
                                 ? AddEntry(StreamSpace::kEntries, key, std::nullopt, removal)
                                 : AddEntry(StreamSpace::kEntries, key, kTemporaryEntry));
        }
        CO_ASSIGN_OR_RETURN(pending_id, co_await pending_ids.ReadNextId());
        if (count % kMaxPageEntryCount == 0) CO_RETURN_IF_ERROR(co_await sink_.WaitForCapacity());
      }
      co_return {};
    };
    for (PageReader reader(index_, {collection_, StreamSpace::kEntries}); !reader.is_finished();) {
      CO_ASSIGN_OR_RETURN(const Page page, co_await reader.ReadPage());
      for (const StoredEntry& entry : page) {
        if (pending_id) CO_RETURN_IF_ERROR(co_await pass_pending_ids(DecodeStreamKey(entry.key)));
        removal = &deletion;
        if (removes_temporary_entries) continue;
        CO_RETURN_IF_ERROR(AddEntry(StreamSpace::kEntries, entry.key, entry.value));
      }
      CO_RETURN_IF_ERROR(co_await sink_.WaitForCapacity());
    }
    co_return co_await pass_pending_ids(std::nullopt);
  }

  Transaction& transaction_;
  RangeIndex& index_;
  const Change& key_;
  const KeyInfo& info_;
  const CollectionKey collection_;
  ChangeSink& sink_;
  MemberDecoder decoder_;
  bool has_temporary_entries_ = false;
};

}  // namespace

Task<Status> ScanCollection(Store& store, Change key, KeyInfo info, ChangeSink& sink) {
  const Key prepared_key = PrepareKey(store, key.slot, key.key);
  Transaction transaction(store, key.slot, {&prepared_key, 1}, TransactionMode::kReadOnly);
  CO_RETURN_IF_ERROR(co_await transaction.Begin());
  const Status status = co_await CollectionScan(transaction, key, info, sink).Run();
  if (status || status.error().code != ErrorCode::kDataLoss) co_return status;
  co_return MakeError(ErrorCode::kDataLoss, "cannot read the key {:?}: {}", key.key,
                      status.error());
}

}  // namespace pinkv::changes
