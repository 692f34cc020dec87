#include "server/commands/set_window.h"

#include <algorithm>
#include <cmath>

#include "server/commands/handler_support.h"
#include "server/commands/member_index.h"
#include "storage/range/key_encoding.h"

namespace pinkv {
namespace {

// A lookup in the range index costs about as much as scanning this many members.
constexpr double kMembersPerLookup = 6;
// Scanning an inline collection costs about as much as this many linear searches of it.
constexpr uint64_t kLookupsPerInlineScan = 8;
// Visiting or freeing this many members in memory takes as long as an iteration of PaceLoop.
constexpr uint64_t kMembersPerIteration = 16;
// In a merge of two sequences of similar density, the next match is within this many elements.
constexpr ptrdiff_t kLinearSearchCount = 8;

// Compares in storage order.
using HashedName = std::pair<uint32_t, std::string_view>;

constexpr auto kGetHashedName = [](const auto& item) { return HashedName(item.hash, item.name); };

// Valkey defines inf * 0 and inf - inf as 0.
double ReplaceNanWithZero(double score) { return std::isnan(score) ? 0 : score; }

double GetWeightedScore(const SetOperand& operand, double score) {
  return operand.weight * (operand.type == ValueType::kSet ? 1 : score);
}

double AggregateScores(ScoreAggregate aggregate, double total, double score) {
  if (aggregate == ScoreAggregate::kSum) return ReplaceNanWithZero(total + score);
  return aggregate == ScoreAggregate::kMinimum ? std::min(total, score) : std::max(total, score);
}

}  // namespace

Task<Result<bool>> SetWindow::Evaluate() {
  const bool is_union = expression_.set_operator == SetOperator::kUnion;
  Task<Status> evaluation = is_union ? EvaluateUnion() : EvaluateFilters();
  CO_RETURN_IF_ERROR(co_await evaluation);
  if (range_.size() == 1) CO_RETURN_IF_ERROR(list_.CheckSize());
  co_return !HasOverflowed();
}

bool SetWindow::HasOverflowed() const {
  return !list_.CheckSize() || (size_bytes() > max_bytes_ && range_.size() > 1);
}

// Calls `visit(member, hash)` on the members in range_ until it returns false.
Task<Status> SetWindow::ScanRange(Collection& collection, auto visit) {
  uint64_t work_bytes = 0;
  const auto visit_in_range = [&](const CollectionMember& member) {
    work_bytes += kBytesPerIteration / kMembersPerIteration + member.name.size();
    const uint32_t hash = HashField(member.name);
    if (hash >= range_.begin && hash < range_.end) return visit(member, hash);
    // An inline collection is not in hash order.
    return !collection.is_indexed();
  };
  uint64_t cursor = range_.begin;
  do {
    CO_ASSIGN_OR_RETURN(cursor,
                        co_await collection.ScanFromCursor(cursor, UINT64_MAX, visit_in_range));
    CO_RETURN_IF_ERROR(
        co_await PaceLoop(context_, 1 + std::exchange(work_bytes, 0) / kBytesPerIteration));
  } while (cursor != 0 && cursor < range_.end);
  co_return {};
}

// Calls `add(member)`, with the weighted score, until the window overflows.
Task<Status> SetWindow::LoadOperand(const SetOperand& operand, auto add) {
  Collection collection(context_.transaction, *operand.key, operand.type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  const auto add_weighted = [&](const CollectionMember& member, uint32_t /*hash*/) {
    const double score = ReplaceNanWithZero(GetWeightedScore(operand, member.score));
    add(CollectionMember{.name = member.name, .score = score});
    return !HasOverflowed();
  };
  co_return co_await ScanRange(collection, add_weighted);
}

Task<Status> SetWindow::EvaluateUnion() {
  MemberIndex index(list_, expected_count_);
  const auto add_member = [&](const CollectionMember& member) {
    if (CollectionMember* total = index.FindOrAdd(member)) {
      total->score = AggregateScores(expression_.aggregate, total->score, member.score);
    }
  };
  for (const SetOperand& operand : expression_.operands) {
    if (operand.member_count > 0) CO_RETURN_IF_ERROR(co_await LoadOperand(operand, add_member));
    if (HasOverflowed()) break;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
  }
  co_return co_await index.Release(context_);
}

// Keeps the members of the first operand that all others contain (intersection) or lack
// (difference).
Task<Status> SetWindow::EvaluateFilters() {
  const auto add_member = [this](const CollectionMember& member) { list_.Add(member); };
  CO_RETURN_IF_ERROR(co_await LoadOperand(expression_.operands.front(), add_member));
  if (HasOverflowed()) co_return {};
  candidates_.reserve(members().size());
  for (const CollectionMember& member : members()) {
    candidates_.push_back({HashField(member.name), 0, member.name, member.score});
    if (candidates_.size() % kMembersPerIteration != 0) continue;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context_, CountIterations(member.name)));
  }
  // Only an inline collection is scanned in another order.
  if (candidates_.size() <= kMaxInlineMembers) std::ranges::sort(candidates_, {}, kGetHashedName);

  passed_count_ = candidates_.size();
  for (const SetOperand& operand : std::span(expression_.operands).subspan(1)) {
    if (passed_count_ == 0) break;
    operand_match_count_ = 0;
    if (operand.member_count > 0) CO_RETURN_IF_ERROR(co_await ApplyFilter(operand));
    if (expression_.set_operator == SetOperator::kIntersection) {
      ++required_match_count_;
      passed_count_ = operand_match_count_;
    } else {
      passed_count_ -= operand_match_count_;
    }
    CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
  }

  auto output = list_.members().begin();
  for (size_t visited_count = 0; const Candidate& candidate : candidates_) {
    if (HasPassed(candidate)) *output++ = {.name = candidate.name, .score = candidate.score};
    if (++visited_count % kMembersPerIteration != 0) continue;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
  }
  co_return co_await TruncateMembers(passed_count_);
}

// The cost is proportional to the candidates or to the operand's part, whichever is smaller.
Task<Status> SetWindow::ApplyFilter(const SetOperand& operand) {
  Collection collection(context_.transaction, *operand.key, operand.type);
  CO_RETURN_IF_ERROR(co_await collection.Open());
  const double scanned_count = range_.fraction() * static_cast<double>(operand.member_count);
  const bool is_scan_cheaper =
      collection.is_indexed()
          ? scanned_count <= kMembersPerLookup * static_cast<double>(passed_count_)
          : passed_count_ >= kLookupsPerInlineScan;
  Task<Status> join =
      is_scan_cheaper ? ScanForMatches(collection, operand) : LookUpMatches(collection, operand);
  co_return co_await join;
}

// A merge join that skips gaps by bisection.
Task<Status> SetWindow::ScanForMatches(Collection& collection, const SetOperand& operand) {
  const auto end = candidates_.end();
  auto next = candidates_.begin();
  const auto match_member = [&](const CollectionMember& member, uint32_t hash) {
    if (!collection.is_indexed()) next = candidates_.begin();
    const auto linear_end = next + std::min(kLinearSearchCount, end - next);
    while (next != linear_end && next->hash < hash) ++next;
    const auto is_match = [&] {
      return next != end && next->hash == hash && next->name == member.name;
    };
    if (next != end && next->hash > hash) return true;
    if (!is_match()) {
      next = std::ranges::lower_bound(next, end, HashedName(hash, member.name), {}, kGetHashedName);
      if (!is_match()) return true;
    }
    if (HasPassed(*next)) RecordMatch(*next, operand, member.score);
    ++next;
    return operand_match_count_ < passed_count_;
  };
  co_return co_await ScanRange(collection, match_member);
}

Task<Status> SetWindow::LookUpMatches(Collection& collection, const SetOperand& operand) {
  size_t kept_count = 0;
  for (size_t visited_count = 0; Candidate candidate : candidates_) {
    if (++visited_count % kMembersPerIteration == 0) {
      CO_RETURN_IF_ERROR(co_await PaceLoop(context_));
    }
    if (!HasPassed(candidate)) continue;
    CO_ASSIGN_OR_RETURN(const auto match, co_await collection.Find(candidate.name));
    if (match) RecordMatch(candidate, operand, match->score);
    candidates_[kept_count++] = candidate;
    CO_RETURN_IF_ERROR(co_await PaceLoop(context_, CountIterations(candidate.name)));
  }
  candidates_.resize(kept_count);
  co_return {};
}

void SetWindow::RecordMatch(Candidate& candidate, const SetOperand& operand, double score) {
  ++candidate.match_count;
  ++operand_match_count_;
  candidate.score =
      AggregateScores(expression_.aggregate, candidate.score, GetWeightedScore(operand, score));
}

Task<Status> SetWindow::TruncateMembers(size_t member_count) {
  constexpr uint64_t kMembersPerStep = kMembersPerIteration * kIterationsPerYield;
  std::deque<CollectionMember>& members = list_.members();
  while (members.size() > member_count) {
    const uint64_t removed_count = std::min(members.size() - member_count, kMembersPerStep);
    members.resize(members.size() - removed_count);
    // A deque frees its elements in blocks.
    CO_RETURN_IF_ERROR(co_await PaceLoop(context_, removed_count / kIterationsPerYield));
  }
  co_return {};
}

}  // namespace pinkv
