#include "cluster/replication/log_stream_scheduler.h"

#include <algorithm>
#include <utility>

namespace pinkv {
namespace {

// A serial client waits for every commit, so it gets the faster of two replicas each time.
constexpr double kMinRequestsPerOutput = 1.5;
constexpr double kRequestAverageGain = 0.125;
// Keeps one long pipeline from dominating the average.
constexpr uint64_t kMaxCountedRequests = 8;

constexpr Duration kComparisonInterval = 2s;
constexpr int kComparisonSampleCount = 12;
// The latency averages cover about this many samples.
constexpr int kAveragedSampleCount = 32;
constexpr int kTimeoutDeviationCount = 3;
// A smaller difference between two latencies is ignored.
constexpr Duration kLatencyTolerance = 250us;
constexpr size_t kMaxUnacknowledgedCount = 64;

}  // namespace

Duration LogStreamScheduler::Candidate::GetTimeout() const {
  return mean_latency + std::max(kTimeoutDeviationCount * latency_deviation, kLatencyTolerance);
}

void LogStreamScheduler::Candidate::RecordLatency(Duration latency) {
  // One stall must not raise the timeout to its own length.
  const Duration error = std::min(latency, 2 * GetTimeout()) - mean_latency;
  sample_count = std::min(sample_count + 1, kAveragedSampleCount);
  mean_latency += error / (sample_count + 1);
  latency_deviation += (std::chrono::abs(error) - latency_deviation) / (sample_count + 1);
}

bool LogStreamScheduler::SetCandidate(CopyId copy, bool is_candidate) {
  const bool is_changed =
      is_candidate ? candidates_.try_emplace(copy).second : candidates_.erase(copy) > 0;
  if (is_changed) StartComparison();
  return is_changed;
}

void LogStreamScheduler::SuspendDelay(MonotonicTime end_time) {
  suspension_end_ = std::max(suspension_end_, end_time);
}

void LogStreamScheduler::RecordOutput(MonotonicTime now, FeedPosition position) {
  if (std::exchange(output_position_, position) == position) return;
  const auto request_count =
      static_cast<double>(std::min(std::exchange(request_count_, 0), kMaxCountedRequests));
  requests_per_output_ += kRequestAverageGain * (request_count - requests_per_output_);
  for (auto& [copy, candidate] : candidates_) {
    if (candidate.unacknowledged.size() == kMaxUnacknowledgedCount) {
      candidate.unacknowledged.back().position = position;
    } else {
      candidate.unacknowledged.push_back({now, position, GetDelayEnd(now, copy) > now});
    }
  }
}

void LogStreamScheduler::RecordAck(MonotonicTime now, CopyId copy, FeedPosition position) {
  const auto entry = candidates_.find(copy);
  if (entry == candidates_.end()) return;
  Candidate& candidate = entry->second;
  std::deque<Output>& outputs = candidate.unacknowledged;
  if (outputs.empty() || !position.Covers(outputs.front().position)) return;
  if (!outputs.front().is_delayed) candidate.RecordLatency(now - outputs.front().time);
  while (!outputs.empty() && position.Covers(outputs.front().position)) outputs.pop_front();

  if (prompt_copy_ == CopyId{}) {
    FinishComparison(now);
  } else if (copy == prompt_copy_ &&
             (now >= comparison_time_ || candidate.mean_latency > max_prompt_latency_)) {
    StartComparison();
  }
}

MonotonicTime LogStreamScheduler::GetDelayEnd(MonotonicTime now, CopyId copy) const {
  if (prompt_copy_ == CopyId{} || copy == prompt_copy_ || now < suspension_end_ ||
      requests_per_output_ < kMinRequestsPerOutput) {
    return now;
  }
  const Candidate& prompt = candidates_.at(prompt_copy_);
  return prompt.unacknowledged.empty() ? MonotonicTime::max()
                                       : prompt.unacknowledged.front().time + prompt.GetTimeout();
}

void LogStreamScheduler::StartComparison() {
  prompt_copy_ = {};
  for (auto& [copy, candidate] : candidates_) candidate.sample_count = 0;
}

void LogStreamScheduler::FinishComparison(MonotonicTime now) {
  const auto has_samples = [](const auto& entry) {
    return entry.second.sample_count >= kComparisonSampleCount;
  };
  if (!std::ranges::all_of(candidates_, has_samples)) return;
  auto chosen = std::ranges::min_element(
      candidates_, {}, [](const auto& entry) { return entry.second.mean_latency; });
  const Duration acceptable_latency = chosen->second.mean_latency * 5 / 4 + kLatencyTolerance;
  if (const auto preferred = candidates_.find(preferred_copy_);
      preferred != candidates_.end() && preferred->second.mean_latency <= acceptable_latency) {
    chosen = preferred;
  }
  prompt_copy_ = chosen->first;
  comparison_time_ = now + kComparisonInterval;
  max_prompt_latency_ = 2 * chosen->second.mean_latency + kLatencyTolerance;
}

}  // namespace pinkv
