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

}  // namespace

bool IsRegistered(const CopyContext& context, const ShardRecord& record) {
  const Member* listed = record.FindMember(context.self.copy);
  return listed != nullptr && *listed == DescribeSelf(context, record) &&
         !IsSuperseded(record, *listed);
}

Task<Result<Registration>> RegisterCopy(CopyContext& context, ShardMetadata& metadata) {
  CO_RETURN_IF_ERROR(co_await metadata.Refresh());
  CO_RETURN_IF_ERROR(co_await metadata.ConfirmRecords());
  if (metadata.record().epoch == Epoch{} && context.store.state() == StoreState::kEmpty) {
    CO_RETURN_IF_ERROR(co_await context.store.Initialize(metadata.record().initial_slots));
  }
  auto [record, revision] = metadata.versioned_record();
  if (IsRegistered(context, record)) co_return Registration::kMember;
  const Member self = DescribeSelf(context, record);
  const size_t listed_count =
      std::erase_if(record.members, [&](const Member& member) { return member.copy == self.copy; });
  const bool may_restore_redundancy =
      context.store.state() == StoreState::kComplete &&
      std::cmp_less(std::ranges::count_if(record.members, &Member::is_voter),
                    metadata.placement().nodes.size());
  const bool is_needed = listed_count > 0 || IsPlaced(metadata.placement(), self.node) ||
                         HasCurrentRoleOn(record, self.node) || may_restore_redundancy;
  if (!is_needed || FindUnopenedMember(record, self.node) != nullptr) {
    co_return Registration::kRemoved;
  }
  record.members.push_back(self);
  CO_RETURN_IF_ERROR(co_await metadata.Swap(std::move(record), revision));
  co_return Registration::kMember;
}

}  // namespace pinkv
