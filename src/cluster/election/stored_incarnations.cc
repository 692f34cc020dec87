#include "cluster/election/stored_incarnations.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/logging.h"
#include "base/serialization.h"

namespace pinkv {

constexpr uint32_t kIncarnationsFormatVersion = 1;

StoredIncarnations::StoredIncarnations(CopyContext& context, IncarnationTable& table)
    : context_(context),
      table_(table),
      file_(context.runtime, context.directory, "incarnations", kIncarnationsFormatVersion) {}

Task<Status> StoredIncarnations::Load() {
  const auto bytes = co_await file_.Read();
  if (bytes && *bytes) {
    CO_ASSIGN_OR_RETURN(content_, Decode<Content>(**bytes));
    table_.Merge(content_.newest);
  } else if (!bytes) {
    const ErrorCode code = bytes.error().code;
    if (code != ErrorCode::kCorruption && code != ErrorCode::kIo) {
      co_return std::unexpected(bytes.error());
    }
    LogWarning("{}: can no longer confirm other copies' orderly stops: {}", context_.GetName(),
               bytes.error());
    content_.has_lost_entries = true;
    // After a failure, the next start finds the same damage.
    (void)co_await StoreTable();
  }
  co_return {};
}

Task<Status> StoredIncarnations::StoreTable() {
  content_.newest = table_.newest();
  std::erase_if(content_.unregistered,
                [&](const auto& entry) { return !content_.newest.contains(entry.first); });
  std::string bytes = Encode(content_);
  // The sender repeats its request if the write outlasts its timeout.
  if (file_.durable_content() == bytes) co_return {};
  co_return co_await file_.Write(std::move(bytes));
}

void StoredIncarnations::AddUnregistered(CopyId copy, const Incarnation& incarnation) {
  std::vector<Incarnation>& incarnations = content_.unregistered[copy];
  if (std::ranges::binary_search(incarnations, incarnation)) return;
  incarnations.insert(std::ranges::upper_bound(incarnations, incarnation), incarnation);
  if (incarnations.size() > kMaxUnregisteredIncarnationCount) {
    incarnations.erase(incarnations.begin());
  }
}

Result<std::vector<Incarnation>> StoredIncarnations::ListUnregistered(CopyId copy) const {
  if (content_.has_lost_entries) {
    return MakeError(ErrorCode::kUnavailable, "the copy on {} has lost its stored incarnations",
                     context_.self.node);
  }
  const auto entry = content_.unregistered.find(copy);
  return entry == content_.unregistered.end() ? std::vector<Incarnation>{} : entry->second;
}

}  // namespace pinkv
