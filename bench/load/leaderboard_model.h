// The expected scores and ranks of one sorted set.
//
// A member's score is its initial score plus a fixed step per increment, so a score is a counter.
// Initial scores are a permutation of [0, member_count). Scores only grow, which bounds a rank:
// members that had certainly passed a score when a request was sent rank before it, and only
// members that had possibly reached it when the reply arrived can.
#pragma once

#include <atomic>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "load/counter_model.h"

namespace pinkv::bench {

// Names are scrambled, so that popular members are not adjacent in member order.
std::string FormatMemberName(uint32_t member);
std::optional<uint32_t> ParseMemberName(std::string_view name);

struct ScoredMember {
  uint32_t member = 0;
  int64_t score = 0;

  // The order of ZREVRANGE: descending by score, then by name.
  bool RanksBefore(const ScoredMember& other) const;
};

// Thread-safe. Members are numbered by popularity.
class LeaderboardModel {
 public:
  // The most popular members start at the top, so that the top 100 keep changing.
  static constexpr uint32_t kMaxLeaderCount = 128;

  // What is known about a member just before a request is sent.
  struct Snapshot {
    uint32_t min_increment_count = 0;
    uint32_t max_increment_count = 0;
    uint32_t min_rank = 0;  // Holds while the member has at most max_increment_count increments.
  };

  LeaderboardModel(uint64_t seed, uint32_t member_count);

  uint32_t member_count() const { return member_count_; }
  uint32_t leader_count() const { return std::min(member_count_, kMaxLeaderCount); }
  int64_t ComputeStep(uint32_t member) const;
  int64_t ComputeScore(uint32_t member, uint32_t increment_count) const;
  bool HasIncrements(uint32_t member) const { return counters_.GetUpperBound(member) > 0; }

  // As in CounterModel, with scores.
  uint32_t BeginIncrement(uint32_t member);
  Verdict FinishIncrement(ScoredMember result, uint32_t min_increment_count, Outcome outcome);

  uint32_t GetMinIncrementCount(uint32_t member) const { return counters_.GetLowerBound(member); }
  Snapshot TakeSnapshot(uint32_t member) const;
  Verdict CheckScore(ScoredMember entry, uint32_t min_increment_count);
  Verdict CheckRank(uint32_t member, const Snapshot& snapshot, int64_t rank) const;
  // Checks that `entries` are ordered and distinct, and that no score is too high.
  Verdict CheckRange(std::span<const ScoredMember> entries) const;
  // Checks that the nonempty top of the ranking shows `member` with a current score, or that it can
  // rank lower.
  Verdict CheckTopIncludes(std::span<const ScoredMember> top, uint32_t member,
                           uint32_t min_increment_count);

  void EncodeTo(std::string& output) const { counters_.EncodeTo(output); }
  // Requires a newly constructed model.
  void DecodeFrom(ByteReader& reader);

 private:
  // Element b is the number of members whose score is in bucket b or higher.
  using CumulativeCounts = std::vector<std::atomic<uint32_t>>;

  // One bucket per initial score; higher scores share buckets that are 0.1% wide.
  size_t ComputeBucket(uint32_t member, uint32_t increment_count) const;
  // Negative if no number of increments produces the score.
  int64_t CountIncrements(ScoredMember entry) const;
  void MoveMember(CumulativeCounts& counts, uint32_t member, uint32_t old_increment_count,
                  uint32_t new_increment_count);

  uint64_t seed_;
  uint32_t member_count_;
  CounterModel counters_;
  Striped<> member_locks_;  // Held while a member's counter and its cumulative counts change.
  CumulativeCounts certain_counts_;   // By acknowledged increments.
  CumulativeCounts possible_counts_;  // By increments that were sent and not refused.
};

}  // namespace pinkv::bench
