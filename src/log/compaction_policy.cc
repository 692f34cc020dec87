#include "log/compaction_policy.h"

#include <algorithm>
#include <map>

namespace pinkv {
namespace {

// Both are relative to the live bytes.
constexpr uint64_t kMaxOverheadPercent = 60;  // Garbage plus markers.
constexpr uint64_t kMaxMarkerPercent = 25;

// Each input needs a read buffer.
constexpr size_t kMaxInputCount = 32;
constexpr size_t kSmallSegmentFanIn = 16;
constexpr size_t kToleratedSmallSegmentCount = 32;

double ComputeGarbageRatio(const SegmentUsage& usage) {
  return static_cast<double>(usage.garbage_bytes()) / static_cast<double>(usage.total_bytes());
}

template <typename Predicate>
std::vector<size_t> FindSegments(std::span<const SegmentUsage> segments, Predicate is_selected) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < segments.size(); ++index) {
    if (is_selected(segments[index])) indexes.push_back(index);
  }
  return indexes;
}

// Returns kSmallSegmentFanIn small segments of similar size, so that a record is merged only a
// logarithmic number of times.
std::vector<size_t> FindSmallSegments(std::span<const SegmentUsage> segments,
                                      uint64_t small_segment_bytes) {
  std::map<int, std::vector<size_t>> tiers;
  for (size_t index = 0; index < segments.size(); ++index) {
    int tier = 0;
    for (uint64_t limit = small_segment_bytes; segments[index].total_bytes() < limit;
         limit /= kSmallSegmentFanIn) {
      ++tier;
    }
    if (tier == 0) continue;
    tiers[tier].push_back(index);
    if (tiers[tier].size() == kSmallSegmentFanIn) return tiers[tier];
  }
  return {};
}

// In order of decreasing benefit.
std::vector<size_t> FindCandidates(std::span<const SegmentUsage> segments,
                                   const SegmentUsage& total, uint64_t target_segment_bytes) {
  std::vector<size_t> candidates =
      FindSegments(segments, [](const SegmentUsage& usage) { return usage.retained_bytes() == 0; });
  if (!candidates.empty()) return candidates;

  // The markers of the oldest segments have nothing older to modify, so all of them are dropped.
  if (total.marker_bytes * 100 > total.live_bytes * kMaxMarkerPercent) {
    return FindSegments(segments, [](const SegmentUsage&) { return true; });
  }

  if ((total.total_bytes() - total.live_bytes) * 100 > total.live_bytes * kMaxOverheadPercent) {
    candidates = FindSegments(segments, [&](const SegmentUsage& usage) {
      return ComputeGarbageRatio(usage) >= ComputeGarbageRatio(total);
    });
    std::ranges::sort(candidates, {}, [&](size_t index) {
      return std::pair(-ComputeGarbageRatio(segments[index]), index);
    });
    return candidates;
  }

  const uint64_t small_segment_bytes = target_segment_bytes / kSmallSegmentFanIn;
  if (segments.size() > kToleratedSmallSegmentCount + total.total_bytes() / small_segment_bytes) {
    return FindSmallSegments(segments, small_segment_bytes);
  }
  return {};
}

}  // namespace

std::vector<size_t> SelectCompactionInputs(std::span<const SegmentUsage> segments,
                                           uint64_t target_segment_bytes) {
  SegmentUsage total;
  for (const SegmentUsage& usage : segments) {
    total.live_bytes += usage.live_bytes;
    total.put_bytes += usage.put_bytes;
    total.marker_bytes += usage.marker_bytes;
  }
  // Several outputs divide the slots between them, which gives fewer and larger sections.
  const uint64_t max_output_bytes =
      std::clamp(total.live_bytes / 32, target_segment_bytes, 4 * target_segment_bytes);

  std::vector<size_t> inputs;
  uint64_t output_bytes = 0;
  for (const size_t index : FindCandidates(segments, total, target_segment_bytes)) {
    output_bytes += segments[index].retained_bytes();
    if (inputs.size() == kMaxInputCount || (!inputs.empty() && output_bytes > max_output_bytes)) {
      break;
    }
    inputs.push_back(index);
  }
  std::ranges::sort(inputs);
  return inputs;
}

}  // namespace pinkv
