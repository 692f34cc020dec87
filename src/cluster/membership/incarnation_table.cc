#include "cluster/membership/incarnation_table.h"

#include <algorithm>

namespace pinkv {
namespace {

// Of a copy that took part in its shard before format level 6. No member has been asked for it, so
// it replaces no other incarnation.
constexpr uint64_t kUpgradedNumber = 1;
// A start that reads etcd may ask only some members. It skips the numbers that others may have
// stored for unfinished starts without etcd, which would otherwise replace it later.
constexpr uint64_t kRegisteredNumberStep = uint64_t{1} << 16;
// `pinkv recover-etcd` restores exported numbers, which may be below those on the members' disks.
constexpr int kRecoveryCountShift = 48;
constexpr size_t kMaxEntryCount = 32;

}  // namespace

void IncarnationTable::Merge(const IncarnationMap& incarnations) {
  MergeIncarnations(newest_, incarnations);
}

void IncarnationTable::RemoveFormerMembers(const ShardRecord& record) {
  if (newest_.size() <= kMaxEntryCount) return;
  std::erase_if(newest_, [&](const auto& entry) {
    return entry.first != self_ && record.FindMember(entry.first) == nullptr;
  });
}

void IncarnationTable::UpdateOwn(uint32_t recovery_count, bool has_read_etcd) {
  if (is_final_) {
    own_.number = std::max(own_.number, kUpgradedNumber);
  } else if (own_.number == 0 || IsOutdated(self_, own_)) {
    own_.number = std::max({FindIncarnation(newest_, self_).number, kUpgradedNumber,
                            uint64_t{recovery_count} << kRecoveryCountShift}) +
                  (has_read_etcd ? kRegisteredNumberStep : 1);
  }
  Merge({{self_, own_}});
}

bool IncarnationTable::IsOutdated(CopyId copy, const Incarnation& incarnation) const {
  const Incarnation newest = FindIncarnation(newest_, copy);
  return newest > incarnation && newest.number > kUpgradedNumber;
}

Status IncarnationTable::CheckSender(CopyId copy, const Incarnation& incarnation) const {
  if (!IsOutdated(copy, incarnation)) return {};
  return MakeError(ErrorCode::kConflict,
                   "copy {:016x} has incarnation {}, but the message is from incarnation {}", copy,
                   newest_.at(copy).number, incarnation.number);
}

Status IncarnationTable::CheckNotReplaced() const {
  if (!is_final_ || !IsOutdated(self_, own_)) return {};
  return MakeError(ErrorCode::kConflict,
                   "another process has opened copy {:016x} as incarnation {}; this one is {}",
                   self_, newest_.at(self_).number, own_.number);
}

std::optional<IncarnationMap> IncarnationTable::Describe() const {
  if (newest_.empty()) return std::nullopt;
  IncarnationMap incarnations = newest_;
  incarnations.erase(self_);
  if (own_.number != 0) incarnations.emplace(self_, own_);
  return incarnations;
}

Status IncarnationTable::AcceptMessage(CopyId sender,
                                       const std::optional<IncarnationMap>& incarnations) {
  if (incarnations) Merge(*incarnations);
  RETURN_IF_ERROR(CheckNotReplaced());
  return CheckSender(sender, FindIncarnation(incarnations, sender));
}

Incarnation FindIncarnation(const IncarnationMap& incarnations, CopyId copy) {
  const auto entry = incarnations.find(copy);
  return entry == incarnations.end() ? Incarnation{} : entry->second;
}

Incarnation FindIncarnation(const std::optional<IncarnationMap>& incarnations, CopyId copy) {
  return incarnations ? FindIncarnation(*incarnations, copy) : Incarnation{};
}

void MergeIncarnations(IncarnationMap& target, const IncarnationMap& source) {
  for (const auto& [copy, incarnation] : source) target[copy] = std::max(target[copy], incarnation);
}

}  // namespace pinkv
