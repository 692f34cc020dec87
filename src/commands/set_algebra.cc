#include "commands/set_algebra.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cmath>

#include "commands/handler_support.h"

namespace pinkv {
namespace {

// Valkey defines inf * 0 and inf - inf as 0.
double ReplaceNanWithZero(double score) { return std::isnan(score) ? 0 : score; }

double GetWeightedScore(const SetOperand& operand, const CollectionMember& member) {
  return operand.weight * (operand.type == ValueType::kSet ? 1 : member.score);
}

double AggregateScores(ScoreAggregate aggregate, double total, double score) {
  if (aggregate == ScoreAggregate::kSum) return ReplaceNanWithZero(total + score);
  return aggregate == ScoreAggregate::kMinimum ? std::min(total, score) : std::max(total, score);
}

// The smallest operand bounds an intersection. Sums also round as Valkey's do in this order.
void SortOperandsBySize(SetExpression& expression) {
  // Keys are elements of one span, so their addresses order them by argument index.
  std::ranges::sort(expression.operands, {}, [](const SetOperand& operand) {
    return std::pair(operand.member_count, operand.key);
  });
}

Task<Status> EvaluateUnion(CommandContext& context, const SetExpression& expression,
                           MemberList& result) {
  // Unlike a hash table, a B-tree grows without a pause.
  absl::btree_map<std::string_view, double*> totals;
  for (const SetOperand& operand : expression.operands) {
    Collection collection(context.transaction, *operand.key, operand.type);
    CO_RETURN_IF_ERROR(co_await collection.Open());
    for (RankRange unread{0, operand.member_count}; unread.size() > 0;) {
      MemberList batch;
      CO_RETURN_IF_ERROR(co_await ReadBatch(collection, unread, batch));
      for (const CollectionMember& member : batch.members()) {
        const double score = ReplaceNanWithZero(GetWeightedScore(operand, member));
        const auto entry = totals.lower_bound(member.name);
        if (entry != totals.end() && entry->first == member.name) {
          *entry->second = AggregateScores(expression.aggregate, *entry->second, score);
        } else {
          if (!result.Add({.name = member.name, .score = score})) co_return result.CheckSize();
          totals.emplace_hint(entry, result.members().back().name, &result.members().back().score);
        }
        CO_RETURN_IF_ERROR(co_await PaceLoop(context));
      }
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  co_return {};
}

// Keeps the candidates that `operand` contains (intersection) or lacks (difference).
Task<Status> FilterCandidates(CommandContext& context, const SetExpression& expression,
                              const SetOperand& operand, std::deque<CollectionMember>& candidates) {
  Collection collection(context.transaction, *operand.key, operand.type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  const bool keeps_matches = expression.set_operator == SetOperator::kIntersection;
  size_t kept_count = 0;
  for (CollectionMember candidate : candidates) {
    CO_ASSIGN_OR_RETURN(const auto match, co_await collection.Find(candidate.name));
    if (match) {
      candidate.score =
          AggregateScores(expression.aggregate, candidate.score, GetWeightedScore(operand, *match));
    }
    if (match.has_value() == keeps_matches) candidates[kept_count++] = candidate;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context));
  }
  candidates.resize(kept_count);
  co_return {};
}

// Visits the members of the first operand that pass the filters of all others.
Task<Status> FilterFirstOperand(CommandContext& context, const SetExpression& expression,
                                Collection::Visitor visit) {
  const SetOperand& first = expression.operands.front();
  Collection collection(context.transaction, *first.key, first.type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  for (RankRange unread{0, first.member_count}; unread.size() > 0;) {
    MemberList batch;
    CO_RETURN_IF_ERROR(co_await ReadBatch(collection, unread, batch));
    std::deque<CollectionMember>& candidates = batch.members();
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, candidates.size()));
    for (CollectionMember& member : candidates) {
      member.score = ReplaceNanWithZero(GetWeightedScore(first, member));
    }
    for (const SetOperand& operand : std::span(expression.operands).subspan(1)) {
      CO_RETURN_IF_ERROR(co_await FilterCandidates(context, expression, operand, candidates));
      if (candidates.empty()) break;
    }
    if (!std::ranges::all_of(candidates, visit)) break;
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
  if (expression.set_operator != SetOperator::kDifference) SortOperandsBySize(expression);
  if (expression.set_operator == SetOperator::kUnion) {
    co_return co_await EvaluateUnion(context, expression, result);
  }
  const auto add = [&](const CollectionMember& member) { return result.Add(member); };
  CO_RETURN_IF_ERROR(co_await FilterFirstOperand(context, expression, add));
  co_return result.CheckSize();
}

Task<Result<uint64_t>> CountIntersection(CommandContext& context, SetExpression expression,
                                         uint64_t limit) {
  SortOperandsBySize(expression);
  uint64_t member_count = 0;
  const auto count_member = [&](const CollectionMember&) { return ++member_count < limit; };
  CO_RETURN_IF_ERROR(co_await FilterFirstOperand(context, expression, count_member));
  co_return member_count;
}

}  // namespace pinkv
