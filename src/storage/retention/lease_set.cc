#include "storage/retention/lease_set.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/checksum.h"
#include "base/logging.h"

namespace pinkv {
namespace {

constexpr Duration kHistoryExpiry = 10min;
constexpr uint64_t kMaxRepeatedRevocationCount = 3;
// The transfer's rate divided by the permitted write rate, in each step of a round of pacing.
constexpr std::array kWriteRateDivisors = {2, 4, 8, 8};
constexpr Duration kPacingRetryDelay = 10min;
// Garbage that earlier groups have deferred revokes the next leases at any write rate, until
// compaction has removed it.
constexpr Duration kGroupPacingDelay = 1min;
// A transfer that has sent no file data for this long paces no writer.
constexpr Duration kPacingIdleTimeout = 2s;
// Each attempt begins with a burst.
constexpr Duration kMinRateSampleDuration = 3s;

bool CanResume(const StoredCheckpointLease& lease, const CheckpointLeaseRequest& request) {
  const LogAddress cut = lease.checkpoint.cut_address;
  return !request.replaces_existing && cut >= request.minimum_cut && lease.slots == request.slots &&
         lease.log_address == (request.pins_log ? cut : kNoLeasedAddress);
}

uint64_t CountDiskBytes(const FileSet& files) {
  uint64_t disk_bytes = 0;
  for (const FileSetEntry& entry : files) {
    if (entry.file) disk_bytes += entry.file->data_file()->file().size();
  }
  return disk_bytes;
}

void Invalidate(CheckpointLeaseState& lease, std::string_view cause) {
  lease.owner = nullptr;
  lease.end_message =
      fmt::format("lease {:016x} of {:?} {}", lease.stored.id, lease.stored.holder, cause);
  lease.checkpoint = {};
  lease.invalidated.NotifyAll();
}

constexpr uint64_t kMinCursorLeaseId = ~uint64_t{UINT32_MAX};

bool IsCursorLease(CopyId member) { return member.value >= kMinCursorLeaseId; }

}  // namespace

LeaseSet::LeaseSet(Runtime& runtime, LeaseBudget& budget, RetainedLog& log, std::string directory,
                   std::function<void()> on_lease_ended)
    : runtime_(runtime),
      budget_(budget),
      log_(log),
      directory_(std::move(directory)),
      on_lease_ended_(std::move(on_lease_ended)) {}

LeaseSet::~LeaseSet() {
  for (const auto& [id, lease] : checkpoint_leases_) Invalidate(*lease, "is on a closed copy");
}

Result<CheckpointLease> LeaseSet::Acquire(const CheckpointLeaseRequest& request, bool is_repair,
                                          const Checkpoint& current, uint64_t file_churn_bytes,
                                          uint64_t log_churn_bytes, LeaseBudget::Account& account) {
  if (request.pins_log && !histories_.contains(request.id)) InheritHistory(request);
  RequestHistory& history = UpdateHistory(request.id);
  history.holder = request.holder;
  history.migrated_slots = request.pins_log ? request.slots : SlotSet();
  if (request.holder_incarnation == history.holder_incarnation &&
      request.attempt < history.attempt) {
    return MakeError(ErrorCode::kConflict, "attempt {} of lease {:016x} arrived after attempt {}",
                     request.attempt, request.id, history.attempt);
  }
  history.holder_incarnation = request.holder_incarnation;
  history.attempt = request.attempt;
  // A sync's slot groups share a history, and so do a migration's attempts. Revocations of other
  // slots say little about these.
  if (std::exchange(history.requested_slots, request.slots) != request.slots) {
    history.minimum_projected_bytes /= 2;
    history.min_remaining_bytes = UINT64_MAX;
    if (request.slots != SlotSet::All())
      history.next_pacing_time = runtime_.Now() + kGroupPacingDelay;
  }

  const auto existing = checkpoint_leases_.find(request.id);
  if (existing != checkpoint_leases_.end() && CanResume(existing->second->stored, request)) {
    runtime_.ReachProbe("lease.resumed");
    existing->second->is_repair = is_repair;
    return CheckpointLease(existing->second);
  }
  if (current.cut_address < request.minimum_cut) {
    return MakeError(ErrorCode::kUnavailable, "the checkpoint's cut {} is below minimum_cut {}",
                     current.cut_address, request.minimum_cut);
  }
  if (existing != checkpoint_leases_.end()) EndCheckpointLease(request.id, "was replaced");

  Checkpoint checkpoint{current.cut_address, current.metadata,
                        SelectSlots(current.files, request.slots)};
  const uint64_t disk_bytes = CountDiskBytes(checkpoint.files);
  // A recent revocation shows that leases keep more than one checkpoint's obsolete files.
  const bool had_revocation = std::ranges::any_of(
      histories_, [](const auto& entry) { return entry.second.minimum_projected_bytes > 0; });
  const uint64_t churn_bytes = std::min(disk_bytes, (had_revocation ? 2 : 1) * file_churn_bytes) +
                               (request.pins_log ? log_churn_bytes : 0);
  const LeaseClaim claim{.key = {true, request.id.value},
                         .is_queued = true,
                         .start_time = history.start_time,
                         .projected_bytes = std::max(churn_bytes, history.minimum_projected_bytes),
                         .is_repair = is_repair};
  if (const Status admitted = account.TryAdmit(claim); !admitted) {
    history.queued_claim = claim;
    runtime_.ReachProbe("lease.queued");
    return std::unexpected(admitted.error());
  }
  history.queued_claim.reset();

  LogInfo("{}: lease {:016x} of {:?} pins {} files ({} bytes) at address {}", directory_,
          request.id, request.holder, checkpoint.files.size(), disk_bytes, current.cut_address);
  is_dirty_ = true;
  StoredCheckpointLease stored{
      .id = request.id,
      .holder = request.holder,
      .slots = request.slots,
      .start_time = claim.start_time,
      .projected_bytes = claim.projected_bytes,
      .log_address = request.pins_log ? current.cut_address : kNoLeasedAddress,
      .checkpoint = DescribeCheckpoint(checkpoint)};
  const auto state = Insert(std::move(stored), std::move(checkpoint));
  state->is_repair = is_repair;
  return CheckpointLease(state);
}

void LeaseSet::InheritHistory(const CheckpointLeaseRequest& request) {
  const auto previous = std::ranges::find_if(histories_, [&](const auto& entry) {
    return entry.second.holder == request.holder && !checkpoint_leases_.contains(entry.first) &&
           !(entry.second.migrated_slots & request.slots).empty();
  });
  if (previous == histories_.end()) return;
  RequestHistory& history = histories_[request.id] = previous->second;
  history.attempt = 0;
  history.end_message.clear();
  previous->second.migrated_slots = {};
  previous->second.queued_claim.reset();
}

std::shared_ptr<CheckpointLeaseState> LeaseSet::Insert(StoredCheckpointLease stored,
                                                       Checkpoint checkpoint) {
  const LeaseId id = stored.id;
  UpdateHistory(id).start_time = stored.start_time;
  return checkpoint_leases_[id] = std::make_shared<CheckpointLeaseState>(
             CheckpointLeaseState{.owner = this,
                                  .stored = std::move(stored),
                                  .checkpoint = std::move(checkpoint),
                                  .progress_time = runtime_.Now(),
                                  .invalidated = Notifier(runtime_),
                                  .creation_time = runtime_.Now(),
                                  .transfer_time = runtime_.Now()});
}

void LeaseSet::RecordSentBytes(LeaseId id, uint64_t byte_count) {
  RequestHistory& history = histories_.at(id);
  const MonotonicTime now = runtime_.Now();
  // A queued transfer sends nothing, whatever its rate is.
  const Duration interval =
      std::min(now - std::exchange(history.send_time, now), kPacingIdleTimeout);
  if (history.sent_bytes > 0) history.send_duration += interval;
  history.sent_bytes += byte_count;
}

bool LeaseSet::IsPacing(const RequestHistory& history) const {
  return history.write_rate_limit && budget_.GetLimitBytes() <= history.max_paced_limit_bytes;
}

std::optional<uint64_t> LeaseSet::GetWriteRateLimit() const {
  std::optional<uint64_t> limit;
  for (const auto& [id, history] : histories_) {
    if (IsPacing(history) && runtime_.Now() - history.send_time < kPacingIdleTimeout) {
      limit = std::min(limit.value_or(UINT64_MAX), history.write_rate_limit.value());
    }
  }
  return limit;
}

Status LeaseSet::ReleaseFile(CheckpointLeaseState& lease, size_t file_index) {
  if (file_index >= lease.checkpoint.files.size()) {
    return MakeError(ErrorCode::kInvalidArgument, "file_index {} is not below the file count {}",
                     file_index, lease.checkpoint.files.size());
  }
  RecordProgress(lease);
  is_dirty_ |= lease.checkpoint.files[file_index].file != nullptr;
  lease.checkpoint.files[file_index].file = nullptr;
  lease.stored.checkpoint.files[file_index].id = {};
  return {};
}

Status LeaseSet::AdvanceLog(LeaseId id, LogAddress address) {
  const auto found = checkpoint_leases_.find(id);
  if (found == checkpoint_leases_.end()) {
    const auto history = histories_.find(id);
    if (history == histories_.end() || history->second.end_message.empty()) {
      return MakeError(ErrorCode::kAborted, "lease {:016x} does not exist", id);
    }
    return MakeError(ErrorCode::kAborted, "{}", history->second.end_message);
  }
  CheckpointLeaseState& lease = *found->second;
  lease.progress_time = runtime_.Now();
  if (address > lease.stored.log_address) RecordProgress(lease);
  lease.stored.log_address = std::max(lease.stored.log_address, address);
  return {};
}

void LeaseSet::Release(LeaseId id) {
  if (!checkpoint_leases_.contains(id)) return;
  EndCheckpointLease(id, "was released");
  histories_.at(id).migrated_slots = {};
  histories_.at(id).write_rate_limit.reset();
}

void LeaseSet::CountPublication() {
  for (const auto& [id, lease] : checkpoint_leases_) ++lease->published_checkpoint_count;
}

CopyId MakeCursorLeaseId(std::string_view name) {
  return {kMinCursorLeaseId + ComputeShortChecksum(name)};
}

void LeaseSet::SetLogLeases(std::vector<LogLease> leases, bool are_cursors) {
  const size_t removed_count = std::erase_if(log_leases_, [&](const auto& entry) {
    return IsCursorLease(entry.first) == are_cursors &&
           std::ranges::find(leases, entry.first, &LogLease::member) == leases.end();
  });
  is_dirty_ |= removed_count > 0;
  for (LogLease& lease : leases) {
    const auto [entry, is_new] = log_leases_.try_emplace(lease.member);
    LogLeaseState& state = entry->second;
    if (is_new) state.start_time = runtime_.GetUnixTime();
    if (is_new || lease.address != state.lease.address) state.progress_time = runtime_.Now();
    is_dirty_ |= is_new || lease.is_voter != state.lease.is_voter;
    const LogAddress previous_address = GetPinnedAddress(state);
    state.lease = std::move(lease);
    is_dirty_ |= GetPinnedAddress(state) < previous_address;
  }
}

std::vector<LogLease> LeaseSet::GetLogLeases() const {
  std::vector<LogLease> leases;
  leases.reserve(log_leases_.size());
  for (const auto& [member, state] : log_leases_) {
    if (!IsCursorLease(member)) leases.push_back(state.lease);
  }
  return leases;
}

void LeaseSet::ExpireIdleLeases(const ObsoleteData& obsolete) {
  const MonotonicTime now = runtime_.Now();
  for (auto next = checkpoint_leases_.begin(); next != checkpoint_leases_.end();) {
    const CheckpointLeaseState& lease = *(next++)->second;
    if (now - lease.progress_time >= budget_.timeouts().checkpoint_lease_expiry) {
      budget_.CountRevocation();
      runtime_.ReachProbe("lease.expired");
      EndCheckpointLease(lease.stored.id, fmt::format("expired after {} s without progress",
                                                      (now - lease.progress_time) / 1s));
    } else if (lease.stored.log_address < log_.GetFirstAddress()) {
      EndCheckpointLease(lease.stored.id, "was revoked: its log is unreadable");
    }
  }
  for (auto& [member, state] : log_leases_) {
    // On an idle shard there is no progress to make.
    if (state.lease.address >= obsolete.cut) state.progress_time = now;
  }
  std::erase_if(histories_, [&](const auto& entry) {
    return now - entry.second.update_time >= kHistoryExpiry &&
           !checkpoint_leases_.contains(entry.first);
  });
}

void LeaseSet::RevokeForCap(LeaseKey key, const ObsoleteData& obsolete) {
  const uint64_t pinned_bytes =
      CountPinnedBytes(key, obsolete) + obsolete.residual_bytes + obsolete.headroom_bytes;
  const bool fits_alone = pinned_bytes <= budget_.GetLimitBytes();
  const std::string cause = fmt::format(
      "was revoked: it needs a lease cap of at least {} bytes{}, and {}", pinned_bytes,
      fits_alone ? " beyond what the node's other leases keep" : "", budget_.DescribeLimit());
  budget_.CountRevocation();
  runtime_.ReachProbe("lease.revoked");
  if (!key.is_checkpoint_lease) {
    return RevokeLogLease(log_leases_.at(CopyId{key.id}), obsolete.cut, cause);
  }
  const CheckpointLeaseState& lease = *checkpoint_leases_.at(LeaseId{key.id});
  for (const FileSetEntry& entry : lease.checkpoint.files) {
    if (entry.file) entry.file->data_file()->EndDeferral();
  }
  if (lease.is_local) return EndCheckpointLease(LeaseId{key.id}, cause);
  RequestHistory& history = UpdateHistory(LeaseId{key.id});
  history.minimum_projected_bytes = std::max(history.minimum_projected_bytes, pinned_bytes);
  // A transfer that does not fit even alone must not block the queue forever.
  if (!fits_alone) history.start_time = runtime_.GetUnixTime();
  std::string message = cause + RecordRemainingBytes(lease, pinned_bytes);
  // Only a sync, which restores redundancy, may slow the writers. Its lease has its member's id.
  const bool is_sync = log_leases_.contains(CopyId{key.id});
  // A lease that fits alone only has to wait for the other leases.
  if (is_sync && !fits_alone && history.repeated_revocation_count >= kMaxRepeatedRevocationCount) {
    LowerWriteRateLimit(lease);
  }
  if (IsPacing(history)) {
    message += fmt::format(". The next attempt asks the primary to limit writes to {} bytes/s",
                           history.write_rate_limit.value());
  }
  EndCheckpointLease(LeaseId{key.id}, message);
}

void LeaseSet::LowerWriteRateLimit(const CheckpointLeaseState& lease) {
  RequestHistory& history = UpdateHistory(lease.stored.id);
  const MonotonicTime now = runtime_.Now();
  const bool was_suspended = history.write_rate_limit && !IsPacing(history);
  // Any higher cap suspends pacing. A limit that the free disk space sets varies, so it must
  // double.
  history.max_paced_limit_bytes = std::min(budget_.GetCapBytes(), 2 * budget_.GetLimitBytes());
  if (was_suspended) return;  // The current step has not failed.
  if (now < history.next_pacing_time || history.send_duration < kMinRateSampleDuration) return;
  if (history.pacing_step_count == kWriteRateDivisors.size()) {
    history.pacing_step_count = 0;
    history.write_rate_limit.reset();
    history.next_pacing_time = now + kPacingRetryDelay;
    return;
  }
  const double transfer_rate =
      static_cast<double>(history.sent_bytes) / ToFractionalSeconds(history.send_duration);
  history.write_rate_limit =
      static_cast<uint64_t>(transfer_rate / kWriteRateDivisors.at(history.pacing_step_count++));
  // The garbage of earlier writes still revokes the first attempts under the new limit.
  const std::chrono::duration<double> transfer_duration(
      static_cast<double>(CountDiskBytes(lease.checkpoint.files)) / transfer_rate);
  history.next_pacing_time = now + std::chrono::duration_cast<Duration>(transfer_duration / 4);
}

std::string LeaseSet::RecordRemainingBytes(const CheckpointLeaseState& lease,
                                           uint64_t pinned_bytes) {
  RequestHistory& history = UpdateHistory(lease.stored.id);
  const uint64_t remaining_bytes = CountDiskBytes(lease.checkpoint.files);
  if (remaining_bytes < history.min_remaining_bytes / 10 * 9) {
    history.min_remaining_bytes = remaining_bytes;
    history.repeated_revocation_count = 0;
  }
  if (++history.repeated_revocation_count < kMaxRepeatedRevocationCount) return {};
  const double seconds = ToFractionalSeconds(runtime_.Now() - lease.creation_time + 1ms);
  return fmt::format(
      ". The transfer cannot finish at this write rate: {} revocations in a row have undone its "
      "progress. It needs fewer writes, a lease-cap of about {} bytes, or a transfer rate of about "
      "{:.0f} bytes/s",
      history.repeated_revocation_count, pinned_bytes + remaining_bytes,
      static_cast<double>(pinned_bytes + remaining_bytes) / seconds);
}

void LeaseSet::RevokeAll() {
  while (!checkpoint_leases_.empty()) {
    EndCheckpointLease(checkpoint_leases_.begin()->first,
                       "was revoked: the copy discards its data");
  }
  SetLogLeases({}, /*are_cursors=*/false);
  SetLogLeases({}, /*are_cursors=*/true);
}

StoredLeases LeaseSet::TakeSnapshot() {
  is_dirty_ = false;
  StoredLeases stored;
  for (const auto& [id, lease] : checkpoint_leases_) {
    if (!lease->is_local) stored.checkpoint_leases.push_back(lease->stored);
  }
  for (const auto& [member, state] : log_leases_) {
    if (GetPinnedAddress(state) != kNoLeasedAddress) stored.log_leases.push_back(state.lease);
  }
  return stored;
}

LogAddress LeaseSet::GetLowestAddress() const {
  LogAddress lowest = kNoLeasedAddress;
  for (const auto& [id, lease] : checkpoint_leases_) {
    lowest = std::min(lowest, lease->stored.log_address);
  }
  for (const auto& [member, state] : log_leases_) {
    lowest = std::min(lowest, GetPinnedAddress(state));
  }
  return lowest;
}

void LeaseSet::CollectFileIds(absl::flat_hash_set<FileId>& ids) const {
  for (const auto& [id, lease] : checkpoint_leases_) {
    for (const auto& entry : lease->stored.checkpoint.files) ids.insert(entry.id);
  }
}

std::vector<LeaseClaim> LeaseSet::BuildClaims(const ObsoleteData& obsolete) const {
  const MonotonicTime stall_time = runtime_.Now() - budget_.timeouts().stall;
  std::vector<LeaseClaim> claims;
  claims.reserve(checkpoint_leases_.size() + log_leases_.size());
  for (const auto& [id, lease] : checkpoint_leases_) {
    claims.push_back({.key = {true, id.value},
                      .is_stalled = lease->is_local || lease->progress_time <= stall_time,
                      .start_time = lease->stored.start_time,
                      .projected_bytes = lease->stored.projected_bytes,
                      .is_repair = lease->is_repair,
                      .is_idle = lease->transfer_time <= stall_time});
  }
  for (const auto& [member, state] : log_leases_) {
    claims.push_back({.key = {false, member.value},
                      .is_voter = state.lease.is_voter,
                      .is_stalled = state.progress_time <= stall_time,
                      .start_time = state.start_time,
                      .is_repair = true});
  }
  for (const auto& [id, history] : histories_) {
    if (history.queued_claim && history.update_time > stall_time) {
      claims.push_back(*history.queued_claim);
    }
  }
  std::ranges::sort(claims, &LeaseClaim::HasPriorityOver);
  ObsoleteData unclaimed = obsolete;
  for (LeaseClaim& claim : claims) {
    if (!claim.is_queued) claim.pinned_bytes = ExtractPinnedBytes(claim.key, unclaimed);
  }
  return claims;
}

std::vector<LeaseStatus> LeaseSet::GetStatus(const ObsoleteData& obsolete) const {
  std::vector<LeaseStatus> statuses;
  statuses.reserve(checkpoint_leases_.size() + log_leases_.size());
  for (const auto& [id, lease] : checkpoint_leases_) {
    const bool pins_log = lease->stored.log_address != kNoLeasedAddress;
    statuses.push_back(
        {.holder = lease->stored.holder,
         .address = pins_log ? lease->stored.log_address : lease->checkpoint.cut_address,
         .pinned_bytes = CountPinnedBytes({true, id.value}, obsolete),
         .is_checkpoint_lease = true,
         .idle_time = runtime_.Now() - lease->progress_time});
  }
  for (const auto& [member, state] : log_leases_) {
    statuses.push_back({.holder = state.lease.holder,
                        .address = state.lease.address,
                        .pinned_bytes = CountLogBytes(GetPinnedAddress(state), obsolete.cut),
                        .idle_time = runtime_.Now() - state.progress_time});
  }
  return statuses;
}

LeaseSet::RequestHistory& LeaseSet::UpdateHistory(LeaseId id) {
  const auto [entry, is_new] = histories_.try_emplace(id);
  if (is_new) entry->second.start_time = runtime_.GetUnixTime();
  entry->second.update_time = runtime_.Now();
  return entry->second;
}

void LeaseSet::EndCheckpointLease(LeaseId id, std::string_view cause) {
  const auto lease = std::move(checkpoint_leases_.extract(id).mapped());
  Invalidate(*lease, cause);
  UpdateHistory(id).end_message = lease->end_message;
  LogInfo("{}: {}; {} checkpoints were published during it", directory_, lease->end_message,
          lease->published_checkpoint_count);
  is_dirty_ = true;
  on_lease_ended_();
}

void LeaseSet::RevokeLogLease(LogLeaseState& state, LogAddress cut, std::string_view cause) {
  LogWarning("{}: log lease of {:?} at address {} {}", directory_, state.lease.holder,
             state.lease.address, cause);
  state.minimum_address = cut;
  is_dirty_ = true;
  on_lease_ended_();
}

LogAddress LeaseSet::GetPinnedAddress(const LogLeaseState& state) const {
  const LogAddress minimum_address = std::max(state.minimum_address, log_.GetFirstAddress());
  return state.lease.address >= minimum_address ? state.lease.address : kNoLeasedAddress;
}

uint64_t LeaseSet::CountLogBytes(LogAddress leased, LogAddress cut) const {
  return leased < cut ? log_.CountPinnedBytes(leased, cut) : 0;
}

uint64_t LeaseSet::CountPinnedBytes(LeaseKey key, ObsoleteData obsolete) const {
  return ExtractPinnedBytes(key, obsolete);
}

uint64_t LeaseSet::ExtractPinnedBytes(LeaseKey key, ObsoleteData& obsolete) const {
  uint64_t pinned_bytes = 0;
  LogAddress address;
  if (key.is_checkpoint_lease) {
    const StoredCheckpointLease& lease = checkpoint_leases_.at(LeaseId{key.id})->stored;
    address = lease.log_address;
    for (const auto& entry : lease.checkpoint.files) {
      if (const auto file = obsolete.file_bytes.extract(entry.id)) pinned_bytes += file.mapped();
    }
  } else {
    address = GetPinnedAddress(log_leases_.at(CopyId{key.id}));
  }
  pinned_bytes += CountLogBytes(address, obsolete.cut);
  obsolete.cut = std::min(obsolete.cut, address);
  return pinned_bytes;
}

}  // namespace pinkv
