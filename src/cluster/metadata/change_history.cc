#include "cluster/metadata/change_history.h"

#include <algorithm>

namespace pinkv {
namespace {

size_t GetSizeBytes(const MetadataEntry& entry) {
  return sizeof(entry) + entry.key.size() + (entry.value ? entry.value->size() : 0);
}

}  // namespace

void ChangeHistory::Reset(std::optional<Revision> revision) {
  start_revision_ = revision;
  entries_.clear();
  size_bytes_ = 0;
  changed_.NotifyAll();
}

void ChangeHistory::Append(std::span<const MetadataEntry> entries) {
  if (!start_revision_) return;
  for (const MetadataEntry& entry : entries)
    size_bytes_ += GetSizeBytes(entries_.emplace_back(entry));
  for (; size_bytes_ > kMaxSizeBytes; entries_.pop_front()) {
    size_bytes_ -= GetSizeBytes(entries_.front());
    start_revision_ = entries_.front().revision;
  }
  changed_.NotifyAll();
}

Task<Result<std::vector<MetadataEntry>>> ChangeHistory::WaitForChanges(Revision revision,
                                                                       Duration timeout) {
  if (start_revision_ && (entries_.empty() || entries_.back().revision <= revision))
    co_await changed_.WaitFor(timeout);
  if (!start_revision_ || revision < *start_revision_) {
    co_return MakeError(ErrorCode::kNotFound,
                        "this node does not have the changes after revision {}", revision);
  }
  co_return std::vector(std::ranges::upper_bound(entries_, revision, {}, &MetadataEntry::revision),
                        entries_.end());
}

}  // namespace pinkv
