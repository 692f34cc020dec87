#include "cluster/membership/registration.h"

#include <utility>

#include "cluster/membership/membership_policy.h"
#include "cluster/membership/seal_rule.h"

namespace pinkv {
namespace {

Member DescribeSelf(const CopyContext& context, const ShardRecord& record) {
  Member self = context.self;
  const Member* listed = record.FindMember(self.copy);
  self.is_voter = listed != nullptr && listed->is_voter;
  return self;
}

// Makes the copy the last member of `record`. Returns false if the shard does not need it.
bool AddMemberIfNeeded(const CopyContext& context, const PlacementRecord& placement,
                       ShardRecord& record) {
  const Member self = DescribeSelf(context, record);
  const size_t listed_count =
      std::erase_if(record.members, [&](const Member& member) { return member.copy == self.copy; });
  const bool may_restore_redundancy =
      context.store.state() == StoreState::kComplete &&
      std::cmp_less(std::ranges::count_if(record.members, &Member::is_voter),
                    placement.nodes.size());
  const bool is_needed = listed_count > 0 || IsPlaced(placement, self.node) ||
                         HasCurrentRoleOn(record, self.node) || may_restore_redundancy;
  if (!is_needed || FindUnopenedMember(record, self.node) != nullptr) return false;
  record.members.push_back(self);
  return true;
}

}  // namespace

bool IsRegistered(const CopyContext& context, const ShardRecord& record) {
  const Member* listed = record.FindMember(context.self.copy);
  return listed != nullptr && *listed == DescribeSelf(context, record) &&
         !IsSuperseded(record, *listed);
}

bool IsIncarnationRegistered(const ShardMetadata& metadata) {
  const IncarnationTable& table = metadata.incarnations();
  return !metadata.UsesIncarnations() ||
         (table.own().number != 0 &&
          FindIncarnation(metadata.record().incarnations, table.self()) >= table.own());
}

Task<Result<Registration>> RegisterCopy(CopyContext& context, ShardMetadata& metadata,
                                        std::optional<ShardRecord>& replaced_record) {
  CO_RETURN_IF_ERROR(co_await metadata.Refresh());
  CO_RETURN_IF_ERROR(co_await metadata.ConfirmRecords());
  if (metadata.record().epoch == Epoch{} && context.store.state() == StoreState::kEmpty) {
    CO_RETURN_IF_ERROR(co_await context.store.Initialize(metadata.record().initial_slots));
  }
  metadata.UpdateOwnIncarnation(/*has_read_etcd=*/true);
  CO_RETURN_IF_ERROR(metadata.incarnations().CheckNotReplaced());
  auto [record, revision] = metadata.versioned_record();
  if (!IsIncarnationRegistered(metadata)) {
    replaced_record = record;
    record.incarnations[context.self.copy] = metadata.incarnations().own();
  } else if (replaced_record && GetVersion(*replaced_record) != GetVersion(record)) {
    replaced_record.reset();  // The primary may have written the incarnation instead.
  }
  if (!IsRegistered(context, record) && !AddMemberIfNeeded(context, metadata.placement(), record)) {
    co_return Registration::kRemoved;
  }
  if (record != metadata.record()) {
    CO_RETURN_IF_ERROR(co_await metadata.Swap(std::move(record), revision));
  }
  co_return Registration::kMember;
}

}  // namespace pinkv
