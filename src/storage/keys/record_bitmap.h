// A set of key records in a sliding range of the log: one bit per kMinKeyRecordBytes addresses.
#pragma once

#include <bitset>
#include <memory>
#include <vector>

#include "storage/log/record.h"

namespace pinkv {

class RecordBitmap {
 public:
  explicit RecordBitmap(LogAddress begin) : first_page_(begin.value / kAddressesPerPage) {}

  void Insert(LogAddress address) {
    const size_t index = GetPageIndex(address);
    if (index >= pages_.size()) pages_.resize(index + 1);
    if (!pages_[index]) pages_[index] = std::make_unique<Page>();
    (*pages_[index])[GetBitIndex(address)] = true;
  }

  // Requires Contains(address). Takes effect at the latest in CompleteErasures, where the cache
  // misses of many erasures overlap.
  void QueueErasure(LogAddress address) {
    if (queued_erasures_.size() == kMaxQueuedErasures) CompleteErasures();
    queued_erasures_.push_back(address);
  }

  void CompleteErasures() {
    for (const LogAddress address : queued_erasures_) {
      (*pages_[GetPageIndex(address)])[GetBitIndex(address)] = false;
    }
    queued_erasures_.clear();
  }

  bool Contains(LogAddress address) const {
    const size_t index = GetPageIndex(address);
    return index < pages_.size() && pages_[index] && (*pages_[index])[GetBitIndex(address)];
  }

  // A bitmap that agrees with this one in [begin, end), for use by another thread.
  RecordBitmap CopyRange(LogAddress begin, LogAddress end) const {
    RecordBitmap copy(begin);
    const size_t end_index = std::min(GetPageIndex(end) + 1, pages_.size());
    for (size_t index = GetPageIndex(begin); index < end_index; ++index) {
      copy.pages_.push_back(pages_[index] ? std::make_unique<Page>(*pages_[index]) : nullptr);
    }
    return copy;
  }

  // No later call names an address before `address`.
  void ReleaseBefore(LogAddress address) {
    const size_t count = GetPageIndex(address);
    pages_.erase(pages_.begin(),
                 std::ranges::next(pages_.begin(), static_cast<ptrdiff_t>(count), pages_.end()));
    first_page_ += count;
  }

  uint64_t GetMemoryBytes() const { return pages_.size() * sizeof(Page); }

 private:
  static constexpr uint64_t kAddressesPerPage = 2 * kMiB;
  static constexpr size_t kMaxQueuedErasures = 128;
  using Page = std::bitset<kAddressesPerPage / kMinKeyRecordBytes>;

  size_t GetPageIndex(LogAddress address) const {
    return address.value / kAddressesPerPage - first_page_;
  }
  static size_t GetBitIndex(LogAddress address) {
    return address.value % kAddressesPerPage / kMinKeyRecordBytes;
  }

  uint64_t first_page_;
  std::vector<std::unique_ptr<Page>> pages_;
  std::vector<LogAddress> queued_erasures_;
};

}  // namespace pinkv
