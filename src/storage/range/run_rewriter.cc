#include "storage/range/run_rewriter.h"

#include <set>

#include "base/logging.h"
#include "base/serialization.h"
#include "storage/range/damaged_block.h"
#include "storage/range/key_encoding.h"

namespace pinkv::range {
namespace {

// A sorted set's field entry has a score as its value. This one stands in where no query sees it.
constexpr std::string_view kHiddenValue("\0\0\0\0\0\0\0\0", sizeof(double));
// These zeros keep a filler key below the end of its interval, and distinct from any member.
constexpr size_t kFillerPaddingBytes = 24;
constexpr int64_t kFillersPerStep = 1024;
// Bounds the memory of DeriveScorePage. Each call reads the whole ordering by field.
constexpr size_t kMaxDerivedPageBytes = 16 * kMiB;
constexpr size_t kPageEntryOverheadBytes = 128;

const LayerSum& FindSum(const LayerPage& page, const std::string& key) {
  static const LayerSum kAbsent;
  const auto entry = page.entries.find(key);
  return entry == page.entries.end() ? kAbsent : entry->second;
}

std::string MakeFillerKey(const MemberInterval& interval, int64_t index) {
  std::string key = interval.begin + std::string(kFillerPaddingBytes, '\0');
  AppendFixed(key, std::byteswap(index));
  return key;
}

Slices FindSlices(std::span<const RunRef> runs, const KeySpace& space) {
  Slices slices;
  for (size_t index = runs.size(); index-- > 0;) {
    const std::span<const Extent> extents = runs[index]->FindExtents(space);
    if (!extents.empty()) slices.runs.push_back({extents, index});
  }
  return slices;
}

// Computes a prefix of `interval`, in the ordering by score, from the ordering by field of the same
// sorted set. `runs` are all runs, and have no lost field of it.
Task<LayerPage> DeriveScorePage(PageReader& reader, std::span<const RunRef> runs,
                                MemberInterval interval) {
  const KeySpace field_space{{interval.slot, interval.collection}, Ordering::kByField};
  const Slices slices = FindSlices(runs, field_space);
  LayerPage derived{.interval = std::move(interval)};
  size_t byte_count = 0;
  for (MemberInterval remaining = MakeWholeInterval(field_space);;) {
    LayerPage fields = co_await reader.Read(slices, remaining);
    if (fields.damage) co_return fields;
    for (const auto& [field, sum] : fields.entries) {
      if (sum.weight <= 0 || sum.value.size() != sizeof(double)) continue;
      const ScoreKey key(LoadFixed<double>(sum.value.data()), FieldKey::DecodeMember(field));
      if (key.view() < derived.interval.begin) ++derived.weight_before;
      if (!derived.interval.Contains(key.view())) continue;
      derived.entries.emplace(key.view(), LayerSum{.weight = 1});
      byte_count += kPageEntryOverheadBytes + key.view().size();
      while (byte_count > kMaxDerivedPageBytes && derived.entries.size() > 1) {
        derived.interval.end = derived.entries.extract(std::prev(derived.entries.end())).key();
        byte_count -= kPageEntryOverheadBytes + derived.interval.end->size();
      }
    }
    if (!fields.interval.end) co_return derived;
    remaining.begin = std::move(*fields.interval.end);
  }
}

}  // namespace

RunRewriter::RunRewriter(StorageContext& context, BlockCache& cache, Options options)
    : context_(context),
      cache_(cache),
      options_(std::move(options)),
      reader_(context),
      unverified_reader_(context, BlockCheck::kBlockOnly),
      writer_(context, cache, WorkClass::kFlush, options_.older_run_bytes,
              options_.inputs.front()->disk_bytes()) {}

Task<Status> RunRewriter::Rewrite(RunPosition begin, RunPosition end) {
  const SlotId slot = begin.space.collection.slot;
  std::set<KeySpace> spaces;
  for (const RunRef& run : options_.inputs) {
    const auto part = std::ranges::lower_bound(run->parts(), slot, {}, &SlotRun::slot);
    if (part == run->parts().end() || (*part)->slot != slot) continue;
    for (size_t index = 0; const Extent& extent : (*part)->extents) {
      if (++index % kFillersPerStep == 0) co_await context_.runtime.Yield();
      const KeySpace space{{slot, extent.collection}, extent.ordering};
      if (space >= begin.space && end.IsAbove(space, "")) spaces.insert(space);
    }
  }
  if (!begin.key.empty()) writer_.SetLowerBound(begin.space, begin.key);
  for (const KeySpace& space : spaces) {
    // Finish writes the new list.
    if (options_.has_all_runs && space.collection.id == kLostRangeCollection) continue;
    MemberInterval interval = MakeWholeInterval(space);
    if (space == begin.space) interval.begin = begin.key;
    if (space == end.space) interval.end = end.key;
    CO_RETURN_IF_ERROR(co_await RewriteInterval(std::move(interval)));
  }
  co_return {};
}

Task<Status> RunRewriter::RewriteInterval(MemberInterval remaining) {
  const KeySpace space = GetKeySpace(remaining);
  const Slices slices = FindSlices(options_.inputs, space);
  written_weight_ = 0;
  open_loss_.reset();
  rebuilt_interval_.reset();
  while (options_.is_needed(space.collection)) {
    CO_RETURN_IF_ERROR(co_await writer_.PrepareStep());
    LayerPage page{.interval = remaining};
    const Status is_readable =
        options_.has_all_runs ? options_.lost.LimitToReadablePrefix(page.interval) : Status();
    if (is_readable) {
      page = co_await reader_.Read(slices, page.interval);
    } else {
      page.damage = is_readable.error();
    }
    const bool is_verified = !page.damage;
    if (!is_verified && is_readable && options_.has_all_runs) {
      page = co_await unverified_reader_.Read(slices, page.interval);
    }
    if (!page.damage) CloseLoss(page.weight_before);
    if (is_verified) {
      WriteEntries(page);
    } else {
      CO_ASSIGN_OR_RETURN(page.interval.end, co_await PatchPrefix(page));
    }
    if (page.interval.end == remaining.end) {
      CloseLoss(slices.GetTotalWeight());
      break;
    }
    remaining.begin = std::move(*page.interval.end);
  }
  co_return {};
}

Task<Result<std::optional<std::string>>> RunRewriter::PatchPrefix(LayerPage page) {
  const MemberInterval& interval = page.interval;
  const CollectionKey collection{interval.slot, interval.collection};
  const auto conflict = MakeError(ErrorCode::kConflict, "slot {} needs all runs", interval.slot);
  if (!options_.has_all_runs && options_.lost.HasSlot(interval.slot)) co_return conflict;
  // Merges change the older layers' files, but not their content.
  const LayerPage older = co_await options_.read_other_layers(Age::kOlder, reader_, interval);
  if (older.damage) co_return conflict;

  Result<MemberPage> content = co_await context_.repair->FetchMembers(older.interval);
  // A copy may have merged away parts of a collection that is dead by now.
  if (!options_.is_needed(collection)) co_return interval.end;
  if (!content) co_return MakeError(ErrorCode::kUnavailable, "{}", content.error());
  if (content->damage) {
    if (!options_.has_all_runs) co_return conflict;
    if (!page.damage) {
      page.interval = content->interval;
      WriteEntries(page);
      context_.runtime.ReachProbe("repair.unverified_block_used");
      co_return interval.end;
    }
    if (interval.is_by_score && options_.lost.Find({collection, Ordering::kByField}).empty()) {
      const LayerPage derived =
          co_await DeriveScorePage(unverified_reader_, options_.inputs, content->interval);
      if (!options_.is_needed(collection)) co_return interval.end;
      if (!derived.damage) {
        CloseLoss(derived.weight_before);
        WriteEntries(derived);
        co_return derived.interval.end;
      }
    }
    const Error& damage = *page.damage;
    const Error& blocking_error = damage.code == ErrorCode::kIo ? damage : *content->damage;
    if (damage.code != ErrorCode::kDataLoss &&
        !context_.repair->ConfirmLoss(options_.damaged_file, blocking_error)) {
      co_return MakeError(ErrorCode::kUnavailable, "no copy can read its data: {}", blocking_error);
    }
    if (damage.code != ErrorCode::kDataLoss) {
      if (!rebuilt_interval_ || !rebuilt_interval_->Contains(interval.begin)) {
        auto rebuilt = co_await options_.rebuilder.RebuildOnAllCopies(content->interval);
        if (!rebuilt) co_return MakeError(ErrorCode::kUnavailable, "{}", rebuilt.error());
        rebuilt_interval_ = std::move(*rebuilt);
        co_return interval.begin;
      }
      LimitInterval(content->interval, rebuilt_interval_->end);
    }
    if (!open_loss_) open_loss_ = content->interval;
    open_loss_->end = co_await WriteProvenMembers(content->interval);
    co_return open_loss_->end;
  }

  // No suspension separates this from the fetch, so both show the same applied address.
  const LayerPage newer =
      co_await options_.read_other_layers(Age::kNewer, reader_, content->interval);
  if (newer.damage) co_return conflict;
  if (!options_.is_needed(collection)) co_return interval.end;
  CO_RETURN_IF_ERROR(WriteDifference(*content, older, newer));
  context_.runtime.ReachProbe("repair.range_restored");
  co_return newer.interval.end;
}

// `newer` has the shortest interval.
Status RunRewriter::WriteDifference(const MemberPage& content, const LayerPage& older,
                                    const LayerPage& newer) {
  const MemberInterval& interval = newer.interval;
  std::set<std::string> keys;
  for (const auto& [key, value] : content.members) keys.insert(key);
  for (const LayerPage* page : {&older, &newer}) {
    for (const auto& [key, sum] : page->entries) keys.insert(key);
  }
  for (const std::string& key : keys) {
    if (!interval.Contains(key)) break;
    const auto member = content.members.find(key);
    const bool is_member = member != content.members.end();
    const LayerSum& older_sum = FindSum(older, key);
    const int existence = int{is_member} - FindSum(newer, key).weight;
    const int weight = existence - older_sum.weight;
    if (existence < 0 || existence > 1 || std::abs(weight) > 1) {
      return MakeError(ErrorCode::kUnavailable,
                       "another copy contradicts the intact runs of collection {} in slot {}",
                       interval.collection, interval.slot);
    }
    std::string_view value;
    if (existence == 1 && !interval.is_by_score) value = is_member ? member->second : kHiddenValue;
    const bool replaces_value =
        existence == 1 && !newer.entries.contains(key) && value != older_sum.value;
    if (weight != 0 || replaces_value) Write(GetKeySpace(interval), {key, value, weight});
  }
  return {};
}

// A block of a small run may span the whole collection, although it has few of its members.
Task<std::optional<std::string>> RunRewriter::WriteProvenMembers(MemberInterval interval) {
  if (interval.is_by_score) co_return interval.end;
  const KeySpace space = GetKeySpace(interval);
  PageReader reader(context_, BlockCheck::kVerifiedPartial);
  const Slices slices = FindSlices(options_.inputs, space);
  const LayerPage page = co_await reader.Read(slices, std::move(interval));
  for (const auto& [key, sum] : page.entries) {
    if (!sum.is_removal && IsFieldKey(key)) Write(space, {key, sum.value, 1});
  }
  co_return page.interval.end;
}

void RunRewriter::WriteEntries(const LayerPage& page) {
  for (const auto& [key, sum] : page.entries) {
    if (!page.interval.Contains(key)) break;
    if (sum.weight != 0 || (!page.interval.is_by_score && !sum.is_removal)) {
      Write(GetKeySpace(page.interval), {key, sum.value, sum.weight});
    }
  }
}

void RunRewriter::Write(const KeySpace& space, const Entry& entry) {
  writer_.Add(space, entry);
  written_weight_ += entry.weight;
}

void RunRewriter::CloseLoss(int64_t weight_before) {
  std::optional<MemberInterval> interval = std::exchange(open_loss_, std::nullopt);
  if (!interval) return;
  const int64_t member_count = weight_before - std::exchange(written_weight_, weight_before);
  if (member_count > 0) losses_.push_back({std::move(*interval), member_count});
}

Task<Result<RunRewriter::Output>> RunRewriter::Finish() {
  Output output;
  CO_ASSIGN_OR_RETURN(output.run, co_await writer_.Finish());
  CO_ASSIGN_OR_RETURN(output.lost_run, co_await WriteLosses(output.lost));
  co_return output;
}

Task<Result<RunRef>> RunRewriter::WriteLosses(LostRanges& lost) {
  RunWriter writer(context_, cache_, WorkClass::kFlush, /*older_run_bytes=*/0, /*input_bytes=*/0);
  std::set<std::string> fields;
  for (auto& [interval, member_count] : losses_) {
    LogError("no copy can read {} members of collection {} in slot {}", member_count,
             interval.collection, interval.slot);
    context_.runtime.ReachProbe("repair.range_lost");
    for (int64_t index = 0; index < member_count; ++index) {
      if (index % kFillersPerStep == 0) CO_RETURN_IF_ERROR(co_await writer.PrepareStep());
      writer.Add(GetKeySpace(interval),
                 {MakeFillerKey(interval, index), interval.is_by_score ? "" : kHiddenValue, 1});
    }
    if (interval.end) interval.end = std::max(*interval.end, MakeFillerKey(interval, member_count));
    fields.insert(Encode(interval));
    lost.Add(interval);
  }
  for (const std::string& field : fields) {
    writer.Add({{losses_.front().interval.slot, kLostRangeCollection}}, {field, "", 1});
  }
  co_return co_await writer.Finish();
}

}  // namespace pinkv::range
