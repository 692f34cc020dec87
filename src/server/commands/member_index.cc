#include "server/commands/member_index.h"

#include <absl/hash/hash.h>

#include "server/commands/handler_support.h"

namespace pinkv {
namespace {

constexpr uint64_t kEntriesPerPartition = 1024;
// Bounds the memory that is allocated before the list is charged for it.
constexpr uint64_t kMaxReservedEntries = 3 * kEntriesPerPartition;

}  // namespace

MemberIndex::MemberIndex(MemberList& list, uint64_t expected_count)
    : list_(list), partitions_(1 + expected_count / kEntriesPerPartition) {
  for (Partition& partition : partitions_) {
    partition.reserve(std::min(expected_count, kMaxReservedEntries) / partitions_.size());
  }
}

CollectionMember* MemberIndex::FindOrAdd(const CollectionMember& member) {
  const Probe probe{absl::HashOf(member.name), &member};
  // Uses bits 32 to 47, because a partition uses the lowest and the highest bits.
  const size_t partition_index = static_cast<uint16_t>(probe.hash >> 32) * partitions_.size() >> 16;
  bool is_new = false;
  const auto add_member = [&](const Partition::constructor& construct) {
    is_new = true;
    list_.Add(member);
    construct(Entry{probe.hash, &list_.members().back()});
  };
  const auto entry = partitions_[partition_index].lazy_emplace(probe, add_member);
  return is_new ? nullptr : entry->member;
}

Task<Status> MemberIndex::Release(CommandContext& context) {
  for (; !partitions_.empty(); partitions_.pop_back()) {
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

}  // namespace pinkv
