#include "server/commands/set_algebra.h"

#include <algorithm>

#include "server/commands/handler_support.h"
#include "server/commands/set_window.h"

namespace pinkv {
namespace {

// Each window opens each operand and seeks in it, so windows grow with the number of operands.
constexpr uint64_t kWindowBytesPerOperand = 64 * kKiB;
constexpr uint64_t kMaxWindowBytes = 32 * kMiB;
// With its index, a window at its overflow limit is charged about five times its target size.
constexpr uint64_t kWindowsPerQuota = 32;
// Sizes the first window. Later ones are sized by their predecessor.
constexpr uint64_t kEstimatedMemberBytes = sizeof(CollectionMember) + 16;
constexpr uint64_t kMaxWindowGrowth = 8;

// The smallest operand bounds an intersection. Sums also round as Valkey's do in this order.
Task<Status> SortOperandsBySize(CommandContext& context, SetExpression& expression) {
  // Keys are elements of one span, so their addresses order them by argument index.
  const auto get_order = [](const SetOperand& operand) {
    return std::pair(operand.member_count, operand.key);
  };
  // Unlike std::sort, a heap sort can yield.
  std::vector<SetOperand>& operands = expression.operands;
  for (auto end = operands.begin(); end != operands.end();) {
    std::ranges::push_heap(operands.begin(), ++end, {}, get_order);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  for (auto end = operands.end(); end != operands.begin(); --end) {
    std::ranges::pop_heap(operands.begin(), end, {}, get_order);
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

// An upper bound on the members that all windows together load.
uint64_t CountLoadedMembers(const SetExpression& expression) {
  if (expression.set_operator != SetOperator::kUnion) {
    return expression.operands.front().member_count;
  }
  uint64_t member_count = 0;
  for (const SetOperand& operand : expression.operands) member_count += operand.member_count;
  return member_count;
}

uint64_t ChooseWindowBytes(const SetExpression& expression, const MemoryQuota* quota) {
  const uint64_t quota_bytes = quota ? quota->limit_bytes() / kWindowsPerQuota : kMaxWindowBytes;
  const uint64_t desired_bytes = expression.operands.size() * kWindowBytesPerOperand;
  return std::max(std::min({desired_bytes, quota_bytes, kMaxWindowBytes}), kWindowBytesPerOperand);
}

// `hash_count` times `numerator` / `denominator`, as a valid size of a HashRange.
uint64_t ScaleHashCount(uint64_t hash_count, uint64_t numerator, uint64_t denominator) {
  const double scaled = static_cast<double>(hash_count) * static_cast<double>(numerator) /
                        static_cast<double>(std::max<uint64_t>(denominator, 1));
  return static_cast<uint64_t>(std::clamp<double>(scaled, 1, kFieldHashCount));
}

// Awaits `consume(const std::deque<CollectionMember>&)` on disjoint parts of the result, for as
// long as that yields true. The first part is computed from about `first_count` members at most.
Task<Status> ScanResult(CommandContext& context, SetExpression& expression, auto consume,
                        uint64_t first_count = UINT64_MAX) {
  if (expression.set_operator != SetOperator::kDifference) {
    CO_RETURN_IF_ERROR(co_await SortOperandsBySize(context, expression));
  }
  const uint64_t loaded_count = CountLoadedMembers(expression);
  if (loaded_count == 0) co_return {};
  uint64_t target_bytes = ChooseWindowBytes(expression, context.reply.quota());
  const uint64_t target_count = target_bytes / kEstimatedMemberBytes;
  uint64_t hash_count =
      ScaleHashCount(kFieldHashCount, std::min(first_count, target_count), loaded_count);
  for (uint64_t begin = 0; begin < kFieldHashCount;) {
    const HashRange range{begin, std::min(begin + hash_count, kFieldHashCount)};
    const uint64_t expected_count =
        std::min(ScaleHashCount(loaded_count, range.size(), kFieldHashCount), target_count);
    SetWindow window(context, expression, range, expected_count, 2 * target_bytes);
    CO_ASSIGN_OR_RETURN(const bool is_complete, co_await window.Evaluate());
    if (is_complete) {
      CO_ASSIGN_OR_RETURN(const bool continues, co_await consume(window.members()));
      begin = continues ? range.end : kFieldHashCount;
      hash_count = std::min(ScaleHashCount(range.size(), target_bytes, window.size_bytes()),
                            kMaxWindowGrowth * range.size());
    } else {
      // Changes the target only if the quota, which other clients share, was the limit.
      target_bytes = std::min(target_bytes, window.size_bytes() / 2);
      hash_count = ScaleHashCount(range.size(), 1, 4);
    }
    CO_RETURN_IF_ERROR(co_await window.Clear());
  }
  co_return {};
}

}  // namespace

Task<Result<SetExpression>> PrepareSetExpression(CommandContext& context, SetOperator set_operator,
                                                 std::span<const Key> keys, ValueType result_type) {
  SetExpression expression{.set_operator = set_operator};
  expression.operands.reserve(keys.size());
  for (const Key& key : keys) {
    const std::optional<KeyInfo> info = context.transaction.Find(key);
    const ValueType type = info && info->type == result_type ? result_type : ValueType::kSet;
    Collection collection(context.transaction, key, type);
    CO_RETURN_IF_ERROR(co_await collection.Open());
    CO_ASSIGN_OR_RETURN(const uint64_t member_count, co_await collection.CountMembers());
    expression.operands.push_back({&key, type, member_count});
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return expression;
}

Task<Status> EvaluateSetExpression(CommandContext& context, SetExpression expression,
                                   MemberList& result) {
  const auto add_members = [&](const std::deque<CollectionMember>& members) -> Task<Result<bool>> {
    for (const CollectionMember& member : members) {
      if (!result.Add(member)) CO_RETURN_IF_ERROR(result.CheckSize());
      CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(member.name)));
    }
    co_return true;
  };
  co_return co_await ScanResult(context, expression, add_members);
}

Task<Status> StoreSetExpression(CommandContext& context, SetExpression expression,
                                Collection& destination) {
  const auto store_members =
      [&](const std::deque<CollectionMember>& members) -> Task<Result<bool>> {
    for (size_t index = 0; const CollectionMember& member : members) {
      destination.PrefetchWrites(members, index++);
      CO_RETURN_IF_ERROR(destination.Write(std::nullopt, member));
      CO_RETURN_IF_ERROR(co_await destination.SpillMembers());
      CO_RETURN_IF_ERROR(co_await PaceLoop(context, CountIterations(member.name)));
    }
    co_return true;
  };
  co_return co_await ScanResult(context, expression, store_members);
}

Task<Result<uint64_t>> CountIntersection(CommandContext& context, SetExpression expression,
                                         uint64_t limit) {
  uint64_t member_count = 0;
  const auto count_members = [&](const std::deque<CollectionMember>& members) {
    member_count = std::min(member_count + members.size(), limit);
    return ReadyOrTask<Result<bool>>(member_count < limit);
  };
  // A low `limit` is often reached within the first few members.
  constexpr uint64_t kMinFirstCount = 16;
  const bool has_small_operand =
      std::ranges::min(expression.operands, {}, &SetOperand::member_count).member_count <=
      kMaxInlineMembers;
  const uint64_t first_count =
      std::max(limit, has_small_operand ? kMaxInlineMembers : kMinFirstCount);
  CO_RETURN_IF_ERROR(co_await ScanResult(context, expression, count_members, first_count));
  co_return member_count;
}

}  // namespace pinkv
