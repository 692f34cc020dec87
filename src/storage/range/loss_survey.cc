#include "storage/range/loss_survey.h"

namespace pinkv::range {
namespace {

// Bounds the memory of the members that a closed copy supplies for one interval.
constexpr uint64_t kMaxOutdatedBytes = 128 * kMiB;
constexpr uint64_t kMemberOverheadBytes = 96;

}  // namespace

Task<Result<bool>> LossSurvey::CanRestoreMembers() {
  CO_ASSIGN_OR_RETURN(
      const Comparison comparison,
      co_await Compare(std::bind_front(&RepairSource::FetchMembers, &repair_), /*max_bytes=*/0));
  co_return !comparison.missing.empty() || comparison.lost_count == 0;
}

// The closed copy has every lost member in its current version. Any further member for which this
// copy has no entry has been removed since, and the counts then differ. In a key space without
// values, a member that was removed and added again has no entry either, so that proof fails.
Task<Members> LossSurvey::FindOutdatedMembers(ChangePosition last_change) {
  if (!last_change.is_known() || !HasValues(lost_.space_id)) co_return {};
  const auto fetch = [&](MemberInterval interval) {
    return repair_.FetchOutdatedMembers(std::move(interval), last_change);
  };
  Result<Comparison> comparison = co_await Compare(fetch, kMaxOutdatedBytes);
  if (!comparison || !comparison->is_whole ||
      comparison->lost_count != std::ssize(comparison->missing)) {
    co_return {};
  }
  co_return std::move(comparison->missing);
}

Task<Result<LossSurvey::Comparison>> LossSurvey::Compare(
    std::function<Task<Result<MemberPage>>(MemberInterval)> fetch, uint64_t max_bytes) {
  Comparison comparison;
  uint64_t byte_count = 0;
  for (MemberInterval remaining = lost_; byte_count <= max_bytes && !comparison.is_whole;) {
    CO_ASSIGN_OR_RETURN(MemberPage other, co_await fetch(remaining));
    LayerPage own = co_await read_layers_(other.interval);
    if (own.damage || !own.lost) {
      co_return MakeError(ErrorCode::kUnavailable, "slot {} is being repaired", lost_.slot);
    }
    // The weights of the interval sum to its number of members.
    comparison.lost_count += std::ssize(own.filler_keys);
    for (const auto& [key, sum] : own.entries) {
      comparison.lost_count += sum.weight - int{!sum.is_removal};
    }
    for (auto& [key, value] : other.members) {
      if (!own.interval.Contains(key) || own.entries.contains(key)) continue;
      byte_count += kMemberOverheadBytes + key.size() + value.size();
      comparison.missing.emplace(key, std::move(value));
    }
    comparison.is_whole = own.interval.end == remaining.end;
    if (!comparison.is_whole) remaining.begin = std::move(*own.interval.end);
  }
  co_return comparison;
}

}  // namespace pinkv::range
