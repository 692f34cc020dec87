#include "server/commands/editable_string.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

namespace pinkv {
namespace {

// A patch that exceeds both this size and this fraction of the string logs the whole string.
constexpr uint64_t kMinRewritingPatchBytes = 16 * kKiB;
constexpr uint64_t kRewritingPatchDivisor = 8;

}  // namespace

Task<Result<EditableString>> OpenString(CommandContext& context, const Key& key) {
  Transaction& transaction = context.transaction;
  if (const auto info = transaction.Find(key); info && info->IsPagedString()) {
    CO_ASSIGN_OR_RETURN(const auto pages,
                        co_await PagedString::Open(transaction, info->collection));
    co_return EditableString{&key, {.expiry = info->expiry}, pages};
  }
  CO_ASSIGN_OR_RETURN(const auto whole, co_await ReadString(transaction, key));
  co_return EditableString{.key = &key, .whole = whole};
}

Task<Result<std::string>> ReadStringPart(EditableString& string, uint64_t offset,
                                         size_t byte_count) {
  std::string part(byte_count, '\0');
  if (offset >= string.size()) co_return part;
  const size_t stored_count = std::min(byte_count, string.size() - offset);
  if (string.pages) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await string.pages->Read(offset, stored_count));
    bytes.view().copy(part.data(), stored_count);
  } else {
    string.whole.value->copy(part.data(), stored_count, offset);
  }
  co_return part;
}

Task<Status> VisitStringPart(CommandContext& context, EditableString string, uint64_t offset,
                             uint64_t byte_count, StringVisitor visit) {
  if (!string.pages) {
    uint64_t next_offset = offset;
    const auto visit_part = [&](std::string_view part) {
      return visit(std::exchange(next_offset, next_offset + part.size()), part);
    };
    co_return co_await VisitValueInSteps(context, *string.key, string.whole.value.value_or(""),
                                         offset, byte_count, visit_part);
  }
  // A search often ends in its first page.
  uint64_t step_bytes = PagedString::kPageBytes;
  for (const uint64_t end = offset + byte_count; offset < end;) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes,
                        co_await string.pages->Read(offset, std::min(step_bytes, end - offset)));
    if (!visit(offset, bytes.view())) break;
    offset += bytes.size();
    step_bytes = std::min(4 * step_bytes, kBytesPerStep);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(bytes.view())));
  }
  co_return {};
}

Task<Status> VisitStringPartInAnyOrder(CommandContext& context, EditableString string,
                                       uint64_t offset, uint64_t byte_count, StringVisitor visit) {
  if (!string.pages || !string.pages->PrefersScan(byte_count)) {
    co_return co_await VisitStringPart(context, string, offset, byte_count, visit);
  }
  constexpr uint64_t kPageBytes = PagedString::kPageBytes;
  const uint64_t end = offset + byte_count;
  const auto visit_overlap = [&](uint64_t bytes_offset, std::string_view bytes) {
    const uint64_t begin = std::max(bytes_offset, offset);
    if (begin >= std::min(bytes_offset + bytes.size(), end)) return;
    visit(begin, bytes.substr(begin - bytes_offset, end - begin));
  };
  std::vector<uint16_t> page_sizes(string.size() / kPageBytes + 1);
  const auto visit_page = [&](uint64_t page_offset, std::string_view page) {
    page_sizes.at(page_offset / kPageBytes) = page.size();
    visit_overlap(page_offset, page);
  };
  CO_RETURN_IF_ERROR(co_await string.pages->ScanPages(visit_page));
  static constexpr std::array<char, kPageBytes> kZeros{};
  for (uint64_t index = offset / kPageBytes; index * kPageBytes < end; ++index) {
    const uint64_t page_size = page_sizes[index];
    visit_overlap(index * kPageBytes + page_size, {kZeros.data(), kPageBytes - page_size});
    if ((index + 1) % (kBytesPerStep / kPageBytes) != 0) continue;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, kIterationsPerYield));
  }
  co_return context.transaction.CheckCanCommit();
}

Status CheckStringSize(uint64_t size) {
  if (size <= kMaxValueBytes) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "string exceeds maximum allowed size (proto-max-bulk-len)");
}

Task<Status> PatchString(CommandContext& context, EditableString string, uint64_t offset,
                         std::string_view patch) {
  Transaction& transaction = context.transaction;
  const Key& key = *string.key;
  const uint64_t size = std::max(string.size(), offset + patch.size());
  CO_RETURN_IF_ERROR(CheckStringSize(size));
  KeyInfo info{.expiry = string.whole.expiry};
  std::string_view old_value = string.whole.value.value_or("");
  if (patch.size() > std::max(kMinRewritingPatchBytes, size / kRewritingPatchDivisor) ||
      (!string.pages && size <= transaction.max_unpaged_string_bytes())) {
    if (string.pages) {
      CO_ASSIGN_OR_RETURN(old_value, co_await transaction.ReadValue(key));
    }
    std::string value;
    value.reserve(size);
    value.append(old_value).resize(size);
    patch.copy(value.data() + offset, patch.size());
    transaction.Put(key, info, value);
    co_return {};
  }
  // An empty APPEND changes no page, but counts as a write for WATCH.
  const bool puts_key = !string.pages || patch.empty();
  if (!string.pages) {
    CO_ASSIGN_OR_RETURN(string.pages,
                        co_await PagedString::Create(transaction, std::string(old_value)));
    transaction.runtime().ReachProbe("store.string_paged");
  }
  info.collection = string.pages->collection();
  if (puts_key) transaction.Put(key, info, {});
  co_return co_await string.pages->Write(offset, patch);
}

}  // namespace pinkv
