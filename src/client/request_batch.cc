#include "client/request_batch.h"

namespace pinkv {

// More than the cache misses that a core can have outstanding, and small enough for the L1 cache.
constexpr size_t kMaxBatchRequestCount = 32;
constexpr size_t kMaxLookupCount = 128;
constexpr size_t kMinPrefetchedSeriesLength = 3;
constexpr size_t kMaxRetainedArgumentCount = 4096;
constexpr RequestLimits kRestrictedLimits{
    .max_argument_count = 10, .max_bulk_bytes = 16 * kKiB, .max_request_bytes = 32 * kKiB};

Status RequestList::AddRequest(const CommandTable& table, Store* store) {
  const Arguments arguments = Arguments(arguments_).subspan(assigned_argument_count_);
  if (arguments.empty()) return {};
  ASSIGN_OR_RETURN(const Command* command, table.Resolve(arguments));
  key_names_.clear();
  RETURN_IF_ERROR(AppendKeyNames(*command, arguments, key_names_));
  const SlotId slot = key_names_.empty() ? SlotId{} : ComputeSlot(key_names_.front());
  for (size_t index = 1; index < key_names_.size(); ++index) {
    if (ComputeSlot(key_names_[index]) != slot) {
      return MakeError(ErrorCode::kInvalidArgument, kCrossSlotError);
    }
  }
  entries_.push_back(
      {command, assigned_argument_count_, arguments.size(), keys_.size(), key_names_.size(), slot});
  assigned_argument_count_ = arguments_.size();
  for (const std::string_view name : key_names_) {
    keys_.push_back(store != nullptr ? PrepareKey(*store, slot, name) : Key{.name = name});
    if (lookups_.size() < kMaxLookupCount) {
      lookups_.push_back({keys_.back().digest, slot, command->reads_values});
    }
  }
  return {};
}

void RequestList::PrefetchMembers(Store& store) const {
  MemberLookups lookups;
  const Entry* first = nullptr;
  const auto finish_series = [&] {
    if (lookups.size() >= kMinPrefetchedSeriesLength)
      store.PrefetchMembers(first->slot, keys_[first->key_offset].digest, lookups);
    lookups.clear();
  };
  for (const Entry& entry : entries_) {
    const MemberAccess access = entry.command->member_access;
    if (access.argument_index == 0) continue;
    if (first == nullptr || keys_[first->key_offset].digest != keys_[entry.key_offset].digest ||
        lookups.size() == lookups.capacity()) {
      finish_series();
      first = &entry;
    }
    lookups.push_back(
        {arguments_[entry.argument_offset + access.argument_index], access.reads_rank});
  }
  finish_series();
}

void RequestList::Clear() {
  if (arguments_.capacity() > kMaxRetainedArgumentCount) *this = {};
  entries_.clear();
  arguments_.clear();
  assigned_argument_count_ = 0;
  keys_.clear();
  lookups_.clear();
}

void RequestBatch::SetRestricted(bool is_restricted) {
  is_restricted_ = is_restricted;
  parser_.set_limits(is_restricted ? kRestrictedLimits : RequestLimits{});
}

size_t RequestBatch::Parse(std::string_view input, const CommandTable& table, Store* store) {
  requests_.Clear();
  rejection_.reset();
  size_t parsed_size = 0;
  // Empty requests count too, so that a stream of them cannot occupy the event loop.
  for (size_t count = 0; count < kMaxBatchRequestCount && parsed_size < input.size(); ++count) {
    Result<size_t> size = parser_.Parse(input.substr(parsed_size), requests_.arguments());
    if (!size) [[unlikely]] {
      rejection_ = {std::move(size.error().message), /*is_protocol_error=*/true};
      break;
    }
    if (*size == 0) break;
    parsed_size += *size;
    if (Status status = requests_.AddRequest(table, store); !status) [[unlikely]] {
      rejection_ = {std::move(status.error().message), /*is_protocol_error=*/false};
      break;
    }
    if (is_restricted_) break;
    // The next call of the parser would overwrite them.
    if (parser_.arguments_are_copied()) break;
  }
  return parsed_size;
}

}  // namespace pinkv
