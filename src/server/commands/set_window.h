// Evaluates a set expression for the names whose HashField lies in one range.
//
// The range index stores names in hash order, so a window is one contiguous part of each operand.
// Equal names fall into the same window, so its result is final.
#pragma once

#include <deque>
#include <vector>

#include "server/commands/member_list.h"
#include "server/commands/set_algebra.h"

namespace pinkv {

inline constexpr uint64_t kFieldHashCount = uint64_t{1} << 32;

// The hashes [begin, end).
struct HashRange {
  uint64_t begin = 0;
  uint64_t end = kFieldHashCount;

  uint64_t size() const { return end - begin; }
  double fraction() const { return static_cast<double>(size()) / kFieldHashCount; }
};

class SetWindow {
 public:
  // The window holds about `expected_count` members, and overflows past `max_bytes`.
  SetWindow(CommandContext& context, const SetExpression& expression, HashRange range,
            uint64_t expected_count, uint64_t max_bytes)
      : context_(context),
        expression_(expression),
        range_(range),
        expected_count_(expected_count),
        max_bytes_(max_bytes),
        list_(context.reply.quota()) {}

  // Aggregates scores in the order of the operands. Returns false if the window overflowed
  // `max_bytes` or the client memory quota; a range of one hash fails instead, and only on the
  // limits of a MemberList.
  Task<Result<bool>> Evaluate();
  // The result, after Evaluate has returned true.
  const std::deque<CollectionMember>& members() const { return list_.members(); }
  // Of all members that were loaded, including those that an operand then excluded.
  uint64_t size_bytes() const { return list_.size_bytes(); }
  // Frees the members in steps.
  Task<Status> Clear() { return TruncateMembers(0); }

 private:
  // A member of the first operand of an intersection or a difference.
  struct Candidate {
    uint32_t hash = 0;
    uint32_t match_count = 0;  // The further operands that contain it.
    std::string_view name;
    double score = 0;
  };

  bool HasOverflowed() const;
  // Whether `candidate` has passed every operand that was applied.
  bool HasPassed(const Candidate& candidate) const {
    return candidate.match_count == required_match_count_;
  }

  Task<Status> ScanRange(Collection& collection, auto visit);
  Task<Status> LoadOperand(const SetOperand& operand, auto add);
  Task<Status> EvaluateUnion();
  Task<Status> EvaluateFilters();
  Task<Status> ApplyFilter(const SetOperand& operand);
  Task<Status> ScanForMatches(Collection& collection, const SetOperand& operand);
  Task<Status> LookUpMatches(Collection& collection, const SetOperand& operand);
  void RecordMatch(Candidate& candidate, const SetOperand& operand, double score);
  Task<Status> TruncateMembers(size_t member_count);

  CommandContext& context_;
  const SetExpression& expression_;
  HashRange range_;
  uint64_t expected_count_;
  uint64_t max_bytes_;
  MemberList list_;  // Its charge covers candidates_.

  // In storage order. Those that have not passed are removed lazily.
  std::vector<Candidate> candidates_;
  uint32_t required_match_count_ = 0;
  uint64_t passed_count_ = 0;
  uint64_t operand_match_count_ = 0;  // The candidates found in the current operand.
};

}  // namespace pinkv
