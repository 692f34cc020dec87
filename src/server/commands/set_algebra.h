// Unions, intersections and differences of sets and sorted sets.
//
// The result is computed in windows of bounded size (set_window.h), with one input open at a time.
// See journal/set-algebra.md.
#pragma once

#include <span>
#include <vector>

#include "server/commands/command.h"
#include "server/commands/member_list.h"

namespace pinkv {

enum class SetOperator { kUnion, kIntersection, kDifference };
enum class ScoreAggregate { kSum, kMinimum, kMaximum };

struct SetOperand {
  const Key* key = nullptr;
  ValueType type = ValueType::kSet;  // The members of a set have the score 1.
  uint64_t member_count = 0;
  double weight = 1;
};

struct SetExpression {
  SetOperator set_operator = SetOperator::kUnion;
  std::vector<SetOperand> operands;
  ScoreAggregate aggregate = ScoreAggregate::kSum;
};

// Fails with WRONGTYPE unless each key is absent, a set, or of `result_type`.
Task<Result<SetExpression>> PrepareSetExpression(CommandContext& context, SetOperator set_operator,
                                                 std::span<const Key> keys, ValueType result_type);

// Adds the distinct resulting members to the empty `result`, in unspecified order.
Task<Status> EvaluateSetExpression(CommandContext& context, SetExpression expression,
                                   MemberList& result);

// Writes the resulting members to the new collection `destination`. Uses bounded memory.
Task<Status> StoreSetExpression(CommandContext& context, SetExpression expression,
                                Collection& destination);

// The size of an intersection, or `limit` if that is smaller. Uses bounded memory.
Task<Result<uint64_t>> CountIntersection(CommandContext& context, SetExpression expression,
                                         uint64_t limit);

}  // namespace pinkv
