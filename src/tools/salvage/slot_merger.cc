#include "tools/salvage/slot_merger.h"

#include <algorithm>

#include "storage/keys/segment_set.h"
#include "storage/log/record.h"
#include "storage/range/secondary_index.h"
#include "tools/salvage/member_selection.h"

namespace pinkv::salvage {
namespace {

// A collection is merged in intervals of about this size.
constexpr uint64_t kIntervalBytes = 4 * kMiB;
constexpr size_t kKeysPerStep = 1024;
constexpr Duration kOverloadPollInterval = 5ms;

// The key spaces that the collection of `info` may have, without the secondary indexes.
std::vector<KeySpaceId> ListSourceSpaces(const KeyInfo& info) {
  std::vector<KeySpaceId> spaces;
  for (uint8_t number = 0; number < kKeySpaceCount; ++number) {
    const KeySpaceId space{number};
    if (space == KeySpaceId::kFieldDeadlines && info.field_deadlines.empty()) continue;
    if (GetTypeDescriptor(info.type).UsesKeySpace(space) && !range::IsSecondaryIndex(space)) {
      spaces.push_back(space);
    }
  }
  return spaces;
}

std::optional<KeySpaceId> FindUsedIndex(const TypeDescriptor& type, KeySpaceId source) {
  const std::optional<KeySpaceId> index = range::FindSecondaryIndex(source);
  return index && type.UsesKeySpace(*index) ? index : std::nullopt;
}

// The later key spaces, such as those of a stream's groups, must agree with each other. Otherwise a
// command logs the removal of an absent entry, which stops every copy.
bool CanGuessEntries(KeySpaceId space) { return space <= kFirstOpaqueKeySpace; }

std::string EncodePut(const PutRecord& record) {
  std::string encoded;
  AppendRecord(encoded, record);
  return encoded;
}

PutRecord DecodePut(std::string_view encoded) {
  ByteReader reader(encoded);
  return std::get<PutRecord>(ReadRecord(reader));
}

bool HasUnsaltedRun(std::span<const SourceFile> files) {
  return std::ranges::any_of(files, [](const SourceFile& file) {
    return file.has_directory && file.may_hold_ranges && file.entry.file->salt() == 0;
  });
}

}  // namespace

SlotMerger::SlotMerger(std::span<const SourceCopy> sources, const MergedLog& log,
                       GuessPolicy guess_policy, StorageContext& output, RangeIndex& ranges,
                       SalvageReport& report)
    : log_(log),
      writes_guesses_(guess_policy == GuessPolicy::kWriteGuess),
      output_(output),
      ranges_(ranges),
      report_(report),
      sorter_(output) {
  for (const SourceCopy& copy : sources) {
    sources_.push_back({.copy = copy,
                        .keys = KeyReader(output, report),
                        .members = MemberReader(output.runtime, report)});
    has_unsalted_runs_ |= HasUnsaltedRun(copy.files);
    for (const auto& [id, files] : copy.imports) has_unsalted_runs_ |= HasUnsaltedRun(files);
  }
}

Task<Status> SlotMerger::MergeSlot(SlotId slot) {
  slot_ = slot;
  written_collections_.clear();
  has_marker_ = has_guess_ = false;
  size_t key_count = 0;
  bool has_whole_index = false;
  for (size_t index = 0; index < sources_.size() && !has_whole_index; ++index) {
    const KeyReader& keys = *co_await LoadKeys(index);
    for (const KeyDigest& digest : keys.ListKeys()) {
      const bool is_merged =
          std::any_of(sources_.begin(), sources_.begin() + static_cast<ptrdiff_t>(index),
                      [&](const Source& source) { return source.keys.Find(digest) != nullptr; });
      if (!is_merged) CO_RETURN_IF_ERROR(co_await MergeKey(digest));
      if (++key_count % kKeysPerStep == 0) co_await output_.runtime.Yield();
    }
    has_whole_index = keys.IsFinal(nullptr);
  }
  if (!report_.slots.Contains(slot)) co_return {};
  if (!has_whole_index) uncertain_slots_ = uncertain_slots_ | SlotSet(slot);
  if (has_marker_) report_.damaged_slots = report_.damaged_slots | SlotSet(slot);
  if (has_guess_) report_.guessed_slots = report_.guessed_slots | SlotSet(slot);
  co_return {};
}

Task<Result<FileSet>> SlotMerger::Finish() {
  if (!uncertain_slots_.empty()) {
    report_.losses.push_back(
        fmt::format("no copy has the whole index of slots {}: their keys may be missing, outdated "
                    "or already deleted",
                    uncertain_slots_.ToString()));
    report_.lost_slots = report_.lost_slots | uncertain_slots_;
  }
  if (!lost_intervals_.empty()) {
    std::ranges::sort(lost_intervals_, {}, [](const range::LostInterval& lost) {
      return std::tuple(lost.slot, lost.collection, lost.space_id);
    });
    CO_RETURN_IF_ERROR(co_await ranges_.AddLosses(std::move(lost_intervals_)));
  }
  CO_RETURN_IF_ERROR(co_await sorter_.WriteSegment(1));
  co_return sorter_.TakeFiles();
}

Task<KeyReader*> SlotMerger::LoadKeys(size_t source_index) {
  Source& source = sources_[source_index];
  if (std::exchange(source.key_slot, slot_) != slot_) {
    co_await source.keys.LoadSlot(log_.GetHistory(source.copy, slot_));
  }
  co_return &source.keys;
}

Task<MemberReader*> SlotMerger::LoadMembers(size_t source_index) {
  Source& source = sources_[source_index];
  if (std::exchange(source.member_slot, slot_) != slot_) {
    co_await source.members.LoadSlot(log_.GetHistory(source.copy, slot_));
  }
  co_return &source.members;
}

Task<bool> SlotMerger::ReadFinalVersion(KeyDigest digest, KeyState& key) {
  // The records from wrong chunks of unsalted files.
  std::vector<std::pair<const SourceCopy*, std::string>> unproven_records;
  for (const ChunkPolicy policy : {ChunkPolicy::kRequireIntact, ChunkPolicy::kAcceptSalted,
                                   ChunkPolicy::kAcceptVisibleDamage}) {
    for (size_t index = 0; index < sources_.size(); ++index) {
      KeyReader& keys = *co_await LoadKeys(index);
      const KeyVersion* version = keys.Find(digest);
      if (!keys.IsFinal(version)) continue;
      if (version == nullptr || version->entry.kind == IndexEntryKind::kTombstone) co_return true;
      if (!key.entry) key.entry = version->entry;
      key.is_entry_final = true;
      const std::optional<PutRecord> record = co_await keys.ReadPut(*version, policy, key.name);
      if (!record) continue;
      std::string encoded = EncodePut(*record);
      const SourceCopy& copy = sources_[index].copy;
      key.is_record_proven = policy != ChunkPolicy::kAcceptVisibleDamage ||
                             std::ranges::any_of(unproven_records, [&](const auto& other) {
                               return other.first->IsIndependentOf(copy) && other.second == encoded;
                             });
      if (key.is_record_proven) {
        key.encoded_record = std::move(encoded);
        co_return true;
      }
      if (key.encoded_record.empty()) key.encoded_record = encoded;
      unproven_records.emplace_back(&copy, std::move(encoded));
    }
  }
  co_return key.is_entry_final;
}

Task<> SlotMerger::ReadEarlierVersion(KeyDigest digest, KeyState& key) {
  for (size_t index = 0; index < sources_.size(); ++index) {
    KeyReader& keys = *co_await LoadKeys(index);
    const KeyVersion* version = keys.Find(digest);
    if (version == nullptr || keys.IsFinal(version)) continue;
    if (version->entry.kind == IndexEntryKind::kTombstone) {
      if (!key.entry) co_return;
      continue;
    }
    if (!key.entry) key.entry = version->entry;
    if (const auto record =
            co_await keys.ReadPut(*version, ChunkPolicy::kAcceptVisibleDamage, key.name)) {
      key.encoded_record = EncodePut(*record);
      key.source_index = index;
      co_return;
    }
  }
}

Task<Status> SlotMerger::MergeKey(KeyDigest digest) {
  KeyState key;
  const bool is_final = co_await ReadFinalVersion(digest, key);
  if (!is_final || (key.entry && key.encoded_record.empty()))
    co_await ReadEarlierVersion(digest, key);
  if (!key.entry || key.entry->info.IsTemporaryKey()) co_return {};

  std::optional<PutRecord> record;
  if (!key.encoded_record.empty()) {
    record = DecodePut(key.encoded_record);
    key.name = record->key;
  }
  // An uncertain key is covered by the report of its slot.
  if (!record) {
    ReportLoss(key, "is lost");
  } else if (!key.is_record_proven && is_final) {
    ReportLoss(key, "may have an earlier value");
  }
  if (record && !key.is_record_proven) {
    has_guess_ = true;
    if (!writes_guesses_) record.reset();
  }
  if (!record && !is_final) {
    WriteLossMarker(key, {.type = kUncertainType});
  } else {
    // The members of a large collection do not depend on the record of its key.
    if (!record) key.source_index = 0;
    KeyInfo info = record ? GetKeyInfo(*record) : key.entry->info;
    if (info.collection != CollectionId{} && !co_await MergeCollection(key, info)) {
      record.reset();
      info.collection = {};
    }
    if (record) {
      sorter_.Add(*record);
      report_.key_count += report_.slots.Contains(slot_);
    } else {
      WriteLossMarker(key, info);
    }
  }
  co_return co_await sorter_.WriteSegment(GetTargetSegmentBytes(output_));
}

Task<bool> SlotMerger::MergeCollection(const KeyState& key, const KeyInfo& info) {
  // Different sources may show the names before and after a rename. Even if the first name became
  // a marker, the second must not write the same members again.
  if (written_collections_.contains(info.collection)) {
    ReportLoss(key, "is lost: it was renamed");
    co_return false;
  }
  const TypeDescriptor& type = GetTypeDescriptor(info.type);
  uint64_t member_count = 0;
  bool is_complete = true;
  bool are_counts_known = true;
  bool can_be_guessed = true;
  std::vector<range::LostInterval> losses;
  guessed_fields_.reset();
  if (writes_guesses_ && !info.field_deadlines.empty()) guessed_fields_.emplace();
  for (const KeySpaceId id : ListSourceSpaces(info)) {
    const CollectionSpace space{info.collection, id};
    const MemberSummary summary = co_await MergeKeySpace(type, space, key.source_index);
    member_count += summary.member_count;
    // The gaps may hide only entries that later ones have replaced.
    const std::optional<uint64_t> lost_count =
        summary.incomplete_interval ? co_await CountLostMembers(key, space, summary) : 0;
    is_complete &= info.IsPagedString()
                       ? summary.string_size &&
                             (lost_count == 0 || summary.final_page_bytes == *summary.string_size)
                       : lost_count == 0;
    are_counts_known &= lost_count.has_value();
    can_be_guessed &= CanGuessEntries(id) || lost_count == 0;
    if (lost_count.value_or(0) == 0) continue;
    const auto& [begin, end] = *summary.incomplete_interval;
    losses.push_back({{slot_, info.collection, id, begin, end}, *lost_count});
    // The lost members may be anywhere in a secondary index.
    if (const std::optional<KeySpaceId> index = FindUsedIndex(type, id)) {
      losses.push_back(
          {{.slot = slot_, .collection = info.collection, .space_id = *index}, *lost_count});
    }
  }
  if (member_count > 0) written_collections_.insert(info.collection);
  // A missing page would read as zeros, so an incomplete paged string is not even a guess.
  if (member_count == 0 || (info.IsPagedString() && !is_complete)) {
    if (!key.encoded_record.empty()) ReportLoss(key, "is lost");
    co_return false;
  }
  if (is_complete) co_return true;
  ReportLoss(key, fmt::format("has {} members; some may be missing or outdated", member_count));
  has_guess_ |= !key.encoded_record.empty();
  if (writes_guesses_) co_return can_be_guessed;
  // Without the counts, the collection would give wrong counts and ranks.
  if (!are_counts_known) co_return false;
  std::ranges::move(losses, std::back_inserter(lost_intervals_));
  has_marker_ = true;
  co_return true;
}

Task<std::optional<uint64_t>> SlotMerger::CountLostMembers(const KeyState& key,
                                                           CollectionSpace space,
                                                           const MemberSummary& summary) {
  // The merges of a newer source may have dropped the members of an earlier version of the key.
  for (size_t index = key.source_index; index < sources_.size(); ++index) {
    const std::optional<int64_t> count = (co_await LoadMembers(index))->CountMembers(space);
    if (!count) continue;
    const int64_t lost_count = *count - static_cast<int64_t>(summary.final_member_count);
    if (lost_count >= 0) co_return lost_count;
  }
  co_return std::nullopt;
}

Task<SlotMerger::MemberSummary> SlotMerger::MergeKeySpace(const TypeDescriptor& type,
                                                          CollectionSpace space,
                                                          size_t first_source_index) {
  std::vector<KeyInterval> intervals(1);
  // A source that lacks the runs estimates 0.
  for (size_t offset = 0; offset < sources_.size(); ++offset) {
    const MemberReader& members =
        *co_await LoadMembers((first_source_index + offset) % sources_.size());
    if (members.EstimateBytes(space) == 0) continue;
    intervals = members.SplitKeys(space, kIntervalBytes);
    break;
  }
  MemberSummary summary;
  for (const KeyInterval& interval : intervals) {
    co_await WriteMembers(type, space, co_await ReadInterval(space, first_source_index, interval),
                          summary);
  }
  co_return summary;
}

Task<> SlotMerger::ReadFromEachSource(CollectionSpace space, size_t first_source_index,
                                      const KeyInterval& interval, ChunkPolicy policy,
                                      IntervalVersions& versions) {
  versions.fallback_index = versions.sources.size();
  bool has_readable_source = false;  // It lacks only a part of the log.
  // The newer sources come last: if the key is deleted there, they have only a part of its members.
  for (size_t offset = 0; offset < sources_.size() && !versions.is_complete; ++offset) {
    const size_t index = (first_source_index + offset) % sources_.size();
    const SourceCopy& copy = sources_[index].copy;
    const bool is_newer = copy.cut() > sources_[first_source_index].copy.cut();
    if (is_newer && has_readable_source) break;
    MemberReader& members = *co_await LoadMembers(index);
    versions.sources.push_back(co_await members.ReadMembers(space, interval, policy));
    std::vector<MemberVersions::Gap>& gaps = versions.sources.back().gaps;
    if (is_newer) {
      // Its merges may have dropped any entry, so neither a version nor an absence is final.
      gaps.push_back({interval, SIZE_MAX});
    } else if (gaps.size() == 1 && log_.GetHistory(copy, slot_).gap_index) {
      has_readable_source = true;
    }
    if (policy != ChunkPolicy::kAcceptVisibleDamage) {
      versions.is_complete = AreGapsCovered(versions.sources);
    }
  }
}

Task<SlotMerger::IntervalVersions> SlotMerger::ReadInterval(CollectionSpace space,
                                                            size_t first_source_index,
                                                            const KeyInterval& interval) {
  const auto get_source_index = [&](size_t offset) {
    return (first_source_index + offset) % sources_.size();
  };
  IntervalVersions versions;
  for (const ChunkPolicy policy : {ChunkPolicy::kRequireIntact, ChunkPolicy::kAcceptSalted}) {
    co_await ReadFromEachSource(space, first_source_index, interval, policy, versions);
    if (versions.is_complete) co_return versions;
  }
  std::span<MemberVersions> fallbacks =
      std::span(versions.sources).subspan(versions.fallback_index);
  for (size_t offset = 0; offset < fallbacks.size(); ++offset) {
    if (fallbacks[offset].unverified_versions.empty()) continue;
    const MemberCandidates candidates = CollectCandidates(fallbacks, offset);
    if (candidates.versions.empty()) continue;
    const size_t index = get_source_index(offset);
    MemberReader& members = *co_await LoadMembers(index);
    fallbacks[offset] =
        co_await members.ReadMembers(space, interval, ChunkPolicy::kAcceptSalted, &candidates);
    if (sources_[index].copy.cut() > sources_[first_source_index].copy.cut()) {
      fallbacks[offset].gaps.push_back({interval, SIZE_MAX});
    }
    versions.is_complete = AreGapsCovered(versions.sources);
    if (versions.is_complete) co_return versions;
  }
  if (!has_unsalted_runs_) co_return versions;

  co_await ReadFromEachSource(space, first_source_index, interval,
                              ChunkPolicy::kAcceptVisibleDamage, versions);
  fallbacks = std::span(versions.sources).subspan(versions.fallback_index);
  std::vector<MemberVersions> agreements;
  for (size_t first = 0; first < fallbacks.size(); ++first) {
    for (size_t second = first + 1; second < fallbacks.size(); ++second) {
      if (sources_[get_source_index(first)].copy.IsIndependentOf(
              sources_[get_source_index(second)].copy)) {
        agreements.push_back(FindAgreement(fallbacks[first], fallbacks[second]));
      }
    }
    fallbacks[first].gaps.push_back({interval, SIZE_MAX});
  }
  std::ranges::move(agreements, std::back_inserter(versions.sources));
  versions.is_complete = AreGapsCovered(versions.sources);
  co_return versions;
}

Task<> SlotMerger::WriteMembers(const TypeDescriptor& type, CollectionSpace space,
                                const IntervalVersions& versions, MemberSummary& summary) {
  const std::span<const MemberVersions> sources = versions.sources;
  if (!versions.is_complete) {
    const KeyInterval gaps = EncloseCommonGaps(sources);
    if (!summary.incomplete_interval) summary.incomplete_interval = gaps;
    summary.incomplete_interval->Enclose(gaps);
  }
  for (auto source = sources.begin(); source != sources.end(); ++source) {
    for (const auto& [key, version] : source->versions) {
      const bool is_merged = std::any_of(sources.begin(), source, [&](const MemberVersions& other) {
        return other.versions.contains(key);
      });
      bool is_final = false;
      const std::string* value =
          is_merged ? nullptr : SelectValue(sources, versions.fallback_index, key, is_final);
      if (value == nullptr) continue;
      // The field with the empty name has the size of a paged string.
      if (is_final && key.size() == range::FieldKey::kMinSize) {
        summary.string_size = ByteReader(*value).ReadVarint();
      } else if (is_final) {
        summary.final_page_bytes += value->size();
      }
      if (guessed_fields_) {
        const size_t key_hash = std::hash<std::string_view>()(key);
        if (space.id == KeySpaceId::kByField) guessed_fields_->insert(key_hash);
        // Its expiry would log the removal of an absent field.
        if (!guessed_fields_->contains(key_hash)) continue;
      }
      ++summary.member_count;
      if (!is_final && !(writes_guesses_ && CanGuessEntries(space.id))) continue;
      // If the key becomes a marker, the first merge of the result drops these members.
      if (WriteEntry(type, space, key, *value)) {
        summary.final_member_count += is_final;
      } else {
        summary.incomplete_interval = KeyInterval{};
      }
      if (summary.member_count % kKeysPerStep == 0) co_await output_.runtime.Yield();
    }
  }
  while (ranges_.IsOverloaded()) co_await output_.runtime.Sleep(kOverloadPollInterval);
}

bool SlotMerger::WriteEntry(const TypeDescriptor& type, CollectionSpace space, std::string_view key,
                            std::string_view value) {
  const std::optional<KeySpaceId> index = FindUsedIndex(type, space.id);
  std::optional<std::string> index_key;
  if (index) {
    index_key = range::DeriveIndexKey(*index, key, value);
    if (!index_key) return false;
  }
  if (space.id != KeySpaceId::kByField) {
    ranges_.Apply(MemberRecord{slot_, space.collection, space.id, key, /*existed=*/false, value});
    if (index_key)
      ranges_.Apply(
          MemberRecord{slot_, space.collection, *index, *index_key, /*existed=*/false, ""});
  } else if (index_key) {
    ranges_.Apply(ScoreRecord{slot_, space.collection, range::FieldKey::DecodeMember(key),
                              std::nullopt, range::ScoreKey::DecodeScore(*index_key)});
  } else {
    ranges_.Apply(FieldRecord{slot_, space.collection, range::FieldKey::DecodeMember(key),
                              /*existed=*/false, value});
  }
  return true;
}

void SlotMerger::WriteLossMarker(const KeyState& key, KeyInfo info) {
  const IndexEntry& entry = key.entry.value();
  const std::string name = key.name.value_or("");
  const PutRecord marker = MakePutRecord(slot_, name, info);
  // The count of an inline collection.
  const bool keeps_count = key.is_entry_final && info.type == entry.info.type;
  sorter_.Add(marker, entry.digest, /*is_lost=*/true, keeps_count ? entry.member_count : 0);
  has_marker_ = true;
}

void SlotMerger::ReportLoss(const KeyState& key, std::string_view loss) {
  if (!report_.slots.Contains(slot_)) return;
  report_.losses.push_back(
      fmt::format("{} in slot {} {}",
                  key.name ? fmt::format("key {:?}", *key.name) : "an unknown key", slot_, loss));
}

}  // namespace pinkv::salvage
