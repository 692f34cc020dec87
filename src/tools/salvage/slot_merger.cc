#include "tools/salvage/slot_merger.h"

#include <algorithm>

#include "storage/keys/segment_set.h"

namespace pinkv::salvage {
namespace {

// A collection is merged in intervals of about this size.
constexpr uint64_t kIntervalBytes = 4 * kMiB;
constexpr size_t kKeysPerStep = 1024;
constexpr Duration kOverloadPollInterval = 5ms;

FieldInterval MakeInterval(uint64_t index, uint64_t count) {
  const auto make_bound = [&](uint64_t bound_index) {
    return std::string(range::FieldKey(static_cast<uint32_t>((bound_index << 32) / count)).view());
  };
  FieldInterval interval{.begin = make_bound(index)};
  if (index + 1 < count) interval.end = make_bound(index + 1);
  return interval;
}

// Whether every key is outside the gaps of some source. An intersection of gaps begins with one.
bool AreGapsCovered(std::span<const MemberVersions> sources) {
  return std::ranges::all_of(sources, [&](const MemberVersions& source) {
    return std::ranges::all_of(source.gaps, [&](const MemberVersions::Gap& gap) {
      return std::ranges::any_of(sources, [&](const MemberVersions& other) {
        return other.IsFinal(gap.interval.begin, 0);
      });
    });
  });
}

// Null if the member does not exist. Without a final version, it takes the first one from
// sources[fallback_index] on.
const std::string* SelectValue(std::span<const MemberVersions> sources, size_t fallback_index,
                               std::string_view key, bool& is_final) {
  const MemberVersions::Version* selected = nullptr;
  for (const MemberVersions& source : sources) {
    const auto entry = source.versions.find(key);
    const auto* version = entry == source.versions.end() ? nullptr : &entry->second;
    is_final = source.IsFinal(key, version != nullptr ? version->layer : 0);
    if (is_final || (selected == nullptr && &source >= &sources[fallback_index]))
      selected = version;
    if (is_final) break;
  }
  return selected != nullptr && selected->value ? &*selected->value : nullptr;
}

MemberCandidates CollectCandidates(std::span<const MemberVersions> sources, size_t excluded_index) {
  MemberCandidates candidates;
  for (const MemberVersions& source : sources) {
    if (&source == &sources[excluded_index]) continue;
    for (const auto& [key, value] : source.unverified_versions) candidates.AddVersion(key, value);
    for (const auto& [key, version] : source.versions) candidates.AddVersion(key, version.value);
  }
  return candidates;
}

std::string DescribeKey(std::string_view key) { return fmt::format("key {:?}", key); }

}  // namespace

SlotMerger::SlotMerger(std::span<const SourceCopy> sources, const MergedLog& log,
                       StorageContext& output, RangeIndex& ranges, SalvageReport& report)
    : log_(log), output_(output), ranges_(ranges), report_(report), sorter_(output) {
  for (const SourceCopy& copy : sources) {
    sources_.push_back({.copy = copy,
                        .keys = KeyReader(output, report),
                        .members = MemberReader(output.runtime, report)});
  }
}

Task<Status> SlotMerger::MergeSlot(SlotId slot) {
  slot_ = slot;
  collection_keys_.clear();
  size_t key_count = 0;
  for (size_t index = 0; index < sources_.size(); ++index) {
    const KeyReader& keys = *co_await LoadKeys(index);
    for (const KeyDigest& digest : keys.ListKeys()) {
      const bool is_merged =
          std::any_of(sources_.begin(), sources_.begin() + static_cast<ptrdiff_t>(index),
                      [&](const Source& source) { return source.keys.Find(digest) != nullptr; });
      if (!is_merged) CO_RETURN_IF_ERROR(co_await MergeKey(digest));
      if (++key_count % kKeysPerStep == 0) co_await output_.runtime.Yield();
    }
    if (keys.IsFinal(nullptr)) co_return {};
  }
  uncertain_slots_ = uncertain_slots_ | SlotSet(slot, slot);
  co_return {};
}

Task<Result<FileSet>> SlotMerger::Finish() {
  if (const SlotSet slots = uncertain_slots_ & report_.slots; !slots.empty()) {
    report_.losses.push_back(
        fmt::format("no copy has the whole index of slots {}: their keys may be missing, outdated "
                    "or already deleted",
                    slots.ToString()));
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

Task<Status> SlotMerger::MergeKey(KeyDigest digest) {
  std::optional<std::string> name;
  bool is_final_record_damaged = false;
  bool has_damaged_record = false;
  for (const auto& [requires_final, policy] :
       {std::pair(true, ChunkPolicy::kRequireIntact),
        std::pair(true, ChunkPolicy::kAcceptVisibleDamage),
        std::pair(false, ChunkPolicy::kAcceptVisibleDamage)}) {
    for (size_t index = 0; index < sources_.size(); ++index) {
      KeyReader& keys = *co_await LoadKeys(index);
      const KeyVersion* version = keys.Find(digest);
      if (keys.IsFinal(version) != requires_final) continue;
      if (version == nullptr || version->entry.kind == IndexEntryKind::kTombstone) {
        if (requires_final || (version != nullptr && !has_damaged_record)) co_return {};
        continue;
      }
      const std::optional<PutRecord> record = co_await keys.ReadPut(*version, policy, name);
      if (!record) {
        has_damaged_record = true;
        is_final_record_damaged |= requires_final;
        continue;
      }
      if (is_final_record_damaged && !requires_final) {
        ReportLoss(DescribeKey(record->key), "may have an earlier value");
      }
      co_return co_await WriteKey(*record, requires_final ? 0 : index);
    }
  }
  if (has_damaged_record) ReportLoss(name ? DescribeKey(*name) : "an unknown key", "is lost");
  co_return {};
}

Task<Status> SlotMerger::WriteKey(PutRecord record, size_t first_source_index) {
  const KeyInfo info{record.type, record.expiry, record.collection};
  if (info.IsTemporaryKey()) co_return {};
  if (record.collection != CollectionId{}) {
    // Different sources may show the names before and after a rename.
    if (const auto owner = collection_keys_.find(record.collection);
        owner != collection_keys_.end()) {
      ReportLoss(DescribeKey(record.key), fmt::format("is omitted: it was renamed to or from {}",
                                                      DescribeKey(owner->second)));
      co_return {};
    }
    // A source that lacks the runs estimates 0.
    uint64_t byte_count = 0;
    for (size_t index = 0; index < sources_.size() && byte_count == 0; ++index) {
      const size_t source_index = (first_source_index + index) % sources_.size();
      byte_count = (co_await LoadMembers(source_index))->EstimateBytes(record.collection);
    }
    const uint64_t interval_count = byte_count / kIntervalBytes + 1;
    MemberSummary summary;
    bool is_complete = true;
    for (uint64_t index = 0; index < interval_count; ++index) {
      is_complete &= co_await MergeMembers(record, first_source_index,
                                           MakeInterval(index, interval_count), summary);
    }
    const uint64_t member_count = summary.member_count;
    if (info.IsPagedString()) {
      // A gap in an older layer hides nothing if every page has a final version.
      is_complete =
          summary.string_size && (is_complete || summary.final_page_bytes == *summary.string_size);
    }
    // Even if the key is lost: another name must not write the same members again.
    if (member_count > 0) collection_keys_.emplace(record.collection, record.key);
    if (member_count == 0 || (info.IsPagedString() && !is_complete)) {
      ReportLoss(DescribeKey(record.key), "is lost");
      co_return {};
    }
    if (!is_complete) {
      ReportLoss(DescribeKey(record.key),
                 fmt::format("has {} members; some may be missing or outdated", member_count));
    }
  }
  sorter_.Add(record);
  report_.key_count += report_.slots.Contains(slot_);
  co_return co_await sorter_.WriteSegment(GetTargetSegmentBytes(output_));
}

Task<bool> SlotMerger::MergeMembers(const PutRecord& record, size_t first_source_index,
                                    const FieldInterval& interval, MemberSummary& summary) {
  // The newer sources come last: if the key is deleted there, they have only a part of its members.
  const auto load_members = [&](size_t index) {
    return LoadMembers((first_source_index + index) % sources_.size());
  };
  // The results from intact chunks come first. Those from fallback_index on have fewer gaps.
  std::vector<MemberVersions> sources;
  size_t fallback_index = 0;
  bool is_complete = false;
  bool has_readable_source = false;  // It lacks only a part of the log.
  for (const ChunkPolicy policy :
       {ChunkPolicy::kRequireIntact, ChunkPolicy::kAcceptVisibleDamage}) {
    if (is_complete) break;
    fallback_index = sources.size();
    for (size_t index = 0; index < sources_.size() && !is_complete; ++index) {
      const SourceCopy& copy = sources_[(first_source_index + index) % sources_.size()].copy;
      const bool is_newer = copy.cut() > sources_[first_source_index].copy.cut();
      if (is_newer && has_readable_source) break;
      MemberReader& members = *co_await load_members(index);
      sources.push_back(co_await members.ReadMembers(record.collection, interval, policy));
      std::vector<MemberVersions::Gap>& gaps = sources.back().gaps;
      if (is_newer) {
        // Its merges may have dropped any entry, so neither a version nor an absence is final.
        gaps.push_back({interval, SIZE_MAX});
      } else if (gaps.size() == 1 && log_.GetHistory(copy, slot_).gap_index) {
        has_readable_source = true;
      }
      is_complete = AreGapsCovered(sources);
    }
  }
  const std::span<MemberVersions> fallbacks = std::span(sources).subspan(fallback_index);
  for (size_t index = 0; index < fallbacks.size() && !is_complete; ++index) {
    if (fallbacks[index].unverified_versions.empty()) continue;
    const MemberCandidates candidates = CollectCandidates(fallbacks, index);
    if (candidates.versions.empty()) continue;
    MemberReader& members = *co_await load_members(index);
    fallbacks[index] = co_await members.ReadMembers(record.collection, interval,
                                                    ChunkPolicy::kAcceptVisibleDamage, &candidates);
    is_complete = AreGapsCovered(sources);
  }
  for (auto source = sources.begin(); source != sources.end(); ++source) {
    for (const auto& [key, version] : source->versions) {
      const bool is_merged = std::any_of(sources.begin(), source, [&](const MemberVersions& other) {
        return other.versions.contains(key);
      });
      bool is_final = false;
      const std::string* value =
          is_merged ? nullptr : SelectValue(sources, fallback_index, key, is_final);
      if (value == nullptr) continue;
      if (is_final && range::FieldKey::DecodeMember(key).empty()) {
        summary.string_size = ByteReader(*value).ReadVarint();
      } else if (is_final) {
        summary.final_page_bytes += value->size();
      }
      WriteMember(record, key, *value);
      if (++summary.member_count % kKeysPerStep == 0) co_await output_.runtime.Yield();
    }
  }
  while (ranges_.IsOverloaded()) co_await output_.runtime.Sleep(kOverloadPollInterval);
  co_return is_complete;
}

void SlotMerger::WriteMember(const PutRecord& record, std::string_view key,
                             std::string_view value) {
  const std::string_view member = range::FieldKey::DecodeMember(key);
  if (record.type == ValueType::kSortedSet) {
    const auto score = ByteReader(value).ReadFixed<double>();
    ranges_.Apply(ScoreRecord{slot_, record.collection, member, std::nullopt, score});
  } else {
    ranges_.Apply(FieldRecord{slot_, record.collection, member, /*existed=*/false, value});
  }
}

void SlotMerger::ReportLoss(std::string_view key_description, std::string_view loss) {
  if (!report_.slots.Contains(slot_)) return;
  report_.losses.push_back(fmt::format("{} in slot {} {}", key_description, slot_, loss));
}

}  // namespace pinkv::salvage
