// The part of Collection for a hash whose fields have deadlines. See journal/field-deadlines.md.
#include <algorithm>
#include <vector>

#include "server/commands/collection.h"
#include "server/commands/key_space.h"
#include "storage/range/secondary_index.h"

namespace pinkv {
namespace {

// It bounds the time for which one removal holds the key.
constexpr uint64_t kMaxRemovedFieldCount = 2048;

void ExtendBounds(DeadlineBounds& bounds, UnixMillis deadline) {
  bounds = {FindEarlier(bounds.earliest, deadline), std::max(bounds.latest, deadline)};
}

}  // namespace

Task<Status> Collection::OpenWithDeadlines(bool may_leave_due_fields) {
  CO_ASSIGN_OR_RETURN(const bool has_due_fields, transaction_.HasDueFields(stored_info_));
  has_deadlines_ = true;
  info_ = {stored_info_.type, stored_info_.GetKeyDeadline(), stored_info_.collection};
  CO_RETURN_IF_ERROR(co_await OpenMembers());
  if (!has_due_fields) co_return {};
  transaction_.BeginFieldExpiry();
  CO_RETURN_IF_ERROR(co_await RemoveDueFields(may_leave_due_fields));
  CO_RETURN_IF_ERROR(co_await Save());
  transaction_.RecordFieldExpiry();
  co_return {};
}

Task<Result<bool>> Collection::RemoveSomeDueFields() {
  const std::optional<KeyInfo> info = transaction_.Find(key_);
  if (!info || info->field_deadlines.empty()) co_return false;
  is_key_modified_ = false;
  stored_info_ = *info;
  CO_RETURN_IF_ERROR(co_await OpenWithDeadlines(/*may_leave_due_fields=*/true));
  co_return has_deadlines_&& stored_info_.field_deadlines.earliest <= transaction_.now();
}

Task<Status> Collection::RemoveDueFields(bool may_leave_due_fields) {
  const UnixMillis now = transaction_.now();
  std::vector<std::pair<std::string, UnixMillis>> fields;
  if (is_indexed()) {
    const KeySpaceView deadlines(transaction_, index_key_, KeySpaceId::kByDeadline);
    CO_ASSIGN_OR_RETURN(const uint64_t due_count,
                        co_await deadlines.CountBelow(range::DeadlineKey(now + 1, "").view()));
    if (due_count > kMaxRemovedFieldCount && !may_leave_due_fields) {
      co_return MakeError(ErrorCode::kUnavailable, "{} expired fields of the hash await removal",
                          due_count);
    }
    // The bounds of a salvage's guess need not match its fields, so both are read again.
    removed_deadlines_ = {stored_info_.field_deadlines.earliest, kMaxUnixMillis};
    has_indexed_removals_ = true;
    const auto add_field = [&](std::string_view key, std::string_view /*value*/) {
      fields.emplace_back(range::DeadlineKey::DecodeMember(key),
                          range::DeadlineKey::DecodeExpiry(key));
      return true;
    };
    CO_RETURN_IF_ERROR(co_await deadlines.ScanRanks({0, std::min(due_count, kMaxRemovedFieldCount)},
                                                    Direction::kAscending, add_field));
  } else {
    inline_members_.Scan([&](const CollectionMember& field) {
      if (field.expiry != kNoExpiry && field.expiry <= now) {
        fields.emplace_back(field.name, field.expiry);
      }
      return true;
    });
  }
  for (const auto& [name, deadline] : fields) Remove({.name = name, .expiry = deadline});
  co_return transaction_.CheckCanCommit();
}

Task<Result<UnixMillis>> Collection::FindIndexedDeadline(std::string_view name) {
  const KeySpaceView deadlines(transaction_, index_key_, KeySpaceId::kFieldDeadlines);
  CO_ASSIGN_OR_RETURN(const auto value, co_await deadlines.Find(range::FieldKey(name).view()));
  co_return value ? ByteReader(*value).ReadFixed<UnixMillis>() : kNoExpiry;
}

Task<Status> Collection::LoadDeadlines(std::deque<CollectionMember>& fields) {
  if (!has_deadlines_ || !is_indexed()) co_return {};
  for (CollectionMember& field : fields) {
    CO_ASSIGN_OR_RETURN(field.expiry, co_await FindIndexedDeadline(field.name));
  }
  co_return {};
}

Task<Status> Collection::SetKeyDeadline(UnixMillis deadline) {
  CO_RETURN_IF_ERROR(co_await Open());
  info_.expiry = deadline;
  is_key_modified_ = true;
  co_return co_await Save();
}

Status Collection::SetFieldDeadline(const CollectionMember& current, UnixMillis deadline) {
  if (is_indexed()) {
    if (current.expiry == kNoExpiry && deadline == kNoExpiry) return {};
    RETURN_IF_ERROR(CheckNewDeadline(current.name, current.expiry, deadline));
    transaction_.DescribeNextWrite(AnnotationKind::kFieldDeadline, deadline, current.value);
    WriteIndexedDeadline(current.name, current.expiry, deadline);
    return {};
  }
  // It points into the inline value.
  const std::string value(current.value);
  return Write(current, {.name = current.name, .value = value, .expiry = deadline});
}

Status Collection::CheckNewDeadline(std::string_view name, UnixMillis old_deadline,
                                    UnixMillis new_deadline) {
  if (new_deadline == kNoExpiry || new_deadline == old_deadline) return {};
  return KeySpaceView(transaction_, index_key_, KeySpaceId::kByDeadline)
      .CheckInsertion(range::DeadlineKey(new_deadline, name).view());
}

void Collection::WriteIndexedDeadline(std::string_view name, UnixMillis old_deadline,
                                      UnixMillis new_deadline) {
  if (old_deadline == kNoExpiry && new_deadline == kNoExpiry) return;
  has_deadlines_ = has_indexed_writes_ = true;
  ExtendBounds(removed_deadlines_, old_deadline);
  ExtendBounds(added_deadlines_, new_deadline);
  KeySpaceView by_field(transaction_, index_key_, KeySpaceId::kFieldDeadlines);
  KeySpaceView by_deadline(transaction_, index_key_, KeySpaceId::kByDeadline);
  const range::FieldKey key(name);
  if (old_deadline != kNoExpiry) by_deadline.Remove(range::DeadlineKey(old_deadline, name).view());
  if (new_deadline == kNoExpiry) return by_field.Remove(key.view());
  std::string value;
  AppendFixed(value, new_deadline);
  old_deadline != kNoExpiry ? by_field.Update(key.view(), value)
                            : by_field.Insert(key.view(), value);
  by_deadline.Insert(range::DeadlineKey(new_deadline, name).view());
}

Task<Result<DeadlineBounds>> Collection::ComputeDeadlineBounds() {
  if (!is_indexed()) co_return inline_members_.ComputeDeadlineBounds();
  DeadlineBounds bounds;
  const KeySpaceView deadlines(transaction_, index_key_, KeySpaceId::kByDeadline);
  const auto read_deadline = [&](uint64_t rank, UnixMillis& output) -> Task<Status> {
    const auto decode = [&](std::string_view key, std::string_view /*value*/) {
      output = range::DeadlineKey::DecodeExpiry(key);
      return true;
    };
    co_return co_await deadlines.ScanRanks({rank, rank + 1}, Direction::kAscending, decode);
  };
  const uint64_t count = deadlines.CountKeys();
  if (count == 0) co_return bounds;
  // A seek by rank costs more than the rest of the command. A bound follows from the stored one
  // unless a field with that deadline has lost it.
  const FieldDeadlines& stored = stored_info_.field_deadlines;
  const bool has_stored_bounds = !stored.empty() && stored_info_.collection == info_.collection;
  bounds.earliest = FindEarlier(stored.earliest, added_deadlines_.earliest);
  if (!has_stored_bounds ||
      FindEarlier(removed_deadlines_.earliest, bounds.earliest) == removed_deadlines_.earliest) {
    CO_RETURN_IF_ERROR(co_await read_deadline(0, bounds.earliest));
  }
  CO_ASSIGN_OR_RETURN(const uint64_t field_count, co_await CountMembers());
  if (count < field_count) co_return bounds;
  bounds.latest = std::max(stored_info_.expiry, added_deadlines_.latest);
  // The stored expiry is the last field's unless it is the key's own.
  if (!has_stored_bounds || stored_info_.expiry == stored.key_deadline ||
      removed_deadlines_.latest >= bounds.latest) {
    CO_RETURN_IF_ERROR(co_await read_deadline(count - 1, bounds.latest));
  }
  co_return bounds;
}

Task<Status> Collection::SaveWithDeadlines() {
  if (!is_key_modified_ && !has_indexed_writes_ && !has_indexed_removals_) co_return {};
  CO_RETURN_IF_ERROR(transaction_.CheckCanCommit());
  CO_ASSIGN_OR_RETURN(const uint64_t field_count, co_await CountMembers());
  CO_ASSIGN_OR_RETURN(const DeadlineBounds bounds, co_await ComputeDeadlineBounds());
  KeyInfo info{info_.type, FindEarlier(info_.expiry, bounds.latest), info_.collection};
  if (bounds.earliest != kNoExpiry) info.field_deadlines = {bounds.earliest, info_.expiry};
  if (field_count == 0) {
    transaction_.DeleteIfPresent(key_);
    // A write after Open creates the key anew.
    info = info_ = {.type = info_.type};
    inline_members_.Clear();
  } else if (is_key_modified_ || info != stored_info_) {
    transaction_.Put(key_, info, is_indexed() ? std::string_view() : inline_members_.encoded());
  }
  stored_info_ = info;
  has_deadlines_ = !info.field_deadlines.empty();
  added_deadlines_ = removed_deadlines_ = {};
  is_key_modified_ = has_indexed_writes_ = has_indexed_removals_ = false;
  co_return {};
}

}  // namespace pinkv
