#include "cluster/migration/tail_pacer.h"

#include <gtest/gtest.h>

namespace pinkv {
namespace {

class TailPacerTest : public testing::Test {
 protected:
  TailPacerTest() { pacer_.RecordSample(sample_); }

  // The rates are in bytes per second. Returns the limit afterwards.
  std::optional<uint64_t> RunFor(Duration duration, uint64_t write_rate, uint64_t tail_rate) {
    for (const MonotonicTime end_time = sample_.time + duration; sample_.time < end_time;) {
      sample_.time += 1s;
      sample_.source_address = sample_.source_address + write_rate;
      sample_.received_address =
          std::min(sample_.received_address + tail_rate, sample_.source_address);
      pacer_.RecordSample(sample_);
    }
    return pacer_.write_rate_limit();
  }

  TailPacer pacer_;
  TailPacer::Sample sample_{.source_address = LogAddress{100'000}};
};

TEST_F(TailPacerTest, TailThatCatchesUpNeedsNoLimit) {
  for (int index = 0; index < 200; ++index) EXPECT_EQ(RunFor(2s, 9000, 10'000), std::nullopt);
}

TEST_F(TailPacerTest, ConstantLagLimitsWritesToHalfOfTheTailRate) {
  EXPECT_EQ(RunFor(3s, 10'000, 10'000), std::nullopt);
  EXPECT_EQ(RunFor(1s, 10'000, 10'000), 5000);
  EXPECT_EQ(RunFor(10s, 5000, 10'000), 5000);
}

TEST_F(TailPacerTest, StalledTailEndsTheLimit) {
  EXPECT_EQ(RunFor(4s, 20'000, 10'000), 5000);
  EXPECT_EQ(RunFor(4s, 5000, 0), std::nullopt);
}

TEST_F(TailPacerTest, LimitRisesAndEndsOnceTheTailHasCaughtUp) {
  EXPECT_EQ(RunFor(4s, 20'000, 10'000), 5000);
  EXPECT_EQ(RunFor(8s, 5000, 200'000), 5000);
  EXPECT_EQ(RunFor(2s, 5000, 200'000), 6250);
  EXPECT_EQ(RunFor(20s, 5000, 200'000), std::nullopt);
}

}  // namespace
}  // namespace pinkv
