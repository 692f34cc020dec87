#include "server/execution/overload_detector.h"

#include <gtest/gtest.h>

#include <functional>

namespace pinkv {
namespace {

constexpr MonotonicTime kStartTime = MonotonicTime() + 1h;

// Samples `get_delay` every 10 ms for 5 s. Returns the time until the first refusal.
std::optional<Duration> FindFirstRefusal(const std::function<Duration(Duration)>& get_delay) {
  OverloadDetector detector;
  for (Duration elapsed = 0s; elapsed < 5s; elapsed += 10ms) {
    detector.AddSample(kStartTime + elapsed, OverloadDetector::kDiskReads, get_delay(elapsed));
    if (detector.ExceedsDelayLimit(kStartTime + elapsed, get_delay(elapsed))) return elapsed;
  }
  return std::nullopt;
}

TEST(OverloadDetectorTest, GrowingQueueIsRefusedBeforeItReachesOneSecond) {
  EXPECT_EQ(FindFirstRefusal([](Duration elapsed) { return elapsed / 2; }), 800ms);
  EXPECT_EQ(FindFirstRefusal([](Duration elapsed) { return 2 * elapsed; }), 350ms);
}

TEST(OverloadDetectorTest, BurstsAndDrainingOrShortQueuesPass) {
  EXPECT_FALSE(FindFirstRefusal([](Duration elapsed) { return elapsed % 350ms; }));
  EXPECT_FALSE(FindFirstRefusal([](Duration elapsed) { return 3s - elapsed / 2; }));
  EXPECT_FALSE(FindFirstRefusal([](Duration) -> Duration { return 390ms; }));
}

TEST(OverloadDetectorTest, OverloadTakesThreeBackloggedConnectionsAndEndsAfterASecond) {
  OverloadDetector detector;
  for (const uint64_t client_id : {1, 2, 1, 2}) detector.RecordBacklog(kStartTime, client_id);
  EXPECT_FALSE(detector.ExceedsDelayLimit(kStartTime, 10s));
  detector.RecordBacklog(kStartTime, 3);
  EXPECT_FALSE(detector.ExceedsDelayLimit(kStartTime, 99ms));
  EXPECT_TRUE(detector.ExceedsDelayLimit(kStartTime + 900ms, 100ms));
  EXPECT_TRUE(detector.IsOverloaded(kStartTime + 1800ms));
  EXPECT_FALSE(detector.ExceedsDelayLimit(kStartTime + 1900ms, 10s));
}

TEST(DrainTimeEstimatorTest, DividesTheQueueByItsRateAndIgnoresAStall) {
  DrainTimeEstimator estimator;
  EXPECT_EQ(estimator.EstimateDrainTime(kStartTime, 500, 0, /*is_overloaded=*/false), 0s);
  EXPECT_EQ(estimator.EstimateDrainTime(kStartTime + 125ms, 625, 125, /*is_overloaded=*/false),
            500ms);
  EXPECT_EQ(estimator.EstimateDrainTime(kStartTime + 250ms, 5000, 125, /*is_overloaded=*/false),
            0s);
}

TEST(DrainTimeEstimatorTest, StallRaisesTheEstimateOfAnOverloadedQueue) {
  DrainTimeEstimator estimator;
  estimator.EstimateDrainTime(kStartTime, 500, 0, /*is_overloaded=*/true);
  EXPECT_EQ(estimator.EstimateDrainTime(kStartTime + 125ms, 625, 125, /*is_overloaded=*/true),
            500ms);
  EXPECT_EQ(estimator.EstimateDrainTime(kStartTime + 250ms, 625, 125, /*is_overloaded=*/true), 1s);
}

}  // namespace
}  // namespace pinkv
