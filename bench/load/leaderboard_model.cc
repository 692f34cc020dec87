#include "load/leaderboard_model.h"

#include <fmt/compile.h>

#include <algorithm>

#include "base/result.h"
#include "load/histogram.h"
#include "load/random.h"

namespace pinkv::bench {
namespace {

constexpr std::string_view kNamePrefix = "player:";
constexpr size_t kNameDigitCount = 8;
// A prime above any member count, so multiplying by it permutes the residues of that count.
constexpr uint32_t kMultiplier = 2'654'435'761;
constexpr uint32_t kInverseMultiplier = 244'002'641;
static_assert(kMultiplier * kInverseMultiplier == 1);

constexpr uint64_t kMaxStep = 16;
constexpr int kBucketPrecisionBits = 10;
constexpr size_t kHighBucketCount =
    ComputeLogLinearBucket(kMaxStep << 32, kBucketPrecisionBits) + 2;

}  // namespace

std::string FormatMemberName(uint32_t member) {
  return fmt::format(FMT_COMPILE("{}{:08x}"), kNamePrefix, member * kMultiplier);
}

std::optional<uint32_t> ParseMemberName(std::string_view name) {
  if (name.size() != kNamePrefix.size() + kNameDigitCount || !name.starts_with(kNamePrefix)) {
    return std::nullopt;
  }
  uint32_t scrambled = 0;
  for (const char digit : name.substr(kNamePrefix.size())) {
    const bool is_letter = digit >= 'a' && digit <= 'f';
    if (!is_letter && (digit < '0' || digit > '9')) return std::nullopt;
    scrambled = scrambled << 4 | (is_letter ? digit - 'a' + 10 : digit - '0');
  }
  return scrambled * kInverseMultiplier;
}

bool ScoredMember::RanksBefore(const ScoredMember& other) const {
  return std::pair(score, member * kMultiplier) >
         std::pair(other.score, other.member * kMultiplier);
}

LeaderboardModel::LeaderboardModel(uint64_t seed, uint32_t member_count)
    : seed_(seed),
      member_count_(member_count),
      counters_(member_count),
      certain_counts_(member_count + kHighBucketCount),
      possible_counts_(member_count + kHighBucketCount) {
  for (uint32_t score = 0; score < member_count; ++score) {
    certain_counts_[score].store(member_count - score, std::memory_order_relaxed);
    possible_counts_[score].store(member_count - score, std::memory_order_relaxed);
  }
}

int64_t LeaderboardModel::ComputeStep(uint32_t member) const {
  return static_cast<int64_t>(1 + DeriveSeed(seed_, member) % kMaxStep);
}

int64_t LeaderboardModel::ComputeScore(uint32_t member, uint32_t increment_count) const {
  const int64_t initial_score =
      member < leader_count() ? member_count_ - 1 - member
                              : int64_t{member} * kMultiplier % (member_count_ - leader_count());
  return initial_score + ComputeStep(member) * increment_count;
}

size_t LeaderboardModel::ComputeBucket(uint32_t member, uint32_t increment_count) const {
  const int64_t score = ComputeScore(member, increment_count);
  if (score < member_count_) return score;
  return member_count_ + ComputeLogLinearBucket(score - member_count_, kBucketPrecisionBits);
}

int64_t LeaderboardModel::CountIncrements(ScoredMember entry) const {
  const int64_t initial_score = ComputeScore(entry.member, 0);
  const int64_t step = ComputeStep(entry.member);
  if (entry.score < initial_score || (entry.score - initial_score) % step != 0) return -1;
  return (entry.score - initial_score) / step;
}

void LeaderboardModel::MoveMember(CumulativeCounts& counts, uint32_t member,
                                  uint32_t old_increment_count, uint32_t new_increment_count) {
  const size_t old_bucket = ComputeBucket(member, old_increment_count);
  const size_t new_bucket = ComputeBucket(member, new_increment_count);
  for (size_t bucket = old_bucket; bucket < new_bucket; ++bucket) ++counts[bucket + 1];
  for (size_t bucket = old_bucket; bucket > new_bucket; --bucket) --counts[bucket];
}

uint32_t LeaderboardModel::BeginIncrement(uint32_t member) {
  const auto guard = member_locks_.Lock(member);
  const uint32_t min_increment_count = counters_.BeginIncrement(member);
  const uint32_t sent_count = counters_.GetUpperBound(member);
  MoveMember(possible_counts_, member, sent_count - 1, sent_count);
  return min_increment_count;
}

Verdict LeaderboardModel::FinishIncrement(ScoredMember result, uint32_t min_increment_count,
                                          Outcome outcome) {
  const uint32_t member = result.member;
  const auto guard = member_locks_.Lock(member);
  Verdict verdict =
      counters_.FinishIncrement(member, min_increment_count, outcome, CountIncrements(result));
  if (outcome == Outcome::kAcknowledged) {
    const uint32_t acknowledged_count = counters_.GetAcknowledgedCount(member);
    MoveMember(certain_counts_, member, acknowledged_count - 1, acknowledged_count);
  } else if (outcome == Outcome::kRefused) {
    const uint32_t sent_count = counters_.GetUpperBound(member);
    MoveMember(possible_counts_, member, sent_count + 1, sent_count);
  }
  return verdict;
}

LeaderboardModel::Snapshot LeaderboardModel::TakeSnapshot(uint32_t member) const {
  const auto guard = member_locks_.Lock(member);
  const uint32_t sent_count = counters_.GetUpperBound(member);
  return {.min_increment_count = counters_.GetLowerBound(member),
          .max_increment_count = sent_count,
          .min_rank = certain_counts_[ComputeBucket(member, sent_count) + 1]};
}

Verdict LeaderboardModel::CheckScore(ScoredMember entry, uint32_t min_increment_count) {
  Verdict verdict = counters_.CheckRead(entry.member, min_increment_count, CountIncrements(entry));
  if (verdict) return {};
  return MakeStaleAnswer(verdict.error().missing_write_count, "score {} of {}: {}", entry.score,
                         FormatMemberName(entry.member), verdict.error().message);
}

Verdict LeaderboardModel::CheckRank(uint32_t member, const Snapshot& snapshot, int64_t rank) const {
  const bool may_have_advanced = counters_.GetUpperBound(member) > snapshot.max_increment_count;
  const uint32_t min_rank = may_have_advanced ? 0 : snapshot.min_rank;
  const uint32_t max_rank =
      possible_counts_[ComputeBucket(member, snapshot.min_increment_count)] - 1;
  if (rank >= min_rank && rank <= max_rank) return {};
  return MakeWrongAnswer("expected a rank from {} to {} for {}", min_rank, max_rank,
                         FormatMemberName(member));
}

Verdict LeaderboardModel::CheckRange(std::span<const ScoredMember> entries) const {
  absl::flat_hash_set<uint32_t> members(entries.size());
  for (size_t index = 0; index < entries.size(); ++index) {
    const ScoredMember& entry = entries[index];
    const auto reject = [&](std::string_view cause) {
      return MakeWrongAnswer("entry {} ({}, score {}) {}", index, FormatMemberName(entry.member),
                             entry.score, cause);
    };
    if (index > 0 && !entries[index - 1].RanksBefore(entry)) return reject("is out of order");
    if (!members.insert(entry.member).second) return reject("is a duplicate");
    const int64_t increment_count = CountIncrements(entry);
    if (increment_count < 0 || increment_count > counters_.GetUpperBound(entry.member)) {
      return reject("has a score that was never written");
    }
  }
  return {};
}

Verdict LeaderboardModel::CheckTopIncludes(std::span<const ScoredMember> top, uint32_t member,
                                           uint32_t min_increment_count) {
  const auto entry = std::ranges::find(top, member, &ScoredMember::member);
  if (entry != top.end()) return CheckScore(*entry, min_increment_count);
  const ScoredMember lowest{member, ComputeScore(member, min_increment_count)};
  if (top.back().RanksBefore(lowest)) return {};
  return MakeStaleAnswer(1, "omits {}, whose score is at least {}", FormatMemberName(member),
                         lowest.score);
}

void LeaderboardModel::DecodeFrom(ByteReader& reader) {
  counters_.DecodeFrom(reader);
  for (uint32_t member = 0; member < member_count_; ++member) {
    if (!HasIncrements(member)) continue;
    MoveMember(certain_counts_, member, 0, counters_.GetAcknowledgedCount(member));
    MoveMember(possible_counts_, member, 0, counters_.GetUpperBound(member));
  }
}

}  // namespace pinkv::bench
