#include "storage/retention/lease_budget.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace pinkv {
namespace {

// The bytes that remain once the released files are deleted.
uint64_t SumPinnedBytes(const LeaseUsage& usage) {
  uint64_t pinned_bytes = usage.residual_bytes;
  for (const LeaseClaim& claim : usage.claims) pinned_bytes += claim.pinned_bytes;
  return pinned_bytes;
}

}  // namespace

bool LeaseClaim::HasPriorityOver(const LeaseClaim& other) const {
  return std::tuple(!is_voter, is_stalled, !is_repair, start_time, key) <
         std::tuple(!other.is_voter, other.is_stalled, !other.is_repair, other.start_time,
                    other.key);
}

LeaseBudget::Account::Account(LeaseBudget& budget, std::function<void()> wake)
    : budget_(budget), wake_(std::move(wake)) {
  const std::scoped_lock lock(budget_.mutex_);
  budget_.accounts_.push_back(this);
}

LeaseBudget::Account::~Account() {
  const std::scoped_lock lock(budget_.mutex_);
  std::erase(budget_.accounts_, this);
  if (!directory_.empty()) budget_.closed_copy_charges_[directory_] = charged_bytes_ + spare_bytes_;
}

void LeaseBudget::Account::Restore(std::string directory, uint64_t disk_bytes) {
  const std::scoped_lock lock(budget_.mutex_);
  directory_ = std::move(directory);
  budget_.closed_copy_charges_.erase(directory_);
  budget_.expected_copies_.erase(directory_);
  charged_bytes_ = disk_bytes;
}

bool LeaseBudget::Account::TryCharge(LeaseUsage usage) {
  const std::scoped_lock lock(budget_.mutex_);
  usage_ = std::move(usage);
  if (!CanCharge(usage_.disk_bytes)) return false;
  charged_bytes_ = usage_.disk_bytes;
  return true;
}

uint64_t LeaseBudget::Account::GetChargedBytes() const {
  const std::scoped_lock lock(budget_.mutex_);
  return charged_bytes_;
}

bool LeaseBudget::Account::CanChargeClaims() const {
  const std::scoped_lock lock(budget_.mutex_);
  return CanCharge(SumPinnedBytes(usage_));
}

bool LeaseBudget::Account::CanCharge(uint64_t disk_bytes) const {
  if (disk_bytes <= charged_bytes_) return true;
  uint64_t room_bytes = budget_.cap_bytes_;
  for (const auto& [directory, max_bytes] : budget_.expected_copies_) {
    room_bytes -= std::min(room_bytes, max_bytes);
  }
  return budget_.SumChargesAndReservations() - charged_bytes_ + disk_bytes <= room_bytes;
}

std::optional<LeaseKey> LeaseBudget::Account::FindVictim() const {
  const std::scoped_lock lock(budget_.mutex_);
  const Victim victim = budget_.SelectVictim();
  return victim.account == this ? std::optional(victim.claim->key) : std::nullopt;
}

Status LeaseBudget::Account::TryAdmit(LeaseClaim claim) {
  const std::scoped_lock lock(budget_.mutex_);
  std::erase_if(usage_.claims, [&](const LeaseClaim& other) { return other.key == claim.key; });
  uint64_t required_bytes = claim.projected_bytes;
  size_t predecessor_count = 0;
  for (const Account* account : budget_.accounts_) {
    for (const LeaseClaim& other : account->usage_.claims) {
      if (other.is_stalled || other.is_idle || (other.is_queued && !other.HasPriorityOver(claim)))
        continue;
      // A migration can wait for the voter that this repair replaces.
      if (claim.is_repair && !other.is_repair) continue;
      required_bytes += std::max(other.pinned_bytes, other.projected_bytes);
      if (other.key.is_checkpoint_lease) ++predecessor_count;
    }
  }
  claim.is_queued = predecessor_count > 0 && required_bytes > budget_.limit_bytes_;
  usage_.claims.push_back(claim);
  if (!claim.is_queued) return {};
  return MakeError(ErrorCode::kLimitExceeded,
                   "queued behind {} transfers: starting now needs a lease cap of {} bytes, and "
                   "{}",
                   predecessor_count, required_bytes, budget_.FormatLimit());
}

uint64_t LeaseBudget::Account::ReserveSpareBytes(uint64_t byte_count) {
  const std::scoped_lock lock(budget_.mutex_);
  uint64_t used_bytes = budget_.SumChargesAndReservations() - spare_bytes_;
  // A refused charge counts too, because it waits for these bytes.
  for (const Account* account : budget_.accounts_) {
    const uint64_t disk_bytes = account->usage_.disk_bytes;
    used_bytes += disk_bytes - std::min(disk_bytes, account->charged_bytes_);
  }
  const uint64_t limit_bytes = budget_.expected_copies_.empty() ? budget_.cap_bytes_ / 2 : 0;
  byte_count = std::min(byte_count, limit_bytes - std::min(limit_bytes, used_bytes));
  spare_bytes_ = std::max(spare_bytes_, byte_count);
  return byte_count;
}

void LeaseBudget::Account::LowerSpareReservation(uint64_t byte_count) {
  const std::scoped_lock lock(budget_.mutex_);
  spare_bytes_ = std::min(spare_bytes_, byte_count);
}

uint64_t LeaseBudget::GetCapBytes() const {
  const std::scoped_lock lock(mutex_);
  return cap_bytes_;
}

void LeaseBudget::SetCapBytes(uint64_t cap_bytes) {
  const std::scoped_lock lock(mutex_);
  cap_bytes_ = cap_bytes;
  UpdateLimit();
}

void LeaseBudget::SetDiskLimitBytes(uint64_t limit_bytes) {
  const std::scoped_lock lock(mutex_);
  const bool had_room = std::exchange(disk_limit_bytes_, limit_bytes) > 0;
  UpdateLimit();
  // A copy may not have charged its latest garbage yet.
  if (had_room && limit_bytes == 0) {
    for (const Account* account : accounts_) account->wake_();
  }
}

void LeaseBudget::UpdateLimit() {
  limit_bytes_ = std::min(cap_bytes_, disk_limit_bytes_);
  is_over_limit_ = SumOpenCharges() > limit_bytes_;
  if (is_over_limit_) WakeAccountsWithSpace();
}

uint64_t LeaseBudget::GetRevocableBytes() const {
  const std::scoped_lock lock(mutex_);
  return SumOpenCharges();
}

uint64_t LeaseBudget::GetLimitBytes() const {
  const std::scoped_lock lock(mutex_);
  return limit_bytes_;
}

std::string LeaseBudget::DescribeLimit() const {
  const std::scoped_lock lock(mutex_);
  return FormatLimit();
}

uint64_t LeaseBudget::GetPinnedBytes() const {
  const std::scoped_lock lock(mutex_);
  return SumCharges();
}

void LeaseBudget::ExpectCopy(const std::string& directory) {
  const std::scoped_lock lock(mutex_);
  expected_copies_.emplace(directory, UINT64_MAX);
}

void LeaseBudget::BoundExpectedCharge(const std::string& directory, uint64_t max_bytes) {
  const std::scoped_lock lock(mutex_);
  const auto copy = expected_copies_.find(directory);
  if (copy != expected_copies_.end()) copy->second = max_bytes;
}

void LeaseBudget::ForgetCopy(const std::string& directory) {
  const std::scoped_lock lock(mutex_);
  closed_copy_charges_.erase(directory);
  expected_copies_.erase(directory);
}

void LeaseBudget::RequestSpace() {
  const std::scoped_lock lock(mutex_);
  WakeAccountsWithSpace();
}

std::string LeaseBudget::FormatLimit() const {
  if (limit_bytes_ == cap_bytes_) return fmt::format("lease-cap is {}", cap_bytes_);
  return fmt::format("lease-cap is {}, of which the free disk space allows {}", cap_bytes_,
                     limit_bytes_);
}

void LeaseBudget::WakeAccountsWithSpace() const {
  const Victim victim = SelectVictim();
  for (const Account* account : accounts_) {
    if (account == victim.account || account->spare_bytes_ > 0 ||
        account->usage_.disk_bytes > SumPinnedBytes(account->usage_)) {
      account->wake_();
    }
  }
}

size_t LeaseBudget::CountOpenCopies() const {
  const std::scoped_lock lock(mutex_);
  // A copy allocates its first log segment while the node's other copies are still opening.
  return accounts_.size() + expected_copies_.size();
}

uint64_t LeaseBudget::SumOpenCharges() const {
  uint64_t charged_bytes = 0;
  for (const Account* account : accounts_) charged_bytes += account->charged_bytes_;
  return charged_bytes;
}

uint64_t LeaseBudget::SumCharges() const {
  uint64_t charged_bytes = SumOpenCharges();
  for (const auto& [directory, charge] : closed_copy_charges_) charged_bytes += charge;
  return charged_bytes;
}

uint64_t LeaseBudget::SumChargesAndReservations() const {
  uint64_t byte_count = SumCharges();
  for (const Account* account : accounts_) byte_count += account->spare_bytes_;
  return byte_count;
}

LeaseBudget::Victim LeaseBudget::SelectVictim() const {
  Victim victim;
  uint64_t pinned_bytes = 0;
  uint64_t headroom_bytes = 0;
  uint64_t residual_bytes = 0;
  for (const Account* account : accounts_) {
    pinned_bytes += SumPinnedBytes(account->usage_);
    headroom_bytes += account->usage_.headroom_bytes;
    residual_bytes += account->usage_.residual_bytes;
    for (const LeaseClaim& claim : account->usage_.claims) {
      if (claim.pinned_bytes == 0) continue;
      if (victim.claim == nullptr || victim.claim->HasPriorityOver(claim)) {
        victim = {account, &claim};
      }
    }
  }
  // The leases of a closed copy cannot be revoked, so the others make room for them in a lower cap.
  const uint64_t charged_bytes = SumCharges();
  if (charged_bytes > cap_bytes_ && pinned_bytes + charged_bytes - SumOpenCharges() > cap_bytes_) {
    return victim;
  }
  // Residual bytes take no further disk space, and no revocation frees them.
  const bool exceeds_limit = pinned_bytes + headroom_bytes > cap_bytes_ ||
                             (is_over_limit_ && pinned_bytes - residual_bytes > limit_bytes_);
  return exceeds_limit ? victim : Victim{};
}

}  // namespace pinkv
