#include "server/connection/request_batch.h"

#include <algorithm>

#include "base/memory_block.h"
#include "runtime/async/page_release.h"
#include "server/commands/errors.h"

namespace pinkv {
namespace {

// More than the cache misses that a core can have outstanding, and small enough for the L1 cache.
constexpr size_t kMaxBatchRequestCount = 32;
constexpr size_t kMaxLookupCount = 128;
constexpr size_t kMaxRetainedArgumentCount = 4096;
constexpr size_t kMaxPooledArgumentCount = 256;
constexpr size_t kMaxPooledListCount = 256;
constexpr RequestLimits kRestrictedLimits{
    .max_argument_count = 10, .max_bulk_bytes = 16 * kKiB, .max_request_bytes = 32 * kKiB};

constexpr RequestLimits kLimits{.max_immediate_argument_count = kMaxSmallRequestArgumentCount};
// The Key, and what a command or its transaction holds for it.
constexpr size_t kBytesPerKey = 2 * sizeof(Key);
constexpr size_t kArgumentsPerStep = 16384;
// Computing a key's slot and digest takes a few nanoseconds per byte.
constexpr size_t kKeyBytesPerStep = 64 * kKiB;
constexpr size_t kKeyOverheadBytes = 32;
constexpr size_t kMaxServerCommandBytes = kMiB;

Status CheckArgumentLimits(const Command& command, Arguments arguments, size_t key_count) {
  if (command.HasFlag(CommandTrait::kVariadic)) return {};
  // Each key may have a value or a weight.
  const bool has_pairs = command.keys.step == 2 || command.keys.count_index != 0;
  const size_t operand_count = std::min(arguments.size(), key_count * (has_pairs ? 2 : 1));
  if (const Status status = CheckOptionCount(arguments.size() - operand_count); !status) {
    return ConvertToReply(status.error());
  }
  if (command.handler != nullptr || command.HasFlag(CommandTrait::kLongArguments)) return {};
  size_t byte_count = 0;
  for (const std::string_view argument : arguments) byte_count += argument.size();
  if (byte_count <= kMaxServerCommandBytes) return {};
  return MakeUserError(fmt::format("ERR the arguments of '{}' exceed the limit of {} bytes",
                                   command.name, kMaxServerCommandBytes));
}

}  // namespace

Status RequestList::AddRequest(const CommandTable& table, Store* store) {
  const Arguments arguments = GetNewArguments();
  if (arguments.empty()) return {};
  ASSIGN_OR_RETURN(const Command* command, table.Resolve(arguments));
  ASSIGN_OR_RETURN(const KeyNames names, KeyNames::Find(*command, arguments));
  Entry entry = CreateEntry(*command);
  for (size_t index = 0; index < names.size(); ++index) {
    RETURN_IF_ERROR(AddKey(entry, names[index], store));
  }
  AddEntry(entry);
  return {};
}

Task<Status> RequestList::AddLargeRequest(Executor& executor, const CommandTable& table,
                                          Store* store, MemoryReservation* reservation) {
  const Arguments arguments = GetNewArguments();
  CO_ASSIGN_OR_RETURN(const Command* command, table.Resolve(arguments));
  CO_ASSIGN_OR_RETURN(const KeyNames names, KeyNames::Find(*command, arguments));
  CO_RETURN_IF_ERROR(CheckArgumentLimits(*command, arguments, names.size()));
  const size_t size_bytes = arguments.size_bytes() + names.size() * kBytesPerKey;
  if (reservation != nullptr && !reservation->TryResize(size_bytes)) {
    co_return reservation->MakeRetryableError("ERR request");
  }
  if (names.size() > keys_.size()) keys_.reserve(keys_.size() + names.size());
  Entry entry = CreateEntry(*command);
  size_t step_bytes = 0;
  for (size_t index = 0; index < names.size(); ++index) {
    CO_RETURN_IF_ERROR(AddKey(entry, names[index], store));
    step_bytes += names[index].size() + kKeyOverheadBytes;
    if (step_bytes < kKeyBytesPerStep) continue;
    step_bytes = 0;
    co_await executor.Yield();
  }
  AddEntry(entry);
  co_return {};
}

inline Status RequestList::AddKey(Entry& entry, std::string_view name, Store* store) {
  if (name.size() > kMaxKeyBytes) [[unlikely]]
    return ConvertToReply(CheckKeySize(name).error());
  const SlotId slot = ComputeSlot(name);
  if (entry.key_count > 0 && slot != entry.slot) [[unlikely]]
    return MakeError(ErrorCode::kInvalidArgument, kCrossSlotError);
  entry.slot = slot;
  ++entry.key_count;
  keys_.push_back(store != nullptr ? PrepareKey(*store, slot, name) : Key{.name = name});
  if (lookups_.size() < kMaxLookupCount) {
    lookups_.push_back({keys_.back().digest, slot, entry.command->reads_values});
  }
  return {};
}

inline void RequestList::AddEntry(const Entry& entry) {
  entries_.push_back(entry);
  const Command& command = *entry.command;
  has_time_dependent_write_ |= command.handler != nullptr
                                   ? NeedsClockCheck(command, GetNewArguments(), entry.key_count)
                                   : command.HasFlag(CommandFlag::kWrite) ||
                                         command.HasFlag(CommandTrait::kConditionalWrite);
  assigned_argument_count_ = arguments_.size();
}

void RequestList::Clear() {
  if (arguments_.capacity() > kMaxRetainedArgumentCount) *this = {};
  entries_.clear();
  arguments_.clear();
  assigned_argument_count_ = 0;
  keys_.clear();
  lookups_.clear();
  has_time_dependent_write_ = false;
}

void RequestList::PrefetchStorage() const {
  __builtin_prefetch(entries_.data());
  PrefetchMemory(arguments_.data(), 0, 2 * kCacheLineBytes);
  __builtin_prefetch(keys_.data());
  __builtin_prefetch(lookups_.data());
}

void RequestList::Reserve(size_t argument_count) {
  arguments_.reserve(argument_count);
  entries_.reserve(argument_count);
  keys_.reserve(argument_count);
}

Task<> RequestList::ClearInSteps(Executor& executor) {
  co_await ReleasePagesInSteps(executor, std::as_bytes(std::span(entries_)));
  co_await ReleasePagesInSteps(executor, std::as_bytes(std::span(arguments_)));
  co_await ReleasePagesInSteps(executor, std::as_bytes(std::span(keys_)));
  Clear();
}

std::unique_ptr<RequestList> RequestListPool::AcquireList() {
  if (lists_.empty()) return std::make_unique<RequestList>();
  std::unique_ptr<RequestList> list = std::move(lists_.back());
  lists_.pop_back();
  if (!lists_.empty()) lists_.back()->PrefetchStorage();
  if (lists_.size() > 1) PrefetchMemory(lists_.end()[-2].get(), 0, sizeof(RequestList));
  return list;
}

void RequestListPool::ReleaseList(std::unique_ptr<RequestList> list) {
  const bool is_small = list->arguments().capacity() <= kMaxPooledArgumentCount;
  if (lists_.size() < (is_small ? kMaxPooledListCount : 1)) lists_.push_back(std::move(list));
}

void RequestBatch::SetRestricted(bool is_restricted) {
  is_restricted_ = is_restricted;
  parser_.set_limits(is_restricted ? kRestrictedLimits : kLimits);
}

size_t RequestBatch::Parse(std::string_view input, const CommandTable& table, Store* store) {
  requests_->Clear();
  rejection_.reset();
  size_t parsed_size = 0;
  // Empty requests count too, so that a stream of them cannot occupy the event loop.
  for (size_t count = 0; count < kMaxBatchRequestCount && parsed_size < input.size(); ++count) {
    const size_t argument_offset = requests_->arguments().size();
    Result<size_t> size = parser_.Parse(input.substr(parsed_size), requests_->arguments());
    if (!size) [[unlikely]] {
      rejection_ = {std::move(size.error().message), /*is_protocol_error=*/true, parser_.is_http()};
      break;
    }
    if (*size == 0) break;
    parsed_size += *size;
    const size_t argument_count = requests_->arguments().size();
    if (argument_count - argument_offset + parser_.deferred_argument_count() >
            kMaxSmallRequestArgumentCount ||
        *size > kMaxSmallRequestBytes) [[unlikely]] {
      has_large_request_ = true;
      break;
    }
    if (Status status = requests_->AddRequest(table, store); !status) [[unlikely]] {
      rejection_ = {std::move(status.error().message), /*is_protocol_error=*/false};
      break;
    }
    if (is_restricted_ || argument_count >= kMaxSmallRequestArgumentCount) break;
    // The next call of the parser would overwrite them.
    if (parser_.arguments_are_copied()) break;
  }
  return parsed_size;
}

Task<> RequestBatch::AddLargeRequest(Executor& executor, const CommandTable& table, Store* store,
                                     MemoryReservation& reservation) {
  std::vector<std::string_view>& arguments = requests_->arguments();
  const size_t argument_count = arguments.size() + parser_.deferred_argument_count();
  has_large_request_ = false;
  Status status;
  if (reservation.TryResize(argument_count * sizeof(std::string_view))) {
    arguments.reserve(argument_count);
    while (parser_.deferred_argument_count() > 0) {
      parser_.AppendDeferredArguments(kArgumentsPerStep, arguments);
      co_await executor.Yield();
    }
    status = co_await requests_->AddLargeRequest(executor, table, store, &reservation);
  } else {
    parser_ = {};
    status = reservation.MakeRetryableError("ERR request");
  }
  if (!status) rejection_ = {std::move(status.error().message), /*is_protocol_error=*/false};
}

}  // namespace pinkv
