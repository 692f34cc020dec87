#include "log/rewrite_space.h"

#include <algorithm>

#include "base/check.h"
#include "retention/lease_budget.h"

namespace pinkv {

Task<uint64_t> MeasureRewriteSpace(StorageContext& context) {
  if (context.is_disk_space_ample) co_return UINT64_MAX;
  const Result<uint64_t> free_bytes =
      co_await context.runtime.file_system().GetFreeBytes(context.files.directory());
  if (!free_bytes) co_return UINT64_MAX;
  if (context.compute_rewrite_limit) co_return context.compute_rewrite_limit(*free_bytes);
  co_return *free_bytes - std::min(*free_bytes, kReservedSegmentCount * context.segment_size_bytes);
}

RewriteReservation::RewriteReservation(const StorageContext& context, uint64_t byte_count)
    : budget_(context.disk_budget), byte_count_(byte_count) {
  if (budget_ != nullptr) PINKV_CHECK(budget_->ReserveStagingBytes(byte_count, UINT64_MAX));
}

RewriteReservation::~RewriteReservation() {
  if (budget_ != nullptr) budget_->ReleaseStagingBytes(byte_count_);
}

}  // namespace pinkv
