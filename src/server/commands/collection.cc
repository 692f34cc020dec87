#include "server/commands/collection.h"

#include <boost/container/static_vector.hpp>

#include <limits>

#include "server/commands/handler_support.h"
#include "server/commands/rank_scan.h"
#include "storage/range/range_index.h"
#include "storage/store/rank_removal.h"

namespace pinkv {
namespace {

constexpr size_t kPrefetchedNameCount = 32;

double RemoveNegativeZero(double score) { return score + 0.0; }

std::optional<CollectionMember> MakeScoredMember(std::string_view name,
                                                 std::optional<double> score) {
  if (!score) return std::nullopt;
  return CollectionMember{.name = name, .score = *score};
}

}  // namespace

ReadyOrTask<Status> Collection::Open() {
  is_key_modified_ = false;
  ASSIGN_OR_RETURN(const auto info, FindKey(transaction_, key_, info_.type));
  if (!info) return Status();
  if (!info->field_deadlines.empty()) [[unlikely]] {
    stored_info_ = *info;
    return OpenWithDeadlines(/*may_leave_due_fields=*/false);
  }
  if (RequiresFormatLevel5(info->type)) [[unlikely]] {
    return MakeUserError(fmt::format("ERR this version has no commands for a {}",
                                     GetTypeDescriptor(info->type).name));
  }
  info_ = *info;
  return OpenMembers();
}

ReadyOrTask<Status> Collection::OpenMembers() {
  if (is_indexed()) {
    index_key_ = transaction_.OpenCollection(info_.collection);
    return Status();
  }
  if (const auto value = transaction_.ReadCachedValue(key_)) return inline_members_.Load(*value);
  return ReadInlineMembers();
}

CollectionMember Collection::DecodeField(std::string_view name, std::string_view value) const {
  if (is_sorted()) return {.name = name, .score = LoadFixed<double>(value.begin())};
  return {.name = name, .value = value};
}

Task<Status> Collection::ReadInlineMembers() {
  CO_ASSIGN_OR_RETURN(const std::string_view value, co_await transaction_.ReadValue(key_));
  co_return inline_members_.Load(value);
}

ReadyOrTask<Result<uint64_t>> Collection::CountMembers() {
  if (is_indexed()) return transaction_.range_index().CountMembers(index_key_);
  return inline_members_.member_count();
}

ReadyOrTask<Result<std::optional<CollectionMember>>> Collection::Find(std::string_view name) {
  if (name.size() > kMaxMemberNameBytes) return std::nullopt;
  if (!absent_names_.empty() && absent_names_.back() == name) {
    absent_names_.pop_back();
    return std::nullopt;
  }
  if (is_indexed() && is_sorted()) {
    if (const auto score = transaction_.range_index().FindCachedScore(index_key_, name)) {
      return MakeScoredMember(name, *score);
    }
  }
  if (is_indexed()) return FindIndexed(name);
  std::optional<CollectionMember> member = inline_members_.Find(name);
  if (member) member->name = name;
  return member;
}

Task<Result<std::optional<CollectionMember>>> Collection::FindIndexed(std::string_view name) {
  RangeIndex& index = transaction_.range_index();
  if (is_sorted()) {
    CO_ASSIGN_OR_RETURN(const auto score, co_await index.GetScore(index_key_, name));
    co_return MakeScoredMember(name, score);
  }
  CO_ASSIGN_OR_RETURN(auto value, co_await index.GetField(index_key_, name));
  if (!value) co_return std::nullopt;
  found_value_ = std::move(*value);
  CollectionMember field{.name = name, .value = found_value_};
  if (has_deadlines_) {
    CO_ASSIGN_OR_RETURN(field.expiry, co_await FindIndexedDeadline(name));
  }
  co_return field;
}

void Collection::PrefetchNames(std::span<const std::string_view> names, size_t index,
                               size_t stride) {
  if (!is_indexed() || index + 2 * stride >= names.size() ||
      index / stride % kPrefetchedNameCount != 0)
    return;
  MemberLookups lookups;
  for (; index < names.size() && lookups.size() < kPrefetchedNameCount; index += stride) {
    lookups.push_back({.member = names[index]});
  }
  const MemberLookupSet absent = transaction_.range_index().PrefetchMembers(index_key_, lookups);
  absent_names_.clear();
  for (size_t lookup = lookups.size(); lookup-- > 0;) {
    if (absent[lookup]) absent_names_.push_back(lookups[lookup].member);
  }
}

ReadyOrTask<Result<uint64_t>> Collection::CountBelow(const CollectionMember& bound) {
  if (!is_indexed()) return inline_members_.CountBelow(bound);
  return transaction_.range_index().CountScoresBelow(index_key_, RemoveNegativeZero(bound.score),
                                                     bound.name);
}

void Collection::AddScanHint(const CollectionMember& bound, uint64_t rank) {
  if (!is_indexed()) return;
  scan_hints_.push_back({std::string(range::ScoreKey(bound.score, bound.name).view()), rank});
}

void Collection::UseFieldOrder() {
  uses_field_order_ = is_indexed() && transaction_.range_index().HasFieldRanks(index_key_);
}

ReadyOrTask<Status> Collection::ScanRanks(RankRange range, Direction direction, Visitor visit) {
  if (range.size() == 0) return Status();
  if (is_indexed()) return ScanIndexedRanks(range, direction, visit);
  ScanInlineRanks(range, direction, visit);
  return Status();
}

void Collection::ScanInlineRanks(RankRange range, Direction direction, Visitor visit) const {
  boost::container::static_vector<CollectionMember, kMaxInlineMembers> stack;
  uint64_t rank = 0;
  inline_members_.Scan([&](const CollectionMember& member) {
    if (rank++ < range.begin) return true;
    if (direction == Direction::kAscending) return visit(member) && rank < range.end;
    stack.push_back(member);
    return rank < range.end;
  });
  while (!stack.empty() && visit(stack.back())) stack.pop_back();
}

Task<Status> Collection::ScanIndexedRanks(RankRange range, Direction direction, Visitor visit) {
  const auto scan_space = [&](KeySpaceId space, auto visit_entry) {
    return ScanRanksInSteps(transaction_, {index_key_, space}, range, direction,
                            std::exchange(scan_hints_, {}), visit_entry);
  };
  if (is_sorted() && !uses_field_order_) {
    return scan_space(KeySpaceId::kByScore, [visit](std::string_view key, std::string_view) {
      return visit(
          {.name = range::ScoreKey::DecodeMember(key), .score = range::ScoreKey::DecodeScore(key)});
    });
  }
  return scan_space(KeySpaceId::kByField,
                    [this, visit](std::string_view key, std::string_view value) {
                      return visit(DecodeField(range::FieldKey::DecodeMember(key), value));
                    });
}

Task<Result<uint64_t>> Collection::ScanFromCursor(uint64_t cursor, uint64_t count, Visitor visit) {
  if (!is_indexed()) {
    inline_members_.Scan(visit);
    co_return 0;
  }
  if (cursor > std::numeric_limits<uint32_t>::max()) co_return 0;
  RangeIndex& index = transaction_.range_index();
  auto last_hash = static_cast<uint32_t>(cursor);

  // The cursor is the lowest hash that is left, so a page never ends between equal hashes.
  uint64_t next_cursor = 0;
  uint64_t visited_count = 0;
  ScanStep step;
  const auto visit_field = [&](std::string_view name, std::optional<std::string_view> value) {
    const uint32_t hash = HashField(name);
    if (hash != last_hash && (visited_count >= count || step.is_full())) {
      next_cursor = hash;
      return false;
    }
    const CollectionMember member =
        value ? DecodeField(name, *value) : CollectionMember{.name = name};
    last_hash = hash;
    step.AddEntry(member.name.size() + member.value.size());
    if (!value) return true;
    ++visited_count;
    return visit(member);
  };
  if (!index.HasFieldRanks(index_key_)) {
    CO_RETURN_IF_ERROR(co_await index.ScanStoredFields(index_key_, last_hash, visit_field));
    co_return next_cursor;
  }
  // With ranks, a scan can skip any number of removed fields.
  CO_ASSIGN_OR_RETURN(const uint64_t rank, co_await index.CountFieldsBelow(index_key_, last_hash));
  const range::RankedKey hint{std::string(range::FieldKey(last_hash).view()), rank};
  CO_RETURN_IF_ERROR(
      co_await index.ScanFields(index_key_, rank, Direction::kAscending, visit_field, {&hint, 1}));
  co_return next_cursor;
}

Status Collection::Write(const std::optional<CollectionMember>& current, CollectionMember updated) {
  if (updated.name.size() > kMaxMemberNameBytes) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "field or member of {} bytes exceeds the limit of {} bytes",
                     updated.name.size(), kMaxMemberNameBytes);
  }
  updated.score = RemoveNegativeZero(updated.score);
  has_deadlines_ |= updated.expiry != kNoExpiry;
  if (is_indexed()) {
    if (updated.expiry != kNoExpiry) {
      RETURN_IF_ERROR(
          CheckNewDeadline(updated.name, current ? current->expiry : kNoExpiry, updated.expiry));
    }
    WriteIndexed(current, updated);
    return {};
  }
  is_key_modified_ = true;
  if (!inline_members_.Write(updated, current.has_value())) {
    MoveToRangeIndex();
    WriteIndexed(std::nullopt, updated);
  }
  return {};
}

void Collection::MoveToRangeIndex() {
  info_.collection = transaction_.CreateCollection();
  index_key_ = transaction_.OpenCollection(info_.collection);
  inline_members_.Scan([this](const CollectionMember& member) {
    WriteIndexed(std::nullopt, member);
    return true;
  });
}

void Collection::WriteIndexed(const std::optional<CollectionMember>& current,
                              const CollectionMember& updated) {
  if (is_sorted()) {
    const auto old_score = current ? std::optional(current->score) : std::nullopt;
    transaction_.WriteScore(info_.collection, updated.name, old_score, updated.score);
  } else {
    if (updated.expiry != kNoExpiry) {
      transaction_.DescribeNextWrite(AnnotationKind::kFieldDeadline, updated.expiry);
    }
    transaction_.WriteField(info_.collection, updated.name, current.has_value(), updated.value);
    has_indexed_writes_ = true;
    const UnixMillis deadline = current ? current->expiry : kNoExpiry;
    if (deadline != updated.expiry) WriteIndexedDeadline(updated.name, deadline, updated.expiry);
  }
}

void Collection::PrefetchWrites(const std::deque<CollectionMember>& batch, size_t index) {
  if (!is_indexed() || index % kPrefetchedNameCount != 0) return;
  for (const size_t end = std::min(batch.size(), index + kPrefetchedNameCount); index < end;
       ++index) {
    transaction_.range_index().PrefetchWrite(index_key_, batch[index].name);
  }
}

void Collection::Remove(const CollectionMember& current) {
  if (!is_indexed()) {
    is_key_modified_ = true;
    inline_members_.Remove(current.name);
    return;
  }
  has_indexed_removals_ = true;
  if (is_sorted()) {
    transaction_.WriteScore(info_.collection, current.name, current.score, std::nullopt);
  } else {
    transaction_.WriteField(info_.collection, current.name, /*existed=*/true, std::nullopt);
    WriteIndexedDeadline(current.name, current.expiry, kNoExpiry);
  }
}

bool Collection::PrefersTrim(uint64_t member_count) const {
  return is_indexed() && is_sorted() &&
         transaction_.range_index().PrefersTombstone({index_key_, KeySpaceId::kByScore},
                                                     member_count);
}

Task<Status> Collection::TrimRanks(RankRange range) {
  has_indexed_removals_ = true;
  return RemoveRanksByTombstone(transaction_, {index_key_, KeySpaceId::kByScore}, range.begin,
                                range.end);
}

ReadyOrTask<Status> Collection::SpillMembers() {
  is_spillable_ = true;
  if (!is_indexed() || !transaction_.IsSpillDue(info_.collection)) return Status();
  return transaction_.SpillNewCollection(info_.collection);
}

void Collection::Clear() {
  info_.collection = {};
  inline_members_.Clear();
  is_key_modified_ = true;
  has_indexed_removals_ = false;
}

ReadyOrTask<Status> Collection::Save() {
  // Otherwise the unspilled rests of many commands would add up to the limit on changed members.
  if (std::exchange(is_spillable_, false) && transaction_.IsFinalSpillDue(info_.collection)) {
    return SpillAndSave();
  }
  if (has_deadlines_) [[unlikely]]
    return SaveWithDeadlines();
  if (is_key_modified_ && exists()) {
    transaction_.Put(key_, info_, is_indexed() ? std::string_view() : inline_members_.encoded());
  } else if (is_key_modified_) {
    DeleteIfPresent(transaction_, key_);
  }
  if (has_indexed_removals_) return DeleteIfEmpty();
  return Status();
}

Task<Status> Collection::SpillAndSave() {
  CO_RETURN_IF_ERROR(co_await transaction_.SpillNewCollection(info_.collection));
  co_return co_await Save();
}

Task<Status> Collection::DeleteIfEmpty() {
  CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await CountMembers());
  if (member_count == 0) DeleteIfPresent(transaction_, key_);
  co_return {};
}

}  // namespace pinkv
