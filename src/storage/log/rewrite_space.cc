#include "storage/log/rewrite_space.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "storage/retention/lease_budget.h"

namespace pinkv {
namespace {

// A copy keeps up to four log segments, so those of all copies take at most half of the free space.
constexpr uint64_t kLogStepDivisor = 8;
constexpr uint64_t kMinLogStepBytes = 32 * kKiB;

size_t CountCopies(const StorageContext& context) {
  return context.disk_budget == nullptr ? 1 : context.disk_budget->CountOpenCopies();
}

}  // namespace

uint64_t ComputeLogStepBytes(const StorageContext& context, uint64_t free_bytes) {
  const size_t copy_count = CountCopies(context);
  if (copy_count <= 1) return context.segment_size_bytes;
  // Only segments of equal size are recycled, so the result must change rarely.
  const uint64_t step_bytes = std::bit_floor(free_bytes / kLogStepDivisor / copy_count);
  return std::min(std::max(step_bytes, kMinLogStepBytes), context.segment_size_bytes);
}

Task<uint64_t> MeasureLogStepBytes(StorageContext& context) {
  if (context.disk_pressure == DiskPressure::kLow || CountCopies(context) <= 1) {
    co_return context.segment_size_bytes;
  }
  const Result<uint64_t> free_bytes =
      co_await context.runtime.file_system().GetFreeBytes(context.files.directory());
  co_return ComputeLogStepBytes(context, free_bytes.value_or(UINT64_MAX));
}

Task<uint64_t> MeasureRewriteSpace(StorageContext& context) {
  if (context.disk_pressure == DiskPressure::kLow) co_return UINT64_MAX;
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
