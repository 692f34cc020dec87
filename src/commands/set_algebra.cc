#include "commands/set_algebra.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cmath>

#include "commands/handler_support.h"
#include "commands/member_join.h"

namespace pinkv {
namespace {

// Valkey defines inf * 0 and inf - inf as 0.
double ReplaceNanWithZero(double score) { return std::isnan(score) ? 0 : score; }

double GetWeightedScore(const SetOperand& operand, double score) {
  return operand.weight * (operand.type == ValueType::kSet ? 1 : score);
}

double AggregateScores(ScoreAggregate aggregate, double total, double score) {
  if (aggregate == ScoreAggregate::kSum) return ReplaceNanWithZero(total + score);
  return aggregate == ScoreAggregate::kMinimum ? std::min(total, score) : std::max(total, score);
}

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

// Awaits `consume(std::deque<CollectionMember>&)` on batches of the operand's members, with
// weighted scores, for as long as that yields true.
Task<Status> ScanOperand(CommandContext& context, const SetOperand& operand, auto consume) {
  Collection collection(context.transaction, *operand.key, operand.type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  collection.UseStorageOrder();
  for (RankRange unread{0, operand.member_count}; unread.size() > 0;) {
    MemberList batch(context.reply.quota());
    CO_RETURN_IF_ERROR(co_await ReadBatch(collection, unread, batch));
    for (CollectionMember& member : batch.members()) {
      member.score = ReplaceNanWithZero(GetWeightedScore(operand, member.score));
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context, batch.members().size()));
    CO_ASSIGN_OR_RETURN(const bool continues, co_await consume(batch.members()));
    if (!continues) break;
  }
  co_return co_await PaceLoop(context);
}

Task<Status> EvaluateUnion(CommandContext& context, const SetExpression& expression,
                           MemberList& result) {
  // Unlike a hash table, a B-tree grows without a pause.
  absl::btree_map<std::string_view, double*> totals;
  const auto add_batch = [&](const std::deque<CollectionMember>& batch) -> Task<Result<bool>> {
    for (const CollectionMember& member : batch) {
      const auto entry = totals.lower_bound(member.name);
      if (entry != totals.end() && entry->first == member.name) {
        *entry->second = AggregateScores(expression.aggregate, *entry->second, member.score);
      } else {
        if (!result.Add(member)) CO_RETURN_IF_ERROR(result.CheckSize());
        totals.emplace_hint(entry, result.members().back().name, &result.members().back().score);
      }
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
    }
    co_return true;
  };
  for (const SetOperand& operand : expression.operands) {
    CO_RETURN_IF_ERROR(co_await ScanOperand(context, operand, add_batch));
  }
  // Its destructor would free the whole tree in one step.
  while (!totals.empty()) {
    totals.erase(totals.begin(),
                 std::next(totals.begin(), std::min<ptrdiff_t>(std::ssize(totals), 64)));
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
  CO_ASSIGN_OR_RETURN(const MatchedScores scores,
                      co_await FindScores(context, collection, candidates));
  for (auto next_score = scores.begin(); CollectionMember candidate : candidates) {
    const std::optional<double> match = *next_score++;
    if (match) {
      candidate.score =
          AggregateScores(expression.aggregate, candidate.score, GetWeightedScore(operand, *match));
    }
    if (match.has_value() == keeps_matches) candidates[kept_count++] = candidate;
  }
  candidates.resize(kept_count);
  co_return {};
}

// ScanOperand for the members of the first operand that pass the filters of all others.
Task<Status> ScanFilteredOperand(CommandContext& context, const SetExpression& expression,
                                 auto consume) {
  const auto filter_batch = [&](std::deque<CollectionMember>& candidates) -> Task<Result<bool>> {
    for (const SetOperand& operand : std::span(expression.operands).subspan(1)) {
      CO_RETURN_IF_ERROR(co_await FilterCandidates(context, expression, operand, candidates));
      if (candidates.empty()) break;
    }
    co_return co_await consume(candidates);
  };
  co_return co_await ScanOperand(context, expression.operands.front(), filter_batch);
}

Task<Status> FilterFirstOperand(CommandContext& context, const SetExpression& expression,
                                Collection::Visitor visit) {
  return ScanFilteredOperand(context, expression,
                             [visit](const std::deque<CollectionMember>& batch) {
                               return ReadyOrTask<Result<bool>>(std::ranges::all_of(batch, visit));
                             });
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
  if (expression.set_operator != SetOperator::kDifference) {
    CO_RETURN_IF_ERROR(co_await SortOperandsBySize(context, expression));
  }
  if (expression.set_operator == SetOperator::kUnion) {
    co_return co_await EvaluateUnion(context, expression, result);
  }
  const auto add = [&](const CollectionMember& member) { return result.Add(member); };
  CO_RETURN_IF_ERROR(co_await FilterFirstOperand(context, expression, add));
  co_return result.CheckSize();
}

Task<Status> StoreSetExpression(CommandContext& context, SetExpression expression,
                                Collection& destination) {
  if (expression.set_operator != SetOperator::kDifference) {
    CO_RETURN_IF_ERROR(co_await SortOperandsBySize(context, expression));
  }
  bool may_have_duplicates = false;
  const auto store_batch = [&](const std::deque<CollectionMember>& batch) -> Task<Result<bool>> {
    MatchedScores totals(batch.size());
    if (may_have_duplicates) {
      CO_ASSIGN_OR_RETURN(totals, co_await FindScores(context, destination, batch));
    }
    for (size_t index = 0; CollectionMember member : batch) {
      destination.PrefetchWrites(batch, index);
      CO_RETURN_IF_ERROR(co_await PaceLoop(context));
      std::optional<CollectionMember> total;
      if (const std::optional<double> score = totals[index++]) {
        total = {.name = member.name, .score = *score};
        member.score = AggregateScores(expression.aggregate, total->score, member.score);
        if (destination.type() == ValueType::kSet || member.score == total->score) continue;
      }
      CO_RETURN_IF_ERROR(destination.Write(total, member));
      CO_RETURN_IF_ERROR(co_await destination.SpillMembers());
    }
    co_return true;
  };
  if (expression.set_operator != SetOperator::kUnion) {
    co_return co_await ScanFilteredOperand(context, expression, store_batch);
  }
  for (const SetOperand& operand : expression.operands) {
    CO_RETURN_IF_ERROR(co_await ScanOperand(context, operand, store_batch));
    may_have_duplicates |= operand.member_count > 0;
  }
  co_return {};
}

Task<Result<uint64_t>> CountIntersection(CommandContext& context, SetExpression expression,
                                         uint64_t limit) {
  CO_RETURN_IF_ERROR(co_await SortOperandsBySize(context, expression));
  uint64_t member_count = 0;
  const auto count_member = [&](const CollectionMember&) { return ++member_count < limit; };
  CO_RETURN_IF_ERROR(co_await FilterFirstOperand(context, expression, count_member));
  co_return member_count;
}

}  // namespace pinkv
